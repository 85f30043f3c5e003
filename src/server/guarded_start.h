// Starts a node or monitor without losing acknowledged writes to a read error.
//
// A start that meets an unreadable block changes nothing, and is repeated. It may skip the block
// only once other running servers have answered that they hold all that this one can have
// acknowledged. A server answers nobody while it waits, and is rolled back after it has skipped a
// block, so the holders of one write cannot all discard it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "monitor_client/monitor_client.h"
#include "proto/envelope.pb.h"
#include "store/startup/stored_epochs.h"

namespace picket {

using IntegrityReplies = std::map<uint64_t, proto::IntegrityReply>;  // By server id.

// Returns the groups that the map or the index of `node` assigns to it.
std::vector<GroupId> list_held_groups(const ClusterMap& map, NodeId node,
                                      const StoredEpochs& stored);

// Returns a group that may have continued without entries that the disk holds (S17).
std::optional<GroupId> find_later_loss(const ClusterMap& map, const StoredEpochs& stored);

// Whether every commit quorum of `group` has an intact member in `replies`, and `copy_count`
// members in `later_replies` hold the newest log among those, with every body.
bool has_other_copies(const ClusterMap& map, GroupId group, size_t copy_count,
                      const IntegrityReplies& replies, const IntegrityReplies& later_replies);

class GuardedStart final : private MessageHandler {
 public:
  // Starts the server, which replaces the runtime's handler. Fails with kUnavailable, and has no
  // effect, if it would have to skip unreadable data. If `expects_other_copies` is false, no other
  // server can replace its data for now.
  using StartFunction = std::function<Status(bool may_skip_data, bool expects_other_copies)>;

  struct Options {
    Endpoint self;
    std::vector<std::string> monitor_addresses;
    StartFunction start;
    bool skips_without_replies = false;  // An operator's decision.
    // The rest is for a node. Until `deadline`, it needs two other complete copies, and then one.
    TimePoint deadline;
    std::function<StoredEpochs()> read_stored_epochs;
  };

  // `runtime` must run no callback after this object is destroyed.
  GuardedStart(Runtime& runtime, Options options)
      : runtime_(runtime), options_(std::move(options)) {}

  // Succeeds if the server has started or waits. A later failure stops the runtime.
  Status start_server();
  // Empty unless the server waits.
  [[nodiscard]] const std::string& get_wait_reason() const { return wait_reason_; }

 private:
  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override;
  void on_connection_lost(const Endpoint& peer, bool refused) override;

  [[nodiscard]] std::vector<GroupId> list_own_groups() const;
  [[nodiscard]] std::set<uint64_t> list_peers() const;
  // Empty if the start may skip data.
  [[nodiscard]] std::string get_refusal_reason() const;
  void sync_map();
  void send_queries();
  void finish_round();

  Runtime& runtime_;
  Options options_;
  StoredEpochs stored_epochs_;
  std::string wait_reason_;
  std::optional<std::string> logged_refusal_reason_;
  std::unique_ptr<MonitorClient> monitors_;  // Only while a node waits.
  bool has_current_map_ = false;
  size_t refusal_count_ = 0;  // Of consecutive rounds.
  uint64_t nonce_ = 0;
  IntegrityReplies replies_;  // Of the current round.
  IntegrityReplies previous_replies_;
  TimePoint retry_time_;
  TimePoint earliest_skip_time_;
};

}  // namespace picket
