#include "store/segments/extent_writer.h"

#include "base/aligned_memory.h"
#include "base/test_hooks.h"
#include "store/segments/extent_format.h"

namespace picket {

void ExtentWriter::write_body(ExtentStream stream, uint32_t group,
                              const proto::ObjectRecord& object, Buffer body, Done done) {
  disk_format::Record record = make_body_record(group, object);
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
    while (!stream.queued_writes.empty() && !context_.has_failed &&
           stream.running_count < context_.settings.max_concurrent_writes) {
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
  // A body that is not aligned is also copied.
  const uint64_t processed_bytes = write.body.size() * (is_aligned(write.body.data()) ? 1 : 2);
  context_.process_body(
      processed_bytes,
      [extent, record = std::move(write.record), body = std::move(write.body)] {
        return encode_extent(record, body, extent.segment, extent.offset);
      },
      [this, extent, on_written = std::move(on_written)](std::vector<Buffer> parts) {
        context_.disk.write_extent(format_segment_name(extent.segment), extent.offset,
                                   std::move(parts), on_written);
      });
}

}  // namespace picket
