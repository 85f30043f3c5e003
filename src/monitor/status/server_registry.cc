#include "monitor/status/server_registry.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>
#include <utility>

#include "raft/replicated_log.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// Every monitor is pinged at least every 5 s.
constexpr Duration kReportLifetime = 12s;
constexpr size_t kMaxReportBytes = 2048;
constexpr size_t kMaxGatewayCount = 1024;
constexpr size_t kMaxListedGatewayCount = 10;
constexpr std::chrono::seconds kMaxClockOffset = 1min;  // Short-lived presigned URLs notice more.
constexpr size_t kLoadSampleCount = 300;
constexpr std::chrono::days kCertificateWarningPeriod{14};
constexpr double kFirstLatencyBoundS = 62.5e-6;  // Of a DurationHistogram, whose bounds double.

void add_rates(const google::protobuf::RepeatedField<float>& rates, std::vector<double>& sums) {
  sums.resize(std::max<size_t>(sums.size(), rates.size()));
  for (int index = 0; index < rates.size(); ++index) {
    if (std::isfinite(rates[index]) && rates[index] > 0) sums[index] += rates[index];
  }
}

proto::RequestLoad summarize_rates(std::vector<double> rates) {
  proto::RequestLoad load;
  std::partial_sum(rates.begin(), rates.end(), rates.begin());
  if (rates.empty() || rates.back() == 0) return load;
  const auto find_latency_s = [&](double fraction) {
    const auto bucket = std::ranges::lower_bound(rates, fraction * rates.back());
    return std::ldexp(kFirstLatencyBoundS, static_cast<int>(bucket - rates.begin()));
  };
  load.set_requests_per_s(rates.back());
  load.set_median_latency_s(find_latency_s(0.5));
  load.set_p99_latency_s(find_latency_s(0.99));
  return load;
}

// A server that listens on every interface is reached at the host of `server_address`.
std::string make_reachable(const std::string& status_address, const std::string& server_address) {
  if (!status_address.starts_with("0.0.0.0:") && !status_address.starts_with("[::]:")) {
    return status_address;
  }
  return server_address.substr(0, server_address.rfind(':')) +
         status_address.substr(status_address.rfind(':'));
}

// A process that has its predecessor's listening socket also has its listener token.
uint64_t get_listener_token(uint64_t process_token) {
  return process_token & ~uint64_t{UINT32_MAX};
}

}  // namespace

std::string ServerRegistry::GatewayKey::describe_gateway() const {
  return fmt::format(
      "the gateway at {:?} on {:?}{}", name.second, name.first,
      name.second.starts_with(source_address) ? "" : fmt::format(" ({})", source_address));
}

bool ServerRegistry::is_recent(TimePoint time) const {
  return runtime_.get_time() - time < kReportLifetime;
}

void ServerRegistry::on_report(const Endpoint& sender, const proto::ServerReport& report,
                               std::optional<Epoch> outdated_epoch) {
  if (report.ByteSizeLong() > kMaxReportBytes) return;
  const TimePoint now = runtime_.get_time();
  Entry entry{
      .report = report, .time = now, .outdated_epoch = outdated_epoch, .outdated_time = now};
  if (sender.role == Role::kMonitor && sender.id <= kMaxMonitorId) {
    monitors_[sender.id] = std::move(entry);
  } else if (sender.role == Role::kNode && sender.id < kMaxNodeCount) {
    nodes_[sender.id] = std::move(entry);
  } else if (report.kind() == proto::ServerReport::KIND_GATEWAY &&
             (sender.is_gateway || sender.is_admin)) {
    const GatewayKey key{{report.host(), report.listen_address()},
                         runtime_.get_source_address(sender)};
    auto previous = gateways_.find(key);
    if (previous == gateways_.end()) {
      // Another monitor may know this process by another source address.
      previous = std::ranges::find_if(gateways_, [&](const auto& other) {
        return (other.second.is_adopted || report.process_token() != 0) &&
               other.first.name == key.name &&
               other.second.report.process_token() == report.process_token();
      });
    }
    const bool is_other_process = previous != gateways_.end() &&
                                  previous->second.report.process_token() != report.process_token();
    if (is_other_process && !report.has_stopped()) add_unlisted_process(previous->second);
    if (const uint64_t token = get_listener_token(report.process_token()); token != 0) {
      unlisted_processes_.erase(token);
    }
    if (is_other_process && report.has_stopped()) return;
    if (previous != gateways_.end()) {
      // The reports of one process's threads can be reordered.
      if (!is_other_process && previous->second.report.has_stopped()) {
        entry.report.set_has_stopped(true);
      }
      if (previous->second.outdated_epoch == outdated_epoch && is_recent(previous->second.time)) {
        entry.outdated_time = previous->second.outdated_time;
      }
      gateways_.erase(previous);
    }
    if (gateways_.size() >= kMaxGatewayCount) return add_unlisted_process(entry);
    gateways_[key] = std::move(entry);
  }
}

void ServerRegistry::add_unlisted_process(uint64_t token, const UnlistedProcess& process) {
  token = unlisted_processes_.size() < kMaxGatewayCount ? get_listener_token(token) : 0;
  UnlistedProcess& known = unlisted_processes_.try_emplace(token, process).first->second;
  known = {std::min(known.epoch, process.epoch), std::max(known.report_time, process.report_time)};
}

void ServerRegistry::add_unlisted_process(const Entry& gateway) {
  const proto::ServerReport& report = gateway.report;
  if (report.has_stopped()) return;
  add_unlisted_process(report.process_token(), {Epoch{report.min_map_epoch()}, gateway.time});
}

void ServerRegistry::on_foreign_node(uint64_t id) {
  if (id < kMaxNodeCount) foreign_node_times_[id] = runtime_.get_time();
}

void ServerRegistry::on_leader_status(const proto::ClusterStatus& status) {
  forget_gateways();
  adopt_gateways(status.gateways());
}

void ServerRegistry::adopt_gateway_list(const proto::GatewayList& list) {
  adopt_gateways(list.gateways());
  const std::set<uint64_t> stopped_tokens(list.stopped_process_tokens().begin(),
                                          list.stopped_process_tokens().end());
  std::set<uint64_t> listed_tokens;
  for (auto& [key, entry] : gateways_) {
    if (stopped_tokens.contains(entry.report.process_token())) entry.report.set_has_stopped(true);
    // A stopped entry does not count for its successor, because any report can replace it.
    if (entry.report.has_stopped()) continue;
    listed_tokens.insert(get_listener_token(entry.report.process_token()));
  }
  const auto add_process = [this](const proto::GatewayStatus& process) {
    add_unlisted_process(process.process_token(),
                         {Epoch{process.min_map_epoch()}, runtime_.get_time()});
  };
  for (const proto::GatewayStatus& gateway : list.gateways()) {
    const uint64_t token = gateway.process_token();
    if (!stopped_tokens.contains(token) && !listed_tokens.contains(get_listener_token(token))) {
      add_process(gateway);
    }
  }
  listed_tokens.erase(0);
  for (const proto::GatewayStatus& process : list.unlisted_processes()) {
    if (!listed_tokens.contains(get_listener_token(process.process_token()))) add_process(process);
  }
}

void ServerRegistry::adopt_gateways(
    const google::protobuf::RepeatedPtrField<proto::GatewayStatus>& gateways) {
  // By name and process token.
  std::map<std::pair<decltype(GatewayKey::name), uint64_t>, int> missing_counts;
  for (const proto::GatewayStatus& gateway : gateways)
    ++missing_counts[{{gateway.host(), gateway.address()}, gateway.process_token()}];
  for (const auto& [key, entry] : gateways_)
    --missing_counts[{key.name, entry.report.process_token()}];
  for (const proto::GatewayStatus& gateway : gateways) {
    if (gateways_.size() >= kMaxGatewayCount) break;
    const GatewayKey key{{gateway.host(), gateway.address()}, gateway.source_address()};
    if (const auto known = gateways_.find(key); known != gateways_.end()) {
      proto::ServerReport& report = known->second.report;
      if (known->second.is_adopted) {
        if (report.process_token() != gateway.process_token()) report.clear_has_stopped();
        report.set_process_token(gateway.process_token());
        report.set_min_map_epoch(gateway.min_map_epoch());
      }
      continue;
    }
    if (missing_counts[{key.name, gateway.process_token()}]-- <= 0) continue;
    const std::chrono::seconds silence(std::min<uint64_t>(gateway.silence_s(), INT32_MAX));
    Entry entry{.time = runtime_.get_time() - silence, .is_adopted = true};
    entry.report.set_version(gateway.version());
    entry.report.set_feature_version(gateway.feature_version());
    entry.report.set_process_token(gateway.process_token());
    entry.report.set_min_map_epoch(gateway.min_map_epoch());
    gateways_.emplace(key, std::move(entry));
  }
}

size_t ServerRegistry::forget_gateways() {
  return std::erase_if(gateways_,
                       [&](const auto& entry) { return !is_recent(entry.second.time); }) +
         std::erase_if(unlisted_processes_,
                       [&](const auto& entry) { return !is_recent(entry.second.report_time); });
}

void ServerRegistry::forget_unlisted_gateways(const proto::GatewayList& list) {
  std::erase_if(gateways_, [&](const auto& known) {
    const auto is_same_gateway = [&](const proto::GatewayStatus& gateway) {
      return known.first.name == std::pair(gateway.host(), gateway.address()) &&
             (known.first.source_address == gateway.source_address() ||
              known.second.report.process_token() == gateway.process_token());
    };
    return !is_recent(known.second.time) && std::ranges::none_of(list.gateways(), is_same_gateway);
  });
}

proto::GatewayList ServerRegistry::list_gateways(Epoch max_epoch) const {
  proto::ClusterStatus status;
  add_gateways(status);
  proto::GatewayList list;
  list.mutable_gateways()->Swap(status.mutable_gateways());
  for (proto::GatewayStatus& gateway : *list.mutable_gateways()) {
    gateway.clear_up();
    gateway.clear_silence_s();
    gateway.set_min_map_epoch(std::min(gateway.min_map_epoch(), to_number(max_epoch)));
  }
  for (const auto& [key, entry] : gateways_) {
    if (entry.report.has_stopped()) list.add_stopped_process_tokens(entry.report.process_token());
  }
  for (const auto& [token, process] : unlisted_processes_) {
    proto::GatewayStatus& stored_process = *list.add_unlisted_processes();
    stored_process.set_process_token(token);
    stored_process.set_feature_version(kMinFeatureVersion);  // A leader of 0.4.0 needs it.
    stored_process.set_min_map_epoch(to_number(std::min(process.epoch, max_epoch)));
  }
  return list;
}

std::optional<Epoch> ServerRegistry::find_gateway_epoch() const {
  std::optional<Epoch> min_epoch;
  for (const auto& [key, entry] : gateways_) {
    const Epoch epoch{entry.report.min_map_epoch()};
    min_epoch = std::min(min_epoch.value_or(epoch), epoch);
  }
  for (const auto& [token, process] : unlisted_processes_) {
    min_epoch = std::min(min_epoch.value_or(process.epoch), process.epoch);
  }
  return min_epoch;
}

void ServerRegistry::sample_load(const ClusterMap& map) {
  const TimePoint now = runtime_.get_time();
  const Duration elapsed = now - std::exchange(load_sample_time_, now);
  const size_t interval_count = load_history_.empty() ? 1 : elapsed / kSampleInterval;
  load_history_.resize(load_history_.size() +
                       std::clamp<size_t>(interval_count, 1, kLoadSampleCount));
  while (load_history_.size() > kLoadSampleCount) load_history_.pop_front();
  proto::LoadSample& sample = load_history_.back();
  if (map.nodes.empty()) return;
  std::vector<double> read_rates;
  std::vector<double> write_rates;
  for (uint32_t id = 0; id < map.nodes.size(); ++id) {
    if (!map.nodes[id].up) continue;
    const auto found = nodes_.find(id);
    if (found == nodes_.end() || !is_recent(found->second.time)) return;
    add_rates(found->second.report.read_rates(), read_rates);
    add_rates(found->second.report.write_rates(), write_rates);
  }
  *sample.mutable_reads() = summarize_rates(std::move(read_rates));
  *sample.mutable_writes() = summarize_rates(std::move(write_rates));
}

void ServerRegistry::add_load_history(proto::ClusterStatus& status) const {
  status.mutable_load_history()->Assign(load_history_.begin(), load_history_.end());
  status.set_load_interval_ms(kSampleInterval / 1ms);
}

void ServerRegistry::add_servers(proto::ClusterStatus& status) const {
  // A server that runs and no longer reports has been replaced by a build that does not.
  for (proto::MonitorStatus& monitor : *status.mutable_monitors()) {
    const auto found = monitors_.find(monitor.id());
    if (found == monitors_.end()) continue;
    const proto::ServerReport& report = found->second.report;
    monitor.set_host(report.host());
    monitor.set_status_address(make_reachable(report.status_address(), monitor.address()));
    if (is_recent(found->second.time) || !monitor.is_reachable())
      monitor.set_version(report.version());
  }
  for (proto::NodeStatus& node : *status.mutable_nodes()) {
    const auto found = nodes_.find(node.id());
    if (found == nodes_.end()) continue;
    const proto::ServerReport& report = found->second.report;
    if (is_recent(found->second.time) || !node.up()) node.set_version(report.version());
    if (!node.up() && !report.stop_error().empty()) {
      node.set_down_reason("it exited with the error " + report.stop_error());
    }
  }
  for (const auto& [id, time] : foreign_node_times_) {
    if (is_recent(time)) {
      status.add_problems(fmt::format("node {} calls with the disk of another cluster", id));
    }
  }
  add_gateways(status);
  add_certificate_problem(status);
}

void ServerRegistry::add_gateways(proto::ClusterStatus& status) const {
  size_t problem_count = 0;
  for (const auto& [key, entry] : gateways_) {
    proto::GatewayStatus& gateway = *status.add_gateways();
    gateway.set_host(key.name.first);
    gateway.set_address(key.name.second);
    gateway.set_source_address(key.source_address);
    gateway.set_version(entry.report.version());
    gateway.set_feature_version(entry.report.feature_version());
    gateway.set_process_token(entry.report.process_token());
    gateway.set_min_map_epoch(entry.report.min_map_epoch());
    gateway.set_up(is_recent(entry.time));
    gateway.set_silence_s((runtime_.get_time() - entry.time) / 1s);
    const std::string problem = describe_problem(entry);
    if (!problem.empty() && ++problem_count <= kMaxListedGatewayCount) {
      status.add_problems(fmt::format("{} {}", key.describe_gateway(), problem));
    }
  }
}

std::string ServerRegistry::describe_problem(const Entry& gateway) const {
  if (!is_recent(gateway.time)) {
    return fmt::format("has not called for {} s; if it was removed, run `picket gateway forget`",
                       (runtime_.get_time() - gateway.time) / 1s);
  }
  if (gateway.report.feature_version() < kMinFeatureVersion) {
    return "is older than release 0.4.0, and gets no access keys: upgrade it";
  }
  if (gateway.outdated_epoch && gateway.time - gateway.outdated_time >= kReportLifetime) {
    return fmt::format("applies no map after epoch {}: see its log, and restart it",
                       to_number(*gateway.outdated_epoch));
  }
  const std::chrono::seconds offset(gateway.report.clock_offset_s());
  if (offset >= kMaxClockOffset || offset <= -kMaxClockOffset) {
    return fmt::format(
        "has a clock that differs from the monitors' by {:+} s; S3 signatures allow 15 minutes",
        offset.count());
  }
  return gateway.report.problem();
}

void ServerRegistry::add_certificate_problem(proto::ClusterStatus& status) const {
  const int64_t now_s = runtime_.get_wall_time().time_since_epoch() / 1s;
  int64_t first_expiry_s = now_s + kCertificateWarningPeriod / 1s;
  const int64_t limit_s = first_expiry_s;
  std::string first_server;
  size_t count = 0;
  const auto check_server = [&](const Entry& entry, const auto& describe) {
    const int64_t expiry_s = entry.report.certificate_expiry_s();
    if (expiry_s <= 0 || expiry_s >= limit_s || !is_recent(entry.time)) return;
    ++count;
    if (expiry_s >= first_expiry_s) return;
    first_expiry_s = expiry_s;
    first_server = describe();
  };
  for (const auto& [id, entry] : monitors_) {
    check_server(entry, [&] { return fmt::format("monitor {}", id); });
  }
  for (const auto& [id, entry] : nodes_) {
    check_server(entry, [&] { return fmt::format("node {}", id); });
  }
  for (const auto& [key, entry] : gateways_) {
    check_server(entry, [&] { return key.describe_gateway(); });
  }
  if (count == 0) return;
  status.add_problems(fmt::format(
      "a certificate of {} {}{}: renew, and reload the server", first_server,
      first_expiry_s <= now_s ? "has expired"
                              : fmt::format("expires in {} h", (first_expiry_s - now_s) / 3600),
      count > 1 ? fmt::format(", and those of {} more servers within {} days", count - 1,
                              kCertificateWarningPeriod.count())
                : ""));
}

}  // namespace picket
