// S20i: scans and uploads across splits, on production servers.
#include <fmt/format.h>

#include "proto/envelope.pb.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

class SplitTest : public ClusterTest {
 protected:
  static constexpr size_t kObjectCount = 60;

  SplitTest() : ClusterTest({.group_count = 2}) {}

  void double_groups() {
    for (size_t count = cluster.get_map().groups.size(); count > 0; --count) {
      proto::AdminRequest request;
      request.mutable_split_groups()->set_force(true);
      request.mutable_split_groups()->set_group_count(cluster.get_map().groups.size() + 1);
      ASSERT_TRUE(cluster.get_admin().run_command(request).ok());
    }
  }

  // Returns the outcome of the call that `start` makes. The groups double after its first
  // `passed_count` requests for pages, while the others are in flight.
  template <class Outcome, class Start>
  Outcome run_across_split(const Start& start, size_t passed_count = 0) {
    size_t request_count = 0;
    cluster.get_network().set_filter([&](const sim::MessageView& message) {
      const bool is_held = !message.envelope.client_request().list().prefix().empty() &&
                           ++request_count > passed_count;
      return is_held ? sim::Verdict::kHold : sim::Verdict::kDeliver;
    });
    const auto call = start_call<Outcome>(world, start);
    EXPECT_TRUE(world.run_until([&] { return request_count > passed_count; }, 1s));
    double_groups();
    EXPECT_FALSE(call->outcome.has_value());
    cluster.get_network().set_filter(nullptr);
    cluster.get_network().release_held_messages();
    return finish_call(world, call);
  }

  void put_objects(std::string_view prefix) {
    for (size_t index = 0; index < kObjectCount; ++index) {
      ASSERT_TRUE(calls->put(fmt::format("{}{}", prefix, index), "photo").ok());
    }
  }

  size_t count_listed_objects(const std::string& prefix, size_t passed_count) {
    return run_across_split<Result<ListPage>>(
               [&](auto done) { calls->core.list(calls->bucket, {.prefix = prefix}, done); },
               passed_count)
        ->objects.size();
  }

  Status delete_bucket(size_t passed_count) {
    return run_across_split<Status>(
        [&](auto done) { calls->core.delete_bucket(calls->bucket, done); }, passed_count);
  }
};

TEST_F(SplitTest, ListingAndUsageCountEachObjectOnce) {
  put_objects("");
  for (const size_t passed_count : {0, 1}) {
    EXPECT_EQ(count_listed_objects("", passed_count), kObjectCount);
    const auto usage = run_across_split<Result<BucketUsage>>(
        [&](auto done) { calls->core.get_bucket_usage(calls->bucket, done); }, passed_count);
    EXPECT_EQ(usage->object_count, kObjectCount);
  }
}

TEST_F(SplitTest, ListingOfAPartitionIsComplete) {
  calls->bucket = "videos";
  ASSERT_TRUE(run_call<Status>(world, [&](auto done) {
                calls->core.create_partitioned_bucket(calls->bucket, 1, done);
              }).ok());
  put_objects("user/");
  for (const size_t passed_count : {0, 1, 0, 2}) {
    EXPECT_EQ(count_listed_objects("user/", passed_count), kObjectCount);
  }
}

TEST_F(SplitTest, UploadIsCompletedAndReclaimed) {
  const UploadRef upload = *calls->create_upload("video");
  const std::vector parts{*calls->put_part(upload, 1, make_body(450, 1)),
                          *calls->put_part(upload, 2, make_body(450, 2))};
  const auto page = run_across_split<Result<PartPage>>(
      [&](auto done) { calls->core.list_parts(upload, 0, 10, done); });
  EXPECT_EQ(page->parts.size(), 2);
  ASSERT_TRUE(run_across_split<Result<Version>>([&](auto done) {
                calls->core.complete_upload(upload, parts, {}, done);
              }).ok());
  wait_for_reclaim();
  EXPECT_EQ(calls->get_body("video"), make_body(450, 1) + make_body(450, 2));
  ASSERT_TRUE(calls->remove("video").ok());
  double_groups();
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), 0);
}

TEST_F(SplitTest, OnlyAnEmptyBucketIsDeleted) {
  ASSERT_TRUE(calls->put("key", "photo").ok());
  EXPECT_EQ(delete_bucket(0).code(), StatusCode::kNotEmpty);
  ASSERT_TRUE(calls->remove("key").ok());
  EXPECT_TRUE(delete_bucket(1).ok());
}

}  // namespace
}  // namespace picket
