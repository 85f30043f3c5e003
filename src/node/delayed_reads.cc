#include "node/delayed_reads.h"

#include <algorithm>
#include <cmath>

#include "base/body_delay.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 25ms;
// An overload begins with four steps of growth. Its further rounds have shorter steps.
constexpr Duration kFirstStepTime = 250ms;
constexpr Duration kStepTime = 100ms;
// It ends after a period without growth, once the reads that other nodes have refused are here.
constexpr Duration kPeriod = 2s;
constexpr Duration kSettleTime = 300ms;
constexpr size_t kMinPeriodGrowth = 8;
// A closed loop's reads wander between the nodes, so growth must exceed that of a random walk.
constexpr double kMinGrowthDeviations = 3;
constexpr Duration kMaxBaselineAge = 10s;
// A shorter queue is no overload, even if it grows.
constexpr Duration kMinOverloadDelay = 500ms;
// A client waits for the announced delay, and a further second.
constexpr Duration kAnnouncementInterval = 400ms;
// A read must start this long before its deadline, or a quarter of its time if that is less.
constexpr Duration kMaxStartMargin = 250ms;

}  // namespace

DelayedReads::DelayedReads(Runtime& runtime, ClientOutbox& clients,
                           const uint64_t& max_pending_reads)
    : runtime_(runtime),
      clients_(clients),
      max_pending_reads_(max_pending_reads),
      detector_(kFirstStepTime) {}

void DelayedReads::add_read(const ReadCall& read, const proto::ObjectRecord& record, Duration delay,
                            const ReadTicketPointer& ticket) {
  const TimePoint now = runtime_.get_time();
  const Duration margin = std::min(kMaxStartMargin, (read.deadline - now) / 4);
  Entry entry{read, record, ticket, now, now, read.deadline - margin};
  if (now >= read.deadline) return drop_read(entry, proto::REPLY_UNAVAILABLE);
  // The other half of the limit remains for the reads that need no hard disk. The client repeats a
  // read that is refused without an announcement.
  if (entries_.size() > max_pending_reads_ / 2) return drop_read(entry, proto::REPLY_OVERLOADED);
  announce_read(entry, delay);
  ticket->yields_to_newest = !read.waits_in_overload && is_overloaded();
  if (entries_.empty()) baseline_ = {now};
  ++baseline_.arrival_count;
  baseline_.burst_count =
      std::max(baseline_.burst_count, ++recent_arrival_counts_[0] + recent_arrival_counts_[1]);
  entries_.push_back(std::move(entry));
  schedule_check();
}

void DelayedReads::announce_read(Entry& entry, Duration delay) {
  entry.announcement_time = runtime_.get_time();
  if (!entry.read.announces_large_body) return;
  announce_delayed_body(clients_, entry.read, entry.record,
                        is_overloaded() ? kOverloadedBodyDelay : std::min(delay, kMaxBodyDelay));
}

void DelayedReads::cancel_read(const Endpoint& client, uint64_t tag) {
  const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.read.call.tag == tag && entry.read.call.client == client;
  });
  if (found == entries_.end()) return;
  drop_read(*found, proto::REPLY_UNAVAILABLE);
  entries_.erase(found);
}

void DelayedReads::drop_read(const Entry& entry, proto::ReplyStatus status) {
  const ReadTicketPointer ticket = entry.ticket.lock();
  if (!ticket || ticket->is_started) return;
  ticket->is_dropped = true;
  ++(status == proto::REPLY_OVERLOADED ? refused_count_ : abandoned_count_);
  clients_.send_status(entry.read.call, status);
}

void DelayedReads::schedule_check() {
  if (entries_.empty() || std::exchange(is_check_scheduled_, true)) return;
  runtime_.start_timer(kCheckInterval, [this] { check_reads(); });
}

void DelayedReads::check_reads() {
  is_check_scheduled_ = false;
  recent_arrival_counts_ = {0, recent_arrival_counts_[0]};
  std::erase_if(entries_, [](const Entry& entry) { return entry.ticket.expired(); });
  if (entries_.empty()) return;
  const TimePoint refusal_time = update_overload();
  std::erase_if(entries_, [&](Entry& entry) { return !check_read(entry, refusal_time); });
  schedule_check();
}

// The reads that have starved are refused, or new ones would wait behind them after the overload.
TimePoint DelayedReads::end_period() {
  const TimePoint now = runtime_.get_time();
  const bool has_grown = std::exchange(has_refused_, false) ||
                         entries_.size() > settled_count_ * 9 / 8 + kMinPeriodGrowth;
  settle_time_ = now + kSettleTime;
  overload_end_ = has_grown ? now + 2 * kPeriod : settle_time_;
  detector_ = OverloadDetector(kStepTime);
  return now - kMinOverloadDelay;
}

bool DelayedReads::is_growth_significant() const {
  const auto growth = static_cast<double>(entries_.size() - baseline_.count);
  const double step_count = 2 * static_cast<double>(baseline_.arrival_count) - growth;
  // One burst may be what another node has refused.
  return growth - static_cast<double>(baseline_.burst_count) >
             kMinGrowthDeviations * std::sqrt(step_count) ||
         PICKET_WEAKENED("disk_refuses_at_random_growth");
}

TimePoint DelayedReads::update_overload() {
  const TimePoint now = runtime_.get_time();
  const size_t count = entries_.size();
  if (count <= baseline_.count || now > baseline_.time + kMaxBaselineAge) baseline_ = {now, count};
  if (now < settle_time_) settled_count_ = count;
  if (overload_end_ != TimePoint::min() && !is_overloaded()) {
    overload_end_ = TimePoint::min();
    detector_ = OverloadDetector(kFirstStepTime);
  }
  const int64_t period = runtime_.get_wall_time().time_since_epoch() / kPeriod;
  if (std::exchange(period_, period) != period && is_overloaded()) return end_period();
  if (!detector_.update_level(now, {count}) || !is_growth_significant() ||
      (!is_overloaded() && now - entries_.front().start_time < kMinOverloadDelay)) {
    return TimePoint::min();
  }
  detector_ = OverloadDetector(kStepTime);
  baseline_ = {};
  has_refused_ = true;
  overload_end_ = now + 2 * kPeriod;
  return now - kStepTime;
}

bool DelayedReads::check_read(Entry& entry, TimePoint refusal_time) {
  const ReadTicketPointer ticket = entry.ticket.lock();
  const TimePoint now = runtime_.get_time();
  if (now >= entry.expiry_time && !PICKET_WEAKENED("disk_serves_expired_reads")) {
    PICKET_COVER("delayed_read_expired");
    drop_read(entry, proto::REPLY_UNAVAILABLE);
    return false;
  }
  if (!entry.read.waits_in_overload && !ticket->is_started) {
    if (entry.start_time <= refusal_time) {
      PICKET_COVER("delayed_read_refused");
      drop_read(entry, proto::REPLY_OVERLOADED);
      return false;
    }
    ticket->yields_to_newest = is_overloaded();
  }
  if (now - entry.announcement_time >= kAnnouncementInterval &&
      ticket->has_progressed_since(now - kAnnouncementInterval) &&
      !PICKET_WEAKENED("announce_delay_once")) {
    PICKET_COVER("delayed_read_announced_again");
    announce_read(entry, kMaxBodyDelay);
  }
  return true;
}

void DelayedReads::collect_metrics(MetricSink& sink) const {
  sink.add_gauge("node_delayed_reads", "Clients' reads that wait for hard disks.",
                 static_cast<double>(entries_.size()), {});
  sink.add_counter("node_delayed_reads_refused_total", "Those that were refused in an overload.",
                   static_cast<double>(refused_count_), {});
  sink.add_counter("node_delayed_reads_abandoned_total",
                   "Those that were cancelled, or missed their deadline.",
                   static_cast<double>(abandoned_count_), {});
}

}  // namespace picket
