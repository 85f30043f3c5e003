// Tells nodes and clients of new maps and new leaders. Every monitor does this, and each reader
// subscribes to one of them, so the cost of a large delta is spread. The leader sends the others a
// notice of a few bytes, with which they can fetch the map if their own source has failed. In a
// large cluster, the notices would delay its heartbeats, so only the readers of silent monitors get
// one.
#pragma once

#include <map>

#include "base/runtime.h"
#include "map/map_store.h"
#include "proto/monitor.pb.h"
#include "raft/replicated_log.h"

namespace picket {

void send_monitor_message(Runtime& runtime, const Endpoint& receiver,
                          proto::MonitorMessage message);

class MapPublisher {
 public:
  MapPublisher(uint32_t id, Runtime& runtime, MapStore& maps, const ReplicatedLog& log,
               const RaftSettings& settings)
      : id_(id), runtime_(runtime), maps_(maps), log_(log), settings_(settings) {}

  // The answer returns `padding`, with which the sender tests the link.
  void on_ping(const Endpoint& sender, const proto::MonitorPing& ping,
               std::span<const Buffer> padding);
  void record_ping_time(const Endpoint& sender);
  void record_stop_notice(const Endpoint& node);
  void record_raft_message(uint32_t monitor);
  void on_connection_lost(const Endpoint& peer);

  void publish_map();
  // The leader also calls this periodically, because a monitor may fall silent after a new map.
  void announce_map();
  void announce_leader();
  void send_notice(const Endpoint& receiver);
  void send_update(const Endpoint& receiver, Epoch known_epoch);
  void expire_readers();

  [[nodiscard]] size_t get_reader_count() const { return readers_.size(); }
  // Counts the nodes that have pinged recently, directly or through a follower.
  [[nodiscard]] uint32_t count_connected_nodes() const;
  // Whether one of those has not announced its stop.
  [[nodiscard]] bool has_running_node() const;
  // Returns the leader, if it is another monitor and accepts forwarded messages.
  [[nodiscard]] std::optional<uint32_t> find_forwarding_target() const;

 private:
  struct Reader {
    TimePoint ping_time;
    bool is_subscribed = false;
    Epoch sent_epoch{};  // The newest that it has, or that is on its way.
    TimePoint send_time;
    Epoch announced_epoch{};  // In the latest notice.
    std::optional<uint32_t> map_source;
    uint32_t feature_version = 0;
  };

  [[nodiscard]] proto::MonitorMessage make_notice() const;
  [[nodiscard]] bool has_live_source(const Reader& reader) const;

  uint32_t id_;
  Runtime& runtime_;
  MapStore& maps_;
  const ReplicatedLog& log_;
  const RaftSettings& settings_;
  std::map<Endpoint, Reader> readers_;
  std::map<uint64_t, TimePoint> node_ping_times_;
  std::map<uint64_t, TimePoint> node_stop_times_;     // Of each node's latest stop notice.
  std::map<uint32_t, TimePoint> raft_message_times_;  // Of the latest from each other monitor.
  TimePoint last_raft_message_time_;
};

}  // namespace picket
