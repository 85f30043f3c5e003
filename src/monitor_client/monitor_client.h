// A node's or client's link to the monitors. It follows the leader, keeps the cluster map current,
// gives the runtime the address of every server, and (on a node) serves maps to others.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "map/cluster_map.h"
#include "picket/result.h"
#include "proto/admin.pb.h"
#include "proto/monitor.pb.h"

namespace picket {

class MonitorClient {
 public:
  struct Options {
    Role role = Role::kClient;
    std::vector<std::string> monitor_addresses;  // Indexed by monitor id.
    // Runs after get_map() has advanced, before any other event.
    std::function<void(const MapChange&)> on_map;
    // Runs when messages for the leader may have been lost: a new leader, route or connection.
    std::function<void()> on_leader_change;
    // On a node: calls its argument once the epoch of the current map is on the disk, or never.
    std::function<void(std::function<void()>)> sync_map_epoch;
  };

  static std::unique_ptr<MonitorClient> create(Runtime& runtime, Options options);
  virtual ~MonitorClient() = default;

  // The reference stays valid. Its epoch is 0 until the first map arrives, and never decreases.
  [[nodiscard]] virtual const ClusterMap& get_map() const = 0;
  // Reports that `source` holds the map of `epoch`. If that map does not arrive soon, it is
  // requested from the monitors and from `source`. Cheap enough to call for every message.
  virtual void note_epoch(Epoch epoch, const Endpoint& source) = 0;

  // Sends once, to the monitor that is believed to lead, if need be through a follower.
  virtual void send_to_leader(const proto::MonitorMessage& message) = 0;
  virtual void send_to_all_monitors(const proto::MonitorMessage& message) = 0;
  // Retries until the leader answers or `timeout` passes. A command is applied at most once. When
  // `done` reports success, get_map() includes the command's effect.
  void run_command(const proto::AdminRequest& request, Duration timeout,
                   std::function<void(Result<proto::AdminResult>)> done) {
    run_cancellable_command(request, timeout, {}, std::move(done));
  }
  // Calls `is_cancelled`, unless it is empty, before it uses a fencing token. So the command cannot
  // follow one on its subject that began after the cancellation. It then fails with kUnavailable.
  virtual void run_cancellable_command(const proto::AdminRequest& request, Duration timeout,
                                       std::function<bool()> is_cancelled,
                                       std::function<void(Result<proto::AdminResult>)> done) = 0;

  // The owner passes on every MonitorMessage but BootReply, and every lost connection.
  virtual void on_message(const Endpoint& sender, const proto::MonitorMessage& message,
                          std::span<const Buffer> bodies) = 0;
  virtual void on_connection_lost(const Endpoint& peer, bool refused) = 0;
};

}  // namespace picket
