// Runs the jobs of each group that the node is primary for, a few groups at a time. A group that
// cannot be reached therefore delays no other.
#include "jobs/reclaimer.h"

#include <deque>
#include <map>
#include <set>

#include "base/log.h"
#include "client/records/dispatcher.h"
#include "jobs/group_jobs.h"

namespace picket {
namespace {

// For each key space, shared equally by the groups. Records beyond it wait until others are gone.
constexpr size_t kMaxTrackedCount = 65'536;
// With the deletes that one task has in flight, this bounds the load of all jobs.
constexpr size_t kParallelGroupCount = 4;
constexpr Duration kFirstPassDelay = std::chrono::seconds(1);  // For the map to arrive.

class NodeReclaimer final : public Reclaimer {
 public:
  NodeReclaimer(Runtime& runtime, const ClientSettings& settings,
                std::vector<std::string> monitor_addresses, NodeId node)
      : client_(
            ClientCore::create(runtime, adapt_settings(settings), std::move(monitor_addresses))),
        node_(node) {
    runtime.start_timer(kFirstPassDelay, [this] { start_pass(); });
  }

  ClientCore& get_client() override { return *client_; }

  void collect_metrics(MetricSink& sink) const override {
    size_t record_count = 0;
    for (const auto& [group, jobs] : jobs_) record_count += jobs.get_record_count();
    sink.add_gauge("reclaim_records", "Reclaim, sweep and upload records in the node's groups.",
                   static_cast<double>(record_count), {});
    sink.add_counter("reclaim_finished_total", "Uploads whose unneeded chunks were deleted.",
                     static_cast<double>(counters_.finished_count), {});
    sink.add_counter("reclaim_expired_total", "Abandoned uploads that were aborted.",
                     static_cast<double>(counters_.expired_count), {});
    sink.add_counter("reclaim_failures_total", "Steps that failed, and will be repeated.",
                     static_cast<double>(failure_count_), {});
  }

 private:
  static ClientSettings adapt_settings(ClientSettings settings) {
    settings.hedged_reads = false;
    settings.cache_bytes = 0;
    settings.warm_connections = false;
    settings.max_in_flight = ClientSettings().max_in_flight;
    return settings;
  }

  void start_pass() {
    const ClusterMap& map = dispatcher_.get_map();
    const auto is_own = [&](GroupId group) {
      return map.is_live(group) && map.get_group(group).primary == node_;
    };
    std::erase_if(jobs_, [&](const auto& item) {
      return !is_own(item.first) && !pending_groups_.contains(item.first);
    });
    for (const GroupId group : map.get_group_ids()) {
      if (!is_own(group) || !pending_groups_.insert(group).second) continue;
      jobs_.try_emplace(group, dispatcher_, group, counters_);
      queue_.push_back(group);
    }
    start_groups();
    const Duration delay = dispatcher_.add_jitter(dispatcher_.get_settings().reclaim_interval);
    dispatcher_.get_runtime().start_timer(delay, [this] { start_pass(); });
  }

  void start_groups() {
    while (!queue_.empty() && pending_groups_.size() - queue_.size() < kParallelGroupCount) {
      const GroupId group = queue_.front();
      queue_.pop_front();
      jobs_.at(group).run_pass(kMaxTrackedCount / jobs_.size() + 1,
                               [this, group](const Status& status) { end_group(group, status); });
    }
  }

  void end_group(GroupId group, const Status& status) {
    if (!status.ok()) {
      ++failure_count_;
      log(LogLevel::kDebug, "reclaiming chunks of group {} failed, and will be repeated: {}",
          to_number(group), status.message());
    }
    pending_groups_.erase(group);
    start_groups();
  }

  std::unique_ptr<ClientCore> client_;
  Dispatcher& dispatcher_ = client_->get_dispatcher();
  const NodeId node_;
  JobCounters counters_;
  uint64_t failure_count_ = 0;
  std::map<GroupId, GroupJobs> jobs_;
  std::set<GroupId> pending_groups_;  // Queued or running.
  std::deque<GroupId> queue_;
};

}  // namespace

std::unique_ptr<Reclaimer> Reclaimer::start(Runtime& runtime, const ClientSettings& settings,
                                            std::vector<std::string> monitor_addresses,
                                            NodeId node) {
  return std::make_unique<NodeReclaimer>(runtime, settings, std::move(monitor_addresses), node);
}

}  // namespace picket
