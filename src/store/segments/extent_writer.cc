#include "store/segments/extent_writer.h"

#include <algorithm>

#include "base/aligned_memory.h"
#include "base/checksum.h"
#include "base/test_hooks.h"
#include "store/segments/extent_format.h"

namespace picket {
namespace {

// About half a second of a hard disk. No further body is written ahead, because it may be refused.
constexpr uint64_t kMaxEarlyBytes = uint64_t{64} << 20;
// A body that no record has taken by then belongs to a write that was refused.
constexpr Duration kEarlyBodyLifetime = std::chrono::seconds(4);

}  // namespace

void ExtentWriter::write_body(ExtentStream stream, uint32_t group,
                              const proto::ObjectRecord& object, Buffer body, Done done) {
  const auto early = std::ranges::find_if(early_bodies_, [&](const EarlyBody& other) {
    return stream == ExtentStream::kEntries && other.body.data() == body.data() &&
           other.body.size() == body.size() && !other.record_done;
  });
  if (early == early_bodies_.end()) {
    return queue_write(stream, make_body_record(group, object), std::move(body), std::move(done));
  }
  PICKET_COVER("store_used_early_body");
  early->record_done = std::move(done);
  if (early->extent) {
    // The caller of Store::append() expects no callback before it returns.
    context_.runtime.defer([this, early] { finish_early_write(early, early->extent); });
  }
}

bool ExtentWriter::write_ahead(const Buffer& body, std::function<void()> done) {
  if (!context_.body_queue || !context_.is_large_body(body.size()) ||
      PICKET_WEAKENED("store_no_early_write")) {
    return false;
  }
  if (early_bytes_ >= kMaxEarlyBytes) {
    PICKET_COVER("store_skipped_early_write");
    const auto is_pending = [](const EarlyBody& early) { return !early.extent; };
    std::find_if(early_bodies_.rbegin(), early_bodies_.rend(), is_pending)
        ->callbacks.push_back(std::move(done));
    return true;
  }
  proto::ObjectRecord object;
  object.set_size(static_cast<uint32_t>(body.size()));
  object.set_checksum(get_checksum(body));
  early_bytes_ += body.size();
  const auto early =
      early_bodies_.insert(early_bodies_.end(), {.body = body, .callbacks = {std::move(done)}});
  disk_format::Record record;
  record.set_type(disk_format::RECORD_BODY);
  *record.mutable_entry()->mutable_object() = std::move(object);
  queue_write(ExtentStream::kEntries, std::move(record), body,
              [this, early](std::optional<Extent> extent) {
                early_bytes_ -= early->body.size();
                finish_early_write(early, extent);
              });
  return true;
}

void ExtentWriter::finish_early_write(EarlyBodies::iterator early, std::optional<Extent> extent) {
  for (auto& callback : std::exchange(early->callbacks, {})) {
    context_.runtime.defer(std::move(callback));
  }
  early->extent = extent;
  early->durable_time = context_.runtime.get_time();
  if (extent && !early->record_done) return;
  const Done record_done = std::move(early->record_done);
  early_bodies_.erase(early);
  if (record_done) record_done(extent);
}

void ExtentWriter::on_tick() {
  early_bodies_.remove_if([this](const EarlyBody& early) {
    if (!early.extent || early.record_done ||
        context_.runtime.get_time() - early.durable_time < kEarlyBodyLifetime) {
      return false;
    }
    PICKET_COVER("store_discarded_early_body");
    const auto offset = static_cast<uint32_t>(early.extent->offset + kExtentHeaderBytes);
    pool_.count_written_body({early.extent->segment.id, offset}, early.body.size(),
                             early.body.size());
    allocator_.finish_extent(*early.extent);
    return true;
  });
}

void ExtentWriter::queue_write(ExtentStream stream, disk_format::Record record, Buffer body,
                               Done done) {
  record.set_body_bytes(static_cast<uint32_t>(body.size()));
  if (!fits_extent_header(record)) return done(std::nullopt);
  queued_bytes_ += body.size();
  streams_.at(to_number(stream))
      .queued_writes.push_back({std::move(record), std::move(body), std::move(done)});
  start_writes();
}

void ExtentWriter::start_writes() {
  for (const ExtentStream id : {ExtentStream::kEntries, ExtentStream::kCopies}) {
    Stream& stream = streams_.at(to_number(id));
    // A copy repairs nothing on a device that cannot read it. The next probe decides that.
    if (id == ExtentStream::kCopies && context_.body_queue &&
        context_.body_queue->has_failed_last_read() &&
        !PICKET_WEAKENED("store_repair_on_unreadable_device")) {
      continue;
    }
    while (
        !stream.queued_writes.empty() && !context_.has_failed &&
        (stream.running_count < context_.settings.max_concurrent_writes || context_.body_queue)) {
      const uint64_t size = stream.queued_writes.front().body.size();
      const Result<Extent> extent = allocator_.allocate_extent(id, get_extent_length(size));
      if (extent.status().code() == StatusCode::kUnavailable) break;
      Write write = std::move(stream.queued_writes.front());
      stream.queued_writes.pop_front();
      queued_bytes_ -= size;
      if (extent.ok()) {
        start_write(stream, std::move(write), *extent);
      } else {
        PICKET_COVER("store_logged_large_body");
        write.done(std::nullopt);
      }
    }
  }
}

void ExtentWriter::start_write(Stream& stream, Write write, const Extent& extent) {
  ++stream.running_count;
  written_bytes_ += extent.length;
  const bool confirms_early = PICKET_WEAKENED("store_log_before_extent");
  if (confirms_early) context_.runtime.defer([done = write.done, extent] { done(extent); });
  auto on_written = [=, this, &stream, done = std::move(write.done),
                     start_time = context_.runtime.get_time()](const Status& status) {
    write_times_.record_duration(context_.runtime.get_time() - start_time);
    if (!status.ok()) context_.stop_on_failure("write a large body", status);
    if (context_.has_failed) return;
    --stream.running_count;
    if (!confirms_early) done(extent);
    start_writes();
  };
  Append* const append = context_.body_queue ? &stream.appends.emplace_back(extent) : nullptr;
  // A body that is not aligned is also copied.
  const uint64_t processed_bytes = write.body.size() * (is_aligned(write.body.data()) ? 1 : 2);
  context_.process_body(
      processed_bytes,
      [extent, record = std::move(write.record), body = std::move(write.body)] {
        return encode_extent(record, body, extent.segment, extent.offset);
      },
      [=, this, &stream, on_written = std::move(on_written)](std::vector<Buffer> parts) {
        if (append == nullptr) {
          return context_.disk.write_extent(format_segment_name(extent.segment), extent.offset,
                                            std::move(parts), on_written);
        }
        *append = {extent, std::move(parts), on_written};
        submit_appends(stream);
      });
}

void ExtentWriter::submit_appends(Stream& stream) {
  const DiskPriority priority = &stream == &streams_.at(to_number(ExtentStream::kEntries))
                                    ? DiskPriority::kClient
                                    : DiskPriority::kBackground;
  for (auto& appends = stream.appends; !appends.empty() && appends.front().done;
       appends.pop_front()) {
    Append& append = appends.front();
    context_.body_queue->append(priority, format_segment_name(append.extent.segment),
                                append.extent.offset, std::move(append.parts),
                                std::move(append.done));
  }
}

}  // namespace picket
