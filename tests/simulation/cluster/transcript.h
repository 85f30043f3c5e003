// Prints a simulation's log to stdout, each line stamped with the simulated time and the process.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "map/cluster_map.h"
#include "support/world.h"

namespace spdlog {
class logger;
}

namespace picket::sim {

// kInfo shows faults, maps and the servers' logs; kDebug adds the clients' calls.
enum class TranscriptLevel : uint8_t { kOff, kInfo, kDebug, kMessages };

// Reads the environment variable PICKET_SIMULATION_LOG.
TranscriptLevel get_default_transcript_level();
std::string describe_group(const GroupRecord& group);

// Replaces spdlog's default logger while it exists.
class Transcript {
 public:
  Transcript(const World& world, TranscriptLevel level);
  Transcript(const Transcript&) = delete;
  Transcript& operator=(const Transcript&) = delete;
  ~Transcript();

  // Prints the records that differ from the last call's.
  void print_map(const ClusterMap& map);
  void print_message(const MessageView& message) const;

 private:
  TranscriptLevel level_;
  std::shared_ptr<spdlog::logger> previous_logger_;
  std::vector<std::string> node_lines_;
  std::vector<std::string> group_lines_;
};

}  // namespace picket::sim
