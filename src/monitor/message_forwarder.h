// Lets a node or client that cannot reach the leader call it through a follower.
//
// The follower passes on each message with the identity that its transport has authenticated, and
// the leader checks permissions as for any caller. Monitors trust each other anyway. The follower
// keeps no state and repeats nothing, so to both ends it is only a slower link.
//
// The leader's code runs on this Runtime, which sends to each caller by the route of its last
// message.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/runtime.h"
#include "map/map_store.h"
#include "proto/monitor.pb.h"

namespace picket {

class MessageForwarder final : public Runtime {
 public:
  MessageForwarder(Runtime& runtime, const MapStore& maps)
      : runtime_(runtime), maps_(maps), process_token_(runtime.get_random()) {}

  // On a follower. Passes `message` to `leader`.
  void forward_message(uint32_t leader, const Endpoint& caller,
                       const proto::MonitorMessage& message, std::span<const Buffer> bodies);
  // On a follower. Tells `leader` that the host of `node` refuses connections.
  void forward_refusal(uint32_t leader, const Endpoint& node);
  // On a follower. Passes the leader's `reply` to its caller.
  void deliver_reply(const proto::ForwardedMessage& reply, std::span<const Buffer> bodies);
  [[nodiscard]] uint64_t get_forwarded_count() const { return forwarded_count_; }

  // On the leader. Returns the endpoint that stands for the caller of `request`, or nothing if the
  // request must be dropped.
  std::optional<Endpoint> admit_caller(uint32_t follower, const proto::ForwardedMessage& request);
  // On the leader. From now on, sends to `node` through `follower`.
  void set_node_route(const Endpoint& node, uint32_t follower,
                      const proto::ForwardedMessage& request);
  void clear_node_route(const Endpoint& node) { routes_.erase(node); }
  // Returns the follower through which `caller` is reached.
  [[nodiscard]] std::optional<uint32_t> find_follower(const Endpoint& caller) const;
  void expire_routes();

  void send(const Endpoint& receiver, Lane lane, const proto::Envelope& envelope,
            std::span<const Buffer> bodies) override;
  std::string get_source_address(const Endpoint& client) override;

  TimePoint get_time() override { return runtime_.get_time(); }
  Duration get_busy_time() override { return runtime_.get_busy_time(); }
  std::chrono::system_clock::time_point get_wall_time() override {
    return runtime_.get_wall_time();
  }
  uint64_t get_random() override { return runtime_.get_random(); }
  TimerId start_timer(Duration delay, std::function<void()> callback) override {
    return runtime_.start_timer(delay, std::move(callback));
  }
  void cancel_timer(TimerId timer) override { runtime_.cancel_timer(timer); }
  void defer(std::function<void()> callback) override { runtime_.defer(std::move(callback)); }
  void run_in_background(uint32_t queue, std::function<void()> work,
                         std::function<void()> done) override {
    runtime_.run_in_background(queue, std::move(work), std::move(done));
  }
  void set_handler(MessageHandler* handler) override { runtime_.set_handler(handler); }
  void set_cluster_id(uint64_t cluster_id) override { runtime_.set_cluster_id(cluster_id); }
  void set_address(const Endpoint& server, const std::string& address) override {
    runtime_.set_address(server, address);
  }
  BulkProgress get_bulk_progress(const Endpoint& peer) override {
    return runtime_.get_bulk_progress(peer);
  }
  void stop(const std::string& error) override { runtime_.stop(error); }

 private:
  struct Route {
    uint32_t follower = 0;
    proto::ForwardedCaller caller;
    std::string source_address;
    TimePoint message_time;
  };

  [[nodiscard]] proto::Envelope make_request(const Endpoint& caller) const;

  Runtime& runtime_;
  const MapStore& maps_;
  uint64_t process_token_;
  uint64_t forwarded_count_ = 0;

  std::map<Endpoint, Route> routes_;
  // By the follower's process token, and the client's endpoint there.
  std::map<std::pair<uint64_t, Endpoint>, Endpoint> client_endpoints_;
  // The transport counts its clients' ids from 0.
  uint64_t next_client_id_ = uint64_t{1} << 63;
};

}  // namespace picket
