#include "node/local_splitter.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "base/test_hooks.h"
#include "map/members.h"

namespace picket {
namespace {

// Each one adds a copy of its rows to the index, and they share their checkpoints.
constexpr size_t kMaxRunningSplitCount = 4;

// Removes the entries that waited for space, which the store has discarded. This replica has
// acknowledged none of them.
void remove_discarded_entries(RecoveredGroup& state, const std::vector<Version>& stored_versions) {
  while (state.log.size() > state.applied_count &&
         std::ranges::count(stored_versions, get_version(state.log.back().entry.object())) == 0) {
    PICKET_COVER("split_discarded_entry");
    state.log.pop_back();
  }
  state.commit_sequence = std::min(state.commit_sequence, state.base.sequence() + state.log.size());
}

}  // namespace

void LocalSplitter::add_replica(StoppedReplica replica) {
  const GroupId id = replica.state.group;
  replica.stop_time = context_.runtime.get_time();
  replicas_[id] = std::move(replica);
  if (prepared_group_ != id) return;
  prepared_group_.reset();
  running_groups_.insert(id);
  start_split(replicas_.at(id));
}

// Primaries go first, then the other voters, and last the copies that nobody waits for.
int LocalSplitter::get_priority(GroupId group) const {
  int priority = 0;
  for (const GroupId id : context_.map.get_layout().list_live_descendants(group)) {
    const GroupRecord& record = context_.map.get_group(id);
    if (record.primary == context_.self.node) return 2;
    if (contains_node(list_voters(record), context_.self.node)) priority = 1;
  }
  return priority;
}

void LocalSplitter::start_splits() {
  while (running_groups_.size() < std::min(replicas_.size(), kMaxRunningSplitCount)) {
    // A child goes before an older group of the same priority, so its descendants start sooner.
    std::pair<int, GroupId> best{-1, {}};
    for (const auto& [id, replica] : replicas_) {
      if (!running_groups_.contains(id)) best = std::max(best, {get_priority(id), id});
    }
    running_groups_.insert(best.second);
    start_split(replicas_.at(best.second));
  }
}

void LocalSplitter::start_split(const StoppedReplica& replica) {
  const GroupId id = replica.state.group;
  // After a crash, the disk holds the parent or both children.
  for (const GroupId child : context_.map.get_layout().get_children(id)) {
    marker_.set_verified(child, replica.trust == InitialTrust::kVerified);
  }
  context_.store.split_group(id, replica.state.requests,
                             [this, id](const SplitResult& result) { finish_split(id, result); });
}

void LocalSplitter::finish_split(GroupId group, const SplitResult& result) {
  if (has_shut_down_) return;
  ++split_count_;
  running_groups_.erase(group);
  StoppedReplica child = std::move(replicas_.extract(group).mapped());
  log(LogLevel::kInfo, "group {} is split, {} ms after it stopped", to_number(group),
      (context_.runtime.get_time() - child.stop_time) / std::chrono::milliseconds(1));
  RecoveredGroup& state = child.state;
  remove_discarded_entries(state, result.log_versions);
  state.has_failed_check = state.has_failed_check || result.has_failed_check;
  if (PICKET_WEAKENED("split_forgets_requests")) state.requests.clear();
  if (PICKET_WEAKENED("split_forgets_rollback")) state.rolled_back = false;
  if (PICKET_WEAKENED("split_verifies_children")) child.trust = InitialTrust::kVerified;
  if (result.lacks_rows) {
    state.needs_snapshot = state.rolled_back = true;
    child.trust = InitialTrust::kUnverified;
  }

  marker_.set_verified(group, false);
  std::vector<StoppedReplica> children;
  for (const GroupId id : context_.map.get_layout().get_children(group)) {
    marker_.set_verified(id, child.trust == InitialTrust::kVerified);
    children.emplace_back(child).state.group = id;
  }
  on_split_(std::move(children));
}

std::vector<GroupId> LocalSplitter::shut_down() {
  has_shut_down_ = true;
  std::vector<GroupId> ids;
  for (const auto& [id, replica] : replicas_) {
    if (replica.trust != InitialTrust::kVerified) continue;
    const auto [lower, upper] = context_.map.get_layout().get_children(id);
    ids.insert(ids.end(), {id, lower, upper});
  }
  return ids;
}

std::optional<IndexCheck> LocalSplitter::prepare_split(std::optional<GroupId> group) {
  const std::optional<GroupId> previous = std::exchange(prepared_group_, group);
  if (previous && previous != group) context_.store.cancel_split(*previous);
  return group ? context_.store.prepare_split(*group) : std::nullopt;
}

bool LocalSplitter::has_ancestor(GroupId group) const {
  return !replicas_.empty() &&
         std::ranges::any_of(context_.map.get_layout().list_ancestors(group),
                             [this](GroupId ancestor) { return replicas_.contains(ancestor); });
}

std::vector<GroupId> LocalSplitter::list_stopped_groups() const {
  const auto ids = std::views::keys(replicas_);
  return {ids.begin(), ids.end()};
}

std::vector<GroupId> LocalSplitter::list_pending_groups() const {
  std::vector<GroupId> ids;
  for (const auto& [id, replica] : replicas_) {
    std::ranges::copy(context_.map.get_layout().list_live_descendants(id), std::back_inserter(ids));
  }
  return ids;
}

}  // namespace picket
