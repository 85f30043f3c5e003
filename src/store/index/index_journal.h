// Two preallocated files that make the index's unflushed changes durable on a full file system.
//
// They are overwritten in place and in turn, so a write needs no free block or inode, and a torn
// one loses nothing. All calls but the getters block, and all are thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <mutex>
#include <unordered_map>

#include "store/index/index_overlay.h"

namespace picket {

// The net effect of the index writes after `base_write_number`, up to `last_write_number`.
struct JournalContent {
  uint64_t base_write_number = 0;
  uint64_t last_write_number = 0;
  IndexOverlay changes;
  std::string removed_key_hashes;  // Only from read_content(): see resolve_removed_keys().
};

// Adds the keys of `database` that have one of the removed_key_hashes to the changes. If there are
// any such hashes, it scans all of `database`.
Status resolve_removed_keys(IndexReader& database, JournalContent& content);

// An upper bound of the bytes that a series of changes needs in a journal file.
class JournalSize {
 public:
  // `value` is empty for a removal.
  void add_change(std::string_view key, std::optional<std::string_view> value);
  [[nodiscard]] uint64_t get_bytes() const;

 private:
  std::unordered_map<uint64_t, uint64_t> change_bytes_;  // By the checksum of the key.
  uint64_t total_bytes_ = 0;
};

class IndexJournal {
 public:
  explicit IndexJournal(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Returns the newest intact content, which is then durable, or an empty one. It skips a file that
  // cannot be read, and get_read_error() then returns the cause.
  Result<JournalContent> read_content();
  [[nodiscard]] Status get_read_error();
  // Durably empties the skipped files, whose content would conflict with later writes.
  Status truncate_unreadable_files();
  // Fails with kNoSpace if `content` exceeds the reserved space and the file system is full.
  Status write_content(const JournalContent& content);
  // Grows each file to at least `bytes`, as far as the file system allows.
  void reserve_space(uint64_t bytes);
  // Shrinks each file to about `bytes`. The content must be obsolete.
  void release_space(uint64_t bytes);
  void remove_files();
  [[nodiscard]] uint64_t get_reserved_bytes() const { return reserved_bytes_; }
  [[nodiscard]] uint64_t get_file_bytes() const { return kFileCount * reserved_bytes_; }

 private:
  static constexpr size_t kFileCount = 2;

  [[nodiscard]] std::filesystem::path get_path(size_t file_index) const;

  std::filesystem::path directory_;
  std::mutex mutex_;
  size_t next_file_index_ = 0;
  std::array<Status, kFileCount> read_errors_;
  std::atomic<uint64_t> reserved_bytes_ = 0;  // In each file.
};

}  // namespace picket
