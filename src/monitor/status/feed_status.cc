#include "monitor/status/feed_status.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/feed_backlog.h"

namespace picket {
namespace {

// Shorter failures are usually over before an operator could act.
constexpr Duration kFailureWarningLag = std::chrono::seconds(30);

bool is_webhook(const proto::FeedStatus& feed) {
  return feed.subscription().kind() == proto::SUBSCRIPTION_WEBHOOK;
}

// A replication's gap makes it incomplete instead, until its next sync.
bool has_gap(const proto::FeedStatus& feed) {
  return is_webhook(feed) && feed.subscription().gap_epoch() != 0;
}

// The status page shows it without authentication, so it omits the error, which may have keys.
std::string describe_problem(const proto::FeedStatus& feed, Duration lag_limit) {
  const proto::FeedBacklog& backlog = feed.backlog();
  if (backlog.is_full()) {
    return fmt::format("has reached feed_max_bytes, so {}: repair its destination, or remove it",
                       is_webhook(feed) ? "the bucket refuses writes" : "it drops changes");
  }
  const std::chrono::milliseconds lag(backlog.lag_ms());
  if (lag >= lag_limit || (lag >= kFailureWarningLag && !backlog.last_error().empty())) {
    return fmt::format("is {} s behind, with {} pending events: {}", lag / std::chrono::seconds(1),
                       backlog.pending_count(),
                       backlog.last_error().empty() ? "check the gateways and its destination"
                                                    : "`picket feed status` shows the error");
  }
  if (!has_gap(feed)) return {};
  return fmt::format(
      "may have missed events in a recovery: compare a listing with what it has received, and run "
      "`picket feed clear-gap {}`",
      feed.bucket());
}

}  // namespace

void add_feeds(const ClusterView& view, proto::ClusterStatus& status) {
  constexpr size_t kMaxProblemCount = 5;
  constexpr size_t kMaxErrorCount = 100;
  const auto subscriptions = list_subscriptions(view.get_map());
  if (subscriptions.empty()) return;
  std::map<uint64_t, proto::FeedBacklog> backlogs;
  for (const NodeId id : view.get_node_ids()) {
    if (!view.get_map().get_node(id).up || !view.has_recent_report(id)) continue;
    for (const proto::FeedBacklog& backlog : view.get_node(id).feeds) {
      merge_backlog(backlog, backlogs[backlog.subscription()]);
    }
  }
  size_t problem_count = 0;
  size_t error_count = 0;
  for (const auto& [id, subscription] : subscriptions) {
    proto::FeedStatus& feed = *status.add_feeds();
    feed.set_bucket(subscription.bucket_name);
    // The filters of all subscriptions could exceed the size of a reply.
    Subscription summary = subscription;
    summary.prefix = summary.suffix = summary.s3_names = {};
    encode_subscription(summary, *feed.mutable_subscription());
    proto::FeedBacklog& backlog = *feed.mutable_backlog() = backlogs[to_number(id)];
    backlog.set_subscription(to_number(id));
    if (status.groups().active() < status.groups().total()) backlog.set_is_lag_unknown(true);
    const std::string problem = describe_problem(feed, view.get_settings().feed_lag_warning);
    if (!backlog.last_error().empty() && ++error_count > kMaxErrorCount) backlog.clear_last_error();
    if (problem.empty() || ++problem_count > kMaxProblemCount) continue;
    status.add_problems(fmt::format("{} {:?} of bucket {:?} {}",
                                    is_webhook(feed) ? "webhook" : "replication", subscription.name,
                                    feed.bucket(), problem));
  }
  if (problem_count > kMaxProblemCount) {
    status.add_problems(fmt::format("{} more subscriptions have problems: see `picket feed status`",
                                    problem_count - kMaxProblemCount));
  }
}

void collect_feed_metrics(const proto::ClusterStatus& status, MetricSink& sink) {
  const auto add_gauges = [&](std::string_view name, std::string_view help, const auto& get_value) {
    for (const proto::FeedStatus& feed : status.feeds()) {
      // A subscription's name may have any bytes, so the label is its id.
      sink.add_gauge(
          name, help, static_cast<double>(get_value(feed)),
          fmt::format(R"(bucket="{}",kind="{}",subscription="{}")", feed.bucket(),
                      is_webhook(feed) ? "webhook" : "replication", feed.subscription().id()));
    }
  };
  using Feed = const proto::FeedStatus&;
  add_gauges("cluster_feed_pending_events", "Undelivered events of a subscription.",
             [](Feed feed) { return feed.backlog().pending_count(); });
  add_gauges("cluster_feed_lag_seconds", "The age of a subscription's oldest undelivered event.",
             [](Feed feed) { return static_cast<double>(feed.backlog().lag_ms()) / 1000; });
  add_gauges("cluster_feed_lag_unknown", "1 while cluster_feed_lag_seconds omits some groups.",
             [](Feed feed) { return feed.backlog().is_lag_unknown(); });
  add_gauges("cluster_feed_node_bytes", "A subscription's outbox on the node that has the most.",
             [](Feed feed) { return feed.backlog().stored_bytes(); });
  proto::FeedBacklog total;
  for (Feed feed : status.feeds()) merge_backlog(feed.backlog(), total);
  sink.add_gauge("cluster_feed_max_lag_seconds", "The highest cluster_feed_lag_seconds, or 0.",
                 static_cast<double>(total.lag_ms()) / 1000, "");
  const auto add_count = [&](std::string_view label, const auto& matches) {
    sink.add_gauge("cluster_feeds", "Subscriptions in each state.",
                   static_cast<double>(std::ranges::count_if(status.feeds(), matches)), label);
  };
  add_count(R"(state="total")", [](Feed) { return true; });
  add_count(R"(state="full")", [](Feed feed) { return feed.backlog().is_full(); });
  add_count(R"(state="gap")", has_gap);
  add_count(R"(state="incomplete")", [](Feed feed) { return !feed.incomplete_reason().empty(); });
}

}  // namespace picket
