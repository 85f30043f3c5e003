// `picket feed`: the state of all webhooks and replications.
#include <fmt/format.h>

#include <algorithm>

#include "cli/commands.h"
#include "cli/output.h"
#include "client/feed/feed_calls.h"
#include "http/feed_summary.h"

namespace picket {
namespace {

struct FeedArguments {
  std::string bucket;
  std::string name;
};

void show_feeds(Session& session, const FeedArguments& /*arguments*/) {
  session.fetch_map();  // Monitors that wait for a rebuild refuse this, and report no feed.
  proto::AdminRequest request;
  request.mutable_get_status();
  const proto::ClusterStatus status = session.run_command(request).status();
  if (session.is_json()) return print_json(convert_to_json(status)["feeds"]);
  if (status.feeds().empty()) return fmt::print("No bucket has a webhook or a replication.\n");
  std::vector<TableRow> rows{{"BUCKET", "KIND", "NAME", "DESTINATION", "PENDING", "LAG", "STATE"}};
  for (const proto::FeedStatus& feed : status.feeds()) {
    std::ranges::transform(summarize_feed(feed, true), std::back_inserter(rows.emplace_back()),
                           escape_text);
  }
  print_table(rows);
}

void print_message(const Session& session, const std::string& message) {
  proto::AdminResult result;
  result.set_message(message);
  session.print_result(result);
}

void change_webhooks(Session& session, const proto::SubscriptionChange& change,
                     const std::string& message) {
  throw_if_failed(wait_for_result<Status>([&](const StatusCallback& done) {
    session.get_threaded_client().post(
        [=](ClientCore& core) { change_subscriptions(core, change, done); });
  }));
  print_message(session, message);
}

// If retired webhooks have the name, a configured one with that name stays.
void remove_webhook(Session& session, const FeedArguments& arguments) {
  proto::AdminRequest request;
  proto::SubscriptionChange& change = *request.mutable_change_subscriptions();
  change.set_bucket(arguments.bucket);
  bool is_configured = false;
  for (const auto& [id, webhook] : list_subscriptions(session.fetch_map())) {
    if (webhook.bucket_name != arguments.bucket || webhook.name != arguments.name) continue;
    if (webhook.is_retired()) change.add_drained_ids(to_number(id));
    is_configured = is_configured || webhook.is_configured_webhook();
  }
  if (!change.drained_ids().empty()) {
    // They get no new event, so no primary needs the map. A failed wait would advise a repetition.
    session.run_command(request);
    return print_message(
        session,
        fmt::format("removed retired webhook {:?} and its pending events{}", arguments.name,
                    is_configured ? "; the configured one with that name stays" : ""));
  }
  if (!is_configured) {
    throw_error(StatusCode::kNotFound, "bucket {:?} has no webhook {:?}", arguments.bucket,
                arguments.name);
  }
  change.add_removed_names(arguments.name);
  change_webhooks(session, change,
                  fmt::format("removed webhook {:?} and its pending events", arguments.name));
}

void clear_gaps(Session& session, const FeedArguments& arguments) {
  proto::SubscriptionChange change;
  change.set_bucket(arguments.bucket);
  change.set_clears_gaps(true);
  session.fetch_map();
  change_webhooks(session, change,
                  fmt::format("the webhooks of bucket {:?} report no gap", arguments.bucket));
}

}  // namespace

void add_feed_commands(Command& program, Session& session) {
  const auto arguments = std::make_shared<FeedArguments>();
  const auto bind = [&](auto action) { return session.bind_action(action, arguments); };
  Command feed = session.add_command(program, "feed", "Inspect webhooks and replications");
  session.add_command(feed, "status", "Show the pending events and the lag of each")
      .set_action(bind(show_feeds));
  session.add_command(feed, "remove", "Remove a webhook, and discard its pending events")
      .add("BUCKET", arguments->bucket, "The bucket")
      .add("NAME", arguments->name, "The Id in the bucket's notification configuration")
      .set_action(bind(remove_webhook));
  session.add_command(feed, "clear-gap", "End the warning that webhooks may have missed events")
      .add("BUCKET", arguments->bucket, "The bucket")
      .set_action(bind(clear_gaps));
}

}  // namespace picket
