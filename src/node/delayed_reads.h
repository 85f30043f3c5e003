// The clients' reads that wait for a hard disk, or for fragments on hard disks. See
// journal/hard-disk-overload.md.
//
// A read is dropped once its caller has cancelled it, or could no longer get it in time. Its
// announcement is repeated while its queue advances, so the client does not send it again.
//
// The reads of a closed loop wait in order. If their number keeps growing, the old ones are
// refused, and for a while the newest go first. Each round of refusals needs new growth.
//
// The refused callers of a closed loop come back to other nodes, where they look like growth. All
// nodes therefore discard their evidence at the same instants of the wall clock. Without refusals
// anywhere, only a real overload grows again.
#pragma once

#include <array>
#include <vector>

#include "base/metrics.h"
#include "client/records/overload_detector.h"
#include "node/read_reply.h"

namespace picket {

class DelayedReads {
 public:
  DelayedReads(Runtime& runtime, ClientOutbox& clients, const uint64_t& max_pending_reads);

  // Announces the body of `record` if `read` asks for that, and answers `read` if it drops
  // `ticket`. The read is forgotten when `ticket` is destroyed.
  void add_read(const ReadCall& read, const proto::ObjectRecord& record, Duration delay,
                const ReadTicketPointer& ticket);
  void cancel_read(const Endpoint& client, uint64_t tag);
  void collect_metrics(MetricSink& sink) const;

 private:
  struct Entry {
    ReadCall read;
    proto::ObjectRecord record;
    std::weak_ptr<ReadTicket> ticket;
    TimePoint start_time;
    TimePoint announcement_time;
    TimePoint expiry_time;
  };

  // The lowest recent number of reads.
  struct Baseline {
    TimePoint time = TimePoint::min();
    size_t count = 0;
    size_t arrival_count = 0;  // Since then.
    size_t burst_count = 0;    // The most arrivals between three checks.
  };

  void schedule_check();
  void check_reads();
  [[nodiscard]] bool is_overloaded() const { return runtime_.get_time() < overload_end_; }
  [[nodiscard]] bool is_growth_significant() const;
  // These return the time up to which the reads that have arrived are refused.
  TimePoint end_period();
  TimePoint update_overload();
  void announce_read(Entry& entry, Duration delay);
  // Returns false if the entry has ended.
  bool check_read(Entry& entry, TimePoint refusal_time);
  void drop_read(const Entry& entry, proto::ReplyStatus status);

  Runtime& runtime_;
  ClientOutbox& clients_;
  const uint64_t& max_pending_reads_;
  std::vector<Entry> entries_;  // Oldest first.
  OverloadDetector detector_;
  Baseline baseline_;
  std::array<size_t, 2> recent_arrival_counts_{};  // Since the last check, and before it.
  int64_t period_ = 0;                             // Counted on the wall clock.
  TimePoint overload_end_ = TimePoint::min();
  TimePoint settle_time_ = TimePoint::min();
  size_t settled_count_ = 0;  // Of `entries_` at that time.
  bool has_refused_ = false;  // For growth, in this period.
  uint64_t refused_count_ = 0;
  uint64_t abandoned_count_ = 0;
  bool is_check_scheduled_ = false;
};

}  // namespace picket
