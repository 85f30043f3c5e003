// Answers the listings that the request router has admitted.
//
// A listing seeks once in each of its groups, so it can cost as much as thousands of reads. It
// therefore shares no limit and no thread with them. Listings wait in a bounded queue, in which one
// with few groups overtakes one with many, and are refused once they have waited too long.
// Those of more than kMaxVisitCount groups also need a ListingBudget.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "group/reservation.h"
#include "node/feed/stream_table.h"
#include "node/hosted_groups.h"
#include "node/listing_budget.h"
#include "node/node_settings.h"

namespace picket {

class ListingHandler {
 public:
  // A visit to a group costs about a microsecond of cache misses. A listing visits this many in one
  // iteration of the loop.
  static constexpr size_t kMaxVisitCount = 256;

  ListingHandler(NodeContext& context, const NodeSettings& settings, HostedGroups& groups,
                 const StreamTable& streams)
      : context_(context), settings_(settings), groups_(groups), streams_(streams) {}

  // Returns false if it has refused `request`, because the queue is full or the budget is used up.
  // Otherwise it charges the budget for one pass over the groups.
  bool admit_request(const ClientCall& call, const proto::ListRequest& request);
  // Whether this node's role in `group` allows `request`.
  [[nodiscard]] bool can_list(const proto::ClientRequest& request, GroupId group) const;
  // Each of `groups` has applied the request's min_sequences. The listing is refused unless
  // can_list() holds for each. `mark_epoch` is that of the listed bucket, or 0.
  void list_objects(const ClientCall& call, const proto::ClientRequest& request,
                    std::vector<GroupId> groups, Epoch mark_epoch);
  void refuse_as_overloaded(const ClientCall& call);
  [[nodiscard]] ListingBudget& get_budget() { return budget_; }
  [[nodiscard]] uint64_t get_pending_count() const { return totals_->pending_count; }

 private:
  // Each listing shares these, because the store may destroy it after this handler.
  struct Totals {
    // Of the listings that wait for their groups, are queued, or run.
    uint64_t pending_count = 0;
    uint64_t pending_group_count = 0;
    uint64_t running_count = 0;
  };

  struct Listing {
    std::shared_ptr<Totals> totals;
    Reservation pending_share;
    Reservation group_share;
    ClientCall call;
    proto::ClientRequest request;
    Epoch mark_epoch{};
    ScanRequest scan;
    // One for each visited group. A token expires when its replica is erased or split.
    std::vector<std::weak_ptr<void>> replica_tokens;
    size_t pending_count = 1;
    TimePoint queue_time;
    Reservation running_share;
    bool failed = false;
    bool is_unconfirmed = false;
  };

  [[nodiscard]] bool is_queue_full(const proto::ListRequest& request) const;
  [[nodiscard]] double compute_rank(const ClientCall& call,
                                    const proto::ListRequest& request) const;
  void visit_groups(const std::shared_ptr<Listing>& listing);
  void on_group_listable(const std::shared_ptr<Listing>& listing, bool is_readable);
  void start_scans();
  void start_scan(const std::shared_ptr<Listing>& listing);
  // Returns whether it has refused `listing`, because of `status` or a replica that is gone.
  bool refuse_if_failed(const Listing& listing, const Status& status);
  // Sends the reply that `fill_reply` completes, unless the scan has failed, and starts the next.
  template <class FillReply>
  void finish_scan(Listing& listing, const Status& status, const FillReply& fill_reply);

  NodeContext& context_;
  const NodeSettings& settings_;
  HostedGroups& groups_;
  const StreamTable& streams_;
  ListingBudget budget_;
  std::multimap<TimePoint, std::shared_ptr<Listing>> queue_;  // By the time at which each is due.
  const std::shared_ptr<Totals> totals_ = std::make_shared<Totals>();
};

}  // namespace picket
