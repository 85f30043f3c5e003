// Production monitors and nodes on simulated hosts, with the faults that act on one server.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "monitor/monitor.h"
#include "node/node.h"
#include "simulation/cluster/settings.h"
#include "store/index/memory_index.h"
#include "support/world.h"

namespace picket::sim {

// What the servers of one cluster share.
struct ServerContext {
  Settings settings;
  std::vector<std::string> monitor_addresses;
  std::function<void(Role, const ClusterMap&)> on_map;
  std::function<void(std::span<const IndexChange>)> on_index_write;
  uint32_t zone_count = 0;  // See ClusterOptions.
};

// All that a server keeps on its disk.
struct ServerImage {
  DiskImage files;
  MemoryIndexState index;
  DiskImage body_files;
};

// Each action does nothing if the server is not in a state to take it.
class Server {
 public:
  Server(const ServerContext& context, Host& host, Endpoint endpoint);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  virtual ~Server() = default;

  void start();
  void kill();
  void cut_power();
  void pause();
  // A pause during which the host's monotonic clock stands still.
  void freeze();
  void resume();
  // SIGTERM.
  void shut_down();

  [[nodiscard]] ServerImage save_image() const {
    return {host_.get_disk().get_image(), index_, get_body_disk().get_image()};
  }
  // These kill the server first. The marker stays, unless the power was cut.
  void restore_image(ServerImage image);
  void wipe_disk() { restore_image({}); }
  void corrupt_index() { index_.is_corrupt = true; }
  // The flushed rows, and the faults of the running index.
  MemoryIndexState& get_index() { return index_; }

  // A paused server is running.
  [[nodiscard]] bool is_running() const;
  [[nodiscard]] bool is_paused() const { return is_running() && host_.get_process()->is_paused(); }
  [[nodiscard]] bool is_stopping() const { return is_running() && is_stopping_; }
  // Why the last process failed to start or stopped by itself. Empty if it did neither.
  [[nodiscard]] const std::string& get_error() const { return error_; }
  [[nodiscard]] Host& get_host() const { return host_; }
  [[nodiscard]] SimulatedDisk& get_disk() const { return host_.get_disk(); }
  [[nodiscard]] SimulatedDisk& get_body_disk() const { return host_.get_body_disk(); }
  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint_; }
  [[nodiscard]] const std::string& get_name() const { return host_.get_address(); }

 protected:
  virtual Status start_program(Process& process) = 0;
  virtual void shut_down_program() = 0;
  [[nodiscard]] const ServerContext& get_context() const { return context_; }

 private:
  void log_action(std::string_view action) const;

  const ServerContext& context_;
  Host& host_;
  Endpoint endpoint_;
  MemoryIndexState index_;
  std::string error_;
  bool is_stopping_ = false;
};

class MonitorServer final : public Server {
 public:
  MonitorServer(const ServerContext& context, Host& host, uint32_t id, bool bootstrap)
      : Server(context, host, {Role::kMonitor, id}), bootstrap_(bootstrap) {}

  // Requires is_running().
  [[nodiscard]] Monitor& get_monitor() const;
  void permit_bootstrap() { bootstrap_ = true; }

 private:
  Status start_program(Process& process) override;
  void shut_down_program() override { monitor_->shut_down(); }

  bool bootstrap_;  // Until its first map, like the file of `picket monitor bootstrap`.
  Monitor* monitor_ = nullptr;
};

class NodeServer final : public Server {
 public:
  NodeServer(const ServerContext& context, Host& host, NodeId id, uint32_t rack)
      : Server(context, host, make_endpoint(id)), id_(id), rack_(rack) {}

  [[nodiscard]] NodeId get_id() const { return id_; }
  [[nodiscard]] uint32_t get_rack() const { return rack_; }
  [[nodiscard]] bool has_body_directory() const { return has_body_directory_; }
  // From its next start on, which first moves its extent segments to the body disk.
  void add_body_directory() { has_body_directory_ = true; }
  // These two require is_running().
  [[nodiscard]] Node& get_node() const;
  [[nodiscard]] Store& get_store() const;
  // Empty if the node is not running or has no replica of `group`.
  [[nodiscard]] std::optional<ReplicaStatus> find_replica(GroupId group) const;
  // Returns the sum over all labels of the node's or the store's metric `name`, which must exist.
  [[nodiscard]] double get_metric(std::string_view name) const;

 private:
  Status start_program(Process& process) override;
  void shut_down_program() override { node_->shut_down(); }

  NodeId id_;
  uint32_t rack_;
  bool has_body_directory_ = false;
  Node* node_ = nullptr;
  Store* store_ = nullptr;
};

}  // namespace picket::sim
