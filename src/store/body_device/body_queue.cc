#include "store/body_device/body_queue.h"

#include <algorithm>

#include "base/median.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// While clients saturate the device, background work gets one part in this many of its time, and at
// least one request in each kMaxBackgroundGap.
constexpr int kBackgroundShareDivisor = 12;
constexpr Duration kMaxBackgroundGap = 250ms;
// A client may wait for one merged write: 50 ms at 200 MB/s.
constexpr uint64_t kMaxMergedBytes = uint64_t{8448} << 10;
constexpr size_t kMaxMergedPartCount = 512;
constexpr Duration kProbeInterval = 2s;
// Of a healthy hard disk, on its inner tracks.
constexpr Duration kSeekTime = 12ms;
constexpr uint64_t kBytesPerMicrosecond = 100;
// A device that takes longer for a request, beyond its transfer, is not worth waiting for.
constexpr Duration kMaxNormalLatency = 100ms;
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
                     std::function<void(Result<Buffer>)> done, ReadTicketPointer ticket) {
  if (ticket) ticket->progress_time = &progress_time_;
  add_request(priority, {.name = std::move(name),
                         .offset = offset,
                         .length = length,
                         .done = std::move(done),
                         .ticket = std::move(ticket)});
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
  request.sequence = ++last_sequence_;
  request.arrival_time = runtime_.get_time();
  const Share client_share = request.kind == kRead ? kClientReads : kClientWrites;
  queues_.at(priority == DiskPriority::kClient ? client_share : kBackground)
      .push_back(std::move(request));
  if (!is_busy_) start_request();
}

void BodyQueue::fail_dropped_reads() {
  for (std::deque<Request>& queue : queues_) {
    std::erase_if(queue, [this](Request& request) {
      if (!is_dropped(request.ticket)) return false;
      runtime_.defer([done = std::move(request.done)] { done(make_drop_status()); });
      return true;
    });
  }
}

// For a queue that also has clients' requests.
bool BodyQueue::is_background_due() const {
  if (queues_[kBackground].empty()) return false;
  const Request& request = queues_[kBackground].front();
  const auto has_earlier_request = [&](Share share) {
    return !queues_.at(share).empty() && queues_.at(share).front().sequence < request.sequence;
  };
  if (request.kind == kChange &&
      (has_earlier_request(kClientReads) || has_earlier_request(kClientWrites))) {
    return false;
  }
  return runtime_.get_time() - std::max(request.arrival_time, background_start_time_) >=
         background_gap_;
}

BodyQueue::Share BodyQueue::select_share() const {
  const bool has_reads = !queues_[kClientReads].empty();
  const bool has_writes = !queues_[kClientWrites].empty();
  if (!has_reads && !has_writes) return kBackground;
  if (is_background_due()) {
    PICKET_COVER("body_queue_served_starved_request");
    return kBackground;
  }
  if (!has_reads || !has_writes) return has_reads ? kClientReads : kClientWrites;
  return write_excess_ > Duration::zero() ? kClientReads : kClientWrites;
}

void BodyQueue::start_request() {
  fail_dropped_reads();
  const Share share = select_share();
  std::deque<Request>& queue = queues_.at(share);
  is_busy_ = !queue.empty();
  if (!is_busy_) return;
  const auto next = find_next_request(queue);
  const auto request = std::make_shared<Request>(std::move(*next));
  queue.erase(next);
  if (request->ticket) request->ticket->is_started = true;
  if (request->kind == kAppend) merge_appends(*request, queue);
  running_bytes_ = request->length;
  const TimePoint now = runtime_.get_time();
  if (share == kBackground) background_start_time_ = now;
  auto on_finished = [this, share, request,
                      operation = latency_.begin_operation(now)](Result<Buffer> result) {
    end_time_ = runtime_.get_time();
    const Kind kind = request->kind;
    if (kind == kRead) has_failed_last_read_ = result.status().code() == StatusCode::kIoError;
    const Duration latency = latency_.end_operation(operation, end_time_);
    add_sample(kind, std::exchange(running_bytes_, 0), latency);
    if (latency < kMaxNormalLatency + get_transfer_time(request->length))
      progress_time_ = end_time_;
    charge_share(share, latency);
    if (share == kClientReads && result.ok()) finish_equal_reads(*request, *result);
    // After a failed append, the next one would leave a gap in its file.
    if (kind != kAppend || result.ok()) start_request();
    request->done(std::move(result));
  };
  if (request->kind == kRead) {
    return disk_.read_once(request->name, request->offset, request->length, std::move(on_finished));
  }
  Disk::Done on_changed = [on_finished = std::move(on_finished)](const Status& status) {
    status.ok() ? on_finished(Buffer()) : on_finished(status);
  };
  if (request->kind == kChange) return request->change(disk_, std::move(on_changed));
  disk_.append_and_sync(request->name, request->offset, std::move(request->parts),
                        std::move(on_changed));
}

// A request that has hung costs its share no more than one that is merely slow.
void BodyQueue::charge_share(Share share, Duration latency) {
  if (share == kBackground) {
    background_gap_ = std::min(kBackgroundShareDivisor * latency, kMaxBackgroundGap);
    return;
  }
  const Duration cost = std::min(latency, kMaxNormalLatency);
  write_excess_ += share == kClientWrites ? cost : -cost;
  if (queues_[share == kClientWrites ? kClientReads : kClientWrites].empty()) write_excess_ = {};
}

void BodyQueue::finish_equal_reads(const Request& read, const Buffer& bytes) {
  std::erase_if(queues_[kClientReads], [&](Request& other) {
    if (other.offset != read.offset || other.length > bytes.size() || other.name != read.name ||
        is_dropped(other.ticket)) {
      return false;
    }
    PICKET_COVER("body_queue_shared_read");
    if (other.ticket) other.ticket->is_started = true;
    runtime_.defer(std::bind_front(std::move(other.done), bytes.slice(0, other.length)));
    return true;
  });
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
  for (const Share share : {kClientReads, kClientWrites}) {
    for (const Request& request : queues_.at(share)) {
      delay += kSeekTime + get_transfer_time(request.length);
    }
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
