// The blocking operations on a locked data directory. All are thread-safe.
//
// A new file is written and synced under a temporary name, then renamed, so a crash never leaves a
// partial file under its final name.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/disk.h"
#include "disk/ballast.h"
#include "io/descriptor.h"

namespace picket {

enum class FileAccess : uint8_t { kWrite, kBufferedRead, kDirectRead };

struct FileIdentity {
  uint64_t device = 0;
  uint64_t inode = 0;

  bool operator==(const FileIdentity&) const = default;
};

struct OpenFile {
  Descriptor descriptor;
  uint64_t size = 0;
  FileIdentity identity;
};

class Directory {
 public:
  static Result<std::unique_ptr<Directory>> open(const std::string& path);
  Directory(std::string path, OpenFile directory, OpenFile lock);

  // The directory stays locked while any reference to this descriptor exists. The next process
  // waits for that, so registering it with an io_uring keeps that process out until the kernel has
  // finished the writes of this one, even after SIGKILL.
  [[nodiscard]] int get_write_lock() const { return directory_.descriptor.get(); }

  [[nodiscard]] Result<std::vector<FileInfo>> list_files() const;
  [[nodiscard]] Result<OpenFile> open_file(const std::string& name, FileAccess access) const;
  // `name` may be in a subdirectory. The result serves only check_file().
  [[nodiscard]] Result<OpenFile> open_reference(const std::string& name) const;
  // The file reads as zeros either way. Without `fill_with_zeros`, the first write to each block
  // also needs a commit of the file system's journal (journal/disk-io.md).
  // `pace_fill` runs after each write of zeros, with the bytes written so far, and may block.
  using Pacer = std::function<void(uint64_t filled_bytes)>;
  Status create_file(const std::string& name, uint64_t size, bool fill_with_zeros,
                     const Pacer& pace_fill);
  // These two are as in Disk.
  Status create_append_file(const std::string& name, uint64_t capacity_bytes);
  Status erase_ranges(const std::string& name, const std::vector<FileRange>& ranges) const;
  Status replace_file(const std::string& name, std::string_view content);
  Status rename_file(const std::string& from, const std::string& to) const;
  Status remove_file(const std::string& name) const;
  // Also refills the ballast.
  [[nodiscard]] Result<DiskSpace> query_space();
  // Whether the kernel reports the device as rotational.
  [[nodiscard]] bool is_on_hard_disk() const;
  Ballast& get_ballast() { return ballast_; }
  [[nodiscard]] std::string get_path(const std::string& name) const { return path_ + "/" + name; }

  // These resolve the directory's path again, as the next process will. They fail if it leads to
  // another directory, or to another or a shorter file. The kernel keeps the path of an open file
  // in memory, so they wait for no I/O unless that path has changed.
  [[nodiscard]] Status check_identity() const;
  [[nodiscard]] Status check_file(const std::string& name, const OpenFile& file) const;

  // Returns "cannot `verb` <path of `name`>: <description of `error`>".
  [[nodiscard]] Status make_error(std::string_view verb, const std::string& name,
                                  int error = errno) const;

 private:
  [[nodiscard]] Descriptor open_descriptor(const std::string& name, int flags) const;
  Status write_new_file(const std::string& name, int flags,
                        const std::function<int(int descriptor)>& write_content);
  Status sync_directory() const;
  [[nodiscard]] Status check_path(const std::string& path, const OpenFile& file) const;

  std::string path_;
  OpenFile directory_;
  OpenFile lock_;
  Ballast ballast_;
  std::atomic<uint64_t> temporary_file_count_ = 0;
};

// Removes the files that were being created when the directory's last process ended.
Status remove_temporary_files(const std::string& path);

}  // namespace picket
