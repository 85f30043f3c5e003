#include "monitor/erasure/erasure_reporter.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/numbers.h"
#include "base/test_hooks.h"
#include "map/set_codec.h"
#include "monitor/erasure/former_holders.h"
#include "monitor/erasure/fragment_domains.h"
#include "monitor/erasure/holder_state.h"

namespace picket {
namespace {

constexpr double kRepairWindowS = 5;
constexpr double kMaxReadWindowS = 300;
constexpr ErasureCode kDefaultCode{6, 3};
// Each further fragment of a read costs a lookup in its holder's index, and the read itself.
constexpr double kDiskReadsPerFragment = 2;

void update_rate(double& rate, uint64_t& sampled, uint64_t total, double elapsed_s,
                 double window_s) {
  const double current = static_cast<double>(total - std::exchange(sampled, total)) / elapsed_s;
  rate += std::min(elapsed_s / window_s, 1.0) * (current - rate);
  if (current == 0 && rate < 0.01) rate = 0;
}

// The groups in one state, and the first of them.
struct GroupTally {
  uint32_t count = 0;
  GroupId example{};

  void add_group(GroupId group) {
    if (count++ == 0) example = group;
  }
};

struct GroupTallies {
  GroupTally degraded;
  GroupTally endangered;
  GroupTally undecodable;
  GroupTally unreported;
  GroupTally full;
  uint32_t moving_set_count = 0;
  uint32_t unplaced_set_count = 0;
  uint32_t stranded_set_count = 0;
};

// The indexes that have a complete former holder.
IndexSet get_source_indexes(const ClusterView& view, SetId set) {
  IndexSet indexes;
  for (const FormerHolder& former : view.get_map().get_set(set).former_holders) {
    const RangeObservation* range =
        view.get_fragments().find_range(view.get_map(), former.member.node, set, former.table);
    if (former.table.code == view.get_map().erasure_code && is_source(view, set, former) &&
        (range == nullptr || range->missing_count == 0 ||
         PICKET_WEAKENED("count_incomplete_former_holder"))) {
      indexes.set(former.table.index);
    }
  }
  return indexes;
}

// A holder that has gone down or booted since the report is taken to lack all of its fragments.
void add_missing_fragments(const ClusterView& view, GroupId group, IndexSet complete_indexes,
                           IndexSet source_indexes, proto::ErasureStatus& erasure,
                           GroupTallies& tallies) {
  const ErasureCode code = view.get_map().erasure_code;
  const proto::CodingReport& report = get_last_coding(view, group);
  const size_t incomplete_count = code.count_fragments() - complete_indexes.count();
  const size_t outdated_count =
      incomplete_count -
      std::min<size_t>(incomplete_count, std::ranges::count(report.holder_boot_ids(), 0));
  const uint64_t count = report.missing_fragment_count() + outdated_count * report.coded_count();
  erasure.set_repair_bytes(erasure.repair_bytes() + report.missing_fragment_bytes() +
                           outdated_count * report.coded_bytes() / code.data_count);
  const size_t supplied_count = (complete_indexes | source_indexes).count();
  if (supplied_count == code.count_fragments()) {
    erasure.set_moving_fragment_count(erasure.moving_fragment_count() + count);
    return;
  }
  erasure.set_missing_fragment_count(erasure.missing_fragment_count() + count);
  tallies.degraded.add_group(group);
  if (supplied_count <= code.data_count && report.coded_count() != 0) {
    tallies.endangered.add_group(group);
  }
}

// Whether fewer than k indexes have a holder or a former holder that is up.
bool lacks_running_holders(const ClusterView& view, const SetRecord& set) {
  const ErasureCode code = view.get_map().erasure_code;
  IndexSet indexes;
  for (size_t index = 0; index < set.holders.size(); ++index) {
    // A node that is up on another disk is about to be the holder again.
    indexes[index] = view.get_map().get_node(set.holders[index].node).up;
  }
  for (const FormerHolder& former : set.former_holders) {
    if (former.table.code == code && view.is_available(former.member)) {
      indexes.set(former.table.index);
    }
  }
  return !set.holders.empty() && indexes.count() < code.data_count;
}

// A primary counts only the bodies that it has tried to repair, for a holder that is up.
uint64_t count_undecodable_bodies(const ClusterView& view, const SetRecord& set,
                                  const proto::CodingReport& report) {
  const uint64_t coded_count = subtract_saturating(report.coded_count(), report.other_code_count());
  return coded_count > report.unavailable_count() && lacks_running_holders(view, set)
             ? coded_count
             : report.unavailable_count();
}

void add_group(const ClusterView& view, GroupId group, const SetRecord& set,
               IndexSet source_indexes, proto::ErasureStatus& erasure, GroupTallies& tallies) {
  const proto::CodingReport& report = get_last_coding(view, group);
  erasure.set_coded_count(erasure.coded_count() + report.coded_count());
  erasure.set_coded_bytes(erasure.coded_bytes() + report.coded_bytes());
  const uint64_t undecodable_count = count_undecodable_bodies(view, set, report);
  erasure.set_undecodable_count(erasure.undecodable_count() + undecodable_count);
  uint64_t backlog_bytes = report.pending_bytes();
  if (view.get_map().erasure_mode == ErasureMode::kCoding) backlog_bytes += report.backlog_bytes();
  if (view.get_map().erasure_mode == ErasureMode::kReplicas) backlog_bytes += report.coded_bytes();
  erasure.set_backlog_bytes(erasure.backlog_bytes() + backlog_bytes);
  if (undecodable_count != 0) tallies.undecodable.add_group(group);
  if (report.lacks_space()) tallies.full.add_group(group);
  if (has_all_fragments(view, group)) return;
  if (find_current_coding(view, group) == nullptr || Epoch{report.set_epoch()} != set.epoch) {
    tallies.unreported.add_group(group);
    if (count_rows(report) == 0 ||
        std::cmp_not_equal(report.holder_boot_ids_size(), set.holders.size()))
      return;
  }
  add_missing_fragments(view, group, match_holder_boots(view, set, report), source_indexes, erasure,
                        tallies);
}

GroupTallies add_sets(const ClusterView& view, proto::ErasureStatus& erasure) {
  const ClusterMap& map = view.get_map();
  GroupTallies tallies;
  uint32_t unseparated_count = 0;
  for (const SetId set : map.get_set_ids()) {
    const SetRecord& record = map.get_set(set);
    const IndexSet source_indexes = get_source_indexes(view, set);
    for (const GroupId group : list_set_groups(map, set)) {
      add_group(view, group, record, source_indexes, erasure, tallies);
    }
    const auto is_out = [&](Member holder) { return !map.get_node(holder.node).in; };
    if (record.holders.empty()) {
      tallies.unplaced_set_count += map.erasure_mode == ErasureMode::kCoding ? 1 : 0;
    } else if (source_indexes.any()) {
      ++tallies.moving_set_count;
    } else if (std::ranges::any_of(record.holders, is_out)) {
      ++tallies.stranded_set_count;
    }
    unseparated_count += !record.holders.empty() && !record.is_separated ? 1 : 0;
  }
  const ErasureCode code = map.erasure_code;
  const uint64_t replica_bytes = kReplicaCount * erasure.coded_bytes();
  erasure.set_saved_bytes(
      replica_bytes -
      std::min(replica_bytes, erasure.coded_bytes() * code.count_fragments() / code.data_count));
  erasure.set_set_count(map.sets.size());
  erasure.set_unseparated_set_count(unseparated_count);
  erasure.set_degraded_group_count(tallies.degraded.count);
  erasure.set_endangered_group_count(tallies.endangered.count);
  erasure.set_unreported_group_count(tallies.unreported.count);
  return tallies;
}

void add_group_problems(const ClusterView& view, const GroupTallies& tallies,
                        proto::ClusterStatus& status) {
  const auto add_problem = [&](const GroupTally& tally, const std::string& state) {
    if (tally.count == 0) return;
    const std::string cause = explain_fragments(view, tally.example);
    status.add_problems(fmt::format("{} of {} groups {}, such as group {}{}{}", tally.count,
                                    view.get_map().groups.size(), state, to_number(tally.example),
                                    cause.empty() ? "" : ": ", cause));
  };
  add_problem(tallies.undecodable,
              fmt::format("have {} coded bodies with too few fragments to be read (bring their "
                          "holders back, or list the objects with `picket check-chunks`)",
                          status.erasure().undecodable_count()));
  add_problem(tallies.endangered,
              "have no complete fragment holder to spare, or too few for a read");
  add_problem(tallies.degraded,
              fmt::format("lack {} fragments", status.erasure().missing_fragment_count()));
  add_problem(tallies.unreported, "have not checked their fragments yet");
  add_problem(tallies.full, "lack the space to code, repair or convert bodies");
}

void add_set_problems(const ClusterView& view, const GroupTallies& tallies,
                      proto::ClusterStatus& status) {
  const ClusterMap& map = view.get_map();
  const auto add_problem = [&](uint32_t count, std::string_view state, bool explains_code) {
    if (count == 0) return;
    const Status cause =
        explains_code ? FragmentDomains(view).check_code(map.erasure_code) : Status();
    status.add_problems(fmt::format("{} of {} fragment sets {}{}{}", count, map.sets.size(), state,
                                    cause.ok() ? "" : ": ", cause.message()));
  };
  add_problem(tallies.moving_set_count, "are moving to other nodes", false);
  add_problem(tallies.unplaced_set_count, "have no holders yet, so they code nothing", true);
  add_problem(tallies.stranded_set_count, "have a holder that is out and not yet replaced", true);
  add_problem(status.erasure().unseparated_set_count(),
              "have too many holders in one rack or zone, so they code nothing", true);
  size_t node_count = 0;
  for (const NodeId id : view.get_fragments().get_holders() | std::views::keys) {
    node_count += count_kept_fragment_groups(view, id) != 0 ? 1 : 0;
  }
  if (node_count == 0) return;
  status.add_problems(fmt::format(
      "{} nodes keep fragments of bodies that a kept copy may name: save the writes with `picket "
      "read-copy`, and once no other disk can return, run `picket discard-copies --all`",
      node_count));
}

bool keeps_running(const ClusterView& view, NodeId node, std::span<const NodeId> stopped_nodes) {
  return view.get_map().get_node(node).up && !std::ranges::binary_search(stopped_nodes, node) &&
         view.has_recent_report(node) && !view.has_hung_disk(node);
}

// E5: the indexes of the map's code whose kept fragments stay available without `nodes`. A holder
// that is being repaired has only some of them.
size_t count_remaining_kept_indexes(const ClusterView& view, GroupId group,
                                    std::span<const NodeId> nodes) {
  const auto get_indexes = [&](bool expects_holder) {
    return get_kept_indexes(view, group, [&](Member member, bool is_holder) {
      return is_holder == expects_holder && keeps_running(view, member.node, nodes);
    });
  };
  return ((get_indexes(true) & get_complete_indexes(view, group)) | get_indexes(false)).count();
}

std::string explain_kept_fragment_stop(const ClusterView& view, GroupId group,
                                       std::span<const NodeId> nodes, size_t required_count) {
  const auto keeps_fragments = [&](NodeId node) {
    const HolderObservation* holder = view.get_fragments().find_holder(node);
    return holder != nullptr && view.get_map().get_node(node).up &&
           holder->kept_bases.contains(group) && !holder->discarded_bases.contains(group);
  };
  if (view.get_map().get_group(group).losses.empty() ||
      std::ranges::none_of(nodes, keeps_fragments) ||
      PICKET_WEAKENED("stop_ignores_kept_fragments")) {
    return {};
  }
  // Without any index, the fragments have another code than the map's.
  const size_t remaining_count =
      get_kept_indexes(view, group, [](Member, bool) { return true; }).any()
          ? count_remaining_kept_indexes(view, group, nodes)
          : std::ranges::count_if(
                view.get_fragments().get_holders() | std::views::keys, [&](NodeId node) {
                  return keeps_fragments(node) && keeps_running(view, node, nodes);
                });
  if (remaining_count >= required_count) return {};
  return fmt::format(
      "would have {} holders of the fragments that it keeps after a loss, and needs {}: save the "
      "writes with `picket read-copy`, and run `picket discard-copies`",
      remaining_count, required_count);
}

}  // namespace

void ErasureReporter::sample_progress(double elapsed_s) {
  const FragmentTotals& totals = view_.get_fragments().get_totals();
  const bool has_reads = totals.eligible_read_count + totals.coded_read_count != 0;
  read_window_s_ = has_reads ? std::min(read_window_s_ + elapsed_s, kMaxReadWindowS) : 0;
  update_rate(repaired_bytes_per_s_, sampled_totals_.repaired_bytes, totals.repaired_bytes,
              elapsed_s, repaired_bytes_per_s_ == 0 ? elapsed_s : kRepairWindowS);
  update_rate(eligible_reads_per_s_, sampled_totals_.eligible_read_count,
              totals.eligible_read_count, elapsed_s, std::max(read_window_s_, elapsed_s));
  update_rate(coded_reads_per_s_, sampled_totals_.coded_read_count, totals.coded_read_count,
              elapsed_s, std::max(read_window_s_, elapsed_s));
}

void ErasureReporter::add_rates(proto::ErasureStatus& erasure) {
  const ClusterMap& map = view_.get_map();
  const ErasureCode code = map.sets.empty() ? kDefaultCode : map.erasure_code;
  erasure.set_repaired_bytes_per_s(repaired_bytes_per_s_);
  erasure.set_eligible_reads_per_s(eligible_reads_per_s_);
  erasure.set_coded_reads_per_s(coded_reads_per_s_);
  // The member no longer reads the body.
  erasure.set_added_disk_reads_per_s(eligible_reads_per_s_ *
                                     (kDiskReadsPerFragment * code.data_count - 1));
  proto::RecoveryStatus progress;
  progress.set_paused(map.recovery_paused);
  progress.set_remaining_body_count(static_cast<double>(erasure.repair_bytes()));
  progress.set_bodies_per_s(repaired_bytes_per_s_);
  if (const auto time_s = estimator_.estimate_remaining_s(view_.get_time(), progress)) {
    erasure.set_remaining_s(*time_s);
  }
}

void ErasureReporter::add_status(proto::ClusterStatus& status) {
  const ClusterMap& map = view_.get_map();
  if (map.sets.empty() && eligible_reads_per_s_ == 0) return;
  proto::ErasureStatus& erasure = *status.mutable_erasure();
  if (!map.sets.empty()) {
    erasure.set_mode(static_cast<proto::ErasureMode>(map.erasure_mode));
    erasure.set_data_count(map.erasure_code.data_count);
    erasure.set_parity_count(map.erasure_code.parity_count);
    const GroupTallies tallies = add_sets(view_, erasure);
    add_group_problems(view_, tallies, status);
    add_set_problems(view_, tallies, status);
    const std::vector<uint32_t> range_counts = count_held_ranges(view_);
    for (proto::NodeStatus& node : *status.mutable_nodes()) {
      node.set_fragment_range_count(range_counts[node.id()]);
      const HolderObservation* holder = view_.get_fragments().find_holder(NodeId{node.id()});
      if (holder != nullptr) node.set_fragment_bytes(holder->fragment_bytes);
    }
  }
  add_rates(erasure);
}

void add_coding_details(const ClusterView& view, GroupId group, proto::GroupDetails& details) {
  const ClusterMap& map = view.get_map();
  if (map.sets.empty()) return;
  const SetId set = find_set_id(map, group);
  encode_set_record(set, map.get_set(set), *details.mutable_set());
  if (const proto::CodingReport* report = find_current_coding(view, group)) {
    *details.mutable_report()->mutable_coding() = *report;
  }
}

std::string explain_fragments(const ClusterView& view, GroupId group) {
  if (has_all_fragments(view, group)) return {};
  const SetRecord& set = *find_set(view.get_map(), group);
  const proto::CodingReport* report = find_current_coding(view, group);
  if (report == nullptr || Epoch{report->set_epoch()} != set.epoch) {
    return "its primary has not reported on its fragments";
  }
  if (report->other_code_count() != 0) {
    return fmt::format(
        "{} bodies have another code than the map's, and are not repaired until they are "
        "converted back",
        report->other_code_count());
  }
  if (set.holders.empty()) return "its fragments have no holders yet";
  const IndexSet complete_indexes = get_complete_indexes(view, group);
  std::vector<std::string> causes;
  for (size_t index = 0; index < set.holders.size(); ++index) {
    if (complete_indexes[index]) continue;
    causes.push_back(
        fmt::format("holder node {} {}", to_number(set.holders[index].node),
                    view.is_available(set.holders[index]) ? "is incomplete" : "is down"));
  }
  if (report->unavailable_count() != 0) {
    causes.push_back(fmt::format("{} bodies cannot be decoded", report->unavailable_count()));
  }
  return fmt::to_string(fmt::join(causes, "; "));
}

std::string explain_holder_stop(const ClusterView& view, GroupId group,
                                std::span<const NodeId> nodes, bool is_whole_zone) {
  const SetRecord* set = find_set(view.get_map(), group);
  if (set == nullptr || PICKET_WEAKENED("stop_ignores_holders")) return {};
  const size_t required_count = view.get_map().erasure_code.data_count + (is_whole_zone ? 0 : 1);
  if (std::string reason = explain_kept_fragment_stop(view, group, nodes, required_count);
      !reason.empty()) {
    return reason;
  }
  const auto is_stopped = [&](Member member) {
    return std::ranges::binary_search(nodes, member.node) && view.is_available(member);
  };
  if ((std::ranges::none_of(set->holders, is_stopped) &&
       std::ranges::none_of(set->former_holders, is_stopped, &FormerHolder::member)) ||
      !may_have_fragments(view, group)) {
    return {};
  }
  const IndexSet complete_indexes = get_complete_indexes(view, group);
  size_t remaining_count = 0;
  for (size_t index = 0; index < set->holders.size(); ++index) {
    if (complete_indexes[index] && keeps_running(view, set->holders[index].node, nodes)) {
      ++remaining_count;
    }
  }
  if (remaining_count >= required_count) return {};
  const std::string cause = explain_fragments(view, group);
  return fmt::format("would keep {} complete fragment holders, and needs {}{}{}", remaining_count,
                     required_count, cause.empty() ? "" : ": ", cause);
}

}  // namespace picket
