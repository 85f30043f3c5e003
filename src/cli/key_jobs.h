// Runs one job for each key that has versions, many at a time, for `restore` and `purge`.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>

#include "cli/session.h"
#include "gateway/server/task.h"

namespace picket {

struct KeyJobOptions {
  uint32_t concurrency = 512;
  double retry_timeout_s = 60;  // For one job or one page, from its first attempt.
};

struct KeyScope {
  std::string bucket;
  std::string prefix;
  bool is_whole_key = false;
};

// Calls its argument with each version in one group, by key and then newest first.
using GroupScan = std::function<void(const std::function<void(ObjectInfo&)>&)>;

// Calls `process_group` for each group that can hold a key of `scope`, on several threads. One
// listing of the bucket would ask every group for each page, and wait for the slowest. Throws
// StatusError, after the other groups if one cannot be scanned.
void scan_groups(Session& session, const KeyScope& scope, const KeyJobOptions& options,
                 const std::function<void(const GroupScan&)>& process_group);

// Thread-safe, but no call may run on the client's thread.
class KeyJobPool {
 public:
  // Runs on the client's thread, and again after a temporary failure, so it must be idempotent.
  using Job = std::function<gateway::Task<Status>(ClientCore&)>;

  KeyJobPool(ThreadedClient& client, const KeyJobOptions& options)
      : client_(client), options_(options) {}
  KeyJobPool(const KeyJobPool&) = delete;
  KeyJobPool& operator=(const KeyJobPool&) = delete;
  ~KeyJobPool() { wait_for_jobs(); }

  // Blocks until there is capacity. A failure is printed with `key`, and other jobs go on.
  void start_job(std::string key, uint64_t transfer_bytes, Job job);
  void wait_for_jobs();
  // Both require that no job is running.
  [[nodiscard]] uint64_t get_failure_count() const { return failure_count_; }
  void throw_if_any_failed() const;

 private:
  struct DetachedTask;

  DetachedTask run_job(ClientCore& core, std::string key, uint64_t buffer_bytes, Job job);

  ThreadedClient& client_;
  KeyJobOptions options_;
  std::mutex mutex_;  // Guards the fields below.
  std::condition_variable job_end_signal_;
  uint32_t running_count_ = 0;
  uint64_t buffer_bytes_ = 0;
  uint64_t failure_count_ = 0;
  Status last_failure_;
};

}  // namespace picket
