// Every node's link gains delay, as from other clients' uploads, and the nodes themselves are idle.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

struct LinkLoad {
  DurationRange delay;  // Drawn for each link every 20 ms.
  int reads_per_s = 300;
  int client_count = 1;
  Duration warm_up_duration = 4s;  // Then the links are delayed for 10 s.
};

class QueuedLinks : public Scenario {
 protected:
  size_t count_failed_reads(const LinkLoad& load) {
    start_cluster({.group_count = 16});
    put_objects("key", 200);
    std::vector<SimulatedClient*> readers{client};
    while (std::ssize(readers) < load.client_count) readers.push_back(&cluster->add_client());
    // No key is read twice in one round trip, so that no read is shared.
    const int key_count = load.reads_per_s * 2 / 3;
    const auto get_key = [&](int index) { return "key" + std::to_string(index % key_count); };
    std::vector<const Call*> calls;
    const int64_t first_delayed_index = load.reads_per_s * load.warm_up_duration / 1s;
    for (int index = 0; index < first_delayed_index + 10 * load.reads_per_s; ++index) {
      if (index >= first_delayed_index && index % (load.reads_per_s / 50) == 0)
        delay_links(load.delay);
      calls.push_back(&readers[index % readers.size()]->start_get(get_key(index)));
      run_for(Duration(1s) / load.reads_per_s);
    }
    for (const SimulatedClient* reader : readers) {
      wait_until([&] { return reader->get_pending_count() == 0; });
    }
    return std::ranges::count_if(calls, [](const Call* call) {
      return !call->is_ok() && call->code != StatusCode::kNotFound;
    });
  }

 private:
  void delay_links(DurationRange range) {
    for (NodeServer& node : cluster->get_nodes()) {
      const Duration delay = cluster->get_world().get_random().draw_duration(range);
      get_network().set_link_conditions(node.get_host(), {.delay = delay});
    }
  }
};

TEST_F(QueuedLinks, ShortQueueCausesNoRefusal) {
  EXPECT_EQ(count_failed_reads({.delay = {2ms, 2ms}}), 0);
}

TEST_F(QueuedLinks, LongQueueCausesNoRefusal) {
  EXPECT_EQ(count_failed_reads({.delay = {20ms, 20ms}, .warm_up_duration = 300ms}), 0);
}

TEST_F(QueuedLinks, VaryingQueueCausesNoRefusal) {
  EXPECT_EQ(count_failed_reads({.delay = {0ms, 20ms}}), 0);
}

TEST_F(QueuedLinks, SeveralClientsAtAHighRateGetNoRefusal) {
  EXPECT_EQ(count_failed_reads({.delay = {20ms, 20ms}, .reads_per_s = 1200, .client_count = 4}), 0);
}

TEST_F(QueuedLinks, SurgeAtTheSameTimeCausesNoRefusal) {
  const size_t failed_count =
      count_failed_reads({.delay = {20ms, 20ms}, .reads_per_s = 4500, .warm_up_duration = 300ms});
  EXPECT_EQ(failed_count, 0);
}

}  // namespace
}  // namespace picket::sim
