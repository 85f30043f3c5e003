// The requests to the device of a body directory. A hard disk serves one at a time, so they wait
// here, where clients' requests can overtake background work (journal/hard-disks.md).
//
// Requests of one priority keep their order, and no background request overtakes an earlier one.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "base/disk.h"
#include "proto/report.pb.h"
#include "store/latency_window.h"

namespace picket {

enum class DiskPriority : uint8_t { kClient, kBackground };

class BodyQueue {
 public:
  using Change = std::function<void(Disk&, Disk::Done)>;

  BodyQueue(Runtime& runtime, Disk& disk) : runtime_(runtime), disk_(disk) {}

  void read(DiskPriority priority, std::string name, uint64_t offset, uint64_t length,
            std::function<void(Result<Buffer>)> done);
  // The queued appends to one file share a write.
  void append(DiskPriority priority, std::string name, uint64_t offset, std::vector<Buffer> parts,
              Disk::Done done);
  // For the creation, removal or erasure of a file.
  void change_file(DiskPriority priority, Change change, Disk::Done done);
  // Whether the device has failed its last read, or has been idle for so long that a hang or a
  // failure would go unnoticed.
  [[nodiscard]] bool needs_probe() const;
  [[nodiscard]] bool has_failed_last_read() const { return has_failed_last_read_; }

  // How long a healthy hard disk would take until it has served a client's read of `length` bytes.
  [[nodiscard]] Duration estimate_delay(uint64_t length) const;
  void fill_report(proto::BodyDiskReport& report);
  [[nodiscard]] Disk& get_disk() const { return disk_; }

 private:
  enum Kind : uint8_t { kRead, kAppend, kChange };
  struct Request {
    Kind kind = kRead;
    std::string name;
    uint64_t offset = 0;
    uint64_t length = 0;
    std::vector<Buffer> parts;
    Change change;
    std::function<void(Result<Buffer>)> done;
    TimePoint arrival_time;
  };
  struct Sample {
    TimePoint time;
    Duration latency{};
  };

  void add_request(DiskPriority priority, Request request);
  std::deque<Request>& select_queue();
  void start_request();
  static void merge_appends(Request& first, std::deque<Request>& queue);
  void add_sample(Kind kind, uint64_t length, Duration latency);

  Runtime& runtime_;
  Disk& disk_;
  std::array<std::deque<Request>, 2> queues_;  // By priority.
  std::array<std::deque<Sample>, 2> samples_;  // Of reads and of appends.
  LatencyWindow latency_{runtime_};
  TimePoint background_start_time_;  // Of the last such request.
  TimePoint end_time_;               // Of the last request.
  uint64_t running_bytes_ = 0;
  bool is_busy_ = false;
  bool has_failed_last_read_ = false;
};

}  // namespace picket
