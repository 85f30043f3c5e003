#include "node/peer_watcher.h"

#include <algorithm>

#include "base/numbers.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// The timeout is split into this many timers, so that a stall of this process ends at most one.
constexpr int kChecksPerProbeTimeout = 3;
// While this node's own queue is long, every peer is late. Both timeouts then grow by this many
// times that delay.
constexpr int kQueueDelayFactor = 3;
// Up to a tenth of all reads are hedged, so it takes two within this time to cause a probe. Under
// light traffic a second one may be far off, so once in this time a single one suffices.
constexpr Duration kHedgeWindow = 100ms;
// A busy node's reads are hedged all the time, and it must not be probed all the time. The gap
// between one peer's probes grows with the number of peers, so that all of them send 40 a second.
constexpr Duration kProbeGapPerPeer = 25ms;
constexpr Duration kMinProbeGap = 200ms;
constexpr Duration kMaxProbeGap = 1s;
// A timer that is late by this fraction of the heartbeat interval causes no extra heartbeat.
constexpr int kTimerJitterDivisor = 40;
// Two copies exceed the burst of a link that is policed to 10 Mbit/s. The wait counts from
// kTestAllowance later, so that a link of 50 Mbit/s passes.
constexpr size_t kTestBodyBytes = size_t{1} << 20;
constexpr Duration kTestAllowance = 300ms;
// Two of the smallest large bodies pass a link of 1 Mbit/s within the allowance.
constexpr Duration kPacketTestAllowance = 1s;
constexpr Duration kMinPacketTestInterval = 5s;
// Release 0.4.0 expects a message in every heartbeat interval.
constexpr uint32_t kLongHeartbeatGapFeatureVersion = 5;
// The control lane's connection stays in use although other lanes' messages replace heartbeats.
constexpr Duration kMaxControlLaneIdleTime = 5s;
// One peer may have a faulty link itself.
constexpr size_t kTestPeerCount = 2;

}  // namespace

PeerWatcher::PeerWatcher(Runtime& runtime, const NodeSettings& settings, const ClusterMap& map,
                         PeerOutbox& outbox, DelayTracker& delays,
                         std::function<void()> send_report)
    : runtime_(runtime),
      timings_(settings.timings),
      map_(map),
      outbox_(outbox),
      delays_(delays),
      send_report_(std::move(send_report)) {
  delays_.set_change_callback([this] {
    if (delays_.needs_report()) schedule_report();
    schedule_body_probes();
  });
}

PeerWatcher::Peer* PeerWatcher::find_peer(NodeId node) {
  const auto found = peers_.find(node);
  return found == peers_.end() ? nullptr : &found->second;
}

void PeerWatcher::set_peers(const std::set<NodeId>& nodes) {
  for (auto& [node, peer] : peers_) {
    if (nodes.contains(node) && peer.boot_id == map_.get_node(node).boot_id) continue;
    end_probe(peer);
    set_flag(peer.is_suspect, false);
  }
  const auto is_removed = [&](const auto& item) { return !nodes.contains(item.first); };
  peers_.erase(std::remove_if(peers_.begin(), peers_.end(), is_removed), peers_.end());
  for (const NodeId node : nodes) {
    Peer& peer = peers_[node];
    const BootId boot_id = map_.get_node(node).boot_id;
    if (peer.boot_id != boot_id) peer = {boot_id, runtime_.get_time(), peer.was_ever_heard};
  }
}

std::vector<NodeId> PeerWatcher::list_responsive_peers() const {
  const TimePoint oldest_time =
      runtime_.get_time() - timings_.heartbeat_interval - get_heartbeat_gap();
  std::vector<NodeId> nodes;
  nodes.reserve(peers_.size());
  for (const auto& [node, peer] : peers_) {
    if (!peer.is_suspect && peer.heard_time >= oldest_time && map_.get_node(node).up) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

uint64_t PeerWatcher::get_available_bytes(NodeId node) const {
  const auto found = peers_.find(node);
  return found == peers_.end() ? UINT64_MAX : found->second.available_bytes;
}

uint64_t PeerWatcher::get_headroom_bytes(NodeId node) const {
  const auto found = peers_.find(node);
  return found == peers_.end() ? UINT64_MAX : found->second.headroom_bytes;
}

proto::SpaceLevel PeerWatcher::get_space_level(NodeId node) const {
  const auto found = peers_.find(node);
  return found == peers_.end() ? proto::SPACE_NORMAL : found->second.space_level;
}

bool PeerWatcher::is_suspect(NodeId node) const {
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.is_suspect;
}

void PeerWatcher::on_message(NodeId sender, const proto::PeerMessage& message, TimePoint now) {
  if (delays_.needs_report()) schedule_report();
  Peer* peer = find_peer(sender);
  if (peer == nullptr) return;
  end_probe(*peer);
  if (BootId{message.boot_id()} != peer->boot_id) return;
  peer->heard_time = now;
  peer->was_ever_heard = true;
  peer->available_bytes = message.available_bytes();
  peer->headroom_bytes = subtract_saturating(message.available_bytes(), message.reserved_bytes());
  peer->space_level = message.space_level();
  peer->has_hung_disk = message.has_hung_disk();
  set_flag(peer->is_suspect, false);
}

void PeerWatcher::on_reply(NodeId sender) {
  delays_.on_reply(sender, runtime_.get_time());
  if (Peer* peer = find_peer(sender)) end_probe(*peer);
}

void PeerWatcher::on_connection_refused(NodeId node) {
  if (Peer* peer = find_peer(node)) set_flag(peer->is_suspect, true);
}

void PeerWatcher::on_hedged_read(NodeId primary) {
  Peer* peer = find_peer(primary);
  if (peer == nullptr) return;
  const TimePoint now = runtime_.get_time();
  const std::optional<TimePoint> previous_time = std::exchange(peer->hedge_time, now);
  const bool is_repeat = previous_time && now - *previous_time <= kHedgeWindow;
  if (now < peer->next_probe_time || (!is_repeat && now < next_single_probe_time_)) return;
  if (!is_repeat) next_single_probe_time_ = now + kHedgeWindow;
  peer->next_probe_time =
      now + std::clamp<Duration>(kProbeGapPerPeer * std::ssize(peers_), kMinProbeGap, kMaxProbeGap);
  send_probe(primary);
}

void PeerWatcher::on_probe_request(const proto::ProbeRequest& request) {
  for (const uint32_t node : request.nodes()) send_probe(NodeId{node});
  if (request.tests_bandwidth()) test_link(kTestBodyBytes, kTestAllowance);
}

void PeerWatcher::test_large_packets() {
  if (runtime_.get_time() < next_packet_test_time_) return;
  next_packet_test_time_ = runtime_.get_time() + kMinPacketTestInterval;
  test_link(kMinBulkBodyBytes, kPacketTestAllowance);
}

void PeerWatcher::on_link_test(NodeId sender, const proto::ProbeRequest& message) {
  if (message.requests_test_body() && is_peer(sender)) {
    send_test_body({sender}, kMinBulkBodyBytes, kPacketTestAllowance);
  }
}

// The leader needs late links to two racks, if there are as many.
void PeerWatcher::test_link(size_t size_bytes, Duration allowance) {
  std::vector<NodeId> peers = list_responsive_peers();
  if (peers.size() < kTestPeerCount) return;
  std::swap(peers[0], peers[runtime_.get_random() % peers.size()]);
  const auto other = std::ranges::find_if(
      peers, [&](NodeId node) { return map_.get_node(node).rack != map_.get_node(peers[0]).rack; });
  if (other != peers.end()) peers[1] = *other;
  peers.resize(kTestPeerCount);
  PICKET_COVER("bandwidth_tested");
  send_test_body(peers, size_bytes, allowance);
  proto::Envelope request;
  request.mutable_probe_request()->set_requests_test_body(true);
  for (const NodeId node : peers) runtime_.send(make_endpoint(node), Lane::kData, request, {});
}

// No message names the body, so its receivers acknowledge it and then discard it.
void PeerWatcher::send_test_body(const std::vector<NodeId>& receivers, size_t size_bytes,
                                 Duration allowance) {
  const Buffer body = Buffer::from_string(std::string(size_bytes, '\0'));
  outbox_.get_stager().stage_body(body, runtime_.get_random(), receivers, [](const Buffer&) {});
  for (const NodeId node : receivers) delays_.excuse_body(node, allowance);
}

void PeerWatcher::send_probe(NodeId node) {
  if (!start_probe_timeout(node)) return;
  ++probe_count_;
  send_empty_request(node);
}

void PeerWatcher::send_empty_request(NodeId node) {
  proto::Envelope envelope;
  envelope.mutable_client_request();
  runtime_.send(make_endpoint(node), Lane::kData, envelope, {});
}

bool PeerWatcher::start_probe_timeout(NodeId node) {
  Peer* peer = find_peer(node);
  if (peer == nullptr || !peer->was_ever_heard || peer->probe_time || !map_.get_node(node).up) {
    return false;
  }
  peer->probe_time = runtime_.get_time();
  schedule_probe_check(node, 1);
  return true;
}

// end_probe() cancels the timer before the peer is removed.
void PeerWatcher::schedule_probe_check(NodeId node, int check_count) {
  const Duration interval = timings_.probe_timeout / kChecksPerProbeTimeout;
  peers_.at(node).probe_timer = runtime_.start_timer(interval, [=, this] {
    // A peer that is much further away than the nearest one has a faulty link.
    const Duration distance = std::min(delays_.get_base_round_trip(node),
                                       delays_.get_min_round_trip() + timings_.slow_link_floor);
    const Duration extension = PICKET_WEAKENED("fixed_probe_timeout")
                                   ? 0s
                                   : distance + kQueueDelayFactor * delays_.get_queue_delay();
    if (check_count < kChecksPerProbeTimeout + extension / interval) {
      return schedule_probe_check(node, check_count + 1);
    }
    PICKET_COVER("peer_stalled");
    set_flag(peers_.at(node).is_stalled, true);
  });
}

void PeerWatcher::end_probe(Peer& peer) {
  peer.hedge_time.reset();
  if (!std::exchange(peer.probe_time, std::nullopt)) return;
  runtime_.cancel_timer(peer.probe_timer);
  set_flag(peer.is_stalled, false);
}

Duration PeerWatcher::get_heartbeat_gap() const {
  return timings_.heartbeat_interval *
         (map_.feature_version < kLongHeartbeatGapFeatureVersion ? 1 : 2);
}

void PeerWatcher::send_heartbeats(Duration period) {
  const TimePoint now = runtime_.get_time();
  const Duration interval = timings_.heartbeat_interval;
  const Duration gap = get_heartbeat_gap();
  const Duration max_gap = gap - period + interval / kTimerJitterDivisor;
  for (auto& [node, peer] : peers_) {
    if (gap == interval) {
      outbox_.send_heartbeat(node, max_gap, interval);
    } else if (now - peer.heard_time <= gap + interval / kTimerJitterDivisor) {
      outbox_.send_heartbeat(node, max_gap, kMaxControlLaneIdleTime);
    } else if (now - peer.echo_request_time >= max_gap - interval) {
      // Its messages may wait on the data lane. The echo uses the control lane.
      peer.echo_request_time = now;
      outbox_.send_stamp(node, /*reply_requested=*/true);
    }
  }
}

void PeerWatcher::schedule_body_probes() {
  if (std::exchange(has_body_timer_, true)) return;
  runtime_.start_timer(DelayTracker::kBodyProbeInterval, [this] {
    has_body_timer_ = false;
    for (const NodeId node : delays_.list_silent_receivers(runtime_.get_time())) {
      if (!is_suspect(node)) send_empty_request(node);
    }
    if (delays_.needs_report()) schedule_report();
    if (delays_.has_unacknowledged_bodies()) schedule_body_probes();
  });
}

void PeerWatcher::check_timeouts(Duration tick_delay) {
  const TimePoint now = runtime_.get_time();
  const bool has_stalled = tick_delay > timings_.heartbeat_interval;
  if (has_stalled) PICKET_COVER("node_loop_stalled");
  const Duration timeout =
      timings_.get_peer_timeout() +
      std::min(kQueueDelayFactor * delays_.get_queue_delay(), timings_.get_peer_timeout());
  for (auto& [node, peer] : peers_) {
    if (has_stalled) peer.heard_time = now;
    // The timeout starts one heartbeat interval before the peer owed a message: its heartbeat, or
    // the answer to a probe.
    const TimePoint due_time = std::clamp(peer.probe_time.value_or(TimePoint::max()),
                                          peer.heard_time + timings_.heartbeat_interval,
                                          peer.heard_time + get_heartbeat_gap());
    if (now - due_time + timings_.heartbeat_interval >
        (peer.was_ever_heard ? timeout : std::max(timeout, timings_.first_contact_timeout))) {
      set_flag(peer.is_suspect, true);
    }
  }
  if (delays_.needs_report()) schedule_report();
}

void PeerWatcher::set_flag(bool& flag, bool value) {
  if (std::exchange(flag, value) != value) schedule_report();
}

void PeerWatcher::schedule_report() {
  if (std::exchange(is_report_due_, true)) return;
  runtime_.defer([this] {
    if (is_report_due_) send_report_();
  });
}

void PeerWatcher::fill_report(proto::NodeReport& report) {
  is_report_due_ = false;
  delays_.fill_report(report, runtime_.get_time());
  report.set_peer_count(peers_.size());
  for (const auto& [node, peer] : peers_) {
    proto::Suspect entry;
    entry.set_node(to_number(node));
    entry.set_boot_id(to_number(peer.boot_id));
    entry.set_was_heard(peer.was_ever_heard);
    if (peer.is_suspect) *report.add_suspects() = entry;
    if (peer.is_stalled) *report.add_stalled_peers() = entry;
    if (peer.has_hung_disk && !peer.is_suspect) *report.add_hung_peers() = entry;
  }
}

}  // namespace picket
