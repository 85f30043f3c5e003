// The parts of a gateway that need no sockets, on a simulated cluster.
#pragma once

#include <fmt/format.h>

#include "gateway/configuration/bucket_configuration.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket::gateway {

inline std::string make_policy(std::string_view prefix) {
  return fmt::format(R"({{"Statement": {{"Effect": "Allow", "Principal": "*", "Action": )"
                     R"("s3:GetObject", "Resource": "arn:aws:s3:::photos/{}*"}}}})",
                     prefix);
}

struct SimulatedGateway {
  explicit SimulatedGateway(sim::SimulatedClient& simulated_client) : client(simulated_client) {}

  sim::SimulatedClient& client;
  ConfigurationCache cache{client.get_process(), client.get_core()};
  BucketConfiguration configuration{client.get_process(), client.get_core(), cache};
};

class GatewayTest : public ClusterTest {
 protected:
  using ClusterTest::ClusterTest;

  void SetUp() override {
    ClusterTest::SetUp();
    writer.emplace(cluster.add_client());
    world.run_for(std::chrono::seconds(1));
    bucket_id = find_bucket_id(calls->core, sim::kBucket).value_or(BucketId{});
  }

  template <class Value>
  Value finish_task(Task<Value> task) {
    if (!world.run_until([&] { return task.await_ready(); }, std::chrono::minutes(1))) {
      throw std::runtime_error("the task did not finish within a minute");
    }
    return task.await_resume();
  }

  void write_document(proto::DocumentKind kind, const std::string& text) {
    const BucketConfiguration::Write write{
        {bucket_id, kind}, text, "", {.is_cancelled = [] { return false; }}};
    finish_task(writer->configuration.write_document(write));
  }

  void disconnect_from_monitors(SimulatedGateway& gateway) {
    for (const sim::MonitorServer& monitor : cluster.get_monitors()) {
      cluster.get_network().partition({&gateway.client.get_host()}, {&monitor.get_host()});
    }
  }

  std::optional<SimulatedGateway> writer;
  BucketId bucket_id{};
};

}  // namespace picket::gateway
