// Holds bytes of a slow transfer in a file without a name, so that they need no memory. Its I/O
// runs on a background thread, which nothing but other spool files waits for.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "gateway/protocol/digest.h"
#include "gateway/server/task.h"
#include "io/descriptor.h"

namespace picket::gateway {

class SpoolFile {
 public:
  // `directory` must outlive the file.
  SpoolFile(Runtime& runtime, const std::string& directory)
      : runtime_(runtime), directory_(directory) {}

  [[nodiscard]] size_t get_size() const { return size_; }

  // After a failure, get_size() is unchanged, and only an empty file may be used again.
  Task<Status> append_bytes(std::string_view bytes);
  // Moves all get_size() bytes to `output`, verifies them, and deletes the file.
  Task<Status> take_bytes(char* output);
  // Fills `block` from `offset`. Fails unless compute_checksum() of it is `expected_checksum`.
  Task<Status> read_block(size_t offset, uint64_t expected_checksum, std::string& block);

 private:
  Task<Status> run_in_background(const std::function<Status()>& step);
  Status write_file(std::string_view bytes);
  Status read_file(char* output);

  Runtime& runtime_;
  const std::string& directory_;
  Descriptor file_;
  size_t size_ = 0;
  Digest checksum_{Algorithm::kCrc32c};
};

}  // namespace picket::gateway
