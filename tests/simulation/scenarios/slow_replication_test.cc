// Slow links and disks between replicas: progress is counted in bytes, a slow backup's queue does
// not grow, and nothing that is still queued is sent again.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

constexpr size_t kPhotoBytes = 1'200'000;

bool is_staged_body(const MessageView& message) {
  return message.envelope.peer().staged_body_id() != 0;
}

bool has_probe(const MessageView& message) {
  return std::ranges::any_of(message.envelope.peer().messages(), [](const GroupMessage& part) {
    return part.has_append() && part.append().entries().empty();
  });
}

// The parameter is the bandwidth from P to C, in bytes per second. B is down.
using SlowBulkLane = ScenarioWith<uint64_t>;
INSTANTIATE_TEST_SUITE_P(BytesPerSecond, SlowBulkLane, testing::Values(4'000'000, 1'500'000));

// The retransmitted append names two staged bodies. The second one takes 2.8 s at 1.5 MB/s.
TEST_P(SlowBulkLane, RetransmittedAppendWithTwoBodiesCommits) {
  start_cluster();
  b->kill();
  wait_until([&] { return !is_up(*b); });
  drop_messages({.to = c, .kind = GroupMessage::kAppend});
  client->start_put("first_body", {.size = 100'000});
  run_for(20ms);
  client->start_put("second_body", {.size = kMaxBodyBytes});
  run_for(100ms);
  get_network().set_bandwidth(p->get_host(), c->get_host(), GetParam());
  clear_message_rules();
  const size_t& sent_body_count = count_messages({.from = p, .condition = is_staged_body});
  run_for(60s);
  const Call& put = client->put("small");
  EXPECT_TRUE(put.is_ok()) << describe_call(put);
  EXPECT_EQ(sent_body_count, 2);
}

// The parameter is the bandwidth from C to B, in bytes per second.
class SlowPeeringCopy : public ScenarioWith<uint64_t> {
 protected:
  // B becomes the primary, and must copy `count` uncommitted puts from C.
  void start_copy(size_t count, size_t size_bytes) {
    start_cluster();
    drop_messages({.to = b, .kind = GroupMessage::kAppend});
    drop_messages({.to = p, .kind = GroupMessage::kProgress});
    change_node(*c, proto::NODE_SET_PRIMARY_AFFINITY, 0);
    for (size_t index = 0; index < count; ++index) {
      cluster->add_client().start_put("key" + std::to_string(index), {.size = size_bytes});
    }
    run_for(200ms);
    get_network().set_bandwidth(c->get_host(), b->get_host(), GetParam());
    p->kill();
    clear_message_rules();
  }

  // Returns the bytes of bodies that C has sent to B by then.
  uint64_t wait_until_b_is_active() {
    const auto sent_bytes = std::make_shared<uint64_t>(0);
    count_messages({.from = c, .to = b, .condition = [sent_bytes](const MessageView& message) {
                      for (const Buffer& body : message.bodies) *sent_bytes += body.size();
                      return false;
                    }});
    wait_until([&] { return &get_primary() == b && cluster->is_active(kGroup); }, 2min);
    return *sent_bytes;
  }
};
INSTANTIATE_TEST_SUITE_P(BytesPerSecond, SlowPeeringCopy,
                         testing::Values(125'000'000, 5'000'000, 1'000'000));

// At 5 MB/s, 16 MiB need 3.4 s.
TEST_P(SlowPeeringCopy, SendsEachLargeBodyOnce) {
  constexpr uint64_t kTotalBytes = 4 * kMaxBodyBytes;
  start_copy(4, kMaxBodyBytes);
  const Duration start_time = get_time();
  EXPECT_EQ(wait_until_b_is_active(), kTotalBytes);
  EXPECT_LT((get_time() - start_time) / 1ms, 1500 + (kTotalBytes * 1000 / GetParam()));
}

// These bodies travel inside the appends, whose progress the receiver cannot see.
TEST_P(SlowPeeringCopy, SendsSmallBodiesAtMostTwiceOnAverage) {
  start_copy(100, 60'000);
  EXPECT_LE(wait_until_b_is_active(), 2 * 100 * 60'000);
}

class SlowBackup : public Scenario {
 protected:
  // No handover or demotion ends the fault.
  void start_with_fixed_roles(uint64_t group_count = 1) {
    start_cluster({.group_count = group_count,
                   .settings = {{"probe_timeout_ms", "60000"}, {"demote_slow_disks", "false"}}});
    move_primary_to(*p);
    wait_until([&] {
      return cluster->is_clean() &&
             std::ranges::all_of(cluster->get_map().groups,
                                 [&](auto& group) { return group.primary == p->get_id(); });
    });
  }

  uint64_t get_queued_bytes_to_c() {
    return p->get_host().get_process()->get_bulk_progress(c->get_endpoint()).queued_bytes;
  }

  std::string find_key(GroupId group) {
    std::string key = "key";
    while (cluster->find_group(key) != group) key += "+";
    return key;
  }
};

// P takes 24 MB/s, and its link to C carries 1.5 MB/s.
TEST_F(SlowBackup, QueueOfANarrowLinkDoesNotGrow) {
  start_with_fixed_roles(4);
  get_network().set_bandwidth(p->get_host(), c->get_host(), 1'500'000);
  std::map<std::string, Value> values;
  uint64_t max_queued_bytes = 0;
  for (int index = 0; index < 200; ++index) {
    const std::string key = "photo" + std::to_string(index % 20);
    const Duration start_time = get_time();
    values[key] = put_object(key, kPhotoBytes);
    ASSERT_LT(get_time() - start_time, 50ms);
    max_queued_bytes = std::max(max_queued_bytes, get_queued_bytes_to_c());
    run_for(start_time + 50ms - get_time());
  }
  // The window, and 250 ms of the load.
  EXPECT_LT(max_queued_bytes, (uint64_t{8} << 20) + (7 * kPhotoBytes));
  get_network().heal();
  wait_until_clean();
  p->wipe_disk();
  expect_values(values);
}

TEST_F(SlowBackup, GetsNoMoreSmallBodiesThanItsWindowWhileItsDiskHangs) {
  start_with_fixed_roles();
  c->get_disk().set_hung(true);
  for (int index = 0; index < 500; ++index) {
    put_object("key" + std::to_string(index % 20), 60'000);
    run_for(10ms);
  }
  EXPECT_LT(c->get_metric("node_write_queue_bytes"), 10 << 20);
}

TEST_F(SlowBackup, CommitsAgainOnceTheOtherBackupStalls) {
  start_with_fixed_roles(2);
  get_network().set_bandwidth(p->get_host(), c->get_host(), 1'500'000);
  for (int index = 0; index < 20; ++index) {
    put_object(find_key(kGroup), kPhotoBytes);
    run_for(20ms);
  }
  ASSERT_GT(get_queued_bytes_to_c(), 15'000'000);
  b->get_disk().set_hung(true);
  const Duration start_time = get_time();
  put_object(find_key(GroupId{1}));
  EXPECT_LT(get_time() - start_time, 400ms);
}

// Each acknowledgement takes 700 ms, as from a host whose receive queue is that long.
TEST_F(SlowBackup, IsNotProbedForEntriesThatAreMerelyLate) {
  start_with_fixed_roles();
  c->get_disk().conditions.write_latency = {700ms, 700ms};
  const size_t& probe_count = count_messages({.from = p, .to = c, .condition = has_probe});
  const size_t& rejection_count = count_messages({.kind = GroupMessage::kAppendRejected});
  for (int index = 0; index < 20; ++index) {
    put_object("key");
    run_for(2s);
  }
  EXPECT_LE(probe_count, 2);
  EXPECT_EQ(rejection_count, 0);
}

// A page of 64 KiB takes 2.6 s.
TEST_F(SlowBackup, ReceivesASnapshotOverANarrowLinkWithFewRepeatedPages) {
  start_cluster({.settings = {{"log_retention_entries", "2"}, kNoArchive}});
  move_primary_to(*p);
  c->kill();
  for (int index = 0; index < 375; ++index) {
    put_object(std::to_string(index) + std::string(900, 'k'), 0);
  }
  run_for(40s);  // The request ids expire.
  get_network().set_bandwidth(p->get_host(), c->get_host(), 25'000);
  const size_t& page_count = count_messages({.to = c, .kind = GroupMessage::kSnapshotPage});
  c->start();
  wait_until_booted(*c);
  wait_until([&] { return c->get_metric("node_snapshots_installed_total") == 1; }, 1min);
  EXPECT_LE(page_count, 6 + 2);
}

class NarrowLinkSnapshot : public Scenario {
 protected:
  // The link needs 19 s for the index of 1.2 MB. Returns whether C has it within 80 s.
  bool transfer_snapshot(SettingValues settings) {
    settings["log_retention_entries"] = "2";
    settings.insert(kNoArchive);
    start_cluster({.settings = settings});
    put_objects(std::string(900, 'k'), 1250, 16);
    run_for(3s);
    c->kill();
    c->wipe_disk();
    get_network().set_link_conditions(c->get_host(), {.bytes_per_s = 62'500});
    c->start();
    wait_until_booted(*c);
    return cluster->wait_until([&] { return c->get_metric("node_snapshots_installed_total") > 0; },
                               80s, 1s);
  }
};

TEST_F(NarrowLinkSnapshot, CompletesWithSmallPages) {
  EXPECT_TRUE(transfer_snapshot({{"store_page_bytes", "32768"}}));
}

TEST_F(NarrowLinkSnapshot, CompletesWithDefaultPages) { EXPECT_TRUE(transfer_snapshot({})); }

// S4 and S5 with a primary whose disk is slow.
class SlowPrimaryDisk : public Scenario {
 protected:
  static constexpr size_t kObjectBytes = 100'000;

  std::vector<const Call*> start_puts(size_t count) {
    std::vector<const Call*> puts;
    for (size_t index = 0; index < count; ++index) {
      puts.push_back(&client->start_put("key" + std::to_string(index), {.size = kObjectBytes}));
      run_for(5ms);
    }
    return puts;
  }
};

TEST_F(SlowPrimaryDisk, FullQueueDoesNotLeaveAnAcknowledgedBodyOnOneBackup) {
  start_cluster({.settings = {{"write_queue_bytes", "500000"},
                              {"probe_timeout_ms", "60000"},
                              {"demote_slow_disks", "false"}}});
  c->kill();
  wait_until([&] { return !is_up(*c); });
  p->get_disk().conditions.write_latency = {300ms, 300ms};
  const std::vector<const Call*> puts = start_puts(30);
  ASSERT_GT(p->get_metric("node_write_queue_bytes"), 250'000);
  const auto is_acknowledged = [](const Call* put) { return put->is_ok(); };
  wait_until([&] { return std::ranges::count_if(puts, is_acknowledged) >= 10; });
  ASSERT_EQ(&get_primary(), p);
  std::map<std::string, Value> values;
  for (const Call* put : puts) {
    if (put->is_ok()) values[put->key] = put->value;
  }

  b->wipe_disk();
  p->cut_power();
  end_faults(*cluster);
  wait_until_clean();
  expect_values(values);
}

// The parameter cuts P's power, so that it never stores the bodies that it was sent.
class HungPrimaryDisk : public SlowPrimaryDisk, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(LosesPower, HungPrimaryDisk, testing::Bool());

TEST_P(HungPrimaryDisk, CatchesUpAsABackupWithThePutsThatCommittedWithoutIt) {
  start_cluster();
  p->get_disk().set_hung(true);
  std::map<std::string, Value> values;
  for (const Call* put : start_puts(10)) {
    ASSERT_TRUE(client->wait_for(*put).is_ok());
    values[put->key] = put->value;
  }
  ASSERT_EQ(&get_primary(), p);
  wait_for_failover(*p);
  values.merge(put_objects("later", 10, kObjectBytes));
  if (GetParam()) p->cut_power();
  end_faults(*cluster);
  wait_until_booted(*p);
  wait_until(
      [&] { return get_replica(*p).applied_sequence == get_replica(*b).last_version.sequence; });
  wait_until_clean();
  wait_until(
      [&] { return p->get_metric("store_objects") == static_cast<double>(values.size() + 1); });
  EXPECT_EQ(p->get_store().get_missing_body_count(kGroup), 0);
  expect_values(values);
}

using UndemotedPrimary = Scenario;

TEST_F(UndemotedPrimary, DoesNotCountAsACopyWhileItsDiskHangs) {
  start_cluster({.settings = {{"demote_slow_disks", "false"}}});
  p->get_disk().set_hung(true);
  put_object("key");
  run_for(5s);
  ASSERT_EQ(&get_primary(), p);
  EXPECT_FALSE(cluster->is_clean());
}

}  // namespace
}  // namespace picket::sim
