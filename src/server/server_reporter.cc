#include "server/server_reporter.h"

#include <fmt/format.h>
#include <openssl/pem.h>

#include <boost/asio/ip/host_name.hpp>
#include <filesystem>
#include <fstream>
#include <random>

#include "base/checksum.h"
#include "base/exit_deadline.h"
#include "base/log.h"
#include "monitor_client/server_report.h"
#include "net/openssl.h"
#include "proto/envelope.pb.h"
#include "raft/replicated_log.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 5s;
// A node hears heartbeats and the monitors' notices every second.
constexpr Duration kContactTimeout = kSampleInterval + 2s;
constexpr size_t kMaxStopErrorBytes = 400;  // Escaped, it still fits a monitor's limit on a report.

// Picks the few series that a report needs out of a server's metrics.
class MetricSample final : public MetricSink {
 public:
  void add_counter(std::string_view name, std::string_view /*help*/, double value,
                   std::string_view /*labels*/) override {
    if (name == "net_received_messages_total") received_count += value;
  }
  void add_gauge(std::string_view /*name*/, std::string_view /*help*/, double /*value*/,
                 std::string_view /*labels*/) override {}
  void add_histogram(std::string_view name, std::string_view /*help*/,
                     const DurationHistogram& histogram, std::string_view labels) override {
    const bool is_read = labels == R"(operation="read")";
    if (name != "node_request_seconds" || !(is_read || labels == R"(operation="write")")) return;
    histogram.visit_series({}, [&](std::string_view suffix, double value, std::string_view) {
      if (suffix == "_bucket") (is_read ? read_counts : write_counts).push_back(value);
    });
  }

  double received_count = 0;
  std::vector<double> read_counts;
  std::vector<double> write_counts;
};

// Sets the rate of each bucket from its cumulative `counts`, which replace `previous_counts`.
void update_rates(std::vector<double> counts, std::vector<double>& previous_counts,
                  double elapsed_s, google::protobuf::RepeatedField<float>& rates) {
  rates.Clear();
  double lower_count = 0;
  for (size_t index = 0; index < previous_counts.size(); ++index) {
    const double count = counts[index] - previous_counts[index];
    rates.Add(static_cast<float>((count - std::exchange(lower_count, count)) / elapsed_s));
  }
  while (!rates.empty() && *rates.rbegin() == 0) rates.RemoveLast();
  previous_counts = std::move(counts);
}

// Appends the expiry of each certificate in `path`. The loader has already reported a bad file.
void read_expiries(const std::string& path, std::vector<int64_t>& expiries_s) {
  if (path.empty()) return;
  const OpenSslPointer<BIO, BIO_free> file(BIO_new_file(path.c_str(), "r"));
  while (file) {
    const OpenSslPointer<X509, X509_free> certificate(
        PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr));
    std::tm expiry{};
    if (!certificate || ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry) != 1) break;
    expiries_s.push_back(timegm(&expiry));
  }
  ERR_clear_error();
}

proto::ServerReport::Kind get_kind(CredentialRole role) {
  if (role == CredentialRole::kMonitor) return proto::ServerReport::KIND_MONITOR;
  return role == CredentialRole::kNode ? proto::ServerReport::KIND_NODE
                                       : proto::ServerReport::KIND_GATEWAY;
}

// One network namespace of one kernel lets only one process listen on a fixed address.
uint64_t make_process_token(const std::string& listen_address) {
  std::random_device random;
  std::error_code error;
  const std::string network_namespace = std::filesystem::read_symlink("/proc/self/ns/net", error);
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  const uint64_t listener_id = error || boot_id.empty() || listen_address.ends_with(":0")
                                   ? random()
                                   : compute_checksum(boot_id + network_namespace + listen_address);
  return listener_id << 32 | random() | 1U;
}

void send_final_report(EventLoop& loop, const proto::ServerReport& report) {
  publish_server_report(report);
  proto::Envelope envelope;
  proto::MonitorPing& ping = *envelope.mutable_monitor()->mutable_ping();
  ping.set_feature_version(kFeatureVersion);
  ping.set_forwards_report(true);
  *ping.mutable_server() = report;
  // Only the monitors that exist have a connection.
  for (uint32_t id = 0; id <= kMaxMonitorId; ++id) {
    loop.send(make_monitor_endpoint(id), Lane::kControl, envelope, {});
  }
}

}  // namespace

void send_gateway_stop_report(EventLoop& loop) {
  proto::ServerReport report = get_server_report().value_or(proto::ServerReport());
  report.set_has_stopped(true);
  send_final_report(loop, report);
}

ServerReporter::ServerReporter(const ServerConfig& config, CredentialRole role) : config_(config) {
  report_.set_kind(get_kind(role));
  report_.set_host(config.host.empty() ? boost::asio::ip::host_name() : config.host);
  report_.set_listen_address(config.listen_address);
  report_.set_status_address(config.status_address);
  report_.set_version(PICKET_VERSION);
  report_.set_feature_version(kFeatureVersion);
  report_.set_process_token(make_process_token(config.listen_address));
  read_certificates();
  // The monitors must know a gateway before it has the access keys.
  if (role == CredentialRole::kGateway) publish_server_report(report_);
}

void ServerReporter::send_stop_error(EventLoop& loop, const std::string& error) const {
  proto::ServerReport report = report_;
  // A path in `error` need not be UTF-8, which a string field requires.
  const std::string quoted = fmt::format("{:?}", error.substr(0, kMaxStopErrorBytes));
  report.set_stop_error(quoted);
  send_final_report(loop, report);
}

void ServerReporter::read_certificates() {
  std::vector<int64_t> expiries_s;
  read_expiries(config_.net.tls_ca_file, expiries_s);
  read_expiries(config_.net.tls_certificate_file, expiries_s);
  if (report_.kind() == proto::ServerReport::KIND_GATEWAY) {
    read_expiries(config_.gateway.tls_certificate_file, expiries_s);
  }
  certificate_expiry_s_ = expiries_s.empty() ? 0 : std::ranges::min(expiries_s);
}

StatusSources ServerReporter::start(EventLoop& loop, StatusSources sources) {
  contact_time_ = loop.get_time();
  publish_report(loop, sources);
  sources.collect_metrics = [this, collect_metrics = sources.collect_metrics](MetricSink& sink) {
    collect_metrics(sink);
    sink.add_gauge("build_info", "1, with the program's version as a label.", 1,
                   R"(version=")" PICKET_VERSION R"(")");
    if (certificate_expiry_s_ == 0) return;
    sink.add_gauge("certificate_expiry_timestamp_seconds",
                   "When the first of the server's certificates expires, since 1970.",
                   static_cast<double>(certificate_expiry_s_), "");
  };
  if (report_.kind() != proto::ServerReport::KIND_NODE) return sources;
  loop.handle_failure([this, &loop](const std::string& error) {
    send_stop_error(loop, error);
    // The loop and the store wait for their threads, which a hung disk blocks.
    log(LogLevel::kError, "stopping: {}", error);
    set_exit_deadline([](int) { std::_Exit(EXIT_FAILURE); });
  });
  sources.get_unready_reason = [this, &loop, get_reason = sources.get_unready_reason] {
    const Duration silence = loop.get_time() - contact_time_;
    std::string reason = get_reason();
    return reason.empty() && silence >= kContactTimeout
               ? fmt::format("the node has heard nobody for {} s", silence / 1s)
               : reason;
  };
  return sources;
}

void ServerReporter::publish_report(EventLoop& loop, const StatusSources& sources) {
  proto::ServerReport report = report_;
  report.set_certificate_expiry_s(certificate_expiry_s_);
  if (report.kind() == proto::ServerReport::KIND_NODE) {
    MetricSample sample;
    sources.collect_metrics(sample);
    loop.collect_metrics(sample);
    const TimePoint now = loop.get_time();
    if (std::exchange(received_count_, sample.received_count) != sample.received_count) {
      contact_time_ = now;
    }
    const double elapsed_s =
        std::chrono::duration<double>(now - std::exchange(sample_time_, now)).count();
    update_rates(std::move(sample.read_counts), read_counts_, elapsed_s,
                 *report.mutable_read_rates());
    update_rates(std::move(sample.write_counts), write_counts_, elapsed_s,
                 *report.mutable_write_rates());
  }
  publish_server_report(std::move(report));
  loop.start_timer(kSampleInterval, [this, &loop, sources] { publish_report(loop, sources); });
}

}  // namespace picket
