#include "node/peer_outbox.h"

#include <algorithm>

#include "base/numbers.h"

namespace picket {
namespace {

constexpr size_t kArenaBlockBytes = size_t{64} << 10;
// A batch is sent before a message takes it past one of these.
constexpr size_t kBatchBytes = size_t{1} << 20;
constexpr size_t kBatchBodyCount = 256;
constexpr size_t kMessageOverheadBytes = 64;

}  // namespace

PeerOutbox::PeerOutbox(Runtime& runtime, const GroupSettings& settings, Store& store,
                       const ClusterMap& map, EchoTable& echoes, DelayTracker& delays,
                       HotKeyTable& hot_keys)
    : runtime_(runtime),
      store_(store),
      map_(map),
      echoes_(echoes),
      delays_(delays),
      hot_keys_(hot_keys),
      arena_block_(kArenaBlockBytes),
      arena_(arena_block_.data(), arena_block_.size()),
      stager_(runtime, settings, map, store, std::bind_front(&PeerOutbox::send_staged_body, this)) {
}

proto::GroupMessage& PeerOutbox::add_message(NodeId receiver, Delivery delivery, GroupId group,
                                             Epoch interval_epoch, std::span<const Buffer> bodies,
                                             size_t size_bytes) {
  Peer& peer = get_peer(receiver);
  std::vector<uint64_t> staged_body_ids;
  std::vector<Buffer> inline_bodies;
  const auto is_bulk_body = [this](const Buffer& body) {
    return stager_.is_bulk_size(body.size());
  };
  if (delivery == Delivery::kData && std::ranges::any_of(bodies, is_bulk_body)) {
    for (const Buffer& body : bodies) {
      staged_body_ids.push_back(is_bulk_body(body) ? stager_.take_body_id(receiver, body) : 0);
      if (staged_body_ids.back() == 0) inline_bodies.push_back(body);
    }
    bodies = inline_bodies;
  }
  proto::Envelope* envelope = &peer.heartbeat;
  if (delivery != Delivery::kWithHeartbeat) {
    const Lane lane{to_number(delivery)};
    size_bytes += kMessageOverheadBytes;
    for (const Buffer& body : bodies) size_bytes += body.size();
    const Batch& previous = peer.batches[to_number(lane)];
    if (previous.size_bytes + size_bytes > kBatchBytes ||
        previous.bodies.size() + bodies.size() > kBatchBodyCount) {
      send_batch(peer, lane);
    }
    Batch& batch = open_batch(peer, lane);
    batch.bodies.insert(batch.bodies.end(), bodies.begin(), bodies.end());
    batch.size_bytes += size_bytes;
    envelope = batch.envelope;
  }
  proto::GroupMessage& message = *envelope->mutable_peer()->add_messages();
  message.set_group(to_number(group));
  message.set_interval_epoch(to_number(interval_epoch));
  message.set_body_count(bodies.size());
  for (const uint64_t body_id : staged_body_ids) message.add_staged_body_ids(body_id);
  return message;
}

void PeerOutbox::send_heartbeat(NodeId receiver, Duration max_gap, Duration interval) {
  Peer& peer = get_peer(receiver);
  const TimePoint now = runtime_.get_time();
  if (peer.send_time > now - max_gap && peer.heartbeat_time > now - max_gap - interval) return;
  peer.send_time = peer.heartbeat_time = now;
  send_envelope(peer, Lane::kControl, peer.heartbeat, {});
  peer.heartbeat.mutable_peer()->Clear();
}

void PeerOutbox::send_stamp(NodeId receiver, bool reply_requested) {
  proto::Envelope& envelope = *open_batch(get_peer(receiver), Lane::kControl).envelope;
  if (reply_requested) envelope.mutable_peer()->set_reply_requested(true);
}

void PeerOutbox::acknowledge_body(NodeId receiver, BootId receiver_boot_id, uint64_t body_id,
                                  uint64_t unstored_body_id) {
  Peer& peer = get_peer(receiver);
  if (peer.boot_id != receiver_boot_id) return;
  proto::PeerMessage& message = *open_batch(peer, Lane::kData).envelope->mutable_peer();
  message.set_received_body_id(body_id);
  message.set_unstored_body_id(unstored_body_id);
}

void PeerOutbox::send_staged_body(NodeId receiver, uint64_t body_id, const Buffer& body,
                                  bool is_new) {
  proto::Envelope envelope;
  envelope.mutable_peer()->set_staged_body_id(body_id);
  envelope.mutable_peer()->set_is_new_body(is_new);
  delays_.on_body_sent(receiver, body_id, body.size(), runtime_.get_time());
  send_envelope(get_peer(receiver), Lane::kBulk, envelope, {&body, 1});
}

// A message for one process must never reach its successor: a catch_up_sequence that was chosen
// for the old process would verify the new one too early (S14).
PeerOutbox::Peer& PeerOutbox::get_peer(NodeId node) {
  Peer& peer = peers_[node];
  const BootId boot_id = map_.get_node(node).boot_id;
  if (peer.boot_id != boot_id) peer = {.node = node, .boot_id = boot_id};
  return peer;
}

PeerOutbox::Batch& PeerOutbox::open_batch(Peer& peer, Lane lane) {
  Batch& batch = peer.batches[to_number(lane)];
  if (batch.envelope != nullptr) return batch;
  batch.envelope = google::protobuf::Arena::CreateMessage<proto::Envelope>(&arena_);
  if (open_batches_.empty()) runtime_.defer([this] { flush_batches(); });
  open_batches_.emplace_back(&peer, lane);
  return batch;
}

void PeerOutbox::send_batch(Peer& peer, Lane lane) {
  Batch& batch = peer.batches[to_number(lane)];
  if (batch.envelope == nullptr) return;
  if (lane != Lane::kBackground) {
    has_activity_ = true;
    peer.send_time = runtime_.get_time();
    batch.envelope->mutable_peer()->mutable_messages()->MergeFrom(peer.heartbeat.peer().messages());
    peer.heartbeat.mutable_peer()->Clear();
  }
  send_envelope(peer, lane, *batch.envelope, batch.bodies);
  batch.envelope = nullptr;
  batch.bodies.clear();
  batch.size_bytes = 0;
}

void PeerOutbox::send_envelope(const Peer& peer, Lane lane, proto::Envelope& envelope,
                               std::span<const Buffer> bodies) {
  proto::PeerMessage& message = *envelope.mutable_peer();
  const TimePoint now = runtime_.get_time();
  const auto wall_time = runtime_.get_wall_time();
  echoes_.detect_clock_step(now, wall_time);
  echoes_.fill_header(peer.node, now, message);
  hot_keys_.attach_hints(envelope, now);
  message.set_receiver_boot_id(to_number(peer.boot_id));
  message.set_wall_time_s(
      std::chrono::ceil<std::chrono::seconds>(wall_time).time_since_epoch().count());
  message.set_available_bytes(store_.get_available_bytes());
  message.set_reserved_bytes(
      subtract_saturating(message.available_bytes(), store_.get_headroom_bytes()));
  message.set_space_level(store_.get_space_level());
  message.set_has_hung_disk(has_hung_disk_);
  const auto forwarder = forwarders_.find(peer.node);
  // The control lane also shows when the link works again.
  if (forwarder == forwarders_.end() || lane == Lane::kControl) {
    runtime_.send(make_endpoint(peer.node), lane, envelope, bodies);
  }
  if (forwarder == forwarders_.end()) return;
  message.mutable_detour()->set_sender(to_number(self_));
  message.mutable_detour()->set_receiver(to_number(peer.node));
  message.mutable_detour()->set_lane(to_number(lane));
  runtime_.send(make_endpoint(forwarder->second), lane, envelope, bodies);
}

void PeerOutbox::flush_batches() {
  for (const auto& [peer, lane] : open_batches_) send_batch(*peer, lane);
  open_batches_.clear();
  arena_.Reset();
}

}  // namespace picket
