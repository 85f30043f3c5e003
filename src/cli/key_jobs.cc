#include "cli/key_jobs.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <thread>

#include "cli/output.h"
#include "client/records/dispatcher.h"
#include "config/status_error.h"
#include "picket/blocking_client.h"

namespace picket {
namespace {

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

VersionPage fetch_page(ThreadedClient& client, const std::string& bucket,
                       const VersionListOptions& listing, const KeyJobOptions& options) {
  for (RetryPolicy retries(options);;) {
    auto page = wait_for_result<Result<VersionPage>>(
        [&](auto done) { client.list_versions(bucket, listing, done); });
    const std::optional<Duration> delay = retries.find_delay(page.status());
    if (!delay) return get_or_throw(std::move(page));
    std::this_thread::sleep_for(*delay);
  }
}

}  // namespace

void scan_versions(ThreadedClient& client, const std::string& bucket, VersionListOptions listing,
                   const KeyJobOptions& options, const std::function<void(ObjectInfo&)>& visit) {
  VersionPage page = fetch_page(client, bucket, listing, options);
  while (true) {
    std::future<VersionPage> next_page;
    if (page.truncated) {
      listing.start_after_key = page.next_key;
      listing.start_after_version_id = page.next_version_id;
      next_page = std::async(std::launch::async,
                             [&] { return fetch_page(client, bucket, listing, options); });
    }
    std::ranges::for_each(page.versions, visit);
    if (!page.truncated) return;
    page = next_page.get();
  }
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
