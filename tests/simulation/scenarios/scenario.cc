#include "simulation/scenarios/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <stdexcept>

#include "base/test_hooks.h"
#include "store/index/index_rows.h"

namespace picket::sim {
namespace {

bool matches_pattern(const MessagePattern& pattern, const MessageView& message) {
  const auto& group_messages = message.envelope.peer().messages();
  return (pattern.from == nullptr || pattern.from->get_endpoint() == message.sender) &&
         (pattern.to == nullptr || pattern.to->get_endpoint() == message.receiver) &&
         (pattern.kind == GroupMessage::KIND_NOT_SET ||
          std::ranges::count(group_messages, pattern.kind, &GroupMessage::kind_case) > 0) &&
         (!pattern.condition || pattern.condition(message));
}

void require_success(const Status& status) {
  if (!status.ok()) {
    throw std::runtime_error(status.message());
  }
}

Value require_answer(const Call& call, bool is_answered) {
  if (!is_answered) {
    throw std::runtime_error(describe_call(call));
  }
  return call.value;
}

}  // namespace

void Scenario::start_cluster(const ClusterOptions& options) {
  const char* weakened_rule = std::getenv("PICKET_SIMULATION_WEAKEN");
  test_hooks.weakened_rule = weakened_rule == nullptr ? "" : weakened_rule;
  cluster.emplace(options);
  for (NodeServer& node : cluster->get_nodes()) node.get_host().freezes_wall_clock = true;
  get_network().set_filter([this](const MessageView& message) {
    for (const auto& [pattern, verdict] : rules_) {
      if (matches_pattern(pattern, message)) {
        return verdict;
      }
    }
    return Verdict::kDeliver;
  });
  cluster->on_message = [this](const MessageView& message) {
    for (auto& [pattern, count] : counters_) {
      count += matches_pattern(pattern, message) ? 1 : 0;
    }
  };
  require_success(cluster->start());
  p = &get_primary();
  for (NodeServer& node : cluster->get_nodes()) {
    if (std::ranges::count(get_record().members, node.get_id(), &Member::node) == 0) {
      d = d == nullptr ? &node : d;
    } else if (&node != p) {
      (b == nullptr ? b : c) = &node;
    }
  }
  client = &add_client();
}

void Scenario::TearDown() {
  if (!cluster || HasFailure()) {
    return;
  }
  // The test's local variables, which these may refer to, are gone.
  counters_.clear();
  cluster->on_new_epoch = nullptr;
  if (workload_) {
    workload_->stop();
  }
  EXPECT_THAT(check_convergence(*cluster, convergence), testing::IsEmpty());
}

void Scenario::wait_until(const std::function<bool()>& condition, Duration timeout,
                          std::source_location location) {
  if (!cluster->wait_until(condition, timeout, std::min<Duration>(timeout / 10'000, 100ms))) {
    throw std::runtime_error(fmt::format("{}:{}: the condition was not met within {} ms",
                                         location.file_name(), location.line(), timeout / 1ms));
  }
}

void Scenario::wait_until_active(Duration timeout, std::source_location location) {
  wait_until([this] { return cluster->is_active(kGroup); }, timeout, location);
}

void Scenario::wait_until_clean(std::source_location location) {
  wait_until([this] { return cluster->is_clean(); }, 5min, location);
}

void Scenario::wait_for_failover(const NodeServer& former_primary, std::source_location location) {
  wait_until([&] { return &get_primary() != &former_primary && cluster->is_active(kGroup); }, 30s,
             location);
}

void Scenario::add_rule(MessagePattern pattern, Verdict verdict) {
  rules_.emplace_back(std::move(pattern), verdict);
}

void Scenario::stop_replication_to(const NodeServer& node) {
  drop_messages({.to = &node, .kind = GroupMessage::kAppend});
  drop_messages({.to = &node, .kind = GroupMessage::kSnapshotOffer});
}

const size_t& Scenario::count_messages(MessagePattern pattern) {
  return counters_.emplace_back(std::move(pattern), 0).second;
}

void Scenario::cut_off(const std::vector<Host*>& side) {
  std::vector<Host*> others = cluster->get_hosts();
  std::erase_if(others, [&](Host* host) { return std::ranges::count(side, host) > 0; });
  get_network().partition(side, others);
}

void Scenario::change_node(const NodeServer& node, proto::NodeAction action, double value) {
  require_success(
      cluster->get_admin().run_command(make_node_command(node.get_id(), action, value)).status());
}

void Scenario::move_primary_to(const NodeServer& node, std::source_location location) {
  change_node(node, proto::NODE_SET_PRIMARY_AFFINITY, 100);
  for (const NodeServer& other : cluster->get_nodes()) {
    if (&other != &node) {
      change_node(other, proto::NODE_SET_PRIMARY_AFFINITY, 0);
    }
  }
  wait_until([&] { return &get_primary() == &node; }, 2min, location);
}

void Scenario::pause_monitors() {
  for (MonitorServer& monitor : cluster->get_monitors()) {
    monitor.pause();
  }
}

void Scenario::wait_until_booted(const NodeServer& node) {
  wait_until([&] { return node.is_running() && node.get_node().is_booted(); });
}

void Scenario::restart_with_lost_index(NodeServer& node) {
  node.cut_power();
  node.corrupt_index();
  node.start();
}

void Scenario::write_checkpoint(NodeServer& node) {
  node.get_host().get_process()->defer([&] { node.get_store().write_checkpoint([] {}); });
  run_for(2s);
}

void Scenario::remove_row_and_its_hash(NodeServer& node, const std::string& key) {
  node.shut_down();
  wait_until([&] { return !node.is_running(); });
  MemoryIndexState::Entries& entries = node.get_index().entries;
  const auto found = std::ranges::find_if(entries, [&](const auto& entry) {
    return entry.first.starts_with(to_number(RowKind::kObject)) && entry.first.ends_with(key);
  });
  if (found == entries.end()) throw std::runtime_error("the index has no row of " + key);
  std::string& totals_value =
      entries.at(make_row_key(RowKind::kTable, get_row_owner(found->first)));
  disk_format::ObjectRow row;
  disk_format::TableRow totals;
  require_success(parse_row(found->second, row));
  require_success(parse_row(totals_value, totals));
  totals.set_object_count(totals.object_count() - 1);
  totals.set_hash_sum(totals.hash_sum() - hash_row(get_row_suffix(found->first), row));
  totals_value = totals.SerializeAsString();
  entries.erase(found);
  node.start();
  wait_until_booted(node);
  wait_until_clean();
}

std::string Scenario::get_problems() {
  proto::AdminRequest request;
  request.mutable_get_status();
  const Result<proto::AdminResult> result = cluster->get_admin().run_command(request);
  require_success(result.status());
  return fmt::to_string(fmt::join(result->status().problems(), "\n"));
}

SimulatedClient& Scenario::add_client(const SettingValues& settings) {
  SimulatedClient& added = cluster->add_client(settings);
  const Call& put = added.put("first");
  require_answer(put, put.is_ok());
  const Call& get = added.get("first");
  require_answer(get, get.is_ok());
  return added;
}

void Scenario::start_load(double write_probability) {
  load_plan_ = {.client_settings = {{}, {}},
                .duration = 5s,
                .hot_key_count = 2,
                .cold_key_count = 50,
                .write_probability = write_probability,
                .max_body_bytes = 1000};
  workload_.emplace(*cluster, load_plan_);
}

Value Scenario::put_object(const std::string& key, size_t size) {
  const Call& call = client->put(key, {.size = size});
  return require_answer(call, call.is_ok());
}

void Scenario::remove_object(const std::string& key) {
  const Call& call = client->remove(key);
  require_answer(call, call.is_ok());
}

std::map<std::string, Value> Scenario::put_objects(const std::string& prefix, size_t count,
                                                   size_t size) {
  std::map<std::string, Value> values;
  for (size_t index = 0; index < count; ++index) {
    const std::string key = prefix + std::to_string(index);
    values[key] = put_object(key, size);
  }
  return values;
}

Value Scenario::read_value(const std::string& key) {
  const Call& call = client->get(key);
  return require_answer(call, is_answered(call));
}

void Scenario::expect_values(const std::map<std::string, Value>& values) {
  for (const auto& [key, value] : values) {
    EXPECT_EQ(read_value(key), value) << "key " << key;
  }
}

}  // namespace picket::sim
