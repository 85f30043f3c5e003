#include "node/node.h"

#include <fmt/format.h>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "monitor_client/command_kind.h"
#include "monitor_client/monitor_client.h"
#include "node/boot.h"
#include "node/booted_node.h"

namespace picket {
namespace {

constexpr Duration kBootRetryInterval = std::chrono::milliseconds(250);

// Gives each event to the boot, and once that has finished to the booted node.
class NodeProcess final : public Node {
 public:
  NodeProcess(Runtime& runtime, Store& store, std::span<char> marker, const NodeSettings& settings,
              NodeIdentity identity, std::function<void(const ClusterMap&)> on_map)
      : runtime_(runtime),
        store_(store),
        marker_(marker),
        settings_(settings),
        identity_(std::move(identity)),
        on_map_(std::move(on_map)),
        monitors_(
            MonitorClient::create(runtime, {Role::kNode, identity_.monitor_addresses,
                                            [this](const MapChange& change) { on_new_map(change); },
                                            [this] { on_leader_change(); },
                                            [this](std::function<void()> done) {
                                              if (is_serving())
                                                store_.sync_map_epoch(std::move(done));
                                            }})) {
    runtime_.set_handler(this);
    const auto is_committed = [this](GroupId group, Version version) {
      return booted_ && booted_->is_committed(group, version);
    };
    RecoveredState recovered = store_.start({.on_durable = [this] { on_durable(); },
                                             .on_missing_bodies_change =
                                                 [this](GroupId /*group*/) {
                                                   if (booted_) booted_->on_missing_bodies_change();
                                                 },
                                             .allows_reordering = true,
                                             .is_committed = is_committed});
    boot_ = std::make_unique<Boot>(runtime_, store_, *monitors_, marker_, identity_,
                                   std::move(recovered));
    repeat_boot_request();
  }

  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override {
    if (!envelope.hot_keys().empty() && sender.role == Role::kNode && is_serving()) {
      booted_->on_hot_keys(envelope);
    }
    if (envelope.has_monitor()) {
      on_monitor_message(sender, envelope.monitor(), bodies);
    } else if (!is_serving()) {
      return;
    } else if (envelope.has_client_request()) {
      booted_->on_client_request(sender, envelope.client_request(), bodies);
      // A client cannot supply a map, so this asks the monitors.
      note_epoch(envelope.client_request().map_epoch(), sender);
    } else if (envelope.has_probe_request() && sender.role == Role::kMonitor) {
      booted_->on_probe_request(envelope.probe_request());
    } else if (envelope.has_probe_request() && sender.role == Role::kNode) {
      booted_->on_link_test(NodeId{static_cast<uint32_t>(sender.id)}, envelope.probe_request());
    } else if (envelope.probe_request().tests_large_packets()) {
      booted_->test_large_packets();
    } else if (envelope.has_comparison() && sender.role == Role::kNode) {
      booted_->on_comparison(NodeId{static_cast<uint32_t>(sender.id)}, envelope.comparison());
    } else if (envelope.has_integrity_query() && sender.role == Role::kNode) {
      send_integrity_reply(sender, envelope.integrity_query().nonce());
    } else if (envelope.has_feed_request()) {
      booted_->get_feed().on_request(sender, envelope.feed_request());
      note_epoch(envelope.feed_request().map_epoch(), sender);
    } else if (envelope.has_forward_request()) {
      booted_->on_forward_request(sender, envelope.forward_request(), bodies);
    } else if ((envelope.has_client_reply() || envelope.has_forward_reply()) &&
               sender.role == Role::kNode) {
      booted_->on_node_reply(NodeId{static_cast<uint32_t>(sender.id)}, envelope, bodies);
    } else if (envelope.peer().has_detour() && sender.role == Role::kNode) {
      booted_->on_detour_message(NodeId{static_cast<uint32_t>(sender.id)}, envelope.peer(), bodies);
    } else if (envelope.has_peer() && sender.role == Role::kNode) {
      booted_->on_peer_message(NodeId{static_cast<uint32_t>(sender.id)}, envelope.peer(), bodies);
      note_epoch(envelope.peer().map_epoch(), sender);
    } else if (envelope.has_fragment_request() || envelope.has_fragment_reply() ||
               envelope.has_fragment_notice()) {
      booted_->on_fragment_message(sender, envelope, bodies);
      note_epoch(
          std::max(envelope.fragment_request().map_epoch(), envelope.fragment_reply().map_epoch()),
          sender);
    }
  }

  void on_connection_lost(const Endpoint& peer, bool refused) override {
    monitors_->on_connection_lost(peer, refused);
    if (is_serving() && peer.role == Role::kClient) booted_->get_feed().on_connection_lost(peer);
    if (!is_serving() || peer.role != Role::kNode) return;
    const NodeId node{static_cast<uint32_t>(peer.id)};
    booted_->on_connection_lost(node);
    if (refused) booted_->on_connection_refused(node);
  }

  void shut_down() override {
    if (booted_) {
      booted_->shut_down();
    } else {
      runtime_.stop("");
    }
  }

  void acquire_budget(uint64_t size_bytes, std::function<void()> start) override {
    booted_->get_budget().acquire(size_bytes, std::move(start));
  }
  void run_query(const proto::AdminRequest& request, Duration timeout,
                 std::function<void(Result<proto::AdminResult>)> done) override {
    monitors_->run_command(request, timeout, std::move(done));
  }

  [[nodiscard]] bool is_booted() const override { return booted_ != nullptr; }
  [[nodiscard]] const ClusterMap& get_map() const override { return monitors_->get_map(); }

  [[nodiscard]] std::vector<ReplicaStatus> get_replica_statuses() const override {
    return booted_ ? booted_->get_replica_statuses() : std::vector<ReplicaStatus>();
  }

  void collect_metrics(MetricSink& sink) const override {
    if (booted_) booted_->collect_metrics(sink);
    store_.collect_metrics(sink);
  }

 private:
  [[nodiscard]] bool is_serving() const { return booted_ && !booted_->has_stopped(); }

  void send_integrity_reply(const Endpoint& receiver, uint64_t nonce) {
    proto::Envelope envelope;
    proto::IntegrityReply& reply = *envelope.mutable_integrity_reply();
    reply.set_nonce(nonce);
    reply.set_incarnation(incarnation_);
    for (const ReplicaStatus& status : get_replica_statuses()) {
      if (status.rolled_back || status.has_failed_check) continue;
      proto::ReplicaPosition& position = *reply.add_replicas();
      position.set_group(to_number(status.group));
      set_version(position, status.last_version);
      position.set_missing_body_count(store_.get_missing_body_count(status.group) +
                                      (store_.is_missing_body_count_exact(status.group) ? 0 : 1));
    }
    runtime_.send(receiver, Lane::kControl, envelope, {});
  }

  void note_epoch(uint64_t epoch, const Endpoint& source) {
    if (Epoch{epoch} > get_map().epoch) monitors_->note_epoch(Epoch{epoch}, source);
  }

  void on_monitor_message(const Endpoint& sender, const proto::MonitorMessage& message,
                          std::span<const Buffer> bodies) {
    if (message.has_stop_record_reply()) {
      if (booted_ && booted_->has_stopped()) runtime_.stop("");
    } else if (message.has_replica_release()) {
      if (is_serving() && sender.role == Role::kMonitor) {
        booted_->on_replica_release(message.replica_release());
      }
    } else if (message.has_fragment_release()) {
      if (is_serving() && sender.role == Role::kMonitor) {
        booted_->on_fragment_release(message.fragment_release());
      }
    } else if (message.has_map_update() && booted_ && booted_->has_stopped() &&
               !PICKET_WEAKENED("apply_map_after_stop")) {
      // The groups share the map but get no on_map(), and their timers still run. A primary would
      // append entries with the versions of a later interval.
      return;
    } else if (!message.has_boot_reply()) {
      monitors_->on_message(sender, message, bodies);
    } else if (boot_ && sender.role == Role::kMonitor) {
      boot_->on_reply(sender, message.boot_reply());
      advance_boot();
    }
  }

  void on_new_map(const MapChange& change) {
    if (on_map_) on_map_(get_map());
    if (is_serving()) booted_->on_map(change);
    if (boot_) advance_boot();
  }

  void on_leader_change() {
    if (is_serving()) booted_->on_leader_change();
    if (boot_) boot_->send_request();
  }

  void on_durable() {
    if (is_serving()) booted_->on_durable();
    if (boot_) advance_boot();
  }

  void repeat_boot_request() {
    if (!boot_) return;
    boot_->send_request();
    runtime_.start_timer(kBootRetryInterval, [this] { repeat_boot_request(); });
  }

  void advance_boot() {
    std::optional<BootResult> result = boot_->advance();
    if (!result) return;
    // Only the monitors of an unsupported release grant such a boot.
    if (const uint32_t version = monitors_->get_map().feature_version;
        version < kMinFeatureVersion) {
      return runtime_.stop(
          fmt::format("the cluster has feature version {}, and this build needs {}: {}", version,
                      kMinFeatureVersion, kUpgradeInstructions));
    }
    boot_.reset();
    incarnation_ = result->boot.incarnation;
    booted_ = std::make_unique<BootedNode>(runtime_, store_, *monitors_, marker_, settings_,
                                           std::move(*result));
  }

  Runtime& runtime_;
  Store& store_;
  HostMarker marker_;
  const NodeSettings& settings_;
  NodeIdentity identity_;
  std::function<void(const ClusterMap&)> on_map_;
  std::unique_ptr<MonitorClient> monitors_;
  std::unique_ptr<Boot> boot_;
  std::unique_ptr<BootedNode> booted_;
  uint32_t incarnation_ = 0;
};

}  // namespace

std::unique_ptr<Node> Node::start(Runtime& runtime, Store& store, std::span<char> marker,
                                  const NodeSettings& settings, NodeIdentity identity,
                                  std::function<void(const ClusterMap&)> on_map) {
  return std::make_unique<NodeProcess>(runtime, store, marker, settings, std::move(identity),
                                       std::move(on_map));
}

}  // namespace picket
