#include "simulation/cluster/status_checker.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/coding_state.h"
#include "base/log.h"
#include "base/removal_trace.h"
#include "map/fragment_sets.h"
#include "map/members.h"
#include "simulation/cluster/erasure.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 500ms;

// The key names a claim of the status, and stays the same while the figures in the value change.
using Differences = std::map<std::string, std::string>;
// Of the first sample, because a backup behind a delayed link never has the newest entry.
using CommitSequences = std::map<GroupId, uint64_t>;
using Comparison = std::function<void(const proto::ClusterStatus&, Differences&)>;

void expect_equal(const std::string& claim, uint64_t reported, uint64_t actual,
                  Differences& differences) {
  if (reported != actual) differences[claim] = fmt::format("{} instead of {}", reported, actual);
}

void expect_at_most(const std::string& claim, uint64_t reported, uint64_t actual,
                    Differences& differences) {
  if (reported > actual) expect_equal(claim, reported, actual, differences);
}

bool is_responsive(const Server& server) { return server.is_running() && !server.is_paused(); }

bool has_hung_disk(const Server& server) {
  return server.get_disk().is_hung() || server.get_body_disk().is_hung();
}

bool runs_member(Cluster& cluster, Member member) {
  const NodeServer& node = cluster.get_node(member.node);
  return is_responsive(node) && node.get_node().is_booted() &&
         !cluster.get_map().is_retired(member);
}

bool is_connected_to_leader(Cluster& cluster, const Server& server) {
  const MonitorServer* leader = cluster.find_leader();
  return leader != nullptr &&
         cluster.get_network().is_reachable(leader->get_host(), server.get_host()) &&
         cluster.get_network().is_reachable(server.get_host(), leader->get_host());
}

// Counts the members that run and have every body and every entry up to `commit_sequence`.
size_t count_copies(Cluster& cluster, GroupId group, uint64_t commit_sequence) {
  return std::ranges::count_if(cluster.get_map().get_group(group).members, [&](Member member) {
    if (!runs_member(cluster, member)) return false;
    const NodeServer& node = cluster.get_node(member.node);
    const std::optional<ReplicaStatus> replica = node.find_replica(group);
    return replica && !replica->needs_snapshot &&
           replica->last_version.sequence >= commit_sequence &&
           node.get_store().get_missing_body_count(group) == 0;
  });
}

uint64_t count_missing_bodies(Cluster& cluster, const NodeServer& node) {
  const ClusterMap& map = cluster.get_map();
  const Member member{node.get_id(), map.get_node(node.get_id()).incarnation};
  uint64_t count = 0;
  for (const GroupId group : map.get_group_ids()) {
    if (contains_member(list_replicas(map.get_group(group)), member) && node.find_replica(group)) {
      count += node.get_store().get_missing_body_count(group);
    }
  }
  return count;
}

void compare_nodes(Cluster& cluster, const proto::ClusterStatus& status, Differences& differences) {
  for (const proto::NodeStatus& entry : status.nodes()) {
    const NodeServer& node = cluster.get_node(NodeId{entry.id()});
    const bool is_shown_running = entry.up() && entry.silence_s() == 0;
    if (!is_shown_running) {
      if (status.health() == "ok") differences["the health"] = node.get_name() + " is not up";
    } else if (!is_responsive(node)) {
      differences["the state of " + node.get_name()] = "up, although it does not run";
    } else if (node.get_node().is_booted()) {
      if (!has_hung_disk(node)) {
        // The report lags behind a count that is falling.
        const uint64_t count = count_missing_bodies(cluster, node);
        expect_equal(fmt::format("the {} missing bodies of {}", count, node.get_name()),
                     entry.missing_body_count(), count, differences);
      } else if (status.health() == "ok") {
        differences["the health"] = fmt::format("ok, although {} has a hung disk", node.get_name());
      }
    }
  }
}

void compare_monitors(Cluster& cluster, const proto::ClusterStatus& status,
                      Differences& differences) {
  for (const proto::MonitorStatus& entry : status.monitors()) {
    const auto monitor =
        std::ranges::find(cluster.get_monitors(), entry.id(),
                          [](const Server& other) { return other.get_endpoint().id; });
    if (!is_responsive(*monitor) && (entry.is_reachable() || status.health() == "ok")) {
      differences["the state of " + monitor->get_name()] = "reachable, although it does not run";
    }
  }
}

// The leader may know less than is true, if reports do not reach it.
void compare_groups(Cluster& cluster, const proto::ClusterStatus& status,
                    CommitSequences& commit_sequences, Differences& differences) {
  uint64_t active_count = 0;
  uint64_t complete_count = 0;
  for (const GroupId group : cluster.get_map().get_group_ids()) {
    const NodeServer& primary = cluster.get_primary(group);
    if (!is_responsive(primary) || !cluster.is_active(group)) continue;
    ++active_count;
    const uint64_t commit_sequence =
        commit_sequences.emplace(group, primary.find_replica(group)->commit_sequence).first->second;
    complete_count += count_copies(cluster, group, commit_sequence) == kReplicaCount ? 1 : 0;
  }
  const proto::GroupCounts& counts = status.groups();
  expect_equal("the groups", counts.total(), cluster.get_map().groups.size(), differences);
  expect_at_most("the active groups", counts.active(), active_count, differences);
  expect_at_most("the clean groups", counts.clean(), complete_count, differences);
  expect_at_most("the active groups that are not degraded", counts.active() - counts.degraded(),
                 complete_count, differences);
  if (status.health() == "ok") {
    expect_equal("the clean groups of the health ok", counts.clean(), counts.total(), differences);
  }
}

// Returns the differences of all monitors that have a leader's status.
Differences find_differences(Cluster& cluster, const Comparison& compare,
                             CommitSequences& commit_sequences) {
  Differences all_differences;
  for (MonitorServer& monitor : cluster.get_monitors()) {
    if (!is_responsive(monitor)) continue;
    const proto::ClusterStatus status = monitor.get_monitor().get_status();
    // Empty monitors know no cluster until their rebuild.
    if (status.is_from_map() || status.groups().total() == 0) continue;
    Differences differences;
    compare_nodes(cluster, status, differences);
    compare_monitors(cluster, status, differences);
    compare_groups(cluster, status, commit_sequences, differences);
    compare(status, differences);
    for (const auto& [claim, text] : differences) {
      all_differences[fmt::format("{} at {}", claim, monitor.get_name())] =
          fmt::format("{}; its problems are {}", text, status.problems());
    }
  }
  return all_differences;
}

// `prepare` runs before each sample.
std::vector<std::string> find_lasting_differences(Cluster& cluster,
                                                  const std::function<void()>& prepare,
                                                  const Comparison& compare) {
  std::optional<Differences> lasting;
  CommitSequences commit_sequences;
  const auto is_matching = [&] {
    prepare();
    Differences current = find_differences(cluster, compare, commit_sequences);
    if (lasting)
      std::erase_if(current, [&](auto& entry) { return !lasting->contains(entry.first); });
    lasting = std::move(current);
    return lasting->empty();
  };
  if (cluster.wait_until(is_matching, kStatusTimeout, kSampleInterval)) return {};
  return {fmt::format("the status is wrong about {}: {}", lasting->begin()->first,
                      lasting->begin()->second)};
}

// The status has other problems for full disks, and for a feed that has reached its limit.
bool is_answered(const Call& put) {
  return put.is_ok() || put.code == StatusCode::kNoSpace ||
         put.error.find("undelivered events") != std::string::npos;
}

// Keeps a put of a new key pending in each group.
class GroupProbes {
 public:
  explicit GroupProbes(Cluster& cluster) : cluster_(cluster), client_(cluster.add_client()) {}

  void start_probes() {
    const Duration now = cluster_.get_world().get_time();
    for (const GroupId group : cluster_.get_map().get_group_ids()) {
      Probe& probe = probes_.try_emplace(group, nullptr, now).first->second;
      if (probe.call != nullptr && !probe.call->is_finished()) continue;
      if (probe.call != nullptr && is_answered(*probe.call)) probe.answer_time = now;
      std::string key;
      while (key.empty() || cluster_.find_group(key) != group) {
        key = fmt::format("probe{}/key", key_count_++);
      }
      probe.call = &client_.start_put(key);
    }
  }

  void compare(const proto::ClusterStatus& status, Differences& differences) const {
    std::vector<uint32_t> silent_groups;
    uint64_t serving_count = 0;
    for (const auto& [group, probe] : probes_) {
      if (!cluster_.get_map().is_live(group)) continue;
      const Duration silence = cluster_.get_world().get_time() - probe.answer_time;
      if (silence >= kBlockedTime) silent_groups.push_back(to_number(group));
      serving_count += is_serving(probe) ? 1 : 0;
    }
    if (status.groups().blocked() < silent_groups.size()) {
      differences["the blocked groups"] = fmt::format("{}, although groups {} answer no put",
                                                      status.groups().blocked(), silent_groups);
    }
    const bool hears_every_node = std::ranges::all_of(cluster_.get_nodes(), [this](auto& node) {
      return !is_responsive(node) || is_connected_to_leader(cluster_, node);
    });
    if (hears_every_node) {
      expect_at_most("the groups that it calls blocked", status.groups().blocked(),
                     cluster_.get_map().groups.size() - serving_count, differences);
    }
  }

  // Reads some keys of the groups that answer puts.
  void read_keys() {
    constexpr size_t kMaxKeyCount = 30;
    std::vector<std::string> keys;
    std::ranges::copy_if(cluster_.get_history().get_keys(), std::back_inserter(keys),
                         [this](const std::string& key) {
                           const auto found = probes_.find(cluster_.find_group(key));
                           return found != probes_.end() && is_serving(found->second);
                         });
    keys.resize(std::min(keys.size(), kMaxKeyCount));
    for (const std::string& key : keys) {
      if (!failed_key_ && has_failed(client_.get(key))) failed_key_ = key;
    }
  }

  void repeat_failed_read() {
    if (failed_key_ && !has_failed(client_.get(*failed_key_))) failed_key_.reset();
  }

  void compare_reads(const proto::ClusterStatus& status, Differences& differences) const {
    const proto::ErasureStatus& erasure = status.erasure();
    if (failed_key_ && status.groups().blocked() == 0 &&
        status.recovery().missing_body_count() == 0 &&
        erasure.undecodable_count() + erasure.endangered_group_count() == 0) {
      differences["the unreadable objects"] =
          fmt::format("none, although gets of {:?} fail", *failed_key_);
    }
  }

  static constexpr Duration kBlockedTime = 10s;

 private:
  struct Probe {
    const Call* call = nullptr;
    Duration answer_time{};
  };

  [[nodiscard]] bool is_serving(const Probe& probe) const {
    return cluster_.get_world().get_time() - probe.answer_time < 2 * kSampleInterval;
  }
  static bool has_failed(const Call& get) {
    return !get.is_ok() && get.code != StatusCode::kNotFound;
  }

  Cluster& cluster_;
  SimulatedClient& client_;
  std::map<GroupId, Probe> probes_;
  size_t key_count_ = 0;
  std::optional<std::string> failed_key_;
};

// What the rows of the replicas add up to.
struct RowCounts {
  std::map<NodeId, uint64_t> object_counts;
  uint64_t coded_count = 0;
  uint64_t coded_bytes = 0;
};

// Returns nothing if a row cannot be read.
std::optional<RowCounts> count_rows(Cluster& cluster) {
  RowCounts counts;
  for (NodeServer& node : cluster.get_nodes()) {
    if (!is_responsive(node)) continue;
    uint64_t& object_count = counts.object_counts[node.get_id()];
    for (const ReplicaStatus& replica : node.get_node().get_replica_statuses()) {
      const auto rows = read_rows(cluster, node, replica.group);
      if (!rows.ok()) return std::nullopt;
      for (const proto::ObjectRecord& row : *rows) {
        object_count += is_trace_key(row.key()) ? 0 : 1;
        if (!replica.is_active_primary || !is_coded(row)) continue;
        ++counts.coded_count;
        counts.coded_bytes += row.size();
      }
    }
  }
  return counts;
}

uint64_t count_objects(const RowCounts& counts) {
  uint64_t total = 0;
  for (const auto& [node, count] : counts.object_counts) total += count;
  return total;
}

void compare_row_counts(const RowCounts& counts, const proto::ClusterStatus& status,
                        Differences& differences) {
  for (const proto::NodeStatus& node : status.nodes()) {
    const auto found = counts.object_counts.find(NodeId{node.id()});
    if (found == counts.object_counts.end()) continue;
    expect_equal(fmt::format("whether node {} is up", node.id()),
                 node.up() && node.silence_s() == 0, true, differences);
    expect_equal(fmt::format("the objects of node {}", node.id()), node.disk().object_count(),
                 found->second, differences);
  }
  const proto::ErasureStatus& erasure = status.erasure();
  expect_equal("the coded bodies", erasure.coded_count(), counts.coded_count, differences);
  expect_equal("the coded bytes", erasure.coded_bytes(), counts.coded_bytes, differences);
  expect_equal("the bytes to repair", erasure.repair_bytes(), 0, differences);
  expect_equal("the clean groups after the repair", status.groups().clean(),
               status.groups().total(), differences);
  expect_equal("the bodies that remain to be copied",
               static_cast<uint64_t>(status.recovery().remaining_body_count()), 0, differences);
}

}  // namespace

std::vector<std::string> check_status_during_faults(Cluster& cluster) {
  log(LogLevel::kInfo, "*** the faults stay in place for a comparison of the status");
  const auto compare_nothing = [](const proto::ClusterStatus&, Differences&) {};
  // Random loss can fail every probe of a group that serves.
  cluster.get_network().conditions = {};
  for (const Host* host : cluster.get_hosts()) cluster.get_network().set_link_conditions(*host, {});
  cluster.get_world().run_for(5s);
  // A write can reveal what an idle cluster hides, so the status is first compared without any.
  std::vector<std::string> violations = find_lasting_differences(cluster, [] {}, compare_nothing);
  if (!violations.empty()) return violations;
  GroupProbes probes(cluster);
  for (Duration time{}; time <= GroupProbes::kBlockedTime; time += kSampleInterval) {
    probes.start_probes();
    cluster.get_world().run_for(kSampleInterval);
  }
  violations = find_lasting_differences(
      cluster, [&] { probes.start_probes(); }, std::bind_front(&GroupProbes::compare, &probes));
  if (!violations.empty()) return violations;
  probes.read_keys();
  return find_lasting_differences(
      cluster, [&] { probes.repeat_failed_read(); },
      std::bind_front(&GroupProbes::compare_reads, &probes));
}

std::vector<std::string> check_converged_status(Cluster& cluster) {
  // Reclaimers may still delete chunks, and sets may still move in turn to balance the holders. The
  // status gets its full time after the last such change, which must come within five minutes.
  const Duration deadline = cluster.get_world().get_time() + 5min;
  while (true) {
    const std::optional<RowCounts> initial_counts = count_rows(cluster);
    const Epoch initial_epoch = cluster.get_map().epoch;
    std::optional<RowCounts> counts;
    std::vector<std::string> violations = find_lasting_differences(
        cluster, [&] { counts = count_rows(cluster); },
        [&](const proto::ClusterStatus& status, Differences& differences) {
          if (counts) compare_row_counts(*counts, status, differences);
        });
    const auto has_moved = [&](const SetRecord& set) { return set.epoch > initial_epoch; };
    const bool has_changed =
        std::ranges::any_of(cluster.get_map().sets, has_moved) ||
        (initial_counts && counts && count_objects(*counts) < count_objects(*initial_counts));
    if (violations.empty() || !has_changed || cluster.get_world().get_time() >= deadline)
      return violations;
  }
}

}  // namespace picket::sim
