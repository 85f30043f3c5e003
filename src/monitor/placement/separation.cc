#include "monitor/placement/separation.h"

#include <fmt/format.h>

#include <set>
#include <utility>

#include "base/test_hooks.h"
#include "monitor/erasure/fragment_domains.h"
#include "monitor/placement/zones.h"

namespace picket {
namespace {

struct DomainCounts {
  size_t zone_count = 0;
  size_t rack_count = 0;
  size_t host_count = 0;
};

// Counts the domains of the nodes that match, up to kReplicaCount.
template <class Predicate>
DomainCounts count_domains(const ClusterView& view, const Predicate& matches) {
  std::set<uint32_t> zones;
  std::set<uint32_t> racks;
  std::set<std::string_view> hosts;
  for (const NodeId id : view.get_node_ids()) {
    if (!matches(id)) continue;
    if (const auto zone = view.get_map().get_node(id).zone) zones.insert(*zone);
    racks.insert(view.get_map().get_node(id).rack);
    hosts.insert(view.get_draft().get_details(id).host());
  }
  return {std::min<size_t>(zones.size(), kReplicaCount),
          std::min<size_t>(racks.size(), kReplicaCount),
          std::min<size_t>(hosts.size(), kReplicaCount)};
}

template <class Predicate>
Status compare_domains(const ClusterView& view, std::span<const NodeId> leaving,
                       const Predicate& holds_data) {
  const DomainCounts before = count_domains(view, holds_data);
  const DomainCounts after = count_domains(
      view, [&](NodeId id) { return holds_data(id) && std::ranges::count(leaving, id) == 0; });
  if (PICKET_WEAKENED("drain_without_separation")) return {};
  const auto make_error = [](std::string_view kind, size_t count) {
    return Status(
        StatusCode::kConditionFailed,
        fmt::format(
            "only {1} {0}s would be left for three copies, so one {0}'s failure could "
            "stop a group or lose its data: add a {0} or start its nodes first, or pass --force",
            kind, count));
  };
  if (after.zone_count < before.zone_count && Zones(view.get_map()).are_in_force()) {
    return make_error("zone", after.zone_count);
  }
  if (after.rack_count < before.rack_count) return make_error("rack", after.rack_count);
  return after.host_count < before.host_count ? make_error("host", after.host_count) : Status();
}

}  // namespace

FailureDomains::FailureDomains(const ClusterView& view) : view_(view) {
  const DomainCounts counts = count_domains(view, [](NodeId) { return true; });
  has_zones_ = counts.zone_count == kReplicaCount &&
               std::ranges::all_of(view.get_node_ids(), [&](NodeId id) {
                 return view.get_map().get_node(id).zone || !view.get_map().get_node(id).in;
               });
  has_racks_ = counts.rack_count > 1;
  has_hosts_ = counts.host_count > 1;
}

std::string FailureDomains::find_shared_domain(const GroupRecord& record) const {
  const auto get_rack = [&](Member member) { return view_.get_map().get_node(member.node).rack; };
  const auto get_host = [&](Member member) -> const std::string& {
    return view_.get_draft().get_details(member.node).host();
  };
  for (size_t first = 0; first < record.members.size(); ++first) {
    const Member member = record.members[first];
    for (size_t second = 0; second < first; ++second) {
      const Member other = record.members[second];
      const std::optional<uint32_t> zone = view_.get_map().get_node(member.node).zone;
      if (has_zones_ && zone && zone == view_.get_map().get_node(other.node).zone) {
        return fmt::format("zone {}", *zone);
      }
      if (has_racks_ && get_rack(member) == get_rack(other)) {
        return fmt::format("rack {}", get_rack(member));
      }
      if (!has_racks_ && has_hosts_ && get_host(member) == get_host(other)) {
        return fmt::format("host {:?}", get_host(member));
      }
    }
  }
  return {};
}

Status check_separation(const ClusterView& view, std::span<const NodeId> leaving) {
  const auto holds_data = [&](NodeId id) {
    return view.get_map().get_node(id).in && view.get_map().get_node(id).weight > 0;
  };
  if (Status status = check_fragment_separation(view, leaving); !status.ok()) return status;
  // Without a spare node, every copy stays where it is. A node that is out counts as a spare: its
  // copies may still have to move, and it receives others when it is marked in.
  if (std::cmp_less_equal(std::ranges::distance(view.get_node_ids()), kReplicaCount)) return {};
  if (Status status = compare_domains(view, leaving, holds_data); !status.ok()) return status;
  // A node that is down receives no copy, and will be marked out unless it returns.
  return compare_domains(
      view, leaving, [&](NodeId id) { return holds_data(id) && view.get_map().get_node(id).up; });
}

}  // namespace picket
