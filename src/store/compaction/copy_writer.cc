#include "store/compaction/copy_writer.h"

#include <memory>

#include "base/test_hooks.h"

namespace picket {
namespace {

// After this long without a copy, the copy segment is closed, so that it can be compacted too.
constexpr uint32_t kMaxIdleTicks = 20;

}  // namespace

void CopyWriter::write_copy(BodyReference reference, Buffer body, std::function<void()> done) {
  moved_bytes_ += body.size();
  if (context_.is_large_body(body.size(), reference.group)) {
    return log_.append_body(SegmentLog::kCompaction, to_number(reference.group), reference.object,
                            std::move(body), std::move(done));
  }
  idle_tick_count_ = 0;
  pool_.set_copy_segment_needed(true);
  copies_.push_back({std::move(reference), std::move(body), std::move(done)});
  if (!std::exchange(is_busy_, true)) context_.runtime.defer([this] { write_queued_copies(); });
}

void CopyWriter::on_tick() {
  if (is_busy_ || ++idle_tick_count_ != kMaxIdleTicks) return;
  pool_.set_copy_segment_needed(false);
  pool_.close_copy_segment(false);
}

void CopyWriter::write_queued_copies() {
  for (; !copies_.empty(); copies_.pop_front()) {
    // The log pauses while the index is overloaded, and so then does compaction.
    if (const Segment* segment = pool_.find_copy_segment();
        segment != nullptr && !writer_.is_overloaded()) {
      if (start_write(*segment)) return;
      if (pool_.get_copy_space() < segment->size / 4) pool_.close_copy_segment(true);
    }
    Copy& copy = copies_.front();
    log_.append_body(SegmentLog::kCompaction, to_number(copy.reference.group),
                     copy.reference.object, std::move(copy.body), std::move(copy.done));
  }
  is_busy_ = false;
}

// Returns false if the first copy does not fit.
bool CopyWriter::start_write(const Segment& segment) {
  const auto located = std::make_shared<LocatedFrame>();
  std::vector<Buffer> bodies;
  std::vector<std::function<void()>> callbacks;
  // One write is in flight, and it may have as many bytes as all of the log's.
  const uint64_t max_bytes =
      context_.settings.max_write_bytes * context_.settings.max_concurrent_writes;
  for (uint64_t bytes = kFrameOverheadBytes; !copies_.empty(); copies_.pop_front()) {
    if (!bodies.empty() && bytes >= max_bytes) break;
    Copy& copy = copies_.front();
    disk_format::Record record =
        make_body_record(to_number(copy.reference.group), copy.reference.object);
    record.set_body_bytes(static_cast<uint32_t>(copy.body.size()));
    bytes += get_record_bytes(record);
    if (bytes > pool_.get_copy_space()) break;
    *located->frame.add_records() = std::move(record);
    bodies.push_back(std::move(copy.body));
    callbacks.push_back(std::move(copy.done));
  }
  if (bodies.empty()) return false;

  PICKET_COVER("store_wrote_copy_segment");
  const uint64_t offset = pool_.get_copy_offset();
  std::vector<Buffer> parts = encode_frame(*located, segment.name, offset, std::move(bodies));
  context_.disk.write_and_sync(
      segment.file_name, offset, std::move(parts),
      [this, located, callbacks = std::move(callbacks)](const Status& status) {
        if (!status.ok()) context_.stop_on_failure("write compaction's copies", status);
        if (context_.has_failed) return;
        on_frame_durable_(*located);
        for (const auto& callback : callbacks) callback();
        write_queued_copies();
      });
  written_bytes_ += located->end_offset - offset;
  pool_.advance_copy_offset(located->end_offset - offset);
  return true;
}

}  // namespace picket
