// Passes a client's request to the node that it names, and the reply back (S19).
//
// A request is sent once and unchanged, except for its tag, so only its addressee can judge its
// deadline. Once it is sent, this node never claims that it had no effect.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string_view>

#include "base/runtime.h"
#include "map/cluster_map.h"
#include "node/node_settings.h"
#include "proto/envelope.pb.h"

namespace picket {

class RequestForwarder {
 public:
  RequestForwarder(Runtime& runtime, const NodeSettings& settings, const ClusterMap& map,
                   NodeId self)
      : runtime_(runtime),
        settings_(settings),
        map_(map),
        self_(self),
        last_tag_(runtime.get_random() >> 2 | kTagBit) {}

  // No other request of this node has such a tag.
  static bool is_own_tag(uint64_t tag) { return (tag & kTagBit) != 0; }

  // Returns whether it has sent the request on.
  bool on_request(const Endpoint& client, const proto::ForwardRequest& request,
                  std::span<const Buffer> bodies);
  void on_reply(NodeId sender, const proto::ClientReply& reply, std::span<const Buffer> bodies);
  void on_connection_lost(NodeId node);
  // Call periodically.
  void expire_requests();

  [[nodiscard]] uint64_t get_forwarded_count() const { return forwarded_count_; }

 private:
  static constexpr uint64_t kTagBit = uint64_t{1} << 63;

  struct Call {
    Endpoint client;
    uint64_t client_tag = 0;
    NodeId node{};      // The node that the client named.
    NodeId receiver{};  // The same, unless a test has weakened S19.
    TimePoint send_time;
  };

  void send_status(const Call& call, proto::ReplyStatus status, std::string_view error);

  Runtime& runtime_;
  const NodeSettings& settings_;
  const ClusterMap& map_;
  NodeId self_;
  uint64_t last_tag_;  // Starts at random, so that an earlier process's tags do not match.
  std::map<uint64_t, Call> calls_;  // By tag, and so in the order of their send times.
  uint64_t forwarded_count_ = 0;
};

}  // namespace picket
