#include "monitor/placement/node_attributes.h"

#include <fmt/format.h>

#include <cmath>

#include "base/median.h"

namespace picket {
namespace {

constexpr uint32_t kAttributesFeatureVersion = 5;
// The reported size of some file systems varies, and less than this changes no weight.
constexpr double kCapacityTolerance = 0.05;

const proto::NodeAttributes& get_attributes(const ClusterView& view, NodeId id) {
  return view.get_draft().get_details(id).attributes();
}

bool follows_capacity(const ClusterView& view, NodeId id) {
  return view.get_draft().get_details(id).weight_source() == proto::WEIGHT_CAPACITY;
}

void store_attributes(ClusterView& view, NodeId id, const proto::NodeAttributes& attributes) {
  const auto zone = attributes.has_zone() ? std::optional(attributes.zone()) : std::nullopt;
  if (zone != view.get_map().get_node(id).zone) {
    view.get_draft().edit_node(id).zone = zone;
    view.request_placement(true);
  }
  if (attributes.SerializeAsString() == get_attributes(view, id).SerializeAsString()) return;
  *view.get_draft().edit_details(id).mutable_attributes() = attributes;
}

// Before the groups exist, a disk of the median size gets weight 1 whichever node boots first.
void update_capacity_weights(ClusterView& view, std::span<const NodeId> nodes, NodeId booted_node) {
  const std::vector<double> user_counts = count_file_system_users(view);
  const auto get_capacity = [&](NodeId id) {
    return static_cast<double>(get_attributes(view, id).capacity_bytes()) /
           user_counts[to_number(id)];
  };
  std::vector<double> ratios;
  std::vector<double> own_ratios;
  for (const NodeId id : view.get_node_ids()) {
    const double weight = view.get_map().get_node(id).weight;
    if (get_capacity(id) == 0) continue;
    if (std::ranges::binary_search(nodes, id)) own_ratios.push_back(1 / get_capacity(id));
    if (id != booted_node && weight > 0 && !view.get_map().groups.empty()) {
      ratios.push_back(weight / get_capacity(id));
    }
  }
  const double weight_per_byte = compute_median(ratios.empty() ? own_ratios : ratios);
  for (const NodeId id : nodes) {
    if (get_capacity(id) == 0) continue;
    const double exact_weight =
        std::clamp(get_capacity(id) * weight_per_byte, 1e-6, kMaxNodeWeight);
    const double weight = std::stod(fmt::format("{:.3g}", exact_weight));
    if (weight == view.get_map().get_node(id).weight) continue;
    view.get_draft().edit_node(id).weight = weight;
    view.request_placement(true);
    if (view.get_map().groups.empty()) continue;
    view.get_draft().add_event(
        fmt::format("node {} has weight {}, by its capacity", to_number(id), weight));
  }
}

}  // namespace

void apply_boot_attributes(ClusterView& view, const proto::BootRequest& request, bool is_new_node,
                           bool has_new_disk) {
  const NodeId id{request.node()};
  proto::NodeDetails& details = view.get_draft().edit_details(id);
  if (view.get_map().feature_version < kAttributesFeatureVersion) return;
  const proto::NodeAttributes& attributes = request.attributes();
  const auto old_bytes = static_cast<double>(details.attributes().capacity_bytes());
  const bool is_resized = std::abs(static_cast<double>(attributes.capacity_bytes()) - old_bytes) >
                          kCapacityTolerance * old_bytes;
  const bool had_default_weight = details.attributes().has_default_weight();
  store_attributes(view, id, attributes);

  const bool followed_capacity = follows_capacity(view, id);
  const bool is_reconfigured =
      !is_new_node && details.configured_weight() != request.weight() && !details.host().empty();
  // A weight of release 0.4.0 stays with its disk, so that an upgrade moves nothing.
  const bool is_inherited = details.weight_source() == proto::WEIGHT_CONFIGURED &&
                            view.get_map().get_node(id).weight == request.weight();
  if (attributes.has_default_weight() && (is_reconfigured || (has_new_disk && is_inherited))) {
    details.set_weight_source(proto::WEIGHT_CAPACITY);
  } else if (is_reconfigured ||
             (followed_capacity && !attributes.has_default_weight() && had_default_weight)) {
    details.set_weight_source(proto::WEIGHT_CONFIGURED);
    view.get_draft().edit_node(id).weight = request.weight();
  }
  if (!has_new_disk && !is_resized && followed_capacity == follows_capacity(view, id)) return;

  std::vector<NodeId> nodes;
  for (const NodeId other : view.get_node_ids()) {
    const bool shares_file_system =
        attributes.file_system_id() != 0 &&
        get_attributes(view, other).file_system_id() == attributes.file_system_id();
    if (follows_capacity(view, other) &&
        (other == id || shares_file_system || view.get_map().groups.empty())) {
      nodes.push_back(other);
    }
  }
  update_capacity_weights(view, nodes, id);
}

void apply_reported_attributes(ClusterView& view, const proto::NodeReport& report) {
  const NodeId id{report.node()};
  if (view.get_map().feature_version < kAttributesFeatureVersion || !report.has_attributes() ||
      !view.has_node(report.node()) ||
      BootId{report.boot_id()} != view.get_map().get_node(id).boot_id) {
    return;
  }
  store_attributes(view, id, report.attributes());
}

Status check_capacities_known(const ClusterView& view, std::span<const NodeId> nodes) {
  for (const NodeId id : nodes) {
    if (get_attributes(view, id).capacity_bytes() != 0) continue;
    return {
        StatusCode::kConditionFailed,
        fmt::format("the capacity of node {} is unknown: it must have run at feature version {}",
                    to_number(id), kAttributesFeatureVersion)};
  }
  return {};
}

void set_capacity_weights(ClusterView& view, std::span<const NodeId> nodes) {
  for (const NodeId id : nodes)
    view.get_draft().edit_details(id).set_weight_source(proto::WEIGHT_CAPACITY);
  update_capacity_weights(view, nodes, kNoNode);
}

std::vector<double> count_file_system_users(const ClusterView& view) {
  std::map<uint64_t, double> counts;
  for (const NodeId id : view.get_node_ids()) ++counts[get_attributes(view, id).file_system_id()];
  counts[0] = 1;
  std::vector<double> user_counts(view.get_map().nodes.size(), 1);
  for (const NodeId id : view.get_node_ids()) {
    user_counts[to_number(id)] = counts[get_attributes(view, id).file_system_id()];
  }
  return user_counts;
}

}  // namespace picket
