// Records the clients' operations, to a file and for --check, without making a client wait for the
// disk or for another client: each fills its own batch, which one background thread consumes.
#pragma once

#include <condition_variable>
#include <deque>
#include <fstream>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "bench/history_store.h"
#include "bench/options.h"
#include "bench/request.h"

namespace picket::bench {

struct HistoryRecord {
  std::string key;
  history::Operation operation;
  RequestKind kind = RequestKind::kGet;
  bool is_preexisting = false;
};

class HistoryRecorder {
 public:
  static Result<std::unique_ptr<HistoryRecorder>> create(const BenchOptions& options);
  ~HistoryRecorder();

  // Thread-safe. Blocks only while the queue is at its bound.
  void add_batch(std::vector<HistoryRecord> batch);
  // Returns once every batch is in the file and in the store.
  Status close();
  // Empty without --check. Call close() first.
  [[nodiscard]] const HistoryStore& get_store() const { return store_; }

 private:
  explicit HistoryRecorder(const BenchOptions& options);
  void consume_batches();

  std::string path_;
  bool fills_store_;
  std::ofstream file_;
  Status file_status_;
  HistoryStore store_;
  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::deque<std::vector<HistoryRecord>> queue_;
  bool is_closed_ = false;
  std::thread thread_;
};

// One client's sampling and batching.
class HistorySampler {
 public:
  // `recorder` is null if no history is recorded.
  HistorySampler(HistoryRecorder* recorder, uint64_t sample_period, uint32_t run_id);

  void record_operation(const Request& request, const history::Operation& operation);
  void flush();

 private:
  // Consecutive reads of one key that returned one value.
  struct ReadSequence {
    uint64_t key_hash = 0;
    history::Value value = history::kAbsent;
    int64_t start_ns = 0;
    std::optional<HistoryRecord> latest_read;  // Not yet recorded.
  };

  [[nodiscard]] HistoryRecord make_record(const Request& request,
                                          const history::Operation& operation) const;
  void add_record(HistoryRecord record);
  void end_sequence(ReadSequence& sequence);

  HistoryRecorder* recorder_;
  uint64_t sample_period_;
  uint32_t run_id_;
  std::vector<ReadSequence> read_sequences_;
  std::vector<HistoryRecord> batch_;
};

}  // namespace picket::bench
