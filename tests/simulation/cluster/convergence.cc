#include "simulation/cluster/convergence.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/coding_state.h"
#include "base/log.h"
#include "base/storage_key.h"
#include "simulation/cluster/accepted_loss.h"
#include "simulation/cluster/erasure.h"
#include "simulation/cluster/store_calls.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

Status make_violation(const std::string& description) {
  return {StatusCode::kUnavailable, "P5: " + description};
}

// Acts as the service manager, which also restarts a server that a past fault stops only now.
void start_servers(Cluster& cluster, const ConvergenceOptions& options) {
  for (Server* server : cluster.get_servers()) {
    if (!options.absent_servers.contains(server->get_endpoint())) {
      server->start();
    }
  }
}

std::string describe_state(Cluster& cluster) {
  MonitorServer* leader = cluster.find_leader();
  std::string text = leader == nullptr ? "\n  no monitor leads" : "";
  if (leader != nullptr) {
    const proto::ClusterStatus status = leader->get_monitor().get_status();
    for (const std::string& problem : status.problems()) {
      text += "\n  " + problem;
    }
  }
  for (const Server* server : cluster.get_servers()) {
    if (!server->is_running()) {
      text += fmt::format("\n  {} is not running: {}", server->get_name(), server->get_error());
    }
  }
  for (const GroupId id : cluster.get_map().get_group_ids()) {
    if (leader == nullptr) break;
    const uint32_t group = to_number(id);
    proto::AdminRequest request;
    request.mutable_get_group()->set_group(group);
    const Result<proto::AdminResult> result = cluster.get_admin().run_command(request);
    if (result.ok() && !result->group().clean()) {
      text += fmt::format("\n  group {}: {}: {}", group,
                          describe_group(cluster.get_map().get_group(id)),
                          result->group().explanation());
    }
  }
  return text;
}

// Returns the replica's serialized records, after verifying their bodies.
Result<std::vector<std::string>> read_replica(Cluster& cluster, NodeServer& node, GroupId group) {
  const Result<std::vector<proto::ObjectRecord>> rows = read_rows(cluster, node, group);
  if (!rows.ok()) {
    return rows.status();
  }
  std::vector<std::string> records;
  for (const proto::ObjectRecord& record : *rows) {
    const HashRange range = cluster.get_map().get_layout().get_range(group);
    if (!range.contains(get_placement_hash(record.key()))) {
      return make_violation(fmt::format("{} has {:?} outside the range of group {}",
                                        node.get_name(), record.key(), to_number(group)));
    }
    const Result<ReadResult> read =
        call_store<ReadResult>(cluster, node, [&](Store& store, auto done) {
          store.read(group, record.key(), /*include_body=*/true, {}, done);
        });
    if (is_coded(record) && read.ok() && read->is_from_disk) {
      return make_violation(
          fmt::format("{} keeps the body of the coded {:?}", node.get_name(), record.key()));
    }
    if (record.size() > 0 && !is_coded(record) &&
        !(read.ok() && read->body && compute_checksum(read->body->view()) == record.checksum())) {
      return make_violation(fmt::format("{} lacks the body of {:?} in clean group {}",
                                        node.get_name(), record.key(), to_number(group)));
    }
    records.push_back(record.SerializeAsString());
  }
  return records;
}

// Whether every member has applied its primary's whole log, and believes that it has all bodies.
bool is_quiescent(Cluster& cluster, GroupId group) {
  const auto is_complete = [&](Member member) {
    const NodeServer& node = cluster.get_node(member.node);
    const std::optional<ReplicaStatus> replica = node.find_replica(group);
    const Version last = cluster.get_primary(group).find_replica(group)->last_version;
    return replica && replica->last_version == last && replica->applied_sequence == last.sequence &&
           node.get_store().is_missing_body_count_exact(group) &&
           node.get_store().get_missing_body_count(group) == 0;
  };
  return cluster.is_active(group) &&
         std::ranges::all_of(cluster.get_map().get_group(group).members, is_complete);
}

Status compare_replicas(Cluster& cluster, GroupId group) {
  std::optional<std::vector<std::string>> expected_records;
  const GroupRecord record = cluster.get_map().get_group(group);
  for (const Member& member : record.members) {
    const auto records = read_replica(cluster, cluster.get_node(member.node), group);
    if (!records.ok()) {
      return records.status();
    }
    if (expected_records.value_or(*records) != *records) {
      return make_violation(fmt::format("the replicas of group {} differ", to_number(group)));
    }
    expected_records = *records;
  }
  return {};
}

// A write that was delayed in the network may arrive during a comparison, which is then repeated.
Status compare_quiescent_replicas(Cluster& cluster, GroupId group) {
  const auto get_last_version = [&] {
    return cluster.get_primary(group).find_replica(group).value_or(ReplicaStatus()).last_version;
  };
  while (cluster.wait_until([&] { return is_quiescent(cluster, group); }, 30s)) {
    const Version last_version = get_last_version();
    Status status = compare_replicas(cluster, group);
    if (status.ok() || get_last_version() == last_version) {
      return status;
    }
  }
  return make_violation(fmt::format("the logs of group {} differ", to_number(group)));
}

Status read_all_keys(Cluster& cluster) {
  constexpr size_t kBatchSize = 4;  // Below any max_pending_reads.
  SimulatedClient& client = cluster.get_admin();
  std::vector<const Call*> calls{&client.start_list()};
  for (const std::string& key : cluster.get_history().get_keys()) {
    calls.push_back(&client.start_get(key));
    if (calls.size() % kBatchSize == 0) {
      std::ranges::for_each(calls, [&](const Call* call) { client.wait_for(*call); });
    }
  }
  for (const Call* call : calls) {
    if (!client.wait_for(*call).is_ok() && call->code != StatusCode::kNotFound) {
      return make_violation(describe_call(*call));
    }
  }
  return {};
}

Status wait_for_repair(Cluster& cluster, const ConvergenceOptions& options) {
  return cluster.wait_until([&] { return is_repaired(cluster, options); }, options.timeout, 100ms)
             ? Status()
             : make_violation("the cluster did not become clean" + describe_state(cluster));
}

// A node that finds its index corrupt restarts and leaves the scrub, which is then repeated. As
// `picket scrub` advises, that waits until every node is up or out.
Status run_scrub(Cluster& cluster, const ConvergenceOptions& options) {
  constexpr int kMaxAttempts = 3;
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    proto::AdminRequest request;
    request.mutable_start_scrub();
    Result<proto::AdminResult> result = cluster.get_admin().run_command(request);
    request.mutable_get_scrub();
    const auto is_finished = [&] {
      start_servers(cluster, options);
      result = cluster.get_admin().run_command(request);
      return result.ok() && result->scrub().finished();
    };
    if (!result.ok() || !cluster.wait_until(is_finished, options.timeout, 250ms)) {
      break;
    }
    const Status status = wait_for_repair(cluster, options);
    if (!status.ok() || result->scrub().skipped_node_count() == 0) {
      return status;
    }
    const auto are_nodes_up_or_out = [&] {
      start_servers(cluster, options);
      return std::ranges::all_of(cluster.get_map().nodes, [](const NodeRecord& node) {
        return node.up || !node.in || node.incarnation == 0;
      });
    };
    if (!cluster.wait_until(are_nodes_up_or_out, options.timeout, 100ms)) break;
  }
  return make_violation("no scrub covered every node " + describe_state(cluster));
}

// The command waits for a node that is gone for good, if the monitors have refused its removal.
void discard_kept_fragments(Cluster& cluster, const ConvergenceOptions& options) {
  if (discard_copies(cluster).code() != StatusCode::kConditionFailed) return;
  for (const NodeServer& node : cluster.get_nodes()) {
    if (!options.absent_servers.contains(node.get_endpoint())) continue;
    static_cast<void>(cluster.get_admin().run_command(
        make_node_command(node.get_id(), proto::NODE_DECLARE_LOST)));
  }
}

// Rounds continue after the cluster is clean, until they have coded or converted every row.
Status wait_for_coding(Cluster& cluster, const ConvergenceOptions& options) {
  Status status;
  const auto is_finished = [&] {
    start_servers(cluster, options);
    status = check_coding(cluster);
    // E5: the operator discards kept fragments only if the health asks for it, and all else is
    // right.
    if (!status.ok() && has_problem(cluster, "nodes keep fragments") &&
        check_coding(cluster, /*allows_kept=*/true).ok()) {
      discard_kept_fragments(cluster, options);
    }
    return status.ok();
  };
  if (!cluster.wait_until(is_finished, options.timeout, 500ms)) {
    return {status.code(), status.message() + describe_state(cluster)};
  }
  return wait_for_repair(cluster, options);
}

// A count that leaks, or wraps around, would make its node refuse requests for good.
Status wait_for_idle_nodes(Cluster& cluster) {
  for (const NodeServer& node : cluster.get_nodes()) {
    for (const char* name :
         {"node_pending_reads", "node_held_requests", "node_write_queue_bytes"}) {
      const auto is_zero = [&] {
        return !node.is_running() || !node.get_node().is_booted() || node.get_metric(name) == 0;
      };
      if (!cluster.wait_until(is_zero, 30s)) {
        return make_violation(
            fmt::format("{} of {} stays at {}", name, node.get_name(), node.get_metric(name)));
      }
    }
  }
  return {};
}

Status converge_cluster(Cluster& cluster, const ConvergenceOptions& options) {
  end_faults(cluster, options);
  Status status = wait_for_repair(cluster, options);
  if (status.ok() && options.scrub) {
    status = run_scrub(cluster, options);
  }
  if (status.ok() && !cluster.get_map().sets.empty()) status = wait_for_coding(cluster, options);
  for (const GroupId group : cluster.get_map().get_group_ids()) {
    if (status.ok()) status = compare_quiescent_replicas(cluster, group);
  }
  if (status.ok()) status = read_all_keys(cluster);
  return status.ok() ? wait_for_idle_nodes(cluster) : status;
}

}  // namespace

bool is_repaired(Cluster& cluster, const ConvergenceOptions& options) {
  const auto is_as_expected = [&](const Server* server) {
    return (server->is_running() && !server->is_stopping()) ||
           options.absent_servers.contains(server->get_endpoint());
  };
  const auto is_splitting = [](const NodeServer& node) {
    return node.is_running() && node.get_node().is_booted() &&
           node.get_metric("node_unsplit_replicas") != 0;
  };
  start_servers(cluster, options);
  return cluster.is_clean() && are_fragments_complete(cluster) &&
         cluster.get_map().split_count >= cluster.get_map().split_target &&
         std::ranges::none_of(cluster.get_nodes(), is_splitting) &&
         std::ranges::all_of(cluster.get_servers(), is_as_expected) &&
         std::ranges::none_of(cluster.get_clients(), &SimulatedClient::get_pending_count);
}

void end_faults(Cluster& cluster, const ConvergenceOptions& options) {
  log(LogLevel::kInfo, "*** all faults end");
  Network& network = cluster.get_network();
  network.heal();
  network.partition({options.cut_off_monitor}, options.cut_off_hosts);
  network.conditions = {};
  network.set_filter({});
  network.release_held_messages();
  for (Server* server : cluster.get_servers()) {
    for (SimulatedDisk* disk : {&server->get_disk(), &server->get_body_disk()}) {
      disk->conditions = {};
      disk->set_hung(false);
    }
    server->get_index().journal_capacity_bytes = 0;
    server->resume();
    if (server->is_running()) {
      server->get_host().get_process()->background_latency = kDefaultBackgroundLatency;
    }
  }
  for (SimulatedClient& client : cluster.get_clients()) {
    client.get_process().resume();
  }
  start_servers(cluster, options);
}

std::vector<std::string> check_convergence(Cluster& cluster, const ConvergenceOptions& options) {
  const Status status = converge_cluster(cluster, options);
  std::vector<std::string> violations = cluster.find_violations();
  if (!status.ok()) {
    violations.push_back(status.message());
  }
  return violations;
}

}  // namespace picket::sim
