// An upload whose commit may be in an absent copy keeps its chunks until `discard-copies`. One that
// has lost chunks does not commit.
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

  void lose_chunks(ObjectWriter& writer) {
    EXPECT_TRUE(calls->write(writer, make_body(5 * kChunkBytes, 1)).ok());
    sim::lose_writes(cluster, GroupId{0}, [&] {
      EXPECT_TRUE(calls->write(writer, make_body(5 * kChunkBytes, 2)).ok());
    });
  }

  StatusCode commit_stream_with_lost_chunks() {
    const std::shared_ptr<ObjectWriter> writer = calls->core.open_writer(calls->bucket, "stream");
    lose_chunks(*writer);
    return calls->commit(*writer).status().code();
  }
};

TEST_F(LostCommitTest, StreamWithLostChunksDoesNotCommit) {
  EXPECT_EQ(commit_stream_with_lost_chunks(), StatusCode::kInvalidArgument);
  EXPECT_EQ(calls->stat("stream").status().code(), StatusCode::kNotFound);
}

TEST_F(LostCommitTest, DetectsACommitThatIgnoresLostChunks) {
  test_hooks.weakened_rule = "commit_ignores_lost_chunks";
  EXPECT_EQ(commit_stream_with_lost_chunks(), StatusCode::kOk);
}

TEST_F(LostCommitTest, UploadCompletesOnceItsLostPartIsUploadedAgain) {
  const UploadRef upload = *calls->create_upload("key");
  const std::string body = make_body(40 * kChunkBytes, 3);
  const PartRef first = *calls->put_part(upload, 1, body);
  const std::shared_ptr<ObjectWriter> writer = calls->core.open_part_writer(upload, 2);
  lose_chunks(*writer);
  const PartRef lost{2, *calls->commit(*writer)};
  EXPECT_THAT(calls->complete(upload, {first, lost}).status().message(),
              testing::HasSubstr("at position 2 of 2"));
  ASSERT_TRUE(calls->complete(upload, {first, *calls->put_part(upload, 2, "end")}).ok());
  EXPECT_EQ(calls->get_body("key"), body + "end");
}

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

// Most groups have no loss, so the map does not show that they lack the uploads' chunks.
class LostAbortTest : public ClusterTest {
 protected:
  LostAbortTest() : ClusterTest({.node_racks = {0, 1, 2, 3, 4, 5, 6, 7, 8}, .group_count = 16}) {}

  size_t count_unreadable_completions() {
    std::vector<std::pair<UploadRef, PartRef>> uploads;
    for (int index = 0; index < 8; ++index) {
      const UploadRef upload = *calls->create_upload("key");
      uploads.emplace_back(upload, *calls->put_part(upload, 1, make_body(kChunkBytes, 1)));
    }
    sim::lose_writes(cluster, cluster.find_group("key"), [&] {
      for (const auto& [upload, part] : uploads) EXPECT_TRUE(calls->abort(upload).ok());
      wait_for_reclaim();
    });
    EXPECT_EQ(calls->list_uploads()->uploads.size(), uploads.size());
    return std::ranges::count_if(uploads, [&](const auto& upload) {
      // A chunk whose delete was lost too has returned.
      return calls->complete(upload.first, {upload.second}).ok() && !calls->get("key").ok();
    });
  }
};

TEST_F(LostAbortTest, RevivedUploadDoesNotCompleteWithoutItsChunks) {
  EXPECT_EQ(count_unreadable_completions(), 0);
}

TEST_F(LostAbortTest, DetectsACommitThatTrustsARevivedUpload) {
  test_hooks.weakened_rule = "commit_trusts_revived_upload";
  EXPECT_GT(count_unreadable_completions(), 0);
}

}  // namespace
}  // namespace picket
