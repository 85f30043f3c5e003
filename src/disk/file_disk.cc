#include "disk/file_disk.h"

#include <fcntl.h>

#include <atomic>
#include <thread>
#include <unordered_set>
#include <utility>

#include "base/lifetime.h"
#include "base/log.h"
#include "base/thread_scheduling.h"
#include "disk/fault_injector.h"
#include "disk/file_cache.h"
#include "disk/identity_watcher.h"
#include "disk/io_engine.h"
#include "disk/marker_file.h"
#include "disk/write_buffer.h"

namespace picket {
namespace {

// The kernel queues all of a read at once, and other processes' writes to the device then wait
// behind it. A replay therefore reads this much at a time (journal/disk-io.md).
constexpr size_t kBlockingReadStepBytes = size_t{128} << 10;

constexpr size_t kMaxTransferBytes = size_t{1} << 30;
constexpr size_t kNamespaceThreadCount = 4;
constexpr uint64_t kMeanWriteWindow = 16;
// While writes average at least this size, a new file is only allocated, not filled with zeros.
constexpr uint64_t kLargeWriteBytes = uint64_t{64} << 10;
// Of the thread that opens the disk, and so of the I/O threads that it starts.
constexpr Duration kTimeSlice = std::chrono::microseconds(100);
constexpr uint64_t kFillLeadFactor = 4;
constexpr Duration kFillPause = std::chrono::milliseconds(8);
constexpr Duration kNoSpaceRetryDelay = std::chrono::milliseconds(200);

using ReadDone = std::function<void(Result<Buffer>)>;

size_t clamp_length(const OpenFile& file, uint64_t offset, size_t length) {
  return offset < file.size ? std::min(length, file.size - offset) : 0;
}

class DirectFileDisk final : public FileDisk {
 public:
  DirectFileDisk(IoLoop& loop, const DiskSettings& settings, std::unique_ptr<Directory> directory,
                 MarkerFile marker);

  Result<std::vector<FileInfo>> list_files() override { return directory_->list_files(); }
  Result<Buffer> read_blocking(const std::string& name, uint64_t offset, size_t length) override;

  void create_file(const std::string& name, uint64_t size, Done done) override {
    start_creation(name, size, [](uint64_t) {}, std::move(done));
  }
  void create_spare_file(const std::string& name, uint64_t size, Done done) override;
  void create_extent_file(const std::string& name, uint64_t size, Done done) override {
    change_namespace(
        {name}, [=, this] { return directory_->create_file(name, size, false, [](uint64_t) {}); },
        std::move(done));
  }
  void replace_file(const std::string& name, Buffer content, Done done) override {
    change_namespace(
        {name}, [this, name, content] { return directory_->replace_file(name, content.view()); },
        std::move(done));
  }
  void rename_file(const std::string& from, const std::string& to, Done done) override {
    change_namespace(
        {from, to}, [this, from, to] { return directory_->rename_file(from, to); },
        std::move(done));
  }
  void remove_file(const std::string& name, Done done) override {
    change_namespace(
        {name}, [this, name] { return directory_->remove_file(name); }, std::move(done));
  }
  void write_and_sync(const std::string& name, uint64_t offset, std::vector<Buffer> parts,
                      Done done) override;
  void write_extent(const std::string& name, uint64_t offset, std::vector<Buffer> parts,
                    Done done) override {
    start_write(name, offset, std::move(parts), std::move(done));
  }
  void create_append_file(const std::string& name, uint64_t capacity_bytes, Done done) override {
    change_namespace(
        {name}, [=, this] { return directory_->create_append_file(name, capacity_bytes); },
        std::move(done));
  }
  void append_and_sync(const std::string& name, uint64_t offset, std::vector<Buffer> parts,
                       Done done) override {
    start_write(name, offset, std::move(parts), std::move(done), /*is_append=*/true);
  }
  void erase_ranges(const std::string& name, std::vector<FileRange> ranges, Done done) override {
    change_namespace(
        {name},
        [this, name, ranges = std::move(ranges)] { return directory_->erase_ranges(name, ranges); },
        std::move(done));
  }
  void read(const std::string& name, uint64_t offset, size_t length, ReadDone done) override {
    start_read(name, offset, length, read_access_, std::move(done));
  }
  void read_once(const std::string& name, uint64_t offset, size_t length, ReadDone done) override {
    start_read(name, offset, length, FileAccess::kDirectRead, std::move(done));
  }
  void query_space(std::function<void(Result<DiskSpace>)> done) override;
  [[nodiscard]] bool is_hard_disk() const override {
    return is_hard_disk_ || (faults_ && faults_->is_hard_disk());
  }
  std::span<char> get_marker() override {
    return marker_.mapping ? marker_.mapping->get_bytes() : std::span(private_marker_);
  }
  Status watch_file(const std::string& name) override { return identity_.watch_file(name); }
  void collect_metrics(MetricSink& sink) const override;

 private:
  struct Counters {
    uint64_t operation_count = 0;
    uint64_t byte_count = 0;
    uint64_t error_count = 0;
    Duration total_time{};
  };

  // One read or write. It is submitted again until `ranges` are transferred.
  struct Transfer final : IoRequest {
    void on_complete(std::unique_ptr<IoRequest> self, int64_t result) override;

    DirectFileDisk* disk = nullptr;
    std::string name;
    TimePoint start_time;
    FileAccess access = FileAccess::kWrite;
    bool is_append = false;
    SharedFile file;
    // A direct read is padded to whole blocks: the caller's bytes are at `padding_bytes`.
    std::shared_ptr<char> memory;
    std::optional<WriteBuffer> write_buffer;
    size_t padding_bytes = 0;
    size_t length = 0;
    size_t transferred_bytes = 0;
    Done write_done;
    ReadDone read_done;
  };
  using TransferPointer = std::unique_ptr<Transfer>;

  void start_creation(const std::string& name, uint64_t size, const Directory::Pacer& pace_fill,
                      Done done);
  TransferPointer create_transfer(const std::string& name, uint64_t offset, size_t length);
  void start_write(const std::string& name, uint64_t offset, std::vector<Buffer> parts, Done done,
                   bool is_append = false);
  void start_read(const std::string& name, uint64_t offset, size_t length, FileAccess access,
                  ReadDone done);
  void open_and_start(TransferPointer transfer);
  void start_transfer(TransferPointer transfer);
  static void allocate_read_memory(Transfer& transfer);
  void wait_for_space(std::unique_ptr<IoRequest> write, const std::string& name, size_t length);
  void fail_later(TransferPointer transfer, Status status);
  void finish_transfer(Transfer& transfer, Status status);
  void change_namespace(const std::vector<std::string>& names, std::function<Status()> change,
                        Done done);

  Reactor& reactor_;
  FileAccess read_access_;
  DiskDevice device_;
  bool is_hard_disk_;
  uint64_t mean_write_bytes_ = 0;              // A moving average.
  std::atomic<uint64_t> submitted_bytes_ = 0;  // Without extents. Namespace workers read it.
  std::unique_ptr<Directory> directory_;
  MarkerFile marker_;
  std::vector<char> private_marker_ = std::vector<char>(marker_.mapping ? 0 : kMarkerBytes);
  std::unordered_set<std::string> synced_names_;
  AlignedBufferPool write_buffers_;
  Counters reads_;
  Counters writes_;
  uint64_t change_count_ = 0;
  FileCache files_;
  IdentityWatcher identity_;
  WorkerPool namespace_workers_;
  std::unique_ptr<IoEngine> engine_;
  std::optional<DiskFaultInjector> faults_;
  std::vector<std::unique_ptr<IoRequest>> writes_without_space_;
  ScopedTimer space_timer_{reactor_};
  bool has_logged_no_space_ = false;  // Since the last successful write.
  Lifetime lifetime_;
};

DirectFileDisk::DirectFileDisk(IoLoop& loop, const DiskSettings& settings,
                               std::unique_ptr<Directory> directory, MarkerFile marker)
    : reactor_(loop.get_reactor()),
      read_access_(settings.direct_reads ? FileAccess::kDirectRead : FileAccess::kBufferedRead),
      device_(settings.device),
      is_hard_disk_(settings.kind == "auto" ? directory->is_on_hard_disk()
                                            : settings.kind == "hdd"),
      directory_(std::move(directory)),
      marker_(std::move(marker)),
      files_(reactor_, *directory_, settings.max_open_files),
      identity_(loop, *directory_),
      namespace_workers_(reactor_, "picket-files", kNamespaceThreadCount) {
  request_time_slice(kTimeSlice);
  if (loop.get_faults() != nullptr) faults_.emplace(loop, device_);
  if (settings.use_io_uring) {
    auto engine = create_uring_engine(reactor_, directory_->get_write_lock());
    if (engine.ok()) {
      engine_ = *std::move(engine);
    } else {
      log(LogLevel::kWarning, "using a thread pool for disk I/O: {}", engine.status().message());
    }
  }
  if (!engine_) engine_ = create_thread_engine(reactor_);
}

// Zeros at the device's full speed delay the synced writes beside them. A fill pauses after each
// chunk while it is well ahead of those writes. See journal/recovery-rate.md.
void DirectFileDisk::create_spare_file(const std::string& name, uint64_t size, Done done) {
  const auto pace_fill = [this, start_bytes = submitted_bytes_.load()](uint64_t filled_bytes) {
    if (filled_bytes > kFillLeadFactor * (submitted_bytes_ - start_bytes)) {
      std::this_thread::sleep_for(kFillPause);
    }
  };
  start_creation(name, size, pace_fill, std::move(done));
}

void DirectFileDisk::start_creation(const std::string& name, uint64_t size,
                                    const Directory::Pacer& pace_fill, Done done) {
  // Writing zeros halves the latency of later small writes, and also the bandwidth of large ones.
  const bool fill_with_zeros = mean_write_bytes_ < kLargeWriteBytes;
  change_namespace(
      {name}, [=, this] { return directory_->create_file(name, size, fill_with_zeros, pace_fill); },
      std::move(done));
}

Result<Buffer> DirectFileDisk::read_blocking(const std::string& name, uint64_t offset,
                                             size_t length) {
  const auto file = directory_->open_file(name, FileAccess::kBufferedRead);
  if (!file.ok()) return file.status();
  const int descriptor = file->descriptor.get();
  // S3: what a process recovers must be durable, also if a copy tool left it in the page cache.
  if (!synced_names_.contains(name)) {
    if (fdatasync(descriptor) != 0) return directory_->make_error("sync", name);
    synced_names_.insert(name);
  }
  length = clamp_length(*file, offset, length);
  const auto memory = std::make_shared_for_overwrite<char[]>(length);
  size_t size = 0;
  while (size < length) {
    const ssize_t count = TEMP_FAILURE_RETRY(pread(descriptor, memory.get() + size,
                                                   std::min(length - size, kBlockingReadStepBytes),
                                                   static_cast<off_t>(offset + size)));
    if (count < 0) return directory_->make_error("read", name);
    if (count == 0) break;
    size += static_cast<size_t>(count);
  }
  return Buffer(memory, {memory.get(), size});
}

void DirectFileDisk::write_and_sync(const std::string& name, uint64_t offset,
                                    std::vector<Buffer> parts, Done done) {
  const size_t length = sum_sizes(parts);
  mean_write_bytes_ = ((kMeanWriteWindow - 1) * mean_write_bytes_ + length) / kMeanWriteWindow;
  submitted_bytes_ += length;
  start_write(name, offset, std::move(parts), std::move(done));
}

void DirectFileDisk::start_write(const std::string& name, uint64_t offset,
                                 std::vector<Buffer> parts, Done done, bool is_append) {
  const size_t length = sum_sizes(parts);
  TransferPointer transfer = create_transfer(name, offset, length);
  transfer->is_write = true;
  transfer->is_append = is_append;
  transfer->write_done = std::move(done);
  if (offset % kDiskBlockBytes != 0 || length % kDiskBlockBytes != 0 || length == 0 ||
      length > kMaxTransferBytes) {
    fail_later(std::move(transfer),
               {StatusCode::kInvalidArgument,
                fmt::format("cannot write {} bytes at offset {} of {}: both must be multiples of "
                            "{}, and the length from one block to {}",
                            length, offset, name, kDiskBlockBytes, kMaxTransferBytes)});
    return;
  }
  transfer->ranges = transfer->write_buffer.emplace(write_buffers_, parts).get_ranges();
  if (!faults_) {
    open_and_start(std::move(transfer));
    return;
  }
  faults_->admit_sync(
      length, [this, held = std::make_shared<TransferPointer>(std::move(transfer))](int error) {
        if (error == 0) {
          open_and_start(std::move(*held));
        } else {
          finish_transfer(**held, directory_->make_error("write", (*held)->name, error));
        }
      });
}

void DirectFileDisk::start_read(const std::string& name, uint64_t offset, size_t length,
                                FileAccess access, ReadDone done) {
  TransferPointer transfer = create_transfer(name, offset, length);
  transfer->access = access;
  transfer->read_done = std::move(done);
  if (!faults_) {
    open_and_start(std::move(transfer));
    return;
  }
  faults_->admit_read(length,
                      [this, held = std::make_shared<TransferPointer>(std::move(transfer))] {
                        open_and_start(std::move(*held));
                      });
}

DirectFileDisk::TransferPointer DirectFileDisk::create_transfer(const std::string& name,
                                                                uint64_t offset, size_t length) {
  auto transfer = std::make_unique<Transfer>();
  transfer->disk = this;
  transfer->name = name;
  transfer->start_time = Reactor::get_time();
  transfer->offset = offset;
  transfer->length = length;
  return transfer;
}

void DirectFileDisk::open_and_start(TransferPointer transfer) {
  const FileAccess access = transfer->access;
  transfer->file = files_.find_file(transfer->name, access);
  if (transfer->file) {
    start_transfer(std::move(transfer));
    return;
  }
  const auto held = std::make_shared<TransferPointer>(std::move(transfer));
  files_.open_file((*held)->name, access, [this, held](Result<SharedFile> file) {
    if (!file.ok()) {
      fail_later(std::move(*held), file.status());
      return;
    }
    (*held)->file = *std::move(file);
    start_transfer(std::move(*held));
  });
}

void DirectFileDisk::start_transfer(TransferPointer transfer) {
  const size_t available_bytes = clamp_length(*transfer->file, transfer->offset, transfer->length);
  if (transfer->is_write && !transfer->is_append && available_bytes < transfer->length) {
    Status status(
        StatusCode::kInvalidArgument,
        fmt::format("cannot write {} bytes at offset {} of {}: its size is {}", transfer->length,
                    transfer->offset, transfer->name, transfer->file->size));
    fail_later(std::move(transfer), std::move(status));
    return;
  }
  if (!transfer->is_write) {
    transfer->length = available_bytes;
    if (available_bytes == 0) transfer->offset = 0;
    allocate_read_memory(*transfer);
  }
  transfer->descriptor = transfer->file->descriptor.get();
  engine_->submit_request(std::move(transfer));
}

void DirectFileDisk::allocate_read_memory(Transfer& transfer) {
  if (transfer.access == FileAccess::kBufferedRead) {
    const auto memory = std::make_shared_for_overwrite<char[]>(transfer.length);
    transfer.memory = {memory, memory.get()};
    transfer.ranges = {{memory.get(), transfer.length}};
    return;
  }
  transfer.padding_bytes = transfer.offset % kDiskBlockBytes;
  transfer.offset -= transfer.padding_bytes;
  const size_t size = round_up_to_block(transfer.padding_bytes + transfer.length);
  transfer.memory = allocate_aligned(size);
  transfer.ranges = {{transfer.memory.get(), size}};
}

void DirectFileDisk::Transfer::on_complete(std::unique_ptr<IoRequest> self, int64_t result) {
  if (result == 0 && is_write) result = -EIO;
  if (is_write && (result == -ENOSPC || result == -EDQUOT)) {
    return disk->wait_for_space(std::move(self), name, length - transferred_bytes);
  }
  if (result < 0) {
    disk->finish_transfer(*this, disk->directory_->make_error(is_write ? "write" : "read", name,
                                                              static_cast<int>(-result)));
    return;
  }
  const auto count = static_cast<size_t>(result);
  transferred_bytes += count;
  if (count == 0 || transferred_bytes >= padding_bytes + length) {
    disk->finish_transfer(*this, {});
    return;
  }
  offset += count;
  remove_prefix(ranges, count);
  disk->engine_->submit_request(std::move(self));
}

// Repeating such a write is safe, because each attempt writes and syncs all of its bytes.
void DirectFileDisk::wait_for_space(std::unique_ptr<IoRequest> write, const std::string& name,
                                    size_t length) {
  writes_without_space_.push_back(std::move(write));
  if (writes_without_space_.size() > 1) return;
  if (!std::exchange(has_logged_no_space_, true)) {
    log(LogLevel::kWarning,
        "overwriting {} needs free space, as in a reflinked or sparse file, and there is none",
        directory_->get_path(name));
  }
  const auto has_released = std::make_shared<bool>();
  namespace_workers_.submit_work(
      [this, length, has_released] {
        *has_released = directory_->get_ballast().release_space(length);
      },
      [this, has_released] {
        space_timer_.start(*has_released ? Duration::zero() : kNoSpaceRetryDelay, [this] {
          for (auto& held : std::exchange(writes_without_space_, {})) {
            engine_->submit_request(std::move(held));
          }
        });
      });
}

void DirectFileDisk::fail_later(TransferPointer transfer, Status status) {
  transfer->file = nullptr;  // The callback may outlive the cache.
  reactor_.defer(lifetime_.guard_callback(
      [this, status = std::move(status), held = std::shared_ptr(std::move(transfer))] {
        finish_transfer(*held, status);
      }));
}

void DirectFileDisk::finish_transfer(Transfer& transfer, Status status) {
  if (transfer.is_write && status.ok())
    status = identity_.confirm_write(transfer.name, transfer.file);
  if (transfer.is_write && !status.ok()) status = identity_.confirm_directory(status);
  if (transfer.is_append) files_.invalidate_readers(transfer.name);  // They know the old size.
  // A scrub must not verify a file that only a cached descriptor keeps.
  if (transfer.access == FileAccess::kDirectRead && status.ok()) {
    status = directory_->check_file(transfer.name, *transfer.file);
    if (!status.ok()) files_.invalidate_readers(transfer.name);
  }
  if (transfer.is_write && writes_without_space_.empty()) has_logged_no_space_ = false;
  transfer.file = nullptr;
  Counters& counters = transfer.is_write ? writes_ : reads_;
  ++counters.operation_count;
  counters.byte_count += transfer.transferred_bytes;
  counters.error_count += status.ok() ? 0 : 1;
  counters.total_time += Reactor::get_time() - transfer.start_time;
  if (transfer.is_write) {
    if (transfer.write_buffer) transfer.write_buffer->release_memory(write_buffers_);
    transfer.write_done(std::move(status));
  } else if (status.ok()) {
    const std::string_view bytes(transfer.memory.get(), transfer.transferred_bytes);
    const Buffer result =
        Buffer(std::move(transfer.memory), bytes).slice(transfer.padding_bytes, transfer.length);
    // A cache that keeps a small result must not retain the blocks around it.
    const bool is_mostly_padding = result.size() < bytes.size() / 8 * 7;
    transfer.read_done(is_mostly_padding ? Buffer::copy_from(result.view()) : result);
  } else {
    transfer.read_done(std::move(status));
  }
}

void DirectFileDisk::change_namespace(const std::vector<std::string>& names,
                                      std::function<Status()> change, Done done) {
  auto start = [this, names, change = std::move(change), done = std::move(done)](int error) {
    if (error != 0) {
      done(directory_->make_error("sync", names.front(), error));
      return;
    }
    const auto status = std::make_shared<Status>();
    identity_.begin_change(names);
    ++change_count_;
    namespace_workers_.submit_work([change, status] { *status = change(); },
                                   [this, names, status, done] {
                                     for (const std::string& name : names)
                                       files_.invalidate_name(name);
                                     done(identity_.confirm_directory(*status));
                                   });
  };
  if (faults_) {
    faults_->admit_sync(0, std::move(start));
  } else {
    start(0);
  }
}

void DirectFileDisk::query_space(std::function<void(Result<DiskSpace>)> done) {
  const auto space = std::make_shared<Result<DiskSpace>>(DiskSpace{});
  namespace_workers_.submit_work([this, space] { *space = directory_->query_space(); },
                                 [space, done = std::move(done)] { done(*space); });
}

void DirectFileDisk::collect_metrics(MetricSink& sink) const {
  const std::string prefix = device_ == DiskDevice::kBody ? "body_" : "";
  const auto add_family = [&](const char* name, std::string_view help, auto get_value) {
    sink.add_counter(prefix + name, help, static_cast<double>(get_value(reads_)),
                     R"(operation="read")");
    sink.add_counter(prefix + name, help, static_cast<double>(get_value(writes_)),
                     R"(operation="write")");
  };
  add_family("disk_operations_total", "Finished reads and synced writes.",
             std::mem_fn(&Counters::operation_count));
  add_family("disk_bytes_total", "Bytes read and written.", std::mem_fn(&Counters::byte_count));
  add_family("disk_errors_total", "Reads and writes that failed.",
             std::mem_fn(&Counters::error_count));
  add_family("disk_operation_seconds_total", "Sum of the latencies of reads and writes.",
             [](const Counters& counters) {
               return std::chrono::duration<double>(counters.total_time).count();
             });
  sink.add_counter(prefix + "disk_file_changes_total",
                   "Files created, renamed, removed or erased in place.",
                   static_cast<double>(change_count_), "");
  sink.add_gauge(prefix + "disk_open_files", "Descriptors in the cache.",
                 static_cast<double>(files_.size()), "");
}

}  // namespace

void DiskSettings::register_settings(SettingRegistry& registry) {
  registry
      .add("disk_marker_file", marker_file, {},
           "The marker's path, on a tmpfs that outlives the service. Empty: under /dev/shm.")
      .is_tunable = false;
  registry.add("disk_direct_reads", direct_reads, "Whether reads bypass the page cache.")
      .is_tunable = false;
  registry.add("disk_use_io_uring", use_io_uring, "Whether to use io_uring instead of threads.")
      .is_tunable = false;
  registry
      .add("disk_kind", kind, {"auto", "ssd", "hdd"},
           "The device of data_dir, which is compared only with its own kind. auto: the kernel's "
           "rotational flag.")
      .is_tunable = false;
  registry.add("disk_max_open_files", max_open_files, 1, 1'000'000, "Descriptors to keep open.")
      .is_tunable = false;
}

Result<std::unique_ptr<FileDisk>> FileDisk::open(IoLoop& loop, const std::string& directory,
                                                 const DiskSettings& settings) {
  auto locked_directory = Directory::open(directory);
  if (!locked_directory.ok()) return locked_directory.status();
  auto marker = open_marker_file(directory, settings);
  if (!marker.ok()) return marker.status();
  return std::unique_ptr<FileDisk>(std::make_unique<DirectFileDisk>(
      loop, settings, *std::move(locked_directory), *std::move(marker)));
}

Status discard_volatile_state(const std::string& directory, const DiskSettings& settings) {
  if (const Status status = remove_marker_files(directory, settings); !status.ok()) return status;
  const Status status = remove_temporary_files(directory);
  return status.code() == StatusCode::kNotFound ? Status() : status;
}

}  // namespace picket
