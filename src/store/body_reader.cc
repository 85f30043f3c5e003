#include "store/body_reader.h"

#include "base/test_hooks.h"

namespace picket {
namespace {

struct BodyRead {
  std::string file_name;
  uint64_t offset = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;
  uint64_t control_offset = 0;
  std::function<void(Result<Buffer>)> done;

  [[nodiscard]] bool has_succeeded(const Result<Buffer>& bytes) const {
    return bytes.ok() && is_body_intact(bytes->view(), size, checksum);
  }
};

Status make_damage_status() { return {StatusCode::kCorruption, "the body is damaged or gone"}; }

void repeat_read(Disk& disk, const BodyRead& read) {
  PICKET_COVER("store_repeated_body_read");
  disk.read(read.file_name, read.control_offset, 1, [&disk, read](const Result<Buffer>& control) {
    disk.read(read.file_name, read.offset, read.size,
              [read, is_file_readable = control.ok()](Result<Buffer> bytes) {
                const bool is_inconclusive = !bytes.ok() && !is_file_readable &&
                                             bytes.status().code() != StatusCode::kNotFound;
                if (read.has_succeeded(bytes) || is_inconclusive)
                  return read.done(std::move(bytes));
                read.done(make_damage_status());
              });
  });
}

}  // namespace

void read_stored_body(StoreContext& context, const SegmentPool& pool, const BodyReference& body,
                      std::function<void(Result<Buffer>)> done, Caching caching) {
  const uint64_t offset = body.location.offset;
  const uint32_t size = body.object.size();
  const Segment* segment = pool.find_readable(body.location, size);
  if (segment == nullptr || segment->file_name.empty()) return done(make_damage_status());
  const uint64_t control_offset = offset < segment->size / 2 ? segment->size - 1 : 0;
  const auto operation = context.read_latency.begin_operation(context.runtime.get_time());
  const auto start_read = caching == Caching::kOn ? &Disk::read : &Disk::read_once;
  (context.disk.*start_read)(
      segment->file_name, offset, size,
      [&context, operation,
       read = BodyRead{segment->file_name, offset, size, body.object.checksum(), control_offset,
                       std::move(done)}](Result<Buffer> bytes) {
        context.read_latency.end_operation(operation, context.runtime.get_time());
        if (read.has_succeeded(bytes)) return read.done(std::move(bytes));
        repeat_read(context.disk, read);
      });
}

}  // namespace picket
