// Sends arbitrary messages, from nodes and an administrator, to the leader of a small cluster. It
// must not crash, and must never propose a map that the monitors reject.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/feature_version.h"
#include "base/test_hooks.h"
#include "monitor/monitor.h"
#include "proto/envelope.pb.h"
#include "support/world.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 6;
constexpr uint32_t kGroupCount = 4;
constexpr int kMaxStepCount = 100;

uint32_t pick_node(FuzzedDataProvider& input) {
  return input.ConsumeIntegralInRange<uint32_t>(0, kNodeCount - 1);
}

void fill_boot(const ClusterMap& map, uint32_t node, uint64_t nonce, bool has_disk,
               proto::MonitorMessage& message) {
  proto::BootRequest& boot = *message.mutable_boot_request();
  boot.set_node(node);
  boot.set_nonce(nonce);
  boot.set_address("node");
  boot.set_rack(node % 4);
  boot.set_weight(1);
  boot.set_feature_version(kFeatureVersion);
  if (node >= map.nodes.size()) return;
  message.set_boot_token(to_number(map.nodes[node].boot_id));
  boot.set_cluster_id(map.cluster_id);
  boot.set_incarnation(has_disk ? map.nodes[node].incarnation : 0);
}

// Random bytes rarely name the current boots and intervals, so this report does.
void fill_report(const ClusterMap& map, uint32_t node, uint64_t sequence, FuzzedDataProvider& input,
                 proto::NodeReport& report) {
  report.set_node(node);
  report.set_boot_id(to_number(map.nodes[node].boot_id));
  report.set_report_sequence(sequence);
  report.set_feature_version(kFeatureVersion);
  report.set_map_epoch(to_number(map.epoch));
  const auto suspect_mask = input.ConsumeIntegral<uint8_t>();
  const auto lag_mask = input.ConsumeIntegral<uint8_t>();
  proto::GroupReport group;
  group.set_phase(proto::GROUP_ACTIVE);
  for (uint32_t peer = 0; peer < kNodeCount; ++peer) {
    if ((suspect_mask >> peer & 1) != 0) {
      proto::Suspect& suspect = *report.add_suspects();
      suspect.set_node(peer);
      suspect.set_boot_id(to_number(map.nodes[peer].boot_id));
    }
    proto::ReplicaReport& replica = *group.add_replicas();
    replica.set_node(peer);
    replica.set_incarnation(map.nodes[peer].incarnation);
    replica.set_boot_id(to_number(map.nodes[peer].boot_id));
    replica.set_caught_up((lag_mask >> peer & 1) == 0);
    replica.set_complete(replica.caught_up());
  }
  for (uint32_t id = 0; id < map.groups.size(); ++id) {
    group.set_group(id);
    group.set_interval_epoch(to_number(map.groups[id].interval_epoch));
    *report.add_groups() = group;
  }
}

void run_step(Monitor& monitor, int step, FuzzedDataProvider& input) {
  proto::Envelope envelope;
  proto::MonitorMessage& message = *envelope.mutable_monitor();
  const uint32_t node = pick_node(input);
  Endpoint sender{Role::kNode, node};
  const auto kind = input.ConsumeIntegralInRange(0, 7);
  if (kind == 0) {
    fill_boot(monitor.get_map(), node, step + 1, input.ConsumeBool(), message);
  } else if (kind <= 2) {
    sender = {Role::kClient, 1, true};
    message.mutable_command_request()->set_command_id(step);
    proto::AdminRequest& request = *message.mutable_command_request()->mutable_request();
    if (kind == 1) {
      request.mutable_accept_loss()->set_group(node);
    } else {
      request.mutable_change_nodes()->mutable_selector()->add_nodes(node);
      request.mutable_change_nodes()->set_action(
          static_cast<proto::NodeAction>(input.ConsumeIntegralInRange(0, 9)));
    }
  } else {
    fill_report(monitor.get_map(), node, step + 1, input, *message.mutable_node_report());
  }
  if (input.ConsumeIntegralInRange(0, 3) == 3) {
    static_cast<void>(message.MergeFromString(input.ConsumeRandomLengthString(64)));
  }
  monitor.on_message(sender, envelope, {});
}

}  // namespace
}  // namespace picket

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace picket;
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  MonitorSettings settings;
  settings.group_count = kGroupCount;
  settings.initial_node_count = kNodeCount;
  settings.start_grace = settings.flap_backoff = 0s;
  settings.mark_out_delay = 1s;
  sim::World world(1);
  sim::Host& host = world.add_host("monitor");
  sim::Process& process = host.start_process({Role::kMonitor, 0});
  Monitor& monitor =
      process.adopt(*Monitor::start(process, host.get_disk(), settings, {0, {"monitor"}, true}));
  PICKET_CHECK(world.run_until([&] { return monitor.is_leader(); }, 10s));
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    proto::Envelope envelope;
    fill_boot({}, node, 0, false, *envelope.mutable_monitor());
    monitor.on_message({Role::kNode, node}, envelope, {});
  }
  PICKET_CHECK(world.run_until([&] { return !monitor.get_map().groups.empty(); }, 10s));

  for (int step = 0; step < kMaxStepCount && input.remaining_bytes() > 0; ++step) {
    run_step(monitor, step, input);
    world.run_for(input.ConsumeIntegralInRange(0, 3) * 60ms);
  }
  PICKET_CHECK(monitor.get_status().groups().total() == kGroupCount);
#ifdef PICKET_TEST_HOOKS
  PICKET_CHECK(!test_hooks.coverage_counts.contains("monitor_skipped_command"));
#endif
  return 0;
}
