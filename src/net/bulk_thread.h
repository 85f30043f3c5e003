// The threads that encrypt, decrypt, copy and hash large bodies, so that the event loop never does.
//
// Such a thread preempts no other when it wakes, and yields its core about every 50 us. It has no
// timer of its own, so it costs nothing while idle.
#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/lifetime.h"
#include "net/frame_stream.h"

namespace picket {

// The bytes that were exchanged with one peer, over all its successive connections.
struct TransferCounters {
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> received_bytes = 0;

  void add_transfer(uint64_t sent_count, uint64_t received_count) {
    sent_bytes += sent_count;
    received_bytes += received_count;
  }
};

// Call every method on the loop.
class BulkThread {
 public:
  static Result<std::unique_ptr<BulkThread>> create(Reactor& loop, Duration frame_timeout);
  BulkThread(Reactor& loop, std::unique_ptr<Reactor> reactor, Duration frame_timeout);
  BulkThread(const BulkThread&) = delete;
  BulkThread& operator=(const BulkThread&) = delete;
  ~BulkThread();

  // Both lag by at most one iteration of the thread.
  [[nodiscard]] size_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] StreamCounters get_counters() const;
  [[nodiscard]] size_t get_stream_count() const { return stream_count_; }

 private:
  friend class BulkStream;
  class Entry;

  void run_thread();
  void yield_if_due(uint64_t byte_count);
  // Blocks while the loop is too far behind.
  void add_undelivered_bytes(size_t byte_count);
  void remove_undelivered_bytes(size_t byte_count);

  Reactor& loop_;
  uint64_t last_stream_id_ = 0;
  size_t stream_count_ = 0;
  std::atomic<size_t> queued_bytes_ = 0;
  Lifetime lifetime_;

  mutable std::mutex mutex_;  // Guards the next three members.
  StreamCounters counters_;
  size_t undelivered_bytes_ = 0;
  bool is_stopping_ = false;
  std::condition_variable delivered_;

  // Only the thread uses these, apart from Reactor::post().
  std::unique_ptr<Reactor> reactor_;
  StreamContext context_;
  std::map<uint64_t, std::shared_ptr<Entry>> entries_;
  uint64_t bytes_since_yield_ = 0;
  std::thread thread_;
};

// Starts threads as streams need them, so a process without large bodies has none.
class BulkThreadPool {
 public:
  // A `max_thread_count` of 0 leaves one of the loop's cores to the loop.
  BulkThreadPool(Reactor& loop, Duration frame_timeout, size_t max_thread_count)
      : loop_(loop), frame_timeout_(frame_timeout), max_thread_count_(max_thread_count) {}

  // Returns the thread for a new stream: the one with the fewest, which may be a new one.
  Result<BulkThread*> select_thread();

  [[nodiscard]] size_t get_thread_count() const { return threads_.size(); }
  [[nodiscard]] size_t get_queued_bytes() const;
  [[nodiscard]] StreamCounters get_counters() const;

 private:
  Reactor& loop_;
  Duration frame_timeout_;
  size_t max_thread_count_;
  std::vector<std::unique_ptr<BulkThread>> threads_;
};

// The loop's handle of a FrameStream that runs on a BulkThread. Destroying it closes the stream.
class BulkStream {
 public:
  // `observer` gets on_frame() and on_failure() on the loop, while this object exists.
  BulkStream(BulkThread& thread, std::unique_ptr<FrameStream> stream, StreamObserver& observer,
             std::shared_ptr<TransferCounters> counters);
  BulkStream(const BulkStream&) = delete;
  BulkStream& operator=(const BulkStream&) = delete;
  ~BulkStream();

  // Call flush_queue() after appending.
  SendQueue& get_queue() { return batch_->queue; }
  void flush_queue();
  [[nodiscard]] size_t get_queued_bytes() const { return *queued_bytes_; }

 private:
  struct Batch {
    size_t size_bytes = 0;
    SendQueue queue{size_bytes};
  };

  BulkThread& thread_;
  uint64_t id_;
  std::shared_ptr<Batch> batch_ = std::make_shared<Batch>();
  std::shared_ptr<std::atomic<size_t>> queued_bytes_;
  Lifetime lifetime_;
};

}  // namespace picket
