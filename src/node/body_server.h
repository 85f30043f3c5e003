// Serves other nodes' requests for the bodies that they lack, within the background budget.
//
// A request may wait for the budget for any time, so its requester polls. A request that is
// cancelled, or not polled within kBodyRequestTimeout, is dropped and costs no more budget.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "node/background_budget.h"
#include "node/hosted_groups.h"

namespace picket {

inline constexpr uint32_t kMaxBodyRequestRecords = 64;
inline constexpr Duration kBodyRequestTimeout = std::chrono::seconds(5);

// What a body costs the background budget, its disk operation and message included.
inline uint64_t get_body_cost(const proto::ObjectRecord& record) { return record.size() + 1024; }

// Reads the body of exactly `version` from the index, whether that is current or not. `done` may
// run at once.
void read_stored_body(Store& store, GroupId group, const std::string& key, Version version,
                      const std::function<void(std::optional<Buffer>)>& done);

class BodyServer {
 public:
  BodyServer(NodeContext& context, HostedGroups& groups, BackgroundBudget& budget)
      : context_(context), groups_(groups), budget_(budget) {}

  // Sends `requester` the requested bodies that this node holds.
  void on_request(NodeId requester, GroupId group, const proto::BodyRequest& request);

 private:
  struct PendingReply;
  struct Slice {
    int begin_index = 0;
    int end_index = 0;
    uint64_t cost = 0;
    ByteWindow::Slot slot;  // Its reads hold it.
  };

  void on_poll(NodeId requester, const proto::BodyRequest& poll);
  void queue_slices(const std::shared_ptr<PendingReply>& pending);
  void start_slice(const std::shared_ptr<PendingReply>& pending, const Slice& slice);
  void read_slice(const std::shared_ptr<PendingReply>& pending, const Slice& slice);
  void finish_read(PendingReply& pending);

  NodeContext& context_;
  HostedGroups& groups_;
  BackgroundBudget& budget_;
  // The requests that wait for the budget, by requester and request id.
  std::map<std::pair<NodeId, uint64_t>, std::shared_ptr<PendingReply>> queued_;
  size_t read_count_ = 0;         // In progress.
  TimePoint read_progress_time_;  // When one last ended, or none was in progress.
};

}  // namespace picket
