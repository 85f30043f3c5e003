// Replication to a host whose receive queue is long: its messages are late, and none is lost.
#include <gmock/gmock.h>

#include <set>

#include "proto/envelope.pb.h"
#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

TEST(Retransmission, OverloadedBackupGetsNoEntryTwiceAndFewProbes) {
  // The node stays up, and so keeps its replicas.
  CapacityCluster cluster(
      {.settings = {{"peer_timeout_ms", "60000"}, {"report_timeout_ms", "60000"}}});
  ASSERT_TRUE(cluster.start().ok());
  cluster.set_load({.has_reads = false});
  cluster.run_for(1s);
  NodeServer& slow_node = cluster.get_node(0);
  std::set<std::tuple<uint32_t, uint64_t, uint64_t>> sent_entries;
  size_t repeated_count = 0;
  size_t probe_count = 0;
  cluster.get_cluster().on_message = [&](const MessageView& message) {
    if (message.receiver != slow_node.get_endpoint()) return;
    for (const proto::GroupMessage& part : message.envelope.peer().messages()) {
      probe_count += part.has_append() && part.append().entries().empty() ? 1 : 0;
      for (const proto::LogEntry& entry : part.append().entries()) {
        const auto id = std::tuple(part.group(), part.interval_epoch(), entry.object().sequence());
        repeated_count += sent_entries.insert(id).second ? 0 : 1;
      }
    }
  };
  CapacityModel& model = cluster.get_network().get_capacity_model();
  model.set_capacity(slow_node.get_host(), {.packet_cost = 3ms, .batched_message_cost = 750us});
  cluster.run_for(10s);
  EXPECT_GT(model.get_backlog(slow_node.get_host()), 100);
  EXPECT_EQ(repeated_count, 0);
  EXPECT_LT(probe_count, sent_entries.size() / 2);
  cluster.get_cluster().on_message = nullptr;
}

}  // namespace
}  // namespace picket::sim
