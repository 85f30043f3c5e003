// Applies the lifecycle rules to the groups that one node is primary for.
//
// It is a client of the cluster, so it is safe on a node that has lost that role without knowing:
// ages come from the group's age row (group_ages.h), and the current primary checks each delete
// against the row that was scanned and the rules that were read (range_scan.h).
#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>

#include "jobs/expiry/gateway_progress.h"
#include "jobs/expiry/group_ages.h"
#include "jobs/expiry/rule_table.h"

namespace picket::expiry {

// Nodes of release 0.4.0 refuse an age row, and their monitors cannot list the rules.
inline constexpr uint32_t kExpiryFeatureVersion = 5;

class Expirer {
 public:
  // The client's runtime must run no callback after the expirer is destroyed.
  explicit Expirer(ExpiryContext context);

 private:
  struct Group {
    Group(const ExpiryContext& context, AgeClock& clock, GroupId group)
        : id(group), ages(context, clock, group) {}

    GroupId id;
    GroupAges ages;
    TimePoint next_update_time = TimePoint::min();
    Duration update_interval{};
    bool is_updating = false;
    bool has_pending_scan = false;  // Queued or running.
  };
  using GroupPointer = std::shared_ptr<Group>;

  Task<> run_ticks();
  void update_groups();
  Task<> refresh_rules();
  Task<> refresh_gateway_progress();
  // Queues a scan if it succeeds.
  Task<> update_age_row(GroupPointer group);
  Task<> run_queued_scans();
  Task<> scan_group(Group& group);

  const ExpiryContext context_;
  Runtime& runtime_ = context_.dispatcher.get_runtime();
  AgeClock clock_{runtime_};
  RuleTable rules_{context_};
  bool is_refreshing_rules_ = false;
  std::shared_ptr<const GatewayProgress> progress_ = std::make_shared<GatewayProgress>();
  TimePoint progress_refresh_time_ = TimePoint::min();
  bool is_refreshing_progress_ = false;
  std::map<GroupId, GroupPointer> groups_;
  Epoch groups_epoch_{};
  std::deque<GroupPointer> scan_queue_;
  uint64_t running_scan_count_ = 0;
  std::list<Task<>> tasks_;
  Task<> ticks_;
};

}  // namespace picket::expiry
