// A node's count of pending reads, which max_pending_reads limits.
#include <fmt/format.h>

#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

class PendingReads : public Scenario {
 protected:
  void set_index_latency(Duration latency) {
    p->get_host().get_process()->background_latency = {latency, latency};
  }
};

// The lookup finishes after the split, and the store then announces the body's delay.
TEST_F(PendingReads, ReadFromABodyDirectoryDuringASplitCountsOnce) {
  start_cluster({.settings = {{"store_cache_bytes", "0"}, {"split_delay_ms", "0"}},
                 .body_directory_mask = UINT64_MAX});
  const Value value = put_object("photo", 200'000);
  write_checkpoint(*p);
  const size_t& refusal_count = count_messages({.condition = [](const MessageView& message) {
    return message.envelope.client_reply().status() == proto::REPLY_OVERLOADED;
  }});
  set_index_latency(80ms);
  const Call& get = client->start_get("photo");
  run_for(3ms);
  ASSERT_TRUE(cluster->get_admin().run_command(make_split_command(2, true)).ok());
  EXPECT_EQ(client->wait_for(get).value, value);
  set_index_latency(10us);
  wait_until_clean();
  expect_values(put_objects("later", 20));
  EXPECT_EQ(refusal_count, 0);
}

TEST_F(PendingReads, HealthNamesANodeThatRefusesEveryRead) {
  start_cluster({.settings = {{"store_cache_bytes", "0"}, {"max_pending_reads", "8"}}});
  set_index_latency(10s);
  for (int index = 0; index < 10; ++index) client->start_get(std::to_string(index));
  const auto is_reported = [this] {
    return get_problems().find(fmt::format("node {} is refusing every read",
                                           to_number(p->get_id()))) != std::string::npos;
  };
  wait_until(is_reported);
  set_index_latency(10us);
  wait_until([&] { return !is_reported(); });
}

}  // namespace
}  // namespace picket::sim
