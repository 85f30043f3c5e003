#include "monitor/message_forwarder.h"

#include "base/test_hooks.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

// Raft's heartbeats are on Lane::kControl, and must not wait for the pages of a backup.
constexpr Lane kForwardingLane = Lane::kData;
// A caller that waits for a reply repeats its command within 4 s.
constexpr Duration kRouteLifetime = std::chrono::seconds(30);
constexpr size_t kMaxClientCount = size_t{1} << 16;

Endpoint decode_endpoint(const proto::ForwardedCaller& caller) {
  if (caller.is_node()) return {Role::kNode, caller.id()};
  return {Role::kClient, caller.id(), caller.is_admin(), caller.is_gateway()};
}

}  // namespace

proto::Envelope MessageForwarder::make_request(const Endpoint& caller) const {
  proto::Envelope envelope;
  proto::ForwardedMessage& request = *envelope.mutable_monitor()->mutable_forwarded_request();
  request.set_cluster_id(maps_.get_map().cluster_id);
  proto::ForwardedCaller& identity = *request.mutable_caller();
  identity.set_follower_token(process_token_);
  identity.set_is_node(caller.role == Role::kNode);
  identity.set_id(caller.id);
  identity.set_is_admin(caller.is_admin);
  identity.set_is_gateway(caller.is_gateway);
  if (caller.role == Role::kClient) request.set_source_address(runtime_.get_source_address(caller));
  return envelope;
}

void MessageForwarder::forward_message(uint32_t leader, const Endpoint& caller,
                                       const proto::MonitorMessage& message,
                                       std::span<const Buffer> bodies) {
  proto::Envelope envelope = make_request(caller);
  *envelope.mutable_monitor()->mutable_forwarded_request()->mutable_message() = message;
  runtime_.send(make_monitor_endpoint(leader), kForwardingLane, envelope, bodies);
  ++forwarded_count_;
}

void MessageForwarder::forward_refusal(uint32_t leader, const Endpoint& node) {
  proto::Envelope envelope = make_request(node);
  envelope.mutable_monitor()->mutable_forwarded_request()->set_is_refusing(true);
  runtime_.send(make_monitor_endpoint(leader), kForwardingLane, envelope, {});
}

void MessageForwarder::deliver_reply(const proto::ForwardedMessage& reply,
                                     std::span<const Buffer> bodies) {
  // An earlier process of this monitor may have given the same id to another client.
  if (reply.caller().follower_token() != process_token_ &&
      !PICKET_WEAKENED("forward_reply_of_earlier_process")) {
    return;
  }
  proto::Envelope envelope;
  if (!envelope.ParseFromString(reply.envelope())) return;
  runtime_.send(decode_endpoint(reply.caller()), Lane::kControl, envelope, bodies);
}

std::optional<Endpoint> MessageForwarder::admit_caller(uint32_t follower,
                                                       const proto::ForwardedMessage& request) {
  // The transport of a follower without this cluster's id lets the callers of any cluster in.
  if (request.cluster_id() != maps_.get_map().cluster_id) return std::nullopt;
  const Endpoint caller = decode_endpoint(request.caller());
  if (caller.role == Role::kNode) {
    return caller.id < kMaxNodeCount ? std::optional(caller) : std::nullopt;
  }
  const std::pair key(request.caller().follower_token(), caller);
  if (!client_endpoints_.contains(key)) {
    if (client_endpoints_.size() >= kMaxClientCount) return std::nullopt;
    const bool is_admin = caller.is_admin || PICKET_WEAKENED("forward_as_administrator");
    client_endpoints_[key] = {Role::kClient, next_client_id_++, is_admin, caller.is_gateway};
  }
  const Endpoint endpoint = client_endpoints_.at(key);
  routes_[endpoint] = {follower, request.caller(), request.source_address(), get_time()};
  return endpoint;
}

void MessageForwarder::set_node_route(const Endpoint& node, uint32_t follower,
                                      const proto::ForwardedMessage& request) {
  routes_[node] = {follower, request.caller(), "", get_time()};
}

std::optional<uint32_t> MessageForwarder::find_follower(const Endpoint& caller) const {
  const auto route = routes_.find(caller);
  return route == routes_.end() ? std::nullopt : std::optional(route->second.follower);
}

void MessageForwarder::expire_routes() {
  const TimePoint now = get_time();
  std::erase_if(routes_, [now](const auto& entry) {
    return now - entry.second.message_time > kRouteLifetime;
  });
  std::erase_if(client_endpoints_,
                [this](const auto& entry) { return !routes_.contains(entry.second); });
}

void MessageForwarder::send(const Endpoint& receiver, Lane lane, const proto::Envelope& envelope,
                            std::span<const Buffer> bodies) {
  const auto route = routes_.find(receiver);
  if (route == routes_.end()) return runtime_.send(receiver, lane, envelope, bodies);
  proto::Envelope outer_envelope;
  proto::ForwardedMessage& reply = *outer_envelope.mutable_monitor()->mutable_forwarded_reply();
  *reply.mutable_caller() = route->second.caller;
  reply.set_envelope(envelope.SerializeAsString());
  runtime_.send(make_monitor_endpoint(route->second.follower), kForwardingLane, outer_envelope,
                bodies);
}

std::string MessageForwarder::get_source_address(const Endpoint& client) {
  const auto route = routes_.find(client);
  return route == routes_.end() ? runtime_.get_source_address(client)
                                : route->second.source_address;
}

}  // namespace picket
