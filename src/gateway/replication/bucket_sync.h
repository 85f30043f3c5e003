// F9: the initial copy of a replication, and every later sync.
//
// A sync only enqueues keys, so it is ordered with the application's writes like any event, and two
// gateways may run it at once. Its owner stores its progress at the monitors every few seconds.
// A gateway takes it over once that has ended, and the owner stops when its next change is refused.
#pragma once

#include "gateway/replication/target_check.h"
#include "proto/destination.pb.h"
#include "proto/feed.pb.h"
#include "proto/replication.pb.h"

namespace picket::gateway {

inline bool is_sync_event(const proto::FeedEvent& event) {
  return event.type() == proto::FEED_COPY_KEY || event.type() == proto::FEED_COMPARE_KEY;
}

// The state's error after a gap.
inline constexpr std::string_view kGapError =
    "its backlog reached feed_max_bytes, and events were dropped";

struct SyncOwner {
  uint64_t id = 1;  // Identifies the gateway, and is not 0.
  // How long it leaves a sync to the other gateways.
  Duration start_delay{};
  DestinationFinder find_destination;
};

class BucketSync {
 public:
  BucketSync(Runtime& runtime, ClientCore& client, BucketSubscription subscription,
             Destination& destination, RemoteBucket& remote, SyncOwner owner);

  // Follows the state, and runs each sync that has no owner, until stop().
  Task<> run();
  void stop() { is_stopped_ = true; }

  // As of the last fetch or change. Its revision is 0 before that.
  [[nodiscard]] const proto::ReplicationState& get_state() const { return state_; }
  // Whether a sync has checked this destination, and it was current at `key_version` or later.
  [[nodiscard]] bool is_destination_checked(uint64_t key_version) const;
  // These two throw StatusError.
  Task<> fetch_state();
  Task<> record_gap();

 private:
  // Fails with kConditionFailed if the state has changed since it was read.
  Task<> store_state(proto::ReplicationState& state);
  Task<> store_progress();
  [[nodiscard]] bool has_current_destination() const;
  [[nodiscard]] bool can_start_sync() const;
  void require_ownership() const;
  Task<> run_sync();
  Task<> run_step();
  Task<> advance_sync(proto::ReplicationState& state);
  Task<> check_destination(proto::ReplicationState& state);
  Task<> require_source_objects();
  Task<> scan_destination(proto::ReplicationState& state);
  Task<> scan_source(proto::ReplicationState& state);
  Task<> scan_outbox(proto::ReplicationState& state);
  Task<ListPage> list_source(const std::string& start_after, uint32_t limit);

  struct Batch;
  Task<> enqueue_keys(Batch& batch);
  Task<> enqueue_next_keys(Batch& batch);

  Runtime& runtime_;
  ClientCore& client_;
  BucketSubscription subscription_;
  Destination& destination_;
  std::string url_;
  uint64_t destination_checksum_;
  RemoteBucket& remote_;
  SyncOwner owner_;
  proto::ReplicationState state_;
  TimePoint change_time_;     // When `state_` got its revision.
  uint64_t key_version_ = 0;  // An access_key_version at which the destination was current.
  // Of the sync that this gateway owns, as of its last finished step.
  std::optional<proto::ReplicationState> progress_;
  bool is_storing_progress_ = false;
  std::optional<uint64_t> gap_start_epoch_;  // Of the state that record_gap() has last stored.
  bool is_stopped_ = false;
};

}  // namespace picket::gateway
