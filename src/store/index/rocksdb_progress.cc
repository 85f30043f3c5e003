#include "store/index/rocksdb_progress.h"

#include <atomic>
#include <filesystem>
#include <thread>

#include "base/log.h"

namespace picket {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr std::chrono::milliseconds kRetryDelay{100};

// RocksDB has no subcode for EDQUOT.
bool is_out_of_space(const IOStatus& status) {
  return status.IsNoSpace() ||
         (!status.ok() && status.ToString().ends_with(std::generic_category().message(EDQUOT)));
}

// RocksDB blocks writes while it saves its options, ignores a failure, and never loads them.
bool is_options_file(const std::string& path) {
  return std::filesystem::path(path).filename().string().starts_with("OPTIONS-");
}

class WaitingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  WaitingFileSystem(const std::shared_ptr<FileSystem>& base, RocksDbProgress& progress)
      : FileSystemWrapper(base), progress_(progress) {}

  [[nodiscard]] const char* Name() const override { return "WaitingFileSystem"; }

  template <class Operation>
  IOStatus retry_without_space(const std::string& path, Operation operation) {
    IOStatus status = operation();
    if (!is_out_of_space(status) || is_options_file(path)) return status;
    log(LogLevel::kWarning, "the index waits for space, and continues in its journal: {}",
        status.ToString());
    progress_.update_state([](auto& state) { ++state.space_waiter_count; });
    while (is_out_of_space(status) && !progress_.get_state().is_closing) {
      std::this_thread::sleep_for(kRetryDelay);
      status = operation();
    }
    if (!status.ok()) has_failed_ = true;
    progress_.update_state([](auto& state) { --state.space_waiter_count; });
    return status;
  }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override;

  IOStatus RenameFile(const std::string& from, const std::string& to, const IOOptions& options,
                      IODebugContext* context) override {
    return retry_without_space(to,
                               [&] { return target()->RenameFile(from, to, options, context); });
  }

  // An abandoned operation leaves the files as a crash does, and the next start removes the rest.
  IOStatus DeleteFile(const std::string& path, const IOOptions& options,
                      IODebugContext* context) override {
    if (has_failed_) return IOStatus::IOError("no file is deleted after a failed write", path);
    return target()->DeleteFile(path, options, context);
  }

 private:
  RocksDbProgress& progress_;
  std::atomic<bool> has_failed_ = false;
};

class WaitingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  WaitingFile(std::unique_ptr<FSWritableFile> file, std::string path,
              WaitingFileSystem& file_system)
      : FSWritableFileOwnerWrapper(std::move(file)),
        path_(std::move(path)),
        file_system_(file_system) {}

  IOStatus Append(const rocksdb::Slice& bytes, const IOOptions& options,
                  IODebugContext* context) override {
    const uint64_t offset = std::exchange(size_, size_ + bytes.size());
    if (is_file_position_valid_) {
      IOStatus status = target()->Append(bytes, options, context);
      if (!is_out_of_space(status)) return status;
      is_file_position_valid_ = false;  // An unknown part of `bytes` was written.
    }
    return file_system_.retry_without_space(
        path_, [&] { return target()->PositionedAppend(bytes, offset, options, context); });
  }

  IOStatus Append(const rocksdb::Slice& bytes, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*verification*/,
                  IODebugContext* context) override {
    return Append(bytes, options, context);
  }

 private:
  std::string path_;
  WaitingFileSystem& file_system_;
  uint64_t size_ = 0;
  bool is_file_position_valid_ = true;
};

IOStatus WaitingFileSystem::NewWritableFile(const std::string& path,
                                            const rocksdb::FileOptions& options,
                                            std::unique_ptr<rocksdb::FSWritableFile>* file,
                                            IODebugContext* context) {
  IOStatus status = retry_without_space(
      path, [&] { return target()->NewWritableFile(path, options, file, context); });
  if (status.ok()) *file = std::make_unique<WaitingFile>(std::move(*file), path, *this);
  return status;
}

}  // namespace

std::shared_ptr<rocksdb::FileSystem> create_waiting_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& base, RocksDbProgress& progress) {
  return std::make_shared<WaitingFileSystem>(base, progress);
}

}  // namespace picket
