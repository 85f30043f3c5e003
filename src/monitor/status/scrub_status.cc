#include "monitor/status/scrub_status.h"

#include <cmath>

#include "monitor/erasure/former_holders.h"
#include "monitor/erasure/holder_state.h"

namespace picket {
namespace {

// A node that is out stays a member until its moves end.
bool is_group_member(const ClusterView& view, NodeId id) {
  const Member member{id, view.get_map().get_node(id).incarnation};
  return std::ranges::any_of(view.get_node(id).groups, [&](GroupId group) {
    const GroupRecord& record = view.get_map().get_group(group);
    return contains_member(record.members, member) || contains_member(record.next_members, member);
  });
}

}  // namespace

CommandResult describe_scrub(const ClusterView& view) {
  proto::AdminResult result;
  proto::ScrubStatus& scrub = *result.mutable_scrub();
  scrub.set_scrub_id(view.get_map().scrub_id);
  const GroupLayout layout = view.get_map().get_layout();
  double skipped_size = layout.initial_count;
  const std::vector<uint32_t> range_counts = count_held_ranges(view);
  for (const NodeId id : view.get_node_ids()) {
    const NodeRecord& record = view.get_map().get_node(id);
    const proto::ScrubReport& report = view.get_node(id).scrub;
    const bool is_finished =
        view.get_node(id).has_reported && report.scrub_id() >= scrub.scrub_id();
    if (!is_finished && (!record.up || to_number(record.boot_id) >= scrub.scrub_id())) {
      if (record.in || is_group_member(view, id) || range_counts[to_number(id)] > 0) {
        scrub.set_skipped_node_count(scrub.skipped_node_count() + 1);
      }
      continue;
    }
    scrub.set_node_count(scrub.node_count() + 1);
    if (!is_finished) continue;
    scrub.set_finished_node_count(scrub.finished_node_count() + 1);
    skipped_size -= report.has_compared_range_size() ? report.compared_range_size()
                                                     : report.compared_group_count();
    scrub.set_object_count(scrub.object_count() + report.object_count());
    scrub.set_mismatch_count(scrub.mismatch_count() + report.mismatch_count());
    scrub.set_repaired_count(scrub.repaired_count() + report.repaired_count());
  }
  scrub.set_finished(scrub.finished_node_count() == scrub.node_count());
  if (scrub.finished() && skipped_size > 0) {
    // During a doubling, the groups are taken to have the mean size.
    scrub.set_skipped_group_count(
        static_cast<uint32_t>(std::ceil(std::min<double>(skipped_size, layout.initial_count) *
                                        layout.count_live_groups() / layout.initial_count)));
  }
  // A primary compares only the replicas that exist.
  const auto lacks_replica = [&](const GroupRecord& record) {
    return std::cmp_less(
        std::ranges::count_if(record.members,
                              [&](Member member) { return !view.get_map().is_retired(member); }),
        kReplicaCount);
  };
  if (scrub.finished()) {
    scrub.set_skipped_group_count(std::max<uint32_t>(
        scrub.skipped_group_count(), std::ranges::count_if(view.get_map().groups, lacks_replica)));
  }
  return result;
}

}  // namespace picket
