#include <gtest/gtest-spi.h>

#include "proto/envelope.pb.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using testing::AnyOf;
using testing::ElementsAre;
using MultipartTest = ClusterTest;

TEST_F(MultipartTest, PartsFromSeveralClientsAreListedAndCompleted) {
  UploadCalls other = make_calls(cluster.add_client());
  const UploadRef upload = *calls->create_upload("video");
  const PartRef second = *other.put_part(upload, 300, "two", {.metadata = {{"crc", "2"}}});
  const PartRef first = *calls->put_part(upload, 1, make_body(150, 1), {.etag = "one"});

  const PartPage page = *other.list_parts(upload, 0, 1);
  EXPECT_EQ(page.upload.metadata.at("key"), "video");
  EXPECT_TRUE(page.truncated);
  EXPECT_EQ(page.parts.at(0).size, 150);
  EXPECT_EQ(page.parts.at(0).etag, "one");
  const PartPage last_page = *other.list_parts(upload, 1, 1);
  EXPECT_FALSE(last_page.truncated);
  EXPECT_EQ(last_page.parts.at(0).number, 300);
  EXPECT_EQ(last_page.parts.at(0).version, second.version);
  EXPECT_EQ(last_page.parts.at(0).metadata.at("crc"), "2");

  ASSERT_TRUE(other.complete(upload, {first, second}, {.etag = "all-2"}).ok());
  EXPECT_EQ(calls->get_body("video"), make_body(150, 1) + "two");
  EXPECT_EQ(calls->list()->objects.at(0).size, 153);
  EXPECT_TRUE(calls->list_uploads()->uploads.empty());
  EXPECT_EQ(calls->complete(upload, {first}).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(calls->abort(upload).code(), StatusCode::kNotFound);
  EXPECT_EQ(calls->put_part(upload, 2, "x").status().code(), StatusCode::kNotFound);
}

TEST_F(MultipartTest, RefusedCompletionKeepsTheUpload) {
  ASSERT_TRUE(calls->put("video", "old").ok());
  const UploadRef upload = *calls->create_upload("video");
  const PartRef replaced = *calls->put_part(upload, 1, "a");
  const PartRef first = *calls->put_part(upload, 1, "b");
  const PartRef second = *calls->put_part(upload, 2, "c");
  for (const std::vector<PartRef>& parts :
       {std::vector<PartRef>{}, {replaced}, {second, first}, {first, first}, {{3, {}}}}) {
    EXPECT_EQ(calls->complete(upload, parts).status().code(), StatusCode::kInvalidArgument);
  }
  EXPECT_EQ(calls->put_part(upload, 10'001, "").status().code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(calls->complete(upload, {first}, {.if_absent = true}).status().code(),
            StatusCode::kConditionFailed);
  // The sweep record of the failed attempt must not touch the live upload.
  world.run_for(55s);
  ASSERT_TRUE(calls->complete(upload, {first, second}).ok());
  wait_for_reclaim();
  EXPECT_EQ(calls->get_body("video"), "bc");
  EXPECT_EQ(count_internal_records(), 2);
}

TEST_F(MultipartTest, MalformedAndForeignUploadIdsAreNotFound) {
  const UploadRef upload = *calls->create_upload("video");
  for (const UploadRef& wrong : {UploadRef{upload.bucket, "other", upload.upload_id},
                                 {upload.bucket, upload.key, ""},
                                 {upload.bucket, upload.key, std::string(32, 'z')}}) {
    EXPECT_EQ(calls->abort(wrong).code(), StatusCode::kNotFound);
    EXPECT_EQ(calls->put_part(wrong, 1, "x").status().code(), StatusCode::kNotFound);
  }
}

TEST_F(MultipartTest, FrozenClientReportsNoMissingPartOfAnEndedUpload) {
  // The clients freeze at successive points of their calls.
  std::vector<sim::SimulatedClient*> clients;
  std::vector<std::shared_ptr<PendingCall<Result<PartPage>>>> listings;
  std::vector<std::shared_ptr<PendingCall<Result<Version>>>> completions;
  for (int step = 0; step < 40; ++step) {
    clients.push_back(&cluster.add_client());
    UploadCalls other = make_calls(*clients.back());
    const UploadRef upload = *other.create_upload(std::to_string(step));
    const PartRef part = *other.put_part(upload, 1, "x");
    listings.push_back(start_call<Result<PartPage>>(
        world, [&](auto done) { other.core.list_parts(upload, 0, 1, done); }));
    completions.push_back(start_call<Result<Version>>(
        world, [&](auto done) { other.core.complete_upload(upload, {part}, {}, done); }));
    world.run_for(step * step * 10us);
    clients.back()->get_process().freeze();
    EXPECT_THAT(calls->abort(upload).code(), AnyOf(StatusCode::kOk, StatusCode::kNotFound));
  }
  wait_for_reclaim();
  for (sim::SimulatedClient* client : clients) client->get_process().resume();
  for (const auto& listing : listings) {
    const Result<PartPage> page = finish_call(world, listing);
    EXPECT_TRUE(page.ok() ? page->parts.size() == 1 : page.status().code() == StatusCode::kNotFound)
        << page.status().message();
  }
  for (const auto& completion : completions) {
    EXPECT_NE(finish_call(world, completion).status().code(), StatusCode::kInvalidArgument);
  }
}

TEST_F(MultipartTest, CompleteAndAbortExcludeEachOther) {
  UploadCalls other = make_calls(cluster.add_client());
  std::set<bool> outcomes;
  size_t chunk_count = 0;
  for (int delay_ms = 0; delay_ms < 30; ++delay_ms) {
    const std::string key = std::to_string(delay_ms);
    const UploadRef upload = *calls->create_upload(key);
    const PartRef part = *calls->put_part(upload, 1, "x");
    const auto complete = start_call<Result<Version>>(
        world, [&](auto done) { calls->core.complete_upload(upload, {part}, {}, done); });
    world.run_for(delay_ms * 500us);
    const bool is_aborted = other.abort(upload).ok();
    EXPECT_NE(finish_call(world, complete).ok(), is_aborted);
    EXPECT_NE(calls->get(key).ok(), is_aborted);
    outcomes.insert(is_aborted);
    chunk_count += is_aborted ? 0 : 1;
  }
  EXPECT_EQ(outcomes.size(), 2);
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), chunk_count);
}

class PartReplacementTest : public ClusterTest {
 protected:
  struct RaceResult {
    UploadRef upload;
    Result<Version> new_version;
    StatusCode completion_code;
  };

  // `other` replaces part 1 during a completion. That starts first if `step` is negative.
  RaceResult run_race(UploadCalls& other, int step) {
    const UploadRef upload = *calls->create_upload(std::to_string(step));
    const PartRef part = *calls->put_part(upload, 1, "old");
    const auto writer = other.core.open_part_writer(upload, 1);
    EXPECT_TRUE(other.write(*writer, "new").ok());
    std::shared_ptr<PendingCall<Result<Version>>> completion;
    std::shared_ptr<PendingCall<Result<Version>>> replacement;
    for (const bool starts_completion : {step < 0, step >= 0}) {
      (starts_completion ? completion : replacement) =
          start_call<Result<Version>>(world, [&](auto done) {
            starts_completion ? calls->core.complete_upload(upload, {part}, {}, done)
                              : writer->commit({}, done);
          });
      world.run_for(std::abs(step) * 300us);
    }
    return {upload, finish_call(world, replacement),
            finish_call(world, completion).status().code()};
  }
};

TEST_F(PartReplacementTest, CompletionAndReplacementOfItsPartExcludeEachOther) {
  UploadCalls other = make_calls(cluster.add_client());
  std::set<bool> outcomes;
  for (int step = -30; step < 30; ++step) {
    const auto [upload, new_version, completion_code] = run_race(other, step);
    outcomes.insert(new_version.ok());
    if (new_version.ok()) {
      ASSERT_EQ(completion_code, StatusCode::kInvalidArgument);
      ASSERT_TRUE(calls->complete(upload, {{1, *new_version}}).ok());
    } else {
      ASSERT_EQ(new_version.status().code(), StatusCode::kNotFound);
      ASSERT_EQ(completion_code, StatusCode::kOk);
    }
    EXPECT_EQ(calls->get_body(upload.key), new_version.ok() ? "new" : "old");
  }
  EXPECT_EQ(outcomes.size(), 2);
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), 60);
}

TEST_F(PartReplacementTest, CompletionOfUnindexedUploadDropsNoAcknowledgedPart) {
  test_hooks.weakened_rule = "unindexed_upload";
  UploadCalls other = make_calls(cluster.add_client());
  std::set<bool> outcomes;
  for (int step = -30; step < 30; ++step) {
    const auto [upload, new_version, completion_code] = run_race(other, step);
    outcomes.insert(new_version.ok());
    if (new_version.ok()) {
      ASSERT_EQ(completion_code, StatusCode::kInvalidArgument);
      ASSERT_TRUE(calls->complete(upload, {{1, *new_version}}).ok());
    } else {
      ASSERT_THAT(new_version.status().code(),
                  AnyOf(StatusCode::kNotFound, StatusCode::kOutcomeUnknown));
      ASSERT_EQ(completion_code, StatusCode::kOk);
    }
    EXPECT_EQ(calls->get_body(upload.key), new_version.ok() ? "new" : "old");
  }
  EXPECT_EQ(outcomes.size(), 2);
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), 60);
}

TEST_F(MultipartTest, OneOfTwoCompletionsSucceedsBesideCommitsOfOtherParts) {
  UploadCalls other = make_calls(cluster.add_client());
  for (int step = 0; step < 30; ++step) {
    const UploadRef upload = *calls->create_upload(std::to_string(step));
    const PartRef part = *calls->put_part(upload, 1, "x");
    for (uint32_t number = 2; number < 6; ++number) {
      other.core.open_part_writer(upload, number)->commit({}, [](const Result<Version>&) {});
    }
    std::vector<std::shared_ptr<PendingCall<Result<Version>>>> completions;
    for (ClientCore* core : {&calls->core, &other.core}) {
      completions.push_back(start_call<Result<Version>>(world, [&](auto done) {
        core->complete_upload(upload, {part}, {.if_absent = true}, done);
      }));
      world.run_for(step * 200us);
      other.core.open_part_writer(upload, 6)->commit({}, [](const Result<Version>&) {});
    }
    EXPECT_THAT((std::array{finish_call(world, completions[0]).status().code(),
                            finish_call(world, completions[1]).status().code()}),
                testing::UnorderedElementsAre(StatusCode::kOk, StatusCode::kNotFound));
  }
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), 30);
}

TEST_F(MultipartTest, ClientWithAnOldMapGetsNoAnswerFromADeletedBucket) {
  const UploadRef old_upload = *calls->create_upload("old");
  std::vector<UploadCalls> stale_calls;
  std::set<Endpoint> stale_clients;
  for (int index = 0; index < 3; ++index) {
    sim::SimulatedClient& client = cluster.add_client();
    ASSERT_TRUE(stale_calls.emplace_back(make_calls(client)).list_uploads().ok());
    stale_clients.insert(client.get_process().get_identity());
  }
  cluster.get_network().set_filter([&](const sim::MessageView& message) {
    const bool is_dropped =
        stale_clients.contains(message.receiver) && !message.envelope.has_client_reply();
    return is_dropped ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
  });
  ASSERT_TRUE(calls->delete_bucket().ok());
  ASSERT_TRUE(calls->create_bucket().ok());
  const UploadRef new_upload = *calls->create_upload("new");
  EXPECT_EQ(stale_calls[0].list_uploads().status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(stale_calls[1].list_parts(old_upload, 0, 1).status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(stale_calls[2].list_parts(new_upload, 0, 1).status().code(), StatusCode::kUnavailable);
  cluster.get_network().set_filter({});
}

TEST_F(MultipartTest, UploadsAreListedByKeyThenByCreationTime) {
  std::map<std::string, std::string> labels;
  for (const std::string label : {"ab1", "a1", "d/x1", "a2", "d/y1", "e1"}) {
    labels[calls->create_upload(label.substr(0, label.size() - 1))->upload_id] = label;
    world.run_for(2ms);
  }
  std::vector<std::string> listed;
  UploadListOptions options{.delimiter = "/", .limit = 1};
  for (bool truncated = true; truncated;) {
    const UploadPage page = *calls->list_uploads(options);
    listed.push_back(page.uploads.empty() ? page.common_prefixes.at(0)
                                          : labels.at(page.uploads[0].upload_id));
    options.start_after_key = page.next_key;
    options.start_after_upload_id = page.next_upload_id;
    truncated = page.truncated;
  }
  EXPECT_THAT(listed, ElementsAre("a1", "a2", "ab1", "d/", "e1"));
  EXPECT_EQ(calls->list_uploads({.start_after_key = "a"})->uploads.at(0).key, "ab");
}

}  // namespace
}  // namespace picket
