// Empty and rolled-back disks (S14).
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

// The parameter says whether the host keeps its marker.
class OldDisk : public ScenarioWith<bool> {
 protected:
  void boot_from_image(NodeServer& node, const ServerImage& image) {
    if (!GetParam()) {
      node.cut_power();
    }
    node.restore_image(image);
    node.start();
    wait_until([&] { return node.get_node().is_booted(); });
  }

  void expect_survival_until_primary_returns(Value w) {
    p->pause();
    clear_message_rules();
    EXPECT_FALSE(cluster->wait_until(
        [&] { return &get_primary() != p && cluster->is_active(kGroup); }, 20s));
    EXPECT_FALSE(is_answered(client->get("key")));
    p->resume();
    EXPECT_EQ(read_value("key"), w);
  }
};
INSTANTIATE_TEST_SUITE_P(Marker, OldDisk, testing::Bool());

TEST_P(OldDisk, RolledBackAndLaggingReplicasDoNotActivate) {
  start_cluster();
  const ServerImage image = b->save_image();
  stop_replication_to(*c);
  const Value w = put_object("key");
  p->pause();
  boot_from_image(*b, image);
  expect_survival_until_primary_returns(w);
}

TEST_P(OldDisk, OneMatchingAppendDoesNotVerifyAReplica) {
  start_cluster({.settings = {{"append_batch_entries", "1"}}});
  stop_replication_to(*c);
  put_object("in the image");
  const ServerImage image = b->save_image();
  put_object("matches the image");
  const Value w = put_object("key");
  const uint64_t w_sequence = cluster->get_history().get_put(w).version.value().sequence;

  drop_messages({.to = b, .condition = [w_sequence](const MessageView& message) {
                   return std::ranges::any_of(
                       message.envelope.peer().messages(), [&](const GroupMessage& part) {
                         return part.append().entries_size() > 0 &&
                                part.append().previous_sequence() + 1 >= w_sequence;
                       });
                 }});
  boot_from_image(*b, image);
  wait_until([&] { return get_replica(*b).last_version.sequence == w_sequence - 1; });
  run_for(300ms);
  EXPECT_FALSE(get_replica(*b).verified);
  expect_survival_until_primary_returns(w);
}

TEST_P(OldDisk, LongerImageOfAnAbandonedHistoryBootsUnverified) {
  start_cluster();
  const ServerImage short_image = b->save_image();
  for (int index = 0; index < 50; ++index) {
    put_object("overwritten");
  }
  const ServerImage long_image = b->save_image();
  boot_from_image(*b, short_image);
  wait_until_clean();
  stop_replication_to(*c);
  const Value w = put_object("key");

  stop_replication_to(*b);
  boot_from_image(*b, long_image);
  EXPECT_FALSE(get_replica(*b).verified);
  expect_survival_until_primary_returns(w);
}

TEST_P(OldDisk, NewMarkerDoesNotVerifyAReplicaThatNeverCaughtUp) {
  start_cluster();
  const ServerImage image = b->save_image();
  stop_replication_to(*c);
  const Value w = put_object("key");
  stop_replication_to(*b);
  boot_from_image(*b, image);
  run_for(1s);

  b->kill();
  b->start();
  wait_until([&] { return b->get_node().is_booted(); });
  EXPECT_FALSE(get_replica(*b).verified);
  expect_survival_until_primary_returns(w);
}

// The parameter says whether B's first start from the old disk ends before its boot record.
using InterruptedBoot = ScenarioWith<bool>;
INSTANTIATE_TEST_SUITE_P(Interruption, InterruptedBoot, testing::Bool());

TEST_P(InterruptedBoot, KeepsTheMonitorsEvidenceOfARollback) {
  start_cluster();
  run_for(1s);
  const ServerImage image = b->save_image();
  c->kill();
  const auto values = put_objects("key", 20);
  run_for(1min);  // The monitors persist B's store position every 5 s.
  p->cut_power();
  b->cut_power();
  b->restore_image(image);
  if (GetParam()) {
    const BootId old_boot_id = cluster->get_map().get_node(b->get_id()).boot_id;
    b->get_disk().set_hung(true);
    b->start();
    wait_until([&] { return cluster->get_map().get_node(b->get_id()).boot_id != old_boot_id; });
    run_for(2s);
    b->kill();
    b->restore_image(image);
    b->get_disk().set_hung(false);
  }
  b->start();
  c->start();
  wait_until_booted(*b);
  EXPECT_TRUE(get_replica(*b).rolled_back);
  EXPECT_FALSE(wait_for_activation(12min));
  p->start();
  wait_until_clean();
  expect_values(values);
}

using EmptyDisk = Scenario;

TEST_F(EmptyDisk, GroupActivatesAndRefillsItWhileThePrimaryRestarts) {
  start_cluster();
  stop_replication_to(*c);
  const std::map<std::string, Value> values = put_objects("key", 10);
  p->cut_power();
  b->wipe_disk();
  end_faults(*cluster);
  wait_until_clean();
  EXPECT_THAT(get_record().members, testing::Contains(Member{b->get_id(), 2}));
  p->kill();
  expect_values(values);
}

}  // namespace
}  // namespace picket::sim
