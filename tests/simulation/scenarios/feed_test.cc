// The outbox and its delivery to webhooks (F1 to F4).
#include <fmt/format.h>

#include "base/outbox_key.h"
#include "client/objects/gateway_metadata.h"
#include "client/records/dispatcher.h"
#include "client/records/record.h"
#include "simulation/scenarios/feed_scenario.h"

namespace picket::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr proto::SubscriptionKind kWebhook = proto::SUBSCRIPTION_WEBHOOK;

class Feed : public FeedScenario {
 protected:
  // The versions of each key's deliveries, without the repeats.
  std::map<std::string, std::vector<Version>> list_first_deliveries() {
    std::map<std::string, std::vector<Version>> versions;
    for (const FeedDelivery& delivery : receiver->started) {
      std::vector<Version>& list = versions[delivery.event.key()];
      if (std::ranges::count(list, delivery.version) == 0) list.push_back(delivery.version);
    }
    return versions;
  }

  Status write_raw(WriteSpec spec) {
    Dispatcher& dispatcher = client->get_core().get_dispatcher();
    return run_call<Result<WriteInfo>>(
               cluster->get_world(),
               [&](auto done) { write_record(dispatcher, spec, dispatcher.make_deadline(), done); })
        .status();
  }

  Status expire_key(const std::string& key) {
    const BucketId bucket = cluster->get_map().bucket_ids.at(kFeedBucket);
    return write_raw({.key = make_storage_key(KeySpace::kObject, bucket, key),
                      .is_delete = true,
                      .access_key_version = UINT64_MAX});
  }

  void upload_two_parts(const std::string& key) {
    World& world = cluster->get_world();
    ClientCore& core = client->get_core();
    const auto upload = run_call<Result<UploadInfo>>(
        world, [&](auto done) { core.create_upload(kFeedBucket, key, {}, done); });
    const UploadRef reference{kFeedBucket, key, upload->upload_id};
    std::vector<PartRef> parts;
    for (const uint32_t number : {1, 2}) {
      const auto writer = core.open_part_writer(reference, number);
      ASSERT_TRUE(run_call<Status>(world, [&](auto done) {
                    writer->write(Buffer::copy_from("part"), done);
                  }).ok());
      parts.push_back({number, *run_call<Result<Version>>(
                                   world, [&](auto done) { writer->commit({}, done); })});
    }
    ASSERT_TRUE(run_call<Result<WriteInfo>>(world, [&](auto done) {
                  core.complete_upload(reference, parts, {}, done);
                }).ok());
  }

  Status delete_bucket() {
    return run_call<Status>(cluster->get_world(), [&](auto done) {
      client->get_core().delete_bucket(kFeedBucket, done);
    });
  }
};

TEST_F(Feed, EachVisibleChangeHasOneEvent) {
  start_with_subscription(kWebhook, {.settings = {{"client_chunk_bytes", "4096"}}});
  ASSERT_TRUE(calls->put("a", "123", {.etag = "tag"}).ok());
  ASSERT_FALSE(calls->put("a", "no", {.if_absent = true}).ok());
  ASSERT_TRUE(
      calls->put("a", std::string(10'000, 'x'), {.metadata = {{kCallName, kCopyCall}}}).ok());
  EXPECT_THAT(calls->stat("a")->metadata, IsEmpty());
  ASSERT_TRUE(calls->put("a", "1", {.metadata = {{kCallName, kPostCall}}}).ok());
  upload_two_parts("a");
  ASSERT_TRUE(calls->set_tags("a", "", {{"k", "v"}}).ok());
  ASSERT_TRUE(calls->set_tags("a", "", {}).ok());
  ASSERT_TRUE(calls->remove("a").ok());
  ASSERT_TRUE(expire_key("a").ok());
  ASSERT_TRUE(calls->set_versioning(Versioning::kEnabled).ok());
  calls->put_version("a", "22");
  const Result<WriteInfo> marker = calls->remove_current("a");
  ASSERT_TRUE(calls->remove_version("a", marker->version_id).ok());
  ASSERT_TRUE(expire_key("a").ok());
  wait_until_trimmed();
  std::vector<std::string> events;
  for (const FeedDelivery& delivery : receiver->started) {
    events.push_back(fmt::format("{} {}", proto::FeedEventType_Name(delivery.event.type()),
                                 delivery.event.size()));
  }
  ASSERT_THAT(events, ElementsAre("FEED_PUT 3", "FEED_COPY 10000", "FEED_POST 1",
                                  "FEED_COMPLETE_UPLOAD 8", "FEED_PUT_TAGS 0", "FEED_DELETE_TAGS 0",
                                  "FEED_DELETE 0", "FEED_EXPIRE 0", "FEED_PUT 2",
                                  "FEED_DELETE_MARKER 0", "FEED_DELETE 0", "FEED_EXPIRE_MARKER 0"));
  EXPECT_EQ(receiver->started[0].event.etag(), "tag");
  EXPECT_EQ(receiver->started[10].event.target_sequence(), marker->sequence);
  EXPECT_TRUE(receiver->started[10].event.is_delete_marker());
}

TEST_F(Feed, FiltersSelectKeysAndTypes) {
  start_with_bucket();
  proto::SubscriptionChange change = make_subscription(kFeedBucket, kWebhook, "photos");
  change.mutable_puts(0)->set_prefix("in/");
  change.mutable_puts(0)->set_suffix(".jpg");
  change.mutable_puts(0)->set_event_mask(1U << proto::FEED_PUT);
  ASSERT_TRUE(subscribe(change).ok());
  receiver = &add_receiver();
  for (const char* key : {"in/a.png", "out/a.jpg", "in/a.jpg"}) put_key(key);
  put_object("in/other-bucket.jpg");
  ASSERT_TRUE(calls->remove("in/a.jpg").ok());
  wait_until_trimmed();
  EXPECT_THAT(receiver->list_keys(), ElementsAre("in/a.jpg"));
}

TEST_F(Feed, SubscribingWaitsForAPrimaryThatLacksTheMap) {
  start_with_bucket();
  put_key("early");
  receiver = &add_receiver();
  drop_messages({.to = p, .condition = is_map_update});
  const proto::SubscriptionChange change = make_subscription(kFeedBucket, kWebhook, "first");
  const bool is_subscribed = subscribe(change).ok();
  if (is_subscribed) put_key("late");
  clear_message_rules();
  ASSERT_TRUE(subscribe(change).ok());
  if (!is_subscribed) put_key("late");
  wait_until_trimmed();
  EXPECT_THAT(receiver->list_keys(), ElementsAre("late"));
}

// Such a write has no event, so the listing of an initial copy must find its object.
TEST_F(Feed, SubscribingWaitsForAnEarlierEntryToCommit) {
  start_with_bucket();
  for (const NodeServer* node : {b, c}) stop_replication_to(*node);
  const auto put = calls->start_put("uncommitted", "body");
  run_for(100ms);
  const proto::SubscriptionChange change = make_subscription(kFeedBucket, kWebhook, "first");
  EXPECT_EQ(subscribe(change).code(), StatusCode::kOutcomeUnknown);
  clear_message_rules();
  ASSERT_TRUE(subscribe(change).ok());
  EXPECT_EQ(calls->list()->objects.size(), 1);
  EXPECT_EQ(get_backlog().pending_count(), 0);
}

TEST_F(Feed, ChangeKeepsTheBacklogOfAnUnchangedNameOrDestination) {
  start_with_subscription(kWebhook);
  receiver->concurrency = 0;
  const SubscriptionId id = get_subscription().id;
  put_key("kept");
  proto::SubscriptionChange change = make_subscription(kFeedBucket, kWebhook, "first");
  change.mutable_puts(0)->set_prefix("other");
  change.set_removes_others(true);
  ASSERT_TRUE(subscribe(change).ok());
  EXPECT_EQ(get_subscription().id, id);
  EXPECT_EQ(get_backlog().pending_count(), 1);
  change.mutable_puts(0)->set_name("second");
  ASSERT_TRUE(subscribe(change).ok());
  EXPECT_EQ(get_subscription().name, "second");
  EXPECT_EQ(get_backlog().pending_count(), 1);
  proto::AdminRequest request = make_destination_command();
  request.mutable_put_destination()->set_name("moved");
  ASSERT_TRUE(client->run_command(request).ok());
  const std::string destination = change.puts(0).destination();
  change.mutable_puts(0)->set_destination("moved");
  ASSERT_TRUE(subscribe(change).ok());
  EXPECT_EQ(get_backlog().pending_count(), 1);
  change.mutable_puts(0)->set_name("third");
  change.mutable_puts(0)->set_destination(destination);
  ASSERT_TRUE(subscribe(change).ok());
  EXPECT_GT(get_subscription().id, id);
  EXPECT_EQ(get_backlog().pending_count(), 0);
}

TEST_F(Feed, ReusedNameLeavesTheBacklogWithItsDestination) {
  start_with_subscription(kWebhook);
  const BucketSubscription first = get_subscription();
  proto::AdminRequest request = make_destination_command();
  request.mutable_put_destination()->set_name("other");
  ASSERT_TRUE(client->run_command(request).ok());
  proto::SubscriptionChange change = make_subscription(kFeedBucket, kWebhook, "first");
  change.set_removes_others(true);
  (*change.add_puts() = change.puts(0)).set_name("second");
  change.mutable_puts(0)->set_destination("other");
  ASSERT_TRUE(subscribe(change).ok());
  const BucketSubscription kept = list_subscriptions(cluster->get_map()).at(first.id);
  EXPECT_EQ(kept.name, "second");
  EXPECT_EQ(kept.destination, first.destination);
}

TEST_F(Feed, WebhookThatReplacesTwoKeepsBothBacklogs) {
  start_with_bucket();
  proto::SubscriptionChange change = make_subscription(kFeedBucket, kWebhook, "first");
  (*change.add_puts() = change.puts(0)).set_name("second");
  change.mutable_puts(0)->set_prefix("a");
  change.mutable_puts(1)->set_prefix("b");
  ASSERT_TRUE(subscribe(change).ok());
  for (const char* key : {"a", "b"}) put_key(key);
  change = make_subscription(kFeedBucket, kWebhook, "both");
  change.set_removes_others(true);
  ASSERT_TRUE(subscribe(change).ok());
  put_key("b2");
  // The retired webhook follows its successor to a new destination.
  proto::AdminRequest request = make_destination_command();
  request.mutable_put_destination()->set_name("moved");
  ASSERT_TRUE(client->run_command(request).ok());
  change.mutable_puts(0)->set_destination("moved");
  ASSERT_TRUE(subscribe(change).ok());
  receiver = &add_receiver();
  wait_until_trimmed();
  EXPECT_THAT(receiver->list_keys(), testing::UnorderedElementsAre("a", "b", "b2"));
  proto::SubscriptionChange removal;
  removal.set_bucket(kFeedBucket);
  for (const auto& [id, subscription] : list_subscriptions(cluster->get_map())) {
    EXPECT_EQ(subscription.destination, "moved");
    removal.add_drained_ids(to_number(id));
  }
  ASSERT_EQ(removal.drained_ids_size(), 2);
  ASSERT_TRUE(subscribe(removal).ok());
  EXPECT_EQ(list_subscriptions(cluster->get_map()).size(), 1);
  EXPECT_EQ(get_subscription().name, "both");
}

TEST_F(Feed, InvalidChangesAreRefused) {
  start_with_bucket();
  const auto get_error = [&](const auto& edit) {
    proto::SubscriptionChange change = make_subscription(kFeedBucket, kWebhook, "first");
    edit(change, *change.mutable_puts(0));
    return subscribe(change).message();
  };
  EXPECT_THAT(get_error([](auto& change, auto&) { change.set_bucket("absent"); }),
              HasSubstr("absent"));
  EXPECT_THAT(get_error([](auto&, auto& put) { put.clear_name(); }), HasSubstr("1 to 255 bytes"));
  EXPECT_THAT(get_error([](auto&, auto& put) { put.set_destination("unknown"); }),
              HasSubstr("unknown"));
  EXPECT_THAT(get_error([](auto&, auto& put) { put.set_prefix(std::string(1025, 'x')); }),
              HasSubstr("exceed 1024 bytes"));
  EXPECT_THAT(get_error([](auto& change, auto put) { *change.add_puts() = put; }),
              HasSubstr("two subscriptions"));
  EXPECT_THAT(get_error([](auto& change, auto put) {
                for (const char* name : {"2", "3", "4", "5"}) {
                  put.set_name(name);
                  *change.add_puts() = put;
                }
              }),
              HasSubstr("would have 5 subscriptions"));
  EXPECT_THAT(list_subscriptions(cluster->get_map()), IsEmpty());
}

TEST_F(Feed, ClientCannotRemoveOrForgeARow) {
  start_with_subscription(kWebhook);
  receiver->concurrency = 0;
  const BucketSubscription subscription = get_subscription();
  const std::string object_key = make_storage_key(KeySpace::kObject, subscription.bucket_id, "a");
  const std::string row_key =
      make_outbox_key({subscription.id, put_key("a"), get_placement_hash(object_key)});
  for (const WriteSpec& spec :
       {WriteSpec{.key = row_key, .is_delete = true}, WriteSpec{.key = row_key},
        WriteSpec{.key = object_key, .consumed_key = row_key}}) {
    EXPECT_EQ(write_raw(spec).code(), StatusCode::kInvalidArgument);
  }
  EXPECT_EQ(
      write_raw({.key = row_key, .attributes = object_key, .event_type = proto::FEED_COPY_KEY})
          .code(),
      StatusCode::kNoBucket);
  EXPECT_EQ(get_backlog().pending_count(), 1);
}

TEST_F(Feed, NativeCredentialGetsNoEvent) {
  start_with_subscription(kWebhook);
  receiver->concurrency = 0;
  put_key("a");
  Process& process = cluster->get_world().add_host("native").start_process({Role::kClient});
  ClientCore& core = process.adopt(ClientCore::create(process, cluster->get_settings().client,
                                                      cluster->get_monitor_addresses()));
  const size_t& refusal_count = count_messages({.condition = [](const MessageView& message) {
    return !message.envelope.feed_reply().error().empty();
  }});
  const auto consumer = FeedConsumer::create(
      core, {[](const auto&) { return 1; }, [](const auto&) { ADD_FAILURE(); }});
  run_for(3s);
  EXPECT_EQ(refusal_count, 3);
}

TEST_F(Feed, IdleClusterHasOnlyLongPolls) {
  start_with_bucket({.group_count = 6});
  receiver = &add_receiver();
  const size_t& request_count = count_messages({.condition = is_feed_request});
  put_keys("unsubscribed", 20);
  run_for(1min);
  EXPECT_EQ(request_count, 0);
  EXPECT_EQ(p->get_metric("node_feed_scans_total"), 0);
  ASSERT_TRUE(subscribe(make_subscription(kFeedBucket, kWebhook, "first")).ok());
  put_keys("subscribed", 20);
  wait_until_trimmed();
  const auto get_work = [&] {
    return std::pair(p->get_metric("node_feed_scans_total"), get_replica(*p).last_version);
  };
  const auto work = get_work();
  const size_t earlier_count = request_count;
  run_for(1min);
  EXPECT_EQ(get_work(), work);
  EXPECT_LE(request_count - earlier_count, 3 * 12);
}

TEST_F(Feed, BusyGroupNeedsNoScanAndNoEntryForItsTrims) {
  start_with_subscription(kWebhook);
  const Version first = put_key("first");
  wait_for_deliveries(1);
  const std::vector<Version> versions = put_keys("key", 1000);
  wait_for_deliveries(1001, 1s);
  EXPECT_EQ(versions.back().sequence - first.sequence, 1000);
  EXPECT_LE(p->get_metric("node_feed_scans_total"), 2);
}

TEST_F(Feed, EventOutlivesItsPrimaryAndItsConsumer) {
  start_with_subscription(kWebhook);
  receiver->concurrency = 0;
  const Version version = put_key("a");
  p->cut_power();
  receiver->choose_outcome = keep_running;
  receiver->concurrency = 1;
  wait_for_deliveries(1);
  receiver->client.get_process().pause();
  receiver = &add_receiver();
  wait_for_deliveries(1, kLease + 5s);
  EXPECT_EQ(receiver->started[0].version, version);
  EXPECT_TRUE(receiver->started[0].may_be_repeat);
}

TEST_F(Feed, UnknownOutcomeIsRepeated) {
  start_with_subscription(kWebhook);
  receiver->choose_outcome = [](const FeedDelivery& delivery) {
    return delivery.failure_count == 0 ? proto::FEED_OUTCOME_UNKNOWN : proto::FEED_DELIVERED;
  };
  put_key("a");
  wait_until_trimmed();
  EXPECT_THAT(receiver->list_keys(), ElementsAre("a", "a"));
}

TEST_F(Feed, LostReplyDelaysAnEventOnlyUntilTheNextPoll) {
  start_with_subscription(kWebhook);
  run_for(2s);
  drop_messages({.condition = is_feed_reply});
  put_key("a");
  run_for(100ms);
  clear_message_rules();
  wait_for_deliveries(1, 20s);
  EXPECT_FALSE(receiver->started[0].may_be_repeat);
}

TEST_F(Feed, SlowDeliveryKeepsItsLeaseAndReturnsTheOthers) {
  start_with_subscription(kWebhook);
  Receiver& slow = *receiver;
  slow.concurrency = 1;
  slow.choose_outcome = keep_running;
  run_for(5s);
  put_keys("key", 2);
  run_for(1s);
  receiver = &add_receiver();
  run_for(3 * kLease);
  EXPECT_THAT(slow.list_keys(), ElementsAre("key0"));
  EXPECT_THAT(receiver->list_keys(), ElementsAre("key1"));
  slow.feed->stop_polling();
  EXPECT_FALSE(slow.feed->is_idle());
  slow.finish_last();
  wait_until([&] { return slow.feed->is_idle(); }, 1s);
  EXPECT_EQ(get_backlog().pending_count(), 0);
}

TEST_F(Feed, FailingKeysBlockOnlyThemselves) {
  start_with_subscription(kWebhook, {.settings = {{"feed_window_events", "8"}}});
  receiver->choose_outcome = [](const FeedDelivery& delivery) {
    return delivery.event.key().starts_with("bad") ? proto::FEED_FAILED : proto::FEED_DELIVERED;
  };
  std::map<std::string, std::vector<Version>> expected;
  for (int index = 0; index < 600; ++index) {
    const std::string key = fmt::format("bad{}", index * index % 41);
    expected[key].push_back(put_key(key));
  }
  expected["good"] = {put_key("good")};
  wait_until([&] { return list_first_deliveries().contains("good"); }, 5s);
  for (const auto& [key, versions] : list_first_deliveries()) EXPECT_EQ(versions.size(), 1) << key;
  run_for(35s);
  EXPECT_THAT(get_problems(), HasSubstr("s behind, with 600 pending events"));
  EXPECT_THAT(get_problems(), testing::Not(HasSubstr("refused")));
  EXPECT_EQ(get_feed_status().backlog().last_error(), "refused");
  receiver->choose_outcome = [](const FeedDelivery&) { return proto::FEED_DELIVERED; };
  wait_until_trimmed();
  EXPECT_EQ(list_first_deliveries(), expected);
  wait_until([&] { return get_problems().empty(); });
}

TEST_F(Feed, BacklogSurvivesSnapshotsMovesAndSplits) {
  start_with_subscription(kWebhook, {.node_racks = {0, 1, 2, 3},
                                     .settings = {kNoArchive,
                                                  {"log_retention_entries", "16"},
                                                  {"feed_lag_warning_ms", "60000"}}});
  receiver->concurrency = 0;
  std::map<std::string, std::vector<Version>> expected;
  const auto write_keys = [&] {
    for (int index = 0; index < 200; ++index) {
      const std::string key = fmt::format("key{}", index % 30);
      expected[key].push_back(put_key(key));
    }
  };
  c->cut_power();
  write_keys();
  c->start();
  wait_until_clean();
  ASSERT_GE(c->get_metric("node_snapshots_installed_total"), 1);
  change_node(*p, proto::NODE_DRAIN);
  write_keys();
  wait_until_clean();
  ASSERT_TRUE(client->run_command(make_split_command(4, /*force=*/true)).ok());
  write_keys();
  wait_until([&] { return cluster->get_map().groups.size() == 4 && cluster->is_clean(); }, 5min);
  for (NodeServer& node : cluster->get_nodes()) node.cut_power();
  for (NodeServer& node : cluster->get_nodes()) node.start();
  wait_until_clean();
  run_for(1min);
  EXPECT_EQ(get_backlog().pending_count(), 600);
  EXPECT_EQ(get_feed_status().backlog().pending_count(), 600);
  EXPECT_THAT(get_problems(), HasSubstr(R"(webhook "first" of bucket "events" is )"));
  receiver->concurrency = 8;
  wait_until_trimmed();
  EXPECT_EQ(list_first_deliveries(), expected);
  EXPECT_EQ(receiver->started.size(), 600);
}

TEST_F(Feed, LagIsUnknownWhileAGroupIsSilent) {
  start_with_subscription(kWebhook);
  run_for(5s);
  EXPECT_FALSE(get_feed_status().backlog().is_lag_unknown());
  for (NodeServer* node : {p, b}) node->kill();
  wait_until([&] { return get_feed_status().backlog().is_lag_unknown(); });
}

TEST_F(Feed, FullWebhookRefusesWritesUntilItDrainsOrIsRemoved) {
  start_with_subscription(kWebhook, {.settings = {{"feed_max_bytes", "4096"}}});
  const auto fill_outbox = [&] {
    receiver->concurrency = 0;
    run_for(20s);
    put_keys("key", 60);
    run_for(5s);
  };
  fill_outbox();
  const Status refusal = calls->put("refused", "body").status();
  ASSERT_EQ(refusal.code(), StatusCode::kOverloaded);
  EXPECT_THAT(refusal.message(), HasSubstr("undelivered events"));
  EXPECT_EQ(calls->stat("refused").status().code(), StatusCode::kNotFound);
  EXPECT_THAT(get_problems(), HasSubstr("the bucket refuses writes"));
  put_object("in another bucket");
  receiver->concurrency = 8;
  run_for(4s);
  put_key("accepted");
  fill_outbox();
  proto::SubscriptionChange removal;
  removal.set_bucket(kFeedBucket);
  removal.set_removes_others(true);
  ASSERT_TRUE(subscribe(removal).ok());
  put_key("accepted");
  wait_until_trimmed();
  EXPECT_EQ(receiver->started.size(), 61);
}

TEST_F(Feed, FullDisksDeliverAndTrim) {
  start_with_subscription(kWebhook);
  receiver->concurrency = 0;
  put_keys("key", 3);
  for (NodeServer* node : {p, b, c}) {
    node->get_disk().conditions.capacity_bytes = node->get_disk().get_used_bytes();
  }
  wait_until([&] { return calls->put("key0", "body").status().code() == StatusCode::kNoSpace; });
  ASSERT_TRUE(calls->remove("key1").ok());
  p->get_index().is_space_short = true;
  EXPECT_EQ(calls->remove("key2").code(), StatusCode::kNoSpace);
  receiver->concurrency = 8;
  wait_until_trimmed();
  EXPECT_EQ(list_first_deliveries()["key1"].size(), 2);
  p->get_index().is_space_short = false;
}

TEST_F(Feed, BucketWithPendingEventsIsNotDeleted) {
  start_with_subscription(kWebhook);
  receiver->concurrency = 0;
  put_key("a");
  ASSERT_TRUE(calls->remove("a").ok());
  const Status status = delete_bucket();
  ASSERT_EQ(status.code(), StatusCode::kNotEmpty);
  EXPECT_THAT(status.message(), HasSubstr("undelivered events"));
  // A client of release 0.4.0 checks only the objects.
  proto::AdminRequest request;
  request.mutable_mark_bucket()->set_name(kFeedBucket);
  const proto::BucketMark mark = client->run_command(request)->bucket();
  *request.mutable_remove_bucket() = mark;
  EXPECT_EQ(client->run_command(request).status().code(), StatusCode::kNotEmpty);
  receiver->concurrency = 8;
  EXPECT_TRUE(delete_bucket().ok());
  EXPECT_EQ(receiver->started.size(), 2);
  wait_until_trimmed();
}

TEST_F(Feed, AcceptedLossReportsAGap) {
  start_with_subscription(kWebhook);
  cluster->get_history().find_loss_time = [this](const std::string&) {
    return cluster->find_loss_time(kGroup);
  };
  for (NodeServer* node : {p, b}) node->wipe_disk();
  for (NodeServer* node : {p, b}) node->start();
  run_for(5s);
  proto::AdminRequest request;
  request.mutable_accept_loss()->set_all(true);
  ASSERT_TRUE(cluster->get_admin().run_command(request).ok());
  wait_until_clean();
  ASSERT_THAT(get_problems(), HasSubstr("picket feed clear-gap events"));
  proto::SubscriptionChange change;
  change.set_bucket(kFeedBucket);
  change.set_clears_gaps(true);
  ASSERT_TRUE(subscribe(change).ok());
  EXPECT_EQ(get_subscription().gap_epoch, Epoch{});
}

TEST_F(Feed, RebuildFromABackupReportsAGapAndKeepsTheBacklog) {
  start_with_subscription(kWebhook);
  receiver->concurrency = 0;
  put_key("a");
  proto::AdminRequest request;
  request.mutable_get_backup();
  const std::string backup = client->run_command(request)->backup();
  for (Server* server : cluster->get_servers()) server->cut_power();
  for (MonitorServer& monitor : cluster->get_monitors()) {
    monitor.wipe_disk();
    monitor.permit_bootstrap();
  }
  for (Server* server : cluster->get_servers()) server->start();
  run_for(15s);
  request.mutable_rebuild()->set_backup(backup);
  const Result<proto::AdminResult> result = client->run_command(request);
  ASSERT_TRUE(result.ok()) << result.status().message();
  EXPECT_THAT(result->message(), HasSubstr("1 subscriptions may have missed events"));
  wait_until_clean();
  EXPECT_NE(get_subscription().gap_epoch, Epoch{});
  receiver->concurrency = 8;
  ASSERT_TRUE(client->run_command(make_destination_command()).ok());
  run_for(30s);
  EXPECT_THAT(receiver->started, testing::IsEmpty());
  EXPECT_THAT(get_problems(), HasSubstr("1 webhooks may have been removed"));
  ASSERT_TRUE(subscribe(make_subscription(kFeedBucket, kWebhook, "first")).ok());
  wait_for_deliveries(1, 30s);
}

}  // namespace
}  // namespace picket::sim
