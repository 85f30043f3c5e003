#include "store/index/index_journal.h"

#include <fcntl.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include <unordered_set>

#include "base/check.h"
#include "base/checksum.h"
#include "base/log.h"
#include "io/descriptor.h"
#include "store/index/rocksdb_files.h"
#include "store/segments/segment_format.h"

namespace picket {
namespace {

constexpr uint64_t kStepBytes = uint64_t{1} << 20;
// Clients choose the keys, so the hash must resist a search for collisions.
constexpr size_t kKeyHashBytes = 12;
// The tags and lengths of a row, and the fields of the whole message.
constexpr uint64_t kRowOverheadBytes = 12;
constexpr uint64_t kMessageOverheadBytes = 32;

std::string hash_key(std::string_view key) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  PICKET_CHECK(SHA256(reinterpret_cast<const unsigned char*>(key.data()), key.size(),
                      digest.data()) != nullptr);
  return {digest.begin(), digest.begin() + kKeyHashBytes};
}

// Returns fewer than `length` bytes only at the end of the file.
Result<std::string> read_prefix(const std::filesystem::path& path, size_t length) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return make_system_error("open " + path.string());
  std::string bytes;
  for (ssize_t count = 1; count != 0 && bytes.size() < length;) {
    const size_t offset = bytes.size();
    bytes.resize(std::min(length, offset + kStepBytes));
    count = TEMP_FAILURE_RETRY(::read(file.get(), &bytes[offset], bytes.size() - offset));
    if (count < 0) return make_system_error("read " + path.string());
    bytes.resize(offset + static_cast<size_t>(count));
  }
  return bytes;
}

// An absent, torn or damaged file yields an empty message.
Result<disk_format::IndexJournal> read_message(const std::filesystem::path& path) {
  disk_format::IndexJournal message;
  Result<std::string> bytes = read_prefix(path, kSealBytes);
  if (bytes.status().code() == StatusCode::kNotFound) return message;
  if (bytes.ok()) bytes = read_prefix(path, get_sealed_length(*bytes));
  if (!bytes.ok()) return bytes.status();
  const Status status = unseal_message(*bytes, 0, message);
  if (status.code() == StatusCode::kInvalidArgument) {
    return Status(status.code(), path.string() + " " + status.message());
  }
  if (!status.ok()) message.Clear();
  return message;
}

// Where the file system lacks fallocate(), posix_fallocate() reads and writes each block.
Descriptor open_for_writing(const std::filesystem::path& path) {
  return Descriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
}

// Returns whether the kStepBytes at `offset` are allocated. A full XFS refuses fallocate() even for
// a range that is.
bool allocate_step(int descriptor, off_t offset) {
  if (::posix_fallocate(descriptor, offset, kStepBytes) == 0) return true;
  struct stat info{};
  return ::fstat(descriptor, &info) == 0 &&
         std::min<off_t>(info.st_size, info.st_blocks * S_BLKSIZE) >= offset + off_t{kStepBytes};
}

}  // namespace

Status resolve_removed_keys(IndexReader& database, JournalContent& content) {
  const std::string_view bytes = content.removed_key_hashes;
  if (bytes.empty()) return {};
  std::unordered_set<std::string_view> hashes;
  for (size_t offset = 0; offset < bytes.size(); offset += kKeyHashBytes) {
    hashes.insert(bytes.substr(offset, kKeyHashBytes));
  }
  // Every key starts with a letter.
  return database.scan_verified_range("", "\xff", [&](std::string_view key, std::string_view) {
    if (hashes.contains(hash_key(key))) content.changes.try_emplace(std::string(key));
    return true;
  });
}

void JournalSize::add_change(std::string_view key, std::optional<std::string_view> value) {
  const uint64_t bytes = value ? kRowOverheadBytes + key.size() + value->size() : kKeyHashBytes;
  total_bytes_ += bytes - std::exchange(change_bytes_[compute_checksum(key)], bytes);
}

uint64_t JournalSize::get_bytes() const {
  return kSealBytes + kMessageOverheadBytes + total_bytes_;
}

Result<JournalContent> IndexJournal::read_content() {
  const std::scoped_lock lock(mutex_);
  JournalContent content;
  for (size_t file_index = 0; file_index < kFileCount; ++file_index) {
    const Result<disk_format::IndexJournal> message = read_message(get_path(file_index));
    const bool is_unreadable = message.status().code() == StatusCode::kIoError;
    read_errors_.at(file_index) = is_unreadable ? message.status() : Status();
    if (is_unreadable) continue;
    if (!message.ok()) return message.status();
    if (message->last_write_number() <= content.last_write_number) continue;
    const Status status = sync_file_and_directory(get_path(file_index));
    if (!status.ok()) return status;
    content = {message->base_write_number(), message->last_write_number()};
    for (const auto& row : message->rows()) content.changes[row.key()] = row.value();
    for (const std::string& key : message->removed_keys()) content.changes[key] = std::nullopt;
    content.removed_key_hashes = message->removed_key_hashes();
    next_file_index_ = (file_index + 1) % kFileCount;
  }
  return content;
}

Status IndexJournal::get_read_error() {
  const std::scoped_lock lock(mutex_);
  for (const Status& error : read_errors_) {
    if (!error.ok()) return error;
  }
  return {};
}

Status IndexJournal::truncate_unreadable_files() {
  const std::scoped_lock lock(mutex_);
  for (size_t file_index = 0; file_index < kFileCount; ++file_index) {
    Status& error = read_errors_.at(file_index);
    if (error.ok()) continue;
    log(LogLevel::kWarning, "truncating a journal file that the index does not need: {}",
        error.message());
    const std::filesystem::path path = get_path(file_index);
    if (::truncate(path.c_str(), 0) != 0) return make_system_error("truncate " + path.string());
    reserved_bytes_ = 0;
    error = sync_file_and_directory(path);
    if (!error.ok()) return error;
  }
  return {};
}

Status IndexJournal::write_content(const JournalContent& content) {
  disk_format::IndexJournal message;
  message.set_base_write_number(content.base_write_number);
  message.set_last_write_number(content.last_write_number);
  for (const auto& [key, value] : content.changes) {
    if (value) {
      disk_format::IndexJournal::Row& row = *message.add_rows();
      row.set_key(key);
      row.set_value(*value);
    } else {
      message.add_removed_keys(key);
    }
  }
  if (kSealBytes + message.ByteSizeLong() > reserved_bytes_) {
    for (const std::string& key : message.removed_keys())
      message.mutable_removed_key_hashes()->append(hash_key(key));
    message.clear_removed_keys();
  }
  const std::string sealed = seal_message(message, 0);
  const std::scoped_lock lock(mutex_);
  const std::filesystem::path path = get_path(next_file_index_);
  const Descriptor file = open_for_writing(path);
  if (!file.is_open()) return make_system_error("open " + path.string());
  for (std::string_view bytes = sealed; !bytes.empty();) {
    const ssize_t count = TEMP_FAILURE_RETRY(::write(file.get(), bytes.data(), bytes.size()));
    if (count < 0) return make_system_error("write " + path.string());
    bytes.remove_prefix(static_cast<size_t>(count));
  }
  Status status = sync_file_and_directory(path);
  if (status.ok()) next_file_index_ = (next_file_index_ + 1) % kFileCount;
  return status;
}

// The files grow in turn, so that they share the last free space.
void IndexJournal::reserve_space(uint64_t bytes) {
  if (reserved_bytes_ >= bytes) return;
  const std::scoped_lock lock(mutex_);
  for (; reserved_bytes_ < bytes; reserved_bytes_ += kStepBytes) {
    for (size_t file_index = 0; file_index < kFileCount; ++file_index) {
      const Descriptor file = open_for_writing(get_path(file_index));
      if (!allocate_step(file.get(), static_cast<off_t>(reserved_bytes_))) return;
    }
  }
}

void IndexJournal::release_space(uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  const uint64_t size = (bytes + kStepBytes - 1) / kStepBytes * kStepBytes;
  reserved_bytes_ = std::min(reserved_bytes_.load(), size);
  for (size_t file_index = 0; file_index < kFileCount; ++file_index) {
    std::error_code error;  // A file that stays longer only takes space.
    if (std::filesystem::file_size(get_path(file_index), error) > size && !error) {
      std::filesystem::resize_file(get_path(file_index), size, error);
    }
  }
}

void IndexJournal::remove_files() {
  const std::scoped_lock lock(mutex_);
  reserved_bytes_ = 0;
  read_errors_ = {};
  for (size_t file_index = 0; file_index < kFileCount; ++file_index) {
    ::unlink(get_path(file_index).c_str());
  }
}

std::filesystem::path IndexJournal::get_path(size_t file_index) const {
  return directory_ / ("journal-" + std::to_string(file_index));
}

}  // namespace picket
