#include "client/feed/feed_calls.h"

#include "base/feed_backlog.h"
#include "base/outbox_key.h"
#include "base/test_hooks.h"
#include "client/objects/validation.h"
#include "client/records/dispatcher.h"
#include "client/records/record.h"

namespace picket {

void change_subscriptions(ClientCore& client, const proto::SubscriptionChange& change,
                          StatusCallback done) {
  proto::AdminRequest request;
  *request.mutable_change_subscriptions() = change;
  change_subscriptions(client, request, {}, std::move(done));
}

void change_subscriptions(ClientCore& client, const proto::AdminRequest& request,
                          std::function<bool()> is_cancelled, StatusCallback done) {
  client.get_dispatcher().run_command(
      request,
      [&client, bucket = request.change_subscriptions().bucket(),
       done = std::move(done)](const Result<proto::AdminResult>& result) {
        if (!result.ok() || PICKET_WEAKENED("subscription_without_fence"))
          return done(result.status());
        // V3: a primary answers this only once it has the client's map.
        client.get_bucket_usage(bucket, [done](const Result<BucketUsage>& usage) {
          if (usage.ok() || usage.status().code() == StatusCode::kNoBucket)
            return done(usage.status());
          done({StatusCode::kOutcomeUnknown,
                "the subscriptions are stored, but some groups may not follow them yet; repeat the "
                "call: " +
                    usage.status().message()});
        });
      },
      std::move(is_cancelled));
}

void enqueue_key(ClientCore& client, BucketId bucket, SubscriptionId subscription,
                 const std::string& key, proto::FeedEventType type, StatusCallback done) {
  Dispatcher& dispatcher = client.get_dispatcher();
  if (Status status = validate_key(key); !status.ok()) {
    return dispatcher.defer_result(std::move(done), std::move(status));
  }
  std::string object_key = make_storage_key(KeySpace::kObject, bucket, key);
  write_record(
      dispatcher,
      {.key = make_outbox_key({subscription, {}, get_placement_hash(object_key)}),
       .attributes = std::move(object_key),
       .is_repeatable = true,
       .event_type = type},
      dispatcher.make_deadline(),
      [done = std::move(done)](const Result<WriteInfo>& result) { done(result.status()); });
}

void read_backlog(Dispatcher& dispatcher, SubscriptionId subscription,
                  Callback<proto::FeedBacklog> done) {
  const auto total = std::make_shared<proto::FeedBacklog>();
  total->set_subscription(to_number(subscription));
  scan_records(
      dispatcher,
      {.prefix = make_outbox_prefix(subscription),
       .expected_count = 1,
       .visit_usage =
           [total](const proto::BucketUsage& usage) { merge_backlog(usage.backlog(), *total); }},
      dispatcher.make_deadline(), [total, done = std::move(done)](const Result<ScanEnd>& end) {
        end.ok() ? done(*total) : done(end.status());
      });
}

void read_backlog(ClientCore& client, SubscriptionId subscription,
                  Callback<proto::FeedBacklog> done) {
  read_backlog(client.get_dispatcher(), subscription, std::move(done));
}

void list_pending_events(ClientCore& client, SubscriptionId subscription, const std::string& cursor,
                         Callback<PendingPage> done) {
  const auto page = std::make_shared<PendingPage>();
  const auto visit = [page](const proto::ObjectRecord& record) {
    PendingEvent& pending = page->events.emplace_back(get_version(record));
    pending.event.ParseFromString(record.attributes());
    if (parse_outbox_key(record.key()).is_gap()) pending.event.set_type(proto::FEED_GAP);
    if (page->events.size() == kMaxListLimit) page->next_cursor = record.key();
    return ScanStep{.stop = page->next_cursor.has_value()};
  };
  Dispatcher& dispatcher = client.get_dispatcher();
  scan_records(dispatcher,
               {.prefix = make_outbox_prefix(subscription), .start_after = cursor, .visit = visit},
               dispatcher.make_deadline(),
               [page, done = std::move(done)](const Result<ScanEnd>& end) {
                 end.ok() ? done(std::move(*page)) : done(end.status());
               });
}

}  // namespace picket
