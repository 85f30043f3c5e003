// Runs one job for each key of a listing of versions, many at a time, for `restore` and `purge`.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>

#include "client/threaded_client.h"
#include "gateway/server/task.h"

namespace picket {

struct KeyJobOptions {
  uint32_t concurrency = 512;
  double retry_timeout_s = 60;  // For one job or one page, from its first attempt.
};

// Calls `visit` with each version, by key and then newest first. The next page is requested before
// a page is visited. Throws StatusError.
void scan_versions(ThreadedClient& client, const std::string& bucket, VersionListOptions listing,
                   const KeyJobOptions& options, const std::function<void(ObjectInfo&)>& visit);

// Call it from one thread, which is not the client's.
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
