// Versions and tags through the client library, without faults.
#include "base/removal_trace.h"
#include "base/storage_key.h"
#include "client/objects/object_reader.h"
#include "client/records/dispatcher.h"
#include "unit/client/version_calls.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class VersionTest : public ClusterTest {
 protected:
  void SetUp() override {
    ClusterTest::SetUp();
    versions.emplace(VersionCalls{{world, calls->core, sim::kBucket}});
  }

  void set_versioning(Versioning versioning) {
    const Status status = versions->set_versioning(versioning);
    ASSERT_TRUE(status.ok()) << status.message();
  }

  BucketId get_bucket_id() { return cluster.get_map().bucket_ids.at(sim::kBucket); }

  // Completes an upload of two parts, and of a third that it does not use.
  std::string put_multipart_object(const std::string& key, const std::string& part) {
    const UploadRef upload = *calls->create_upload(key);
    const PartRef first = *calls->put_part(upload, 1, part);
    const PartRef second = *calls->put_part(upload, 2, part);
    EXPECT_TRUE(calls->put_part(upload, 3, part).ok());
    return run_call<Result<WriteInfo>>(
               world,
               [&](auto done) { calls->core.complete_upload(upload, {first, second}, {}, done); })
        ->version_id;
  }

  std::optional<VersionCalls> versions;
};

TEST_F(VersionTest, OverwriteAndDeleteKeepEveryVersion) {
  EXPECT_EQ(versions->put_version("a", "old"), kNullVersionId);
  set_versioning(Versioning::kEnabled);
  const std::string first = versions->put_version("a", "1");
  const std::string second = versions->put_version("a", "2");
  const WriteInfo marker = *versions->remove_current("a");
  EXPECT_TRUE(marker.is_delete_marker);
  EXPECT_THAT(versions->describe_versions(), ElementsAre("a=-*", "a=2", "a=1", "a=old?"));
  EXPECT_EQ(calls->get("a").status().code(), StatusCode::kNotFound);
  EXPECT_THAT(calls->list()->objects, IsEmpty());
  EXPECT_EQ(versions->get_version_body("a", first), "1");
  EXPECT_EQ(versions->get_version_body("a", kNullVersionId), "old");
  EXPECT_EQ(calls->get_body("a", {.range = ByteRange{1, 5}, .version_id = kNullVersionId}), "ld");
  EXPECT_EQ(calls->get("a", {.version_id = marker.version_id}).status().code(),
            StatusCode::kNotFound);
  const ObjectInfo marker_info = *versions->stat_version("a", marker.version_id);
  EXPECT_TRUE(marker_info.is_delete_marker);
  EXPECT_GT(marker_info.modified_time, versions->stat_version("a", second)->modified_time);
  EXPECT_LT(marker_info.modified_time, versions->stat_version("a", second)->modified_time + 1s);
  const BucketUsage usage = *calls->get_usage();
  EXPECT_EQ(usage.object_count, 0);
  EXPECT_EQ(usage.history_count, 4);
  EXPECT_EQ(usage.body_bytes, 5);
  EXPECT_TRUE(calls->put("a", "3", {.if_absent = true}).ok());
}

TEST_F(VersionTest, RemovingTheNewestVersionPromotesTheNextObject) {
  set_versioning(Versioning::kEnabled);
  const std::string first = versions->put_version("a", "1");
  const ObjectInfo original = *calls->stat("a");
  const std::string lower_marker = versions->remove_current("a")->version_id;
  const std::string second = versions->put_version("a", "2");
  const std::string upper_marker = versions->remove_current("a")->version_id;

  EXPECT_TRUE(versions->remove_version("a", upper_marker)->is_delete_marker);
  EXPECT_EQ(calls->get_body("a"), "2");
  EXPECT_EQ(versions->remove_version("a", second)->version_id, second);
  EXPECT_EQ(calls->get("a").status().code(), StatusCode::kNotFound);
  EXPECT_EQ(versions->remove_version("a", second).status().code(), StatusCode::kNotFound);
  ASSERT_TRUE(versions->remove_version("a", lower_marker).ok());

  const ObjectInfo promoted = *calls->stat("a");
  EXPECT_EQ(promoted.version_id, first);
  EXPECT_EQ(promoted.modified_time, original.modified_time);
  EXPECT_TRUE(promoted.is_promoted);
  EXPECT_FALSE(original.is_promoted);
  EXPECT_GT(promoted.change_version, original.change_version);
  EXPECT_EQ(calls->put("a", "3", {.if_absent = true}).status().code(),
            StatusCode::kConditionFailed);
  EXPECT_TRUE(calls->put("a", "3", {.if_version = original.version}).ok());
}

TEST_F(VersionTest, ClientCacheFollowsAPromotionAndAChangeOfTags) {
  set_versioning(Versioning::kEnabled);
  VersionCalls reader{
      {world, cluster.add_client({{"client_cache_bytes", "100000"}}).get_core(), sim::kBucket}};
  const auto expect_body = [&](const std::string& body) {
    for (int count = 0; count < 4; ++count) EXPECT_EQ(reader.get_body("a"), body);
  };
  versions->put_version("a", "1");
  expect_body("1");
  const std::string second = versions->put_version("a", "2");
  expect_body("2");
  ASSERT_TRUE(versions->remove_version("a", second).ok());
  expect_body("1");
  ASSERT_TRUE(versions->set_tags("a", "", {{"k", "v"}}).ok());
  EXPECT_EQ(reader.get("a")->info.tags, (Tags{{"k", "v"}}));
  EXPECT_GT(reader.core.get_counters().cache_hit_count, 0);
}

// MinIO 18724.
TEST_F(VersionTest, SuspensionKeepsOneNullVersion) {
  versions->put_version("a", "0");
  set_versioning(Versioning::kEnabled);
  const std::string first = versions->put_version("a", "1");
  set_versioning(Versioning::kSuspended);
  EXPECT_EQ(versions->put_version("a", "2"), kNullVersionId);
  EXPECT_THAT(versions->describe_versions(), ElementsAre("a=2?*", "a=1"));
  for (int count = 0; count < 2; ++count) {
    const WriteInfo marker = *versions->remove_current("a");
    EXPECT_TRUE(marker.is_delete_marker);
    EXPECT_EQ(marker.version_id, kNullVersionId);
    EXPECT_THAT(versions->describe_versions(), ElementsAre("a=-?*", "a=1"));
  }
  set_versioning(Versioning::kEnabled);
  const std::string third = versions->put_version("a", "3");
  EXPECT_THAT(versions->describe_versions(), ElementsAre("a=3*", "a=-?", "a=1"));
  set_versioning(Versioning::kSuspended);
  versions->put_version("a", "4");
  set_versioning(Versioning::kEnabled);
  ASSERT_TRUE(versions->remove_version("a", versions->put_version("a", "5")).ok());
  EXPECT_THAT(versions->describe_versions(), ElementsAre("a=4?*", "a=3", "a=1"));
  ASSERT_TRUE(versions->remove_version("a", kNullVersionId).ok());
  EXPECT_EQ(versions->remove_version("a", kNullVersionId).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(calls->get_body("a"), "3");
  ASSERT_TRUE(versions->remove_version("a", first).ok());
  ASSERT_TRUE(versions->remove_version("a", third).ok());
  ASSERT_TRUE(calls->delete_bucket().ok());
  for (uint32_t group = 0; group < cluster.get_map().groups.size(); ++group) {
    const auto page = run_call<Result<RecordPage>>(world, [&](auto done) {
      cluster.get_primary(GroupId{group}).get_store().scan({.groups = {GroupId{group}}}, done);
    });
    for (const auto& record : page->records)
      EXPECT_TRUE(is_trace_key(record.key())) << record.key();
  }
}

TEST_F(VersionTest, TagsChangeNothingElse) {
  versions->put_version("a", "0", {{"put", "0"}});
  const ObjectInfo before = *calls->stat("a");
  EXPECT_EQ(before.tags, (Tags{{"put", "0"}}));
  EXPECT_EQ(versions->set_tags("a", "", {{"x", "1"}})->version_id, kNullVersionId);
  const Object after = *calls->get("a");
  EXPECT_EQ(after.body.view(), "0");
  EXPECT_EQ(after.info.tags, (Tags{{"x", "1"}}));
  EXPECT_EQ(after.info.version, before.version);
  EXPECT_EQ(after.info.modified_time, before.modified_time);
  EXPECT_FALSE(after.info.is_promoted);
  EXPECT_GT(after.info.change_version, before.change_version);

  set_versioning(Versioning::kEnabled);
  const std::string chunked = versions->put_version("a", make_body(250, 1), {{"put", "1"}});
  EXPECT_EQ(calls->list()->objects.at(0).tags, (Tags{{"put", "1"}}));
  EXPECT_EQ(versions->set_tags("a", "", {})->version_id, chunked);
  EXPECT_THAT(calls->stat("a")->tags, IsEmpty());
  ASSERT_TRUE(versions->set_tags("a", kNullVersionId, {{"y", "2"}}).ok());
  EXPECT_EQ(versions->stat_version("a", kNullVersionId)->tags, (Tags{{"y", "2"}}));
  const std::string marker = versions->remove_current("a")->version_id;
  EXPECT_EQ(versions->set_tags("a", "", {{"z", ""}}).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(versions->set_tags("a", marker, {{"z", ""}}).status().code(), StatusCode::kNotFound);
  wait_for_reclaim();
  EXPECT_EQ(versions->get_version_body("a", chunked), make_body(250, 1));
}

TEST_F(VersionTest, ConditionalDeleteDoesNothingAfterAnyChange) {
  set_versioning(Versioning::kEnabled);
  const std::string first = versions->put_version("a", "1");
  const std::string second = versions->put_version("a", "2");
  const auto expect_failure = [&](const std::string& version_id,
                                  const VersionCondition& condition) {
    EXPECT_EQ(versions->remove_version("a", version_id, condition).status().code(),
              StatusCode::kConditionFailed);
  };
  const auto get_change_version = [&] {
    return versions->stat_version("a", first)->change_version;
  };
  expect_failure(second, {.is_noncurrent = true});
  expect_failure(first, {.change_version = Version{}});

  const Version before_promotion = get_change_version();
  ASSERT_TRUE(versions->remove_version("a", second).ok());
  versions->put_version("a", "3");
  expect_failure(first, {.change_version = before_promotion, .is_noncurrent = true});

  const Version before_tags = get_change_version();
  ASSERT_TRUE(versions->set_tags("a", first, {}).ok());
  expect_failure(first, {.change_version = before_tags});

  ASSERT_TRUE(versions->remove_current("a").ok());
  const std::string marker = versions->remove_current("a")->version_id;
  expect_failure(marker, {.is_noncurrent = true});
  expect_failure(marker, {.is_only_version = true});
  expect_failure(first, {.min_newer_count = 2});
  EXPECT_TRUE(versions->remove_version("a", first, {get_change_version(), true, false, 1}).ok());
  EXPECT_THAT(versions->describe_versions(), ElementsAre("a=-*", "a=-", "a=3"));
  const std::string only_marker = versions->remove_current("b")->version_id;
  EXPECT_TRUE(versions->remove_version("b", only_marker, {.is_only_version = true}).ok());
}

TEST_F(VersionTest, PutOnAChangeVersionFailsAfterAnyChangeOfTheKey) {
  set_versioning(Versioning::kEnabled);
  const auto get_latest = [&] {
    return versions->list_versions({.prefix = "a", .is_whole_key = true})
        ->versions.at(0)
        .change_version;
  };
  for (const std::string& body : {std::string("small"), make_body(250, 1)}) {
    const auto put_after = [&](Version change_version) {
      return calls->put("a", body, {.if_change_version = change_version}).status().code();
    };
    versions->put_version("a", "1");
    const Version before_tags = get_latest();
    ASSERT_TRUE(versions->set_tags("a", "", {{"k", "v"}}).ok());
    EXPECT_EQ(put_after(before_tags), StatusCode::kConditionFailed);
    EXPECT_EQ(put_after(get_latest()), StatusCode::kOk);

    ASSERT_TRUE(versions->remove_current("a").ok());
    const Version first_marker = get_latest();
    versions->put_version("a", "2");
    ASSERT_TRUE(versions->remove_current("a").ok());
    EXPECT_EQ(put_after(first_marker), StatusCode::kConditionFailed);
    const Version second_marker = get_latest();
    EXPECT_EQ(put_after(second_marker), StatusCode::kOk);
    EXPECT_EQ(put_after(second_marker), StatusCode::kConditionFailed);
    EXPECT_TRUE(calls->get_body("a") == body);
    EXPECT_EQ(calls->put("b", body, {.if_change_version = second_marker}).status().code(),
              StatusCode::kConditionFailed);
  }
}

// Ceph 45754.
TEST_F(VersionTest, RepeatedExpiryOfACurrentObjectAddsOneMarker) {
  set_versioning(Versioning::kEnabled);
  versions->put_version("a", "1");
  const auto expire_object = [&](Version change_version) {
    Dispatcher& dispatcher = calls->core.get_dispatcher();
    return run_call<Result<WriteInfo>>(
               world,
               [&](auto done) {
                 write_record(dispatcher,
                              {.key = make_storage_key(KeySpace::kObject, get_bucket_id(), "a"),
                               .is_delete = true,
                               .version_condition = {change_version}},
                              dispatcher.make_deadline(), done);
               })
        .status()
        .code();
  };
  const Version before_tags = calls->stat("a")->change_version;
  ASSERT_TRUE(versions->set_tags("a", "", {{"k", "v"}}).ok());
  EXPECT_EQ(expire_object(before_tags), StatusCode::kConditionFailed);
  const Version change_version = calls->stat("a")->change_version;
  EXPECT_EQ(expire_object(change_version), StatusCode::kOk);
  EXPECT_EQ(expire_object(change_version), StatusCode::kConditionFailed);
  EXPECT_THAT(versions->describe_versions(), ElementsAre("a=-*", "a=1"));
}

TEST_F(VersionTest, ExpiryOfAnOldGatewayIsRefused) {
  set_versioning(Versioning::kEnabled);
  versions->put_version("a", "1");
  Dispatcher& dispatcher = calls->core.get_dispatcher();
  const WriteSpec expiry{.key = make_storage_key(KeySpace::kObject, get_bucket_id(), "a"),
                         .is_delete = true,
                         .if_version = calls->stat("a")->version,
                         .access_key_version = UINT64_MAX};
  const auto result = run_call<Result<WriteInfo>>(world, [&](auto done) {
    write_record(dispatcher, expiry, dispatcher.make_deadline(), done);
  });
  EXPECT_EQ(result.status().code(), StatusCode::kUnavailable);
  EXPECT_THAT(versions->describe_versions(), ElementsAre("a=1*"));
}

TEST_F(VersionTest, ListingPagesThroughKeysVersionsAndCommonPrefixes) {
  versions->put_version("a", "0");
  set_versioning(Versioning::kEnabled);
  for (const char* key : {"a", "a\x01", "a/b", "a/c", "ab", "b"}) {
    versions->put_version(key, "1");
    versions->put_version(key, "2");
  }
  ASSERT_TRUE(versions->remove_current("ab").ok());
  for (const uint32_t limit : {1, 2, 3, 1000}) {
    EXPECT_THAT(versions->describe_versions({.limit = limit}),
                ElementsAre("a=2*", "a=1", "a=0?", "a\x01=2*", "a\x01=1", "a/b=2*", "a/b=1",
                            "a/c=2*", "a/c=1", "ab=-*", "ab=2", "ab=1", "b=2*", "b=1"));
    EXPECT_THAT(versions->describe_versions({.prefix = "a", .is_whole_key = true, .limit = limit}),
                ElementsAre("a=2*", "a=1", "a=0?"));
    EXPECT_THAT(versions->describe_versions(
                    {.prefix = "a", .delimiter = "/", .start_after_key = "a\x01", .limit = limit}),
                testing::UnorderedElementsAre("a/", "ab=-*", "ab=2", "ab=1"));
  }
  EXPECT_THAT(versions->describe_versions({.prefix = "a",
                                           .delimiter = "b",
                                           .start_after_key = "a",
                                           .start_after_version_id = kNullVersionId}),
              ElementsAre("a\x01=2*", "a\x01=1", "a/c=2*", "a/c=1", "a/b", "ab"));
}

TEST_F(VersionTest, DelimiterDoesNotMatchTheEncodedVersion) {
  set_versioning(Versioning::kEnabled);
  // The last byte of a history key takes every value.
  for (int count = 0; count < 256; ++count) versions->put_version("a", "1");
  const VersionPage page = *versions->list_versions({.delimiter = "/"});
  EXPECT_EQ(page.versions.size(), 256);
  EXPECT_THAT(page.common_prefixes, IsEmpty());
}

TEST_F(VersionTest, ConcurrentRemovalsOfOneKeysVersionsSucceedBesidePuts) {
  set_versioning(Versioning::kEnabled);
  versions->put_version("a", "kept");
  std::vector<std::string> version_ids(100);
  for (std::string& version_id : version_ids) version_id = versions->put_version("a", "removed");
  VersionCalls writer{{world, cluster.add_client().get_core(), sim::kBucket}};
  std::vector<std::shared_ptr<PendingCall<Result<WriteInfo>>>> removals;
  removals.reserve(version_ids.size());
  for (const std::string& version_id : version_ids)
    removals.push_back(versions->start_remove_version("a", version_id));
  size_t put_count = 0;
  for (; !removals.back()->outcome; ++put_count) writer.put_version("a", "new");
  for (const auto& removal : removals) EXPECT_TRUE(finish_call(world, removal).ok());
  EXPECT_EQ(versions->describe_versions().size(), put_count + 1);
}

TEST_F(VersionTest, NoncurrentMultipartObjectKeepsItsChunksUntilItIsRemoved) {
  set_versioning(Versioning::kEnabled);
  const std::string part = make_body(150, 1);
  const std::string multipart = put_multipart_object("a", part);
  const std::string streamed = versions->put_version("a", make_body(250, 2));
  // The search for the manifest takes two pages.
  for (uint32_t count = 0; count < kMaxListLimit; ++count) versions->put_version("a", "");
  wait_for_reclaim();
  EXPECT_EQ(versions->get_version_body("a", multipart), part + part);
  EXPECT_EQ(versions->get_version_body("a", streamed), make_body(250, 2));
  EXPECT_EQ(count_internal_records(), 4 + 3);
  const ObjectInfo info = *versions->stat_version("a", multipart);
  const auto sizes = run_call<Result<std::vector<uint64_t>>>(world, [&](auto done) {
    read_part_sizes(calls->core.get_dispatcher(), get_bucket_id(), info, done);
  });
  EXPECT_THAT(*sizes, ElementsAre(150, 150));

  ASSERT_TRUE(versions->remove_version("a", multipart).ok());
  ASSERT_TRUE(versions->remove_version("a", streamed).ok());
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), 0);
}

TEST_F(VersionTest, SweepThatIgnoresTheHistoryLosesChunks) {
  test_hooks.weakened_rule = "reclaim_ignores_history";
  set_versioning(Versioning::kEnabled);
  const std::string multipart = put_multipart_object("a", make_body(150, 1));
  versions->put_version("a", "");
  wait_for_reclaim();
  EXPECT_FALSE(calls->get("a", {.version_id = multipart}).ok());
}

TEST_F(VersionTest, ReplacedNullVersionFreesItsChunks) {
  versions->put_version("current", make_body(250, 1));
  versions->put_version("noncurrent", make_body(250, 2));
  set_versioning(Versioning::kEnabled);
  versions->put_version("noncurrent", "");
  set_versioning(Versioning::kSuspended);
  for (const char* key : {"current", "noncurrent"}) ASSERT_TRUE(calls->remove(key).ok());
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), 0);
}

TEST_F(VersionTest, BucketWithHistoryIsNotDeleted) {
  set_versioning(Versioning::kEnabled);
  const std::string marker = versions->remove_current("a")->version_id;
  EXPECT_EQ(calls->delete_bucket().code(), StatusCode::kNotEmpty);

  // A client of release 0.4.0 lists only the current objects.
  proto::AdminRequest request;
  request.mutable_mark_bucket()->set_name(sim::kBucket);
  const proto::BucketMark mark = cluster.get_admin().run_command(request)->bucket();
  *request.mutable_remove_bucket() = mark;
  EXPECT_EQ(cluster.get_admin().run_command(request).status().code(), StatusCode::kNotEmpty);

  ASSERT_TRUE(versions->remove_version("a", marker).ok());
  EXPECT_TRUE(calls->delete_bucket().ok());
  ASSERT_TRUE(calls->create_bucket().ok());
  EXPECT_EQ(versions->put_version("a", "1"), kNullVersionId);
}

TEST_F(VersionTest, DeletionThatIgnoresTheHistoryLosesIt) {
  test_hooks.weakened_rule = "delete_bucket_with_history";
  set_versioning(Versioning::kEnabled);
  ASSERT_TRUE(versions->remove_current("a").ok());
  EXPECT_TRUE(calls->delete_bucket().ok());
}

TEST_F(VersionTest, InvalidArgumentsAreNamed) {
  EXPECT_THAT(versions->set_versioning(Versioning::kOff).message(), HasSubstr("not turned off"));
  versions->put_version("a", "1");
  for (const std::string& version_id :
       {std::string(), std::string("12"), std::string(32, '0'), std::string(32, 'f'),
        std::string(32, 'A'), std::string(32, 'x')}) {
    EXPECT_THAT(versions->remove_version("a", version_id).status().message(),
                HasSubstr("is not a version id"));
    EXPECT_EQ(versions->stat_version("a", version_id).status().code(),
              StatusCode::kInvalidArgument);
  }
  for (const std::string& value :
       std::vector<std::string>{std::string(kMaxTagValueLength + 1, 'v'), "\xff", "a\n", "a&b"}) {
    EXPECT_EQ(versions->set_tags("a", "", {{"k", value}}).status().code(),
              StatusCode::kInvalidArgument);
  }
  std::string longest_value;
  for (size_t index = 0; index < kMaxTagValueLength; ++index) longest_value += "真";
  Tags tags;
  while (tags.size() < kMaxTagCount) {
    tags[std::to_string(tags.size()) + longest_value.substr(0, 3 * (kMaxTagKeyLength - 1))] =
        longest_value;
  }
  EXPECT_TRUE(versions->set_tags("a", "", tags).ok());
  tags["extra"];
  EXPECT_THAT(calls->put("a", "2", {.tags = tags}).status().message(), HasSubstr("11 tags"));
  EXPECT_EQ(calls->get_body("a"), "1");

  set_versioning(Versioning::kEnabled);
  const std::string longest_key(kMaxKeyBytes, 'k');
  const std::string version_id = versions->put_version(longest_key, "1");
  versions->put_version(longest_key, "2");
  EXPECT_EQ(versions->get_version_body(longest_key, version_id), "1");
  versions->bucket = "missing";
  EXPECT_EQ(versions->set_versioning(Versioning::kEnabled).code(), StatusCode::kNoBucket);
  EXPECT_EQ(versions->list_versions().status().code(), StatusCode::kNoBucket);
}

}  // namespace
}  // namespace picket
