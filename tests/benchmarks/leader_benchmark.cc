// Prints the CPU time of a monitor leader's logic in a large cluster, idle and through the failure
// of one of three zones. The nodes are stubs that share its map, and the network is simulated, so
// the figures omit system calls, TLS and the distribution of maps.
//
// Usage: leader_benchmark NODE_COUNT GROUP_COUNT [MAX_REPORTS_PER_S]
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <ctime>
#include <deque>
#include <set>

#include "base/check.h"
#include "map/report_divisor.h"
#include "monitor/monitor.h"
#include "proto/envelope.pb.h"
#include "support/world.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kRackSize = 40;
constexpr uint32_t kZoneCount = 3;
constexpr Duration kTickInterval = 100ms;
constexpr Duration kSampleInterval = 10ms;
constexpr const char* kMonitorAddress = "monitor:1";
constexpr Endpoint kMonitor{Role::kMonitor, 0};

Duration get_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

uint32_t get_zone(NodeId node) { return to_number(node) / kRackSize % kZoneCount; }

class Benchmark {
 public:
  Benchmark(uint32_t node_count, const MonitorSettings& settings)
      : settings_(settings), nodes_(node_count) {
    sim::Host& host = world_.add_host(kMonitorAddress);
    sim::Process& process = host.start_process(kMonitor);
    monitor_ = &process.adopt(*Monitor::start(process, host.get_disk(), settings_,
                                              {0, {kMonitorAddress}, /*bootstrap=*/true, {}}));
    for (uint32_t id = 0; id < node_count; ++id) {
      nodes_[id].process =
          &world_.add_host(fmt::format("node{}:1", id)).start_process({Role::kNode, id});
      nodes_[id].process->set_address(kMonitor, kMonitorAddress);
    }
    run_stubs(0);
  }

  void measure_period(std::string_view name, Duration duration) {
    const uint64_t start_epoch = to_number(monitor_->get_map().epoch);
    report_count_ = 0;
    Duration total_time{};
    Duration longest_time{};
    for (Duration elapsed{}; elapsed < duration; elapsed += kSampleInterval) {
      const Duration start_time = get_cpu_time() - stub_time_;
      world_.run_for(kSampleInterval);
      const Duration time = get_cpu_time() - stub_time_ - start_time;
      total_time += time;
      longest_time = std::max(longest_time, time);
    }
    fmt::print(
        "{}: {:.1f}% busy, at most {} ms of work in 10 ms, {} reports a second, {} epochs, "
        "{} nodes up\n",
        name, 100.0 * total_time / duration, longest_time / 1ms, report_count_ / (duration / 1s),
        to_number(monitor_->get_map().epoch) - start_epoch,
        std::ranges::count_if(monitor_->get_map().nodes, &NodeRecord::up));
    std::fflush(stdout);
  }

  void silence_zone() { silence_time_ = world_.get_time(); }

 private:
  struct Stub {
    sim::Process* process = nullptr;
    std::vector<GroupId> primary_groups;
    std::set<NodeId> peers;
    Epoch interval_epoch{};  // The latest of `primary_groups`.
    Epoch reported_epoch{};
    bool has_accused = false;
    uint64_t tick_count = 0;
  };

  [[nodiscard]] bool is_silent(NodeId node) const { return silence_time_ && get_zone(node) == 0; }

  void index_map() {
    const ClusterMap& map = monitor_->get_map();
    if (std::exchange(indexed_epoch_, map.epoch) == map.epoch) return;
    divisor_.update_divisor(settings_, map);
    for (Stub& stub : nodes_) stub.primary_groups.clear();
    for (const GroupId group : map.get_group_ids()) {
      const GroupRecord& record = map.get_group(group);
      Stub& primary = nodes_[to_number(record.primary)];
      primary.primary_groups.push_back(group);
      primary.interval_epoch = std::max(primary.interval_epoch, record.interval_epoch);
      for (const Member first : record.members) {
        for (const Member second : record.members) {
          if (first != second) nodes_[to_number(first.node)].peers.insert(second.node);
        }
      }
    }
  }

  // Each millisecond, a hundredth of the nodes has its tick.
  void run_stubs(uint32_t phase) {
    constexpr uint32_t kPhaseCount = kTickInterval / 1ms;
    const Duration start_time = get_cpu_time();
    index_map();
    for (uint32_t id = phase; id < nodes_.size(); id += kPhaseCount) {
      if (!is_silent(NodeId{id})) run_tick(id);
    }
    stub_time_ += get_cpu_time() - start_time;
    world_.schedule(1ms, [this, phase] { run_stubs((phase + 1) % kPhaseCount); });
  }

  void run_tick(uint32_t id) {
    const ClusterMap& map = monitor_->get_map();
    Stub& stub = nodes_[id];
    const uint64_t tick = ++stub.tick_count + id / 100;
    const auto is_due = [&](Duration interval) {
      return tick % (interval * divisor_.get_divisor() / kTickInterval) == 0;
    };
    proto::Envelope envelope;
    if (id >= map.nodes.size() || map.nodes[id].incarnation == 0) {
      if (tick % 5 != 0) return;
      fill_boot_request(id, *envelope.mutable_monitor()->mutable_boot_request());
      return stub.process->send(kMonitor, Lane::kControl, envelope, {});
    }
    const bool accuses =
        silence_time_ && world_.get_time() - *silence_time_ >= settings_.peer_timeout;
    const bool has_groups =
        std::exchange(stub.reported_epoch, stub.interval_epoch) != stub.interval_epoch ||
        is_due(settings_.get_max_group_report_interval());
    if (std::exchange(stub.has_accused, accuses) == accuses && !has_groups &&
        !is_due(settings_.get_report_interval())) {
      return;
    }
    proto::NodeReport& report = *envelope.mutable_monitor()->mutable_node_report();
    fill_report(id, report);
    if (has_groups) add_groups(stub, report);
    ++report_count_;
    stub.process->send(kMonitor, Lane::kControl, envelope, {});
  }

  static void fill_boot_request(uint32_t id, proto::BootRequest& request) {
    request.set_node(id);
    request.set_rack(id / kRackSize);
    request.mutable_attributes()->set_zone(get_zone(NodeId{id}));
    request.set_weight(1);
    request.set_nonce(1);
    request.set_feature_version(kFeatureVersion);
    request.set_address(fmt::format("node{}:1", id));
    request.set_host(request.address());
  }

  void fill_report(uint32_t id, proto::NodeReport& report) const {
    const ClusterMap& map = monitor_->get_map();
    const Stub& stub = nodes_[id];
    report.set_node(id);
    report.set_boot_id(to_number(map.nodes[id].boot_id));
    report.set_feature_version(kFeatureVersion);
    report.set_report_sequence(stub.tick_count);
    report.set_map_epoch(to_number(map.epoch));
    report.set_peer_count(stub.peers.size());
    report.mutable_disk()->set_sync_count(100);
    report.mutable_disk()->set_sync_max_us(2000 + id % 1000);
    for (const NodeId peer : stub.peers) {
      if (!stub.has_accused || !is_silent(peer)) continue;
      proto::Suspect& suspect = *report.add_suspects();
      suspect.set_node(to_number(peer));
      suspect.set_boot_id(to_number(map.get_node(peer).boot_id));
      suspect.set_was_heard(true);
    }
  }

  void add_groups(const Stub& stub, proto::NodeReport& report) const {
    const ClusterMap& map = monitor_->get_map();
    report.set_has_groups(true);
    for (const GroupId group : stub.primary_groups) {
      proto::GroupReport& entry = *report.add_groups();
      entry.set_group(to_number(group));
      entry.set_interval_epoch(to_number(map.get_group(group).interval_epoch));
      entry.set_phase(proto::GROUP_ACTIVE);
      for (const Member member : map.get_group(group).members) {
        if (is_silent(member.node)) continue;
        proto::ReplicaReport& replica = *entry.add_replicas();
        replica.set_node(to_number(member.node));
        replica.set_incarnation(member.incarnation);
        replica.set_boot_id(to_number(map.get_node(member.node).boot_id));
        replica.set_caught_up(true);
        replica.set_complete(true);
      }
    }
  }

  MonitorSettings settings_;
  std::deque<Stub> nodes_;
  sim::World world_{1};
  Monitor* monitor_ = nullptr;
  ReportDivisor divisor_;
  Epoch indexed_epoch_{};
  std::optional<Duration> silence_time_;
  Duration stub_time_{};
  int64_t report_count_ = 0;
};

}  // namespace
}  // namespace picket

int main(int argument_count, char** arguments) {
  using namespace std::chrono_literals;
  PICKET_CHECK(argument_count >= 3);
  spdlog::set_level(spdlog::level::err);
  picket::MonitorSettings settings;
  settings.initial_node_count = std::stoull(arguments[1]);
  settings.group_count = std::stoull(arguments[2]);
  if (argument_count > 3) settings.max_reports_per_s = std::stoull(arguments[3]);
  picket::Benchmark benchmark(settings.initial_node_count, settings);
  benchmark.measure_period("start", 20s);
  benchmark.measure_period("idle", 15s);
  benchmark.silence_zone();
  benchmark.measure_period("first 5 s without a zone", 5s);
  benchmark.measure_period("next 10 s", 10s);
}
