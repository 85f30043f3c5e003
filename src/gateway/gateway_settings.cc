#include "gateway/gateway_settings.h"

namespace picket {

void GatewaySettings::register_settings(SettingRegistry& registry) {
  constexpr uint64_t kMaxTimeoutMs = 3'600'000;
  constexpr uint64_t kDayMs = 86'400'000;
  const auto add = [&](const std::string& name, auto& field, auto... limits_and_description) {
    registry.add("gateway_" + name, field, limits_and_description...).is_tunable = false;
  };
  const std::vector<std::string> any_text;
  add("threads", thread_count, 0, 256,
      "Threads that serve S3 requests. 0: half of the cores, from 1 to 12.");
  add("region", region, any_text,
      "The region that buckets report. Requests may be signed for any region.");
  add("domains", domains, any_text,
      "Domains under which the host name BUCKET.DOMAIN addresses a bucket.");
  add("owner_id", owner_id, any_text,
      "The owner of every bucket and object, which x-amz-expected-bucket-owner must name.");
  add("trusted_proxies", trusted_proxies, any_text,
      "IP addresses and ranges whose X-Forwarded-For decides a policy's aws:SourceIp, or none. "
      "Empty: no private address meets such a condition.");
  add("outbound_networks", outbound_networks, any_text,
      "IP addresses and ranges that the gateway may call for webhooks and replication. Empty: "
      "none.");
  add("tls", tls, std::vector<std::string>{"auto", "on", "off"},
      "Whether S3 clients must use HTTPS. auto: all but those on loopback.");
  add("tls_certificate_file", tls_certificate_file, any_text,
      "The certificate chain for HTTPS (PEM). Empty: tls_certificate_file.");
  add("tls_key_file", tls_key_file, any_text,
      "The private key of gateway_tls_certificate_file (PEM).");
  add("access_log_file", access_log_file, any_text,
      "The file to which a JSON line is appended for each request. Empty: none.");
  add("spool_directory", spool_directory, any_text,
      "Where uploads and downloads wait while memory is short, in files without a name.");
  add("trusts_stored_times", trusts_stored_times,
      "Set it in an upgraded cluster that never ran a release before 0.3.0: If-Modified-Since then "
      "accepts a later date.");
  add("max_connections", max_connections, 1, 1'000'000,
      "Open S3 connections above which new ones are refused.");
  add("buffer_bytes", buffer_bytes, uint64_t{32} << 20, uint64_t{1} << 40,
      "Memory for uploads, listings and whole objects above 64 KiB.");
  add("read_ahead_bytes", read_ahead_bytes, uint64_t{32} << 20, uint64_t{1} << 40,
      "Memory for reading ahead of fast downloads. Further ones read 64 KiB at a time.");
  add("header_timeout_ms", header_timeout, 100, kMaxTimeoutMs,
      "Time limit for receiving a request's header.");
  add("idle_timeout_ms", idle_timeout, 100, kMaxTimeoutMs,
      "Time between requests after which a connection is closed.");
  add("transfer_timeout_ms", transfer_timeout, 100, kMaxTimeoutMs,
      "Time limit for a client to send or accept each 64 KiB of a body.");
  add("keep_alive_interval_ms", keep_alive_interval, 10, kMaxTimeoutMs,
      "Time after which a copy or a completion sends status 200, and between its spaces.");
  add("shutdown_timeout_ms", shutdown_timeout, 0, kMaxTimeoutMs,
      "Time that requests in progress get after SIGTERM.");
  add("webhook_concurrency", webhook_concurrency, 1, 4096,
      "Requests that the gateway sends to one webhook at a time.");
  add("webhook_timeout_ms", webhook_timeout, 100, kMaxTimeoutMs,
      "Time limit for a webhook's response, after which the event is sent again.");
  add("lifecycle_interval_ms", lifecycle_interval, 10, kDayMs,
      "For nodes: time between two passes of the lifecycle rules, and between two updates of a "
      "group's ages.");
  add("lifecycle_day_ms", lifecycle_day, 10, kDayMs,
      "For nodes: the length of a lifecycle rule's day. Shorten it only in a test cluster.");
}

}  // namespace picket
