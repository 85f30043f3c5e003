// Corrupt, full and hung disks.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

// The parameter says whether B restarts, and so reads the corrupt body from its disk.
using CorruptUncommittedBody = ScenarioWith<bool>;
INSTANTIATE_TEST_SUITE_P(Restart, CorruptUncommittedBody, testing::Bool());

TEST_P(CorruptUncommittedBody, DoesNotBlockActivation) {
  start_cluster();
  convergence.scrub = true;
  const Value committed = put_object("committed");
  SimulatedClient& writer = add_client({{"client_request_timeout_ms", "100"}});
  stop_replication_to(*c);
  p->get_disk().set_hung(true);
  const Call& w = writer.put("key");
  writer.put("later key");
  ASSERT_FALSE(w.is_ok());
  ASSERT_EQ(b->get_disk().corrupt_occurrences(make_body_token(w.value)), 1);

  p->cut_power();
  if (GetParam()) {
    b->kill();
  }
  end_faults(*cluster);
  wait_until_active();
  EXPECT_EQ(read_value("committed"), committed);
  EXPECT_THAT(read_value("key"), testing::AnyOf(kAbsent, w.value));
}

// The parameter chooses truncation instead of a flipped bit.
class DamagedLog : public ScenarioWith<bool> {
 protected:
  // Damages the entry that put `value`, and returns the number of files that held it.
  static size_t damage_entry(NodeServer& node, Value value) {
    SimulatedDisk& disk = node.get_disk();
    const std::string token = make_etag(value);
    size_t damaged_count = 0;
    for (const auto& [name, file] : DiskImage(disk.get_image())) {
      const size_t offset = disk.read_blocking(name, 0, file.size)->view().find(token);
      if (offset != std::string_view::npos) {
        GetParam() ? disk.truncate_file(name, offset) : disk.flip_bit(name, offset);
        ++damaged_count;
      }
    }
    return damaged_count;
  }
};
INSTANTIATE_TEST_SUITE_P(Truncation, DamagedLog, testing::Bool());

TEST_P(DamagedLog, IsRepairedAndNeverShortensTheOthers) {
  start_cluster();
  convergence.scrub = true;
  move_primary_to(*p);
  const std::map<std::string, Value> values = put_objects("key", 20);
  const uint64_t last_sequence = get_replica(*p).last_version.sequence;
  p->kill();
  ASSERT_GT(damage_entry(*p, values.at("key10")), 0);

  p->start();
  wait_until([&] { return &get_primary() == p && cluster->is_active(kGroup); }, 2min);
  expect_values(values);
  for (const NodeServer* node : {p, b, c}) {
    EXPECT_GT(get_replica(*node).last_version.sequence, last_sequence);
  }
}

TEST_P(DamagedLog, CountsAsRolledBackAndWaitsForADownMember) {
  start_cluster();
  stop_replication_to(*c);
  const std::map<std::string, Value> values = put_objects("key", 20);
  p->cut_power();
  b->cut_power();
  ASSERT_GT(damage_entry(*b, values.at("key10")), 0);
  clear_message_rules();
  b->start();

  wait_until_booted(*b);
  EXPECT_TRUE(get_replica(*b).rolled_back);
  EXPECT_FALSE(cluster->wait_until([&] { return cluster->is_active(kGroup); }, 20s));
  p->start();
  wait_until_active();
  expect_values(values);
}

class FullDisk : public Scenario {
 protected:
  static constexpr size_t kObjectBytes = 50'000;

  // Returns the objects that were stored before the first refusal.
  std::map<std::string, Value> fill_disks(const std::vector<NodeServer*>& nodes) {
    for (NodeServer* node : nodes) {
      node->get_disk().conditions.capacity_bytes = size_t{6} << 20;
    }
    run_for(3s);
    std::map<std::string, Value> values;
    for (int index = 0; index < 200; ++index) {
      const Call& put = client->put("key" + std::to_string(index), {.size = kObjectBytes});
      if (!put.is_ok()) {
        EXPECT_EQ(put.code, StatusCode::kNoSpace);
        return values;
      }
      values[put.key] = put.value;
      run_for(10ms);
    }
    ADD_FAILURE() << "no put was refused";
    return values;
  }

  void expect_puts_to_resume_after_deleting(const std::map<std::string, Value>& values) {
    for (const auto& [key, value] : values) {
      remove_object(key);
    }
    wait_until([&] { return client->put("resumed", {.size = kObjectBytes}).is_ok(); }, 1min);
    size_t stored_count = put_objects("new key", values.size() / 4, kObjectBytes).size();
    // The rest of the space returns gradually, as compaction proceeds.
    wait_until([&] {
      const std::string key = "new key" + std::to_string(stored_count);
      stored_count += client->put(key, {.size = kObjectBytes}).is_ok() ? 1 : 0;
      return stored_count == values.size() * 3 / 4;
    });
  }

  const ClusterOptions options{.settings = {{"store_reserve_bytes", "524288"}}};
};

TEST_F(FullDisk, FullBackupsRefusePutsButNotDeletesOrPeering) {
  start_cluster(options);
  const std::map<std::string, Value> values = fill_disks({b, c});
  ASSERT_GT(values.size(), 20);
  p->kill();
  wait_for_failover(*p);
  expect_values(values);
  p->start();
  expect_puts_to_resume_after_deleting(values);
}

TEST_F(FullDisk, CompletelyFullNodeRestartsServesAndReclaims) {
  start_cluster(options);
  const std::map<std::string, Value> values = fill_disks({p});
  ASSERT_GT(values.size(), 20);
  p->get_disk().conditions.capacity_bytes = p->get_disk().get_used_bytes();
  p->cut_power();
  p->start();
  move_primary_to(*p);
  wait_until_active();
  expect_values(values);
  expect_puts_to_resume_after_deleting(values);
}

using HungDisk = Scenario;

TEST_F(HungDisk, ClientsReachTheSuccessorsOfPrimaryAndMonitorLeader) {
  start_cluster({.node_racks = {0, 1, 2, 3, 4, 5}, .group_count = 12});
  start_load();
  p->get_disk().set_hung(true);
  wait_for_failover(*p);
  put_objects("key", 30);

  MonitorServer* leader = cluster->find_leader();
  leader->get_disk().set_hung(true);
  proto::AdminRequest request;
  request.mutable_create_bucket()->set_name("another");
  EXPECT_TRUE(client->run_command(request).ok());
  wait_until([&] { return cluster->find_leader() != leader && cluster->find_leader() != nullptr; });
  request.mutable_create_bucket()->set_name("third");
  EXPECT_TRUE(client->run_command(request).ok());
}

}  // namespace
}  // namespace picket::sim
