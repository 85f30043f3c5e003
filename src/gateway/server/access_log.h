// The access log: one JSON object on each line. A thread of its own writes the file, so a slow disk
// delays no request; when its queue is full, lines are dropped and counted.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>

#include "base/metrics.h"
#include "base/types.h"
#include "gateway/protocol/text.h"
#include "picket/result.h"

namespace picket::gateway {

// Empty text is left out. No field may hold a secret, a signature or a query string.
struct AccessRecord {
  WallTime time;
  std::string_view request_id;
  std::string_view remote_address;
  std::string_view forwarded_for;
  std::string_view user_agent;
  std::string_view access_key;
  std::string_view method;
  std::string_view operation;
  std::string_view bucket;
  std::string_view key;
  std::string_view version_id;
  std::string_view added_marker_id;
  std::string_view prefix;
  std::string_view copy_source;
  std::string_view error;
  unsigned status = 0;
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
  Duration duration{};
};

// Thread-safe.
class AccessLog {
 public:
  // With an empty `path`, the log is off.
  explicit AccessLog(std::string path);
  // Writes the queued lines.
  ~AccessLog();

  // Creates the file if it is absent.
  static Status check_file(const std::string& path);

  [[nodiscard]] bool is_enabled() const { return !path_.empty(); }
  void add_record(const AccessRecord& record);
  [[nodiscard]] uint64_t get_dropped_count() const;
  void collect_metrics(MetricSink& sink) const;

 private:
  void write_batches();

  const std::string path_;
  mutable std::mutex mutex_;  // Guards the next three fields.
  std::string queue_;
  uint64_t dropped_count_ = 0;
  bool is_stopping_ = false;
  std::condition_variable stop_signal_;
  std::thread thread_;
};

}  // namespace picket::gateway
