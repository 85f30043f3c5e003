// Runs the S3 gateway on the real network.
#include "config/status_error.h"
#include "gateway/gateway.h"
#include "server/server_process.h"
#include "server/server_reporter.h"
#include "server/servers.h"

namespace picket {

void run_gateway(ServerConfig& config) {
  config.require_keys({"listen_address"});
  const ServerProcess process(config, CredentialRole::kGateway);
  GatewayOptions options{
      config.listen_address,
      process.get_monitor_addresses(),
      config.gateway,
      config.client,
      [&] { return process.create_loop(""); },
      [&](const SettingValues& overrides) { config.apply_overrides(overrides); }};
  if (options.settings.tls_certificate_file.empty()) {
    options.settings.tls_certificate_file = config.net.tls_certificate_file;
    options.settings.tls_key_file = config.net.tls_key_file;
  }
  const auto loop = process.create_loop("");
  options.on_drained = [&] { send_gateway_stop_report(*loop); };
  const auto gateway = get_or_throw(Gateway::start(*loop, options));
  process.run_loop(
      *loop,
      {[&](MetricSink& sink) { gateway->collect_metrics(sink); },
       [&] { return gateway->get_unready_reason(); }},
      [&] { gateway->shut_down(); }, [&] { return gateway->reload_certificate(); });
}

}  // namespace picket
