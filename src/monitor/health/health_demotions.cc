// The part of HealthEvaluator that demotes, drains and restores the nodes that it has found slow.
#include <fmt/format.h>

#include "base/test_hooks.h"
#include "monitor/health/health_evaluator.h"
#include "monitor/placement/node_lifecycle.h"
#include "monitor/placement/separation.h"
#include "monitor/placement/spare_capacity.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

// Hosts that stall are common, and the worst one with primary roles sets the tail latency. So their
// limit is this many times slow_disk_max_fraction, and they take no slot of another cause.
constexpr double kStallSlotFactor = 3;

// A slow node stays so for this long after its last outlier, whatever flap_backoff is. The second
// time applies if its previous demotion ended within kRepeatWindow before that outlier.
constexpr Duration kMinDemotionTime = 2s;
constexpr Duration kMinRepeatedDemotionTime = 16s;
constexpr Duration kRepeatWindow = 1min;
constexpr Duration kBandwidthTestTime = 1500ms;
// Another cause replaces a node's reason once that has had no outlier for this long.
constexpr Duration kMinReasonLifetime = 2s;
constexpr Duration kMaxSlowDiskGap = 2min;
constexpr uint32_t kMaxMarkInCount = 3;

void store_reason(ClusterView& view, NodeId id) {
  const std::string& reason = view.get_node(id).slow_reason;
  view.get_draft().edit_details(id).set_slow_reason(reason);
  view.get_draft().add_event(fmt::format("node {} is slow: {}", to_number(id), reason));
}

}  // namespace

// A reason lasts while its cause does, so two faults do not replace each other's in every step. Its
// text lasts while its signal has outliers within a factor of two of its delay.
void HealthEvaluator::record_finding(NodeId id, Finding finding) {
  NodeObservation& node = view_.get_node(id);
  History& history = histories_[to_number(id)];
  const TimePoint now = history.confirmed_time = view_.get_time();
  const bool is_new = finding.cause != history.cause;
  if (is_new && history.cause != Cause::kNone && now - node.slow_reason_time < kMinReasonLifetime) {
    return;
  }
  history.cause = finding.cause;
  node.slow_reason_time = now;
  if (finding.signal == history.reason_signal && finding.delay <= 2 * history.reason_delay &&
      history.reason_delay <= 2 * finding.delay) {
    history.reason_match_time = now;
  }
  if (!is_new && now - history.reason_match_time < kMinReasonLifetime) return;
  node.slow_reason = std::move(finding.reason);
  history.reason_signal = finding.signal;
  history.reason_delay = finding.delay;
  history.reason_match_time = now;
  if (is_new && view_.get_map().get_node(id).slow) store_reason(view_, id);
}

void HealthEvaluator::forget_finding(NodeId id) {
  view_.get_node(id).slow_reason.clear();
  histories_[to_number(id)].cause = Cause::kNone;
  histories_[to_number(id)].slow_disk_times.reset();
}

// Stalls below the limit also prolong a demotion whose cause has ended, or precedes this leader.
bool HealthEvaluator::is_demoted_for_stalls(NodeId id) const {
  const History& history = histories_[to_number(id)];
  const TimePoint now = view_.get_time();
  return history.cause == Cause::kStall ||
         (now < history.restore_time &&
          (history.cause == Cause::kNone || now - history.confirmed_time > kFindingLifetime));
}

// Half of the slots are kept for severe outliers. A node that is down has no roles in any case, so
// it takes no slot. A disk that hangs, or is slow and has a write queue that does not drain, needs
// none, because its node would refuse puts as a primary.
void HealthEvaluator::demote_node(NodeId id, Severity severity) {
  const MonitorSettings& settings = view_.get_settings();
  if (!settings.demote_slow_disks) return;
  if (!view_.get_map().get_node(id).slow) {
    const bool is_stall =
        histories_[to_number(id)].cause == Cause::kStall && !PICKET_WEAKENED("stalls_share_slots");
    size_t node_count = 0;
    size_t slow_count = 0;
    for (const NodeId other : view_.get_node_ids()) {
      const NodeRecord& record = view_.get_map().get_node(other);
      const bool takes_slot =
          is_stall || !is_demoted_for_stalls(other) || PICKET_WEAKENED("stalls_share_slots");
      node_count += record.in ? 1 : 0;
      slow_count += record.in && record.up && record.slow && takes_slot ? 1 : 0;
    }
    const double max_fraction = settings.slow_disk_max_fraction * (is_stall ? kStallSlotFactor : 1);
    const size_t slot_count =
        std::max<size_t>(2, static_cast<size_t>(max_fraction * static_cast<double>(node_count)));
    const bool is_disk_overloaded =
        histories_[to_number(id)].cause == Cause::kDisk &&
        microseconds(view_.get_node(id).load.backlog_us()) >= kHangThreshold;
    const bool is_withheld = slow_count >= (severity == kSevere ? slot_count : slot_count / 2) &&
                             !view_.has_hung_disk(id) && !is_disk_overloaded;
    if (is_withheld && !view_.get_node(id).is_backing_off) return;
    if (!is_withheld) {
      PICKET_COVER("slow_node_demoted");
      view_.get_draft().edit_node(id).slow = true;
      store_reason(view_, id);
      view_.mark_groups_dirty(id);
    }
  }
  histories_[to_number(id)].is_tested = false;
  view_.begin_backoff(id);
}

void HealthEvaluator::drain_node(NodeId id) {
  const Duration delay = view_.get_settings().slow_disk_drain_delay;
  histories_[to_number(id)].recovered_time.reset();
  if (!view_.get_map().get_node(id).slow) return;
  const TimePoint now = view_.get_time();
  auto& times = histories_[to_number(id)].slow_disk_times;
  times = {times && now - times->second <= kMaxSlowDiskGap ? times->first : now, now};
  const NodeRecord& record = view_.get_map().get_node(id);
  if (delay == 0s || now - times->first < delay || !record.in || view_.is_in_maintenance(id))
    return;
  // The other slow disks of its zone or rack are no receivers, and will be due too.
  std::vector<NodeId> leaving;
  for (const NodeId other : view_.get_node_ids()) {
    const NodeRecord& peer = view_.get_map().get_node(other);
    if (peer.in && peer.slow && histories_[to_number(other)].slow_disk_times &&
        (record.zone ? peer.zone == record.zone : peer.rack == record.rack)) {
      leaving.push_back(other);
    }
  }
  if (check_separation(view_, leaving).ok() && check_spare_capacity(view_, leaving).ok()) {
    mark_node_out(view_, id, proto::OUT_SLOW,
                  fmt::format("its disk has been slow for {} s", delay / 1s));
  }
}

// A drained disk gets only probes, and may be slow again under load. Each return copies its share
// of the data twice at worst, so it waits four times as long as the one before.
void HealthEvaluator::mark_in_if_due(NodeId id) {
  const NodeRecord& record = view_.get_map().get_node(id);
  History& history = histories_[to_number(id)];
  // Stalls mark no node out, so they keep none out. drain_node() counts the disk's own outliers.
  const bool is_slow =
      (record.slow || !view_.get_node(id).slow_reason.empty()) && !is_demoted_for_stalls(id);
  if (view_.get_draft().get_details(id).out_reason() != proto::OUT_SLOW || !record.up || is_slow) {
    history.recovered_time.reset();
    return;
  }
  history.recovered_time = history.recovered_time.value_or(view_.get_time());
  const Duration delay =
      view_.get_settings().slow_disk_drain_delay * (1 << (2 * history.mark_in_count));
  if (view_.get_time() - *history.recovered_time < delay || !view_.has_recent_report(id)) return;
  history.mark_in_count = std::min(history.mark_in_count + 1, kMaxMarkInCount);
  mark_node_in(view_, id);
}

// A narrow link looks healthy once its node has no primary roles, so it is tested first.
void HealthEvaluator::end_backoff_if_due(NodeId id) {
  const MonitorSettings& settings = view_.get_settings();
  const TimePoint now = view_.get_time();
  const NodeRecord& record = view_.get_map().get_node(id);
  NodeObservation& node = view_.get_node(id);
  History& history = histories_[to_number(id)];
  if (!record.slow && now - history.confirmed_time >= kFindingLifetime) forget_finding(id);
  // An earlier leader demoted it.
  if (record.slow && !node.is_backing_off) view_.begin_backoff(id);
  if (record.slow && node.slow_reason.empty()) {
    node.slow_reason = view_.get_draft().get_details(id).slow_reason();
    node.slow_reason_time = now;
  }
  // The handover was part of this failure, which has its own backoff.
  if (!record.up && !record.slow) node.is_backing_off = history.is_tested = false;
  if (!node.is_backing_off || !view_.has_recent_report(id)) return;
  if (settings.demote_slow_disks || !record.slow) {
    const bool is_repeat = history.confirmed_time < history.repeat_window_end_time &&
                           !PICKET_WEAKENED("short_repeated_demotion");
    if (now < node.backoff_end_time ||
        now - history.confirmed_time < (is_repeat ? kMinRepeatedDemotionTime : kMinDemotionTime)) {
      return;
    }
    if (!history.is_tested && now < history.restore_time) return;
    if (!history.is_tested && settings.flap_backoff > 0s &&
        !PICKET_WEAKENED("return_without_bandwidth_test")) {
      history.is_tested = true;
      node.backoff_end_time = now + kBandwidthTestTime;
      proto::Envelope request;
      request.mutable_probe_request()->set_tests_bandwidth(true);
      return view_.get_runtime().send(make_endpoint(id), Lane::kControl, request, {});
    }
  }
  if (record.slow && !has_spare_epoch_) return;
  history.is_tested = false;
  view_.end_backoff(id);
  if (!record.slow) return;
  history.repeat_window_end_time = now + kRepeatWindow;
  forget_finding(id);
  view_.get_draft().edit_node(id).slow = false;
  view_.get_draft().add_event(fmt::format("node {} is no longer slow", to_number(id)));
}

}  // namespace picket
