#include "test_cluster.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/test_hooks.h"
#include "proto/envelope.pb.h"

namespace picket::raft {

void TestMonitor::apply_command(std::string_view command) {
  cluster_.record_command(commands.size(), command);
  commands.emplace_back(command);
}

std::string TestMonitor::save_snapshot() {
  std::string snapshot;
  for (const std::string& command : commands) {
    snapshot.append(command).push_back('\n');
  }
  return snapshot;
}

Status TestMonitor::load_snapshot(std::string_view snapshot) {
  commands.clear();
  while (!snapshot.empty()) {
    const size_t length = snapshot.find('\n');
    if (length == std::string_view::npos) {
      return {StatusCode::kCorruption, "the snapshot does not end with a newline"};
    }
    apply_command(snapshot.substr(0, length));
    snapshot.remove_prefix(length + 1);
  }
  return {};
}

void TestMonitor::on_message(const Endpoint& sender, const proto::Envelope& envelope,
                             std::span<const Buffer> bodies) {
  proto::RaftMessage message = envelope.raft();
  if (cluster_.older_build_ids.contains(sender.id)) {
    message.set_feature_version(kMinFeatureVersion);
  }
  log->on_message(sender, message, bodies);
}

void TestMonitor::on_connection_lost(const Endpoint& peer, bool refused) {
  log->on_connection_lost(peer, refused);
}

WeakenedRule::WeakenedRule(std::string name) { test_hooks.weakened_rule = std::move(name); }
WeakenedRule::~WeakenedRule() { test_hooks.weakened_rule.clear(); }

TestCluster::TestCluster(uint32_t founder_count, uint64_t seed)
    : listed_count(founder_count), world(seed), founder_count_(founder_count) {
  spdlog::set_level(spdlog::level::off);
  settings.log_file_bytes = 64 * kDiskBlockBytes;
  for (uint32_t id = 0; id < kHostCount; ++id) {
    world.add_host(get_address(id)).on_exit = [this, id](const std::string& error) {
      exit_errors[id] = error;
    };
  }
  get_network().set_observer([this](const sim::MessageView& view) { observe_message(view); });
}

void TestCluster::observe_message(const sim::MessageView& view) {
  const proto::RaftMessage& message = view.envelope.raft();
  max_message_bytes = std::max(max_message_bytes, message.ByteSizeLong());
  if (message.has_append() &&
      leader_boots_.try_emplace(message.term(), message.boot()).first->second != message.boot()) {
    report_violation(fmt::format("term {} has two leaders", message.term()));
  }
}

void TestCluster::record_command(size_t index, std::string_view command) {
  if (index == committed_commands.size()) {
    committed_commands.emplace_back(command);
  } else if (committed_commands.at(index) != command) {
    report_violation(fmt::format("command {} is both {:.20} and {:.20}", index,
                                 committed_commands[index], command));
  }
}

void TestCluster::report_violation(const std::string& description) {
  if (violation.empty()) {
    violation = description;
  }
}

TestMonitor& TestCluster::get_monitor(uint32_t id) {
  PICKET_CHECK(is_running(id));
  return *monitors_.at(id);
}

Status TestCluster::open_monitor(uint32_t id, bool bootstrap) {
  sim::Process& process = get_host(id).start_process({Role::kMonitor, id});
  TestMonitor& monitor = process.adopt(std::make_unique<TestMonitor>(*this));
  const bool is_founder = id < founder_count_;
  ReplicatedLog::Options options{.id = id, .bootstrap = bootstrap && is_founder};
  for (uint32_t other = 0; other < (is_founder ? listed_count : kHostCount); ++other) {
    options.monitor_addresses.push_back(get_address(other));
  }
  if (own_addresses.contains(id)) {
    options.monitor_addresses[id] = own_addresses.at(id);
  }
  auto log = ReplicatedLog::open(process, get_disk(id), settings, std::move(options), monitor);
  if (!log.ok()) {
    kill(id);
    return log.status();
  }
  monitor.log = *std::move(log);
  process.set_handler(&monitor);
  monitors_[id] = &monitor;
  return {};
}

void TestCluster::start(uint32_t id, bool bootstrap) {
  const Status status = open_monitor(id, bootstrap);
  EXPECT_TRUE(status.ok()) << status.message();
}

void TestCluster::start_all() {
  for (uint32_t id = 0; id < founder_count_; ++id) {
    start(id);
  }
  elect(0);
  EXPECT_TRUE(wait_until_converged());
  world.run_for(200ms);
}

void TestCluster::reboot(uint32_t id) {
  get_host(id).cut_power();
  start(id);
}

void TestCluster::stop_in_order(uint32_t id, Duration timeout) {
  get_log(id).require_feature_version(kFeatureVersion);
  get_log(id).announce_stop();
  const Duration deadline = world.get_time() + timeout;
  while (is_running(id) && world.get_time() < deadline && !get_log(id).store_stop_token()) {
    world.run_for(20ms);
  }
  kill(id);
}

void TestCluster::partition(const std::vector<uint32_t>& ids) {
  std::vector<sim::Host*> inside;
  std::vector<sim::Host*> outside;
  for (uint32_t id = 0; id < kHostCount; ++id) {
    (std::ranges::count(ids, id) != 0 ? inside : outside).push_back(&get_host(id));
  }
  get_network().partition(inside, outside);
}

std::optional<uint32_t> TestCluster::find_leader() {
  std::optional<uint32_t> leader;
  for (const auto& [id, monitor] : monitors_) {
    if (is_running(id) && !get_host(id).get_process()->is_paused() && monitor->log->is_leader() &&
        (!leader || monitor->log->get_term() > get_log(*leader).get_term())) {
      leader = id;
    }
  }
  return leader;
}

uint32_t TestCluster::wait_for_leader() {
  EXPECT_TRUE(world.run_until([&] { return find_leader().has_value(); }, 10s));
  return find_leader().value();
}

void TestCluster::elect(uint32_t id) {
  get_network().set_filter([id](const sim::MessageView& view) {
    return view.envelope.raft().has_vote_request() && view.sender.id != id ? sim::Verdict::kDrop
                                                                           : sim::Verdict::kDeliver;
  });
  EXPECT_TRUE(world.run_until([&] { return get_log(id).is_leader(); }, 10s));
  get_network().set_filter({});
}

bool TestCluster::has_applied(uint32_t id, const std::string& command) {
  return is_running(id) && std::ranges::count(get_monitor(id).commands, command) != 0;
}

bool TestCluster::commit(uint32_t id, const std::string& command, Duration timeout) {
  get_log(id).propose(command);
  return world.run_until([&] { return has_applied(id, command); }, timeout);
}

bool TestCluster::is_converged() {
  const std::optional<uint32_t> leader = find_leader();
  return leader &&
         std::ranges::all_of(get_log(*leader).get_monitors(), [&](const MonitorAddress& member) {
           return member.is_voter && is_running(member.id) && get_log(member.id).is_verified() &&
                  get_monitor(member.id).commands.size() == committed_commands.size();
         });
}

bool TestCluster::wait_until_converged(Duration timeout) {
  return world.run_until([&] { return is_converged(); }, timeout) && violation.empty();
}

Status TestCluster::change_monitor(uint32_t id, const std::string& address) {
  const auto result = std::make_shared<std::optional<Status>>();
  get_log(wait_for_leader()).change_monitor(id, address, [result](const Status& status) {
    *result = status;
  });
  EXPECT_TRUE(world.run_until([&] { return result->has_value(); }, 10s));
  return result->value();
}

}  // namespace picket::raft
