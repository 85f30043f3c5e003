#include "store/read/body_reader.h"

#include "base/test_hooks.h"
#include "store/segments/extent_format.h"

namespace picket {
namespace {

struct BodyRead {
  uint64_t segment = 0;
  std::string file_name;
  uint64_t offset = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;
  Caching caching = Caching::kOn;
  std::function<void(Result<Buffer>)> done;
  ReadTicketPointer ticket;

  [[nodiscard]] bool has_succeeded(const Result<Buffer>& bytes) const {
    return bytes.ok() && is_body_intact(bytes->view(), size, checksum);
  }
};

// The header and the blocks are read in parallel.
struct RangeRead {
  SegmentName segment;
  uint64_t header_offset = 0;
  uint64_t body_checksum = 0;
  uint64_t first_block = 0;
  uint64_t block_bytes = 0;
  Buffer header;  // These stay empty if their read fails.
  Buffer blocks;
  int running_count = 2;

  [[nodiscard]] bool has_succeeded() const {
    return blocks.size() == block_bytes &&
           are_blocks_intact(header.view(), segment, header_offset, body_checksum, first_block,
                             blocks.view());
  }
};

Status make_damage_status() { return {StatusCode::kCorruption, "the body is damaged or gone"}; }

// The latency of a body directory is measured by its queue.
std::function<void()> begin_measurement(StoreContext& context, uint64_t segment) {
  if (context.is_in_body_directory(segment)) return [] {};
  const auto operation = context.read_latency.begin_operation(context.runtime.get_time());
  return [&context, operation] {
    context.read_latency.end_operation(operation, context.runtime.get_time());
  };
}

void read_file(StoreContext& context, uint64_t segment, const std::string& name, uint64_t offset,
               uint64_t length, Caching caching, const ReadTicketPointer& ticket,
               std::function<void(Result<Buffer>)> done) {
  if (!context.is_in_body_directory(segment)) {
    return context.disk.read_once(name, offset, length, std::move(done));
  }
  const auto priority = caching == Caching::kOn ? DiskPriority::kClient : DiskPriority::kBackground;
  context.body_queue->read(priority, name, offset, length, std::move(done), ticket);
}

void repeat_read(StoreContext& context, const BodyRead& read) {
  PICKET_COVER("store_repeated_body_read");
  read_file(context, read.segment, read.file_name, read.offset, read.size, read.caching,
            read.ticket, [read](Result<Buffer> bytes) {
              if (!bytes.ok() || read.has_succeeded(bytes)) return read.done(std::move(bytes));
              read.done(make_damage_status());
            });
}

}  // namespace

void read_segment(StoreContext& context, const Segment& segment, uint64_t offset, uint64_t length,
                  Caching caching, std::function<void(Result<Buffer>)> done) {
  read_file(context, segment.name.id, segment.file_name, offset, length, caching, nullptr,
            std::move(done));
}

void read_stored_body(StoreContext& context, const SegmentPool& pool, const BodyReference& body,
                      Caching caching, std::function<void(Result<Buffer>)> done,
                      const ReadTicketPointer& ticket) {
  const uint64_t offset = body.location.offset;
  const uint32_t size = body.object.size();
  const Segment* segment = pool.find_readable(body.location, size);
  if (segment == nullptr || segment->file_name.empty()) return done(make_damage_status());
  const uint64_t id = segment->name.id;
  const bool is_cached = caching == Caching::kOn && !body.is_unreadable &&
                         !context.settings.is_large_body(size) && !context.is_in_body_directory(id);
  const auto read = std::make_shared<BodyRead>(BodyRead{id, segment->file_name, offset, size,
                                                        body.object.checksum(), caching,
                                                        std::move(done), ticket});
  auto on_read = [&context, end_measurement = begin_measurement(context, id),
                  read](const Result<Buffer>& bytes) {
    end_measurement();
    if (is_dropped(read->ticket)) return read->done(make_drop_status());
    context.process_body(
        read->size, [read, bytes] { return read->has_succeeded(bytes); },
        [&context, read, bytes](bool is_intact) {
          is_intact ? read->done(bytes) : repeat_read(context, *read);
        });
  };
  if (is_cached) return context.disk.read(segment->file_name, offset, size, std::move(on_read));
  read_file(context, id, segment->file_name, offset, size, caching, ticket, std::move(on_read));
}

void read_extent_range(StoreContext& context, const SegmentPool& pool, const BodyReference& body,
                       uint64_t offset, uint64_t length, const ReadTicketPointer& ticket,
                       std::function<void(std::optional<Buffer>)> done) {
  const Segment* segment = pool.find_readable(body.location, body.object.size());
  if (segment == nullptr || body.location.offset < kExtentHeaderBytes) return done(std::nullopt);
  const uint64_t first_block = offset / kChecksumBlockBytes;
  const uint64_t start_offset = first_block * kChecksumBlockBytes;
  const uint64_t end_offset = std::min<uint64_t>(
      count_checksum_blocks(offset + length) * kChecksumBlockBytes, body.object.size());
  const auto read = std::make_shared<RangeRead>(
      RangeRead{segment->name, body.location.offset - kExtentHeaderBytes, body.object.checksum(),
                first_block, end_offset - start_offset});
  const auto end_measurement = begin_measurement(context, segment->name.id);
  const auto on_read = [=, &context](Buffer RangeRead::* part, const Result<Buffer>& bytes) {
    if (bytes.ok()) (*read).*part = *bytes;
    if (--read->running_count != 0) return;
    end_measurement();
    context.process_body(
        read->block_bytes, [read] { return read->has_succeeded(); },
        [=](bool is_intact) {
          if (!is_intact) return done(std::nullopt);
          done(read->blocks.slice(offset - start_offset, length));
        });
  };
  if (context.is_in_body_directory(segment->name.id)) {
    return read_file(context, segment->name.id, segment->file_name, read->header_offset,
                     kExtentHeaderBytes + end_offset, Caching::kOn, ticket,
                     [on_read, start_offset](const Result<Buffer>& result) {
                       const Buffer bytes = result.ok() ? *result : Buffer();
                       on_read(&RangeRead::header, bytes.slice(0, kExtentHeaderBytes));
                       on_read(&RangeRead::blocks, bytes.slice(kExtentHeaderBytes + start_offset));
                     });
  }
  // A viewer reads one range after the other, so the header is worth caching.
  context.disk.read(segment->file_name, read->header_offset, kExtentHeaderBytes,
                    std::bind_front(on_read, &RangeRead::header));
  context.disk.read_once(segment->file_name, body.location.offset + start_offset, read->block_bytes,
                         std::bind_front(on_read, &RangeRead::blocks));
}

}  // namespace picket
