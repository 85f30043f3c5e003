// The file `.ballast`, which holds space for overwrites on a full file system.
//
// An overwrite needs free space if the file has holes or shares its blocks, as after `cp -a` within
// an XFS. The ballast is allocated and never written, so a copy does not share it. Its calls block,
// and are thread-safe.
#pragma once

#include <cstdint>
#include <mutex>
#include <utility>

#include "io/descriptor.h"

namespace picket {

class Ballast {
 public:
  static constexpr uint64_t kSizeBytes = uint64_t{2} << 20;

  // `file` is open for reading and writing. If it is not open, there is no ballast.
  explicit Ballast(Descriptor file) : file_(std::move(file)) {}

  // Restores the full size, if the file system's `free_bytes` are several times that.
  void refill(uint64_t free_bytes);
  // Frees space for a write, and returns whether it did. Half of what is left stays for the small
  // writes of the next start.
  bool release_space(uint64_t write_bytes);

 private:
  std::mutex mutex_;
  Descriptor file_;
  bool is_complete_ = false;
};

}  // namespace picket
