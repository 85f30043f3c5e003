// An upload whose commit may be in an absent copy keeps its chunks until `discard-copies`.
#include "simulation/cluster/accepted_loss.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket {
namespace {

class LostCommitTest : public ClusterTest {
 protected:
  LostCommitTest() : ClusterTest({.node_racks = {0, 1, 2, 3}, .group_count = 1}) {}

  // Returns the node with the commits of a stream and of a multipart upload.
  sim::NodeServer& lose_commits() {
    const std::shared_ptr<ObjectWriter> writer = calls->core.open_writer(calls->bucket, "stream");
    EXPECT_TRUE(calls->write(*writer, make_body(10 * kChunkBytes + 1, 1)).ok());
    const UploadRef upload = *calls->create_upload("multipart");
    const PartRef part = *calls->put_part(upload, 1, make_body(5 * kChunkBytes, 2));
    return sim::lose_writes(cluster, GroupId{0}, [&] {
      EXPECT_TRUE(calls->commit(*writer).ok());
      EXPECT_TRUE(calls->complete(upload, {part}).ok());
    });
  }
};

TEST_F(LostCommitTest, ChunksStayUntilNoCopyCanReturn) {
  const sim::NodeServer& absent = lose_commits();
  const size_t record_count = count_internal_records();
  ASSERT_GE(record_count, 15);
  EXPECT_THAT(sim::discard_copies(cluster).message(), testing::HasSubstr("declare them lost"));
  sim::declare_lost(cluster, absent);
  wait_for_reclaim();
  EXPECT_GE(count_internal_records(), record_count);
  ASSERT_TRUE(sim::discard_copies(cluster).ok());
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), 0);
  EXPECT_EQ(sim::discard_copies(cluster).code(), StatusCode::kNotFound);
}

TEST_F(LostCommitTest, ALaterUploadExpires) {
  lose_commits();
  ASSERT_TRUE(calls->create_upload("later").ok());
  wait_for_reclaim();
  EXPECT_THAT(calls->list_uploads()->uploads,
              testing::ElementsAre(testing::Field(&UploadInfo::key, "multipart")));
}

TEST_F(LostCommitTest, DetectsAReclaimerThatIgnoresTheLoss) {
  test_hooks.weakened_rule = "expire_lost_upload";
  lose_commits();
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), 0);
}

}  // namespace
}  // namespace picket
