#include "monitor_client/monitor_client.h"

#include <map>
#include <optional>

#include "base/feature_version.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "map/map_store.h"
#include "monitor_client/command_kind.h"
#include "monitor_client/command_size.h"
#include "monitor_client/monitor_tracker.h"
#include "monitor_client/server_report.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// How long a pushed delta, or the first snapshot, may take before the map is requested.
constexpr Duration kDeltaTimeout = 20ms;
constexpr Duration kSnapshotTimeout = 250ms;
// A client may report a false epoch. A true one is reported again by the next notice.
constexpr unsigned kMaxFetchAttempts = 5;
constexpr Duration kCommandRetryInterval = 500ms;
// Every gateway sends this query at once, so an early retry would lengthen the leader's backlog.
constexpr Duration kKeyQueryRetryInterval = 4s;
constexpr size_t kMaxPendingCommandCount = 4096;

// Fails for a request that no monitor could receive.
Status validate_request(const proto::AdminRequest& request) {
  const std::string bytes = request.SerializeAsString();
  if (!proto::AdminRequest().ParseFromString(bytes)) {
    return {StatusCode::kInvalidArgument, "an argument of the command is not valid UTF-8"};
  }
  // The backup of a rebuild does not travel in the envelope.
  return check_command_size("command", bytes.size() - request.rebuild().backup().size(),
                            kClientFrameLimits);
}

class MonitorClientImpl final : public MonitorClient {
 public:
  MonitorClientImpl(Runtime& runtime, Options options)
      : runtime_(runtime),
        options_(std::move(options)),
        tracker_(runtime, store_.get_map(), options_.monitor_addresses,
                 [this] { on_leader_change(); }) {}

  ~MonitorClientImpl() override {
    runtime_.cancel_timer(fetch_timer_);
    for (const auto& [id, command] : commands_) runtime_.cancel_timer(command.timer);
  }

  [[nodiscard]] const ClusterMap& get_map() const override { return store_.get_map(); }

  void note_epoch(Epoch epoch, const Endpoint& source) override {
    if (epoch <= get_map().epoch) return;
    missing_epoch_ = std::max(missing_epoch_, epoch);
    if (source.role != Role::kClient) fetch_source_ = source;
    if (source.role == Role::kMonitor) announced_epoch_ = epoch;
    if (fetch_timer_ == TimerId{}) schedule_fetch(0);
  }

  void send_to_leader(const proto::MonitorMessage& message) override {
    if (message.has_boot_request()) {
      boot_request_ = message.boot_request();
      tracker_.on_boot_request(*boot_request_);
    }
    send_with_bodies(message, {});
  }

  void send_to_all_monitors(const proto::MonitorMessage& message) override {
    proto::Envelope envelope;
    *envelope.mutable_monitor() = message;
    for (const uint32_t monitor : tracker_.get_monitor_ids()) {
      runtime_.send(make_monitor_endpoint(monitor), Lane::kControl, envelope, {});
    }
  }

  void run_cancellable_command(const proto::AdminRequest& request, Duration timeout,
                               std::function<bool()> is_cancelled,
                               std::function<void(Result<proto::AdminResult>)> done) override {
    Status status = validate_request(request);
    if (commands_.size() >= kMaxPendingCommandCount) {
      status = {StatusCode::kOverloaded,
                fmt::format("{} commands already wait for the monitors", kMaxPendingCommandCount)};
    }
    if (!status.ok()) return runtime_.defer([done = std::move(done), status] { done(status); });
    const uint64_t id = runtime_.get_random();
    Command& command = commands_[id];
    command.message.mutable_command_request()->set_command_id(id);
    command.message.mutable_command_request()->set_fencing_token(0);
    *command.message.mutable_command_request()->mutable_request() = request;
    if (request.has_rebuild()) {
      auto& rebuild =
          *command.message.mutable_command_request()->mutable_request()->mutable_rebuild();
      command.bodies =
          split_into_bodies(Buffer::from_string(std::exchange(*rebuild.mutable_backup(), {})));
    }
    command.deadline = runtime_.get_time() + timeout;
    command.is_cancelled = std::move(is_cancelled);
    command.done = std::move(done);
    send_command(id, command);
  }

  void on_message(const Endpoint& sender, const proto::MonitorMessage& message,
                  std::span<const Buffer> bodies) override {
    if (message.has_map_request() && options_.role == Role::kNode) {
      store_.send_update(runtime_, sender, Epoch{message.map_request().known_epoch()},
                         message.map_request().feature_version());
    } else if (message.has_map_update() && sender.role != Role::kClient) {
      on_map_update(sender, Epoch{message.map_update().epoch()}, bodies);
    } else if (sender.role != Role::kMonitor) {
      return;
    } else if (message.has_notice()) {
      note_epoch(Epoch{message.notice().epoch()}, sender);
      tracker_.on_notice(sender.id, message.notice());
    } else if (message.has_boot_challenge()) {
      on_boot_challenge(message.boot_challenge());
    } else if (message.has_epoch_sync_request() && options_.sync_map_epoch) {
      options_.sync_map_epoch([this, epoch = get_map().epoch] { send_synced_epoch(epoch); });
    } else if (message.has_command_reply()) {
      on_command_reply(sender, message.command_reply());
    }
  }

  void on_connection_lost(const Endpoint& peer, bool /*refused*/) override {
    if (peer.role == Role::kMonitor) tracker_.on_connection_lost(peer.id);
  }

 private:
  struct Command {
    proto::MonitorMessage message;
    std::vector<Buffer> bodies;
    TimePoint deadline;
    std::function<bool()> is_cancelled;
    std::function<void(Result<proto::AdminResult>)> done;
    TimerId timer{};
    bool was_sent = false;
    std::optional<proto::CommandReply> reply;  // Held until the map reaches its epoch.
  };

  void send_with_bodies(const proto::MonitorMessage& message, std::span<const Buffer> bodies) {
    const std::optional<uint32_t> route = tracker_.get_route();
    if (!route) return;
    tracker_.test_route();
    proto::Envelope envelope;
    *envelope.mutable_monitor() = message;
    if (message.has_boot_request()) envelope.mutable_monitor()->set_boot_token(boot_token_);
    if (message.has_node_report() && boot_request_) {
      proto::NodeReport& report = *envelope.mutable_monitor()->mutable_node_report();
      report.set_host(boot_request_->host());
      report.set_configured_weight(boot_request_->weight());
      *report.mutable_attributes() = boot_request_->attributes();
    }
    runtime_.send(make_monitor_endpoint(*route), Lane::kControl, envelope, bodies);
  }

  void on_leader_change() {
    for (auto& [id, command] : commands_) send_command(id, command);
    if (options_.on_leader_change) options_.on_leader_change();
  }

  void send_synced_epoch(Epoch epoch) {
    proto::MonitorMessage message;
    message.set_synced_epoch(to_number(epoch));
    send_to_leader(message);
  }

  void on_boot_challenge(const proto::BootChallenge& challenge) {
    if (!boot_request_ || boot_request_->nonce() != challenge.nonce() ||
        boot_token_ == challenge.token()) {
      return;
    }
    boot_token_ = challenge.token();
    proto::MonitorMessage message;
    *message.mutable_boot_request() = *boot_request_;
    send_to_leader(message);
  }

  void on_map_update(const Endpoint& sender, Epoch epoch, std::span<const Buffer> bodies) {
    if (epoch <= get_map().epoch) return;
    const Result<MapChange> change = store_.apply_update(bodies);
    if (change.status().code() == StatusCode::kConditionFailed) {
      PICKET_COVER("map_delta_after_gap");
      note_epoch(epoch, sender);
      return;
    }
    if (!change.ok()) {
      log(LogLevel::kWarning, "ignored map {}: {}", to_number(epoch), change.status().message());
      return;
    }
    if (missing_epoch_ <= get_map().epoch) runtime_.cancel_timer(std::exchange(fetch_timer_, {}));
    runtime_.set_cluster_id(get_map().cluster_id);
    register_node_addresses(runtime_, get_map(), *change);
    if (options_.on_map) options_.on_map(*change);
    complete_answered_commands();
  }

  void schedule_fetch(unsigned attempt) {
    const Duration timeout = get_map().epoch == Epoch{} ? kSnapshotTimeout : kDeltaTimeout;
    fetch_timer_ = runtime_.start_timer(timeout * (1U << attempt), [=, this] {
      fetch_timer_ = {};
      fetch_map(attempt);
    });
  }

  // Alternates between a server that is known to hold the map and a monitor. The leader announces a
  // map that the map source may not push. Any other is probably on its way, and if every reader
  // that waits for a large one asked the leader, the copies would delay its heartbeats.
  void fetch_map(unsigned attempt) {
    const Endpoint monitor =
        make_monitor_endpoint(tracker_.get_route().value_or(tracker_.get_map_source()));
    proto::Envelope envelope;
    envelope.mutable_monitor()->mutable_map_request()->set_known_epoch(to_number(get_map().epoch));
    envelope.mutable_monitor()->mutable_map_request()->set_feature_version(kFeatureVersion);
    const bool awaits_push =
        attempt == 1 && get_map().epoch != Epoch{} && announced_epoch_ <= get_map().epoch;
    if (!awaits_push) {
      runtime_.send(attempt % 2 == 0 ? fetch_source_.value_or(monitor) : monitor, Lane::kControl,
                    envelope, {});
    }
    if (attempt + 1 < kMaxFetchAttempts) {
      schedule_fetch(attempt + 1);
    } else {
      missing_epoch_ = {};
    }
  }

  void send_command(uint64_t id, Command& command) {
    if (command.message.command_request().request().has_declare_monitors_lost()) {
      send_to_all_monitors(command.message);
    } else if (!command.reply && tracker_.get_route()) {
      command.message.mutable_command_request()->set_known_epoch(to_number(get_map().epoch));
      if (command.message.command_request().request().has_list_access_keys()) {
        if (auto report = get_server_report()) {
          *command.message.mutable_command_request()->mutable_server() = *std::move(report);
        }
      }
      send_with_bodies(command.message, command.bodies);
      command.was_sent = true;
    }
    const Duration remaining = std::max(command.deadline - runtime_.get_time(), Duration{});
    runtime_.cancel_timer(command.timer);
    const Duration retry_interval =
        command.message.command_request().request().has_list_access_keys() ? kKeyQueryRetryInterval
                                                                           : kCommandRetryInterval;
    command.timer = runtime_.start_timer(std::min(remaining, retry_interval),
                                         [this, id] { on_command_timer(id); });
  }

  void on_command_timer(uint64_t id) {
    Command& command = commands_.at(id);
    if (runtime_.get_time() < command.deadline) {
      send_command(id, command);
    } else if (command.was_sent && !is_query(command.message.command_request().request())) {
      complete_command(id, Status(StatusCode::kOutcomeUnknown,
                                  "the monitor leader did not answer within the timeout; the "
                                  "command may still take effect"));
    } else {
      std::string problem = tracker_.get_problem();
      if (problem.empty()) {
        problem = "check that a majority of the monitors is running and reachable";
      }
      complete_command(id, Status(StatusCode::kUnavailable,
                                  "no monitor leader answered within the timeout; " + problem));
    }
  }

  void on_command_reply(const Endpoint& sender, const proto::CommandReply& reply) {
    const auto found = commands_.find(reply.command_id());
    if (found == commands_.end() || reply.status_code() > to_number(StatusCode::kIoError)) return;
    if (reply.has_fencing_token()) {
      proto::CommandRequest& request = *found->second.message.mutable_command_request();
      if (request.fencing_token() == reply.fencing_token()) return;
      if (found->second.is_cancelled && found->second.is_cancelled() &&
          !PICKET_WEAKENED("cancelled_command_takes_token")) {
        return complete_command(found->first, Status(StatusCode::kUnavailable,
                                                     "the command was cancelled by its caller"));
      }
      request.set_fencing_token(reply.fencing_token());
      if (!request.has_earlier_command_id()) {
        request.set_earlier_command_id(reply.earlier_command_id());
      }
      return send_command(found->first, found->second);
    }
    found->second.reply = reply;
    note_epoch(Epoch{reply.epoch()}, sender);
    complete_answered_commands();
  }

  void complete_answered_commands() {
    std::vector<uint64_t> ids;
    for (const auto& [id, command] : commands_) {
      if (command.reply && Epoch{command.reply->epoch()} <= get_map().epoch) ids.push_back(id);
    }
    for (const uint64_t id : ids) {
      proto::CommandReply reply = commands_.at(id).reply.value_or(proto::CommandReply());
      const auto code = static_cast<StatusCode>(reply.status_code());
      if (code == StatusCode::kOk) {
        complete_command(id, std::move(*reply.mutable_result()));
      } else {
        complete_command(id, Status(code, reply.result().message()));
      }
    }
  }

  void complete_command(uint64_t id, Result<proto::AdminResult> result) {
    const auto entry = commands_.extract(id);
    runtime_.cancel_timer(entry.mapped().timer);
    entry.mapped().done(std::move(result));
  }

  Runtime& runtime_;
  Options options_;
  MapStore store_;
  MonitorTracker tracker_;

  Epoch missing_epoch_{};
  Epoch announced_epoch_{};  // The latest that a monitor reported before its map had arrived.
  std::optional<Endpoint> fetch_source_;
  TimerId fetch_timer_{};

  std::optional<proto::BootRequest> boot_request_;
  uint64_t boot_token_ = 0;
  std::map<uint64_t, Command> commands_;
};

}  // namespace

std::unique_ptr<MonitorClient> MonitorClient::create(Runtime& runtime, Options options) {
  return std::make_unique<MonitorClientImpl>(runtime, std::move(options));
}

}  // namespace picket
