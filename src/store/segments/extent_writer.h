// Writes each large body to an extent of its own, apart from the log (journal/large-bodies.md).
//
// The log record that refers to an extent is written only after the extent is durable. A crash can
// therefore leave only an extent that nothing refers to, and recovery reads none.
//
// In a body directory, a body may be written *ahead* of its entry, which then waits for no seek.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <list>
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

  ExtentWriter(StoreContext& context, SegmentPool& pool, ExtentAllocator& allocator)
      : context_(context), pool_(pool), allocator_(allocator) {}

  void write_body(ExtentStream stream, uint32_t group, const proto::ObjectRecord& object,
                  Buffer body, Done done);
  // See Store::write_body_ahead().
  bool write_ahead(const Buffer& body, std::function<void()> done);
  void start_writes();
  void on_tick();

  [[nodiscard]] uint64_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }
  [[nodiscard]] const DurationHistogram& get_write_times() const { return write_times_; }

 private:
  struct Write {
    disk_format::Record record;
    Buffer body;
    Done done;
  };
  struct Append {
    Extent extent;
    std::vector<Buffer> parts;  // Empty until they are encoded.
    Disk::Done done;
  };
  struct EarlyBody {
    Buffer body;
    std::optional<Extent> extent;  // Once it is durable.
    TimePoint durable_time;
    std::vector<std::function<void()>> callbacks;
    Done record_done;  // Of the record that waits for it.
  };
  using EarlyBodies = std::list<EarlyBody>;
  struct Stream {
    std::deque<Write> queued_writes;
    std::deque<Append> appends;  // In the order of their offsets, in which they must be written.
    uint64_t running_count = 0;
  };

  void queue_write(ExtentStream stream, disk_format::Record record, Buffer body, Done done);
  void start_write(Stream& stream, Write write, const Extent& extent);
  void submit_appends(Stream& stream);
  void finish_early_write(EarlyBodies::iterator early, std::optional<Extent> extent);

  StoreContext& context_;
  SegmentPool& pool_;
  ExtentAllocator& allocator_;
  EarlyBodies early_bodies_;
  uint64_t early_bytes_ = 0;  // Of those that are not yet durable.
  std::array<Stream, kExtentStreamCount> streams_;
  DurationHistogram write_times_;
  uint64_t queued_bytes_ = 0;
  uint64_t written_bytes_ = 0;
};

}  // namespace picket
