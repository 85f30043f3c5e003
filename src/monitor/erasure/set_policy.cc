#include "monitor/erasure/set_policy.h"

#include <fmt/format.h>

#include "base/test_hooks.h"
#include "monitor/erasure/erasure_setting.h"
#include "monitor/erasure/former_holders.h"
#include "monitor/erasure/fragment_domains.h"
#include "monitor/erasure/holder_state.h"
#include "monitor/placement/node_lifecycle.h"
#include "monitor/placement/spare_capacity.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// The input of a job takes a pass over all groups, so a large cluster has fewer jobs.
constexpr Duration kMinJobInterval = 250ms;
constexpr Duration kJobIntervalPerNode = 1ms;
// A disk can fill up without a change of the map.
constexpr uint32_t kMaxSkipCount = 8;
// Each takes about 15 microseconds of the leader's loop.
constexpr uint32_t kMaxSetsPerStep = 256;
// With 6+3, a range has the bytes of almost three replicas.
constexpr uint64_t kReplicaMovesPerRangeMove = 2;

std::vector<NodeId> list_nodes(const SetRecord& record) {
  std::vector<NodeId> nodes;
  for (const Member& holder : record.holders) nodes.push_back(holder.node);
  return nodes;
}

// Kept fragments count, because only holders get their repairs.
bool has_reported_rows(const ClusterView& view, SetId set) {
  return std::ranges::any_of(
             list_set_groups(view.get_map(), set),
             [&](GroupId group) { return count_rows(get_last_coding(view, group)) != 0; }) ||
         has_kept_fragments(view, set);
}

// Whether the holder of `index` lacks fragments, and has no space for them.
bool is_too_full(const ClusterView& view, SetId set, uint32_t index, const FragmentNode& node) {
  const ClusterMap& map = view.get_map();
  if (node.free_bytes > 0) return false;
  const RangeObservation* range = view.get_fragments().find_range(
      map, map.get_set(set).holders[index].node, set, {map.erasure_code, index});
  return (range == nullptr || range->missing_count != 0) &&
         std::ranges::any_of(list_set_groups(map, set), [&](GroupId group) {
           const proto::CodingReport* report = find_current_coding(view, group);
           return report != nullptr && report->lacks_space() && count_rows(*report) != 0 &&
                  Epoch{report->set_epoch()} == map.get_set(set).epoch &&
                  !get_complete_indexes(view, group)[index];
         });
}

// Whether `former` has the space for the fragments of `set` that it lacks.
bool can_complete_range(const ClusterView& view, SetId set, const FormerHolder& former,
                        double range_bytes, const FragmentNode& node) {
  constexpr double kEstimateTolerance = 0.9;
  const RangeObservation* range =
      view.get_fragments().find_range(view.get_map(), former.member.node, set, former.table);
  const bool is_incomplete = range == nullptr || range->missing_count != 0;
  const double stored_bytes = range == nullptr ? 0 : static_cast<double>(range->stored_bytes);
  return stored_bytes + node.free_bytes >= range_bytes * (is_incomplete ? 1 : kEstimateTolerance) &&
         (node.free_bytes > 0 || !is_incomplete);
}

void store_holders(ClusterView& view, SetId set, std::span<const FragmentNode> nodes,
                   const std::vector<NodeId>& holders) {
  change_holders(view, set, holders);
  view.get_draft().edit_set(set).is_separated =
      is_separated(nodes, view.get_map().erasure_code, holders);
}

}  // namespace

void SetPolicy::update_sets() {
  if (view_.get_map().sets.empty()) return;
  if (job_ && job_->is_done) adopt_job(*std::exchange(job_, nullptr));
  if (!job_ && view_.get_time() >= next_time_) create_job();
  if (job_ && !job_->is_running && add_next_sets(*job_)) start_job();
}

void SetPolicy::create_job() {
  next_time_ = view_.get_time() +
               std::max(kMinJobInterval, kJobIntervalPerNode * std::ssize(view_.get_map().nodes));
  if (view_.get_fragments().take_other_code_report()) adopt_reported_code();
  if (settled_epoch_ == view_.get_draft().get_latest_epoch() && ++skip_count_ < kMaxSkipCount)
    return;
  skip_count_ = 0;
  // A node that has yet to report may have the fragments of a vacancy.
  if (!have_all_listed_ranges(view_)) return;
  job_ = std::make_shared<Job>();
  job_->code = view_.get_map().erasure_code;
  job_->nodes = list_fragment_nodes(view_, ReceiveSpace(view_));
  job_->start_epoch = view_.get_map().epoch;
}

// Only the rows of the map's code are repaired. Primaries convert the others back, so those should
// be the fewer.
void SetPolicy::adopt_reported_code() {
  std::map<ErasureCode, uint64_t> coded_bytes;
  size_t reported_count = 0;
  for (const GroupId group : view_.get_map().get_group_ids()) {
    reported_count += find_current_coding(view_, group) != nullptr ? 1 : 0;
    for (const auto& usage : get_last_coding(view_, group).codes()) {
      const ErasureCode used{usage.data_count(), usage.parity_count()};
      if (used.is_valid()) coded_bytes[used] += usage.coded_bytes();
    }
  }
  if (2 * reported_count < view_.get_map().groups.size()) return;
  ErasureCode code = view_.get_map().erasure_code;
  uint64_t max_bytes = coded_bytes[code];
  for (const auto& [other, bytes] : coded_bytes) {
    if (bytes > std::exchange(max_bytes, std::max(max_bytes, bytes))) code = other;
  }
  if (code == view_.get_map().erasure_code || PICKET_WEAKENED("rebuild_keeps_old_code")) return;
  PICKET_COVER("code_rediscovered");
  change_erasure_code(view_, code);
  ClusterMap& map = view_.get_draft().edit_globals();
  map.erasure_mode = ErasureMode::kOff;
  map.settings.erase(kErasureCodeKey);
  view_.get_draft().add_event(
      fmt::format("the nodes' fragments have the code {}; set erasure_code again to code more",
                  format_erasure_code(code)));
}

// Makes the changes that need no placement.
void SetPolicy::update_set(SetId set, const std::vector<FragmentNode>& nodes) {
  const ClusterMap& map = view_.get_map();
  const SetRecord& record = map.get_set(set);
  clear_former_holders(view_, set);
  if (record.holders.empty()) return;
  const std::vector<NodeId> holders = list_nodes(record);
  const auto has_other_disk = [&](Member holder) {
    return map.is_retired(holder) && map.get_node(holder.node).up;
  };
  if (map.erasure_mode != ErasureMode::kCoding && !has_reported_rows(view_, set) &&
      has_completed_rounds(view_, set)) {
    PICKET_COVER("set_lost_its_holders");
    store_holders(view_, set, nodes, {});
  } else if (std::ranges::any_of(record.holders, has_other_disk)) {
    store_holders(view_, set, nodes, holders);
  } else if (record.is_separated != is_separated(nodes, map.erasure_code, holders)) {
    view_.get_draft().edit_set(set).is_separated = !record.is_separated;
  }
}

// Also adds the set's running moves to `nodes`.
SetPlacement SetPolicy::describe_set(SetId set, std::vector<FragmentNode>& nodes) const {
  const ClusterMap& map = view_.get_map();
  const SetRecord& record = map.get_set(set);
  SetPlacement placement{.holders = list_nodes(record),
                         .size = map.get_set_layout().get_size(set),
                         .range_bytes = estimate_range_bytes(view_, set)};
  placement.has_fragments = record.holders.empty() && has_reported_rows(view_, set);
  placement.needs_holders = placement.has_fragments || map.erasure_mode == ErasureMode::kCoding;
  for (uint32_t index = 0; index < record.holders.size(); ++index) {
    const NodeId id = record.holders[index].node;
    const bool is_lost = nodes[to_number(id)].weight == 0 || is_declared_lost(view_, id);
    if (map.get_node(id).up ? is_too_full(view_, set, index, nodes[to_number(id)]) : is_lost) {
      placement.lost_indexes |= 1U << index;
    }
  }
  for (const FormerHolder& former : record.former_holders) {
    if (former.table.code != map.erasure_code || !is_source(view_, set, former)) continue;
    placement.mobility = SetMobility::kMoving;
    placement.reusable_nodes.resize(map.erasure_code.count_fragments(), kNoNode);
    if (can_complete_range(view_, set, former, placement.range_bytes,
                           nodes[to_number(former.member.node)])) {
      placement.reusable_nodes[former.table.index] = former.member.node;
    }
    if (record.holders.empty()) continue;
    ++nodes[to_number(former.member.node)].move_count;
    ++nodes[to_number(placement.holders[former.table.index])].move_count;
  }
  if (placement.mobility == SetMobility::kComplete && !has_completed_rounds(view_, set)) {
    placement.mobility = SetMobility::kIncomplete;
  }
  return placement;
}

bool SetPolicy::add_next_sets(Job& job) {
  const ClusterMap& map = view_.get_map();
  job.nodes.resize(map.nodes.size());
  const uint32_t end_id = map.get_set_layout().get_end_id();
  for (uint32_t count = 0; job.next_id < end_id && count < kMaxSetsPerStep; ++job.next_id) {
    const SetId set{job.next_id};
    if (!map.is_live(set)) continue;
    ++count;
    update_set(set, job.nodes);
    job.ids.push_back(set);
    job.epochs.push_back(map.get_set(set).epoch);
    const SetPlacement& placement = job.sets.emplace_back(describe_set(set, job.nodes));
    job.is_settled &= placement.mobility == SetMobility::kComplete &&
                      map.get_set(set).former_holders.empty() &&
                      placement.holders.empty() != (map.erasure_mode == ErasureMode::kCoding);
  }
  return job.next_id == end_id;
}

void SetPolicy::start_job() {
  const std::shared_ptr<Job> job = job_;
  job->is_running = true;
  for (size_t position = 0; position < job->ids.size(); ++position) {
    // The set has split since it was added, and its halves are in the input too.
    if (!view_.get_map().is_live(job->ids[position]))
      job->sets[position] = {.needs_holders = false};
  }
  const double max_range_bytes =
      std::ranges::max(job->sets | std::views::transform(&SetPlacement::range_bytes));
  for (const FragmentNode& node : job->nodes) {
    job->is_settled &= node.weight == 0 || (node.can_receive && node.free_bytes >= max_range_bytes);
  }
  settled_epoch_ = job->is_settled ? std::optional(job->start_epoch) : std::nullopt;
  const auto max_move_count = static_cast<uint32_t>(
      (view_.get_settings().max_moves_per_node + kReplicaMovesPerRangeMove - 1) /
      kReplicaMovesPerRangeMove);
  view_.get_runtime().run_in_background(
      Runtime::kUnorderedQueue,
      [job, max_move_count] { place_fragments(job->nodes, job->code, max_move_count, job->sets); },
      [job] { job->is_done = true; });
}

void SetPolicy::adopt_job(const Job& job) {
  const ClusterMap& map = view_.get_map();
  if (job.code != map.erasure_code) return;
  std::optional<FragmentDomains> domains;
  for (size_t position = 0; position < job.ids.size(); ++position) {
    const SetId set = job.ids[position];
    const std::vector<NodeId>& holders = job.sets[position].holders;
    if (!map.is_live(set) || map.get_set(set).epoch != job.epochs[position]) continue;
    const std::vector<NodeId> old_holders = list_nodes(map.get_set(set));
    if (holders == old_holders || (map.recovery_paused && !old_holders.empty())) continue;
    settled_epoch_.reset();
    if (!domains) domains.emplace(view_);
    const auto can_hold = [&](NodeId id) {
      const FragmentNode& node = domains->nodes[to_number(id)];
      return (node.can_receive && node.weight > 0) || std::ranges::count(old_holders, id) != 0;
    };
    if (std::ranges::all_of(holders, can_hold)) store_holders(view_, set, domains->nodes, holders);
  }
}

}  // namespace picket
