// The role of the primary in one interval: it peers, then replicates and serves.
#pragma once

#include <optional>
#include <span>

#include "group/coding_log.h"
#include "group/index_comparison.h"
#include "group/peering.h"
#include "group/read_gate.h"
#include "group/replicator.h"
#include "group/write_handler.h"

namespace picket {

class Primary {
 public:
  explicit Primary(Replica& replica);

  // Also starts peering.
  void on_map();
  // `message` is of this interval.
  void on_message(Member sender, const proto::GroupMessage& message,
                  std::span<const Buffer> bodies);
  void on_durable();
  void on_timer();
  void on_tick();
  [[nodiscard]] bool is_idle() const;
  // Each is null outside its phase.
  LogSource* find_source() { return replicator_ ? &replicator_->get_source() : nullptr; }
  LogReceiver* find_receiver() { return peering_.find_receiver(); }
  WriteHandler* find_writes() { return writes_.get(); }
  // Answers the requests that still wait. Call it when the interval ends.
  void abandon_requests();

  // S8: the activation entry is committed, so requests may be served.
  [[nodiscard]] bool is_active() const { return writes_ && !replica_.needs_snapshot(); }
  // These three require is_active().
  bool start_inherited_leases() { return replicator_->start_inherited_leases(); }
  [[nodiscard]] IndexComparison& get_comparison() { return *comparison_; }
  [[nodiscard]] CodingLog get_coding_log() { return {replica_, *replicator_, *comparison_}; }

  [[nodiscard]] ReadGate& get_reads() { return reads_; }
  // The replicas that are up and hold every body, or kReplicaCount while that is unknown.
  [[nodiscard]] size_t count_complete_replicas() const {
    return is_active() ? replicator_->count_complete_replicas() : kReplicaCount;
  }
  void fill_report(proto::GroupReport& report) const;

 private:
  void on_log_progress();

  Replica& replica_;
  Environment& environment_ = replica_.get_environment();
  Output& output_ = replica_.get_output();
  Peering peering_;
  ReadGate reads_;
  std::unique_ptr<Replicator> replicator_;  // Set once peering is done.
  // These two are set once the activation entry is committed.
  std::unique_ptr<WriteHandler> writes_;
  std::unique_ptr<IndexComparison> comparison_;
};

}  // namespace picket
