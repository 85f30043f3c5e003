// Listings wait or are refused, and displace no read or write.
#include <gtest/gtest-spi.h>

#include "base/storage_key.h"
#include "node/listing_handler.h"
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

class ListingQueue : public Scenario {
 protected:
  // Delivers a listing of the first `group_count` groups of node `p`.
  void inject_listing(uint64_t tag, size_t group_count = 1, uint64_t epoch_offset = 0,
                      std::optional<uint32_t> extra_group = {}) {
    const ClusterMap& map = cluster->get_map();
    proto::Envelope envelope;
    proto::ClientRequest& request = *envelope.mutable_client_request();
    request.set_tag(tag);
    request.set_map_epoch(to_number(map.epoch) + epoch_offset);
    proto::ListRequest& list = *request.mutable_list();
    list.set_limit(1);
    list.set_may_be_unconfirmed(true);
    list.set_asks_positions(asks_positions);
    list.set_prefix(make_storage_key(KeySpace::kObject, map.bucket_ids.at(kBucket), {}));
    for (uint32_t group = 0; std::cmp_less(list.groups_size(), group_count); ++group) {
      if (map.get_group(GroupId{group}).primary == p->get_id()) list.add_groups(group);
    }
    if (extra_group) list.add_groups(*extra_group);
    p->get_node().on_message(sender_, envelope, {});
  }

  // Collects the tags of the injected listings, as they are answered or refused.
  void record_replies() {
    SimulatedClient& sender = add_client();
    sender_ = sender.get_process().get_identity();
    // A reply reaches the rule only on an open connection, and a listing opens one to each node.
    bool is_listed = false;
    sender.get_core().list(kBucket, {}, [&](const auto&) { is_listed = true; });
    wait_until([&] { return is_listed; });
    drop_messages({.condition = [this](const MessageView& message) {
      if (message.receiver != sender_ || !message.envelope.has_client_reply()) return false;
      const proto::ClientReply& reply = message.envelope.client_reply();
      EXPECT_NE(reply.status(), proto::REPLY_OVERLOADED);
      (reply.status() == proto::REPLY_OK ? answered_tags : refused_tags).push_back(reply.tag());
      return true;
    }});
  }

  void set_scan_time(Duration duration) {
    p->get_host().get_process()->background_latency = {duration, duration};
  }

  void TearDown() override {
    p->get_host().get_process()->background_latency = kDefaultBackgroundLatency;
    Scenario::TearDown();
  }

  bool asks_positions = false;  // Of the injected listings.
  std::vector<uint64_t> answered_tags;
  std::vector<uint64_t> refused_tags;

 private:
  Endpoint sender_;
};

TEST_F(ListingQueue, FullQueueRefusesNoRead) {
  start_cluster({.settings = {{"max_pending_reads", "8"}}});
  const Value value = put_object("key");
  run_for(1s);
  record_replies();
  const size_t& overloaded_count = count_messages({.condition = [](const MessageView& message) {
    return message.envelope.client_reply().status() == proto::REPLY_OVERLOADED;
  }});
  set_scan_time(100ms);
  for (uint64_t tag = 1; tag <= 20; ++tag) inject_listing(tag);
  EXPECT_EQ(read_value("key"), value);
  EXPECT_EQ(overloaded_count, 0);
  run_for(2s);
  EXPECT_EQ(answered_tags.size(), 8);
  EXPECT_EQ(refused_tags.size(), 12);
}

TEST_F(ListingQueue, ListingsThatWaitForAMapLeaveRoomForAHeldRead) {
  start_cluster({.settings = {{"max_pending_reads", "8"}}});
  record_replies();
  for (uint64_t tag = 1; tag <= 20; ++tag) inject_listing(tag, 1, /*epoch_offset=*/100);
  proto::Envelope envelope;
  envelope.mutable_client_request()->set_map_epoch(to_number(cluster->get_map().epoch) + 100);
  envelope.mutable_client_request()->mutable_read()->set_key(
      make_storage_key(KeySpace::kObject, BucketId{1}, "key"));
  p->get_node().on_message(client->get_process().get_identity(), envelope, {});
  EXPECT_EQ(p->get_metric("node_held_requests"), 9);
}

TEST_F(ListingQueue, ListingThatHasWaitedForTwoSecondsIsRefusedWithoutAScan) {
  start_cluster();
  record_replies();
  set_scan_time(300ms);
  for (uint64_t tag = 1; tag <= 100; ++tag) inject_listing(tag);
  run_for(4s);
  EXPECT_LE(answered_tags.size(), 10);
  EXPECT_EQ(answered_tags.size() + refused_tags.size(), 100);
}

TEST_F(ListingQueue, ListingOfManyGroupsTakesSeveralIterationsAndChecksEachRole) {
  start_cluster({.group_count = 900});
  record_replies();
  set_scan_time(1ms);
  inject_listing(1, 280);
  // It overtakes the first only if that has yet to reach the scan.
  inject_listing(2);
  uint32_t backup_group = 899;
  while (cluster->get_map().get_group(GroupId{backup_group}).primary == p->get_id()) --backup_group;
  inject_listing(3, 280, 0, backup_group);
  run_for(1s);
  EXPECT_EQ(answered_tags, (std::vector<uint64_t>{2, 1}));
  EXPECT_EQ(refused_tags, std::vector<uint64_t>{3});
}

// The request visits all of its groups in one iteration of the loop, so no other overtakes it.
TEST_F(ListingQueue, KnownIssueRequestForManyPositionsTakesSeveralIterations) {
  start_cluster({.group_count = 900});
  record_replies();
  asks_positions = true;
  inject_listing(1, 280);
  inject_listing(2);
  run_for(1s);
  ASSERT_EQ(answered_tags.size(), 2);
  const uint64_t first_tag = answered_tags.front();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(first_tag, 2), "first_tag");
}

TEST_F(ListingQueue, ListingsOfManyGroupsHaveABudgetOnlyBesideReads) {
  constexpr uint64_t kListingCount = 100;
  constexpr size_t kGroupCount = 280;
  start_cluster({.group_count = 900});
  const Value value = put_object("key");
  record_replies();
  run_for(2s);
  set_scan_time(100us);
  for (uint64_t tag = 1; tag <= kListingCount; ++tag) inject_listing(tag, kGroupCount);
  run_for(1s);
  EXPECT_EQ(std::exchange(answered_tags, {}).size(), kListingCount);

  proto::Envelope envelope;
  envelope.mutable_client_request()->mutable_read()->set_key(
      make_storage_key(KeySpace::kObject, BucketId{1}, "key"));
  p->get_node().on_message(client->get_process().get_identity(), envelope, {});
  run_for(200ms);
  for (uint64_t tag = 1; tag <= kListingCount; ++tag) inject_listing(tag, kGroupCount);
  EXPECT_GT(refused_tags.size(), 0);
  inject_listing(kListingCount + 1, ListingHandler::kMaxVisitCount);
  run_for(1s);
  EXPECT_THAT(answered_tags, testing::Contains(kListingCount + 1));
  EXPECT_LE((answered_tags.size() - 1) * kGroupCount,
            ListingBudget::kMinRate * ListingBudget::kBurstSeconds);
  EXPECT_EQ(read_value("key"), value);
}

TEST_F(ListingQueue, LateQueueAdmitsOnlyListingsOfFewGroups) {
  start_cluster({.group_count = 30});
  record_replies();
  set_scan_time(200ms);
  for (uint64_t tag = 1; tag <= 3; ++tag) inject_listing(tag, 9);
  run_for(150ms);
  inject_listing(4, 9);
  inject_listing(5, 8);
  run_for(2s);
  EXPECT_EQ(answered_tags.size(), 4);
  EXPECT_EQ(refused_tags, std::vector<uint64_t>{4});
}

TEST_F(ListingQueue, ListingOfFewGroupsOvertakesThoseOfMany) {
  start_cluster({.group_count = 30});
  record_replies();
  set_scan_time(50ms);
  for (uint64_t tag = 1; tag <= 10; ++tag) inject_listing(tag, 5);
  inject_listing(11);
  run_for(2s);
  ASSERT_EQ(answered_tags.size(), 11);
  EXPECT_EQ(answered_tags[2], 11);
}

}  // namespace
}  // namespace picket::sim
