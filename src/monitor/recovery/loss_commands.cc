#include "monitor/recovery/loss_commands.h"

#include <fmt/format.h>

#include <set>
#include <tuple>

#include "base/test_hooks.h"
#include "map/losses.h"
#include "monitor/commands/subscription_commands.h"
#include "monitor/erasure/former_holders.h"
#include "monitor/erasure/holder_state.h"
#include "monitor/placement/membership_change.h"
#include "monitor/placement/node_lifecycle.h"
#include "monitor/placement/spare_capacity.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// Peering that lacks replies for this long waits for more than a lost message.
constexpr Duration kAdviceDelay = 2s;
constexpr Duration kLossDelay = 10s;
constexpr size_t kMaxDescribedGroupCount = 100;

// The copy that a group would continue from.
struct Choice {
  GroupId group{};
  NodeId node{};
  proto::ReplicaPosition replica;
};

// Narrower than a blocked group of the status, which may also be copying its log or activating. A
// member with a kept copy answers the query, but stores no activation entry.
bool lacks_peering_quorum(const ClusterView& view, GroupId group, Duration delay) {
  const GroupRecord& record = view.get_map().get_group(group);
  const GroupObservation& observation = view.get_group(group);
  const auto is_kept = [&](Member member) { return view.has_kept_copy(group, member.node); };
  const bool is_blocked =
      observation.phase == proto::GROUP_QUERYING || (observation.phase == proto::GROUP_ACTIVATING &&
                                                     std::ranges::any_of(record.members, is_kept));
  return !view.has_available_majority(record.members) ||
         (observation.interval_epoch == record.interval_epoch && is_blocked &&
          view.get_time() - observation.interval_start_time >= delay);
}

// Returns the member without which `group` can still continue with every acknowledged write.
std::optional<NodeId> find_awaited_node(const ClusterView& view, GroupId group) {
  const auto& members = view.get_map().get_group(group).members;
  if (!view.has_available_majority(members) || count_damaged_members(view, group) != 0) return {};
  const auto absent =
      std::ranges::find_if(members, [&](Member member) { return !view.is_available(member); });
  return absent == members.end() ? std::nullopt : std::optional(absent->node);
}

bool is_lost(const ClusterView& view, GroupId group, Duration delay) {
  const auto is_available = [&](Member member) { return view.is_available(member); };
  return lacks_peering_quorum(view, group, delay) &&
         (!std::ranges::all_of(view.get_map().get_group(group).members, is_available) ||
          count_damaged_members(view, group) >= 2);
}

// S20j: a node does not list the replicas that it is splitting.
Status check_local_splits(const ClusterView& view, GroupId group) {
  const ClusterMap& map = view.get_map();
  for (const NodeId id : view.get_node_ids()) {
    for (const GroupId ancestor : view.get_node(id).unlisted_groups) {
      if (!map.get_node(id).up || !map.get_layout().is_ancestor(ancestor, group) ||
          PICKET_WEAKENED("loss_ignores_unsplit_copy")) {
        continue;
      }
      return {StatusCode::kConditionFailed,
              fmt::format("node {} is still splitting its copy of group {}, which contains group "
                          "{}: try again, or free space on that node",
                          to_number(id), to_number(ancestor), to_number(group))};
    }
  }
  return {};
}

// A log grows only in an interval that has a quorum, so a report made under a map that shows the
// group as it is now has the replica's final position.
Status check_answers(const ClusterView& view, GroupId group) {
  const ClusterMap& map = view.get_map();
  const GroupRecord& record = map.get_group(group);
  Epoch epoch = record.interval_epoch;
  for (const Member& member : record.members) {
    const NodeRecord& node = map.get_node(member.node);
    epoch = std::max({epoch, node.down_since_epoch, Epoch{to_number(node.boot_id)}});
  }
  const auto holders = list_holders(record);
  for (const NodeId id : view.get_node_ids()) {
    // Any other node may have a copy that the map does not name, as after a forced rebuild.
    const Epoch listing_epoch = view.get_node(id).idle_replicas_epoch;
    const bool has_answered =
        contains_node(holders, id)
            ? view.find_idle_replica(group, id) != nullptr && listing_epoch >= epoch
            : to_number(listing_epoch) >= to_number(map.get_node(id).boot_id);
    if (map.get_node(id).up && !has_answered) {
      return {StatusCode::kConditionFailed,
              fmt::format("node {} may hold the newest copy of group {} and has not reported it: "
                          "try again, upgrade or stop that node, or declare it lost if it is down",
                          to_number(id), to_number(group))};
    }
  }
  return {};
}

Result<Choice> choose_copy(const ClusterView& view, GroupId group) {
  if (Status status = check_local_splits(view, group); !status.ok()) return status;
  if (Status status = check_answers(view, group); !status.ok()) return status;
  const auto get_rank = [&](const Choice& choice) {
    const proto::ReplicaPosition& replica = choice.replica;
    const Version version = get_version(replica);
    return std::tuple(version != Version{} && !replica.needs_snapshot(),
                      PICKET_WEAKENED("choose_copy_without_log") ? Version{} : version,
                      -static_cast<int64_t>(replica.missing_body_count()), !replica.rolled_back(),
                      view.get_map().get_node(choice.node).in,
                      -static_cast<int64_t>(view.get_node(choice.node).groups.size()));
  };
  std::optional<Choice> best;
  for (const NodeId id : view.get_node_ids()) {
    if (!view.get_map().get_node(id).up) continue;
    Choice choice{group, id};
    if (const auto* replica = view.find_idle_replica(group, id)) choice.replica = *replica;
    if (!best || get_rank(choice) > get_rank(*best)) best = std::move(choice);
  }
  if (!best) return Status(StatusCode::kUnavailable, "no node is up");
  // A dead node stays up if no peer is left to accuse it.
  if (view.get_silence(best->node) >= 2 * view.get_report_timeout()) {
    return Status(StatusCode::kConditionFailed,
                  fmt::format("node {0} has the best copy of group {1}, but does not report: start "
                              "it, or name it and the other dead nodes in one `picket node lost`",
                              to_number(best->node), to_number(group)));
  }
  return *std::move(best);
}

Result<std::vector<Choice>> choose_copies(const ClusterView& view,
                                          const proto::GroupSelector& selector) {
  std::vector<GroupId> groups;
  if (selector.all()) {
    for (const GroupId group : view.get_map().get_group_ids()) {
      if (is_lost(view, group, kLossDelay)) groups.push_back(group);
    }
    if (groups.empty()) return Status(StatusCode::kConditionFailed, "no group is lost");
  } else {
    if (Status status = validate_group(view, selector.group()); !status.ok()) return status;
    groups.push_back(GroupId{selector.group()});
    if (!is_lost(view, groups.front(), kLossDelay)) {
      return Status(StatusCode::kConditionFailed,
                    fmt::format("group {} is not lost: a majority of its members is up, and has "
                                "not been blocked for {} s",
                                selector.group(), kLossDelay / 1s));
    }
  }
  std::vector<Choice> choices;
  for (const GroupId group : groups) {
    Result<Choice> choice = choose_copy(view, group);
    if (!choice.ok()) return choice.status();
    choices.push_back(*std::move(choice));
  }
  return choices;
}

// A failed check does not lower a copy's rank, because only its checksum may be wrong.
bool has_wrong_index(const proto::ReplicaPosition& replica) {
  return replica.needs_snapshot() || replica.has_failed_check();
}

std::string describe_choice(const ClusterView& view, const Choice& choice) {
  const Version version = get_version(choice.replica);
  std::string text =
      version == Version{}
          ? fmt::format("group {} continues empty, on node {}", to_number(choice.group),
                        to_number(choice.node))
          : fmt::format("group {} continues from the copy on node {}, which ends at version {}-{}",
                        to_number(choice.group), to_number(choice.node), to_number(version.epoch),
                        version.sequence);
  if (has_wrong_index(choice.replica)) text += " and has a wrong index";
  if (const uint64_t count = choice.replica.missing_body_count(); count != 0) {
    text += fmt::format("; it lacks {} bodies, which are lost unless another disk has them", count);
  }
  for (const Member& member : view.get_map().get_group(choice.group).members) {
    if (view.is_available(member)) continue;
    text +=
        fmt::format("; the {} disk of node {} may hold later writes",
                    view.get_map().is_retired(member) ? "lost" : "absent", to_number(member.node));
  }
  return text;
}

std::string describe_choices(const ClusterView& view, std::span<const Choice> choices) {
  std::vector<std::string> lines;
  for (const Choice& choice : choices.first(std::min(choices.size(), kMaxDescribedGroupCount))) {
    lines.push_back(describe_choice(view, choice));
  }
  if (choices.size() > lines.size()) {
    lines.push_back(fmt::format("and {} more groups", choices.size() - lines.size()));
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

void continue_from_copy(ClusterView& view, const Choice& choice) {
  PICKET_COVER("loss_accepted");
  const ClusterMap& map = view.get_map();
  const GroupRecord old = map.get_group(choice.group);
  const Member member{choice.node, map.get_node(choice.node).incarnation};
  const Epoch epoch = view.get_draft().get_next_epoch();
  GroupRecord record{
      .primary = member.node, .loss_epoch = epoch, .members = {member}, .losses = old.losses};
  // A wrong index may lack any object, so every other copy is worth keeping, however old its log.
  if (has_wrong_index(choice.replica) && !PICKET_WEAKENED("trust_log_of_wrong_index")) {
    record_loss(record, epoch, {});
  }
  record_loss(record, epoch, get_version(choice.replica));
  // In any incarnation, a node may hold bodies that the chosen copy lacks.
  for (const Member& holder : list_holders(old) | std::views::reverse) {
    if (holder.node == member.node) continue;
    add_former_member(map, {holder.node, map.get_node(holder.node).incarnation}, record);
  }
  view.get_draft().add_event("accepted a loss: " + describe_choice(view, choice));
  view.update_group(choice.group, std::move(record), /*restarts_interval=*/true);
}

// Calls visit(node, group, replica) for each kept copy.
template <class Visitor>
void visit_kept_copies(const ClusterView& view, const Visitor& visit) {
  const ClusterMap& map = view.get_map();
  for (const NodeId id : view.get_node_ids()) {
    for (const proto::ReplicaPosition& replica : view.get_draft().get_details(id).kept_copies()) {
      for (const GroupId group : map.get_layout().list_live_descendants(GroupId{replica.group()})) {
        if (exceeds_loss(map.get_group(group), get_version(replica))) visit(id, group, replica);
      }
    }
  }
}

// No group waits for a disk that is retired already.
bool is_waiting_for(const ClusterView& view, GroupId group, NodeId node) {
  const Member member{node, view.get_map().get_node(node).incarnation};
  return !view.is_active(group) &&
         contains_member(list_voters(view.get_map().get_group(group)), member);
}

// False if the members other than `lost_nodes` could continue `group`, but none has reported its
// position. The loss would then be recorded below their logs, and a lagging one would be kept.
bool has_survivor_position(const ClusterView& view, GroupId group,
                           std::span<const NodeId> lost_nodes) {
  size_t survivor_count = 0;
  for (const Member& member : view.get_map().get_group(group).members) {
    if (view.get_map().is_retired(member) || std::ranges::count(lost_nodes, member.node) != 0)
      continue;
    if (view.is_available(member) && view.find_idle_replica(group, member.node) != nullptr)
      return true;
    ++survivor_count;
  }
  return survivor_count < 2;
}

std::vector<GroupId> list_undiscarded_groups(const ClusterMap& map,
                                             const proto::GroupSelector& selector) {
  std::vector<GroupId> groups;
  for (const GroupId group : map.get_group_ids()) {
    if ((selector.all() || to_number(group) == selector.group()) &&
        !std::ranges::all_of(map.get_group(group).losses, &GroupLoss::is_discarded)) {
      groups.push_back(group);
    }
  }
  return groups;
}

// The nodes that have left a disk which may hold a copy beyond a loss of the selected groups.
std::vector<uint32_t> list_nodes_with_replaced_disks(const ClusterView& view,
                                                     const proto::GroupSelector& selector) {
  const ClusterMap& map = view.get_map();
  std::optional<Epoch> first_epoch;
  for (const GroupId group : map.get_group_ids()) {
    if (!selector.all() && to_number(group) != selector.group()) continue;
    for (const GroupLoss& loss : map.get_group(group).losses) {
      if (loss.is_discarded) continue;
      first_epoch = std::min(first_epoch.value_or(loss.version.epoch), loss.version.epoch);
    }
  }
  std::vector<uint32_t> nodes;
  if (!first_epoch || PICKET_WEAKENED("discard_ignores_replaced_disk")) return nodes;
  for (const NodeId id : view.get_node_ids()) {
    const proto::NodeDetails& details = view.get_draft().get_details(id);
    const auto is_other_disk = [&](const proto::DiskPosition& disk) {
      return disk.incarnation() != map.get_node(id).incarnation;
    };
    if (details.has_replacement_epoch()
            ? Epoch{details.replacement_epoch()} > *first_epoch
            : !is_declared_lost(view, id) && std::ranges::any_of(details.disks(), is_other_disk)) {
      nodes.push_back(to_number(id));
    }
  }
  return nodes;
}

// Empty if no disk is absent that may have a copy of the selected groups.
std::string describe_absent_disks(const ClusterView& view, const proto::GroupSelector& selector) {
  std::vector<std::string> causes;
  if (const std::vector<uint32_t> nodes = list_absent_nodes(view);
      !nodes.empty() && !PICKET_WEAKENED("discard_ignores_absent_node")) {
    causes.push_back(fmt::format(
        "nodes {} may have other copies, whose fragments and chunks stay: start those nodes or "
        "declare them lost, and repeat the command",
        fmt::join(nodes, ", ")));
  }
  if (const std::vector<uint32_t> nodes = list_nodes_with_replaced_disks(view, selector);
      !nodes.empty() && !selector.are_replaced_disks_lost()) {
    causes.push_back(fmt::format(
        "the replaced disks of nodes {} may have other copies, whose fragments and chunks stay: "
        "once those disks are saved or gone for good, repeat the command with "
        "--replaced-disks-are-lost",
        fmt::join(nodes, ", ")));
  }
  return fmt::to_string(fmt::join(causes, "; "));
}

// A holder discards every mark up to the copy's version, which would include those of such a loss.
bool follows_undiscarded_loss(const GroupRecord& record, Version version) {
  return !PICKET_WEAKENED("discard_ignores_earlier_loss") &&
         std::ranges::any_of(record.losses, [&](const GroupLoss& loss) {
           return !loss.is_discarded && loss.epoch <= version.epoch;
         });
}

// The uploads from before those losses can then expire.
void discard_losses(ClusterView& view, std::span<const GroupId> groups) {
  for (const GroupId group : groups) {
    GroupRecord record = view.get_map().get_group(group);
    for (GroupLoss& loss : record.losses) loss.is_discarded = true;
    view.update_group(group, std::move(record));
  }
}

std::string format_targets(const std::set<NodeId>& nodes) {
  std::string text;
  for (const NodeId node : nodes) text += fmt::format(" node:{}", to_number(node));
  return text;
}

}  // namespace

size_t count_damaged_members(const ClusterView& view, GroupId group) {
  const auto& members = view.get_map().get_group(group).members;
  return kReplicaCount - members.size() + std::ranges::count_if(members, [&](Member member) {
           const proto::ReplicaPosition* replica = view.find_idle_replica(group, member.node);
           return view.get_map().is_retired(member) || view.has_kept_copy(group, member.node) ||
                  (replica != nullptr && replica->rolled_back());
         });
}

Status validate_lost_nodes(const ClusterView& view, std::span<const NodeId> nodes) {
  for (const NodeId id : nodes) {
    // A dead node stays up if no peer is left to accuse it.
    if (view.get_map().get_node(id).up && view.get_silence(id) < kLossDelay) {
      return {StatusCode::kConditionFailed,
              fmt::format("node {} is up, so it is not lost", to_number(id))};
    }
    for (const GroupId group : view.get_node(id).groups) {
      if (!is_waiting_for(view, group, id) || has_survivor_position(view, group, nodes)) continue;
      return {StatusCode::kConditionFailed,
              fmt::format("no other member of group {} has reported its copy: start one and try "
                          "again, or declare them lost in the same command",
                          to_number(group))};
    }
  }
  return {};
}

CommandResult declare_nodes_lost(ClusterView& view, std::span<const NodeId> nodes) {
  std::set<GroupId> waiting_groups;
  for (const NodeId id : nodes) {
    for (const GroupId group : view.get_node(id).groups) {
      if (is_waiting_for(view, group, id)) waiting_groups.insert(group);
    }
  }
  const bool has_spare_capacity = check_spare_capacity(view, nodes).ok();
  for (const NodeId id : nodes) {
    if (is_declared_lost(view, id)) continue;
    if (view.get_map().get_node(id).up) mark_node_down(view, id, "it is lost");
    retire_disk(view, id);
    view.get_draft().add_event(fmt::format("an operator declared node {} lost", to_number(id)));
    if (has_spare_capacity && view.get_map().get_node(id).in) {
      mark_node_out(view, id, proto::OUT_DOWN, "it is lost");
    }
    // Otherwise it is marked out as soon as the other nodes can take its replicas.
    view.get_node(id).transition_time -= 2 * view.get_settings().mark_out_delay;
  }
  for (const GroupId group : waiting_groups) {
    GroupRecord record = view.get_map().get_group(group);
    Version newest;
    size_t reported_count = 0;
    bool has_unreported_voter = false;
    for (const Member& member : list_voters(record)) {
      const proto::ReplicaPosition* replica = view.find_idle_replica(group, member.node);
      if (replica != nullptr && view.is_available(member) && !replica->needs_snapshot()) {
        newest = std::max(newest, get_version(*replica));
        ++reported_count;
      } else if (!view.get_map().is_retired(member)) {
        has_unreported_voter = true;
      }
    }
    record_loss(record, view.get_draft().get_next_epoch(), newest);
    record.losses.back().is_lower_bound =
        has_unreported_voter || 2 * reported_count <= kReplicaCount;
    view.update_group(group, std::move(record), /*restarts_interval=*/true);
  }
  if (!waiting_groups.empty()) record_feed_gaps(view);
  return make_message_result(fmt::format("declared {} nodes lost; {} groups were waiting for them",
                                         nodes.size(), waiting_groups.size()));
}

CommandResult preview_loss(const ClusterView& view, const proto::GroupSelector& selector) {
  const Result<std::vector<Choice>> choices = choose_copies(view, selector);
  if (!choices.ok()) return choices.status();
  return make_message_result(describe_choices(view, *choices));
}

CommandResult accept_loss(ClusterView& view, const proto::GroupSelector& selector) {
  const Result<std::vector<Choice>> choices = choose_copies(view, selector);
  if (!choices.ok()) return choices.status();
  const std::string text = describe_choices(view, *choices);
  for (const Choice& choice : *choices) continue_from_copy(view, choice);
  if (!choices->empty()) record_feed_gaps(view);
  view.request_placement(true);
  return make_message_result(text);
}

size_t count_kept_copies(const ClusterView& view, NodeId node) {
  if (view.get_draft().get_details(node).kept_copies().empty()) return 0;
  size_t count = 0;
  visit_kept_copies(view, [&](NodeId holder, GroupId, const proto::ReplicaPosition&) {
    count += holder == node ? 1 : 0;
  });
  return count;
}

CommandResult preview_discard(const ClusterView& view, const proto::GroupSelector& selector) {
  proto::AdminResult result;
  visit_kept_copies(view, [&](NodeId node, GroupId group, const proto::ReplicaPosition& replica) {
    if (!selector.all() && to_number(group) != selector.group()) return;
    proto::KeptCopy& copy = *result.add_kept_copies();
    copy.set_node(to_number(node));
    copy.set_group(to_number(group));
    copy.set_stored_group(replica.group());
    set_version(copy, get_version(replica));
  });
  result.set_kept_fragment_range_count(count_kept_fragment_ranges(view, selector));
  return result;
}

// Raising a loss's version releases this copy, and still protects a newer one on an absent disk.
Status check_replaced_disk(const ClusterView& view, NodeId node) {
  proto::GroupSelector selector;
  selector.set_all(true);
  if (is_declared_lost(view, node) ||
      std::ranges::count(list_nodes_with_replaced_disks(view, selector), to_number(node)) == 0) {
    return {};
  }
  return {StatusCode::kConditionFailed,
          fmt::format("a replaced disk of node {} may have a copy with lost writes: once that disk "
                      "is saved or gone for good, declare the node lost",
                      to_number(node))};
}

CommandResult discard_kept_copies(ClusterView& view, const proto::GroupSelector& selector) {
  std::vector<std::pair<GroupId, Version>> copies;
  const CommandResult preview = preview_discard(view, selector);
  for (const proto::KeptCopy& copy : preview->kept_copies()) {
    copies.emplace_back(GroupId{copy.group()}, get_version(copy));
  }
  for (const auto& [group, version] : copies) {
    if (Status status = check_local_splits(view, group); !status.ok()) return status;
  }
  const std::string absence = describe_absent_disks(view, selector);
  const bool has_absent_node = !absence.empty();
  std::map<GroupId, Version> last_versions;
  for (const auto& [group, version] : copies) {
    if (has_absent_node && follows_undiscarded_loss(view.get_map().get_group(group), version))
      continue;
    last_versions[group] = std::max(last_versions[group], version);
  }
  const size_t fragment_count =
      discard_kept_fragments(view, selector, last_versions, has_absent_node);
  const std::vector<GroupId> open_groups = list_undiscarded_groups(view.get_map(), selector);
  const bool awaits_node =
      has_absent_node && (!open_groups.empty() || count_kept_fragment_ranges(view, selector) != 0);
  if (copies.empty() && fragment_count == 0) {
    if (awaits_node) {
      return Status(StatusCode::kConditionFailed, "no kept copy is reported, and " + absence);
    }
    if (open_groups.empty()) {
      return Status(StatusCode::kNotFound, "no node has reported such a kept copy");
    }
  }
  if (!has_absent_node) discard_losses(view, open_groups);
  for (const auto& [group, version] : copies) {
    GroupRecord record = view.get_map().get_group(group);
    for (GroupLoss& loss : record.losses) {
      if (version.epoch >= loss.epoch || version <= loss.version) continue;
      loss.version = version;
    }
    view.update_group(group, std::move(record));
  }
  std::string text = fmt::format("discarded {} kept copies", copies.size());
  if (fragment_count != 0) text += fmt::format(" and {} ranges of kept fragments", fragment_count);
  if (const size_t kept_count = count_kept_fragment_ranges(view, selector); kept_count != 0) {
    text += fmt::format(
        "; {} ranges of fragments stay, because a newer copy may name them: repeat the command "
        "once no other disk can return",
        kept_count);
  }
  if (awaits_node) text += "; " + absence;
  if (!has_absent_node && !open_groups.empty()) {
    text += fmt::format("; abandoned uploads expire again in {} groups", open_groups.size());
  }
  view.get_draft().add_event(text);
  return make_message_result(text);
}

void add_loss_problems(const ClusterView& view, proto::ClusterStatus& status) {
  for (const NodeId id : view.get_node_ids()) {
    const NodeObservation& node = view.get_node(id);
    if (view.get_map().get_node(id).up && !node.unsplit_groups.empty() &&
        node.disk.free_bytes() < kMaxBodyBytes) {
      status.add_problems(
          fmt::format("node {} cannot split {} replicas, and does not serve their groups: free "
                      "space on its disk",
                      to_number(id), node.unsplit_groups.size()));
      break;
    }
  }
  std::set<NodeId> awaited_nodes;
  size_t waiting_count = 0;
  size_t lost_count = 0;
  for (const GroupId group : view.get_map().get_group_ids()) {
    if (!is_lost(view, group, kAdviceDelay)) continue;
    const std::optional<NodeId> node = find_awaited_node(view, group);
    const auto is_splitting = [&](Member member) {
      return view.is_available(member) && view.has_unsplit_ancestor(group, member.node);
    };
    // Such a group lacks a running member's reply, and not the absent one's.
    if (node && (view.get_group(group).awaits_running_member ||
                 std::ranges::any_of(view.get_map().get_group(group).members, is_splitting))) {
      continue;
    }
    if (node) awaited_nodes.insert(*node);
    ++(node ? waiting_count : lost_count);
  }
  if (waiting_count != 0) {
    status.add_problems(fmt::format(
        "{} groups wait for a member that is down, because the others have rebooted: start it, or "
        "if its disk is gone for good, run `picket node lost{}`",
        waiting_count, format_targets(awaited_nodes)));
  }
  if (lost_count != 0) {
    status.add_problems(fmt::format(
        "{} groups have two members that are down or damaged: bring a disk back, or if they are "
        "gone for good, start with `picket accept-loss --all --dry-run`",
        lost_count));
  }
  size_t kept_count = 0;
  std::string example;
  visit_kept_copies(view, [&](NodeId node, GroupId group, const proto::ReplicaPosition& replica) {
    if (kept_count++ != 0) return;
    example = fmt::format("group {} on node {}, up to version {}-{}", to_number(group),
                          to_number(node), replica.epoch(), replica.sequence());
  });
  if (kept_count != 0) {
    status.add_problems(fmt::format(
        "{} kept copies may hold writes that their groups went on without (such as {}), and their "
        "nodes hold no current replica of those groups: save any such writes with `picket "
        "read-copy DATA_DIR --all` on each such node, then run `picket discard-copies --all`. With "
        "--dry-run, that lists the copies",
        kept_count, example));
  }
}

}  // namespace picket
