#include "store/body_device/body_queue.h"

#include <algorithm>

#include "base/median.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// While clients saturate the device, background work gets one request in each such interval.
constexpr Duration kMaxBackgroundGap = 250ms;
// A client may wait for one merged write: 50 ms at 200 MB/s.
constexpr uint64_t kMaxMergedBytes = uint64_t{8448} << 10;
constexpr size_t kMaxMergedPartCount = 512;
constexpr Duration kProbeInterval = 2s;
// Of a healthy hard disk, on its inner tracks.
constexpr Duration kSeekTime = 12ms;
constexpr uint64_t kBytesPerMicrosecond = 100;
constexpr size_t kMinSampleCount = 5;
constexpr size_t kMaxSampleCount = 9;
constexpr Duration kMaxSampleAge = 20s;

Duration get_transfer_time(uint64_t bytes) {
  return std::chrono::microseconds(bytes / kBytesPerMicrosecond);
}

std::function<void(Result<Buffer>)> discard_bytes(Disk::Done done) {
  return [done = std::move(done)](const Result<Buffer>& result) { done(result.status()); };
}

}  // namespace

void BodyQueue::read(DiskPriority priority, std::string name, uint64_t offset, uint64_t length,
                     std::function<void(Result<Buffer>)> done) {
  add_request(
      priority,
      {.name = std::move(name), .offset = offset, .length = length, .done = std::move(done)});
}

void BodyQueue::append(DiskPriority priority, std::string name, uint64_t offset,
                       std::vector<Buffer> parts, Disk::Done done) {
  uint64_t length = 0;
  for (const Buffer& part : parts) length += part.size();
  add_request(priority, {kAppend,
                         std::move(name),
                         offset,
                         length,
                         std::move(parts),
                         {},
                         discard_bytes(std::move(done))});
}

void BodyQueue::change_file(DiskPriority priority, Change change, Disk::Done done) {
  add_request(
      priority,
      {.kind = kChange, .change = std::move(change), .done = discard_bytes(std::move(done))});
}

bool BodyQueue::needs_probe() const {
  return has_failed_last_read_ || (!is_busy_ && runtime_.get_time() - end_time_ >= kProbeInterval);
}

void BodyQueue::add_request(DiskPriority priority, Request request) {
  if (PICKET_WEAKENED("body_queue_without_priority")) priority = DiskPriority::kClient;
  request.arrival_time = runtime_.get_time();
  queues_.at(to_number(priority)).push_back(std::move(request));
  if (!is_busy_) start_request();
}

std::deque<BodyQueue::Request>& BodyQueue::select_queue() {
  auto& [client_requests, background_requests] = queues_;
  if (background_requests.empty()) return client_requests;
  const TimePoint now = runtime_.get_time();
  if (!client_requests.empty()) {
    const TimePoint arrival_time = background_requests.front().arrival_time;
    if (client_requests.front().arrival_time <= arrival_time ||
        now - std::max(arrival_time, background_start_time_) < kMaxBackgroundGap) {
      return client_requests;
    }
    PICKET_COVER("body_queue_served_starved_request");
  }
  background_start_time_ = now;
  return background_requests;
}

void BodyQueue::start_request() {
  std::deque<Request>& queue = select_queue();
  is_busy_ = !queue.empty();
  if (!is_busy_) return;
  Request request = std::move(queue.front());
  queue.pop_front();
  if (request.kind == kAppend) merge_appends(request, queue);
  running_bytes_ = request.length;
  auto on_finished = [this, kind = request.kind, done = std::move(request.done),
                      operation =
                          latency_.begin_operation(runtime_.get_time())](Result<Buffer> result) {
    end_time_ = runtime_.get_time();
    if (kind == kRead) has_failed_last_read_ = result.status().code() == StatusCode::kIoError;
    add_sample(kind, std::exchange(running_bytes_, 0),
               latency_.end_operation(operation, end_time_));
    // After a failed append, the next one would leave a gap in its file.
    if (kind != kAppend || result.ok()) start_request();
    done(std::move(result));
  };
  if (request.kind == kRead) {
    return disk_.read_once(request.name, request.offset, request.length, std::move(on_finished));
  }
  Disk::Done on_changed = [on_finished = std::move(on_finished)](const Status& status) {
    status.ok() ? on_finished(Buffer()) : on_finished(status);
  };
  if (request.kind == kChange) return request.change(disk_, std::move(on_changed));
  disk_.append_and_sync(request.name, request.offset, std::move(request.parts),
                        std::move(on_changed));
}

void BodyQueue::merge_appends(Request& first, std::deque<Request>& queue) {
  for (auto next = queue.begin(); next != queue.end();) {
    if (next->kind != kAppend || next->name != first.name) {
      ++next;
      continue;
    }
    if (first.length + next->length > kMaxMergedBytes ||
        first.parts.size() + next->parts.size() > kMaxMergedPartCount) {
      return;
    }
    PICKET_COVER("body_queue_merged_appends");
    first.length += next->length;
    std::ranges::move(next->parts, std::back_inserter(first.parts));
    first.done = [earlier = std::move(first.done),
                  later = std::move(next->done)](const Result<Buffer>& result) {
      earlier(result);
      later(result);
    };
    next = queue.erase(next);
  }
}

void BodyQueue::add_sample(Kind kind, uint64_t length, Duration latency) {
  if (kind == kChange) return;
  std::deque<Sample>& samples = samples_.at(kind);
  if (samples.size() == kMaxSampleCount) samples.pop_front();
  samples.push_back({end_time_, std::max(latency - get_transfer_time(length), Duration())});
}

Duration BodyQueue::estimate_delay(uint64_t length) const {
  Duration delay = kSeekTime + get_transfer_time(length);
  if (is_busy_) delay += kSeekTime + get_transfer_time(running_bytes_);
  for (const Request& request : queues_.front()) {
    delay += kSeekTime + get_transfer_time(request.length);
  }
  return delay;
}

void BodyQueue::fill_report(proto::BodyDiskReport& report) {
  const TimePoint now = runtime_.get_time();
  const LatencyWindow::Summary summary = latency_.summarize(now);
  report.set_operation_count(summary.count);
  report.set_max_us(summary.max_us);
  Duration median{};
  for (const std::deque<Sample>& samples : samples_) {
    std::vector<Duration> latencies;
    for (const Sample& sample : samples) {
      if (now - sample.time <= kMaxSampleAge) latencies.push_back(sample.latency);
    }
    if (latencies.size() >= kMinSampleCount) {
      median = std::max(median, compute_median(std::move(latencies)));
    }
  }
  report.set_median_us(static_cast<uint32_t>(std::min<int64_t>(median / 1us, UINT32_MAX)));
}

}  // namespace picket
