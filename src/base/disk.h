// A server's data directory, and the marker that it keeps in its host's memory (S14).
//
// Operations with a callback are asynchronous, may complete in any order, and call back on the
// loop. The others block, and serve start-up only. A power loss keeps any subset of the sectors
// that were written but not synced. Do not rename, replace or remove a file during a write to it.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "picket/buffer.h"
#include "picket/result.h"

namespace picket {

// Offsets and lengths of writes are multiples of this.
inline constexpr size_t kDiskBlockBytes = 4096;

constexpr uint64_t round_up_to_block(uint64_t size) {
  return (size + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

constexpr uint64_t round_down_to_block(uint64_t size) { return size - (size % kDiskBlockBytes); }

struct FileInfo {
  std::string name;
  uint64_t size = 0;
};

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
};

struct FileRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

class Disk {
 public:
  using Done = std::function<void(Status)>;
  virtual ~Disk() = default;

  virtual Result<std::vector<FileInfo>> list_files() = 0;
  // Returns fewer than `length` bytes only at the end of the file.
  virtual Result<Buffer> read_blocking(const std::string& name, uint64_t offset, size_t length) = 0;

  // Durably creates a file of `size` zero bytes, with its space allocated. Fails with kNoSpace.
  virtual void create_file(const std::string& name, uint64_t size, Done done) = 0;
  // The same, for a file that no write waits for: it may take longer, to delay the writes less.
  virtual void create_spare_file(const std::string& name, uint64_t size, Done done) {
    create_file(name, size, std::move(done));
  }
  // The same, for a file that takes only write_extent(). It is created quickly, whatever its size.
  virtual void create_extent_file(const std::string& name, uint64_t size, Done done) {
    create_file(name, size, std::move(done));
  }
  // Atomically and durably replaces the whole content of a small file, or creates it.
  virtual void replace_file(const std::string& name, Buffer content, Done done) = 0;
  virtual void rename_file(const std::string& from, const std::string& to, Done done) = 0;
  virtual void remove_file(const std::string& name, Done done) = 0;
  // Writes the concatenation of `parts` within the file. Success means that it is durable.
  virtual void write_and_sync(const std::string& name, uint64_t offset, std::vector<Buffer> parts,
                              Done done) = 0;
  // The same, for a large body in a file from create_extent_file().
  virtual void write_extent(const std::string& name, uint64_t offset, std::vector<Buffer> parts,
                            Done done) {
    write_and_sync(name, offset, std::move(parts), std::move(done));
  }
  // Durably creates an empty file for append_and_sync(), and allocates `capacity_bytes` for it.
  virtual void create_append_file(const std::string& name, uint64_t capacity_bytes, Done done) = 0;
  // As write_and_sync(), where `offset` is the file's size. One runs at a time for each file.
  virtual void append_and_sync(const std::string& name, uint64_t offset, std::vector<Buffer> parts,
                               Done done) = 0;
  // Durably zeroes whole blocks, and frees their space and that beyond the file's size.
  virtual void erase_ranges(const std::string& name, std::vector<FileRange> ranges, Done done) = 0;
  virtual void read(const std::string& name, uint64_t offset, size_t length,
                    std::function<void(Result<Buffer>)> done) = 0;
  // The same, for bytes that are not worth caching.
  virtual void read_once(const std::string& name, uint64_t offset, size_t length,
                         std::function<void(Result<Buffer>)> done) {
    read(name, offset, length, std::move(done));
  }
  virtual void query_space(std::function<void(Result<DiskSpace>)> done) = 0;

  [[nodiscard]] virtual bool is_hard_disk() const { return false; }

  // Memory that outlives the process but not the host, and is zero after a power loss.
  static constexpr size_t kMarkerBytes = size_t{64} << 10;
  virtual std::span<char> get_marker() = 0;
};

}  // namespace picket
