// A replicated log on a simulated host, shared by the Raft fuzz targets.
#pragma once

#include <spdlog/spdlog.h>

#include <memory>
#include <string>
#include <vector>

#include "proto/envelope.pb.h"
#include "raft/replicated_log.h"
#include "support/world.h"

namespace picket {

class FuzzMonitor final : public ReplicatedStateMachine, public MessageHandler {
 public:
  // Returns null if the log refuses to open. The result lives until the host's process ends.
  static FuzzMonitor* start(sim::Host& host, uint32_t id, std::vector<std::string> addresses) {
    spdlog::set_level(spdlog::level::off);
    sim::Process& process = host.start_process({Role::kMonitor, id});
    FuzzMonitor& monitor = process.adopt(std::make_unique<FuzzMonitor>());
    auto log = ReplicatedLog::open(process, host.get_disk(), monitor.settings_,
                                   {id, std::move(addresses), true}, monitor);
    if (!log.ok()) {
      return nullptr;
    }
    monitor.log_ = *std::move(log);
    process.set_handler(&monitor);
    return &monitor;
  }

  void apply_command(std::string_view command) override { last_command_ = command; }
  std::string save_snapshot() override { return last_command_; }
  Status load_snapshot(std::string_view snapshot) override {
    last_command_ = snapshot;
    return {};
  }
  void on_leader_change() override {
    if (log_->is_leader()) {
      log_->propose("command");
    }
  }
  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override {
    log_->on_message(sender, envelope.raft(), bodies);
  }
  void on_connection_lost(const Endpoint& peer, bool refused) override {
    log_->on_connection_lost(peer, refused);
  }

 private:
  const RaftSettings settings_{.log_file_bytes = 4 * kDiskBlockBytes, .chunk_bytes = 16};
  std::string last_command_;
  std::unique_ptr<ReplicatedLog> log_;
};

}  // namespace picket
