#include "client/objects/upload.h"
#include "client/records/dispatcher.h"
#include "proto/envelope.pb.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

class ReclaimTest : public ClusterTest {
 protected:
  using Upload = std::function<bool(UploadCalls&, const std::string& key)>;

  // For each step, replaces an object of 3 chunks by a client that crashes after that many writes.
  // Every key must end with one whole version, and with no record but that version's chunks.
  void crash_at_every_step(const Upload& upload, const std::string& new_body,
                           size_t new_chunk_count) {
    const std::string old_body = make_body(250, 100);
    size_t key_count = 0;
    for (bool has_finished = false; !has_finished; ++key_count) {
      const std::string key = std::to_string(key_count);
      ASSERT_TRUE(calls->put(key, old_body).ok());
      sim::SimulatedClient& client = cluster.add_client({{"client_request_timeout_ms", "1000"}});
      size_t write_count = 0;
      cluster.get_network().set_filter([&](const sim::MessageView& message) {
        if (message.sender != client.get_process().get_identity()) return sim::Verdict::kDeliver;
        if (message.envelope.client_request().has_write()) ++write_count;
        return write_count > key_count ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
      });
      UploadCalls client_calls = make_calls(client);
      has_finished = upload(client_calls, key);
      client.get_host().cut_power();
      cluster.get_network().set_filter({});
    }
    EXPECT_GT(key_count, new_chunk_count + 2);
    wait_for_reclaim();
    size_t chunk_count = 0;
    for (size_t index = 0; index < key_count; ++index) {
      const bool is_replaced = index == key_count - 1;
      EXPECT_EQ(calls->get_body(std::to_string(index)), is_replaced ? new_body : old_body);
      chunk_count += is_replaced ? new_chunk_count : 3;
    }
    EXPECT_EQ(count_internal_records(), chunk_count);
  }
};

TEST_F(ReclaimTest, StreamedUploadCrashesAtEveryStep) {
  const std::string body = make_body(550, 1);
  crash_at_every_step(
      [&](UploadCalls& client, const std::string& key) { return client.put(key, body).ok(); }, body,
      6);
}

TEST_F(ReclaimTest, MultipartUploadWithReplacedAndUnusedPartsCrashesAtEveryStep) {
  const auto upload_parts = [](UploadCalls& client, const std::string& key) {
    const Result<UploadRef> upload = client.create_upload(key);
    if (!upload.ok()) return false;
    std::vector<PartRef> parts;
    for (const uint32_t number : {1, 1, 2, 3}) {
      const auto part = client.put_part(*upload, number, make_body(150, parts.size()));
      if (!part.ok()) return false;
      parts.push_back(*part);
    }
    return client.complete(*upload, {parts[1], parts[3]}).ok();
  };
  crash_at_every_step(upload_parts, make_body(150, 1) + make_body(150, 3), 4);
}

TEST_F(ReclaimTest, DeletingOrReplacingAnObjectFreesItsChunks) {
  ASSERT_TRUE(calls->put("deleted", make_body(500, 1)).ok());
  ASSERT_TRUE(calls->put("replaced", make_body(150'000, 2)).ok());
  const UploadRef upload = *calls->create_upload("multipart");
  ASSERT_TRUE(calls->complete(upload, {*calls->put_part(upload, 1, make_body(300, 3))}).ok());
  ASSERT_TRUE(calls->remove("deleted").ok());
  ASSERT_TRUE(calls->remove("multipart").ok());
  ASSERT_TRUE(calls->put("replaced", "small").ok());
  world.run_for(55s);
  EXPECT_EQ(count_internal_records(), 0);
}

TEST_F(ReclaimTest, ReleasedWriterAbortsItsUpload) {
  ASSERT_TRUE(calls->write(*calls->core.open_writer(calls->bucket, "a"), make_body(950, 1)).ok());
  world.run_for(55s);
  EXPECT_EQ(count_internal_records(), 0);
}

TEST_F(ReclaimTest, ChunksOfAWriterThatIsUnawareOfTheEndAreFreed) {
  // Samples every node's clock, so that the writer reads the upload record only after its lease.
  ASSERT_TRUE(calls->list().ok());
  for (const bool is_completed : {false, true}) {
    const UploadRef upload = *calls->create_upload("video");
    const PartRef part = *calls->put_part(upload, 1, "x");
    const auto writer = calls->core.open_part_writer(upload, 2);
    ASSERT_TRUE(calls->write(*writer, make_body(150, 1)).ok());
    ASSERT_TRUE(is_completed ? calls->complete(upload, {part}).ok() : calls->abort(upload).ok());
    int late_chunk_count = 0;
    for (; calls->write(*writer, make_body(100, 2)).ok(); ++late_chunk_count) world.run_for(1s);
    EXPECT_GT(late_chunk_count, 20);
    EXPECT_EQ(calls->commit(*writer).status().code(), StatusCode::kNotFound);
    world.run_for(30s);
    // The failed writer's own sweep record is not due yet.
    EXPECT_EQ(count_internal_records(), is_completed ? 2 : 1);
    world.run_for(25s);
    EXPECT_EQ(count_internal_records(), is_completed ? 1 : 0);
  }
}

TEST_F(ReclaimTest, ChunksOfANewClientThatWritesAfterTheEndAreFreed) {
  const UploadRef upload = *calls->create_upload("video");
  const auto writer = calls->core.open_part_writer(upload, 1);
  ASSERT_TRUE(calls->write(*writer, make_body(150, 1)).ok());
  ASSERT_TRUE(calls->abort(upload).ok());
  while (calls->write(*writer, make_body(100, 2)).ok()) world.run_for(1s);
  EXPECT_EQ(calls->commit(*writer).status().code(), StatusCode::kNotFound);
  world.run_for(55s);
  EXPECT_EQ(count_internal_records(), 0);
}

// Takes the steps of a completion of release 0.3.0, whose commit does not check its sweep record.
TEST_F(ReclaimTest, PartThatCommitsDuringAnOlderClientsCompletionIsFreed) {
  const UploadRef reference = *calls->create_upload("video");
  ASSERT_TRUE(calls->put_part(reference, 1, "kept").ok());
  Dispatcher& dispatcher = calls->core.get_dispatcher();
  const picket::Upload upload{dispatcher.get_map().buckets.begin()->first, reference.key,
                              *parse_upload_id(reference.upload_id)};
  proto::ExtentList extents;
  const auto add_extent = [&](const proto::ObjectRecord& record) {
    *extents.add_extents() = decode_attributes(record.attributes())->extent();
    return ScanStep{};
  };
  const auto scan = start_call<Result<ScanEnd>>(world, [&](auto done) {
    scan_records(dispatcher, {.prefix = upload.make_part_prefix(), .visit = add_extent},
                 dispatcher.make_deadline(), done);
  });
  ASSERT_TRUE(finish_call(world, scan).ok());
  proto::Attributes attributes = make_upload_attributes(dispatcher, upload, {}, {});
  const auto sweep = start_call<Result<Version>>(world, [&](auto done) {
    write_record(dispatcher,
                 {.key = upload.with_kind(UploadKind::kSweep).make_record_key(),
                  .attributes = attributes.SerializeAsString()},
                 dispatcher.make_deadline(), done);
  });
  ASSERT_TRUE(finish_call(world, sweep).ok());
  ASSERT_TRUE(calls->put_part(reference, 2, make_body(250, 1)).ok());
  attributes.set_total_size(4);
  attributes.set_part_count(1);
  const auto commit = start_call<Result<Version>>(world, [&](auto done) {
    commit_manifest(dispatcher, upload, std::nullopt, attributes,
                    Buffer::from_string(extents.SerializeAsString()), {}, done);
  });
  ASSERT_TRUE(finish_call(world, commit).ok());
  wait_for_reclaim();
  EXPECT_EQ(calls->get_body("video"), "kept");
  EXPECT_EQ(count_internal_records(), 1);
}

TEST_F(ReclaimTest, DeletedBucketLeavesNothing) {
  ASSERT_TRUE(calls->put("video", make_body(500, 1)).ok());
  const UploadRef open_upload = *calls->create_upload("open");
  const PartRef part = *calls->put_part(open_upload, 1, make_body(300, 2));
  ASSERT_FALSE(calls->complete(open_upload, {part}, {.if_version = Version{Epoch{1}, 1}}).ok());
  ASSERT_TRUE(calls->remove("video").ok());
  ASSERT_TRUE(calls->delete_bucket().ok());
  world.run_for(58s);
  EXPECT_EQ(count_internal_records(), 0);
}

TEST_F(ReclaimTest, ReclaimerCrashesAfterEveryWrite) {
  ASSERT_TRUE(calls->put("streamed", make_body(250, 1)).ok());
  ASSERT_TRUE(calls->remove("streamed").ok());
  const UploadRef upload = *calls->create_upload("multipart");
  ASSERT_TRUE(calls->put_part(upload, 1, make_body(250, 2)).ok());
  ASSERT_TRUE(calls->complete(upload, {*calls->put_part(upload, 2, "kept")}).ok());
  for (size_t step = 0; step < 9; ++step) {
    size_t write_count = 0;
    cluster.get_network().set_filter([&](const sim::MessageView& message) {
      const bool is_write = message.envelope.client_request().has_write();
      return is_write && ++write_count > step ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
    });
    world.run_for(50s);
    for (size_t node = 0; node < reclaimer_hosts.size(); ++node) restart_reclaimer(node);
    cluster.get_network().set_filter({});
  }
  world.run_for(55s);
  EXPECT_EQ(count_internal_records(), 1);
  EXPECT_EQ(calls->get_body("multipart"), "kept");
}

TEST_F(ReclaimTest, NewPrimaryTakesOverTheReclaim) {
  ASSERT_TRUE(calls->put("video", make_body(500, 1)).ok());
  ASSERT_TRUE(calls->remove("video").ok());
  world.run_for(20s);
  sim::NodeServer& primary = cluster.get_primary(cluster.find_group("video"));
  primary.cut_power();
  reclaimer_hosts[to_number(primary.get_id())]->cut_power();
  world.run_for(60s);
  EXPECT_EQ(count_internal_records(), 0);
}

TEST_F(ReclaimTest, ReaderOutlivesTheReplacementOfANewMultipartObject) {
  const std::string body = make_body(250, 1);
  for (const Duration age : {5s, 25s, 40s}) {
    const UploadRef upload = *calls->create_upload("video");
    ASSERT_TRUE(calls->complete(upload, {*calls->put_part(upload, 1, body)}).ok());
    world.run_for(age);
    const std::shared_ptr<ObjectReader> reader = *calls->open_reader("video");
    ASSERT_TRUE(calls->put("video", "small").ok());
    world.run_for(40s);
    EXPECT_TRUE(calls->read(*reader).ok()) << "at an age of " << age / 1s << " s";
    world.run_for(15s);
    EXPECT_EQ(calls->get_usage()->body_bytes, 5);
    wait_for_reclaim();
    EXPECT_EQ(count_internal_records(), 0);
  }
}

}  // namespace
}  // namespace picket
