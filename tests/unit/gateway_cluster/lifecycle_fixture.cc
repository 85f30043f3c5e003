#include "unit/gateway_cluster/lifecycle_fixture.h"

#include "jobs/expiry/range_scan.h"

namespace picket::gateway {

using namespace std::chrono_literals;

LifecycleTest::ExpirerHost::ExpirerHost(LifecycleTest& test, NodeId node,
                                        const std::string& log_path)
    : client(test.cluster.add_client()),
      access_log(log_path),
      expirer({client.get_core(), node, kLifecycleInterval, kDay, access_log, test.counters,
               [this, &test](uint64_t size_bytes, const std::function<void()>& start) {
                 test.charged_bytes += size_bytes;
                 const auto grant = [this, start] { client.get_process().start_timer({}, start); };
                 // No page of these tests costs a multiple of a delete.
                 if (test.are_deletes_held_ && size_bytes % expiry::kDeleteCostBytes == 0) {
                   test.held_grants_.emplace_back(grant);
                 } else {
                   grant();
                 }
               }}) {}

void LifecycleTest::SetUp() {
  GatewayTest::SetUp();
  version_calls.emplace(VersionCalls{*calls});
  expirers.resize(cluster.get_nodes().size());
  restart_expirers();
  world.run_for(1s);
}

void LifecycleTest::store_rules(const LifecycleRules& rules) {
  write_document(proto::DOCUMENT_LIFECYCLE, rules.empty() ? "" : format_lifecycle_rules(rules));
}

void LifecycleTest::store_rule(ExpiryAges ages) {
  store_rules({{.prefix = "tmp/", .is_enabled = true, .ages = ages}});
}

void LifecycleTest::put_objects(const std::string& prefix, int count) {
  for (int index = 0; index < count; ++index) {
    ASSERT_TRUE(calls->put(prefix + std::to_string(index), "old").ok());
  }
}

size_t LifecycleTest::count_objects(const std::string& prefix) {
  return calls->list({.prefix = prefix})->objects.size();
}

void LifecycleTest::split_groups(uint32_t group_count) {
  ASSERT_TRUE(cluster.get_admin().run_command(sim::make_split_command(group_count, true)).ok());
  ASSERT_TRUE(cluster.wait_until_clean());
  ASSERT_EQ(cluster.get_map().groups.size(), group_count);
}

void LifecycleTest::restart_expirer(size_t node, const std::string& log_path) {
  if (expirers[node] != nullptr) expirers[node]->get_process().pause();
  expirers[node] =
      &expirer_hosts_.emplace_back(*this, NodeId{static_cast<uint32_t>(node)}, log_path).client;
}

void LifecycleTest::restart_expirers() {
  for (size_t node = 0; node < expirers.size(); ++node) restart_expirer(node);
}

void LifecycleTest::freeze_expirers() {
  for (sim::SimulatedClient* expirer : expirers) expirer->get_process().freeze();
}

void LifecycleTest::resume_expirers() {
  for (sim::SimulatedClient* expirer : expirers) expirer->get_process().resume();
}

void LifecycleTest::disconnect_expirers_from_monitors() {
  for (sim::SimulatedClient* expirer : expirers) {
    for (const sim::MonitorServer& monitor : cluster.get_monitors()) {
      cluster.get_network().partition({&expirer->get_host()}, {&monitor.get_host()});
    }
  }
}

void LifecycleTest::jump_monotonic_clock(sim::Host& host, Duration duration) {
  host.set_clock_drift(duration.count() * 1'000'000);
  world.run_for(1ns);
  host.set_clock_drift(0);
}

void LifecycleTest::release_deletes() {
  are_deletes_held_ = false;
  for (const auto& grant : std::exchange(held_grants_, {})) grant();
}

void LifecycleTest::wait_for_held_deletes() {
  ASSERT_TRUE(world.run_until([&] { return !held_grants_.empty(); }, 3 * kDay));
  world.run_for(2 * kLifecycleInterval);
}

}  // namespace picket::gateway
