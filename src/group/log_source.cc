#include "group/log_source.h"

#include <algorithm>
#include <utility>

namespace picket {
namespace {

constexpr size_t kAppendBytes = size_t{1} << 20;
constexpr size_t kRequestRecordBytes = 64;
constexpr size_t kRequestsPerPage = kMaxSnapshotPageBytes / kRequestRecordBytes;
constexpr size_t kEntryOverheadBytes = 96;
constexpr Duration kTransferIdleTimeout = std::chrono::seconds(15);

}  // namespace

LogSource::~LogSource() { close_transfers(); }

std::optional<uint64_t> LogSource::match_position(NodeId receiver, const CatchUpRequest& request) {
  const GroupLog& log = replica_.get_log();
  if (!request.position.needs_snapshot()) {
    for (const Version version :
         {get_last_version(request.position), get_matched_version(request.position)}) {
      if (log.contains(version)) return version.sequence;
    }
  }
  if (!archive_.start_stream(receiver, request)) offer_snapshot(receiver, request);
  return std::nullopt;
}

void LogSource::offer_snapshot(NodeId receiver, const CatchUpRequest& request) {
  const GroupLog& log = replica_.get_log();
  const proto::LogPosition& position = request.position;
  const Version matched = get_matched_version(position);
  if (replica_.has_failed_check()) {
    // No snapshot can show that a divergent log holds this one's base, so an empty append does.
    const uint64_t base = log.get_base_sequence();
    if (!position.needs_snapshot() && matched.sequence < base && base <= position.last_sequence()) {
      send_entries(receiver, base, base);
    }
    return;
  }
  proto::SnapshotOffer& offer =
      *replica_.add_message(receiver, Delivery::kData).mutable_snapshot_offer();
  offer.set_round(request.round);
  offer.set_is_urgent(request.is_urgent);
  // Committed entries differ only after an accepted loss, or a fault outside the fault model.
  offer.set_rebuild(matched.sequence >= log.get_base_sequence() && !log.contains(matched));
}

proto::Append& LogSource::send_entries(NodeId receiver, uint64_t previous_sequence,
                                       uint64_t last_sequence, bool omits_bodies) {
  const GroupLog& log = replica_.get_log();
  last_sequence =
      std::min(last_sequence, previous_sequence + environment_.settings.append_batch_entries);
  uint64_t end_sequence = previous_sequence;
  uint64_t bodiless_sequence = 0;
  size_t entry_bytes = 0;
  size_t body_bytes = 0;
  while (end_sequence < last_sequence && entry_bytes + body_bytes < kAppendBytes) {
    const LogSlot& slot = log.get_slot(++end_sequence);
    entry_bytes += kEntryOverheadBytes + get_variable_bytes(slot.entry);
    if (slot.body && !omits_bodies) {
      bodies_.push_back(*slot.body);
      body_bytes += slot.body->size();
    } else if (slot.entry.type() == proto::ENTRY_PUT) {
      bodiless_sequence = end_sequence;
      bodies_.clear();
      body_bytes = 0;
    }
  }
  proto::Append& append =
      *replica_.add_message(receiver, Delivery::kData, bodies_, entry_bytes).mutable_append();
  bodies_.clear();
  append.set_previous_epoch(to_number(log.get_version_at(previous_sequence).epoch));
  append.set_previous_sequence(previous_sequence);
  append.set_bodiless_sequence(bodiless_sequence);
  append.mutable_watermarks()->set_commit_sequence(log.get_commit_sequence());
  for (uint64_t sequence = previous_sequence + 1; sequence <= end_sequence; ++sequence) {
    *append.add_entries() = log.get_slot(sequence).entry;
  }
  return append;
}

void LogSource::on_snapshot_request(NodeId sender, const proto::SnapshotRequest& request) {
  if (replica_.needs_snapshot() || replica_.has_failed_check()) return;
  auto found = transfers_.find(sender);
  if (found == transfers_.end() || found->second.id != request.transfer_id()) {
    if (request.page_index() != 0) return;
    close_transfer(sender);
    const uint64_t applied = replica_.get_log().get_applied_sequence();
    Transfer transfer{request.transfer_id(), environment_.make_ticket(),
                      replica_.get_log().describe_entry(applied)};
    output_.open_snapshot(replica_.get_id(), transfer.snapshot);
    if (!PICKET_WEAKENED("snapshot_without_requests")) {
      transfer.requests = replica_.get_requests().export_records(applied);
    }
    found = transfers_.emplace(sender, std::move(transfer)).first;
  }
  Transfer& transfer = found->second;
  transfer.last_request_time = replica_.get_time();
  if (request.request_offset() < transfer.requests.size()) {
    const auto rest = std::span(transfer.requests).subspan(request.request_offset());
    const auto slice = rest.first(std::min(rest.size(), kRequestsPerPage));
    add_page(sender, transfer, request.page_index())
        .mutable_requests()
        ->Add(slice.begin(), slice.end());
    return;
  }
  if (transfer.read_page_index) return;
  transfer.read_page_index = request.page_index();
  output_.read_snapshot(replica_.get_id(), transfer.snapshot, request.start_after());
}

void LogSource::on_snapshot_read(Ticket snapshot, const Result<RecordPage>& records) {
  const auto found = std::ranges::find(transfers_, snapshot,
                                       [](const auto& item) { return item.second.snapshot; });
  if (found == transfers_.end()) return;
  auto& [receiver, transfer] = *found;
  const std::optional<uint64_t> page_index = std::exchange(transfer.read_page_index, std::nullopt);
  if (!page_index || !records.ok()) return;
  const std::optional<IndexCheck>& check = records->check;
  if (check) replica_.record_check(*check);
  if (replica_.has_failed_check() && !PICKET_WEAKENED("send_failed_snapshot")) {
    PICKET_COVER("snapshot_withheld");
    return close_transfers();
  }
  proto::SnapshotPage& page = add_page(receiver, transfer, *page_index);
  if (check) {
    page.set_row_count(check->stored.row_count);
    page.set_hash_sum(check->stored.hash_sum);
  }
  page.set_is_last(!records->truncated);
  page.mutable_records()->Add(records->records.begin(), records->records.end());
}

proto::SnapshotPage& LogSource::add_page(NodeId receiver, const Transfer& transfer,
                                         uint64_t page_index) {
  proto::SnapshotPage& page =
      *replica_.add_message(receiver, Delivery::kBackground, {}, kMaxSnapshotPageBytes)
           .mutable_snapshot_page();
  page.set_transfer_id(transfer.id);
  page.set_page_index(page_index);
  *page.mutable_base() = transfer.base;
  return page;
}

void LogSource::on_tick(uint64_t replicated_sequence) {
  // They would fail their checks even after the stored checksum has been replaced.
  if (replica_.has_failed_check()) close_transfers();
  std::optional<uint64_t> pinned_sequence;
  for (auto position = transfers_.begin(); position != transfers_.end();) {
    const auto& [receiver, transfer] = *position++;
    if (replica_.get_time() - transfer.last_request_time > kTransferIdleTimeout) {
      close_transfer(receiver);
    } else {
      pinned_sequence = std::min(pinned_sequence.value_or(UINT64_MAX), transfer.base.sequence());
    }
  }
  replica_.trim_history(replicated_sequence, pinned_sequence);
}

void LogSource::close_transfers() {
  while (!transfers_.empty()) close_transfer(transfers_.begin()->first);
}

void LogSource::close_transfer(NodeId receiver) {
  const auto found = transfers_.find(receiver);
  if (found == transfers_.end()) return;
  output_.close_snapshot(found->second.snapshot);
  transfers_.erase(found);
}

}  // namespace picket
