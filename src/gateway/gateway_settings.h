// Settings of the S3 gateway. They are read once, at start-up.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "base/settings.h"

namespace picket {

struct GatewaySettings {
  uint64_t thread_count = 0;
  std::string region = "us-east-1";
  std::string domains = "localhost";
  std::string owner_id = "picket";
  std::string trusted_proxies;
  std::string outbound_networks;
  std::string tls = "auto";
  std::string tls_certificate_file;
  std::string tls_key_file;
  std::string access_log_file;
  std::string spool_directory = "/var/tmp";
  bool trusts_stored_times = false;
  uint64_t max_connections = 10'000;
  uint64_t buffer_bytes = uint64_t{1} << 30;
  uint64_t read_ahead_bytes = uint64_t{256} << 20;
  Duration header_timeout = std::chrono::seconds(10);
  Duration idle_timeout = std::chrono::seconds(60);
  Duration transfer_timeout = std::chrono::seconds(30);
  Duration keep_alive_interval = std::chrono::seconds(2);
  Duration shutdown_timeout = std::chrono::seconds(10);
  uint64_t webhook_concurrency = 64;
  Duration webhook_timeout = std::chrono::seconds(30);
  Duration lifecycle_interval = std::chrono::minutes(10);
  Duration lifecycle_day = std::chrono::hours(24);

  void register_settings(SettingRegistry& registry);
};

}  // namespace picket
