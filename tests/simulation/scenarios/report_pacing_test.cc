// Six nodes with this max_reports_per_s omit as many reports as 9,000 do by default.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

class ReportPacing : public Scenario {
 protected:
  void SetUp() override {
    start_cluster({.node_racks = {0, 1, 2, 3, 4, 5},
                   .group_count = 12,
                   .settings = {{"max_reports_per_s", "3"}}});
    run_for(30s);
  }
};

TEST_F(ReportPacing, IdleNodesReportSeldomAndStayUp) {
  const Epoch epoch = cluster->get_map().epoch;
  const size_t& report_count = count_messages({.condition = [](const MessageView& message) {
    return message.envelope.monitor().has_node_report();
  }});
  for (int second = 0; second < 60; ++second) {
    run_for(1s);
    EXPECT_EQ(get_problems(), "");
  }
  EXPECT_LE(report_count, 3 * 60);
  EXPECT_EQ(cluster->get_map().epoch, epoch);
}

TEST_F(ReportPacing, SilentNodeIsMarkedDownByItsPeers) {
  get_network().isolate(p->get_host());
  wait_until([&] { return !is_up(*p); }, 2s);
  get_network().reconnect(p->get_host());
}

TEST_F(ReportPacing, SlowDiskIsDemotedWithinTenSeconds) {
  start_load();
  const DurationRange latency =
      std::exchange(p->get_disk().conditions.write_latency, {300ms, 300ms});
  wait_until([&] { return cluster->get_map().get_node(p->get_id()).slow; }, 10s);
  p->get_disk().conditions.write_latency = latency;
}

}  // namespace
}  // namespace picket::sim
