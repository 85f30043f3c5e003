// Makes this replica's log equal to that of one source, from entries or from a snapshot: on a
// backup or learner, and on the primary while it copies the chosen log. It lasts for at most one
// interval.
//
// An entry is accepted only on top of a matching predecessor, and replaces only entries that
// conflict with it (S4, S7). A snapshot is installed only if the log lacks its last entry, so it
// never removes an entry that the source holds beyond the snapshot (S12), and only if its records
// match the checksum that the source stores (S21).
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "group/replica.h"
#include "group/reservation.h"
#include "group/retry_timer.h"

namespace picket {

class LogReceiver {
 public:
  enum class Outcome : uint8_t { kAccepted, kMismatch, kDropped };

  // `on_position_change` runs after a snapshot has replaced the log, or has proved unnecessary.
  LogReceiver(Replica& replica, NodeId source, std::function<void()> on_position_change)
      : replica_(replica), source_(source), on_position_change_(std::move(on_position_change)) {}

  Outcome on_append(const proto::Append& append, std::span<const Buffer> bodies);
  // Without `is_urgent`, the offer is ignored while the node's snapshot slots are taken.
  void on_snapshot_offer(const proto::SnapshotOffer& offer, bool is_urgent);
  void on_snapshot_page(const proto::SnapshotPage& page);
  void on_records_staged(Ticket ticket);
  void on_snapshot_installed();
  void on_tick();

  [[nodiscard]] NodeId get_source() const { return source_; }
  // The log is known to equal the source's up to here.
  [[nodiscard]] uint64_t get_matched_sequence() const { return matched_sequence_; }
  [[nodiscard]] bool is_receiving_snapshot() const { return transfer_ != nullptr; }

 private:
  struct Transfer {
    Reservation slot;
    proto::SnapshotRequest request;  // For the next page.
    proto::LogBase base;
    std::vector<proto::RequestRecord> requests;
    IndexChecksum checksum;  // Of the records that have arrived.
    std::optional<Ticket> staging_ticket;
    bool has_last_page = false;
  };

  [[nodiscard]] bool is_valid_append(const proto::Append& append,
                                     std::span<const Buffer> bodies) const;
  [[nodiscard]] bool is_snapshot_needed(const proto::LogBase& base) const;
  [[nodiscard]] bool has_every_record(const proto::SnapshotPage& last_page) const;
  void request_page();
  void install_snapshot();

  Replica& replica_;
  Environment& environment_ = replica_.get_environment();
  Output& output_ = replica_.get_output();
  NodeId source_;
  std::function<void()> on_position_change_;
  uint64_t matched_sequence_ = 0;
  std::unique_ptr<Transfer> transfer_;
  RetryTimer page_timer_{5, 40};  // The source closes a transfer that is idle for longer.
  bool is_installing_ = false;
};

}  // namespace picket
