// The options of `picket bench`. commands.cc describes each one.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

namespace picket::bench {

inline constexpr const char* kBucket = "bench";
inline constexpr uint64_t kMaxObjectBytes = uint64_t{1} << 30;
inline constexpr double kMaxDurationSeconds = 86'400;
inline constexpr uint32_t kMaxClientCount = 4096;  // Over all hosts.

struct BenchOptions {
  std::string config_path;
  std::map<std::string, std::string> client_settings;
  std::string api = "native";
  std::vector<std::string> endpoints;
  std::string access_key;
  std::string secret_key;
  std::string region = "us-east-1";
  uint32_t connection_count = 64;
  uint32_t s3_attempt_count = 5;

  double rate = 0;                      // 0 selects the closed loop.
  std::map<double, double> rate_steps;  // The rate from each second on.
  uint32_t concurrency = 64;
  double think_time_s = 0;  // The mean delay between a closed loop's response and its next request.
  double duration_s = 10;
  double warmup_s = 0;
  std::string workload = "mix";
  uint64_t object_count = 10'000;
  uint64_t object_bytes = 4096;
  double read_fraction = 0.88;
  double delete_fraction = 0;
  double zipf_exponent = 0.99;
  double hot_fraction = 0;
  std::pair<double, double> cache_loss_s;  // From and until these seconds.
  double list_rate = 0;
  uint64_t seed = 1;
  std::string key_prefix;
  std::string trace_directory;
  std::string phase = "all";
  bool is_preloaded = false;

  uint32_t client_count = 4;
  uint32_t host_index = 0;
  uint32_t host_count = 1;
  double start_time_s = 0;  // Since 1970. 0 starts as soon as the preload ends.

  std::vector<uint32_t> affected_nodes;
  std::string history_path;
  uint64_t history_sample = 1;
  bool check = false;
  bool read_back = false;
  std::string histogram_path;
  bool json = false;

  [[nodiscard]] uint32_t get_total_client_count() const { return client_count * host_count; }
};

}  // namespace picket::bench
