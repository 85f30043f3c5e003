// What RocksDB's background threads have done, and a file system in which they wait for space.
//
// RocksDB must never see a full disk. It would refuse writes until Resume(), which in version 7.8
// can block for ever, can delete the last valid MANIFEST, and makes each later Flush() return OK
// before its table exists.
#pragma once

#include <rocksdb/file_system.h>

#include <condition_variable>
#include <memory>
#include <mutex>

namespace picket {

// Thread-safe.
class RocksDbProgress {
 public:
  struct State {
    uint64_t flushed_sequence = 0;  // Every write up to this sequence number is durable.
    uint32_t space_waiter_count = 0;
    bool is_opening = false;
    bool is_closing = false;  // Operations that wait for space fail.
    rocksdb::Status error;    // The first failure of a flush or a compaction.

    [[nodiscard]] bool is_stalled() const { return space_waiter_count != 0 || !error.ok(); }
  };

  template <class Update>
  void update_state(Update update) {
    const std::scoped_lock lock(mutex_);
    update(state_);
    changed_.notify_all();
  }

  State get_state() {
    const std::scoped_lock lock(mutex_);
    return state_;
  }

  // Blocks until `is_done(state)` or state.is_stalled(), and returns that state.
  template <class Predicate>
  State wait_unless_stalled(Predicate is_done) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return state_.is_stalled() || is_done(state_); });
    return state_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  State state_;
};

// Repeats each operation of `base` that finds no space. `progress` must outlive the result.
std::shared_ptr<rocksdb::FileSystem> create_waiting_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& base, RocksDbProgress& progress);

}  // namespace picket
