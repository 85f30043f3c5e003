// An upload's index names all of its chunks, so that nothing has to list the cluster.
#include <gtest/gtest-spi.h>

#include "base/storage_key.h"
#include "proto/envelope.pb.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

const proto::ClientRequest& get_client_request(const sim::MessageView& message) {
  return message.envelope.has_forward_request() ? message.envelope.forward_request().request()
                                                : message.envelope.client_request();
}

class UploadIndexTest : public ClusterTest {
 protected:
  using ClusterTest::ClusterTest;

  // Returns the records that a writer leaves whose host loses power after 40 chunks.
  size_t count_records_after_crash() {
    sim::SimulatedClient& client = cluster.add_client();
    UploadCalls client_calls = make_calls(client);
    const auto stream = client_calls.core.open_writer(calls->bucket, "stream");
    const auto part = client_calls.core.open_part_writer(*calls->create_upload("multipart"), 1);
    for (const auto& writer : {stream, part}) {
      EXPECT_TRUE(client_calls.write(*writer, make_body(40 * kChunkBytes, 1)).ok());
    }
    client.get_host().cut_power();
    wait_for_reclaim();
    return count_internal_records();
  }

  // Returns the records that a delayed reservation adds after an abort. On a frozen primary's
  // clock, its deadline can outlast the scan that reclaims the upload.
  size_t count_writer_records_after_abort() {
    sim::SimulatedClient& client = cluster.add_client();
    UploadCalls client_calls = make_calls(client);
    const auto upload = *calls->create_upload("multipart");
    const auto part = client_calls.core.open_part_writer(upload, 1);
    bool is_held = false;
    cluster.get_network().set_filter([&](const sim::MessageView& message) {
      if (!get_client_request(message).write().object().key().starts_with('p')) {
        return sim::Verdict::kDeliver;
      }
      is_held = true;
      return sim::Verdict::kHold;
    });
    part->write(Buffer::from_string(make_body(2 * kChunkBytes, 1)), [](const Status&) {});
    EXPECT_TRUE(world.run_until([&] { return is_held; }, 1s));
    client.get_host().cut_power();
    EXPECT_TRUE(calls->abort(upload).ok());
    const size_t record_count = count_internal_records();
    cluster.get_network().set_filter({});
    cluster.get_network().release_held_messages();
    world.run_for(1s);
    return count_internal_records() - record_count;
  }

  // Returns the records that a writer leaves whose clock stands still until it has been reclaimed.
  size_t count_records_after_freeze(bool crashes_before_commit = false) {
    sim::SimulatedClient& client = cluster.add_client();
    UploadCalls client_calls = make_calls(client);
    const auto writer = client_calls.core.open_writer(calls->bucket, "video");
    EXPECT_TRUE(client_calls.write(*writer, make_body(250, 1)).ok());
    world.run_for(100ms);
    client.get_process().freeze();
    wait_for_reclaim();
    client.get_process().resume();
    const Status status = client_calls.write(*writer, make_body(500, 1));
    EXPECT_TRUE(status.ok() || status.code() == StatusCode::kUnavailable);
    world.run_for(2s);
    // Without late chunks, there is only the writer's sweep record.
    EXPECT_EQ(count_internal_records() <= 1, test_hooks.weakened_rule.empty());
    if (crashes_before_commit) {
      client.get_host().cut_power();
    } else {
      EXPECT_EQ(client_calls.commit(*writer).status().code(), StatusCode::kUnavailable);
    }
    wait_for_reclaim();
    return count_internal_records();
  }
};

TEST_F(UploadIndexTest, CrashedWritersLeaveNothing) { EXPECT_EQ(count_records_after_crash(), 0); }

TEST_F(UploadIndexTest, ChunkWithoutReservationIsDetected) {
  test_hooks.weakened_rule = "chunk_without_reservation";
  EXPECT_GT(count_records_after_crash(), 0);
}

TEST_F(UploadIndexTest, FrozenWriterLeavesNothing) { EXPECT_EQ(count_records_after_freeze(), 0); }

TEST_F(UploadIndexTest, WriterThatCrashesAfterAFreezeLeavesNothing) {
  EXPECT_EQ(count_records_after_freeze(/*crashes_before_commit=*/true), 0);
}

// The chunk's deadline has not passed on the clock of its primary, which the monitors never
// replace.
TEST_F(UploadIndexTest, DelayedChunkAtAFrozenPrimaryLeavesNothing) {
  sim::SimulatedClient& client = cluster.add_client();
  UploadCalls client_calls = make_calls(client);
  std::optional<Endpoint> index_primary;
  std::optional<Endpoint> chunk_primary;
  cluster.get_network().set_filter([&](const sim::MessageView& message) {
    const std::string& key = message.envelope.client_request().write().object().key();
    if (chunk_primary && message.envelope.monitor().has_node_report()) return sim::Verdict::kDrop;
    if (key.starts_with('u')) index_primary = message.receiver;
    if (!key.starts_with('p') || message.bodies.empty() || message.receiver == index_primary ||
        message.sender != client.get_process().get_identity()) {
      return sim::Verdict::kDeliver;
    }
    if (!chunk_primary) chunk_primary = message.receiver;
    return message.receiver == chunk_primary ? sim::Verdict::kHold : sim::Verdict::kDeliver;
  });
  client_calls.core.put(calls->bucket, "video", Buffer::from_string(make_body(20 * kChunkBytes, 1)),
                        {}, [](const Result<Version>&) {});
  world.run_for(20ms);
  ASSERT_TRUE(chunk_primary);
  client.get_host().cut_power();
  sim::NodeServer& primary = cluster.get_node(NodeId{static_cast<uint32_t>(chunk_primary->id)});
  primary.freeze();
  wait_for_reclaim();
  primary.resume();
  world.run_for(6s);
  cluster.get_network().set_filter({});
  cluster.get_network().release_held_messages();
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), 0);
}

TEST_F(UploadIndexTest, KnownIssueDelayedWriterRecordDoesNotFollowTheEndOfItsUpload) {
  const size_t record_count = count_writer_records_after_abort();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(record_count, 0), "record_count");
}

TEST_F(UploadIndexTest, LeaseThatIgnoresClockJumpsIsDetected) {
  test_hooks.weakened_rule = "upload_lease_ignores_clock_jumps";
  EXPECT_GT(count_records_after_freeze(/*crashes_before_commit=*/true), 0);
}

TEST_F(UploadIndexTest, FailedWriterSweepsItsLateChunks) {
  test_hooks.weakened_rule = "upload_lease_ignores_clock_jumps";
  EXPECT_EQ(count_records_after_freeze(), 0);
}

TEST_F(UploadIndexTest, FailedWriterWithoutSweepIsDetected) {
  test_hooks.weakened_rule = "failed_writer_without_sweep";
  EXPECT_GT(count_records_after_freeze(), 0);
}

TEST_F(UploadIndexTest, PartsAreListedOnceEachAndOnlyAfterTheirCommit) {
  const UploadRef upload = *calls->create_upload("video");
  std::vector<PartRef> parts(3);
  for (int round = 0; round < 5; ++round) {
    for (uint32_t number = 1; number <= 3; ++number) {
      parts[number - 1] = *calls->put_part(upload, number, make_body(10 + round, number));
    }
  }
  const auto replacement = calls->core.open_part_writer(upload, 2);
  const auto addition = calls->core.open_part_writer(upload, 4);
  for (const auto& writer : {replacement, addition}) {
    ASSERT_TRUE(calls->write(*writer, make_body(250, 1)).ok());
  }
  for (uint32_t index = 0; index < 3; ++index) {
    const PartPage page = *calls->list_parts(upload, index, 1);
    EXPECT_EQ(page.parts.at(0).version, parts[index].version);
    EXPECT_EQ(page.truncated, index < 2);
  }
}

class WideClusterTest : public ClusterTest {
 protected:
  WideClusterTest()
      : ClusterTest({.node_racks = {0, 1, 2, 0, 1, 2, 0, 1, 2, 0, 1, 2}, .group_count = 128}) {}
};

TEST_F(WideClusterTest, UploadsNeedOnlyTheirOwnGroups) {
  const GroupId inactive_group = cluster.find_group("unrelated");
  const GroupRecord record = cluster.get_map().get_group(inactive_group);
  for (const size_t index : {0, 1}) cluster.get_node(record.members[index].node).cut_power();
  world.run_for(4s);
  ASSERT_FALSE(cluster.is_active(inactive_group));
  size_t max_listed_count = 0;
  cluster.on_message = [&](const sim::MessageView& message) {
    const proto::ListRequest& list = message.envelope.client_request().list();
    if (!list.prefix().starts_with('p')) return;
    max_listed_count = std::max<size_t>(max_listed_count, list.groups_size());
  };
  size_t completed_count = 0;
  for (int index = 0; index < 20; ++index) {
    const std::string key = std::to_string(index);
    const Result<UploadRef> upload = calls->create_upload(key);
    if (!upload.ok()) continue;
    const Result<PartRef> part = calls->put_part(*upload, 1, "x");
    if (!part.ok()) continue;
    ASSERT_EQ(calls->list_parts(*upload, 0, 1000)->parts.size(), 1);
    ASSERT_TRUE(calls->complete(*upload, {*part}).ok());
    ASSERT_EQ(calls->get_body(key), "x");
    ASSERT_TRUE(calls->remove(key).ok());
    ++completed_count;
  }
  EXPECT_GE(completed_count, 16);
  world.run_for(60s);
  EXPECT_EQ(max_listed_count, 1);
}

TEST_F(UploadIndexTest, GroupThatCannotBeListedDelaysNoOtherReclaim) {
  const GroupId group = cluster.find_group("video");
  cluster.get_network().set_filter([&](const sim::MessageView& message) {
    const proto::ClientRequest& request = get_client_request(message);
    const auto is_blocked = [&](uint32_t number) { return GroupId{number} != group; };
    return std::ranges::any_of(request.list().groups(), is_blocked) ? sim::Verdict::kDrop
                                                                    : sim::Verdict::kDeliver;
  });
  ASSERT_TRUE(calls->put("video", make_body(250, 1)).ok());
  ASSERT_TRUE(calls->remove("video").ok());
  world.run_for(55s);
  EXPECT_EQ(count_internal_records(), 0);
}

TEST_F(UploadIndexTest, ChunksInAnUnavailableGroupDelayNoOtherReclaim) {
  const GroupId blocked_group{(to_number(cluster.find_group("video")) + 1) % 8};
  size_t blocked_count = 0;
  std::set<std::string> other_chunks;
  cluster.get_network().set_filter([&](const sim::MessageView& message) {
    const proto::WriteRequest& write = get_client_request(message).write();
    const std::string& key = write.object().key();
    if (!key.starts_with('p')) return sim::Verdict::kDeliver;
    if (cluster.get_map().find_group(get_placement_hash(key)) == blocked_group) {
      blocked_count += write.is_delete() ? 0 : 1;
      return write.is_delete() ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
    }
    if (write.object().size() != 0) other_chunks.insert(key);
    if (write.is_delete()) other_chunks.erase(key);
    return sim::Verdict::kDeliver;
  });
  for (int index = 0; index < 200; ++index) {
    const UploadRef upload = *calls->create_upload("video");
    EXPECT_TRUE(calls->put_part(upload, 1, "x").ok());
    EXPECT_TRUE(calls->abort(upload).ok());
  }
  world.run_for(80s);
  EXPECT_GT(blocked_count, 8);
  EXPECT_EQ(other_chunks.size(), 0);
  cluster.get_network().set_filter({});
}

// Each node has 128 primaries, so its reclaimer tracks about 512 open uploads of each group.
class ManyUploadsTest : public ClusterTest {
 protected:
  ManyUploadsTest()
      : ClusterTest({.upload_expiry = 1h, .node_racks = {0, 1, 2}, .group_count = 384}) {}
};

TEST_F(ManyUploadsTest, OpenUploadsHideNoOtherWorkFromTheReclaimer) {
  for (int index = 0; index < 1200; ++index) ASSERT_TRUE(calls->create_upload("video").ok());
  const UploadRef upload = *calls->create_upload("video");
  ASSERT_TRUE(calls->put_part(upload, 2, "unused").ok());
  ASSERT_TRUE(calls->complete(upload, {*calls->put_part(upload, 1, "x")}).ok());
  const auto stalled_writer = calls->core.open_writer(calls->bucket, "video");
  ASSERT_TRUE(calls->write(*stalled_writer, make_body(250, 1)).ok());
  world.run_for(150s);
  constexpr size_t kManifestBytes = 15;
  EXPECT_EQ(calls->get_usage()->body_bytes, 1 + kManifestBytes);
}

using UnindexedUploadTest = ClusterTest;

TEST_F(UnindexedUploadTest, IsCompletedAndReclaimed) {
  test_hooks.weakened_rule = "unindexed_upload";
  ASSERT_TRUE(calls->put("stream", make_body(250, 1)).ok());
  ASSERT_TRUE(calls->put_part(*calls->create_upload("abandoned"), 1, make_body(250, 1)).ok());
  const UploadRef upload = *calls->create_upload("video");
  ASSERT_TRUE(calls->put_part(upload, 1, "replaced").ok());
  const PartRef first = *calls->put_part(upload, 1, make_body(150, 2));
  test_hooks.weakened_rule.clear();
  const PartRef second = *calls->put_part(upload, 2, "second");
  EXPECT_EQ(calls->list_uploads()->uploads.size(), 2);
  EXPECT_EQ(calls->list_parts(upload, 0, 1000)->parts.size(), 2);
  ASSERT_TRUE(calls->complete(upload, {first, second}).ok());
  wait_for_reclaim();
  EXPECT_EQ(calls->get_body("video"), make_body(150, 2) + "second");
  EXPECT_EQ(count_internal_records(), 3 + 2 + 1);
  for (const char* key : {"stream", "video"}) ASSERT_TRUE(calls->remove(key).ok());
  wait_for_reclaim();
  EXPECT_EQ(count_internal_records(), 0);
}

}  // namespace
}  // namespace picket
