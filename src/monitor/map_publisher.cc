#include "monitor/map_publisher.h"

#include "base/test_hooks.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReaderLifetime = 15s;
// A node pings every monitor at least every 5 s.
constexpr Duration kNodePingLifetime = 6s;
constexpr uint32_t kForwardingFeatureVersion = 5;
// An update that a ping does not reflect after this long is sent again.
constexpr Duration kUpdateTimeout = 900ms;
// Further readers get answers to their pings, but nothing in between.
constexpr size_t kMaxReaderCount = size_t{1} << 16;
// With up to this many readers, the leader announces every map to all of them.
constexpr size_t kMaxBroadcastReaderCount = 256;

}  // namespace

void send_monitor_message(Runtime& runtime, const Endpoint& receiver,
                          proto::MonitorMessage message) {
  proto::Envelope envelope;
  *envelope.mutable_monitor() = std::move(message);
  runtime.send(receiver, Lane::kControl, envelope, {});
}

proto::MonitorMessage MapPublisher::make_notice() const {
  proto::MonitorMessage message;
  proto::MonitorNotice& notice = *message.mutable_notice();
  if (!log_.is_cluster_confirmed()) {
    notice.set_withholds_map(true);
    return message;
  }
  if (const auto leader = log_.get_leader()) notice.set_leader(*leader);
  notice.set_term(log_.get_term());
  notice.set_epoch(to_number(maps_.get_map().epoch));
  return message;
}

void MapPublisher::on_ping(const Endpoint& sender, const proto::MonitorPing& ping,
                           std::span<const Buffer> padding) {
  if (sender.role == Role::kNode && !ping.address().empty() &&
      ping.address().size() <= kMaxAddressBytes) {
    runtime_.set_address(sender, ping.address());
  }
  record_ping_time(sender);
  if (readers_.size() < kMaxReaderCount || readers_.contains(sender)) {
    Reader& reader = readers_[sender];
    const Epoch known_epoch{ping.known_epoch()};
    reader.ping_time = runtime_.get_time();
    reader.is_subscribed = ping.subscribe();
    reader.announced_epoch = maps_.get_map().epoch;
    reader.map_source = ping.has_map_source() ? std::optional(ping.map_source()) : std::nullopt;
    reader.feature_version = ping.feature_version();
    if (known_epoch > reader.sent_epoch || reader.ping_time - reader.send_time >= kUpdateTimeout) {
      reader.sent_epoch = known_epoch;
    }
    if (reader.is_subscribed) send_update(sender, reader.sent_epoch);
  }
  proto::MonitorMessage message = make_notice();
  message.mutable_notice()->set_problem(log_.explain_missing_leader());
  message.mutable_notice()->set_can_forward(find_forwarding_target().has_value());
  if (ping.has_wall_time_s()) {
    message.mutable_notice()->set_ping_wall_time_s(ping.wall_time_s());
    message.mutable_notice()->set_wall_time_s(runtime_.get_wall_time().time_since_epoch() / 1s);
  }
  for (const MonitorAddress& monitor : log_.get_monitors()) {
    proto::MonitorStatus& entry = *message.mutable_notice()->add_monitors();
    entry.set_id(monitor.id);
    entry.set_address(monitor.address);
  }
  proto::Envelope envelope;
  *envelope.mutable_monitor() = std::move(message);
  runtime_.send(sender, Lane::kControl, envelope, padding);
}

void MapPublisher::on_connection_lost(const Endpoint& peer) {
  if (peer.role == Role::kClient) {
    readers_.erase(peer);
  } else if (const auto found = readers_.find(peer); found != readers_.end()) {
    // Its next process starts without a map.
    found->second = {.ping_time = found->second.ping_time};
  }
}

void MapPublisher::send_update(const Endpoint& receiver, Epoch known_epoch) {
  if (known_epoch >= maps_.get_map().epoch || !log_.is_cluster_confirmed()) return;
  const auto found = readers_.find(receiver);
  maps_.send_update(runtime_, receiver, known_epoch,
                    found == readers_.end() ? 0 : found->second.feature_version);
  if (found != readers_.end()) {
    found->second.sent_epoch = maps_.get_map().epoch;
    found->second.send_time = runtime_.get_time();
  }
}

void MapPublisher::publish_map() {
  for (const auto& [endpoint, reader] : readers_) {
    if (reader.is_subscribed) send_update(endpoint, reader.sent_epoch);
  }
  announce_map();
}

void MapPublisher::announce_map() {
  if (!log_.is_leader()) return;
  const bool is_broadcast =
      readers_.size() <= kMaxBroadcastReaderCount || PICKET_WEAKENED("announce_map_to_all");
  for (const auto& [endpoint, reader] : readers_) {
    if (!reader.is_subscribed && reader.announced_epoch < maps_.get_map().epoch &&
        (is_broadcast || !has_live_source(reader))) {
      send_notice(endpoint);
    }
  }
}

// Silence counts only while another monitor is heard, so a delay of this one is not mistaken for
// it.
bool MapPublisher::has_live_source(const Reader& reader) const {
  if (!reader.map_source) return false;
  const auto found = raft_message_times_.find(*reader.map_source);
  return found != raft_message_times_.end() &&
         last_raft_message_time_ - found->second < settings_.heartbeat_interval * 3 / 2;
}

void MapPublisher::record_raft_message(uint32_t monitor) {
  last_raft_message_time_ = raft_message_times_[monitor] = runtime_.get_time();
}

void MapPublisher::announce_leader() {
  if (!log_.get_leader()) return;
  for (const auto& [endpoint, reader] : readers_) {
    if (reader.is_subscribed || log_.is_leader()) send_notice(endpoint);
  }
}

void MapPublisher::send_notice(const Endpoint& receiver) {
  if (const auto found = readers_.find(receiver); found != readers_.end()) {
    found->second.announced_epoch = maps_.get_map().epoch;
  }
  send_monitor_message(runtime_, receiver, make_notice());
}

void MapPublisher::record_ping_time(const Endpoint& sender) {
  if (sender.role == Role::kNode && sender.id < kMaxNodeCount) {
    node_ping_times_[sender.id] = runtime_.get_time();
  }
}

void MapPublisher::record_stop_notice(const Endpoint& node) {
  if (node.id < kMaxNodeCount) node_stop_times_[node.id] = runtime_.get_time();
}

uint32_t MapPublisher::count_connected_nodes() const {
  const TimePoint now = runtime_.get_time();
  return std::ranges::count_if(node_ping_times_, [now](const auto& entry) {
    return now - entry.second < kNodePingLifetime;
  });
}

// A stopping node repeats its notice until it exits.
bool MapPublisher::has_running_node() const {
  return std::ranges::any_of(node_ping_times_, [this](const auto& entry) {
    const auto stop = node_stop_times_.find(entry.first);
    return runtime_.get_time() - entry.second < kNodePingLifetime &&
           (stop == node_stop_times_.end() || entry.second - stop->second > 1s);
  });
}

std::optional<uint32_t> MapPublisher::find_forwarding_target() const {
  const std::optional<uint32_t> leader = log_.get_leader();
  const bool can_forward =
      leader && *leader != id_ && log_.is_cluster_confirmed() &&
      log_.get_condition(*leader).feature_version >= kForwardingFeatureVersion &&
      !PICKET_WEAKENED("no_forwarding_to_leader");
  return can_forward ? leader : std::nullopt;
}

void MapPublisher::expire_readers() {
  const TimePoint now = runtime_.get_time();
  std::erase_if(readers_, [now](const auto& entry) {
    return now - entry.second.ping_time > kReaderLifetime;
  });
}

}  // namespace picket
