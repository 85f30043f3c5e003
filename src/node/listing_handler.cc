#include "node/listing_handler.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <ranges>
#include <span>
#include <tuple>

#include "base/storage_key.h"

namespace picket {
namespace {

// The store runs one scan at a time. A second one hides the handoff between the threads.
constexpr size_t kMaxRunningCount = 2;
// A seek takes about 10 us, so the queue holds about kMaxQueueTime of work.
constexpr size_t kMaxPendingGroupCount = 200'000;
constexpr Duration kMaxQueueTime = std::chrono::seconds(2);
// Admitting a listing costs the loop a visit to each of its groups. So while the queue's delay is
// above this, only listings of one partition are admitted.
constexpr Duration kMaxAdmissionDelay = std::chrono::milliseconds(100);
// A listing lets later ones overtake it for this long for each of its groups.
constexpr Duration kDelayPerGroup = std::chrono::microseconds(100);
// The cost of a visit to a group on the loop, in the budget's unit.
constexpr double kSeeksPerVisit = 0.125;
// A listing gets another rank this often, so that none is refused for a whole overload.
constexpr Duration kRankPeriod = std::chrono::seconds(4);

}  // namespace

// REPLY_OVERLOADED would also make the client hold back its reads and writes.
void ListingHandler::refuse_as_overloaded(const ClientCall& call) {
  context_.clients.send_status(call, proto::REPLY_UNAVAILABLE, "too many listings are waiting");
}

bool ListingHandler::is_queue_full(const proto::ListRequest& request) const {
  const bool is_late =
      !queue_.empty() &&
      context_.runtime.get_time() - queue_.begin()->second->queue_time > kMaxAdmissionDelay;
  return (is_late && std::cmp_greater(request.groups_size(), kShardsPerPartition)) ||
         totals_->pending_count >= settings_.max_pending_reads ||
         (totals_->pending_count > 0 &&
          totals_->pending_group_count + request.groups_size() > kMaxPendingGroupCount);
}

// Nodes whose clocks differ only admit different listings more often.
double ListingHandler::compute_rank(const ClientCall& call,
                                    const proto::ListRequest& request) const {
  constexpr size_t kRankCount = 1024;
  const int64_t period_index = context_.runtime.get_wall_time().time_since_epoch() / kRankPeriod;
  const size_t hash = boost::hash_value(
      std::tie(call.client.id, request.prefix(), request.start_after(), period_index));
  return static_cast<double>(hash % kRankCount) / kRankCount;
}

bool ListingHandler::admit_request(const ClientCall& call, const proto::ListRequest& request) {
  const bool needs_budget = std::cmp_greater(request.groups_size(), kMaxVisitCount);
  if ((!request.asks_positions() && is_queue_full(request)) ||
      (needs_budget && !budget_.can_admit(compute_rank(call, request)))) {
    refuse_as_overloaded(call);
    return false;
  }
  if (needs_budget) budget_.charge_seeks(kSeeksPerVisit * request.groups_size());
  return true;
}

bool ListingHandler::can_list(const proto::ClientRequest& request, GroupId id) const {
  const Group* group = groups_.find_without_waking(id);
  return group != nullptr && group->can_serve(request) &&
         Epoch{request.map_epoch()} >= context_.map.get_group(id).interval_epoch;
}

void ListingHandler::list_objects(const ClientCall& call, const proto::ClientRequest& request,
                                  std::vector<GroupId> groups, Epoch mark_epoch) {
  const proto::ListRequest& list = request.list();
  const size_t group_count = groups.size();
  if (group_count > kMaxVisitCount) budget_.charge_seeks(static_cast<double>(group_count));
  const auto listing = std::make_shared<Listing>(
      totals_, Reservation(totals_->pending_count, 1),
      Reservation(totals_->pending_group_count, group_count), call, request, mark_epoch,
      ScanRequest{std::move(groups), list.prefix(), list.start_after(), list.limit(),
                  list.delimiter()});
  listing->scan.includes_current = list.prefix().starts_with(to_number(KeySpace::kHistory));
  listing->replica_tokens.reserve(group_count);
  visit_groups(listing);
}

void ListingHandler::visit_groups(const std::shared_ptr<Listing>& listing) {
  const auto unvisited_ids =
      std::span(listing->scan.groups).subspan(listing->replica_tokens.size());
  for (const GroupId id : std::views::take(unvisited_ids, kMaxVisitCount)) {
    if (!can_list(listing->request, id) && !PICKET_WEAKENED("list_without_role"))
      return on_group_listable(listing, false);
    Group& group = *groups_.find_without_waking(id);
    listing->replica_tokens.push_back(group.get_replica().get_lifetime().get_token());
    const size_t pending_count = listing->pending_count++;
    listing->is_unconfirmed = group.wait_for_listing(
        listing->call, listing->request.list(), listing->mark_epoch,
        [this, listing](bool is_ready) { on_group_listable(listing, is_ready); });
    // A group in which the listing waits needs its ticks.
    if (listing->pending_count > pending_count) std::ignore = groups_.find_group(id);
  }
  if (unvisited_ids.size() <= kMaxVisitCount) return on_group_listable(listing, true);
  context_.runtime.start_timer({}, [this, listing] { visit_groups(listing); });
}

void ListingHandler::on_group_listable(const std::shared_ptr<Listing>& listing, bool is_readable) {
  listing->failed = listing->failed || !is_readable;
  if (--listing->pending_count != 0) return;
  if (listing->failed) {
    refuse_if_failed(*listing, Status(StatusCode::kUnavailable, "a group cannot be read"));
    return;
  }
  listing->queue_time = context_.runtime.get_time();
  queue_.emplace(listing->queue_time + kDelayPerGroup * std::ssize(listing->scan.groups), listing);
  start_scans();
}

void ListingHandler::start_scans() {
  while (totals_->running_count < kMaxRunningCount && !queue_.empty()) {
    const std::shared_ptr<Listing> listing = std::move(queue_.extract(queue_.begin()).mapped());
    if (context_.runtime.get_time() - listing->queue_time > kMaxQueueTime) {
      refuse_as_overloaded(listing->call);
    } else if (!refuse_if_failed(*listing, {})) {
      start_scan(listing);
    }
  }
}

bool ListingHandler::refuse_if_failed(const Listing& listing, const Status& status) {
  if (status.ok() && std::ranges::none_of(listing.replica_tokens, &std::weak_ptr<void>::expired)) {
    return false;
  }
  context_.clients.send_status(listing.call, proto::REPLY_UNAVAILABLE, status.message());
  return true;
}

template <class FillReply>
void ListingHandler::finish_scan(Listing& listing, const Status& status,
                                 const FillReply& fill_reply) {
  listing.running_share = {};
  if (!refuse_if_failed(listing, status)) {
    proto::ClientReply& reply = context_.clients.begin_reply(proto::REPLY_OK);
    reply.set_is_unconfirmed(listing.is_unconfirmed);
    fill_reply(reply);
    context_.clients.send_reply(listing.call);
  }
  start_scans();
}

void ListingHandler::start_scan(const std::shared_ptr<Listing>& listing) {
  listing->running_share = Reservation(totals_->running_count, 1);
  if (listing->request.list().asks_usage()) {
    context_.store.read_bucket_totals(
        listing->scan.groups, get_bucket_id(listing->scan.prefix),
        [this, listing](const Result<BucketTotals>& totals) {
          finish_scan(*listing, totals.status(), [&](proto::ClientReply& reply) {
            const ScanRequest& scan = listing->scan;
            if (is_outbox_prefix(scan.prefix)) {
              return streams_.fill_backlog(get_subscription_id(scan.prefix), scan.groups,
                                           *reply.mutable_usage()->mutable_backlog());
            }
            reply.mutable_usage()->set_object_count(totals->object_count);
            reply.mutable_usage()->set_body_bytes(totals->body_bytes);
            reply.mutable_usage()->set_history_count(totals->history_count);
          });
        });
    return;
  }
  const bool lists_events = is_outbox_prefix(listing->scan.prefix);
  context_.store.scan(std::move(listing->scan), [=, this](Result<RecordPage> page) {
    finish_scan(*listing, page.status(), [&](proto::ClientReply& reply) {
      if (lists_events) streams_.mark_delivered_events(page->records);
      reply.set_truncated(page->truncated);
      for (proto::ObjectRecord& record : page->records) {
        record.clear_coding();
        *reply.add_objects() = std::move(record);
      }
    });
  });
}

}  // namespace picket
