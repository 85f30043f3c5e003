#include "monitor/leader.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "monitor/commands/document_commands.h"
#include "monitor/commands/replication_commands.h"
#include "monitor/erasure/former_holders.h"
#include "monitor/placement/node_attributes.h"
#include "monitor/placement/node_lifecycle.h"
#include "monitor/placement/orphan_files.h"
#include "monitor/placement/stray_replicas.h"
#include "monitor/recovery/suspended_subscriptions.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// The step interval is this much shorter while a placement or a stalled node waits.
constexpr int kBusyStepDivisor = 5;
// A status takes milliseconds at this many groups, so clients that poll it share one.
constexpr size_t kMinCachedStatusGroupCount = 4096;
constexpr Duration kStatusLifetime = 100ms;
// A node pings a monitor that has stopped answering every second.
constexpr Duration kFullStopCheckDuration = 2s;
constexpr Duration kMeanEpochInterval = 1s;
constexpr Duration kMaxSpareEpochDelay = 3s;

Status validate_boot_request(const Endpoint& sender, const proto::BootRequest& request) {
  const auto make_error = [](std::string message) {
    return Status(StatusCode::kInvalidArgument, std::move(message));
  };
  if (request.node() != sender.id) {
    return make_error(fmt::format("node {} cannot boot as node {}", sender.id, request.node()));
  }
  if (request.node() >= kMaxNodeCount) {
    return make_error(fmt::format("node id {} must be below {}", request.node(), kMaxNodeCount));
  }
  if (request.address().empty() || request.address().size() > kMaxAddressBytes ||
      request.host().size() > kMaxAddressBytes) {
    return make_error(fmt::format("address and host must have 1 to {} bytes", kMaxAddressBytes));
  }
  if (!(request.weight() >= 0 && request.weight() <= kMaxNodeWeight)) {
    return make_error(
        fmt::format("weight must be from 0 to {}, not {}", kMaxNodeWeight, request.weight()));
  }
  if (request.incarnation() > std::numeric_limits<int32_t>::max()) {
    return make_error(fmt::format("incarnation {} is out of range", request.incarnation()));
  }
  return {};
}

}  // namespace

Leader::Leader(Context context)
    : context_(std::move(context)),
      runtime_(context_.runtime),
      term_(context_.log.get_term()),
      proposer_id_(runtime_.get_random()),
      view_(runtime_, context_.settings, context_.state),
      start_time_(runtime_.get_time()) {
  record_document_trust(view_.get_draft());
  add_periodic_tasks();
  schedule_step(0s);
}

Leader::~Leader() { runtime_.cancel_timer(step_timer_); }

void Leader::add_periodic_tasks() {
  const auto add_task = [this](Duration interval, std::function<void()> run) {
    periodic_tasks_.push_back({[interval] { return interval; }, std::move(run), view_.get_time()});
  };
  const FailoverTimings& timings = context_.settings;
  periodic_tasks_.push_back({[&timings] { return timings.heartbeat_interval; },
                             [this] { probe_silent_nodes(); }, view_.get_time()});
  periodic_tasks_.push_back({[&timings] { return timings.heartbeat_interval; },
                             [this] { context_.publisher.announce_map(); }, view_.get_time()});
  periodic_tasks_.push_back({[&timings] { return timings.get_leader_step_interval(); },
                             [this] { health_evaluator_.update_nodes(has_spare_epoch()); },
                             view_.get_time()});
  add_task(MembershipPolicy::kMoveInterval, [this] { membership_policy_.start_moves(); });
  add_task(250ms, [this] { run_node_timers(view_); });
  add_task(250ms, [this] { raise_feature_version(view_, context_.log.get_min_feature_version()); });
  add_task(1s, [this] { split_policy_.update_target(); });
  add_task(1s, [this] { buckets_.expire_marks(); });
  add_task(1s, [this] { backup_transfers_.expire_transfers(); });
  add_task(1s, [this] { status_reporter_.sample_progress(); });
  periodic_tasks_.push_back({[this] { return context_.settings.store_position_interval; },
                             [this] { persist_observations(view_); }, view_.get_time()});
}

void Leader::schedule_step(Duration delay) {
  const TimePoint time = runtime_.get_time() + delay;
  if (step_timer_ != TimerId{} && step_time_ <= time) return;
  runtime_.cancel_timer(step_timer_);
  step_time_ = time;
  step_timer_ = runtime_.start_timer(delay, [this] {
    step_timer_ = {};
    run_step();
  });
}

// Lets the reports of one failure gather, so that they share an epoch. A step visits every node, so
// a large cluster has fewer steps.
Duration Leader::get_batch_delay() const {
  constexpr Duration kMinDelay = 2ms;
  constexpr Duration kDelayPerNode = 3us;
  return std::max(kMinDelay, kDelayPerNode * std::ssize(view_.get_map().nodes));
}

void Leader::run_step() {
  view_.advance_time();
  release_waiters();
  withdrawals_.send_due_replies(context_.servers);
  epoch_replicator_.send_due_messages();
  const FailoverTimings& timings = context_.settings;
  const Duration step_interval = timings.get_leader_step_interval();
  const bool has_crashed_primary = failure_detector_.update_nodes();
  if (stall_detector_.update_nodes() || has_crashed_primary) {
    has_fast_handover_ = true;
    if (!first_handover_time_ ||
        view_.get_time() - *first_handover_time_ > timings.report_timeout) {
      first_handover_time_ = view_.get_time();
    }
  }
  planner_.update_plan();
  for (PeriodicTask& task : periodic_tasks_) {
    // Steps come at irregular times, so a task that is almost due runs now.
    if (view_.get_time() - task.last_time < task.get_interval() - step_interval / 4) continue;
    task.last_time = view_.get_time();
    task.run();
  }
  split_policy_.split_ready_groups();
  set_policy_.update_sets();
  for (const GroupId group : view_.take_dirty_groups()) {
    primary_policy_.update_group(group);
    membership_policy_.update_group(group);
  }
  if (has_spare_epoch()) primary_policy_.return_primaries();
  const bool is_busy = stall_detector_.has_waiting_node() ||
                       (!planner_.is_plan_current() && !view_.get_map().groups.empty());
  schedule_step(is_busy ? step_interval / kBusyStepDivisor : step_interval);
  propose_change();
}

// A change that can wait joins an epoch that is due anyway, or gets its own if the recent epochs
// were kMeanEpochInterval apart on average.
bool Leader::has_spare_epoch() const {
  return view_.get_draft().has_map_changes() || view_.get_time() >= spare_epoch_time_ ||
         PICKET_WEAKENED("unpaced_epochs");
}

// The nodes of a rack are reported one by one. The first get an epoch at once, and the gaps between
// their epochs then double.
Duration Leader::get_epoch_interval() const {
  const FailoverTimings& timings = context_.settings;
  if (!has_fast_handover_ || !first_handover_time_ || !epoch_time_) return timings.epoch_interval;
  if (*epoch_time_ < *first_handover_time_) return 0s;
  return std::clamp(2 * (*epoch_time_ - *first_handover_time_),
                    timings.get_handover_epoch_interval(), timings.epoch_interval);
}

void Leader::propose_change() {
  Draft& draft = view_.get_draft();
  if (draft.get_map().feature_version < kMinFeatureVersion) {
    // The first change cannot be undone, so a node that has not been stopped gets time to report.
    if (runtime_.get_time() - start_time_ < kFullStopCheckDuration) return;
    draft.edit_globals().feature_version = kMinFeatureVersion;
  }
  if (has_change_in_flight_ || !draft.has_changes() || !context_.log.is_leader()) return;
  if (draft.has_map_changes()) {
    const TimePoint now = runtime_.get_time();
    if (epoch_time_ && now - *epoch_time_ < get_epoch_interval()) {
      schedule_step(*epoch_time_ + get_epoch_interval() - now);
      return;
    }
    epoch_time_ = now;
    spare_epoch_time_ =
        std::min(std::max(spare_epoch_time_, now) + kMeanEpochInterval, now + kMaxSpareEpochDelay);
  }
  has_fast_handover_ = false;
  proto::StateChange change = draft.take_change();
  change.set_proposer_id(proposer_id_);
  has_change_in_flight_ = true;
  context_.log.propose(change.SerializeAsString());
}

void Leader::on_change_applied() {
  has_change_in_flight_ = false;
  schedule_step(0s);
}

void Leader::store_gateways() {
  if (view_.get_draft().get_latest_epoch() == Epoch{}) return;
  const proto::GatewayList list = context_.servers.list_gateways(withdrawals_.get_max_rack_epoch());
  const auto& stored = view_.get_draft().get_tables().gateways.gateways();
  const auto is_new = [&](const proto::GatewayStatus& gateway) {
    return std::ranges::count(stored, gateway.process_token(),
                              &proto::GatewayStatus::process_token) == 0;
  };
  if (std::ranges::any_of(list.gateways(), is_new)) epoch_replicator_.protect_tables();
  view_.get_draft().set_gateways(list);
}

void Leader::on_old_client(const std::string& address) {
  if (record_old_client(view_, address)) epoch_replicator_.protect_tables();
}

void Leader::wait_for_commit(std::function<void()> callback) {
  const Draft& draft = view_.get_draft();
  const uint64_t sequence = draft.get_tables().sequence + (draft.has_changes() ? 1 : 0);
  if (sequence <= context_.state.get_tables().sequence || PICKET_WEAKENED("reply_before_commit")) {
    callback();
  } else {
    waiters_.push_back({sequence, std::move(callback)});
    schedule_step(get_batch_delay());
  }
}

void Leader::release_waiters() {
  while (!waiters_.empty() && waiters_.front().sequence <= context_.state.get_tables().sequence) {
    const std::function<void()> callback = std::move(waiters_.front().callback);
    waiters_.pop_front();
    callback();
  }
}

// A notice reaches a node that missed the change of leader, and finds out whether its host refuses.
void Leader::probe_silent_nodes() {
  for (const NodeId id : view_.get_node_ids()) {
    const NodeObservation& node = view_.get_node(id);
    if (view_.get_map().get_node(id).up && !(node.has_reported && view_.is_heard(id))) {
      context_.publisher.send_notice(make_endpoint(id));
    }
  }
}

void Leader::on_message(const Endpoint& sender, const proto::MonitorMessage& message,
                        std::span<const Buffer> bodies) {
  view_.advance_time();
  if (message.command_request().request().has_rebuild()) {
    proto::CommandRequest command = message.command_request();
    command.mutable_request()->mutable_rebuild()->set_backup(join_bodies(bodies));
    on_command(sender, command);
  } else if (message.has_command_request()) {
    on_command(sender, message.command_request());
  } else if (sender.role != Role::kNode) {
    return;
  } else if (message.has_boot_request()) {
    on_boot_request(sender, message.boot_request(), message.boot_token());
  } else if (message.has_node_report() && message.node_report().node() == sender.id) {
    on_node_report(sender, message.node_report());
  } else if (message.has_synced_epoch()) {
    epoch_replicator_.on_synced_epoch(sender.id, Epoch{message.synced_epoch()});
  } else if (message.has_stop_record()) {
    on_stop_record(sender, message.stop_record());
  } else if (message.has_map_update() && view_.get_draft().get_latest_epoch() == Epoch{}) {
    rebuilder_.on_map_update(bodies);
  }
}

void Leader::on_connection_lost(const Endpoint& peer, bool refused) {
  if (peer.role != Role::kNode || !view_.has_node(peer.id)) return;
  view_.advance_time();
  const NodeId id{static_cast<uint32_t>(peer.id)};
  if (!view_.get_map().get_node(id).up) return;
  if (refused) {
    view_.get_node(id).is_refusing = true;
    schedule_step(get_batch_delay());
  } else if (view_.is_heard(id)) {
    context_.publisher.send_notice(peer);
  }
}

void Leader::on_node_report(const Endpoint& sender, const proto::NodeReport& report) {
  if (std::max(report.feature_version(), view_.get_map().feature_version) < kMinFeatureVersion) {
    runtime_.stop(fmt::format("node {} runs with feature version {}, and this build needs {}: {}",
                              report.node(), report.feature_version(), kMinFeatureVersion,
                              kUpgradeInstructions));
  } else if (view_.get_draft().get_latest_epoch() != Epoch{}) {
    withdrawals_.on_node_report(report);
    apply_reported_attributes(view_, report);
    if (view_.accept_report(report)) schedule_step(get_batch_delay());
    if (!report.has_groups() || !view_.has_node(report.node())) return;
    release_strays(NodeId{report.node()});
  } else if (sender.id < kMaxNodeCount) {
    rebuilder_.on_node_report(report);
  }
}

// The ranges come first: they may show that groups have coded rows (E11).
void Leader::release_strays(NodeId node) {
  proto::MonitorMessage reply;
  *reply.mutable_fragment_release() = resolve_stray_ranges(view_, node);
  if (!reply.fragment_release().ranges().empty() ||
      !reply.fragment_release().discarded_bases().empty()) {
    send_monitor_message(runtime_, make_endpoint(node), reply);
  }
  *reply.mutable_replica_release() = resolve_stray_replicas(view_, planner_, node);
  reply.mutable_replica_release()->set_orphans(resolve_orphans(view_, node));
  if (!reply.replica_release().groups().empty() ||
      reply.replica_release().orphans() != proto::ORPHANS_UNCHANGED) {
    send_monitor_message(runtime_, make_endpoint(node), std::move(reply));
  }
}

void Leader::on_boot_request(const Endpoint& sender, const proto::BootRequest& request,
                             uint64_t token) {
  Draft& draft = view_.get_draft();
  const bool has_map = draft.get_latest_epoch() != Epoch{};
  Status status = validate_boot_request(sender, request);
  if (status.ok() && has_map && request.cluster_id() != 0 &&
      request.cluster_id() != view_.get_map().cluster_id) {
    status = {StatusCode::kInvalidArgument,
              fmt::format("the disk belongs to cluster {:x}, and the monitors to cluster {:x}",
                          request.cluster_id(), view_.get_map().cluster_id)};
  }
  if (waiters_.size() >= kMaxWaiterCount) return;
  if (!status.ok()) return refuse_boot(sender, request, status);
  if (!has_map) {
    rebuilder_.on_boot_request(request);
    if (rebuilder_.hears_existing_cluster()) return;
  }

  proto::MonitorMessage reply;
  const NodeId id{request.node()};
  const bool is_known = view_.has_node(request.node());
  // The repeated reply to a node that was declared lost would name an incarnation without a disk.
  if (!is_known || draft.get_details(id).boot_nonce() != request.nonce() ||
      is_declared_lost(view_, id)) {
    const uint64_t boot_id = is_known ? to_number(view_.get_map().get_node(id).boot_id) : 0;
    // A boot id is an epoch, so one epoch cannot hold two boots of a node.
    if (Epoch{boot_id} == draft.get_next_epoch()) return;
    const Result<bool> is_admitted = admit_boot(view_, request);
    if (!is_admitted.ok()) return refuse_boot(sender, request, is_admitted.status());
    if (!*is_admitted || late_disks_.awaits_buckets(request)) return;
    if (token != boot_id && !PICKET_WEAKENED("boot_without_token")) {
      reply.mutable_boot_challenge()->set_nonce(request.nonce());
      reply.mutable_boot_challenge()->set_token(boot_id);
      send_monitor_message(runtime_, sender, std::move(reply));
      return;
    }
    if (!has_map) {
      ClusterMap& map = draft.edit_globals();
      map.cluster_id = runtime_.get_random() | 1;
      map.feature_version =
          std::min<uint64_t>(request.feature_version(), context_.settings.max_feature_version);
      skip_document_import(draft);
    }
    late_disks_.follow_disk(request);
    split_policy_.follow_disk(request);
    boot_node(view_, request);
  }
  *reply.mutable_boot_reply() = make_boot_reply(view_, id);
  wait_for_commit([this, sender, reply] { send_monitor_message(runtime_, sender, reply); });
}

void Leader::refuse_boot(const Endpoint& sender, const proto::BootRequest& request,
                         const Status& reason) {
  proto::MonitorMessage reply;
  reply.mutable_boot_reply()->set_nonce(request.nonce());
  reply.mutable_boot_reply()->set_error(reason.message());
  wait_for_commit([this, sender, reply] { send_monitor_message(runtime_, sender, reply); });
}

void Leader::on_stop_record(const Endpoint& sender, const proto::StopRecord& stop) {
  if (!view_.has_node(sender.id) || waiters_.size() >= kMaxWaiterCount ||
      !store_stop_record(view_, NodeId{static_cast<uint32_t>(sender.id)}, stop)) {
    return;
  }
  proto::MonitorMessage reply;
  *reply.mutable_stop_record_reply() = {};
  wait_for_commit([this, sender, reply] { send_monitor_message(runtime_, sender, reply); });
}

const proto::ClusterStatus& Leader::get_status() {
  view_.advance_time();
  if (!status_time_ || view_.get_time() - *status_time_ >= kStatusLifetime ||
      view_.get_map().groups.size() < kMinCachedStatusGroupCount) {
    status_ = status_reporter_.make_status();
    if (view_.get_map().groups.empty() && rebuilder_.hears_existing_cluster()) {
      status_.add_problems(
          "the monitors are empty, but nodes of an existing cluster are calling: rebuild the "
          "monitors, or erase those nodes' disks");
    }
    split_policy_.fill_status(*status_.mutable_splits());
    add_suspension_problem(view_, status_);
    add_suspended_webhook_problem(view_.get_map(), status_);
    add_replication_status(view_.get_draft(), status_);
    context_.complete_status(status_);
    status_time_ = view_.get_time();
  }
  return status_;
}

}  // namespace picket
