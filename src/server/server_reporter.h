// Observes a server's own process for the monitors and for its status endpoints: its version, its
// certificates' expiry, its requests, and whether a node still hears its cluster.
#pragma once

#include <atomic>
#include <vector>

#include "http/status_server.h"
#include "proto/monitor.pb.h"
#include "server/server_config.h"

namespace picket {

class ServerReporter {
 public:
  // `config` must outlive the reporter, and the reporter the loop that it is given.
  ServerReporter(const ServerConfig& config, CredentialRole role);

  // Call after the certificates were loaded again. Blocks, and is thread-safe.
  void read_certificates();
  // Publishes reports from the main `loop`, and returns `sources` with this object's findings.
  StatusSources start(EventLoop& loop, StatusSources sources);

 private:
  void publish_report(EventLoop& loop, const StatusSources& sources);
  // Lets the monitors tell a failed disk from a crash. It is not repeated, and may be lost.
  void send_stop_error(EventLoop& loop, const std::string& error) const;

  const ServerConfig& config_;
  proto::ServerReport report_;
  std::atomic<int64_t> certificate_expiry_s_ = 0;
  TimePoint contact_time_;  // Of the last sample that found a new message.
  double received_count_ = 0;
  TimePoint sample_time_;
  std::vector<double> read_counts_;  // Cumulative, for each bucket of the latency histogram.
  std::vector<double> write_counts_;
};

// Tells the monitors that no withdrawal needs to wait for this process. The report may be lost.
void send_gateway_stop_report(EventLoop& loop);

}  // namespace picket
