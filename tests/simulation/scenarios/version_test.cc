// Versions through faults (V2 to V8).
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "base/storage_key.h"
#include "client/records/dispatcher.h"
#include "client/records/record.h"
#include "simulation/scenarios/scenario.h"
#include "unit/client/version_calls.h"

namespace picket::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;

constexpr const char* kVersionedBucket = "versions";

bool is_read(const MessageView& message) { return message.envelope.client_request().has_read(); }

// The history of calls has no versions, so these tests use a bucket of their own.
class Versions : public Scenario {
 protected:
  void start_with_bucket(const ClusterOptions& options = {}) {
    start_cluster(options);
    proto::AdminRequest request;
    request.mutable_create_bucket()->set_name(kVersionedBucket);
    ASSERT_TRUE(client->run_command(request).ok());
    calls.emplace(make_calls(*client));
  }

  void start_with_versioning(const ClusterOptions& options = {}) {
    start_with_bucket(options);
    ASSERT_TRUE(calls->set_versioning(Versioning::kEnabled).ok());
  }

  VersionCalls make_calls(SimulatedClient& owner) {
    return {{cluster->get_world(), owner.get_core(), kVersionedBucket}};
  }

  // The body differs from all others.
  std::string put_version(const std::string& key, size_t size = 100) {
    std::string body = fmt::format("{:x<{}}", bodies_.size(), size);
    const std::string version_id = calls->put_version(key, body);
    bodies_[{key, version_id}] = std::move(body);
    return version_id;
  }

  void remove_version(const std::string& key, const std::string& version_id) {
    ASSERT_TRUE(calls->remove_version(key, version_id).ok());
    bodies_.erase({key, version_id});
  }

  void expect_all_versions() {
    for (const auto& [name, body] : bodies_) {
      EXPECT_EQ(calls->get_version_body(name.first, name.second), body) << name.first;
    }
  }

  // Leaves P as the only holder of a body that is current and of one that is not. The other members
  // then hold rows in which the two have changed roles.
  void change_roles_of_last_bodies() {
    put_version("demoted");
    put_version("promoted");
    const std::string newest = put_version("promoted");
    run_for(1s);
    drop_messages({.kind = GroupMessage::kBodyReply});
    for (NodeServer* node : {b, c}) {
      const Member old{node->get_id(), cluster->get_map().get_node(node->get_id()).incarnation};
      node->wipe_disk();
      node->start();
      wait_until([&] { return std::ranges::count(get_record().members, old) == 0; });
      wait_until_active();
      run_for(2s);
    }
    p->kill();
    wait_for_failover(*p);
    put_version("demoted");
    remove_version("promoted", newest);
    run_for(5s);  // The index has the moved rows, and earlier requests for bodies have ended.
  }

  std::optional<VersionCalls> calls;

 private:
  std::map<std::pair<std::string, std::string>, std::string> bodies_;
};

TEST_F(Versions, EnablingWaitsForAPrimaryThatLacksTheMap) {
  start_with_bucket();
  calls->put_version("a", "kept");
  drop_messages({.to = p, .condition = is_map_update});
  const Status status = calls->set_versioning(Versioning::kEnabled);
  // As in a client of release 0.4.0, a delete says nothing about versions.
  if (status.ok()) static_cast<void>(calls->remove("a"));
  clear_message_rules();
  ASSERT_TRUE(calls->set_versioning(Versioning::kEnabled).ok());
  ASSERT_TRUE(calls->remove("a").ok());
  EXPECT_EQ(calls->get_version_body("a", kNullVersionId), "kept");
}

TEST_F(Versions, AreRefusedUntilTheUpgradeHasFinished) {
  start_with_bucket({.settings = {{"max_feature_version", "4"}}});
  calls->put_version("a", "1");
  for (const Status& status :
       {calls->set_versioning(Versioning::kEnabled), calls->list_versions().status(),
        calls->remove_version("a", kNullVersionId).status(),
        calls->set_tags("a", "", {{"k", "v"}}).status(),
        calls->put("a", "2", {.tags = {{"k", "v"}}}).status()}) {
    EXPECT_THAT(status.message(), testing::HasSubstr("finish the upgrade"));
  }
  EXPECT_EQ(calls->get_body("a"), "1");
}

// C lacks the second put, and B holds its removal. Both would name the first version.
TEST_F(Versions, HedgedReadDoesNotCountAnUncommittedRemoval) {
  start_with_versioning();
  VersionCalls reader = make_calls(add_client({{"client_request_timeout_ms", "1000"}}));
  put_version("a");
  run_for(100ms);
  pause_monitors();
  stop_replication_to(*c);
  const std::string second = put_version("a");
  run_for(100ms);
  p->get_disk().set_hung(true);
  const uint64_t sequence = get_replica(*b).last_version.sequence;
  const auto removal = calls->start_remove_version("a", second);
  run_for(20ms);
  ASSERT_GT(get_replica(*b).last_version.sequence, sequence);
  ASSERT_FALSE(removal->outcome);
  p->pause();
  EXPECT_EQ(reader.stat("a").status().code(), StatusCode::kUnavailable);
}

TEST_F(Versions, HedgedReadDoesNotReturnTheTagsOfALaggingBackup) {
  start_with_versioning();
  VersionCalls reader = make_calls(add_client({{"client_request_timeout_ms", "1000"}}));
  calls->put_version("a", "1", {{"k", "old"}});
  run_for(500ms);
  pause_monitors();
  stop_replication_to(*c);
  ASSERT_TRUE(calls->set_tags("a", "", {{"k", "new"}}).ok());
  run_for(500ms);
  p->pause();
  const size_t& reply_count = count_messages({.from = c, .condition = is_client_reply});
  EXPECT_EQ(reader.stat("a").status().code(), StatusCode::kUnavailable);
  EXPECT_GT(reply_count, 0);
}

// The new primary omits the large body, because the deposed one may still send it.
TEST_F(Versions, BodyFromADeposedPrimaryComesWithoutItsOldTags) {
  start_with_versioning();
  SimulatedClient& host =
      add_client({{"client_hedged_reads", "false"}, {"client_cache_bytes", "0"}});
  VersionCalls reader = make_calls(host);
  calls->put_version("a", std::string(100'000, 'x'), {{"k", "old"}});
  ASSERT_TRUE(reader.get("a").ok());
  cut_off({&p->get_host(), &host.get_host()});
  wait_for_failover(*p);
  ASSERT_TRUE(calls->set_tags("a", "", {{"k", "new"}}).ok());

  hold_messages({.from = p, .condition = is_client_reply});
  const size_t& old_reply_count = count_messages({.from = p, .condition = is_client_reply});
  const auto get = reader.start_get("a");
  wait_until([&] { return old_reply_count > 0; });
  const size_t& new_reply_count =
      count_messages({.from = &get_primary(), .condition = [](const MessageView& message) {
                        return message.envelope.client_reply().has_object();
                      }});
  drop_messages({.condition = [](const MessageView& message) {
    return message.envelope.client_request().read().kind() == proto::READ_BODY;
  }});
  get_network().heal();
  wait_until([&] { return new_reply_count > 0; });
  run_for(5ms);
  clear_message_rules();
  get_network().release_held_messages();
  EXPECT_EQ(finish_call(cluster->get_world(), get)->info.tags, (Tags{{"k", "new"}}));
}

TEST_F(Versions, BackupsServeANoncurrentVersionWhileThePrimaryIsPaused) {
  start_with_versioning();
  put_version("a");
  put_version("a");
  run_for(500ms);
  pause_monitors();
  p->pause();
  expect_all_versions();
}

// The write is committed on the backups, so its reader must wait for the primary's disk or for
// them.
TEST_F(Versions, PrimaryWithAHungDiskDoesNotReturnARemovedVersion) {
  start_with_versioning();
  VersionCalls reader = make_calls(add_client({{"client_hedged_reads", "false"}}));
  const std::string first = put_version("a");
  const std::string second = put_version("a");
  run_for(100ms);
  p->get_disk().set_hung(true);
  remove_version("a", second);
  const size_t& read_count = count_messages({.to = p, .condition = is_read});
  EXPECT_EQ(reader.stat("a")->version_id, first);
  EXPECT_GT(read_count, 0);
}

TEST_F(Versions, RetriesAtAPrimaryFilledFromASnapshotReturnTheFirstResults) {
  start_with_versioning({.settings = {{"log_retention_entries", "2"}, kNoArchive}});
  const std::string tagged = put_version("tagged");
  const std::string marker = calls->remove_current("marked")->version_id;
  SimulatedClient& writer = add_client({{"client_request_timeout_ms", "30000"}});
  VersionCalls retrying = make_calls(writer);
  stop_replication_to(*c);
  get_network().block(p->get_host(), writer.get_host());
  const auto put = retrying.start_put_version("put", "1");
  const auto tagging = retrying.start_set_tags("tagged", "", {{"k", "v"}});
  const auto removal = retrying.start_remove_version("marked", marker);
  run_for(20ms);
  get_network().isolate(writer.get_host());
  const std::string put_id = calls->stat("put")->version_id;
  put_version("tagged");
  ASSERT_TRUE(calls->set_versioning(Versioning::kSuspended).ok());
  put_objects("filler", 10);
  run_for(500ms);

  clear_message_rules();
  move_primary_to(*c);
  wait_until_active();
  ASSERT_GT(c->get_metric("node_snapshots_installed_total"), 0);
  get_network().heal();
  World& world = cluster->get_world();
  EXPECT_EQ(finish_call(world, put)->version_id, put_id);
  EXPECT_EQ(finish_call(world, tagging)->version_id, tagged);
  EXPECT_TRUE(finish_call(world, removal)->is_delete_marker);
  EXPECT_THAT(calls->describe_versions({.prefix = "put"}), ElementsAre("put=1*"));
  EXPECT_THAT(calls->stat("tagged")->tags, testing::IsEmpty());
  ASSERT_TRUE(calls->set_versioning(Versioning::kEnabled).ok());
}

TEST_F(Versions, LaggingHolderSuppliesBodiesWhoseRowsHaveMovedElsewhere) {
  start_with_versioning();
  change_roles_of_last_bodies();
  clear_message_rules();
  stop_replication_to(*p);
  p->start();
  wait_until([&] { return b->get_store().get_missing_body_count(kGroup) == 0; });
  expect_all_versions();
}

TEST_F(Versions, SnapshotKeepsLastBodiesWhoseRowsHaveMoved) {
  start_with_versioning({.settings = {{"log_retention_entries", "2"}, kNoArchive}});
  change_roles_of_last_bodies();
  put_objects("filler", 10);
  run_for(1s);
  p->start();
  wait_until_booted(*p);
  wait_until([&] { return p->get_metric("node_snapshots_installed_total") > 0; });
  clear_message_rules();
  wait_until_clean();
  expect_all_versions();
}

TEST_F(Versions, ArchiveCarriesRemovalsAndTags) {
  start_with_versioning({.settings = {{"log_retention_entries", "4"}}});
  const std::string first = put_version("a");
  const std::string second = put_version("a");
  run_for(1s);
  c->kill();
  wait_until([&] { return !is_up(*c); });
  remove_version("a", second);
  ASSERT_TRUE(calls->set_tags("a", first, {{"k", "v"}}).ok());
  for (int count = 0; count < 20; ++count) put_version("b");
  run_for(2s);
  c->start();
  wait_until_clean();
  EXPECT_EQ(c->get_metric("node_snapshots_installed_total"), 0);
  move_primary_to(*c);
  EXPECT_EQ(calls->stat("a")->tags, (Tags{{"k", "v"}}));
  expect_all_versions();
}

TEST_F(Versions, CompactionMovesNoncurrentBodiesAndErasesRemovedOnes) {
  start_with_versioning(
      {.settings = {{"store_erase_time_ms", "10000"}, {"store_cache_bytes", "0"}}});
  const std::string secret(2000, '#');
  for (int count = 0; count < 150; ++count) {
    const std::string key = std::to_string(count % 7);
    put_version(key, 2000);
    const std::string removed = calls->put_version(key, "etag of twenty bytes" + secret);
    if (count % 2 == 0) put_version(key, 2000);
    remove_version(key, removed);
    run_for(50ms);
  }
  run_for(15s);
  for (NodeServer* node : {p, b, c}) {
    EXPECT_GT(node->get_metric("store_compacted_bytes_total"), 0);
    for (const auto& [name, file] : node->save_image().files) {
      for (const Buffer& block : file.blocks) {
        EXPECT_EQ(block.view().find(secret.substr(0, 100)), std::string::npos) << name;
      }
    }
    node->cut_power();
    node->start();
  }
  wait_until_clean();
  expect_all_versions();
}

TEST_F(Versions, FullDisksAdmitRemovalsAndOneMarkerForEachObject) {
  start_with_versioning(
      {.settings = {{"store_capacity_bytes", "8388608"}, {"store_reserve_bytes", "524288"}}});
  std::vector<std::string> version_ids;
  for (const size_t size : {100'000, 1000}) {
    while (true) {
      const auto put =
          finish_call(cluster->get_world(), calls->start_put_version("a", std::string(size, 'x')));
      if (!put.ok()) break;
      version_ids.push_back(put->version_id);
    }
  }
  for (NodeServer* node : {p, b, c})
    node->get_disk().conditions.capacity_bytes = node->get_disk().get_used_bytes();
  wait_until([&] { return p->get_store().get_available_bytes() == 0; });
  const Result<WriteInfo> marker = calls->remove_current("a");
  ASSERT_TRUE(marker.ok()) << marker.status().message();
  EXPECT_EQ(calls->get("a").status().code(), StatusCode::kNotFound);
  EXPECT_EQ(calls->remove("a").code(), StatusCode::kNoSpace);
  EXPECT_EQ(calls->remove("absent").code(), StatusCode::kNoSpace);
  version_ids.push_back(marker->version_id);
  for (const std::string& version_id : version_ids) remove_version("a", version_id);
  wait_until([&] { return p->get_store().get_available_bytes() > 1'000'000; }, 2min);
}

// A marker or a promotion writes a whole row, and would take the journal's space from the deletes.
TEST_F(Versions, IndexThatIsShortOfSpaceAdmitsOnlyPlainRemovals) {
  start_with_versioning();
  const std::string first = put_version("a");
  const std::string second = put_version("a");
  const std::string key =
      make_storage_key(KeySpace::kObject, cluster->get_map().bucket_ids.at(kVersionedBucket), "a");
  const auto expire_object = [&] {
    Dispatcher& dispatcher = calls->core.get_dispatcher();
    return run_call<Result<WriteInfo>>(
               calls->world,
               [&](auto done) {
                 write_record(dispatcher,
                              {.key = key, .is_delete = true, .access_key_version = UINT64_MAX},
                              dispatcher.make_deadline(), done);
               })
        .status()
        .code();
  };
  p->get_index().is_space_short = true;
  EXPECT_EQ(expire_object(), StatusCode::kNoSpace);
  EXPECT_EQ(calls->remove_version("a", second).status().code(), StatusCode::kNoSpace);
  remove_version("a", first);
  remove_version("a", second);
  p->get_index().is_space_short = false;
  EXPECT_EQ(expire_object(), StatusCode::kOk);
}

// The primary's disk needs 1 s for a write. The key has an entry that only the backups have stored.
class KnownIssueSlowPrimaryDisk : public Versions {
 protected:
  void SetUp() override {
    start_with_versioning();
    first_version_id = put_version("a");
    p->get_disk().conditions.write_latency = {1s, 1s};
    ASSERT_LT(measure_latency([&] { put_version("a"); }), kMaxLatency);
  }

  Duration measure_latency(const std::function<void()>& run_request) {
    const Duration start_time = get_time();
    run_request();
    return get_time() - start_time;
  }

  static constexpr Duration kMaxLatency = 100ms;
  std::string first_version_id;
};

TEST_F(KnownIssueSlowPrimaryDisk, DoesNotDelayTagging) {
  const Duration latency =
      measure_latency([&] { ASSERT_TRUE(calls->set_tags("a", "", {{"k", "v"}}).ok()); });
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(latency, kMaxLatency), "latency");
}

TEST_F(KnownIssueSlowPrimaryDisk, DoesNotDelayAPutBehindTheRemovalOfAVersion) {
  const auto removal = calls->start_remove_version("a", first_version_id);
  run_for(10ms);
  const Duration latency = measure_latency([&] { put_version("a"); });
  EXPECT_TRUE(finish_call(cluster->get_world(), removal).ok());
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(latency, kMaxLatency), "latency");
}

TEST_F(Versions, ScrubRebuildsAReplicaWithOtherTags) {
  start_with_versioning();
  const std::string first = calls->put_version("a", "1", {{"k", "right"}});
  put_version("a");
  run_for(1s);
  write_checkpoint(*c);
  c->kill();
  for (auto& [row_key, value] : c->get_index().entries) {
    if (const size_t offset = value.find("right"); offset != std::string::npos)
      value.replace(offset, 5, "wrong");
  }
  c->start();
  convergence.scrub = true;
  ASSERT_THAT(check_convergence(*cluster, convergence), testing::IsEmpty());
  EXPECT_GT(c->get_metric("node_snapshots_installed_total"), 0);
  move_primary_to(*c);
  EXPECT_EQ(calls->stat_version("a", first)->tags, (Tags{{"k", "right"}}));
}

TEST_F(Versions, SurviveAnAcceptedLoss) {
  start_with_versioning();
  for (int count = 0; count < 3; ++count) put_version("a");
  ASSERT_TRUE(calls->remove("a").ok());
  run_for(1s);
  cluster->get_history().find_loss_time = [this](const std::string&) {
    return cluster->find_loss_time(kGroup);
  };
  for (NodeServer* node : {p, b}) node->wipe_disk();
  for (NodeServer* node : {p, b}) node->start();
  run_for(5s);
  proto::AdminRequest request;
  request.mutable_accept_loss()->set_all(true);
  ASSERT_TRUE(cluster->get_admin().run_command(request).ok());
  wait_until_clean();
  const std::string newest = put_version("a");
  EXPECT_EQ(calls->list_versions()->versions.at(0).version_id, newest);
  expect_all_versions();
}

TEST_F(Versions, NodeReportsItsVersionedBucketsForARebuild) {
  start_cluster();
  std::map<std::string, VersionCalls> buckets;
  for (const char* name : {"current", "marker", "unversioned", "idle"}) {
    VersionCalls& bucket = buckets.emplace(name, make_calls(*client)).first->second;
    bucket.bucket = name;
    ASSERT_TRUE(run_call<Status>(bucket.world, [&](auto done) {
                  bucket.core.create_bucket(name, done);
                }).ok());
    if (bucket.bucket == "idle") {
      ASSERT_TRUE(bucket.put("a", "1").ok());
    }
    if (bucket.bucket != "unversioned") {
      ASSERT_TRUE(bucket.set_versioning(Versioning::kEnabled).ok());
    }
    if (bucket.bucket == "idle") continue;
    ASSERT_TRUE(bucket.bucket == "marker" ? bucket.remove("a").ok() : bucket.put("a", "1").ok());
  }
  run_for(1s);
  write_checkpoint(*c);
  c->cut_power();
  drop_messages({.to = c, .condition = [](const MessageView& message) {
                   return message.envelope.monitor().has_boot_reply();
                 }});
  proto::BootRequest request;
  count_messages({.from = c, .condition = [&](const MessageView& message) {
                    if (message.envelope.monitor().has_boot_request())
                      request = message.envelope.monitor().boot_request();
                    return false;
                  }});
  c->start();
  wait_until([&] { return !request.bucket_ids().empty(); });
  const auto get_id = [&](const char* name) {
    return to_number(cluster->get_map().bucket_ids.at(name));
  };
  EXPECT_THAT(request.versioned_bucket_ids(),
              ElementsAre(get_id("current"), get_id("marker"), get_id("idle")));
  EXPECT_THAT(request.bucket_ids(), Contains(get_id("marker")));
}

}  // namespace
}  // namespace picket::sim
