// Gives this replica's log to another one, as entries or as a snapshot: from the primary to its
// backups and learners, and during peering from the chosen replica to the primary. It lasts for one
// interval.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "group/archive_source.h"
#include "group/replica.h"

namespace picket {

class LogSource {
 public:
  explicit LogSource(Replica& replica)
      : replica_(replica), archive_(replica, std::bind_front(&LogSource::offer_snapshot, this)) {}
  ~LogSource();

  // Returns the sequence after which `receiver` needs entries. If memory does not reach back that
  // far, sends it a page of the archive, or else offers it a snapshot.
  std::optional<uint64_t> match_position(NodeId receiver, const CatchUpRequest& request);
  ArchiveSource& get_archive() { return archive_; }
  // Sends one batch of the entries in (previous_sequence, last_sequence], which may be empty, and
  // returns the Append for the caller to complete. With `omits_bodies`, the entries are committed.
  proto::Append& send_entries(NodeId receiver, uint64_t previous_sequence, uint64_t last_sequence,
                              bool omits_bodies = false);

  void on_snapshot_request(NodeId sender, const proto::SnapshotRequest& request);
  void on_snapshot_read(Ticket snapshot, const Result<RecordPage>& records);
  // Closes abandoned snapshots, and trims the log as far as the open ones allow.
  void on_tick(uint64_t replicated_sequence);

 private:
  struct Transfer {
    uint64_t id = 0;
    Ticket snapshot{};
    proto::LogBase base;
    std::vector<proto::RequestRecord> requests;
    TimePoint last_request_time;
    std::optional<uint64_t> read_page_index;  // Set while that page is read.
  };

  void offer_snapshot(NodeId receiver, const CatchUpRequest& request);
  void close_transfers();
  void close_transfer(NodeId receiver);
  proto::SnapshotPage& add_page(NodeId receiver, const Transfer& transfer, uint64_t page_index);

  Replica& replica_;
  Environment& environment_ = replica_.get_environment();
  Output& output_ = replica_.get_output();
  ArchiveSource archive_;
  std::map<NodeId, Transfer> transfers_;
  std::vector<Buffer> bodies_;
};

}  // namespace picket
