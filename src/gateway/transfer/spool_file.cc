#include "gateway/transfer/spool_file.h"

#include <fcntl.h>

#include "base/checksum.h"
#include "client/body_work.h"
#include "config/small_file.h"

namespace picket::gateway {
namespace {

constexpr uint32_t kSpoolQueue = 3;
static_assert(kSpoolQueue != kBodyWorkQueue, "puts and reads must not wait for the spool's disk");

Status make_mismatch_error() {
  return {StatusCode::kCorruption, "a spool file does not hold the bytes that were written"};
}

}  // namespace

Task<Status> SpoolFile::append_bytes(std::string_view bytes) {
  const std::function<Status()> step = [this, bytes] { return write_file(bytes); };
  Status status = co_await run_in_background(step);
  co_return status;
}

Task<Status> SpoolFile::take_bytes(char* output) {
  const std::function<Status()> step = [this, output] { return read_file(output); };
  Status status = co_await run_in_background(step);
  co_return status;
}

Task<Status> SpoolFile::read_block(size_t offset, uint64_t expected_checksum, std::string& block) {
  const std::function<Status()> step = [this, offset, expected_checksum, &block] {
    if (pread(file_.get(), block.data(), block.size(), static_cast<off_t>(offset)) < 0) {
      return make_file_error("read a file in", directory_);
    }
    return compute_checksum(block) == expected_checksum ? Status() : make_mismatch_error();
  };
  Status status = co_await run_in_background(step);
  co_return status;
}

Task<Status> SpoolFile::run_in_background(const std::function<Status()>& step) {
  Status status;
  Completion<bool> job_end;
  runtime_.run_in_background(
      kSpoolQueue, [&] { status = step(); }, [&] { job_end.complete(true); });
  co_await job_end;
  co_return status;
}

Status SpoolFile::write_file(std::string_view bytes) {
  if (size_ == 0) {
    file_ = Descriptor(open(directory_.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, kSecretFileMode));
    if (!file_.is_open()) return make_file_error("create a file in", directory_);
  }
  if (Status status = write_fully(file_.get(), bytes, directory_); !status.ok()) {
    file_ = Descriptor();
    return status;
  }
  checksum_.add_bytes(bytes);
  size_ += bytes.size();
  return {};
}

Status SpoolFile::read_file(char* output) {
  const Descriptor file = std::move(file_);
  const size_t size = std::exchange(size_, 0);
  const ssize_t read_bytes = pread(file.get(), output, size, 0);
  if (read_bytes < 0) return make_file_error("read a file in", directory_);
  if (compute_digest(Algorithm::kCrc32c, {output, static_cast<size_t>(read_bytes)}) !=
      checksum_.finish_digest()) {
    return make_mismatch_error();
  }
  return {};
}

}  // namespace picket::gateway
