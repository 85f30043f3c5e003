#include "unit/client_cluster/cluster_fixture.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using LargeObjectTest = ClusterTest;

TEST_F(LargeObjectTest, ChunkingIsTransparentAtEveryBoundary) {
  for (const size_t size : {0, 1, 99, 100, 101, 199, 200, 201, 1234}) {
    const std::string key = std::to_string(size);
    const std::string body = make_body(size, size);
    const auto version = calls->put(key, body, {.etag = "tag", .metadata = {{"name", "value"}}});
    ASSERT_TRUE(version.ok()) << version.status().message();
    EXPECT_EQ(calls->get_body(key), body);
    const ObjectInfo listed = calls->list({.prefix = key})->objects.at(0);
    for (const ObjectInfo& info : {*calls->stat(key), calls->get(key)->info, listed}) {
      EXPECT_EQ(info.size, size);
      EXPECT_EQ(info.version, *version);
      EXPECT_EQ(info.etag, "tag");
      EXPECT_EQ(info.metadata.at("name"), "value");
    }
  }
  EXPECT_EQ(calls->list()->objects.size(), 9);
  EXPECT_EQ(count_internal_records(), 2 + 2 + 2 + 3 + 13);
}

TEST_F(LargeObjectTest, RangesOfStreamedAndMultipartObjectsMatch) {
  const std::string body = make_body(777, 1);
  ASSERT_TRUE(calls->put("streamed", body).ok());
  const UploadRef upload = *calls->create_upload("multipart");
  ASSERT_TRUE(calls
                  ->complete(upload, {*calls->put_part(upload, 1, body.substr(0, 250)),
                                      *calls->put_part(upload, 2, ""),
                                      *calls->put_part(upload, 7, body.substr(250))})
                  .ok());
  for (const char* key : {"streamed", "multipart"}) {
    for (const uint64_t offset : {0, 1, 99, 100, 249, 250, 700, 776}) {
      for (const uint64_t length : {0, 1, 100, 151, 1000}) {
        ASSERT_EQ(calls->get_body(key, {.range = {{offset, length}}}), body.substr(offset, length));
      }
    }
    EXPECT_EQ(calls->get_body(key, {.suffix_length = 130}), body.substr(647));
    EXPECT_EQ(calls->get(key, {.range = {{777, 1}}}).status().code(), StatusCode::kInvalidRange);
  }
  EXPECT_EQ(calls->get_body("multipart", {.part_number = 3}), body.substr(250));
  EXPECT_EQ(calls->stat("multipart")->part_count, 3);
}

TEST_F(LargeObjectTest, EmptyLastPartHasAnEmptyBody) {
  const UploadRef upload = *calls->create_upload("multipart");
  ASSERT_TRUE(
      calls
          ->complete(upload, {*calls->put_part(upload, 1, "body"), *calls->put_part(upload, 2, "")})
          .ok());
  ASSERT_TRUE(calls->get("multipart", {.part_number = 2}).ok());
  EXPECT_EQ(calls->get_body("multipart", {.part_number = 2}), "");
  EXPECT_EQ(calls->get("multipart", {.part_number = 3}).status().code(), StatusCode::kInvalidRange);
}

TEST_F(LargeObjectTest, WriterBoundsItsChunksInFlightAndShowsNothingBeforeCommit) {
  // Samples every node's clock, so that no chunk is accompanied by a read of the upload record.
  ASSERT_TRUE(calls->list().ok());
  const std::string body = make_body(5000, 1);
  const auto writer = calls->core.open_writer(calls->bucket, "video");
  for (size_t offset = 0; offset < body.size(); offset += 37) {
    ASSERT_TRUE(calls->write(*writer, body.substr(offset, 37)).ok());
    ASSERT_LE(calls->core.get_in_flight_count(), 4);
  }
  EXPECT_EQ(calls->get("video").status().code(), StatusCode::kNotFound);
  EXPECT_TRUE(calls->list()->objects.empty());
  EXPECT_TRUE(calls->list_uploads()->uploads.empty());
  ASSERT_TRUE(calls->commit(*writer, {.etag = "late"}).ok());
  EXPECT_EQ(calls->write(*writer, "x").code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(calls->get_body("video"), body);
  EXPECT_EQ(calls->stat("video")->etag, "late");
}

TEST_F(LargeObjectTest, WriterOfANewClientHasAtMostOneReadForEachChunkInFlight) {
  const std::string body = make_body(5000, 1);
  const auto writer = calls->core.open_writer(calls->bucket, "video");
  for (size_t offset = 0; offset < body.size(); offset += 37) {
    ASSERT_TRUE(calls->write(*writer, body.substr(offset, 37)).ok());
    ASSERT_LE(calls->core.get_in_flight_count(), 2 * 4);
  }
  EXPECT_EQ(calls->get("video").status().code(), StatusCode::kNotFound);
  ASSERT_TRUE(calls->commit(*writer).ok());
  EXPECT_EQ(calls->get_body("video"), body);
}

TEST_F(LargeObjectTest, ConditionsApplyToTheManifest) {
  const Version first = *calls->put("video", make_body(300, 1), {.if_absent = true});
  EXPECT_EQ(calls->put("video", make_body(300, 2), {.if_absent = true}).status().code(),
            StatusCode::kConditionFailed);
  ASSERT_TRUE(calls->put("video", make_body(400, 3), {.if_version = first}).ok());
  EXPECT_EQ(calls->put("video", make_body(300, 4), {.if_version = first}).status().code(),
            StatusCode::kConditionFailed);
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), 4);
  EXPECT_EQ(calls->get_body("video"), make_body(400, 3));
}

TEST_F(LargeObjectTest, ReaderOfAReplacedObjectGetsItsOwnVersionOrAnError) {
  const std::string body = make_body(2000, 1);
  ASSERT_TRUE(calls->put("video", body).ok());
  const auto prompt_reader = *calls->open_reader("video");
  const auto late_reader = *calls->open_reader("video");
  ASSERT_TRUE(calls->put("video", make_body(2000, 2)).ok());
  std::string received;
  while (received.size() < body.size()) received += calls->read(*prompt_reader)->view();
  EXPECT_EQ(received, body);
  EXPECT_TRUE(calls->read(*prompt_reader)->empty());
  wait_for_reclaim();
  for (int index = 0; index < 2; ++index) {
    EXPECT_EQ(calls->read(*late_reader).status().code(), StatusCode::kUnavailable);
  }
}

TEST_F(LargeObjectTest, SlowUploadThatMakesProgressDoesNotExpire) {
  const auto writer = calls->core.open_writer(calls->bucket, "video");
  std::string body;
  for (int index = 0; index < 8; ++index) {
    body += make_body(120, index);
    ASSERT_TRUE(calls->write(*writer, make_body(120, index)).ok());
    world.run_for(45s);
  }
  ASSERT_TRUE(calls->commit(*writer).ok());
  EXPECT_EQ(calls->get_body("video"), body);
}

TEST_F(LargeObjectTest, StalledUploadExpiresAndCannotCommit) {
  const auto writer = calls->core.open_writer(calls->bucket, "video");
  ASSERT_TRUE(calls->write(*writer, make_body(350, 1)).ok());
  wait_for_reclaim();
  EXPECT_EQ(calls->commit(*writer).status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(calls->get("video").status().code(), StatusCode::kNotFound);
  EXPECT_EQ(count_internal_records(), 1);  // The failed writer's sweep record.
  world.run_for(55s);
  EXPECT_EQ(count_internal_records(), 0);
}

TEST_F(LargeObjectTest, UploadSurvivesTheLossOfANode) {
  const std::string body = make_body(20'000, 1);
  const auto put = calls->start_put("video", body);
  world.run_for(20ms);
  ASSERT_FALSE(put->outcome.has_value());
  cluster.get_primary(cluster.find_group("video")).cut_power();
  ASSERT_TRUE(finish_call(world, put).ok());
  EXPECT_EQ(calls->get_body("video"), body);
}

TEST_F(LargeObjectTest, CommitFailsAfterAnOverlappingWrite) {
  const auto writer = calls->core.open_writer(calls->bucket, "video");
  const auto first_write = start_call<Status>(
      world, [&](auto done) { writer->write(Buffer::copy_from(make_body(950, 1)), done); });
  EXPECT_EQ(calls->write(*writer, "x").code(), StatusCode::kInvalidArgument);
  std::ignore = finish_call(world, first_write);
  EXPECT_EQ(calls->commit(*writer).status().code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(calls->stat("video").status().code(), StatusCode::kNotFound);
}

TEST_F(LargeObjectTest, WriterThatNeedsLongerThanTheStreamExpiryForAChunkCommits) {
  const std::string body = make_body(199, 1);
  const auto writer = calls->core.open_writer(calls->bucket, "video");
  ASSERT_TRUE(calls->write(*writer, body.substr(0, 150)).ok());
  for (const char byte : body.substr(150)) {
    world.run_for(std::chrono::seconds(5));
    ASSERT_TRUE(calls->write(*writer, {byte}).ok());
  }
  ASSERT_TRUE(calls->commit(*writer).ok());
  EXPECT_EQ(calls->get_body("video"), body);
}

TEST_F(LargeObjectTest, SlowWriterCommitsIfTheNodesHaveAShorterStreamExpiry) {
  UploadCalls client = make_calls(cluster.add_client({{"client_stream_expiry_ms", "9000000"}}));
  const std::string body = make_body(199, 1);
  const auto writer = client.core.open_writer(client.bucket, "video");
  ASSERT_TRUE(client.write(*writer, body.substr(0, 150)).ok());
  for (const char byte : body.substr(150)) {
    world.run_for(std::chrono::seconds(5));
    ASSERT_TRUE(client.write(*writer, {byte}).ok());
  }
  ASSERT_TRUE(client.commit(*writer).ok());
  EXPECT_EQ(calls->get_body("video"), body);
}

TEST_F(LargeObjectTest, ChunkedCallCountsOnceAgainstMaxInFlight) {
  for (const size_t call_count : {1, 16}) {
    UploadCalls client =
        make_calls(cluster.add_client({{"client_max_in_flight", std::to_string(call_count)}}));
    const std::string body = make_body(40 * kChunkBytes, 1);
    std::vector<std::shared_ptr<PendingCall<Result<Version>>>> puts(call_count);
    for (size_t index = 0; index < call_count; ++index) {
      puts[index] = client.start_put(std::to_string(index), body);
    }
    for (const auto& put : puts) ASSERT_EQ(finish_call(world, put).status().message(), "");
    std::vector<std::shared_ptr<PendingCall<Result<Object>>>> gets(call_count);
    for (size_t index = 0; index < call_count; ++index) {
      gets[index] = client.start_get(std::to_string(index));
    }
    for (const auto& get : gets) ASSERT_EQ(finish_call(world, get).status().message(), "");
  }
}

}  // namespace
}  // namespace picket
