#include "monitor_harness.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "map/members.h"
#include "monitor/draft.h"

namespace picket::test {
namespace {

constexpr Duration kTickInterval = 50ms;
constexpr uint64_t kTicksPerReport = 8;
constexpr Duration kPeerTimeout = 800ms;

// Stands in for a monitor.
struct PassiveStateMachine final : ReplicatedStateMachine {
  void apply_command(std::string_view command) override {
    proto::StateChange change;
    ASSERT_TRUE(change.ParseFromString(std::string(command)));
    std::ignore = state.apply_change(change);
  }
  std::string save_snapshot() override {
    return encode_state(state.get_map(), state.get_tables()).SerializeAsString();
  }
  Status load_snapshot(std::string_view snapshot) override {
    return state.load_snapshot(snapshot).status();
  }
  void on_leader_change() override {}

  MonitorState state;
};

}  // namespace

ClientProcess::ClientProcess(Runtime& runtime, MonitorClient::Options options)
    : monitors(MonitorClient::create(runtime, std::move(options))) {
  runtime.set_handler(this);
}

void ClientProcess::on_message(const Endpoint& sender, const proto::Envelope& envelope,
                               std::span<const Buffer> bodies) {
  if (envelope.monitor().has_boot_reply()) {
    boot_replies.push_back(envelope.monitor().boot_reply());
  } else if (envelope.monitor().has_fragment_release()) {
    fragment_releases.push_back(envelope.monitor().fragment_release());
  } else {
    monitors->on_message(sender, envelope.monitor(), bodies);
  }
}

void ClientProcess::on_connection_lost(const Endpoint& peer, bool refused) {
  monitors->on_connection_lost(peer, refused);
}

ScriptedNode::ScriptedNode(Harness& harness, uint32_t id, uint32_t rack)
    : host(harness.world.add_host(fmt::format("node{}:1", id))), harness_(harness) {
  boot_request.set_node(id);
  boot_request.set_rack(rack);
  boot_request.set_weight(1);
  boot_request.set_feature_version(kFeatureVersion);
  report_template.set_feature_version(kFeatureVersion);
  boot_request.set_address(host.get_address());
  boot_request.set_host(host.get_address());
  report_template.mutable_disk()->set_sync_count(126);
  report_template.mutable_disk()->set_read_count(100);
  report_template.mutable_disk()->set_sync_median_us(500);
  report_template.mutable_disk()->set_sync_max_us(3000);
}

void ScriptedNode::start() {
  sim::Process& runtime = host.start_process({Role::kNode, boot_request.node()});
  process = &runtime.adopt(std::make_unique<ClientProcess>(
      runtime, MonitorClient::Options{.role = Role::kNode,
                                      .monitor_addresses = harness_.monitor_addresses,
                                      .sync_map_epoch = [this](const std::function<void()>& done) {
                                        if (!boot || !syncs_epochs) return;
                                        boot_request.set_last_map_epoch(
                                            to_number(process->monitors->get_map().epoch));
                                        done();
                                      }}));
  boot.reset();
  boot_request.set_nonce(runtime.get_random());
  heard_times_.clear();
  heard_peers_.clear();
  indexed_epoch_ = {};
  tick_count_ = 0;
  runtime.start_timer(Duration(runtime.get_random() % (kTickInterval / 1ns)),
                      [this] { run_tick(); });
}

bool ScriptedNode::is_running() const {
  return host.get_process() != nullptr && !host.get_process()->is_paused() && boot;
}

bool ScriptedNode::hears(NodeId peer) const {
  const ScriptedNode& other = harness_.nodes.at(to_number(peer));
  return other.is_running() && harness_.world.get_network().is_reachable(other.host, host);
}

void ScriptedNode::index_groups() {
  const ClusterMap& map = process->monitors->get_map();
  if (std::exchange(indexed_epoch_, map.epoch) == map.epoch) return;
  const Member self{NodeId{boot_request.node()}, boot->incarnation()};
  std::map<NodeId, Duration> heard_times;
  primary_groups_.clear();
  blocked_groups_.clear();
  for (const GroupId group : map.get_group_ids()) {
    const GroupRecord& record = map.get_group(group);
    const auto is_up = [&](Member member) { return is_member_up(map, member); };
    if (contains_node(list_holders(record), self.node) &&
        std::ranges::count_if(record.members, is_up) < 2) {
      blocked_groups_.push_back(group);
    }
    if (std::ranges::count(record.members, self) + std::ranges::count(record.learners, self) +
            std::ranges::count(record.next_members, self) ==
        0) {
      continue;
    }
    if (record.primary == self.node) primary_groups_.push_back(group);
    for (const Member& peer : list_replicas(record)) {
      const auto found = heard_times_.find(peer.node);
      heard_times[peer.node] =
          found != heard_times_.end() ? found->second : harness_.world.get_time();
    }
  }
  heard_times.erase(self.node);
  heard_times_ = std::move(heard_times);
}

void ScriptedNode::add_group_report(GroupId group, proto::NodeReport& report) const {
  const ClusterMap& map = process->monitors->get_map();
  const GroupRecord& record = map.get_group(group);
  proto::GroupReport& entry = *report.add_groups();
  entry.set_group(to_number(group));
  entry.set_interval_epoch(to_number(record.interval_epoch));
  size_t member_count = 0;
  for (const Member& member : list_replicas(record)) {
    if (map.is_retired(member) || !map.get_node(member.node).up || !hears(member.node)) continue;
    const ScriptedNode& node = harness_.nodes.at(to_number(member.node));
    member_count += std::ranges::count(record.members, member);
    proto::ReplicaReport& replica = *entry.add_replicas();
    replica.set_node(to_number(member.node));
    replica.set_incarnation(member.incarnation);
    replica.set_boot_id(node.boot->boot_id());
    replica.set_caught_up(node.is_caught_up);
    replica.set_complete(node.is_caught_up && node.has_bodies);
  }
  const bool is_active = 2 * member_count > record.members.size() &&
                         (record.next_members.empty() || activates_joint_intervals);
  entry.set_phase(is_active ? proto::GROUP_ACTIVE : inactive_phase);
}

void ScriptedNode::run_tick() {
  host.get_process()->start_timer(kTickInterval, [this] { run_tick(); });
  proto::MonitorMessage message;
  for (const proto::BootReply& reply : process->boot_replies) {
    if (boot || !reply.error().empty() || reply.nonce() != boot_request.nonce()) continue;
    boot = reply;
    boot_request.set_cluster_id(reply.cluster_id());
    boot_request.set_incarnation(reply.incarnation());
  }
  const ClusterMap& map = process->monitors->get_map();
  if (!boot || to_number(map.epoch) < boot->boot_id()) {
    *message.mutable_boot_request() = boot_request;
    process->monitors->send_to_leader(message);
    return;
  }
  const bool has_new_map = indexed_epoch_ != map.epoch;
  index_groups();
  proto::NodeReport& report = *message.mutable_node_report() = report_template;
  for (auto& [peer, heard_time] : heard_times_) {
    if (hears(peer)) {
      heard_time = harness_.world.get_time();
      heard_peers_.insert(peer);
    }
    const sim::Host& peer_host = harness_.nodes.at(to_number(peer)).host;
    const bool is_refused = peer_host.has_power() && peer_host.get_process() == nullptr;
    if (harness_.world.get_time() - heard_time < kPeerTimeout && !is_refused) continue;
    proto::Suspect& suspect = *report.add_suspects();
    suspect.set_node(to_number(peer));
    suspect.set_boot_id(to_number(map.get_node(peer).boot_id));
    suspect.set_was_heard(heard_peers_.contains(peer));
  }
  const size_t suspect_count = report.suspects_size() + report.stalled_peers_size();
  const bool has_news =
      std::exchange(suspect_count_, suspect_count) != suspect_count || has_new_map;
  if (++tick_count_ % kTicksPerReport != 0 && !has_news) return;
  report.set_node(boot_request.node());
  report.set_boot_id(boot->boot_id());
  report.set_report_sequence(tick_count_);
  report.set_map_epoch(to_number(map.epoch));
  report.set_peer_count(heard_times_.size());
  report.set_has_groups(true);
  for (const GroupId group : primary_groups_) add_group_report(group, report);
  for (const GroupId group : blocked_groups_) {
    proto::ReplicaPosition& replica = *report.add_idle_replicas();
    replica.set_group(to_number(group));
    replica.set_sequence(boot->incarnation() == 1 ? 1 : 0);
  }
  proto::DiskReport& disk = *report.mutable_disk();
  if (disk.free_bytes() == 0 && disk.capacity_bytes() > disk.live_bytes()) {
    disk.set_free_bytes(disk.capacity_bytes() - disk.live_bytes());
  }
  if (edit_report) edit_report(report);
  process->monitors->send_to_leader(message);
}

Harness::Harness() { spdlog::set_level(spdlog::level::err); }

void Harness::start_cluster(const std::vector<uint32_t>& racks, uint64_t group_count) {
  settings.group_count = group_count;
  settings.initial_node_count = racks.size();
  start_monitors();
  for (const uint32_t rack : racks) add_node(rack).start();
  ASSERT_TRUE(wait_until_clean());
  world.run_for(settings.start_grace);
}

void Harness::start_monitors() {
  for (uint32_t id = 0; id < monitor_addresses.size(); ++id) start_monitor(id, true);
  if (admin == nullptr) admin = &add_client(true);
}

void Harness::start_monitor(uint32_t id, bool bootstrap) {
  sim::Host*& host = monitor_hosts[id];
  if (host == nullptr) host = &world.add_host(monitor_addresses.at(id));
  sim::Process& process = host->start_process({Role::kMonitor, id});
  auto monitor = Monitor::start(
      process, host->get_disk(), settings,
      {id, monitor_addresses, bootstrap, [this](const ClusterMap& next) { check_map(next); }});
  ASSERT_TRUE(monitor.ok());
  monitors[id] = &process.adopt(std::move(*monitor));
}

void Harness::propose_stored_change(
    const std::function<proto::StateChange(const MonitorState&, Runtime&)>& make_change) {
  sim::Host& host = *monitor_hosts.at(0);
  host.kill_process();
  sim::Process& process = host.start_process({Role::kMonitor, 0});
  PassiveStateMachine& machine = process.adopt(std::make_unique<PassiveStateMachine>());
  auto opened =
      ReplicatedLog::open(process, host.get_disk(), settings.raft, {0, monitor_addresses}, machine);
  ASSERT_TRUE(opened.ok()) << opened.status().message();
  ReplicatedLog& log = process.adopt(std::move(*opened));
  ASSERT_TRUE(world.run_until([&] { return log.is_leader(); }, 10s));
  log.propose(make_change(machine.state, process).SerializeAsString());
  world.run_for(1s);
  host.kill_process();
}

void Harness::store_state_of_feature_version(uint32_t feature_version) {
  propose_stored_change([&](const MonitorState& state, Runtime& runtime) {
    Draft draft(runtime, state.get_map(), state.get_tables());
    draft.edit_globals().feature_version = feature_version;
    return draft.take_change();
  });
}

// Checks S1 and S13 on every step of the map.
void Harness::check_map(const ClusterMap& next) {
  if (next.epoch <= map.epoch) return;
  primary_change_counts.resize(next.groups.size());
  const bool is_successor = to_number(next.epoch) == to_number(map.epoch) + 1;
  for (size_t group = 0; group < next.groups.size() && is_successor && !map.groups.empty();
       ++group) {
    const GroupId id = next.get_layout().get_id(group);
    const GroupRecord& before = map.get_group(id);
    const GroupRecord& after = next.groups[group];
    primary_change_counts[group] += before.primary != after.primary ? 1 : 0;
    if (!map.is_live(id) || before.primary != after.primary || before.members != after.members ||
        before.next_members != after.next_members ||
        map.get_node(before.primary).boot_id != next.get_node(before.primary).boot_id) {
      EXPECT_EQ(after.interval_epoch, next.epoch) << "group " << group;
    }
    if (before.members != after.members && after.loss_epoch != next.epoch) {
      EXPECT_TRUE(std::ranges::equal(after.members, before.next_members)) << "group " << group;
    }
  }
  map = next;
  if (on_map) on_map();
}

ScriptedNode& Harness::add_node(uint32_t rack) {
  return nodes.emplace_back(*this, nodes.size(), rack);
}

ClientProcess& Harness::add_client(bool is_admin) {
  sim::Host& host = world.add_host(fmt::format("client{}", world.allocate_process_id()));
  sim::Process& process = host.start_process({Role::kClient, 0, is_admin});
  return process.adopt(std::make_unique<ClientProcess>(
      process, MonitorClient::Options{Role::kClient, monitor_addresses}));
}

Result<proto::AdminResult> Harness::run_command(const proto::AdminRequest& request,
                                                ClientProcess* client) {
  std::optional<Result<proto::AdminResult>> result;
  (client != nullptr ? client : admin)->monitors->run_command(request, 10s, [&](auto outcome) {
    result = std::move(outcome);
  });
  EXPECT_TRUE(world.run_until([&] { return result.has_value(); }, 11s));
  return result.value();
}

Status Harness::change_node(uint32_t node, proto::NodeAction action, double value) {
  proto::AdminRequest request;
  proto::NodeChange& change = *request.mutable_change_nodes();
  change.mutable_selector()->add_nodes(node);
  change.set_action(action);
  change.set_value(value);
  change.set_duration_ms(action == proto::NODE_START_MAINTENANCE ? value : 0);
  return run_command(request).status();
}

proto::ClusterStatus Harness::get_status() {
  proto::AdminRequest request;
  request.mutable_get_status();
  return run_command(request)->status();
}

std::optional<uint32_t> Harness::find_leader() const {
  for (const auto& [id, host] : monitor_hosts) {
    const sim::Process* process = host->get_process();
    if (process != nullptr && !process->is_paused() && monitors.at(id)->is_leader()) return id;
  }
  return std::nullopt;
}

bool Harness::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = world.get_time() + timeout;
  while (!condition()) {
    if (world.get_time() >= deadline) return false;
    world.run_for(10ms);
  }
  return true;
}

bool Harness::wait_until_clean(Duration timeout) {
  return wait_until(
      [this] {
        world.run_for(100ms);
        const proto::GroupCounts groups = get_status().groups();
        return groups.total() > 0 && groups.clean() == groups.total();
      },
      timeout);
}

size_t Harness::count_up_nodes() const { return std::ranges::count_if(map.nodes, &NodeRecord::up); }

size_t Harness::count_primaries(uint32_t node) const {
  return std::ranges::count(map.groups, NodeId{node}, &GroupRecord::primary);
}

size_t Harness::count_memberships(uint32_t node) const {
  return std::ranges::count_if(map.groups, [&](const GroupRecord& record) {
    return std::ranges::count(record.members, NodeId{node}, &Member::node) > 0;
  });
}

uint32_t Harness::get_max_primary_change_count() const {
  return std::ranges::max(primary_change_counts);
}

std::vector<uint32_t> make_racks(uint32_t rack_count, uint32_t nodes_per_rack) {
  std::vector<uint32_t> racks;
  racks.reserve(rack_count * nodes_per_rack);
  for (uint32_t node = 0; node < rack_count * nodes_per_rack; ++node) {
    racks.push_back(node % rack_count);
  }
  return racks;
}

}  // namespace picket::test
