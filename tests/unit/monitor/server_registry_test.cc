// What the status makes of the servers' reports on themselves.
#include "monitor/status/server_registry.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "support/world.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Endpoint kGateway{.role = Role::kClient, .id = 1, .is_gateway = true};

proto::ClusterStatus get_status(const ServerRegistry& registry) {
  proto::ClusterStatus status;
  registry.add_servers(status);
  registry.add_load_history(status);
  return status;
}

proto::ServerReport make_gateway_report(const std::string& host) {
  proto::ServerReport report;
  report.set_kind(proto::ServerReport::KIND_GATEWAY);
  report.set_host(host);
  report.set_feature_version(kFeatureVersion);
  return report;
}

proto::ServerReport make_process_report(uint64_t token, uint64_t epoch, bool has_stopped = false) {
  proto::ServerReport report = make_gateway_report("edge");
  report.set_process_token(token << 32);
  report.set_min_map_epoch(epoch);
  report.set_has_stopped(has_stopped);
  return report;
}

class ServerRegistryTest : public testing::Test {
 protected:
  sim::World world_{1};
  sim::Process& process_ = world_.add_host("monitor").start_process({Role::kMonitor, 0});
  ServerRegistry registry_{process_};
};

TEST_F(ServerRegistryTest, ARestartedFollowerLearnsAndForgetsADeadGatewayWithItsLeader) {
  registry_.on_report(kGateway, make_gateway_report("edge"));
  EXPECT_THAT(get_status(registry_).problems(), IsEmpty());
  world_.run_for(1min);
  ServerRegistry follower(process_);
  follower.on_leader_status(get_status(registry_));
  EXPECT_THAT(get_status(follower).problems(), ElementsAre(HasSubstr("has not called for")));
  EXPECT_EQ(registry_.forget_gateways(), 1);
  follower.on_leader_status(get_status(registry_));
  EXPECT_THAT(get_status(follower).gateways(), IsEmpty());
}

TEST_F(ServerRegistryTest, ReportsAGatewayWhoseMapStaysOutdated) {
  const auto send_reports = [&](uint64_t epoch_step) {
    for (uint64_t index = 0; index < 15; ++index) {
      registry_.on_report(kGateway, make_gateway_report("edge"), Epoch{100 + index * epoch_step});
      world_.run_for(1s);
    }
  };
  send_reports(1);
  EXPECT_THAT(get_status(registry_).problems(), IsEmpty());
  send_reports(0);
  EXPECT_THAT(get_status(registry_).problems(),
              ElementsAre(HasSubstr("applies no map after epoch 100")));
}

TEST_F(ServerRegistryTest, CountsAGatewayOnceThatAnotherMonitorKnowsByAnotherAddress) {
  proto::ClusterStatus leader_status;
  proto::GatewayStatus& gateway = *leader_status.add_gateways();
  gateway.set_host("edge");
  gateway.set_source_address("10.0.0.1");
  for (int round = 0; round < 2; ++round) {
    registry_.on_leader_status(leader_status);
    registry_.on_report(kGateway, make_gateway_report("edge"));
    EXPECT_EQ(get_status(registry_).gateways_size(), 1);
  }
}

// Both gateways call from one source address, as behind a NAT.
TEST_F(ServerRegistryTest, KnownIssueCountsGatewaysWithOneNameAndSourceAddressAsOne) {
  registry_.on_report(kGateway, make_gateway_report("edge"));
  ASSERT_EQ(get_status(registry_).gateways_size(), 1);
  registry_.on_report({.role = Role::kClient, .id = 2, .is_gateway = true},
                      make_gateway_report("edge"));
  const int gateway_count = get_status(registry_).gateways_size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gateway_count, 2), "gateway_count");
}

TEST_F(ServerRegistryTest, KeepsTheEpochOfAReplacedProcessUntilItReportsOrIsForgotten) {
  registry_.on_report(kGateway, make_process_report(1, 5));
  registry_.on_report(kGateway, make_process_report(2, 9));
  EXPECT_EQ(registry_.find_gateway_epoch(), Epoch{5});
  registry_.on_report(kGateway, make_process_report(1, 10));
  EXPECT_EQ(registry_.forget_gateways(), 0);
  EXPECT_EQ(registry_.find_gateway_epoch(), Epoch{9});
  world_.run_for(1min);
  registry_.on_report(kGateway, make_process_report(1, 11));
  EXPECT_EQ(registry_.find_gateway_epoch(), Epoch{9});
  EXPECT_EQ(registry_.forget_gateways(), 1);
  EXPECT_EQ(registry_.find_gateway_epoch(), Epoch{11});
}

TEST_F(ServerRegistryTest, ANewLeaderKeepsTheEpochOfAReplacedProcessUnlessItHasStopped) {
  for (const bool has_stopped : {false, true}) {
    for (const bool is_replacement_stored : {false, true}) {
      for (const bool is_adopted_first : {false, true}) {
        ServerRegistry old_leader(process_);
        old_leader.on_report(kGateway, make_process_report(1, 5, has_stopped));
        old_leader.on_report(kGateway, make_process_report(1, 5));
        if (is_replacement_stored) old_leader.on_report(kGateway, make_process_report(2, 9));
        const proto::GatewayList list = old_leader.list_gateways(Epoch{9});
        ServerRegistry leader(process_);
        if (is_adopted_first) leader.adopt_gateway_list(list);
        leader.on_report(kGateway, make_process_report(2, 9));
        if (!is_adopted_first) leader.adopt_gateway_list(list);
        EXPECT_EQ(leader.find_gateway_epoch(), has_stopped ? Epoch{9} : Epoch{5});
      }
    }
  }
}

TEST_F(ServerRegistryTest, ANewLeaderKeepsTheEpochOfTheSuccessorOfAStoppedProcess) {
  for (const bool is_stop_adopted : {false, true}) {
    ServerRegistry old_leader(process_);
    ServerRegistry leader(process_);
    const proto::ServerReport stop_report = make_process_report(1, 5, true);
    old_leader.on_report(kGateway, stop_report);
    if (is_stop_adopted) {
      leader.adopt_gateway_list(old_leader.list_gateways(Epoch{9}));
    } else {
      leader.on_report(kGateway, stop_report);
    }
    proto::ServerReport successor_report = make_process_report(1, 5);
    successor_report.set_process_token(stop_report.process_token() + 1);
    old_leader.on_report(kGateway, successor_report);
    leader.adopt_gateway_list(old_leader.list_gateways(Epoch{9}));
    EXPECT_THAT(leader.list_gateways(Epoch{9}).stopped_process_tokens(),
                testing::Not(testing::Contains(successor_report.process_token())));
    leader.on_report(kGateway, make_process_report(2, 9));
    EXPECT_EQ(leader.find_gateway_epoch(), Epoch{5});
    successor_report.set_min_map_epoch(9);
    leader.on_report(kGateway, successor_report);
    EXPECT_EQ(leader.find_gateway_epoch(), Epoch{9});
  }
}

TEST_F(ServerRegistryTest, BoundsTheProcessesOfACrashLoopAndKeepsTheirMinEpoch) {
  for (uint64_t token = 1; token <= 2000; ++token) {
    registry_.on_report(kGateway, make_process_report(token, token == 1500 ? 5 : 9));
  }
  EXPECT_EQ(registry_.list_gateways(Epoch{9}).unlisted_processes_size(), 1025);
  EXPECT_EQ(registry_.find_gateway_epoch(), Epoch{5});
}

TEST_F(ServerRegistryTest, CountsARestartedGatewayOnceAfterALateReport) {
  proto::ServerReport report = make_gateway_report("edge");
  for (const uint64_t process_token : {1, 2, 1, 2}) {
    report.set_process_token(process_token);
    registry_.on_report(kGateway, report);
    world_.run_for(1s);
  }
  EXPECT_EQ(registry_.get_gateway_count(), 1);
}

TEST_F(ServerRegistryTest, KeepsAnAdoptedGatewayBesideAnotherProcessWithItsName) {
  proto::GatewayList list;
  proto::GatewayStatus& gateway = *list.add_gateways();
  gateway.set_host("edge");
  gateway.set_source_address("10.0.0.1");
  gateway.set_process_token(1);
  proto::ServerReport report = make_gateway_report("edge");
  report.set_process_token(2);
  report.set_min_map_epoch(9);
  for (const bool is_adopted_first : {false, true}) {
    ServerRegistry registry(process_);
    if (is_adopted_first) registry.adopt_gateways(list.gateways());
    registry.on_report(kGateway, report);
    if (!is_adopted_first) registry.adopt_gateways(list.gateways());
    EXPECT_EQ(registry.get_gateway_count(), 2);
    EXPECT_EQ(registry.find_gateway_epoch(), Epoch{});
  }
}

TEST_F(ServerRegistryTest, ReportsAGatewayOfAnUnsupportedRelease) {
  proto::ServerReport report = make_gateway_report("edge");
  report.set_feature_version(kMinFeatureVersion - 1);
  registry_.on_report(kGateway, report);
  EXPECT_THAT(get_status(registry_).problems(), ElementsAre(HasSubstr("older than release 0.4.0")));
}

TEST_F(ServerRegistryTest, IgnoresApplicationsAndBoundsWhatGatewaysSend) {
  registry_.on_report({Role::kClient, 1}, make_gateway_report("application"));
  registry_.on_report(kGateway, make_gateway_report(std::string(4096, 'x')));
  EXPECT_THAT(get_status(registry_).gateways(), IsEmpty());
  for (int index = 0; index < 2000; ++index) {
    registry_.on_report(kGateway, make_gateway_report(std::to_string(index)));
  }
  world_.run_for(1min);
  EXPECT_EQ(get_status(registry_).gateways_size(), 1024);
  EXPECT_EQ(get_status(registry_).problems_size(), 10);
}

TEST_F(ServerRegistryTest, NamesTheFirstCertificateToExpireAndANodeOfAnotherCluster) {
  for (const uint32_t id : {1, 2, 3}) {
    proto::ServerReport report;
    const auto expiry = process_.get_wall_time() + id * 6 * 24h + 30min;
    report.set_certificate_expiry_s(expiry.time_since_epoch() / 1s);
    registry_.on_report({Role::kNode, id}, report);
  }
  registry_.on_foreign_node(7);
  EXPECT_THAT(get_status(registry_).problems(),
              ElementsAre("node 7 calls with the disk of another cluster",
                          HasSubstr("node 1 expires in 144 h, and those of 1 more servers")));
}

TEST_F(ServerRegistryTest, SumsTheLoadOfTheNodesThatAreUpOnlyIfAllOfThemReport) {
  ClusterMap map;
  map.nodes.resize(3);
  map.nodes[0].up = map.nodes[1].up = true;
  proto::ServerReport report;
  for (const float rate : {0.0F, 90.0F, 0.0F, 10.0F}) report.add_read_rates(rate);
  for (const uint32_t id : {0, 1, 2}) registry_.on_report({Role::kNode, id}, report);
  registry_.sample_load(map);
  world_.run_for(1min);
  registry_.on_report({Role::kNode, 0}, report);
  registry_.sample_load(map);
  map.nodes[1].up = false;
  registry_.sample_load(map);
  const proto::ClusterStatus status = get_status(registry_);
  EXPECT_EQ(status.load_history(0).reads().requests_per_s(), 200);
  EXPECT_EQ(status.load_history(0).reads().median_latency_s(), 125e-6);
  EXPECT_EQ(status.load_history(0).reads().p99_latency_s(), 500e-6);
  const auto last_sample = status.load_history().rbegin();
  EXPECT_FALSE(last_sample[1].has_reads());
  EXPECT_EQ(last_sample[0].reads().requests_per_s(), 100);
}

TEST_F(ServerRegistryTest, LeavesAGapInTheLoadHistoryForAPauseOfTheMonitor) {
  ClusterMap map;
  map.nodes.resize(1);
  const auto sample_after = [&](Duration delay) {
    world_.run_for(delay);
    registry_.sample_load(map);
    const proto::ClusterStatus status = get_status(registry_);
    std::string pattern;
    for (const auto& sample : status.load_history()) pattern += sample.has_reads() ? 'x' : '.';
    return pattern;
  };
  EXPECT_EQ(sample_after(1min), "x");
  EXPECT_EQ(sample_after(2100ms), "xx");
  EXPECT_EQ(sample_after(10s), "xx....x");
  EXPECT_EQ(sample_after(1h), std::string(299, '.') + "x");
}

}  // namespace
}  // namespace picket
