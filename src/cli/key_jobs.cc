#include "cli/key_jobs.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>

#include "cli/cluster_records.h"
#include "cli/output.h"
#include "client/objects/listing.h"
#include "client/objects/validation.h"
#include "client/records/dispatcher.h"
#include "config/status_error.h"
#include "map/recovered_names.h"

namespace picket {
namespace {

constexpr size_t kParallelGroupCount = 32;
// A transfer holds the windows of a reader and a writer at most.
constexpr uint64_t kMaxJobBufferBytes = uint64_t{32} << 20;
constexpr uint64_t kMaxBufferBytes = uint64_t{128} << 20;

class RetryPolicy {
 public:
  explicit RetryPolicy(const KeyJobOptions& options) : timeout_(options.retry_timeout_s) {}

  // Returns the delay before the next attempt, or nothing if `status` is final.
  std::optional<Duration> find_delay(const Status& status) {
    constexpr Duration kMaxDelay = std::chrono::seconds(1);
    const bool is_temporary = status.code() == StatusCode::kUnavailable ||
                              status.code() == StatusCode::kOverloaded ||
                              status.code() == StatusCode::kOutcomeUnknown;
    if (!is_temporary || std::chrono::steady_clock::now() - start_time_ >= timeout_) return {};
    return std::exchange(delay_, std::min(2 * delay_, kMaxDelay));
  }

 private:
  std::chrono::duration<double> timeout_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  Duration delay_ = std::chrono::milliseconds(20);
};

void scan_group(ThreadedClient& client, const std::string& prefix, GroupId group,
                const KeyJobOptions& options, const std::function<void(ObjectInfo&)>& visit) {
  std::string last_key;
  RetryPolicy retries(options);
  const auto visit_record = [&](const proto::ObjectRecord& record) {
    last_key = record.key();
    ObjectInfo info = decode_object_info(record);
    visit(info);
    retries = RetryPolicy(options);
    return true;
  };
  while (true) {
    const Status status = scan_cluster_records(client, prefix, {{group}}, visit_record, last_key);
    if (status.ok()) return;
    const std::optional<Duration> delay = retries.find_delay(status);
    if (!delay) {
      throw_error(status.code(), "cannot list group {}, so some keys remain: {}", to_number(group),
                  status.message());
    }
    std::this_thread::sleep_for(*delay);
  }
}

}  // namespace

void scan_groups(Session& session, const KeyScope& scope, const KeyJobOptions& options,
                 const std::function<void(const GroupScan&)>& process_group) {
  ThreadedClient& client = session.get_threaded_client();
  const ClusterMap map = session.fetch_map();
  throw_if_failed(find_failure(
      {scope.is_whole_key ? validate_key(scope.prefix) : validate_listing(scope.prefix, "", "", 1),
       check_version_support(map)}));
  const auto bucket = map.bucket_ids.find(scope.bucket);
  if (bucket == map.bucket_ids.end()) {
    throw StatusError(make_missing_bucket_error(map, scope.bucket));
  }
  ScanSpec spec{.prefix = make_storage_key(KeySpace::kHistory, bucket->second, scope.prefix),
                .groups = find_prefix_groups(map, bucket->second, scope.prefix)};
  if (scope.is_whole_key) select_versions(map, bucket->second, scope.prefix, spec);
  std::vector<GroupId> groups = spec.groups.value_or(std::vector<GroupId>());
  for (uint32_t id = map.split_count; !spec.groups && map.is_live(GroupId{id}); ++id) {
    groups.push_back(GroupId{id});
  }
  std::atomic<size_t> next_index = 0;
  const auto process_groups = [&] {
    for (size_t index = next_index++; index < groups.size(); index = next_index++) {
      process_group([&](const auto& visit) {
        scan_group(client, spec.prefix, groups[index], options, visit);
      });
    }
  };
  std::vector<std::future<void>> futures(std::min(kParallelGroupCount, groups.size()));
  for (auto& future : futures) future = std::async(std::launch::async, process_groups);
  for (auto& future : futures) future.get();
}

// A coroutine that frees itself at its end.
struct KeyJobPool::DetachedTask {
  struct Promise {
    DetachedTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
  using promise_type = Promise;
};

void KeyJobPool::start_job(std::string key, uint64_t transfer_bytes, Job job) {
  const uint64_t buffer_bytes = std::min(transfer_bytes, kMaxJobBufferBytes);
  {
    std::unique_lock lock(mutex_);
    job_end_signal_.wait(lock, [&] {
      return running_count_ < options_.concurrency &&
             buffer_bytes_ + buffer_bytes <= kMaxBufferBytes;
    });
    ++running_count_;
    buffer_bytes_ += buffer_bytes;
  }
  client_.post(
      [this, key = std::move(key), buffer_bytes, job = std::move(job)](ClientCore& core) mutable {
        run_job(core, std::move(key), buffer_bytes, std::move(job));
      });
}

KeyJobPool::DetachedTask KeyJobPool::run_job(ClientCore& core, std::string key,
                                             uint64_t buffer_bytes, Job job) {
  Status status;
  for (RetryPolicy retries(options_);;) {
    status = co_await job(core);
    const std::optional<Duration> delay = retries.find_delay(status);
    if (!delay) break;
    co_await gateway::sleep_for(core.get_dispatcher().get_runtime(), *delay);
  }
  const std::lock_guard lock(mutex_);
  if (!status.ok()) {
    std::fputs(fmt::format("{}: {}\n", escape_text(key), status.message()).c_str(), stderr);
    ++failure_count_;
    last_failure_ = status;
  }
  --running_count_;
  buffer_bytes_ -= buffer_bytes;
  job_end_signal_.notify_one();
}

void KeyJobPool::wait_for_jobs() {
  std::unique_lock lock(mutex_);
  job_end_signal_.wait(lock, [this] { return running_count_ == 0; });
}

void KeyJobPool::throw_if_any_failed() const {
  if (failure_count_ == 0) return;
  throw_error(last_failure_.code(), "{} keys failed, and are named above; run the command again",
              failure_count_);
}

}  // namespace picket
