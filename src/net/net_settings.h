// Settings of the transport. They are read once, when the event loop is created.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "base/settings.h"
#include "base/types.h"

namespace picket {

struct NetSettings {
  std::string tls = "auto";  // "auto": on every connection that is not over loopback.
  std::string tls_ca_file;
  std::string tls_certificate_file;  // Servers only.
  std::string tls_key_file;          // Servers only.

  std::string source_address;
  Duration connect_timeout = std::chrono::seconds(5);
  Duration handshake_timeout = std::chrono::seconds(10);
  Duration acknowledgement_timeout = std::chrono::seconds(3);
  Duration frame_timeout = std::chrono::seconds(30);
  uint64_t max_client_connections = 16384;
  uint64_t max_unauthenticated_connections = 2048;
  uint64_t send_queue_bytes = uint64_t{64} << 20;
  uint64_t total_send_queue_bytes = uint64_t{1} << 30;
  // A client defaults to one thread, because a gateway has a client for each of its loops. Raise it
  // for a program whose one client must move more than 1 GiB/s (journal/bulk-threads.md).
  uint64_t bulk_thread_count = 0;

  void register_settings(SettingRegistry& registry);
};

}  // namespace picket
