// A Disk in memory, with injectable faults. An operation takes effect when it completes, even
// while its process is paused. If the process ends first, a write keeps a random subset of its
// sectors, and any other operation happens entirely or not at all.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/disk.h"
#include "support/random.h"
#include "support/scheduler.h"

namespace picket::sim {

class Host;

struct SimulatedFile {
  uint64_t size = 0;
  std::vector<Buffer> blocks;               // Of kDiskBlockBytes. An empty or absent one is zeros.
  std::optional<uint64_t> allocated_bytes;  // If that is not `size`.
  std::set<uint64_t> holes;                 // Indexes of `blocks`.
};

// The content of a disk. Copies share their blocks.
using DiskImage = std::map<std::string, SimulatedFile>;

struct DiskConditions {
  DurationRange write_latency{std::chrono::microseconds(100), std::chrono::microseconds(1000)};
  DurationRange read_latency{std::chrono::microseconds(50), std::chrono::microseconds(300)};
  // A slow operation takes `slow_latency` longer.
  double slow_probability = 0;
  DurationRange slow_latency{std::chrono::milliseconds(300), std::chrono::milliseconds(300)};
  // A failed write is torn, and reports kIoError.
  double write_failure_probability = 0;
  double read_failure_probability = 0;
  uint64_t capacity_bytes = uint64_t{64} << 30;
  bool is_kept_full = false;  // Another program takes all free space at once.
  // If not 0, it serves one operation at a time, each after a seek and at 200 MB/s.
  Duration seek_time{};
  bool can_punch_holes = true;  // Otherwise erase_ranges() fails.
};

class SimulatedDisk final : public Disk {
 public:
  explicit SimulatedDisk(Host& host) : host_(host) {}

  Result<std::vector<FileInfo>> list_files() override;
  Result<Buffer> read_blocking(const std::string& name, uint64_t offset, size_t length) override;
  void create_file(const std::string& name, uint64_t size, Done done) override;
  void replace_file(const std::string& name, Buffer content, Done done) override;
  void rename_file(const std::string& from, const std::string& to, Done done) override;
  void remove_file(const std::string& name, Done done) override;
  void write_and_sync(const std::string& name, uint64_t offset, std::vector<Buffer> parts,
                      Done done) override;
  void create_append_file(const std::string& name, uint64_t capacity_bytes, Done done) override;
  void append_and_sync(const std::string& name, uint64_t offset, std::vector<Buffer> parts,
                       Done done) override;
  void erase_ranges(const std::string& name, std::vector<FileRange> ranges, Done done) override;
  void read(const std::string& name, uint64_t offset, size_t length,
            std::function<void(Result<Buffer>)> done) override;
  void query_space(std::function<void(Result<DiskSpace>)> done) override;
  std::span<char> get_marker() override;

  DiskConditions conditions;
  // A read_blocking() fails with kIoError if it includes one of these offsets of the named file.
  std::multimap<std::string, uint64_t> unreadable_offsets;
  size_t failing_read_count = 0;  // This many of the next reads fail.
  // Receives the bytes that each write_and_sync(), torn or not, has left on the disk.
  std::function<void(std::string_view)> on_written;
  std::function<void(const std::string& name, uint64_t offset)> on_read;  // For each read().

  // While the disk hangs, no asynchronous operation completes.
  void set_hung(bool is_hung);
  [[nodiscard]] bool is_hung() const { return is_hung_; }
  [[nodiscard]] size_t get_pending_count() const { return operations_.size(); }
  [[nodiscard]] uint64_t get_used_bytes() const;
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }
  // Of the asynchronous operations, apart from query_space().
  [[nodiscard]] uint64_t get_operation_count() const { return operation_count_; }
  [[nodiscard]] uint64_t get_read_bytes() const { return read_bytes_; }

  // None of these changes the marker.
  [[nodiscard]] const DiskImage& get_image() const { return files_; }
  void restore_image(DiskImage image) { files_ = std::move(image); }
  void wipe() { files_.clear(); }
  void flip_bit(const std::string& name, uint64_t offset);
  // Flips a bit in a random written byte that is not zero. Returns false if it finds none.
  bool flip_random_bit();
  // Flips a bit in each occurrence of `bytes`, and returns their number.
  size_t corrupt_occurrences(std::string_view bytes);
  void truncate_file(const std::string& name, uint64_t size);

  void clear_marker();
  // Ends the unfinished operations, as the end of their process does.
  void interrupt_operations();

 private:
  enum class Outcome : uint8_t { kCompleted, kInterrupted };
  struct Operation {
    std::function<void(Outcome)> finish;
    EventId event{};
    bool is_overdue = false;
  };

  void submit(DurationRange latency, std::function<void(Outcome)> finish);
  // Counts an operation, and adds its time at a hard disk to `latency`.
  DurationRange queue_operation(DurationRange latency, uint64_t bytes);
  void submit_write(const std::string& name, uint64_t offset, Buffer content, bool is_append,
                    Done done);
  void submit_atomic(std::function<Status()> apply, Done done);
  void complete(uint64_t operation_id);
  void post(std::function<void()> callback);
  Status write(const std::string& name, uint64_t offset, const Buffer& content, bool is_torn);
  [[nodiscard]] Status check_space(const std::string& name, uint64_t size) const;
  Random& get_random();

  Host& host_;
  DiskImage files_;
  std::vector<char> marker_;
  std::map<uint64_t, Operation> operations_;
  uint64_t next_operation_id_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t read_bytes_ = 0;
  uint64_t operation_count_ = 0;
  Duration busy_end_time_{};
  bool is_hung_ = false;
};

// As `mv DATA_DIR/extents-* BODY_DIR` does.
void move_extent_files(SimulatedDisk& data_disk, SimulatedDisk& body_disk);

}  // namespace picket::sim
