// F9 and F10: only the store's own answer proves a write, and a source that may have lost data
// destroys no copy.
#include "unit/gateway_cluster/replication_fixture.h"

namespace picket::gateway {
namespace {

void start_replication(Sites& sites, const Bodies& bodies = {}) {
  for (const auto& [key, body] : bodies) sites.put(key, body);
  sites.create_replication();
  EXPECT_TRUE(sites.wait_until_delivered());
}

bool survives_interception(bool is_picket, const HttpResponse& response) {
  Sites sites;
  sites.store.is_picket = is_picket;
  sites.store.cluster_id = is_picket ? 7 : 0;
  start_replication(sites, {{"deleted", "body"}});
  sites.store.intercept_response = response;
  sites.store.choose_fate = [](const auto&) { return Fate::kIntercepted; };
  sites.put("added", "body");
  EXPECT_TRUE(sites.calls->remove("deleted").ok());
  sites.world.run_for(5s);
  sites.set_store_down(false);
  EXPECT_TRUE(sites.wait_until_delivered());
  return sites.store.bodies == Bodies{{"added", "body"}};
}

HttpResponse make_maintenance_page(unsigned status) {
  HttpResponse page{.status = status, .body = "<html><body>Down for maintenance</body></html>"};
  page.headers.add_field("date", "Sat, 01 Jan 2050 00:00:00 GMT");
  page.headers.add_field("etag", "page");
  return page;
}

TEST(Replication, LoadBalancersPageIsNoDelivery) {
  for (const bool is_picket : {false, true}) {
    for (const unsigned status : {200, 204, 404}) {
      EXPECT_TRUE(survives_interception(is_picket, make_maintenance_page(status)))
          << is_picket << " " << status;
    }
  }
}

TEST(Replication, OtherClusterAtTheUrlGetsASyncOnlyIfItIsEmpty) {
  Sites sites;
  sites.store.is_picket = true;
  sites.store.cluster_id = 7;
  start_replication(sites, {{"first", "body"}});
  sites.store.cluster_id = 8;
  sites.put("second", "body");
  EXPECT_FALSE(sites.wait_until_delivered(1min));
  sites.start_sync();
  sites.world.run_for(10s);
  EXPECT_NE(sites.get_state().error().find("--overwrite"), std::string::npos);
  sites.store.bodies.clear();
  sites.start_sync();
  ASSERT_TRUE(sites.wait_until_delivered());
  EXPECT_EQ(sites.store.bodies.size(), 2);
}

bool keeps_copy_beside_directory_key(const std::function<void(Sites&)>& change_source) {
  Sites sites;
  sites.store.maps_keys_to_paths = true;
  const Bodies expected{{"a/a", "first"}, {"photo", "second"}};
  start_replication(sites, expected);
  change_source(sites);
  EXPECT_TRUE(sites.wait_until_delivered());
  return sites.store.bodies == expected;
}

bool keeps_copy_after_delete_of_directory_key() {
  return keeps_copy_beside_directory_key(
      [](Sites& sites) { EXPECT_TRUE(sites.calls->remove("photo/").ok()); });
}

bool keeps_copy_after_put_of_directory_key() {
  return keeps_copy_beside_directory_key([](Sites& sites) {
    sites.put("a/", "other");
    EXPECT_FALSE(sites.wait_until_delivered(10s));
    EXPECT_TRUE(sites.calls->remove("a/").ok());
  });
}

TEST(Replication, KeyWhoseWritesAllFailStopsBeingPendingOnceItIsDeleted) {
  Sites sites;
  start_replication(sites);
  sites.store.intercept_response = {.status = 500};
  sites.store.choose_fate = [](const HttpRequest& request) {
    return is_object_write(request) ? Fate::kIntercepted : Fate::kServed;
  };
  sites.put("key", "body");
  EXPECT_FALSE(sites.wait_until_delivered(10s));
  ASSERT_TRUE(sites.calls->remove("key").ok());
  EXPECT_TRUE(sites.wait_until_delivered());
}

bool keeps_hidden_key_pending() {
  Sites sites;
  sites.store.hides_nested_keys = true;
  start_replication(sites, {{"album", "body"}});
  EXPECT_TRUE(sites.calls->remove("album").ok());
  EXPECT_TRUE(sites.wait_until_delivered());
  sites.put("album/photo", "body");
  const bool is_complete = sites.wait_until_delivered(1min);
  sites.store.delete_markers.clear();
  EXPECT_TRUE(sites.wait_until_delivered());
  return !is_complete;
}

// The store keeps no user metadata.
TEST(Replication, DroppedMetadataKeepsItsKeyPendingWithoutEndlessUploads) {
  Sites sites;
  start_replication(sites);
  size_t write_count = 0;
  sites.store.on_write = [&](const auto&, const auto*) { ++write_count; };
  sites.put("key", "body", {.metadata = {{"owner", "12"}}});
  EXPECT_FALSE(sites.wait_until_delivered(1min));
  EXPECT_EQ(write_count, 2);  // The second has every entry encoded.
  sites.put("key", "body");
  EXPECT_TRUE(sites.wait_until_delivered());
}

TEST(Replication, KeyThatTheLastCheckHasNotProbedWaitsForASync) {
  Sites sites;
  start_replication(sites, {{"first", "body"}});
  proto::AdminRequest request;
  proto::ReplicationState& state = *request.mutable_change_replication() = sites.get_state();
  state.set_key_limits(state.key_limits() & ~kHiddenNameProbe);
  ASSERT_TRUE(sites.cluster.get_admin().run_command(request).ok());
  sites.world.run_for(5s);
  sites.put("a.versions/b", "body");
  EXPECT_FALSE(sites.wait_until_delivered(10s));
  sites.start_sync();
  EXPECT_TRUE(sites.wait_until_delivered());
}

bool restarts_age_of_equal_upload() {
  Sites sites;
  start_replication(sites, {{"key", "body"}});
  const WallSeconds first_time = sites.store.modified_times["key"];
  sites.world.run_for(1min);
  sites.set_store_down(true);
  sites.put("key", "body");
  sites.world.run_for(2s);
  sites.set_store_down(false);
  EXPECT_TRUE(sites.wait_until_delivered());
  return sites.store.modified_times["key"] > first_time;
}

TEST(Replication, SyncSendsAnEqualObjectOnlyIfARuleWouldExpireItsOlderCopy) {
  Sites sites;
  sites.store.start_time += 10min;
  start_replication(sites, {{"older", "body"}, {"newer", "body"}});
  sites.store.modified_times["older"] -= 1min;
  std::set<std::string> written_keys;
  sites.store.on_write = [&](const std::string& key, const auto*) {
    if (!key.starts_with("picket-")) written_keys.insert(key);
  };
  for (const bool has_expiry_rule : {false, true}) {
    sites.store.has_expiry_rule = has_expiry_rule;
    sites.start_sync();
    ASSERT_TRUE(sites.wait_until_delivered());
    EXPECT_EQ(written_keys.size(), has_expiry_rule ? 1 : 0);
  }
  EXPECT_TRUE(written_keys.contains("older"));
}

bool keeps_copies_of_an_empty_source() {
  Sites sites;
  start_replication(sites);
  sites.store.bodies["only"] = "copy";
  sites.start_sync();
  sites.world.run_for(1min);
  return sites.store.bodies.contains("only");
}

// Like an expiry, a change of tags follows from the older version that the loss has left.
bool keeps_lost_version_after_change_of_tags() {
  Sites sites;
  start_replication(sites, {{"key", "old"}});
  sites.lose_writes([&] { sites.put("key", "new"); });
  sites.world.run_for(1min);  // A row from before the loss would stand for the new one.
  VersionCalls calls{*sites.calls};
  EXPECT_TRUE(calls.set_tags("key", "", {{"a", "1"}}).ok());
  sites.world.run_for(2min);
  return sites.store.bodies["key"] == "new";
}

TEST(Replication, SyncAfterALossKeepsEachOnlyCopyUntilItIsResolved) {
  Sites sites;
  start_replication(sites, {{"equal", "old"}, {"replaced", "old"}, {"unsent", "old"}});
  sites.lose_writes([&] {
    for (const char* key : {"replaced", "added", "deleted"}) sites.put(key, "new");
  });
  sites.store.bodies.erase("unsent");
  sites.start_sync(true);
  EXPECT_FALSE(sites.wait_until_delivered(2min));
  Bodies expected{{"equal", "old"},
                  {"unsent", "old"},
                  {"replaced", "new"},
                  {"added", "new"},
                  {"deleted", "new"}};
  EXPECT_EQ(sites.store.bodies, expected);
  sites.put("replaced", "new");
  sites.store.bodies.erase("added");
  EXPECT_TRUE(sites.calls->remove("deleted").ok());
  ASSERT_TRUE(sites.wait_until_delivered());
  for (const char* key : {"added", "deleted"}) expected.erase(key);
  EXPECT_EQ(sites.store.bodies, expected);
  EXPECT_EQ(sites.get_state().protection_epoch(), 0);
}

// The sync's row for the key is merged into that of the tags.
bool protects_copy_whose_sync_row_is_merged() {
  Sites sites;
  start_replication(sites, {{"key", "old"}});
  sites.lose_writes([&] { sites.put("key", "new"); });
  sites.world.run_for(1min);
  sites.store.choose_fate = [](const HttpRequest& request) {
    return request.head.encoded_path.ends_with("/key") ? Fate::kRefused : Fate::kServed;
  };
  VersionCalls calls{*sites.calls};
  EXPECT_TRUE(calls.set_tags("key", "", {{"a", "1"}}).ok());
  sites.start_sync(true);
  sites.world.run_for(1min);
  sites.set_store_down(false);
  sites.world.run_for(1min);
  return sites.store.bodies["key"] == "new";
}

// The source has the versions "first" and "second". The destination has the lost "new".
class ProtectedVersion : public testing::Test {
 protected:
  ProtectedVersion() {
    EXPECT_TRUE(calls.set_versioning(Versioning::kEnabled).ok());
    calls.put_version("key", "first");
    version_id = calls.put_version("key", "second");
    sites.put("other", "body");
    start_replication(sites);
    sites.world.run_for(1min);  // No row remains, into which later ones would be merged.
  }

  Sites sites;
  VersionCalls calls{*sites.calls};
  std::string version_id;
};

TEST_F(ProtectedVersion, SurvivesTheRemovalOfAnOlderVersion) {
  sites.lose_writes([&] { sites.put("key", "new"); });
  sites.start_sync(true);
  sites.world.run_for(2min);
  ASSERT_TRUE(calls.remove_version("key", version_id).ok());
  EXPECT_FALSE(sites.wait_until_delivered(1min));
  EXPECT_EQ(sites.store.bodies["key"], "new");
}

TEST_F(ProtectedVersion, SurvivesARepeatedSync) {
  sites.lose_writes([&] { sites.put("key", "new"); });
  for (int count = 0; count < 2; ++count) {
    sites.start_sync(true);
    EXPECT_FALSE(sites.wait_until_delivered(1min));
  }
  EXPECT_EQ(sites.store.bodies["key"], "new");
}

TEST_F(ProtectedVersion, SurvivesTheRemovalOfANewMarker) {
  sites.lose_writes([&] { sites.put("key", "new"); });
  sites.world.run_for(1min);
  const Result<WriteInfo> marker = calls.remove_current("key");
  ASSERT_TRUE(marker.ok());
  sites.world.run_for(1min);
  sites.store.bodies["key"] = "new";  // As if an expiry had added that marker.
  ASSERT_TRUE(calls.remove_version("key", marker->version_id).ok());
  sites.world.run_for(1min);
  EXPECT_EQ(sites.store.bodies["key"], "new");
}

TEST_F(ProtectedVersion, SurvivesTheRecheckOfADeleteFromBeforeTheLoss) {
  ASSERT_TRUE(calls.remove("key").ok());
  ASSERT_TRUE(sites.wait_until_delivered());
  sites.lose_writes([&] { sites.put("key", "new"); });
  sites.world.run_for(2min);
  sites.start_sync(true);
  sites.world.run_for(40min);
  EXPECT_EQ(sites.store.bodies["key"], "new");
}

bool protects_copy_through_a_second_loss() {
  Sites sites;
  start_replication(sites, {{"key", "old"}});
  sites.lose_writes([&] { sites.put("key", "new"); });
  sites.start_sync(true);
  sites.world.run_for(1min);
  sites.accept_loss_of_two_disks();
  sites.world.run_for(2min);
  return sites.get_state().protection_epoch() != 0;
}

INSTANTIATE_TEST_SUITE_P(
    SafetyRules, ReplicationRule,
    testing::ValuesIn(std::vector<RuleScenario>{
        {"replica_trusts_any_response",
         [] { return survives_interception(true, make_maintenance_page(200)); }},
        {"replica_deletes_absent_key", keeps_copy_after_delete_of_directory_key},
        {"replica_uploads_directory_body", keeps_copy_after_put_of_directory_key},
        {"replica_hidden_by_marker", keeps_hidden_key_pending},
        {"replica_hidden_by_late_parent",
         [] { return Sites().lists_child_of_slow_parent("body", "partNumber"); }},
        {"replica_upload_ignores_child",
         [] { return Sites().lists_child_of_slow_parent("body", "uploads"); }},
        {"replica_keeps_old_age", restarts_age_of_equal_upload},
        {"sync_from_empty_source", keeps_copies_of_an_empty_source},
        {"replica_follows_expiry_after_loss", keeps_lost_version_after_change_of_tags},
        {"second_loss_ends_protection", protects_copy_through_a_second_loss},
        {"sync_protection_ends_early", protects_copy_whose_sync_row_is_merged}}),
    [](const auto& info) { return info.param.rule; });

TEST(Replication, SyncContinuesAfterAChangeOfAnotherDestination) {
  Sites sites;
  for (int index = 0; index < 100; ++index) sites.put(std::to_string(index), "body");
  sites.store.get_latency = [](const auto& request) { return is_object_write(request) ? 2s : 0s; };
  sites.create_replication();
  ASSERT_TRUE(sites.world.run_until([&] { return sites.store.bodies.contains("0"); }, 1min));
  // Like that of an access key, it raises the map's access_key_version.
  proto::AdminRequest request;
  *request.mutable_put_destination() = sites.record;
  request.mutable_put_destination()->set_name("other");
  ASSERT_TRUE(sites.cluster.get_admin().run_command(request).ok());
  ASSERT_TRUE(sites.wait_until_delivered());
  EXPECT_EQ(sites.store.bodies.size(), 100);
}

TEST(Replication, SlowCheckKeepsItsOwner) {
  Sites sites;
  sites.store.get_latency = [](const auto&) { return 3s; };
  sites.create_replication(4);
  EXPECT_TRUE(sites.wait_until_delivered());
}

TEST(Replication, CheckRepeatsAProbeAfterAServerError) {
  Sites sites;
  std::set<std::string> paths;
  sites.store.intercept_response = {.status = 500};
  sites.store.choose_fate = [&](const HttpRequest& request) {
    const bool is_put = request.head.method == "PUT" && !request.head.query.contains("uploadId");
    return is_put && paths.insert(request.head.encoded_path).second ? Fate::kIntercepted
                                                                    : Fate::kServed;
  };
  start_replication(sites);
  EXPECT_EQ(sites.get_state().key_limits() & kNestedKeyLimit, 0);
}

TEST(Replication, RemovalAbortsALateCompletionAndCopiesNothing) {
  Sites sites;
  start_replication(sites);
  sites.delay_next_body([&] { sites.put("key", "old"); });
  proto::AdminRequest request;
  proto::ReplicationState& state = *request.mutable_change_replication() = sites.get_state();
  state.set_phase(proto::SYNC_NONE);
  state.set_is_being_removed(true);
  ASSERT_TRUE(sites.cluster.get_admin().run_command(request).ok());
  sites.put("later", "body");
  sites.world.run_for(2min);
  sites.store.serve_delayed_requests();
  EXPECT_EQ(sites.store.bodies, Bodies());
}

}  // namespace
}  // namespace picket::gateway
