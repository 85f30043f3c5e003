// The role of a backup or learner in one interval: it answers the primary's peering, stores its
// entries, and acknowledges the prefix that is both durable and equal to the primary's log (S4).
#pragma once

#include <cstdint>
#include <span>

#include "group/log_receiver.h"
#include "group/log_source.h"
#include "group/replica.h"

namespace picket {

class Backup {
 public:
  explicit Backup(Replica& replica);

  // `message` is of this interval and comes from its primary.
  void on_message(const proto::GroupMessage& message, std::span<const Buffer> bodies);
  void on_durable();
  void on_tick();
  LogSource& get_source() { return source_; }
  LogReceiver& get_receiver() { return receiver_; }

  // S11: whether this replica's answer to a hedged read counts.
  [[nodiscard]] bool can_answer_reads() const;
  [[nodiscard]] bool is_idle() const {
    return reported_complete_ && !reported_failed_check_ && !receiver_.is_receiving_snapshot();
  }
  [[nodiscard]] bool is_caught_up() const { return caught_up_; }
  // Whether the group keeps two complete copies without this node.
  [[nodiscard]] bool are_others_complete() const { return others_complete_; }
  // The replicas that are up and hold every body, as the primary last reported.
  [[nodiscard]] size_t count_complete_replicas() const { return complete_count_; }

 private:
  void answer_query();
  void answer_durable_query(const proto::DurableQuery& query);
  void on_append(const proto::Append& append, std::span<const Buffer> bodies);
  void on_notice(const proto::Notice& notice);
  void on_snapshot_offer(const proto::SnapshotOffer& offer);
  void on_copy_request(const proto::CopyRequest& request);
  void note_watermarks(const proto::Watermarks& watermarks);
  void update_caught_up();
  [[nodiscard]] uint64_t get_acknowledged_sequence() const;
  [[nodiscard]] bool is_complete() const;
  proto::Progress& send_progress(Delivery delivery);
  void send_rejection(uint64_t round);

  Replica& replica_;
  Environment& environment_ = replica_.get_environment();
  NodeId primary_;
  LogSource source_;
  LogReceiver receiver_;
  uint64_t round_ = 0;
  uint64_t trim_sequence_ = 0;
  uint64_t catch_up_sequence_ = 0;  // 0 until the primary is active.
  // The highest acknowledgement ever sent. A rebuild drops entries, and must get them all back.
  uint64_t acknowledged_sequence_ = 0;
  bool caught_up_ = false;
  bool reported_complete_ = false;
  bool reported_failed_check_ = false;
  bool others_complete_ = false;
  size_t complete_count_ = kReplicaCount;
};

}  // namespace picket
