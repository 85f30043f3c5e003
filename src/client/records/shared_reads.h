// At most one read of an object is in flight. The reads that arrive meanwhile share the next one,
// which is sent after they arrived: an earlier one could miss a write that was acknowledged in
// between. So an object's request rate falls as its latency rises, with no threshold of popularity.
//
// That alone would keep a viral object's nodes saturated. So a read that several callers shared is
// followed by a pause, which grows with its queueing delay and is zero while the nodes are not
// busy.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "client/records/dispatcher.h"
#include "client/records/record.h"

namespace picket {

// For a read of `key` that waits without an operation of its own.
Backlog::Entry make_backlog_entry(Dispatcher& dispatcher, std::string_view key);

class SharedReads {
 public:
  using Reader = std::function<void(ReadSpec, TimePoint deadline, Callback<Record>)>;

  SharedReads(Dispatcher& dispatcher, Reader send_read)
      : dispatcher_(dispatcher), send_read_(std::move(send_read)) {}

  // As read_record(). `key_hash` is the checksum of `spec.key`.
  void read(ReadSpec spec, uint64_t key_hash, TimePoint deadline, Callback<Record> done);
  // Passes to `read` each read like `spec` that waits and has not been sent.
  void divert_waiters(const ReadSpec& spec, uint64_t key_hash, const Reader& read);

 private:
  struct Waiter {
    TimePoint deadline;
    Callback<Record> done;
    Backlog::Entry backlog_entry;
  };
  using Batch = std::vector<Waiter>;
  // The reads that have arrived behind the one in flight.
  struct Queue {
    ReadSpec spec;
    Batch sent_batch;
    Batch next_batch;
    TimePoint send_time;
    Duration previous_latency = Duration::max();
  };

  struct SentRead {
    TimePoint deadline;
    std::unique_ptr<Queue> queue;  // Null while only one read is in progress.
  };

  void send_batch(uint64_t id);
  void on_batch_result(uint64_t id, const Result<Record>& result);

  Dispatcher& dispatcher_;
  Reader send_read_;
  // By the hash of the key and the requested bytes.
  boost::unordered_flat_map<uint64_t, SentRead> queues_;
};

}  // namespace picket
