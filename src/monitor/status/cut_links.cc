#include "monitor/status/cut_links.h"

#include <fmt/ranges.h>

#include "monitor/health/failure_detector.h"

namespace picket {

bool CutLinks::is_failing(NodeId first, NodeId second) const {
  return view_.get_map().get_node(first).up && view_.get_map().get_node(second).up &&
         !has_working_link(view_, first, second);
}

void CutLinks::sample_links() {
  const auto old_times = std::exchange(start_times_, {});
  for (const NodeId id : view_.get_node_ids()) {
    if (!view_.has_recent_report(id)) continue;
    for (const NodeId suspect : view_.get_node(id).suspects) {
      if (!is_failing(id, suspect)) continue;
      const std::pair link(std::min(id, suspect), std::max(id, suspect));
      const auto found = old_times.find(link);
      start_times_[link] = found == old_times.end() ? view_.get_time() : found->second;
    }
  }
}

bool CutLinks::is_cut(NodeId first, NodeId second) const {
  const auto found = start_times_.find({std::min(first, second), std::max(first, second)});
  return found != start_times_.end() && view_.get_time() - found->second >= kBlockedDelay &&
         is_failing(first, second);
}

bool CutLinks::isolates_primary(GroupId group) const {
  if (start_times_.empty()) return false;
  const GroupRecord& record = view_.get_map().get_group(group);
  const auto is_cut_off = [&](Member member) { return is_cut(record.primary, member.node); };
  const size_t reached_count = std::ranges::count_if(record.members, [&](Member member) {
    return view_.is_available(member) && !is_cut_off(member);
  });
  return 2 * reached_count <= record.members.size() &&
         std::ranges::any_of(record.members, is_cut_off);
}

void CutLinks::add_problem(proto::ClusterStatus& status) const {
  constexpr size_t kMaxExampleCount = 3;
  std::vector<std::string> examples;
  size_t count = 0;
  for (const auto& [first, second] : start_times_ | std::views::keys) {
    if (is_cut(first, second) && count++ < kMaxExampleCount) {
      examples.push_back(fmt::format("{} and {}", to_number(first), to_number(second)));
    }
  }
  if (count == 1) {
    status.add_problems(fmt::format("nodes {} do not reach each other", examples.front()));
  } else if (count > 1) {
    status.add_problems(fmt::format("{} pairs of nodes do not reach each other, such as {}", count,
                                    fmt::join(examples, ", ")));
  }
}

}  // namespace picket
