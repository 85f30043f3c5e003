#include "disk/directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/aligned_memory.h"
#include "base/log.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::string_view kTemporaryPrefix = ".temporary-";
// Small enough that a log write which queues behind one is not delayed much.
constexpr size_t kZeroChunkBytes = size_t{512} << 10;

Status check_name(const std::string& name) {
  if (!name.empty() && name.front() != '.' && name.find('/') == std::string::npos) return {};
  return {StatusCode::kInvalidArgument,
          fmt::format("file name {:?} is empty, starts with '.' or contains '/'", name)};
}

bool acquire_lock(const Descriptor& file, std::chrono::milliseconds timeout) {
  constexpr auto kPollInterval = 2ms;
  while (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK || timeout <= 0ms) return false;
    std::this_thread::sleep_for(kPollInterval);
    timeout -= kPollInterval;
  }
  return true;
}

Result<OpenFile> describe_file(Descriptor file, const std::string& path) {
  struct stat attributes{};
  if (!file.is_open() || fstat(file.get(), &attributes) != 0) {
    return make_system_error("open " + path);
  }
  const uint64_t size = S_ISREG(attributes.st_mode) ? attributes.st_size : 0;
  return OpenFile{std::move(file), size, {attributes.st_dev, attributes.st_ino}};
}

// These return an errno, or 0.
int write_fully(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    if (count <= 0) return count < 0 ? errno : EIO;
    bytes.remove_prefix(static_cast<size_t>(count));
  }
  return 0;
}

int allocate_zeros(int descriptor, uint64_t size, bool fill_with_zeros,
                   const Directory::Pacer& pace_fill) {
  if (size == 0) return 0;
  const bool is_allocated = fallocate(descriptor, 0, 0, static_cast<off_t>(size)) == 0;
  if (!is_allocated && errno != EOPNOTSUPP) return errno;
  if (is_allocated && !fill_with_zeros) return 0;
  const uint64_t padded_size = round_up_to_block(size);
  const size_t chunk_bytes = std::min(padded_size, kZeroChunkBytes);
  const std::shared_ptr<char> zeros = allocate_aligned(chunk_bytes);
  std::memset(zeros.get(), 0, chunk_bytes);
  for (uint64_t offset = 0; offset < padded_size; offset += chunk_bytes) {
    const int error =
        write_fully(descriptor, {zeros.get(), std::min(chunk_bytes, padded_size - offset)});
    if (error != 0) return error;
    pace_fill(offset + chunk_bytes);
  }
  return padded_size == size || ftruncate(descriptor, static_cast<off_t>(size)) == 0 ? 0 : errno;
}

// On btrfs, overwriting reserved space needs free space unless the file has this flag, which new
// files inherit from their directory. Other file systems refuse it, and overwrite in place anyway.
void disable_copy_on_write(int directory) {
  int flags = 0;
  if (ioctl(directory, FS_IOC_GETFLAGS, &flags) != 0 || (flags & FS_NOCOW_FL) != 0) return;
  flags |= FS_NOCOW_FL;
  ioctl(directory, FS_IOC_SETFLAGS, &flags);
}

// Creates `path` and its missing parents durably.
Status create_directory_durably(const fs::path& path) {
  std::error_code error;
  if (fs::exists(path, error) || path == path.parent_path()) return {};
  if (Status status = create_directory_durably(path.parent_path()); !status.ok()) return status;
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    return make_system_error("create " + path.string());
  }
  const Descriptor parent(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!parent.is_open() || fsync(parent.get()) != 0) {
    return make_system_error("sync " + path.parent_path().string());
  }
  return {};
}

}  // namespace

Status remove_temporary_files(const std::string& path) {
  std::error_code error;
  std::error_code removal_error;
  for (fs::directory_iterator entry(path, error), end; !error && entry != end;) {
    if (entry->path().filename().string().starts_with(kTemporaryPrefix) &&
        !fs::remove(entry->path(), error) && error) {
      removal_error = error;
    }
    entry.increment(error);
  }
  if (!error) error = removal_error;
  return error ? make_system_error("remove the temporary files of " + path, error.value())
               : Status();
}

Result<std::unique_ptr<Directory>> Directory::open(const std::string& path) {
  if (path.empty()) return Status(StatusCode::kInvalidArgument, "the data directory is not set");
  if (Status status = create_directory_durably(fs::absolute(path)); !status.ok()) return status;
  Result<OpenFile> directory =
      describe_file(Descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)), path);
  if (!directory.ok()) return directory.status();
  disable_copy_on_write(directory->descriptor.get());
  const std::string lock_path = path + "/.lock";
  Result<OpenFile> lock = describe_file(
      Descriptor(openat(directory->descriptor.get(), ".lock", O_RDWR | O_CREAT | O_CLOEXEC, 0600)),
      lock_path);
  if (!lock.ok()) return lock.status();
  // The short wait covers a process that has been killed and is still exiting.
  if (!acquire_lock(lock->descriptor, 500ms) || !acquire_lock(directory->descriptor, 30s)) {
    if (errno != EWOULDBLOCK) return make_system_error("lock " + path);
    return Status(StatusCode::kUnavailable,
                  fmt::format("the data directory {} is in use by another process", path));
  }
  if (const Status status = remove_temporary_files(path); !status.ok()) {
    log(LogLevel::kWarning, "{}", status.message());
  }
  auto result =
      std::make_unique<Directory>(fs::absolute(path), *std::move(directory), *std::move(lock));
  // The last process may have ended between a rename and its sync.
  if (Status status = result->sync_directory(); !status.ok()) return status;
  static_cast<void>(result->query_space());
  return result;
}

Directory::Directory(std::string path, OpenFile directory, OpenFile lock)
    : path_(std::move(path)),
      directory_(std::move(directory)),
      lock_(std::move(lock)),
      ballast_(open_descriptor(".ballast", O_RDWR | O_CREAT)) {}

Result<std::vector<FileInfo>> Directory::list_files() const {
  std::vector<FileInfo> files;
  std::error_code error;
  for (fs::directory_iterator entry(path_, error), end; !error && entry != end;) {
    const std::string name = entry->path().filename();
    if (!name.starts_with('.') && entry->is_regular_file(error)) {
      files.push_back({name, entry->file_size(error)});
    }
    // A dangling symbolic link is no file.
    if (!error || error == std::errc::no_such_file_or_directory) entry.increment(error);
  }
  if (error) return make_system_error("list " + path_, error.value());
  std::ranges::sort(files, {}, &FileInfo::name);
  return files;
}

Descriptor Directory::open_descriptor(const std::string& name, int flags) const {
  int number = openat(directory_.descriptor.get(), name.c_str(), flags | O_CLOEXEC, 0600);
  // tmpfs and some other file systems lack O_DIRECT, and only the owner may use O_NOATIME.
  // Durability depends on neither.
  if (number < 0 && (errno == EINVAL || errno == EPERM)) {
    number = openat(directory_.descriptor.get(), name.c_str(),
                    (flags | O_CLOEXEC) & ~(O_DIRECT | O_NOATIME), 0600);
  }
  return Descriptor(number);
}

Result<OpenFile> Directory::open_file(const std::string& name, FileAccess access) const {
  if (Status status = check_name(name); !status.ok()) return status;
  const std::string path = get_path(name);
  const int flags = O_NOATIME | (access == FileAccess::kWrite ? O_WRONLY : O_RDONLY) |
                    (access == FileAccess::kBufferedRead ? 0 : O_DIRECT);
  Result<OpenFile> file = describe_file(open_descriptor(name, flags), path);
  if (file.ok() && access == FileAccess::kBufferedRead) {
    posix_fadvise(file->descriptor.get(), 0, 0, POSIX_FADV_RANDOM);
  }
  return file;
}

Result<OpenFile> Directory::open_reference(const std::string& name) const {
  const std::string path = get_path(name);
  return describe_file(open_descriptor(name, O_PATH), path);
}

Status Directory::check_identity() const {
  const Status status = check_path(path_, directory_);
  return status.ok() ? check_file(".lock", lock_) : status;
}

Status Directory::check_file(const std::string& name, const OpenFile& file) const {
  return check_path(get_path(name), file);
}

Status Directory::check_path(const std::string& path, const OpenFile& file) const {
  struct statx attributes{};
  std::string cause;
  // Asking for no timestamp keeps the next write from updating them at a finer granularity.
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_SIZE, &attributes) != 0) {
    cause = std::generic_category().message(errno);
  } else if (FileIdentity{makedev(attributes.stx_dev_major, attributes.stx_dev_minor),
                          attributes.stx_ino} != file.identity) {
    cause = "not the inode that was opened";
  } else if (attributes.stx_size < file.size) {
    cause = fmt::format("truncated from {} to {} bytes", file.size, attributes.stx_size);
  }
  if (cause.empty() || PICKET_WEAKENED("disk_ignore_replacement")) return {};
  return {StatusCode::kIoError,
          fmt::format("the data directory {} or a file in it was removed, unmounted or replaced "
                      "while in use ({}: {})",
                      path_, path, cause)};
}

Status Directory::create_file(const std::string& name, uint64_t size, bool fill_with_zeros,
                              const Pacer& pace_fill) {
  return write_new_file(name, O_DIRECT, [&](int descriptor) {
    return allocate_zeros(descriptor, size, fill_with_zeros, pace_fill);
  });
}

Status Directory::create_append_file(const std::string& name, uint64_t capacity_bytes) {
  return write_new_file(name, 0, [capacity_bytes](int descriptor) {
    const int result =
        fallocate(descriptor, FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(capacity_bytes));
    return result == 0 || errno == EOPNOTSUPP ? 0 : errno;
  });
}

Status Directory::erase_ranges(const std::string& name,
                               const std::vector<FileRange>& ranges) const {
  const Result<OpenFile> file = open_file(name, FileAccess::kWrite);
  if (!file.ok()) return file.status();
  const int descriptor = file->descriptor.get();
  // A hole ends at the file's size on ext4, and this frees the blocks beyond it.
  if (ftruncate(descriptor, static_cast<off_t>(file->size)) != 0) return make_error("trim", name);
  for (const FileRange range : ranges) {
    if (fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(range.offset), static_cast<off_t>(range.length)) != 0) {
      return make_error("punch a hole in", name);
    }
  }
  return fsync(descriptor) == 0 ? Status() : make_error("sync", name);
}

Status Directory::replace_file(const std::string& name, std::string_view content) {
  return write_new_file(name, 0,
                        [content](int descriptor) { return write_fully(descriptor, content); });
}

Status Directory::write_new_file(const std::string& name, int flags,
                                 const std::function<int(int)>& write_content) {
  if (Status status = check_name(name); !status.ok()) return status;
  std::string temporary_name;
  do {  // The start may have failed to remove one.
    temporary_name = fmt::format("{}{}", kTemporaryPrefix, ++temporary_file_count_);
  } while (faccessat(directory_.descriptor.get(), temporary_name.c_str(), F_OK, 0) == 0);
  const Descriptor file = open_descriptor(temporary_name, O_WRONLY | O_CREAT | O_TRUNC | flags);
  int error = file.is_open() ? write_content(file.get()) : errno;
  if (error == 0 &&
      (fsync(file.get()) != 0 || renameat(directory_.descriptor.get(), temporary_name.c_str(),
                                          directory_.descriptor.get(), name.c_str()) != 0)) {
    error = errno;
  }
  if (error == 0) return sync_directory();
  unlinkat(directory_.descriptor.get(), temporary_name.c_str(), 0);
  return make_error("create", name, error);
}

Status Directory::rename_file(const std::string& from, const std::string& to) const {
  if (Status status = check_name(from); !status.ok()) return status;
  if (Status status = check_name(to); !status.ok()) return status;
  if (renameat(directory_.descriptor.get(), from.c_str(), directory_.descriptor.get(),
               to.c_str()) != 0) {
    return make_error("rename", from);
  }
  return sync_directory();
}

Status Directory::remove_file(const std::string& name) const {
  if (Status status = check_name(name); !status.ok()) return status;
  if (unlinkat(directory_.descriptor.get(), name.c_str(), 0) != 0)
    return make_error("remove", name);
  return sync_directory();
}

Result<DiskSpace> Directory::query_space() {
  struct statvfs space{};
  if (fstatvfs(directory_.descriptor.get(), &space) != 0)
    return make_error("query the space of", "");
  ballast_.refill(space.f_bavail * space.f_frsize);
  // Only new files can use the free blocks. f_files is 0 where inodes are not limited.
  const bool has_free_inodes = space.f_files == 0 || space.f_favail != 0;
  // As for `df`, the blocks that the file system reserves are neither used nor free.
  const uint64_t used_block_count = space.f_blocks - space.f_bfree;
  return DiskSpace{(used_block_count + space.f_bavail) * space.f_frsize,
                   has_free_inodes ? space.f_bavail * space.f_frsize : 0};
}

bool Directory::is_on_hard_disk() const {
  const auto device = static_cast<dev_t>(directory_.identity.device);
  const std::string path = fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
  std::error_code error;
  const bool is_partition = fs::exists(path + "/partition", error);
  return std::ifstream(path + (is_partition ? "/.." : "") + "/queue/rotational").get() == '1';
}

Status Directory::sync_directory() const {
  return fsync(directory_.descriptor.get()) == 0 ? Status() : make_error("sync", "");
}

Status Directory::make_error(std::string_view verb, const std::string& name, int error) const {
  return make_system_error(fmt::format("{} {}/{}", verb, path_, name), error);
}

}  // namespace picket
