// The requests to the device of a body directory. A hard disk serves one at a time, so they wait
// here, where clients' requests can overtake background work (journal/hard-disks.md).
//
// Under load, clients' reads and writes share the device's time equally, and background work gets a
// twelfth. Writes of one priority keep their order. A background change of a file overtakes no
// earlier request.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "base/disk.h"
#include "proto/report.pb.h"
#include "store/body_device/read_ticket.h"
#include "store/latency_window.h"

namespace picket {

enum class DiskPriority : uint8_t { kClient, kBackground };

class BodyQueue {
 public:
  using Change = std::function<void(Disk&, Disk::Done)>;

  BodyQueue(Runtime& runtime, Disk& disk) : runtime_(runtime), disk_(disk) {}

  // Clients' queued reads of the same bytes share an operation.
  void read(DiskPriority priority, std::string name, uint64_t offset, uint64_t length,
            std::function<void(Result<Buffer>)> done, ReadTicketPointer ticket = nullptr);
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
  enum Share : uint8_t { kClientReads, kClientWrites, kBackground };
  struct Request {
    Kind kind = kRead;
    std::string name;
    uint64_t offset = 0;
    uint64_t length = 0;
    std::vector<Buffer> parts;
    Change change;
    std::function<void(Result<Buffer>)> done;
    ReadTicketPointer ticket;
    uint64_t sequence = 0;  // Of its arrival.
    TimePoint arrival_time;
  };
  struct Sample {
    TimePoint time;
    Duration latency{};
  };

  void add_request(DiskPriority priority, Request request);
  void fail_dropped_reads();
  [[nodiscard]] bool is_background_due() const;
  [[nodiscard]] Share select_share() const;
  void start_request();
  void charge_share(Share share, Duration latency);
  void finish_equal_reads(const Request& read, const Buffer& bytes);
  static void merge_appends(Request& first, std::deque<Request>& queue);
  void add_sample(Kind kind, uint64_t length, Duration latency);

  Runtime& runtime_;
  Disk& disk_;
  std::array<std::deque<Request>, 3> queues_;  // By share.
  std::array<std::deque<Sample>, 2> samples_;  // Of reads and of appends.
  LatencyWindow latency_{runtime_};
  TimePoint background_start_time_;  // Of the last such request.
  // From that to the next one, while clients wait.
  Duration background_gap_ = std::chrono::milliseconds(100);
  // What clients' writes have taken more than their reads, while both waited.
  Duration write_excess_{};
  TimePoint end_time_;       // Of the last request.
  TimePoint progress_time_;  // Of the last one with a normal latency.
  uint64_t last_sequence_ = 0;
  uint64_t running_bytes_ = 0;
  bool is_busy_ = false;
  bool has_failed_last_read_ = false;
};

}  // namespace picket
