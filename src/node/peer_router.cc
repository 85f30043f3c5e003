#include "node/peer_router.h"

namespace picket {
namespace {

constexpr Duration kMaxHoldTime = std::chrono::seconds(1);
constexpr size_t kMaxHeldBytes = size_t{32} << 20;

}  // namespace

void PeerRouter::on_message(NodeId sender, const proto::PeerMessage& message,
                            std::span<const Buffer> bodies) {
  const Origin origin{sender, BootId{message.boot_id()}, Epoch{message.map_epoch()},
                      context_.runtime.get_time()};
  if (to_number(sender) >= context_.map.nodes.size() || sender == context_.self.node) return;
  context_.echoes.on_message(sender, message, origin.arrival_time);
  if (!message.has_detour()) {
    watcher_.on_message(sender, message, origin.arrival_time);
    detours_.on_direct_message(sender, message);
  }
  const bool needs_echo = context_.echoes.take_deferred_echo(sender, origin.arrival_time);
  if (needs_echo || message.reply_requested()) context_.peers.send_stamp(sender, needs_echo);
  groups_.on_echo();
  if (BootId{message.receiver_boot_id()} != context_.boot_id) return;
  inbox_.on_batch(sender, message, bodies);
  const auto route_message = [this, origin](const proto::GroupMessage& item,
                                            std::span<const Buffer> item_bodies) {
    if (!deliver_message(origin, item, item_bodies)) hold_message(origin, item, item_bodies);
  };
  for (const proto::GroupMessage& item : message.messages()) {
    if (item.body_count() > bodies.size()) return;
    const std::span<const Buffer> item_bodies = bodies.first(item.body_count());
    bodies = bodies.subspan(item.body_count());
    if (inbox_.needs_staged_body(sender, item)) {
      inbox_.add_message(sender, origin.boot_id, item, item_bodies, route_message);
    } else {
      route_message(item, item_bodies);
    }
  }
}

void PeerRouter::on_detour_message(NodeId sender, const proto::PeerMessage& message,
                                   std::span<const Buffer> bodies) {
  if (const std::optional<NodeId> origin = detours_.accept_message(sender, message, bodies)) {
    on_message(*origin, message, bodies);
  }
}

bool PeerRouter::deliver_message(const Origin& origin, const proto::GroupMessage& message,
                                 std::span<const Buffer> bodies) {
  const ClusterMap& map = context_.map;
  const bool has_sender_map = origin.map_epoch <= map.epoch;
  const NodeRecord& node = map.get_node(origin.node);
  if (node.boot_id != origin.boot_id || !map.is_live(GroupId{message.group()})) {
    return has_sender_map;
  }
  const GroupId id{message.group()};
  if (groups_.get_splitter().has_ancestor(id) && groups_.find_group(id) == nullptr) return false;
  if (message.has_body_request()) {
    recovery_.on_request(origin.node, id, message.body_request());
    return true;
  }
  if (message.has_body_reply()) {
    recovery_.on_reply(origin.node, message.body_reply(), bodies);
    return true;
  }
  const Epoch interval_epoch = map.get_group(id).interval_epoch;
  if (Epoch{message.interval_epoch()} > interval_epoch) return has_sender_map;
  Group* group = groups_.find_group(id);
  if (group == nullptr || (group->get_primary() == nullptr && group->get_backup() == nullptr)) {
    if (Epoch{message.interval_epoch()} == interval_epoch) return has_sender_map;
    groups_.reject_message(origin.node, message);
    return true;
  }
  group->on_message({origin.node, node.incarnation}, message, bodies);
  return true;
}

void PeerRouter::hold_message(const Origin& origin, const proto::GroupMessage& message,
                              std::span<const Buffer> bodies) {
  size_t size_bytes = sizeof(HeldMessage) + message.ByteSizeLong();
  for (const Buffer& body : bodies) size_bytes += body.size();
  if (held_bytes_ + size_bytes > kMaxHeldBytes) return;
  PICKET_COVER("message_waits_for_map");
  held_bytes_ += size_bytes;
  held_.push_back({origin, message, {bodies.begin(), bodies.end()}, size_bytes});
}

void PeerRouter::retry_messages() {
  detours_.update_routes();
  if (held_.empty()) return;
  const TimePoint now = context_.runtime.get_time();
  for (HeldMessage& held : std::exchange(held_, {})) {
    if (deliver_message(held.origin, held.message, held.bodies) ||
        now - held.origin.arrival_time > kMaxHoldTime) {
      held_bytes_ -= held.size_bytes;
    } else {
      held_.push_back(std::move(held));
    }
  }
}

}  // namespace picket
