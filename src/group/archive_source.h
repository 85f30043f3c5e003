// Sends a replica the entries that this one has archived, because its memory no longer holds them
// (S12). They are committed, so they travel without their bodies (S5). It lasts for one interval.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "group/replica.h"

namespace picket {

// What a replica has asked its source for.
struct CatchUpRequest {
  proto::LogPosition position;
  uint64_t round = 0;
  bool is_urgent = false;  // Commits wait for it, so it is not throttled.
};

inline Version get_last_version(const proto::LogPosition& position) {
  return {Epoch{position.last_epoch()}, position.last_sequence()};
}

inline Version get_matched_version(const proto::LogPosition& position) {
  return {Epoch{position.matched_epoch()}, position.matched_sequence()};
}

class ArchiveSource {
 public:
  // `on_failure` runs if the archive turns out not to continue the receiver's log.
  ArchiveSource(Replica& replica, std::function<void(NodeId, const CatchUpRequest&)> on_failure)
      : replica_(replica), on_failure_(std::move(on_failure)) {}

  // Sends the first page in a later event. Returns false if the archive begins too late.
  bool start_stream(NodeId receiver, const CatchUpRequest& request);
  // Sends the next page, if `receiver` has acknowledged the previous one.
  void continue_stream(NodeId receiver, uint64_t durable_sequence);
  void on_archive_read(Ticket ticket, const Result<ArchivePage>& page);

 private:
  struct Stream {
    CatchUpRequest request;
    // The entries that the receiver holds. The last one is tried first.
    std::vector<Version> candidates;
    std::optional<Ticket> ticket;  // Set while a page is read.
    Version sent_version;
  };

  void read_page(NodeId receiver, Stream& stream);

  Replica& replica_;
  std::function<void(NodeId, const CatchUpRequest&)> on_failure_;
  std::map<NodeId, Stream> streams_;
};

}  // namespace picket
