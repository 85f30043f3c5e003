#include "monitor/health/stall_detector.h"

#include <fmt/format.h>

#include <array>
#include <set>

#include "base/test_hooks.h"
#include "monitor/placement/zones.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// The peers that are asked to probe a node are in this many racks, which leaves one to spare.
constexpr size_t kProbingRackCount = 3;
// If more nodes than this share, and than the largest rack or zone, stall at once, none is an
// outlier. Nor is a single node while this share has handed over already.
constexpr size_t kOutlierShareDivisor = 3;
// A stall is a rack's if this many of its nodes, and this share, have stalled.
constexpr size_t kMinSharedStallCount = 3;
constexpr size_t kSharedStallDivisor = 3;
constexpr Duration kNoiseLifetime = 60s;
// Of probe_timeout. A stall that lasts longer is a failure even if it ends, and raises no limit.
constexpr int kMaxNoiseFactor = 6;

bool reports_stall(const ClusterView& view, NodeId reporter, NodeId node) {
  return view.is_heard(reporter) &&
         std::ranges::binary_search(view.get_node(reporter).stalled_peers, node);
}

}  // namespace

bool is_link_responsive(const ClusterView& view, NodeId first, NodeId second) {
  return !reports_stall(view, first, second) && !reports_stall(view, second, first);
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
  const TimePoint now = view_.get_time();
  const ClusterMap& map = view_.get_map();
  for (auto& [id, rack] : racks_) rack.node_count = rack.stalled_count = 0;
  std::vector<NodeId> stalled_nodes;
  for (const NodeId id : view_.get_node_ids()) {
    const NodeObservation& node = view_.get_node(id);
    if (node.stall_time || node.stall_reporters.size() >= 2) stalled_nodes.push_back(id);
  }
  if (stalled_nodes.empty()) return {};
  size_t rack_count = 0;
  for (const NodeRecord& record : map.nodes) {
    if (record.in && racks_[record.rack].node_count++ == 0) ++rack_count;
  }
  std::erase_if(stalled_nodes, [&](NodeId id) {
    NodeObservation& node = view_.get_node(id);
    Rack& rack = racks_[map.get_node(id).rack];
    if (node.stall_time && node.answer_time > *node.stall_time) {
      const Duration duration = node.answer_time - *std::exchange(node.stall_time, now);
      if (duration <= kMaxNoiseFactor * view_.get_settings().probe_timeout &&
          (duration >= rack.noise || now - rack.noise_time > kNoiseLifetime)) {
        rack.noise = duration;
        rack.noise_time = now;
      }
    }
    if (map.get_node(id).up && !view_.is_starting(id) &&
        is_stalled(id, rack_count >= kReplicaCount)) {
      node.stall_time = node.stall_time.value_or(now);
      ++rack.stalled_count;
      return false;
    }
    node.is_handing_over = false;
    // It may be the successor that another group waits for.
    if (std::exchange(node.stall_time, std::nullopt)) view_.mark_groups_dirty(id);
    return true;
  });
  return stalled_nodes;
}

// The noisiest rack is left out, so that one bad node or rack hides no other failure.
Duration StallDetector::compute_min_silence(NodeId id) const {
  const MonitorSettings& settings = view_.get_settings();
  const Duration max_noise = kMaxNoiseFactor * settings.probe_timeout;
  // The probes may wait in its queue. If it is not merely busy, HealthEvaluator demotes it.
  const NodeObservation& node = view_.get_node(id);
  if ((!node.has_room || node.load.has_new_queue()) && !PICKET_WEAKENED("hand_over_queued_node"))
    return max_noise;
  std::array<Duration, 2> noises{};
  for (const auto& [rack_id, rack] : racks_) {
    if (view_.get_time() - rack.noise_time > kNoiseLifetime) continue;
    noises = {std::max(noises[0], rack.noise), std::clamp(rack.noise, noises[1], noises[0])};
  }
  if (noises[1] == 0s || PICKET_WEAKENED("ignore_stall_noise")) return 0s;
  return std::min(noises[1] + settings.probe_timeout / 2, max_noise);
}

bool StallDetector::update_nodes() {
  has_waiting_node_ = false;
  const std::vector<NodeId> stalled_nodes = find_stalled_nodes();
  if (stalled_nodes.empty()) return false;
  size_t node_count = 0;
  size_t largest_rack_size = 0;
  for (const auto& [id, rack] : racks_) {
    node_count += rack.node_count;
    largest_rack_size = std::max(largest_rack_size, rack.node_count);
  }
  const size_t max_outlier_count =
      std::max({largest_rack_size, Zones(view_.get_map()).get_max_node_count(),
                node_count / kOutlierShareDivisor});
  if (stalled_nodes.size() > max_outlier_count) {
    PICKET_COVER("stalled_nodes_are_no_outliers");
    return false;
  }
  const size_t backoff_count = std::ranges::count_if(view_.get_node_ids(), [this](NodeId id) {
    return view_.get_node(id).is_backing_off && !view_.get_node(id).stall_time;
  });
  bool has_begun = false;
  for (const NodeId id : stalled_nodes) {
    NodeObservation& node = view_.get_node(id);
    if (node.is_handing_over || node.primary_count == 0) continue;
    const uint32_t rack_id = view_.get_map().get_node(id).rack;
    const Rack& rack = racks_[rack_id];
    if (rack.stalled_count <
        std::max(kMinSharedStallCount, rack.node_count / kSharedStallDivisor)) {
      if (backoff_count > max_outlier_count && !PICKET_WEAKENED("hand_over_without_limit"))
        continue;
      if (view_.get_time() - node.stall_time.value_or(view_.get_time()) < compute_min_silence(id)) {
        PICKET_COVER("stall_is_within_noise");
        has_waiting_node_ = true;
        continue;
      }
    }
    node.is_handing_over = has_begun = true;
    view_.begin_backoff(id);
    view_.mark_groups_dirty(id);
    view_.get_draft().add_event(
        fmt::format("node {} loses its primary roles: it does not answer the probes of {} peers",
                    to_number(id), node.stall_reporters.size()));
    probe_rack(rack_id);
  }
  if (has_begun) probe_zones(stalled_nodes);
  return has_begun;
}

// Stalls in two racks of a zone suggest that all of it has failed.
void StallDetector::probe_zones(std::span<const NodeId> stalled_nodes) {
  std::map<std::optional<uint32_t>, std::set<uint32_t>> stalled_racks;
  for (const NodeId id : stalled_nodes) {
    const NodeRecord& record = view_.get_map().get_node(id);
    stalled_racks[record.zone].insert(record.rack);
  }
  for (const NodeRecord& record : view_.get_map().nodes) {
    if (record.zone && stalled_racks[record.zone].size() >= 2) probe_rack(record.rack);
  }
}

// Under light traffic, the other nodes of a failed rack would be found one by one, each at the cost
// of an epoch.
void StallDetector::probe_rack(uint32_t rack) {
  TimePoint& next_time = racks_[rack].next_probe_time;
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

}  // namespace picket
