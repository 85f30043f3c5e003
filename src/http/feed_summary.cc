#include "http/feed_summary.h"

#include <fmt/format.h>

#include "http/units.h"

namespace picket {
namespace {

std::string describe_state(const proto::FeedStatus& feed, bool is_webhook, bool includes_cause) {
  const proto::FeedBacklog& backlog = feed.backlog();
  if (backlog.is_full()) return is_webhook ? "full: refuses writes" : "full: drops changes";
  const auto add_cause = [&](const std::string& state, const std::string& cause) {
    return includes_cause ? state + ": " + cause : state;
  };
  if (feed.subscription().is_suspended()) return "suspended";
  if (!feed.incomplete_reason().empty()) return add_cause("incomplete", feed.incomplete_reason());
  if (!backlog.last_error().empty()) return add_cause("retrying", backlog.last_error());
  if (is_webhook && feed.subscription().gap_epoch() != 0) return "may have missed events";
  return backlog.has_gap() ? "incomplete" : "ok";
}

}  // namespace

std::vector<std::string> summarize_feed(const proto::FeedStatus& feed, bool includes_cause) {
  const proto::Subscription& subscription = feed.subscription();
  const proto::FeedBacklog& backlog = feed.backlog();
  const bool is_webhook = subscription.kind() == proto::SUBSCRIPTION_WEBHOOK;
  const char* webhook_kind = subscription.event_mask() == 0 ? "retired webhook" : "webhook";
  return {feed.bucket(),
          is_webhook ? webhook_kind : "replication",
          subscription.name(),
          subscription.destination(),
          fmt::to_string(backlog.pending_count()),
          backlog.is_lag_unknown() ? "unknown"
                                   : format_duration(static_cast<double>(backlog.lag_ms()) / 1000),
          describe_state(feed, is_webhook, includes_cause)};
}

}  // namespace picket
