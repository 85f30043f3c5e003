// Uploads expire by the reclaimers' monotonic clocks alone, and no reclaim touches a live object.
#include "proto/envelope.pb.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr Duration kYear = std::chrono::years(1);

class ExpiryTest : public ClusterTest {
 protected:
  ExpiryTest() : ClusterTest({.upload_expiry = 300s}) {}

  // Returns an upload with one part, from a client whose wall clock is wrong by `offset`.
  UploadRef start_upload(const std::string& key, Duration offset = {}) {
    sim::SimulatedClient& client = cluster.add_client();
    client.get_host().wall_clock_offset = offset;
    UploadCalls client_calls = make_calls(client);
    const UploadRef upload = *client_calls.create_upload(key);
    EXPECT_TRUE(client_calls.put_part(upload, 1, make_body(250, 1)).ok());
    return upload;
  }

  bool is_open(const UploadRef& upload) { return calls->list_parts(upload, 0, 1).ok(); }

  // Returns whether an idle upload that is younger than upload_expiry survives wrong wall clocks.
  bool does_young_upload_survive() {
    const UploadRef upload = start_upload("video", -kYear);
    for (sim::Host* host : reclaimer_hosts) host->wall_clock_offset = kYear;
    world.run_for(280s);
    return is_open(upload);
  }

  // Returns whether an upload is reclaimed although no reclaimer runs for upload_expiry.
  bool does_upload_expire_across_restarts() {
    start_upload("video");
    for (int index = 0; index < 5; ++index) {
      world.run_for(140s);
      for (size_t node = 0; node < reclaimer_hosts.size(); ++node) restart_reclaimer(node);
    }
    return count_internal_records() == 0;
  }

  // Puts the upload record of a committed object again, as a request that a frozen host held past
  // the request-id table would, and returns the object's body after that record has expired.
  std::string replay_upload_record(const std::string& body) {
    proto::Envelope request;
    Endpoint primary;
    cluster.get_network().set_filter([&](const sim::MessageView& message) {
      const proto::WriteRequest& write = message.envelope.client_request().write();
      if (write.object().key().starts_with('u')) {
        request = message.envelope;
        primary = message.receiver;
      }
      return sim::Verdict::kDeliver;
    });
    EXPECT_TRUE(calls->put("video", body).ok());
    cluster.get_network().set_filter({});
    request.mutable_client_request()->mutable_write()->set_request_sequence(1'000'000);
    // With its own stamp, the primary would hold the replay.
    request.mutable_client_request()->mutable_write()->set_stamp_ns(INT64_MAX);
    cluster.get_clients().back().get_process().send(primary, Lane::kData, request, {});
    EXPECT_EQ(count_internal_records(), body.size() / kChunkBytes + 1);
    wait_for_reclaim();
    return calls->get_body("video");
  }
};

TEST_F(ExpiryTest, WrongWallClocksExpireNoYoungUpload) { EXPECT_TRUE(does_young_upload_survive()); }

TEST_F(ExpiryTest, AgeByWallClockIsDetected) {
  test_hooks.weakened_rule = "upload_age_by_wall_clock";
  EXPECT_FALSE(does_young_upload_survive());
}

TEST_F(ExpiryTest, UploadFromTheFutureExpires) {
  const UploadRef upload = start_upload("video", kYear);
  for (sim::Host* host : reclaimer_hosts) host->wall_clock_offset = -kYear;
  world.run_for(460s);
  EXPECT_FALSE(is_open(upload));
  EXPECT_EQ(count_internal_records(), 0);
}

TEST_F(ExpiryTest, OldUploadThatGetsPartsStaysOpen) {
  const UploadRef upload = start_upload("video");
  for (uint32_t number = 2; number < 12; ++number) {
    world.run_for(45s);
    ASSERT_TRUE(calls->put_part(upload, number, "x").ok());
  }
  ASSERT_TRUE(calls->complete(upload, {*calls->put_part(upload, 1, "last")}).ok());
  world.run_for(55s);
  EXPECT_EQ(calls->get_body("video"), "last");
  EXPECT_EQ(count_internal_records(), 1);
}

TEST_F(ExpiryTest, AgeSurvivesRestartsOfTheReclaimer) {
  EXPECT_TRUE(does_upload_expire_across_restarts());
}

TEST_F(ExpiryTest, MissingAgeRecordIsDetected) {
  test_hooks.weakened_rule = "no_age_record";
  EXPECT_FALSE(does_upload_expire_across_restarts());
}

TEST_F(ExpiryTest, ReplayedUploadRecordCostsTheObjectNoChunk) {
  EXPECT_EQ(replay_upload_record(make_body(300, 1)), make_body(300, 1));
  EXPECT_EQ(count_internal_records(), 3);
}

TEST_F(ExpiryTest, ReclaimThatIgnoresTheManifestIsDetected) {
  test_hooks.weakened_rule = "reclaim_ignores_manifest";
  EXPECT_NE(replay_upload_record(make_body(300, 1)), make_body(300, 1));
}

TEST_F(ExpiryTest, OpenUploadsDelayNoReclaimOnFullDisks) {
  for (int index = 0; index < 50; ++index) ASSERT_TRUE(calls->create_upload("video").ok());
  ASSERT_TRUE(calls->put("video", make_body(250, 1)).ok());
  // Answers each put as a primary with full disks does.
  sim::Process& primary =
      *cluster.get_primary(cluster.find_group("video")).get_host().get_process();
  size_t refusal_count = 0;
  cluster.get_network().set_filter([&](const sim::MessageView& message) {
    const proto::ClientRequest& request = message.envelope.client_request();
    if (!request.has_write() || request.write().is_delete()) return sim::Verdict::kDeliver;
    ++refusal_count;
    proto::Envelope reply;
    reply.mutable_client_reply()->set_tag(request.tag());
    reply.mutable_client_reply()->set_status(proto::REPLY_NO_SPACE);
    primary.defer([&primary, reply, sender = message.sender] {
      primary.send(sender, Lane::kData, reply, {});
    });
    return sim::Verdict::kDrop;
  });
  world.run_for(45s);
  EXPECT_GT(refusal_count, 0);
  EXPECT_TRUE(calls->remove("video").ok());
  world.run_for(55s);
  EXPECT_EQ(calls->get_usage()->body_bytes, 0);
  cluster.get_network().set_filter({});
}

}  // namespace
}  // namespace picket
