// F7 to F9: gateways replicate a bucket of a simulated cluster to a SimulatedStore.
#include <fmt/format.h>

#include "base/check.h"
#include "config/status_error.h"
#include "gateway/configuration/bucket_document.h"
#include "support/random.h"
#include "unit/gateway_cluster/replication_fixture.h"

namespace picket::gateway {

TEST_P(ReplicationRule, Holds) { EXPECT_TRUE(GetParam().run()); }

TEST_P(ReplicationRule, IsNeeded) {
  test_hooks.weakened_rule = GetParam().rule;
  EXPECT_FALSE(GetParam().run());
}

namespace {

// Each scenario returns whether its outcome is right.

bool keeps_delete_after_late_put(Duration store_clock_offset) {
  Sites sites;
  sites.store.is_picket = true;
  sites.create_replication();
  EXPECT_TRUE(sites.wait_until_delivered());
  sites.store.start_time += store_clock_offset;
  sites.world.run_for(2min);
  sites.store.choose_fate = [](const HttpRequest& request) {
    return is_object_write(request) ? Fate::kDelayed : Fate::kServed;
  };
  sites.put("key", "body");
  EXPECT_TRUE(sites.world.run_until([&] { return !sites.store.delayed_requests.empty(); }, 1min));
  sites.set_store_down(false);
  EXPECT_TRUE(sites.calls->remove("key").ok());
  EXPECT_TRUE(sites.wait_until_delivered());
  sites.store.serve_delayed_requests();
  return sites.store.bodies.empty();
}

bool keeps_delete_after_late_body(bool replaces_primaries) {
  Sites sites;
  sites.create_replication();
  EXPECT_TRUE(sites.wait_until_delivered());
  sites.delay_next_body([&] { sites.put("key", "body"); });
  if (replaces_primaries) {
    for (sim::NodeServer& node : sites.cluster.get_nodes()) node.kill();
    for (sim::NodeServer& node : sites.cluster.get_nodes()) node.start();
    EXPECT_TRUE(sites.cluster.wait_until_clean());
  }
  EXPECT_TRUE(sites.calls->remove("key").ok());
  EXPECT_TRUE(sites.wait_until_delivered());
  sites.store.serve_delayed_requests();
  return sites.store.bodies.empty();
}

bool keeps_tags_after_late_body() {
  Sites sites;
  sites.put("key", "body");
  sites.create_replication();
  EXPECT_TRUE(sites.wait_until_delivered());
  VersionCalls calls{*sites.calls};
  sites.delay_next_body([&] { EXPECT_TRUE(calls.set_tags("key", "", {{"a", "1"}}).ok()); });
  EXPECT_TRUE(calls.set_tags("key", "", {{"a", "2"}}).ok());
  EXPECT_TRUE(sites.wait_until_delivered());
  sites.store.serve_delayed_requests();
  return sites.store.tags["key"] == "a=2";
}

bool refuses_store_that_hides_uploads() {
  Sites sites;
  sites.store.lists_uploads = false;
  sites.create_replication();
  sites.world.run_for(10s);
  return sites.get_state().error().find("does not list and abort") != std::string::npos;
}

bool keeps_copy_while_source_is_unreadable() {
  Sites sites;
  sites.create_replication();
  sites.put("key", "first");
  EXPECT_TRUE(sites.wait_until_delivered());
  sites.world.run_for(2min);
  bool was_deleted = false;
  sites.store.on_write = [&](const auto&, const std::string* body) { was_deleted |= !body; };
  // The delivery's first request identifies the store, and precedes its read of the source.
  bool has_started = false;
  sites.store.get_latency = [&](const auto&) { return (has_started = true, 20ms); };
  sites.put("key", "second");
  EXPECT_TRUE(sites.world.run_until([&] { return has_started; }, 1min));
  for (sim::NodeServer& node : sites.cluster.get_nodes()) node.pause();
  sites.world.run_for(20s);
  for (sim::NodeServer& node : sites.cluster.get_nodes()) node.resume();
  EXPECT_TRUE(sites.wait_until_delivered());
  return !was_deleted && sites.store.bodies["key"] == "second";
}

bool copies_only_whole_versions() {
  Sites sites;
  sites.create_replication();
  EXPECT_TRUE(sites.wait_until_delivered());
  bool is_mixed = false;
  sites.store.on_write = [&](const auto&, const std::string* body) {
    is_mixed |= body->front() != body->back();
  };
  bool is_sending = false;
  sites.store.get_latency = [&](const HttpRequest& request) {
    is_sending |= request.head.query.contains("partNumber");
    return 3s;
  };
  const auto put_parts = [&](char byte) {
    const UploadRef upload = *sites.calls->create_upload("video");
    const std::vector<PartRef> parts{
        *sites.calls->put_part(upload, 1, std::string(5 * kMebibyte, byte)),
        *sites.calls->put_part(upload, 2, std::string(1, byte))};
    EXPECT_TRUE(sites.calls->complete(upload, parts).ok());
  };
  put_parts('a');
  EXPECT_TRUE(sites.world.run_until([&] { return is_sending; }, 1min));
  put_parts('b');
  EXPECT_TRUE(sites.wait_until_delivered());
  EXPECT_EQ(sites.store.bodies["video"].front(), 'b');
  return !is_mixed;
}

bool finds_new_body_with_kept_etag() {
  Sites sites;
  const WriteOptions options{.etag = encode_hex(compute_digest(Algorithm::kMd5, "old"))};
  sites.put("key", "old", options);
  sites.create_replication();
  EXPECT_TRUE(sites.wait_until_delivered());
  sites.set_store_down(true);
  sites.put("key", "new", options);
  sites.world.run_for(5s);
  sites.set_store_down(false);
  EXPECT_TRUE(sites.wait_until_delivered());
  return sites.store.bodies["key"] == "new";
}

bool keeps_key_that_another_would_alias() {
  Sites sites;
  sites.put("key", "regular");
  sites.create_replication();
  EXPECT_TRUE(sites.wait_until_delivered());
  sites.put("/key", "renamed");
  sites.world.run_for(5s);
  EXPECT_TRUE(sites.calls->remove("/key").ok());
  EXPECT_TRUE(sites.wait_until_delivered());
  return sites.store.bodies == Bodies{{"key", "regular"}};
}

bool refuses_store_without_expiry() {
  Sites sites;
  sites.store.checks_expiry = false;
  sites.create_replication();
  sites.world.run_for(10s);
  return sites.get_state().error().find("accepts expired requests") != std::string::npos;
}

bool keeps_objects_of_a_used_bucket() {
  Sites sites;
  const Bodies expected = sites.store.bodies = {{"shared", "theirs"}, {"other", "theirs"}};
  sites.put("first", "ours");
  sites.create_replication();
  sites.put("shared", "ours");
  sites.world.run_for(1min);
  return sites.store.bodies == expected;
}

bool completes_only_after_last_copy() {
  Sites sites;
  for (int index = 0; index < 30; ++index) sites.put(std::to_string(index), "body");
  sites.store.choose_fate = [](const HttpRequest& request) {
    return request.head.encoded_path.ends_with("/17") ? Fate::kRefused : Fate::kServed;
  };
  sites.create_replication(2);
  sites.world.run_for(1min);
  const bool is_complete = sites.get_state().incomplete_reason().empty();
  sites.set_store_down(false);
  EXPECT_TRUE(sites.wait_until_delivered());
  EXPECT_EQ(sites.store.bodies.size(), 30);
  return !is_complete;
}

bool is_incomplete_after_gap() {
  Sites sites(1, {{"feed_max_bytes", "65536"}});
  sites.create_replication();
  EXPECT_TRUE(sites.wait_until_delivered());
  sites.set_store_down(true);
  constexpr size_t kKeyCount = 200;
  for (size_t index = 0; index < kKeyCount; ++index) {
    sites.put(fmt::format("{:01000}", index), "body");
    sites.world.run_for(50ms);
  }
  sites.set_store_down(false);
  const bool is_complete = sites.wait_until_delivered(2min);
  EXPECT_LT(sites.store.bodies.size(), kKeyCount);
  sites.start_sync();
  EXPECT_TRUE(sites.wait_until_delivered(30min));
  EXPECT_EQ(sites.store.bodies.size(), kKeyCount);
  return !is_complete;
}

bool keeps_copy_of_a_lost_object() {
  Sites sites;
  sites.create_replication();
  EXPECT_TRUE(sites.wait_until_delivered());
  sites.lose_writes([&] { sites.put("lost", "body"); });
  // As a sync does that has not heard of the loss.
  EXPECT_TRUE(run_call<Status>(sites.world, [&](auto done) {
                enqueue_key(sites.cluster.get_admin().get_core(), sites.subscription.bucket_id,
                            sites.subscription.id, "lost", proto::FEED_COMPARE_KEY, done);
              }).ok());
  sites.put("later", "body");
  EXPECT_FALSE(sites.wait_until_delivered(1min));
  EXPECT_TRUE(sites.get_state().has_source_loss());
  const bool is_kept = sites.store.bodies == Bodies{{"later", "body"}, {"lost", "body"}};
  sites.start_sync();
  EXPECT_TRUE(sites.wait_until_delivered());
  EXPECT_EQ(sites.store.bodies, (Bodies{{"later", "body"}}));
  return is_kept;
}

bool keeps_dropped_body_pending() {
  Sites sites;
  sites.put("empty/", "");
  sites.create_replication();
  EXPECT_TRUE(sites.wait_until_delivered());
  sites.put("full/", "body");
  return !sites.wait_until_delivered(1min);
}

bool sends_nothing_to_an_old_url() {
  Sites sites;
  sites.create_replication();
  EXPECT_TRUE(sites.wait_until_delivered());
  sim::SimulatedClient& gateway = sites.gateways.front().client;
  for (const sim::MonitorServer& monitor : sites.cluster.get_monitors()) {
    sites.cluster.get_network().partition({&gateway.get_host()}, {&monitor.get_host()});
  }
  proto::AdminRequest request;
  *request.mutable_put_destination() = sites.gateways.front().replication.get_destination().record;
  request.mutable_put_destination()->set_url("http://moved");
  EXPECT_TRUE(sites.cluster.get_admin().run_command(request).ok());
  sites.world.run_for(10s);
  sites.put("key", "body");
  sites.world.run_for(1min);
  return sites.store.bodies.empty();
}

bool refuses_second_replication_to_one_bucket() {
  Sites sites;
  sites.create_replication();
  ReplicatingGateway& gateway = sites.gateways.front();
  sim::Process& process = gateway.client.get_process();
  auto destination = std::make_shared<Destination>(sites.record, sites.store.create_client(process),
                                                   RequestSigner("id", "secret", "region"));
  RemoteBucket remote(process, *destination->http, destination->signer, "copies");
  BucketSubscription second = sites.subscription;
  second.id = SubscriptionId{to_number(second.id) + 1};
  const DestinationFinder find_destination = [&](const auto&) { return destination; };
  Task<> check = check_target(process, gateway.client.get_core(), second, remote, find_destination);
  PICKET_CHECK(sites.world.run_until([&] { return check.await_ready(); }, 1min));
  try {
    check.await_resume();
  } catch (const StatusError& error) {
    return error.get_code() == StatusCode::kAlreadyExists;
  }
  return false;
}

INSTANTIATE_TEST_SUITE_P(
    Rules, ReplicationRule,
    testing::ValuesIn(std::vector<RuleScenario>{
        {"replica_write_outlives_lease", [] { return keeps_delete_after_late_put(0s); }},
        {"replica_write_retried_before_expiry", [] { return keeps_delete_after_late_put(1h); }},
        {"replica_expiry_by_local_clock", [] { return keeps_delete_after_late_put(-10min); }},
        {"replica_puts_late_body", [] { return keeps_delete_after_late_body(false); }},
        {"replica_keeps_earlier_uploads", [] { return keeps_delete_after_late_body(true); }},
        {"replica_puts_late_tags", keeps_tags_after_late_body},
        {"replica_abort_unchecked", refuses_store_that_hides_uploads},
        {"replica_deleted_after_any_error", keeps_copy_while_source_is_unreadable},
        {"replica_mixes_versions", copies_only_whole_versions},
        {"replica_compared_by_etag", finds_new_body_with_kept_etag},
        {"replica_key_renamed", keeps_key_that_another_would_alias},
        {"replica_expiry_unchecked", refuses_store_without_expiry},
        {"replica_overwrites_bucket", keeps_objects_of_a_used_bucket},
        {"replica_written_before_check", keeps_objects_of_a_used_bucket},
        {"replica_copy_not_read_back", keeps_dropped_body_pending},
        {"replica_sent_to_old_url", sends_nothing_to_an_old_url},
        {"replica_target_shared", refuses_second_replication_to_one_bucket},
        {"sync_ends_early", completes_only_after_last_copy},
        {"replication_ignores_gap", is_incomplete_after_gap},
        {"replica_follows_loss", keeps_copy_of_a_lost_object}}),
    [](const auto& info) { return info.param.rule; });

TEST(Replication, ObjectCrossesALinkThatIsTooNarrowForOnePut) {
  Sites sites;
  sites.store.is_picket = true;
  sites.store.get_latency = [](const HttpRequest& request) -> Duration {
    return request.head.method == "PUT" && request.head.encoded_path.ends_with("/photo") ? 2min
                                                                                         : 20ms;
  };
  sites.put("photo", std::string(kMebibyte, 'a'));
  sites.create_replication();
  ASSERT_TRUE(sites.wait_until_delivered(10min));
  EXPECT_EQ(sites.store.bodies["photo"].size(), kMebibyte);
}

TEST(Replication, StoreWithoutTagsGetsTheBytesOnceAndTheKeyStaysPending) {
  Sites sites;
  sites.store.has_tags = false;
  sites.create_replication();
  ASSERT_TRUE(sites.wait_until_delivered());
  size_t write_count = 0;
  sites.store.on_write = [&](const auto&, const auto*) { ++write_count; };
  sites.put("key", "body", {.tags = {{"a", "1"}}});
  EXPECT_FALSE(sites.wait_until_delivered(1min));
  EXPECT_EQ(sites.store.bodies, (Bodies{{"key", "body"}}));
  EXPECT_EQ(write_count, 1);
}

// The outage outlasts feed_recheck_delay_ms.
TEST(Replication, BacklogSurvivesALongOutageWithASplitAndRestarts) {
  Sites sites;
  sites.put("deleted", "body");
  sites.create_replication();
  ASSERT_TRUE(sites.wait_until_delivered());
  sites.set_store_down(true);
  ASSERT_TRUE(sites.calls->remove("deleted").ok());
  proto::AdminRequest request;
  request.mutable_split_groups()->set_force(true);
  ASSERT_TRUE(sites.cluster.get_admin().run_command(request).ok());
  Bodies expected;
  for (sim::NodeServer& node : sites.cluster.get_nodes()) {
    for (int index = 0; index < 10; ++index) {
      const std::string key = std::to_string(expected.size());
      sites.put(key, expected[key] = node.get_name());
    }
    sites.world.run_for(12min);
    node.cut_power();
    node.start();
    ASSERT_TRUE(sites.cluster.wait_until_clean());
  }
  ASSERT_EQ(sites.cluster.get_map().groups.size(), 4);
  sites.set_store_down(false);
  ASSERT_TRUE(sites.wait_until_delivered());
  EXPECT_EQ(sites.store.bodies, expected);
}

TEST(Replication, TransientErrorLeavesNoCopyWithoutItsTags) {
  Sites sites;
  sites.create_replication();
  ASSERT_TRUE(sites.wait_until_delivered());
  size_t upload_count = 0;
  sites.store.choose_fate = [&](const HttpRequest& request) {
    if (request.head.method != "POST" || !request.head.query.contains("uploads"))
      return Fate::kServed;
    EXPECT_TRUE(request.head.headers.contains("x-amz-tagging"));
    return ++upload_count == 1 ? Fate::kForbidden : Fate::kServed;
  };
  sites.put("key", "body", {.tags = {{"a", "1"}}});
  ASSERT_TRUE(sites.wait_until_delivered());
  EXPECT_EQ(sites.store.tags["key"], "a=1");
}

// As while a load balancer mixes gateways of 0.4.0 with newer ones.
TEST(Replication, CopyIsWholeAlthoughTheKindOfServerChanges) {
  Sites sites;
  sites.store.is_picket = true;
  sites.create_replication();
  ASSERT_TRUE(sites.wait_until_delivered());
  const std::string body(kPartBytes + 1, 'a');
  // The large object waits for its share of the window, while a response changes the kind.
  sites.store.choose_fate = [&](const HttpRequest& request) {
    if (is_object_write(request)) sites.store.is_picket = false;
    return Fate::kServed;
  };
  sites.store.get_latency = [](const auto& request) { return is_object_write(request) ? 5s : 0s; };
  sites.put("small", "body");
  sites.put("large", body);
  ASSERT_TRUE(sites.wait_until_delivered());
  EXPECT_EQ(sites.store.bodies["large"].size(), body.size());
}

TEST(Replication, WriteOvertakesTheInitialCopy) {
  Sites sites;
  for (int index = 0; index < 200; ++index) sites.put(std::to_string(index), "body");
  sites.store.get_latency = [](const auto& request) { return is_object_write(request) ? 2s : 0s; };
  sites.create_replication();
  sites.world.run_for(10s);
  sites.put("new", "body");
  ASSERT_TRUE(sites.world.run_until([&] { return sites.store.bodies.contains("new"); }, 5min));
  EXPECT_LT(sites.store.bodies.size(), 100);
}

TEST(Replication, DestinationIsDownOnlyIfItRefusesItsListingToo) {
  Sites sites;
  sites.create_replication();
  ASSERT_TRUE(sites.wait_until_delivered());
  const std::deque<DeliveryResult>& results = sites.gateways.front().results;
  sites.store.choose_fate = [](const HttpRequest& request) {
    return request.head.encoded_path.ends_with("/key") ? Fate::kForbidden : Fate::kServed;
  };
  sites.put("key", "body");
  sites.world.run_for(10s);
  ASSERT_GT(results.size(), 5);
  EXPECT_TRUE(std::ranges::none_of(results, &DeliveryResult::is_destination_down));
  sites.store.choose_fate = [](const auto&) { return Fate::kForbidden; };
  sites.world.run_for(5s);
  EXPECT_TRUE(results.back().is_destination_down);
}

TEST(Replication, SyncWaitsForADeepBacklogWithoutAGap) {
  constexpr size_t kKeyCount = 1500;
  Sites sites;
  for (size_t index = 0; index < kKeyCount; ++index) sites.put(std::to_string(index), "body");
  sites.store.get_latency = [](const auto& request) { return is_object_write(request) ? 1s : 0s; };
  sites.create_replication(2);
  sites.world.run_for(30s);
  EXPECT_EQ(sites.get_state().phase(), proto::SYNC_SOURCE);
  ASSERT_TRUE(sites.wait_until_delivered());
  EXPECT_EQ(sites.store.bodies.size(), kKeyCount);
  EXPECT_EQ(sites.get_state().key_count(), kKeyCount);
}

TEST(Replication, AnotherGatewayContinuesTheSync) {
  Sites sites;
  for (int index = 0; index < 30; ++index) sites.put(std::to_string(index), "body");
  sites.store.get_latency = [](const auto&) { return 500ms; };
  sites.create_replication(2);
  while (sites.get_state().phase() != proto::SYNC_DESTINATION) sites.world.run_for(100ms);
  for (ReplicatingGateway& gateway : sites.gateways) {
    if (gateway.owner_id == sites.get_state().owner_id()) gateway.client.get_process().pause();
  }
  ASSERT_TRUE(sites.wait_until_delivered());
  EXPECT_EQ(sites.store.bodies.size(), 30);
}

void inject_random_fault(Sites& sites, sim::Random& random) {
  const Duration duration = std::chrono::seconds(random.draw_index(50) + 1);
  sim::NodeServer& node = sites.cluster.get_nodes()[random.draw_index(3)];
  sim::Process& gateway = sites.gateways[random.draw_index(3)].client.get_process();
  const auto is_healthy = [](sim::NodeServer& server) { return server.is_running(); };
  if (random.draw_index(2) == 0) {
    if (gateway.is_paused()) return;
    gateway.pause();
    sites.world.schedule(duration, [&gateway] { gateway.resume(); });
  } else if (std::ranges::all_of(sites.cluster.get_nodes(), is_healthy)) {
    node.kill();
    sites.world.schedule(duration / 5, [&node] { node.start(); });
  }
}

// Bodies are increasing numbers, and a deleted key is never written again.
class RandomReplication : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomReplication, CopyNeverGoesBackAndEndsEqual) {
  Sites sites(GetParam());
  sim::Random random(GetParam());
  sites.store.is_picket = GetParam() > 10;
  sites.store.start_time += std::chrono::minutes(random.draw_index(20)) - 10min;
  sites.create_replication(3);
  ASSERT_TRUE(sites.wait_until_delivered());
  std::map<std::string, uint64_t> newest_numbers;
  sites.store.on_write = [&](const std::string& key, const std::string* body) {
    const uint64_t number = body ? std::stoull(*body) : UINT64_MAX;
    EXPECT_GE(number, std::exchange(newest_numbers[key], number)) << key;
  };
  sites.store.choose_fate = [&](const HttpRequest&) {
    return random.draw_index(12) > 0
               ? Fate::kServed
               : random.draw_choice({Fate::kDelayed, Fate::kBodyDelayed, Fate::kRefused});
  };
  Bodies expected;
  std::array<std::string, 6> keys;
  for (uint64_t number = 0; number < 300; ++number) {
    std::string& key = keys.at(random.draw_index(keys.size()));
    if (key.empty()) key = std::to_string(number);
    if (expected.contains(key) && random.draw_index(4) == 0) {
      while (!sites.calls->remove(key).ok()) continue;
      expected.erase(std::exchange(key, ""));
    } else {
      expected[key] = std::to_string(number);
      while (!sites.calls->put(key, expected[key]).ok()) continue;
    }
    if (random.draw_index(25) == 0) inject_random_fault(sites, random);
    if (random.draw_index(20) == 0) sites.store.serve_delayed_requests();
    sites.world.run_for(std::chrono::milliseconds(random.draw_index(1000)));
  }
  sites.set_store_down(false);
  ASSERT_TRUE(sites.wait_until_delivered());
  sites.store.serve_delayed_requests();
  sites.world.run_for(1min);
  EXPECT_EQ(sites.store.bodies, expected);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomReplication, testing::Range<uint64_t>(1, 16));

}  // namespace
}  // namespace picket::gateway
