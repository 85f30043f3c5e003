#include "simulation/random/workload.h"

#include <fmt/format.h>

#include <algorithm>

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMaxBurstSize = 5;
constexpr int kNewKeyReadCount = 2;
constexpr size_t kMaxClientCount = 8;
constexpr size_t kMaxPendingCallsPerClient = 40;
// The linearizability check is exponential in the number of concurrent writes of one key.
constexpr ptrdiff_t kMaxPendingWritesPerKey = 5;

}  // namespace

Workload::Workload(Cluster& cluster, const SeedPlan& plan)
    : cluster_(cluster), plan_(plan), random_(cluster.get_world().get_random()) {
  for (const SettingValues& settings : plan.client_settings) {
    clients_.push_back(&cluster.add_client(settings));
  }
  start_burst();
}

void Workload::start_burst() {
  if (is_stopped_) {
    return;
  }
  World& world = cluster_.get_world();
  if (plan_.adds_clients && clients_.size() < kMaxClientCount && random_.draw_bool(0.01)) {
    clients_.push_back(&cluster_.add_client(random_.draw_element(plan_.client_settings)));
  }
  if (random_.draw_bool(plan_.new_key_probability)) {
    upload_new_key();
  }
  const std::string key = draw_key();
  const Duration spread = random_.draw_choice<Duration>({0ms, 1ms, 4ms, 30ms});
  for (uint64_t count = random_.draw_integer(1, kMaxBurstSize); count > 0; --count) {
    world.schedule(random_.draw_duration({0ms, spread}), [this, key] { start_operation(key); });
  }
  const Duration mean_interval = plan_.duration * ((kMaxBurstSize + 1) / 2) / kMinOperationCount;
  world.schedule(random_.draw_duration({0ms, 2 * mean_interval}), [this] { start_burst(); });
}

// A deposed primary must not report such a key as absent (S9).
void Workload::upload_new_key() {
  const std::string key = fmt::format("new/{}", new_key_count_++);
  if (SimulatedClient* client = draw_ready_client()) {
    client->start_put(key, {.size = kTokenBytes});
  }
  for (int count = 0; count < kNewKeyReadCount; ++count) {
    cluster_.get_world().schedule(random_.draw_duration({0ms, 50ms}), [this, key] {
      if (SimulatedClient* client = draw_ready_client()) {
        client->start_get(key);
      }
    });
  }
}

// Returns null if the drawn client cannot start a call now.
SimulatedClient* Workload::draw_ready_client() {
  SimulatedClient* client = random_.draw_element(clients_);
  const bool is_ready = !is_stopped_ && !client->is_idle && !client->get_process().is_paused() &&
                        client->get_pending_count() < kMaxPendingCallsPerClient;
  return is_ready ? client : nullptr;
}

// A lost write of a cold key stays visible, because little overwrites it.
std::string Workload::draw_key() {
  return random_.draw_bool(0.6) ? fmt::format("hot/{}", random_.draw_index(plan_.hot_key_count))
                                : fmt::format("cold/{}", random_.draw_index(plan_.cold_key_count));
}

void Workload::start_operation(const std::string& key) {
  SimulatedClient* client = draw_ready_client();
  if (client == nullptr) {
    return;
  }
  ++operation_count_;
  const auto pending_count =
      std::ranges::count_if(writes_[key], [](const Call* call) { return !call->is_finished(); });
  if (random_.draw_bool(plan_.write_probability) && pending_count < kMaxPendingWritesPerKey) {
    start_write(*client, key);
  } else {
    start_read(*client, key);
  }
}

// Returns the value of a recent put whose version a client has seen.
std::optional<Value> Workload::draw_known_value(const std::string& key) {
  const std::vector<const Call*>& writes = writes_[key];
  for (auto write = writes.rbegin(); write != writes.rend(); ++write) {
    const Value value = (*write)->value;
    if (value != kAbsent && cluster_.get_history().get_put(value).version &&
        random_.draw_bool(0.85)) {
      return value;
    }
  }
  return std::nullopt;
}

void Workload::start_write(SimulatedClient& client, const std::string& key) {
  std::optional<Value> expected_value;
  if (random_.draw_bool(0.2)) {
    expected_value = draw_known_value(key);
  }
  if (random_.draw_bool(0.25)) {
    writes_[key].push_back(&client.start_remove(key, expected_value));
    return;
  }
  if (random_.draw_bool(0.1)) {
    expected_value = kAbsent;
  }
  size_t size =
      random_.draw_bool(0.03) ? 0 : random_.draw_integer(kTokenBytes, plan_.max_body_bytes);
  if (random_.draw_bool(plan_.equal_body_probability)) size = kEqualBodyBytes;
  writes_[key].push_back(&client.start_put(key, {size, expected_value}));
}

void Workload::start_read(SimulatedClient& client, const std::string& key) {
  if (random_.draw_bool(0.05)) {
    client.start_list({.prefix = random_.draw_choice({"", "hot/", "cold/1"}),
                       .start_after = random_.draw_bool(0.3) ? key : "",
                       .limit = random_.draw_choice<uint32_t>({1, 3, 1000})});
  } else if (random_.draw_bool(0.1)) {
    client.start_stat(key);
  } else if (random_.draw_bool(0.1)) {
    client.start_get(key, ByteRange{random_.draw_index(plan_.max_body_bytes / 2),
                                    random_.draw_integer(1, plan_.max_body_bytes)});
  } else {
    client.start_get(key);
  }
}

}  // namespace picket::sim
