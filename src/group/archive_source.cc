#include "group/archive_source.h"

#include <algorithm>

namespace picket {

bool ArchiveSource::start_stream(NodeId receiver, const CatchUpRequest& request) {
  const proto::LogPosition& position = request.position;
  const std::optional<uint64_t> start_sequence =
      replica_.get_environment().gauges.find_archive_start(replica_.get_id());
  std::vector<Version> candidates{get_matched_version(position), get_last_version(position)};
  std::erase_if(candidates, [&](Version version) {
    return !start_sequence || version.sequence < *start_sequence ||
           version.sequence >= replica_.get_log().get_base_sequence();
  });
  if (candidates.empty() || position.needs_snapshot()) {
    streams_.erase(receiver);
    return false;
  }
  Stream& stream = streams_[receiver];
  // A probe repeats the request while its page waits for the background budget.
  const bool is_pending = stream.ticket && (stream.request.is_urgent || !request.is_urgent);
  stream.request = request;
  if (is_pending) return true;
  stream.candidates = std::move(candidates);
  read_page(receiver, stream);
  return true;
}

void ArchiveSource::continue_stream(NodeId receiver, uint64_t durable_sequence) {
  const auto found = streams_.find(receiver);
  if (found == streams_.end()) return;
  Stream& stream = found->second;
  if (stream.ticket || durable_sequence != stream.sent_version.sequence) return;
  stream.candidates = {stream.sent_version};
  read_page(receiver, stream);
}

void ArchiveSource::read_page(NodeId receiver, Stream& stream) {
  if (stream.candidates.empty()) {
    PICKET_COVER("archive_does_not_match");
    return on_failure_(receiver, streams_.extract(receiver).mapped().request);
  }
  stream.ticket = replica_.get_environment().make_ticket();
  replica_.get_output().read_archive(replica_.get_id(), *stream.ticket,
                                     stream.candidates.back().sequence, stream.request.is_urgent);
}

void ArchiveSource::on_archive_read(Ticket ticket, const Result<ArchivePage>& page) {
  const auto found = std::ranges::find(streams_, std::optional(ticket),
                                       [](const auto& item) { return item.second.ticket; });
  if (found == streams_.end()) return;
  auto& [receiver, stream] = *found;
  stream.ticket.reset();
  if (replica_.needs_snapshot()) return;
  const Version previous = stream.candidates.back();
  stream.candidates.pop_back();
  // A log that holds this version equals the archived one up to there.
  const bool is_match = page.ok() && (page->previous_epoch == previous.epoch ||
                                      PICKET_WEAKENED("archive_ignores_epoch"));
  if (!is_match || page->entries.empty()) {
    return read_page(receiver, stream);
  }
  PICKET_COVER("archive_page_sent");
  stream.sent_version = get_version(page->entries.back().object());
  proto::Append& append =
      *replica_.add_message(receiver, Delivery::kBackground, {}, page->size_bytes).mutable_append();
  append.set_previous_epoch(to_number(previous.epoch));
  append.set_previous_sequence(previous.sequence);
  append.mutable_entries()->Add(page->entries.begin(), page->entries.end());
  append.set_bodiless_sequence(stream.sent_version.sequence);
  append.mutable_watermarks()->set_commit_sequence(stream.sent_version.sequence);
  append.set_round(stream.request.round);
}

}  // namespace picket
