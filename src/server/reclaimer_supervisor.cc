#include "server/reclaimer_supervisor.h"

#include <mutex>
#include <thread>

#include "base/log.h"
#include "jobs/expiry/expirer.h"
#include "jobs/reclaimer.h"

namespace picket {

class ReclaimerSupervisor::ReclaimerThread {
 public:
  ReclaimerThread(ReclaimerSupervisor& owner, const std::vector<std::string>& monitor_addresses)
      : owner_(owner),
        loop_(owner.process_.create_loop("")),
        reclaimer_(Reclaimer::start(*loop_, owner.settings_, monitor_addresses, owner.id_)),
        expirer_({reclaimer_->get_client(), owner.id_, owner.gateway_settings_.lifecycle_interval,
                  owner.gateway_settings_.lifecycle_day, owner.access_log_, owner.counters_,
                  std::bind_front(&ReclaimerThread::acquire_budget, this)}),
        thread_([this] { run_loop(); }) {}
  ReclaimerThread(const ReclaimerThread&) = delete;
  ReclaimerThread& operator=(const ReclaimerThread&) = delete;
  ~ReclaimerThread() {
    loop_->post([this] { loop_->stop(""); });
    thread_.join();
    const std::lock_guard lock(receiver_->mutex);
    receiver_->loop = nullptr;
  }

 private:
  // The node's loop may grant a request after this thread has ended.
  struct GrantReceiver {
    explicit GrantReceiver(EventLoop* receiving_loop) : loop(receiving_loop) {}

    std::mutex mutex;
    EventLoop* loop;
  };

  void acquire_budget(uint64_t size_bytes, std::function<void()> start) {
    const auto grant = [receiver = receiver_, start = std::move(start)] {
      const std::lock_guard lock(receiver->mutex);
      if (receiver->loop != nullptr) receiver->loop->post(start);
    };
    owner_.loop_.post(
        [&node = owner_.node_, size_bytes, grant] { node.acquire_budget(size_bytes, grant); });
  }

  void run_loop() {
    const Status status = loop_->run();
    if (!status.ok()) log(LogLevel::kError, "the reclaimer stopped: {}", status.message());
  }

  ReclaimerSupervisor& owner_;
  std::unique_ptr<EventLoop> loop_;
  std::shared_ptr<GrantReceiver> receiver_ = std::make_shared<GrantReceiver>(loop_.get());
  std::unique_ptr<Reclaimer> reclaimer_;
  expiry::Expirer expirer_;
  std::thread thread_;
};

ReclaimerSupervisor::ReclaimerSupervisor(const ServerProcess& process, EventLoop& loop, Node& node,
                                         Store& store, NodeId id, const ServerConfig& config)
    : process_(process),
      loop_(loop),
      node_(node),
      store_(store),
      id_(id),
      settings_(config.client),
      gateway_settings_(config.gateway) {
  schedule_check();
}

ReclaimerSupervisor::~ReclaimerSupervisor() = default;

void ReclaimerSupervisor::collect_metrics(MetricSink& sink) const {
  const auto add = [&](std::string_view name, std::string_view help, uint64_t value) {
    sink.add_counter(name, help, static_cast<double>(value), {});
  };
  add("expired_objects_total", "Current objects that lifecycle rules deleted.",
      counters_.object_count);
  add("expired_versions_total", "Noncurrent versions and markers that lifecycle rules removed.",
      counters_.version_count);
  add("expired_uploads_total", "Uploads that lifecycle rules aborted.", counters_.upload_count);
  add("expiry_scanned_rows_total", "Rows that were checked against lifecycle rules.",
      counters_.scanned_row_count);
  add("expiry_failures_total", "Steps of lifecycle rules that will be repeated.",
      counters_.failure_count);
  add("expiry_log_dropped_total", "Lines of the access log that were lost.",
      access_log_.get_dropped_count());
}

void ReclaimerSupervisor::schedule_check() {
  loop_.start_timer(std::min(settings_.reclaim_interval, gateway_settings_.lifecycle_interval),
                    [this] { check_for_rules(); });
}

// Without an answer from the monitors, `has_rules_` keeps its value.
void ReclaimerSupervisor::check_for_rules() {
  const ClusterMap& map = node_.get_map();
  if (!node_.is_booted() || map.feature_version < expiry::kExpiryFeatureVersion ||
      rules_version_ == map.access_key_version) {
    return check_for_work();
  }
  proto::AdminRequest request;
  request.mutable_list_lifecycle_rules()->set_known_epoch(UINT64_MAX);  // Omits all text.
  node_.run_query(request, settings_.request_timeout,
                  [this, version = map.access_key_version](Result<proto::AdminResult> result) {
                    if (result.ok()) {
                      rules_version_ = version;
                      has_rules_ = !result->documents().documents().empty();
                    }
                    check_for_work();
                  });
}

void ReclaimerSupervisor::check_for_work() {
  if (has_rules_) return set_running(true);
  ScanRequest request{.start_after = std::string(Reclaimer::kWorkStartKey), .limit = 1};
  for (const ReplicaStatus& replica : node_.get_replica_statuses()) {
    if (replica.is_active_primary) request.groups.push_back(replica.group);
  }
  if (request.groups.empty()) return set_running(false);
  store_.scan(std::move(request), [this](Result<RecordPage> page) {
    set_running(page.ok() && !page->records.empty());
  });
}

// Starting reads certificates and stopping joins a thread, so neither may run on the node's loop.
void ReclaimerSupervisor::set_running(bool should_run) {
  if (should_run == (thread_ != nullptr)) return schedule_check();
  const auto change_state = [this, should_run, addresses = loop_.get_monitor_addresses()] {
    try {
      thread_ = should_run ? std::make_unique<ReclaimerThread>(*this, addresses) : nullptr;
    } catch (const std::exception& error) {
      log(LogLevel::kError, "cannot start the reclaimer: {}", error.what());
    }
  };
  loop_.run_in_background(Runtime::kUnorderedQueue, change_state, [this] { schedule_check(); });
}

}  // namespace picket
