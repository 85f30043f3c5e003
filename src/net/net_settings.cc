#include "net/net_settings.h"

namespace picket {

void NetSettings::register_settings(SettingRegistry& registry) {
  constexpr uint64_t kMaxTimeoutMs = 600'000;
  constexpr uint64_t kMinQueueBytes = uint64_t{64} << 10;
  constexpr uint64_t kMaxQueueBytes = uint64_t{1} << 40;
  const auto add_setting = [&registry](auto&&... arguments) {
    registry.add(std::forward<decltype(arguments)>(arguments)...).is_tunable = false;
  };
  const std::vector<std::string> any_text;
  add_setting("tls", tls, std::vector<std::string>{"auto", "on", "off"},
              "Whether connections use TLS. auto: all but those over loopback.");
  add_setting("tls_ca_file", tls_ca_file, any_text, "The cluster's CA certificate (PEM).");
  add_setting("tls_certificate_file", tls_certificate_file, any_text,
              "This server's certificate (PEM).");
  add_setting("tls_key_file", tls_key_file, any_text, "This server's private key (PEM).");
  add_setting("source_address", source_address, any_text,
              "The IP address that outgoing connections bind to.");
  add_setting("net_connect_timeout_ms", connect_timeout, 10, kMaxTimeoutMs,
              "How long to try to open a TCP connection.");
  add_setting("net_handshake_timeout_ms", handshake_timeout, 10, kMaxTimeoutMs,
              "How long a peer may take to authenticate.");
  add_setting("net_acknowledgement_timeout_ms", acknowledgement_timeout, 100, kMaxTimeoutMs,
              "A connection is replaced when TCP has had no acknowledgement for this long.");
  add_setting("net_frame_timeout_ms", frame_timeout, 10, kMaxTimeoutMs,
              "How long a peer may take to finish a message that it has begun.");
  add_setting("net_max_client_connections", max_client_connections, 1, 1'000'000,
              "Connections of clients that a server accepts.");
  add_setting("net_max_unauthenticated_connections", max_unauthenticated_connections, 1, 1'000'000,
              "Accepted connections that may be in their handshake.");
  add_setting("net_send_queue_bytes", send_queue_bytes, kMinQueueBytes, kMaxQueueBytes,
              "Messages for a connection are dropped while this much is queued for it.");
  add_setting("net_total_send_queue_bytes", total_send_queue_bytes, kMinQueueBytes, kMaxQueueBytes,
              "While this much is queued in total, each connection may queue only 64 KiB.");
  add_setting("net_bulk_threads", bulk_thread_count, 0, 64,
              "The most threads that transfer large bodies. 0: one in a client; in a server, one "
              "less than its cores, from 1 to 8.");
}

}  // namespace picket
