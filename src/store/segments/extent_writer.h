// Writes each large body to an extent of its own, apart from the log (journal/large-bodies.md).
//
// The log record that refers to an extent is written only after the extent is durable. A crash can
// therefore leave only an extent that nothing refers to, and recovery reads none.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "base/metrics.h"
#include "store/segments/extent_allocator.h"

namespace picket {

class ExtentWriter {
 public:
  // Receives the durable extent, which must be passed to ExtentAllocator::finish_extent(), or
  // nothing if the log has to take the body. It may run at once.
  using Done = std::function<void(std::optional<Extent>)>;

  ExtentWriter(StoreContext& context, ExtentAllocator& allocator)
      : context_(context), allocator_(allocator) {}

  void write_body(ExtentStream stream, uint32_t group, const proto::ObjectRecord& object,
                  Buffer body, Done done);
  void start_writes();

  [[nodiscard]] uint64_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }
  [[nodiscard]] const DurationHistogram& get_write_times() const { return write_times_; }

 private:
  struct Write {
    disk_format::Record record;
    Buffer body;
    Done done;
  };
  struct Stream {
    std::deque<Write> queued_writes;
    uint64_t running_count = 0;
  };

  void start_write(Stream& stream, Write write, const Extent& extent);

  StoreContext& context_;
  ExtentAllocator& allocator_;
  std::array<Stream, kExtentStreamCount> streams_;
  DurationHistogram write_times_;
  uint64_t queued_bytes_ = 0;
  uint64_t written_bytes_ = 0;
};

}  // namespace picket
