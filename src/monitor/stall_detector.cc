#include "monitor/stall_detector.h"

#include <fmt/format.h>

#include <set>

#include "base/test_hooks.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRefillTime = 60s;
// The peers that are asked to probe a node are in this many racks, which leaves one to spare.
constexpr size_t kProbingRackCount = 3;
constexpr double kMinBudget = 3;
constexpr size_t kMinSharedStallCount = 3;
// If more nodes than this share, and than the largest rack, stall at once, none is an outlier.
constexpr size_t kOutlierShareDivisor = 3;
// The first backoff, as a multiple of flap_backoff. It is long because a narrow link looks healthy
// without the roles. A handover within the same time after a backoff quadruples the next one.
constexpr int kBackoffFactor = 6;
constexpr unsigned kMaxRepeatCount = 2;

bool reports_stall(const ClusterView& view, NodeId reporter, NodeId node) {
  return view.is_heard(reporter) &&
         std::ranges::binary_search(view.get_node(reporter).stalled_peers, node);
}

}  // namespace

bool is_link_responsive(const ClusterView& view, NodeId first, NodeId second) {
  return !reports_stall(view, first, second) && !reports_stall(view, second, first);
}

StallDetector::ClusterSize StallDetector::measure_cluster() const {
  std::map<uint32_t, size_t> rack_sizes;
  ClusterSize size;
  for (const NodeId id : view_.get_node_ids()) {
    const NodeRecord& record = view_.get_map().get_node(id);
    if (!record.in) continue;
    ++size.node_count;
    size.largest_rack_size = std::max(size.largest_rack_size, ++rack_sizes[record.rack]);
  }
  size.rack_count = rack_sizes.size();
  return size;
}

// With fewer than three racks, both backups of a group may be in the same one.
bool StallDetector::is_stalled(NodeId id, bool needs_two_racks) const {
  std::optional<uint32_t> first_rack;
  for (const NodeId reporter : view_.get_node(id).stall_reporters) {
    const NodeRecord& record = view_.get_map().get_node(reporter);
    if (!record.up || !view_.is_heard(reporter)) continue;
    if (first_rack && (record.rack != first_rack || !needs_two_racks)) return true;
    first_rack = record.rack;
  }
  return false;
}

std::vector<NodeId> StallDetector::find_stalled_nodes() {
  std::vector<NodeId> stalled_nodes;
  std::optional<bool> needs_two_racks;
  for (const NodeId id : view_.get_node_ids()) {
    NodeObservation& node = view_.get_node(id);
    const bool is_up = view_.get_map().get_node(id).up;
    if (!is_up && std::exchange(histories_[to_number(id)].is_charged, false)) {
      spent_token_count_ = std::max(0.0, spent_token_count_ - 1);
    }
    if (is_up && node.stall_reporters.size() >= 2 && !view_.is_starting(id)) {
      if (!needs_two_racks) needs_two_racks = measure_cluster().rack_count >= kReplicaCount;
      if (is_stalled(id, *needs_two_racks)) {
        if (!node.stall_time) node.stall_time = view_.get_time();
        stalled_nodes.push_back(id);
        continue;
      }
    }
    node.is_handing_over = false;
    // It may be the successor that another group waits for.
    if (std::exchange(node.stall_time, std::nullopt)) view_.mark_groups_dirty(id);
  }
  return stalled_nodes;
}

void StallDetector::refill_budget(double capacity) {
  const Duration elapsed = view_.get_time() - std::exchange(refill_time_, view_.get_time());
  spent_token_count_ = std::max(0.0, spent_token_count_ - capacity * (1.0 * elapsed / kRefillTime));
}

bool StallDetector::update_nodes() {
  const MonitorSettings& settings = view_.get_settings();
  histories_.resize(view_.get_map().nodes.size());
  has_waiting_node_ = false;
  const std::vector<NodeId> stalled_nodes = find_stalled_nodes();
  if (stalled_nodes.empty() || settings.fast_handover_fraction == 0) return false;
  const ClusterSize size = measure_cluster();
  if (stalled_nodes.size() >
      std::max(size.largest_rack_size, size.node_count / kOutlierShareDivisor)) {
    PICKET_COVER("stalled_nodes_are_no_outliers");
    return false;
  }
  const double capacity =
      std::max(kMinBudget, settings.fast_handover_fraction * static_cast<double>(size.node_count));
  refill_budget(capacity);
  std::map<uint32_t, size_t> stalled_counts;  // By rack.
  for (const NodeId id : stalled_nodes) ++stalled_counts[view_.get_map().get_node(id).rack];
  bool has_begun = false;
  for (const NodeId id : stalled_nodes) {
    const NodeObservation& node = view_.get_node(id);
    if (node.is_handing_over || node.primary_count == 0) continue;
    // A reserve of one rack is kept for stalls that last or that a rack shares, so that noise
    // cannot delay a real failover.
    const bool can_use_reserve =
        stalled_counts[view_.get_map().get_node(id).rack] >= kMinSharedStallCount ||
        view_.get_time() - node.stall_time.value_or(view_.get_time()) >= settings.probe_timeout;
    const double reserve = can_use_reserve ? static_cast<double>(size.largest_rack_size) : 0;
    if (spent_token_count_ + 1 > capacity + reserve) {
      PICKET_COVER("fast_handover_budget_spent");
      has_waiting_node_ |= !can_use_reserve;
      continue;
    }
    begin_handover(id);
    probe_rack(view_.get_map().get_node(id).rack);
    has_begun = true;
  }
  return has_begun;
}

// Under light traffic, the other nodes of a failed rack would be found one by one, each at the cost
// of an epoch.
void StallDetector::probe_rack(uint32_t rack) {
  TimePoint& next_time = next_probe_times_[rack];
  if (view_.get_time() < next_time) return;
  next_time = view_.get_time() + view_.get_settings().report_timeout;
  const ClusterMap& map = view_.get_map();
  std::map<NodeId, proto::Envelope> requests;
  for (const NodeId id : view_.get_node_ids()) {
    const NodeObservation& node = view_.get_node(id);
    if (map.get_node(id).rack != rack || !map.get_node(id).up || node.stall_time) continue;
    std::set<uint32_t> racks{rack};
    for (const GroupId group : node.groups) {
      if (racks.size() > kProbingRackCount) break;
      if (!contains_node(map.get_group(group).members, id)) continue;
      for (const Member member : map.get_group(group).members) {
        if (view_.is_available(member) && racks.insert(map.get_node(member.node).rack).second) {
          requests[member.node].mutable_probe_request()->add_nodes(to_number(id));
        }
      }
    }
  }
  for (const auto& [prober, request] : requests) {
    view_.get_runtime().send(make_endpoint(prober), Lane::kControl, request, {});
  }
}

void StallDetector::begin_handover(NodeId id) {
  const Duration backoff = kBackoffFactor * view_.get_settings().flap_backoff;
  const TimePoint now = view_.get_time();
  History& history = histories_[to_number(id)];
  if (!history.backoff_end_time || now - *history.backoff_end_time >= backoff) {
    history.repeat_count = 0;
  } else if (now >= *history.backoff_end_time) {
    history.repeat_count = std::min(history.repeat_count + 1, kMaxRepeatCount);
  }
  history.backoff_end_time = now + backoff * (1 << (2 * history.repeat_count));
  history.is_charged = true;
  ++spent_token_count_;

  NodeObservation& node = view_.get_node(id);
  node.is_handing_over = true;
  node.backoff_end_time = std::max(node.backoff_end_time, *history.backoff_end_time);
  view_.mark_groups_dirty(id);
  view_.get_draft().add_event(
      fmt::format("node {} loses its primary roles: it does not answer the probes of {} peers",
                  to_number(id), node.stall_reporters.size()));
}

}  // namespace picket
