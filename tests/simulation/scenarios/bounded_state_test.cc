// State that must not grow with the age of the cluster.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

using BoundedState = Scenario;

TEST_F(BoundedState, GroupStaysUncleanForFiftyThousandEpochs) {
  constexpr uint64_t kEpochCount = 50'000;
  start_cluster(
      {.settings = {{"raft_log_file_bytes", "262144"}, {"log_retention_entries", "100"}}});
  c->cut_power();
  const uint64_t first_epoch = to_number(cluster->get_map().epoch);
  std::vector<uint64_t> monitor_disk_bytes;
  proto::AdminRequest request;
  for (uint64_t index = 0; index < kEpochCount; ++index) {
    request.set_set_recovery_paused(index % 2 == 0);
    ASSERT_TRUE(cluster->get_admin().run_command(request).ok());
    if (index % 100 == 99) {
      put_object("key" + std::to_string(index % 1000));
      monitor_disk_bytes.push_back(cluster->get_monitors()[0].get_disk().get_used_bytes());
      ASSERT_LE(get_replica(*p).log_entry_count, 101);
    }
  }
  ASSERT_GE(to_number(cluster->get_map().epoch), first_epoch + kEpochCount);
  const auto middle = monitor_disk_bytes.begin() + std::ssize(monitor_disk_bytes) / 2;
  EXPECT_LE(*std::max_element(middle, monitor_disk_bytes.end()),
            *std::max_element(monitor_disk_bytes.begin(), middle) * 5 / 4);

  size_t received_bytes = 0;
  count_messages({.to = c, .condition = [&](const MessageView& message) {
                    received_bytes += message.envelope.ByteSizeLong();
                    for (const Buffer& body : message.bodies) {
                      received_bytes += body.size();
                    }
                    return false;
                  }});
  c->start();
  wait_until([&] { return cluster->is_clean(); }, 10s);
  EXPECT_LT(received_bytes, kEpochCount) << "less than one byte for each missed epoch";
}

TEST_F(BoundedState, RequestTableAndRestartCostLevelOffOverMillionsOfWrites) {
  constexpr size_t kRoundCount = 10;
  constexpr size_t kBatchesPerRound = 1000;
  constexpr size_t kWritesPerBatch = 200;
  start_cluster({.settings = {{"store_checkpoint_entries", "20000"}}, .check_writes = false});
  const Buffer body = Buffer::from_string("body");
  std::vector<size_t> record_counts;
  std::vector<uint64_t> restart_read_bytes;
  size_t acknowledged_count = 0;
  for (size_t round = 0; round < kRoundCount; ++round) {
    for (size_t batch = 0; batch < kBatchesPerRound; ++batch) {
      for (size_t index = 0; index < kWritesPerBatch; ++index) {
        client->get_core().put(
            kBucket, "unrecorded" + std::to_string(index), body, {},
            [&](const Result<Version>& version) { acknowledged_count += version.ok(); });
      }
      // The primary dies with a batch in flight, which the client retries.
      if (batch == 0) {
        run_for(700us);
        NodeServer& primary = get_primary();
        primary.kill();
        const uint64_t read_bytes = primary.get_disk().get_read_bytes();
        primary.start();
        restart_read_bytes.push_back(primary.get_disk().get_read_bytes() - read_bytes);
      }
      run_for(100ms);
    }
    record_counts.push_back(get_replica(get_primary()).request_record_count);
  }
  EXPECT_EQ(acknowledged_count, kRoundCount * kBatchesPerRound * kWritesPerBatch);
  EXPECT_GE(client->get_core().get_counters().retry_count, kRoundCount);
  EXPECT_LE(record_counts.back(), record_counts[1] * 5 / 4);
  EXPECT_LE(restart_read_bytes.back(),
            2 * *std::max_element(&restart_read_bytes[1], &restart_read_bytes[4]));

  for (size_t index = 0; index < kWritesPerBatch; ++index) {
    remove_object("unrecorded" + std::to_string(index));
  }
}

}  // namespace
}  // namespace picket::sim
