// A simulated host: a clock, two disks, and at most one running process.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "support/simulated_disk.h"

namespace picket::sim {

class Process;
class World;

class Host {
 public:
  Host(World& world, uint32_t index, std::string address);
  ~Host();

  World& get_world() { return world_; }
  [[nodiscard]] uint32_t get_index() const { return index_; }
  [[nodiscard]] const std::string& get_address() const { return address_; }
  SimulatedDisk& get_disk() { return disk_; }
  SimulatedDisk& get_body_disk() { return body_disk_; }
  // Null unless a process is running or paused.
  [[nodiscard]] Process* get_process() const { return process_; }
  [[nodiscard]] bool has_power() const { return has_power_; }

  // Powers the host on if necessary. A client's `identity.id` is replaced by a unique one. The
  // Process object stays valid, though inert, after the process has ended.
  Process& start_process(Endpoint identity);
  // These two must not be called from an event of the process itself: schedule them on the World.
  // SIGKILL: peers see their connections close, and the marker survives.
  void kill_process();
  // Peers see silence. The marker is zeroed, unfinished writes are torn, and the clock restarts.
  void cut_power();
  void restore_power() { has_power_ = true; }

  [[nodiscard]] TimePoint get_time() const;
  // Returns the true duration after which this host's clock has advanced by at least `duration`.
  [[nodiscard]] Duration convert_to_true_duration(Duration duration) const;
  // The clock runs fast (or, if negative, slow) by this many parts per million from now on.
  // Pending timers are not moved. The protocol tolerates +-10,000.
  void set_clock_drift(int64_t drift_ppm);
  // For Process::freeze(). restart_clock() returns the true duration for which the clock stood.
  void stop_clock();
  Duration restart_clock();

  // Added to the wall clock of this host's processes.
  Duration wall_clock_offset{};
  // Whether a freeze stops that clock too, so that no process can notice the freeze.
  bool freezes_wall_clock = false;
  // Runs after the process has ended by Runtime::stop(), with its argument.
  std::function<void(const std::string& error)> on_exit;

 private:
  void end_process();

  World& world_;
  uint32_t index_;
  std::string address_;
  SimulatedDisk disk_;
  SimulatedDisk body_disk_{*this};
  bool has_power_ = true;
  Process* process_ = nullptr;
  std::vector<std::unique_ptr<Process>> processes_;
  // The clock read `clock_base_` at the true time `clock_base_time_`.
  TimePoint clock_base_;
  Duration clock_base_time_;
  int64_t drift_ppm_ = 0;
  std::optional<Duration> clock_stop_time_;
};

}  // namespace picket::sim
