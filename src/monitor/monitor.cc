#include "monitor/monitor.h"

#include <fmt/ranges.h>

#include "base/feature_version.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "monitor/commands/command_reply.h"
#include "monitor/leader.h"
#include "monitor/message_forwarder.h"
#include "monitor/recovery/sole_monitor_guard.h"
#include "monitor/state_growth.h"
#include "monitor/status/health.h"
#include "monitor_client/monitor_tracker.h"
#include "monitor_client/server_report.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStatusInterval = ServerRegistry::kSampleInterval;
constexpr Duration kElectionGrace = 1s;
// The next leader shows the recovery's published progress until it has the nodes' reports.
constexpr double kMaxUnpublishedProgress = 0.02;
constexpr Duration kHandoverTimeout = 1s;
constexpr Duration kHandoverPollInterval = 20ms;
constexpr Duration kStopNoticeLifetime = 1s;
constexpr Duration kMaxStopDelay = 20s;

class MonitorImpl final : public Monitor, public ReplicatedStateMachine {
 public:
  MonitorImpl(Runtime& runtime, const MonitorSettings& settings, Options options)
      : runtime_(runtime), settings_(settings), options_(std::move(options)) {}

  Status open_log(Disk& disk) {
    auto opened = ReplicatedLog::open(
        runtime_, disk, settings_.raft,
        {options_.id, options_.monitor_addresses, options_.bootstrap, kReservedGrowthBytes}, *this);
    if (!opened.ok()) return opened.status();
    log_ = std::move(*opened);
    publisher_.emplace(options_.id, runtime_, state_.get_map_store(), *log_, settings_.raft);
    runtime_.set_handler(this);
    health_judge_.emplace(*log_, servers_);
    runtime_.start_timer(kStatusInterval, [this] { run_housekeeping(); });
    sole_guard_.emplace(state_, *log_);
    runtime_.defer([this] { update_sole_wait(); });
    return {};
  }

  void shut_down() override {
    log_->announce_stop();
    earliest_stop_time_ = runtime_.get_time() + kStopNoticeLifetime;
    stop_after_nodes(runtime_.get_time() + kMaxStopDelay);
  }

  [[nodiscard]] bool is_leader() const override { return log_->is_leader(); }
  [[nodiscard]] const ClusterMap& get_map() const override { return state_.get_map(); }

  [[nodiscard]] bool has_leader() const override {
    return log_->get_leader() && log_->is_cluster_confirmed();
  }

  [[nodiscard]] proto::ClusterStatus get_status() override {
    proto::ClusterStatus status = make_status();
    servers_.add_load_history(status);
    return status;
  }

  void collect_metrics(MetricSink& sink) const override {
    sink.add_gauge("monitor_is_leader", "1 if this monitor leads.", is_leader() ? 1 : 0, "");
    sink.add_gauge("monitor_has_leader", "1 if this monitor knows a leader.",
                   log_->get_leader() ? 1 : 0, "");
    sink.add_gauge("monitor_is_verified", "1 if this monitor's votes count.",
                   log_->is_verified() ? 1 : 0, "");
    sink.add_gauge("monitor_term", "The Raft term.", static_cast<double>(log_->get_term()), "");
    sink.add_gauge("map_epoch", "The newest epoch that this server knows.",
                   static_cast<double>(to_number(get_map().epoch)), "");
    sink.add_gauge("monitor_readers", "Nodes and clients in contact with this monitor.",
                   static_cast<double>(publisher_->get_reader_count()), "");
    sink.add_counter("monitor_forwarded_messages_total",
                     "Messages of nodes and clients that this monitor has passed on to the leader.",
                     static_cast<double>(forwarder_.get_forwarded_count()), "");
    if (!leader_) return;
    collect_cluster_metrics(leader_->get_status(), sink);
    sink.add_counter("cluster_primary_changes_total", "Changes of primary in this leader's term.",
                     static_cast<double>(leader_->get_primary_change_count()), "");
  }

  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override {
    if (envelope.has_raft() && sender.role == Role::kMonitor) {
      publisher_->record_raft_message(static_cast<uint32_t>(sender.id));
      log_->on_message(sender, envelope.raft(), bodies);
    } else if (envelope.has_integrity_query() && sender.role == Role::kMonitor &&
               !log_->is_damaged()) {
      proto::Envelope reply;
      reply.mutable_integrity_reply()->set_nonce(envelope.integrity_query().nonce());
      runtime_.send(sender, Lane::kControl, reply, {});
    } else if (envelope.has_monitor()) {
      update_cluster_id();
      if (sender.role == Role::kMonitor) {
        on_monitor_message(static_cast<uint32_t>(sender.id), envelope.monitor(), bodies);
      } else {
        on_caller_message(sender, envelope.monitor(), bodies);
      }
    }
  }

  void on_connection_lost(const Endpoint& peer, bool refused) override {
    publisher_->on_connection_lost(peer);
    if (peer.role == Role::kMonitor) {
      log_->on_connection_lost(peer, refused);
    } else if (leader_) {
      // The state of a link that the node does not use says nothing about the node.
      if (!forwarder_.find_follower(peer)) leader_->on_connection_lost(peer, refused);
    } else if (const auto leader = publisher_->find_forwarding_target();
               leader && refused && peer.role == Role::kNode) {
      forwarder_.forward_refusal(*leader, peer);
    }
  }

  void on_foreign_peer(const Endpoint& peer, uint64_t /*peer_cluster_id*/) override {
    if (peer.role == Role::kNode) servers_.on_foreign_node(peer.id);
  }

  void apply_command(std::string_view command) override {
    proto::StateChange change;
    if (!change.ParseFromArray(command.data(), static_cast<int>(command.size())) ||
        change.format_version() < kFirstFeatureVersion ||
        change.format_version() > kFeatureVersion) {
      runtime_.stop("the monitors' log holds a command in a format that this build cannot read");
      return;
    }
    // Every monitor skips the same commands, so they stay equal.
    const Result<MapChange> map_change = state_.apply_change(change);
    if (!map_change.ok()) {
      PICKET_COVER("monitor_skipped_command");
      log(LogLevel::kWarning, "skipped a command: {}", map_change.status().message());
    } else if (!change.map_delta().empty()) {
      on_map(*map_change);
    }
    if (!leader_) return;
    if (map_change.ok() && change.proposer_id() == leader_->get_proposer_id()) {
      leader_->on_change_applied();
    } else {
      leader_.reset();
      on_leader_change();
    }
  }

  std::string save_snapshot() override {
    return encode_state(get_map(), state_.get_tables()).SerializeAsString();
  }

  Status load_snapshot(std::string_view snapshot) override {
    const Epoch epoch = get_map().epoch;
    const Result<MapChange> change = state_.load_snapshot(snapshot);
    if (change.ok() && get_map().epoch != epoch) on_map(*change);
    return change.status();
  }

  void on_leader_change() override {
    leader_change_time_ = runtime_.get_time();
    if (leader_ && (!log_->is_leader() || leader_->get_term() != log_->get_term())) leader_.reset();
    if (!leader_ && log_->is_leader()) {
      // A map below kMinFeatureVersion is opened after a full stop, so its gateways are gone.
      if (get_map().feature_version >= kMinFeatureVersion) {
        servers_.forget_unlisted_gateways(state_.get_tables().gateways);
        servers_.adopt_gateway_list(state_.get_tables().gateways);
      }
      leader_ = std::make_unique<Leader>(Leader::Context{
          forwarder_, settings_, state_, *log_, *publisher_, servers_, options_.validate_setting,
          options_.find_base_value, [this](proto::ClusterStatus& status) {
            health_judge_->complete_status(get_map().feature_version, status);
            if (std::abs(status.recovery().done_fraction() -
                         leader_status_.recovery().done_fraction()) >= kMaxUnpublishedProgress) {
              publish_status(status);
            }
          }});
      leader_->store_gateways();
    }
    publisher_->announce_leader();
  }

 private:
  // An unconfirmed monitor claims no cluster, so that its callers learn why it serves nothing.
  void update_cluster_id() {
    runtime_.set_cluster_id(log_->is_cluster_confirmed() ? get_map().cluster_id : 0);
  }

  void update_sole_wait() {
    if (!log_->is_unconfirmed_sole_monitor()) return;
    log_->set_sole_wait_reason(sole_guard_->explain_wait());
  }

  // A node of the minority may have an epoch that was never confirmed. The next start then waits.
  void on_node_ping(NodeId node, const proto::MonitorPing& ping) {
    sole_guard_->on_ping(node, ping);
    update_sole_wait();
    if (!leader_ || log_->get_monitors().size() != 1) return;
    const std::string reason = sole_guard_->explain_outdated_log(node, get_map());
    if (!reason.empty()) runtime_.stop(reason);
  }

  void on_map(const MapChange& change) {
    if (get_map().feature_version > kFeatureVersion) {
      runtime_.stop(fmt::format(
          "the cluster requires feature version {}, and this build implements {}: upgrade it",
          get_map().feature_version, kFeatureVersion));
      return;
    }
    log_->require_feature_version(get_map().feature_version);
    update_cluster_id();
    update_sole_wait();
    register_node_addresses(runtime_, get_map(), change);
    publisher_->publish_map();
    if (options_.on_map) options_.on_map(get_map());
  }

  void on_monitor_message(uint32_t sender, const proto::MonitorMessage& message,
                          std::span<const Buffer> bodies) {
    if (message.has_cluster_status()) {
      if (log_->get_leader() != sender) return;
      leader_status_ = message.cluster_status();
      status_time_ = runtime_.get_time();
      servers_.on_leader_status(leader_status_);
      health_judge_->on_leader_status(leader_status_);
    } else if (message.has_server_report()) {
      servers_.on_report(make_monitor_endpoint(sender), message.server_report());
    } else if (message.has_forwarded_reply()) {
      forwarder_.deliver_reply(message.forwarded_reply(), bodies);
    } else if (!leader_) {
      return;
    } else if (message.has_forwarded_request()) {
      on_forwarded_request(sender, message.forwarded_request(), bodies);
    } else if (!message.old_client_address().empty()) {
      leader_->on_old_client(message.old_client_address());
    } else if (message.connected_node_count() > publisher_->count_connected_nodes()) {
      leader_->on_unheard_nodes();
    }
  }

  void on_caller_message(const Endpoint& sender, const proto::MonitorMessage& message,
                         std::span<const Buffer> bodies) {
    if (message.has_map_request()) {
      return publisher_->send_update(sender, Epoch{message.map_request().known_epoch()});
    }
    if (message.has_ping()) {
      register_server(sender, message.ping());
      if (sender.role == Role::kClient && message.ping().feature_version() < kSplitFeatureVersion) {
        old_client_address_ = runtime_.get_source_address(sender);
      }
      if (sender.role == Role::kNode && sender.id < kMaxNodeCount) {
        on_node_ping(NodeId{static_cast<uint32_t>(sender.id)}, message.ping());
      }
      publisher_->on_ping(sender, message.ping(), bodies);
      if (!message.ping().forwards_report()) return;
    } else {
      forwarder_.clear_node_route(sender);
      on_request(sender, message, bodies);
    }
    if (const std::optional<uint32_t> leader = publisher_->find_forwarding_target()) {
      forwarder_.forward_message(*leader, sender, message, bodies);
    }
  }

  void on_forwarded_request(uint32_t follower, const proto::ForwardedMessage& request,
                            std::span<const Buffer> bodies) {
    const std::optional<Endpoint> caller = forwarder_.admit_caller(follower, request);
    if (!caller) return;
    const proto::MonitorMessage& message = request.message();
    if (request.is_refusing()) {
      if (forwarder_.find_follower(*caller) == follower) leader_->on_connection_lost(*caller, true);
    } else if (message.has_ping()) {
      register_server(*caller, message.ping());
      publisher_->record_ping_time(*caller);
    } else {
      PICKET_COVER("monitor_request_forwarded");
      // Every follower forwards a stop notice, so it shows no route.
      if (caller->role == Role::kNode && !message.has_stop_notice()) {
        forwarder_.set_node_route(*caller, follower, request);
      }
      on_request(*caller, message, bodies);
    }
  }

  void register_server(const Endpoint& sender, const proto::MonitorPing& ping) {
    if (!ping.has_server()) return;
    const Epoch known_epoch{ping.known_epoch()};
    const bool is_outdated = log_->is_cluster_confirmed() && known_epoch < get_map().epoch;
    const size_t gateway_count = servers_.get_gateway_count();
    servers_.on_report(sender, ping.server(),
                       is_outdated ? std::optional(known_epoch) : std::nullopt);
    if (leader_ && servers_.get_gateway_count() > gateway_count) leader_->store_gateways();
  }

  // Handles a message that is meant for the leader.
  void on_request(const Endpoint& sender, const proto::MonitorMessage& message,
                  std::span<const Buffer> bodies) {
    if (message.has_stop_notice() && sender.role == Role::kNode) {
      publisher_->record_stop_notice(sender);
      earliest_stop_time_ = runtime_.get_time() + kStopNoticeLifetime;
    } else if (message.command_request().request().has_declare_monitors_lost() &&
               (log_->is_cluster_confirmed() || log_->is_unconfirmed_sole_monitor())) {
      declare_monitors_lost(sender, message.command_request());
    } else if (!log_->is_cluster_confirmed()) {
      return;
    } else if (leader_) {
      leader_->on_message(sender, message, bodies);
    } else {
      publisher_->send_notice(sender);
    }
  }

  // Any monitor may refuse the command, and only a leader reports success.
  void declare_monitors_lost(const Endpoint& sender, const proto::CommandRequest& command) {
    const auto& ids = command.request().declare_monitors_lost().ids();
    Status status = check_permission(sender, command.request());
    if (status.ok()) status = log_->declare_lost({ids.begin(), ids.end()});
    if (status.ok() && ids.empty()) status = declare_sole_monitor();
    if (!status.ok()) {
      send_reply(forwarder_, sender, encode_reply(command.command_id(), status));
    } else if (leader_) {
      const std::string text = ids.empty()
                                   ? fmt::format("monitor {} leads alone", options_.id)
                                   : fmt::format(
                                         "monitor {} leads without monitor {}; replace what is "
                                         "lost, or run `picket monitor "
                                         "remove ID` so that the next reboot does not wait for it",
                                         options_.id, fmt::join(ids, " and "));
      send_reply(forwarder_, sender, encode_reply(command.command_id(), make_message_result(text)));
    }
  }

  Status declare_sole_monitor() {
    if (!log_->is_unconfirmed_sole_monitor() && (!leader_ || log_->get_monitors().size() > 1)) {
      return {StatusCode::kInvalidArgument, "ID is required, because there are several monitors"};
    }
    sole_guard_->on_declaration();
    update_sole_wait();
    return {};
  }

  // The leader's last status stands in during an election, and until its successor sends one.
  [[nodiscard]] proto::ClusterStatus make_status() {
    const TimePoint now = runtime_.get_time();
    const bool is_confirmed = log_->is_cluster_confirmed();
    if (is_confirmed && leader_) return leader_->get_status();
    if (is_confirmed && status_time_ && now - *status_time_ < 3 * kStatusInterval &&
        (log_->get_leader() || now - leader_change_time_ < kElectionGrace)) {
      proto::ClusterStatus status = leader_status_;
      status.set_age_ms((now - *status_time_) / 1ms);
      return status;
    }
    proto::ClusterStatus status;
    if (is_confirmed) status = describe_map(get_map(), state_.get_tables());
    status.set_is_from_map(true);
    status.add_problems(
        log_->get_leader() ? "this monitor has no recent status from the leader"
                           : "this monitor knows no leader, so the state of the groups is unknown");
    if (std::string problem = log_->explain_missing_leader(); !problem.empty()) {
      status.add_problems(std::move(problem));
    }
    health_judge_->complete_status(get_map().feature_version, status);
    return status;
  }

  void send_to_monitors(const proto::Envelope& envelope) {
    for (const MonitorAddress& monitor : log_->get_monitors()) {
      if (monitor.id == options_.id) continue;
      runtime_.send(make_monitor_endpoint(monitor.id), Lane::kBackground, envelope, {});
    }
  }

  void report_old_client() {
    const std::optional<uint32_t> leader = log_->get_leader();
    if (!old_client_address_ || !leader) return;
    std::string address = *std::exchange(old_client_address_, std::nullopt);
    if (address.empty()) address = "an unknown address";
    if (leader_) return leader_->on_old_client(address);
    proto::MonitorMessage message;
    message.set_old_client_address(address);
    send_monitor_message(runtime_, make_monitor_endpoint(*leader), std::move(message));
  }

  void run_housekeeping() {
    runtime_.start_timer(kStatusInterval, [this] { run_housekeeping(); });
    publisher_->expire_readers();
    forwarder_.expire_routes();
    servers_.sample_load(get_map());
    report_old_client();
    proto::Envelope envelope;
    if (const std::optional<proto::ServerReport> report = get_server_report()) {
      servers_.on_report(make_monitor_endpoint(options_.id), *report);
      *envelope.mutable_monitor()->mutable_server_report() = *report;
      send_to_monitors(envelope);
    }
    if (!leader_) {
      envelope.mutable_monitor()->Clear();
      envelope.mutable_monitor()->set_connected_node_count(publisher_->count_connected_nodes());
      if (const std::optional<uint32_t> leader = log_->get_leader()) {
        runtime_.send(make_monitor_endpoint(*leader), Lane::kBackground, envelope, {});
      }
      return;
    }
    publish_status(leader_->get_status());
    leader_->store_gateways();
  }

  void publish_status(const proto::ClusterStatus& status) {
    leader_status_ = status;
    status_time_ = runtime_.get_time();
    proto::Envelope envelope;
    *envelope.mutable_monitor()->mutable_cluster_status() = leader_status_;
    send_to_monitors(envelope);
  }

  // S14: nodes that stop at the same time need a quorum for their stop records.
  void stop_after_nodes(TimePoint deadline) {
    const TimePoint now = runtime_.get_time();
    if (now < std::min(earliest_stop_time_, deadline)) {
      runtime_.start_timer(kHandoverPollInterval, [=, this] { stop_after_nodes(deadline); });
      return;
    }
    log_->transfer_leadership();
    const bool has_successor = is_leader() && log_->get_monitors().size() > 1;
    stop_after_handover(has_successor ? now + kHandoverTimeout : now);
  }

  void stop_after_handover(TimePoint deadline) {
    const std::optional<uint32_t> leader = log_->get_leader();
    if ((leader && leader != options_.id) || runtime_.get_time() >= deadline) {
      // After a stop of the whole cluster, any majority should be able to start with its markers.
      if (!publisher_->has_running_node()) return runtime_.stop("");
      stop_after_token(runtime_.get_time() + kMaxStopDelay);
    } else {
      runtime_.start_timer(kHandoverPollInterval, [=, this] { stop_after_handover(deadline); });
    }
  }

  void stop_after_token(TimePoint deadline) {
    if (log_->store_stop_token() || runtime_.get_time() >= deadline) return runtime_.stop("");
    runtime_.start_timer(kHandoverPollInterval, [=, this] { stop_after_token(deadline); });
  }

  Runtime& runtime_;
  const MonitorSettings& settings_;
  Options options_;
  MonitorState state_;
  std::unique_ptr<ReplicatedLog> log_;
  std::optional<SoleMonitorGuard> sole_guard_;
  std::optional<MapPublisher> publisher_;
  MessageForwarder forwarder_{runtime_, state_.get_map_store()};
  ServerRegistry servers_{forwarder_};
  std::optional<HealthJudge> health_judge_;
  std::unique_ptr<Leader> leader_;
  TimePoint leader_change_time_;
  TimePoint earliest_stop_time_;
  std::optional<std::string> old_client_address_;  // Until the leader is told.
  proto::ClusterStatus leader_status_;
  std::optional<TimePoint> status_time_;
};

}  // namespace

Result<std::unique_ptr<Monitor>> Monitor::start(Runtime& runtime, Disk& disk,
                                                const MonitorSettings& settings, Options options) {
  auto monitor = std::make_unique<MonitorImpl>(runtime, settings, std::move(options));
  if (Status status = monitor->open_log(disk); !status.ok()) return status;
  return std::unique_ptr<Monitor>(std::move(monitor));
}

}  // namespace picket
