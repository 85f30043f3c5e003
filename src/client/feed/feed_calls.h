// The calls that change subscriptions, add events and inspect a backlog. Make them on the client's
// thread. Each takes at most a few request timeouts, and calls `done` after it has returned.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/client_core.h"
#include "proto/feed.pb.h"

namespace picket {

// Once it has succeeded, every later write follows the change, and the client's map has it. After
// kOutcomeUnknown, repeat it.
void change_subscriptions(ClientCore& client, const proto::SubscriptionChange& change,
                          StatusCallback done);
// The same, for a request with the command change_subscriptions. `is_cancelled` is as in
// CommandAuthor.
void change_subscriptions(ClientCore& client, const proto::AdminRequest& request,
                          std::function<bool()> is_cancelled, StatusCallback done);

// Durably adds an event for `key` to a replication's outbox. `type` is FEED_COPY_KEY or
// FEED_COMPARE_KEY. It is one small write, so keep many in flight. Fails with kOverloaded while the
// node's backlog is deep, and never causes a gap. kNoBucket: the subscription has been removed.
void enqueue_key(ClientCore& client, BucketId bucket, SubscriptionId subscription,
                 const std::string& key, proto::FeedEventType type, StatusCallback done);

// Asks every group. The result covers each write that was acknowledged before the call.
void read_backlog(ClientCore& client, SubscriptionId subscription,
                  Callback<proto::FeedBacklog> done);
void read_backlog(Dispatcher& dispatcher, SubscriptionId subscription,
                  Callback<proto::FeedBacklog> done);

struct PendingEvent {
  Version version;
  proto::FeedEvent event;  // With `is_recheck` if it has been delivered.
};

struct PendingPage {
  std::vector<PendingEvent> events;  // A key may repeat, here and in later pages.
  std::optional<std::string> next_cursor;
};

// Lists up to kMaxListLimit of the subscription's rows. The first `cursor` is empty.
void list_pending_events(ClientCore& client, SubscriptionId subscription, const std::string& cursor,
                         Callback<PendingPage> done);

}  // namespace picket
