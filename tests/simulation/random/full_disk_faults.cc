#include "simulation/random/full_disk_faults.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/log.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr const char* kKeptKey = "full/kept";
constexpr uint64_t kAddedCapacityBytes = 3 << 20;
constexpr size_t kMaxPutCount = 3000;
// Request ids leave the journal after 35 s.
constexpr Duration kServiceTimeout = 90s;

// Repeats the call of `run_call` until it succeeds, and returns whether it did.
template <class RunCall>
bool retry_call(Cluster& cluster, const RunCall& run_call) {
  World& world = cluster.get_world();
  for (const Duration deadline = world.get_time() + kServiceTimeout; world.get_time() < deadline;
       world.run_for(1s)) {
    if (run_call().is_ok()) return true;
  }
  return false;
}

void restart_nodes(Cluster& cluster) {
  for (NodeServer& node : cluster.get_nodes()) {
    if (!node.is_running()) continue;
    node.kill();
    node.start();
  }
}

// These two return a violation, or an empty string.
std::string fill_with_puts(Cluster& cluster, SimulatedClient& client) {
  log(LogLevel::kInfo, "*** puts fill the disks");
  Random& random = cluster.get_world().get_random();
  for (NodeServer& node : cluster.get_nodes()) {
    for (SimulatedDisk* disk : {&node.get_disk(), &node.get_body_disk()}) {
      disk->conditions.capacity_bytes = disk->get_used_bytes() + kAddedCapacityBytes;
    }
  }
  const auto size = random.draw_choice<size_t>({5000, 12'000});
  std::vector<std::string> keys;
  do {
    keys.push_back(fmt::format("full/{}", keys.size()));
  } while (client.put(keys.back(), {size}).is_ok() && keys.size() < kMaxPutCount);
  if (random.draw_bool(0.5)) restart_nodes(cluster);
  if (!retry_call(cluster, [&] { return client.get(kKeptKey); })) return "no get succeeds";
  for (const std::string& key : keys) {
    if (!retry_call(cluster, [&] { return client.remove(key); })) return "no delete succeeds";
  }
  if (keys.size() > 1 && !retry_call(cluster, [&] { return client.put(keys.back(), {size}); })) {
    return "no put succeeds after the deletes";
  }
  return {};
}

std::string fill_from_another_program(Cluster& cluster, SimulatedClient& client) {
  log(LogLevel::kInfo, "*** another program fills the disks");
  Random& random = cluster.get_world().get_random();
  for (NodeServer& node : cluster.get_nodes()) {
    fill_file_system(node, random.draw_choice<uint64_t>({32 << 10, 1 << 20}));
  }
  cluster.get_world().run_for(1s);
  const auto delete_key = [&] { return client.remove("full/absent"); };
  for (uint64_t count = random.draw_integer(0, 1500); count > 0 && delete_key().is_ok();) --count;
  restart_nodes(cluster);
  if (!retry_call(cluster, [&] { return client.get(kKeptKey); })) {
    return "no get succeeds after a restart";
  }
  return retry_call(cluster, delete_key) ? "" : "no delete succeeds after a restart";
}

}  // namespace

void fill_file_system(NodeServer& node, uint64_t journal_bytes) {
  node.get_disk().conditions.is_kept_full = true;
  node.get_index().journal_capacity_bytes = journal_bytes;
}

std::vector<std::string> check_full_disk_recovery(Cluster& cluster,
                                                  const ConvergenceOptions& options) {
  SimulatedClient& client = cluster.add_client();
  if (!client.put(kKeptKey).is_ok()) return {"P5: a put failed in a converged cluster"};
  const bool is_shared = cluster.get_world().get_random().draw_bool(0.5);
  const std::string violation =
      is_shared ? fill_from_another_program(cluster, client) : fill_with_puts(cluster, client);
  if (!violation.empty()) return {"P5: on full disks, " + violation};
  return check_convergence(cluster, options);
}

}  // namespace picket::sim
