// The data directory: recovery, damage, write failures and rebuilding.
#include <gmock/gmock.h>

#include <cstring>

#include "base/checksum.h"
#include "raft/frame.h"
#include "raft/log_recovery.h"
#include "test_cluster.h"

namespace picket::raft {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class StorageTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.start_all();
    for (const char* command : {"first command", "second command", "third command"}) {
      ASSERT_TRUE(cluster.commit(0, command));
      cluster.world.run_for(10ms);
    }
  }

  RecoveredLog recover() { return *recover_log(disk, true); }

  std::string get_last_command() {
    const EntryLog log = recover().state.log;
    return log.get_entry(log.get_last_index()).command();
  }

  TestCluster cluster{3};
  sim::SimulatedDisk& disk = cluster.get_disk(1);
};

TEST_F(StorageTest, TornTailIsNotDamage) {
  cluster.get_host(1).cut_power();
  ASSERT_EQ(disk.corrupt_occurrences("third command"), 1);
  EXPECT_EQ(recover().state.trust, proto::RAFT_TRUST_UNVERIFIED);
  EXPECT_EQ(get_last_command(), "second command");
}

TEST_F(StorageTest, UnreadableLastRecordIsDamageAfterAReboot) {
  cluster.get_host(1).cut_power();
  const std::string name = recover().directory.log_file_names.at(0);
  const uint64_t size = disk.get_image().at(name).size;
  const uint64_t offset = disk.read_blocking(name, 0, size)->view().find("third command");
  ASSERT_LT(offset, size);
  disk.unreadable_offsets.emplace(name, offset);
  EXPECT_EQ(recover_log(disk).status().code(), StatusCode::kUnavailable);
  ASSERT_TRUE(recover_log(disk, true).ok());
  EXPECT_EQ(recover().state.trust, proto::RAFT_TRUST_ROLLED_BACK);
  EXPECT_EQ(get_last_command(), "second command");
}

TEST_F(StorageTest, FailedDeviceIsNotDamage) {
  cluster.kill(1);
  const std::string name = recover().directory.log_file_names.at(0);
  sim::DiskImage image = disk.get_image();
  image.at(name).size = 100 * kDiskBlockBytes;
  disk.restore_image(std::move(image));
  for (uint64_t block = 0; block <= 64; ++block) {
    disk.unreadable_offsets.emplace(name, block * kDiskBlockBytes);
  }
  EXPECT_EQ(recover_log(disk, true).status().code(), StatusCode::kIoError);
}

TEST_F(StorageTest, ReadOutageOfAnyLengthIsNotDamage) {
  cluster.kill(1);
  for (size_t read_count = 1; read_count < 100; ++read_count) {
    disk.failing_read_count = read_count;
    const auto recovered = recover_log(disk);
    disk.failing_read_count = 0;
    ASSERT_TRUE(!recovered.ok() || !recovered->directory.is_damaged) << read_count;
  }
}

TEST_F(StorageTest, OnlyBlockWithDataMayBeSkipped) {
  cluster.kill(1);
  disk.truncate_file(recover().directory.log_file_names.at(0), 0);
  ASSERT_TRUE(recover_log(disk).ok());
  disk.unreadable_offsets.emplace("raft-checkpoint", 0);
  EXPECT_EQ(recover().state.trust, proto::RAFT_TRUST_ROLLED_BACK);
}

TEST_F(StorageTest, MarkerRevealsDamagedLastRecord) {
  cluster.kill(1);
  EXPECT_EQ(recover().state.trust, proto::RAFT_TRUST_VERIFIED);
  ASSERT_EQ(disk.corrupt_occurrences("third command"), 1);
  EXPECT_EQ(recover().state.trust, proto::RAFT_TRUST_ROLLED_BACK);
}

TEST_F(StorageTest, DamagedRecordEndsLogAndIsKeptAfterRepair) {
  cluster.get_host(1).cut_power();
  ASSERT_EQ(disk.corrupt_occurrences("second command"), 1);
  EXPECT_EQ(recover().state.trust, proto::RAFT_TRUST_ROLLED_BACK);
  EXPECT_EQ(get_last_command(), "first command");
  cluster.start(1);
  EXPECT_TRUE(cluster.wait_until_converged());
  EXPECT_TRUE(disk.get_image().contains("damaged-raft-log"));
  EXPECT_TRUE(disk.get_image().contains("damaged-raft-checkpoint"));
}

TEST_F(StorageTest, MissingFileIsDamage) {
  cluster.get_host(1).cut_power();
  sim::DiskImage image = disk.get_image();
  image.erase(kReserveFileName);
  image.erase(kSpareInodeFileName);
  ASSERT_EQ(image.size(), 2);
  for (const auto& [name, file] : image) {
    disk.restore_image({{name, file}});
    EXPECT_EQ(recover().state.trust, proto::RAFT_TRUST_ROLLED_BACK) << name;
  }
}

TEST_F(StorageTest, LongerImageOfEarlierBootIsRolledBack) {
  cluster.kill(1);
  const sim::DiskImage longer_image = disk.get_image();
  disk.wipe();
  cluster.start(1);
  ASSERT_TRUE(cluster.wait_until_converged());
  cluster.kill(1);
  ASSERT_LT(recover().directory.position, 5);
  disk.restore_image(longer_image);
  ASSERT_GE(recover().directory.position, 5);
  EXPECT_EQ(recover().state.trust, proto::RAFT_TRUST_ROLLED_BACK);
}

TEST_F(StorageTest, RefusesUnknownFormatVersion) {
  std::string bytes = encode_frame({kNoLogId, "payload"});
  bytes[12] = 2;
  const uint64_t checksum = compute_checksum(std::string_view(bytes).substr(sizeof(checksum)));
  std::memcpy(bytes.data(), &checksum, sizeof(checksum));
  disk.replace_file(kCheckpointFileName, Buffer::from_string(bytes), [](const Status&) {});
  cluster.world.run_for(10ms);
  cluster.kill(1);
  EXPECT_THAT(cluster.open_monitor(1).message(), HasSubstr("format version 2"));
}

TEST_F(StorageTest, StartsAndWritesCheckpointsOnFullDisk) {
  for (int round = 0; round < 5; ++round) {
    disk.conditions.capacity_bytes = disk.get_used_bytes();
    cluster.reboot(1);
    for (int index = 0; index < 100; ++index) {
      ASSERT_TRUE(cluster.commit(0, std::to_string(100 * round + index)));
    }
    ASSERT_TRUE(cluster.wait_until_converged()) << cluster.exit_errors[1];
  }
}

TEST_F(StorageTest, FailedWriteOrFullDiskWithoutReserveStopsProcess) {
  disk.conditions.write_failure_probability = 1;
  ASSERT_TRUE(cluster.commit(0, "a"));
  cluster.kill(2);
  sim::DiskImage image = cluster.get_disk(2).get_image();
  image.erase(kReserveFileName);
  cluster.get_disk(2).restore_image(image);
  cluster.get_disk(2).conditions.capacity_bytes = cluster.get_disk(2).get_used_bytes();
  cluster.start(2);
  cluster.world.run_for(10ms);
  for (const uint32_t id : {1, 2}) {
    EXPECT_FALSE(cluster.is_running(id));
    EXPECT_THAT(cluster.exit_errors[id], HasSubstr("cannot write the monitor's log"));
  }
}

TEST(Storage, SingleMonitorWithDamagedCheckpointCreatesNoCluster) {
  TestCluster cluster(1);
  cluster.start_all();
  cluster.kill(0);
  cluster.get_disk(0).flip_bit(kCheckpointFileName, 0);
  cluster.start(0);
  cluster.world.run_for(10s);
  EXPECT_FALSE(cluster.find_leader());
}

TEST(Storage, NewlyBootstrappedMonitorsIgnoreAFormerHistory) {
  TestCluster cluster(3);
  cluster.start_all();
  ASSERT_TRUE(cluster.commit(0, "old"));
  cluster.world.run_for(10ms);
  for (uint32_t id = 0; id < 3; ++id) {
    cluster.kill(id);
  }
  const sim::DiskImage former_image = cluster.get_disk(2).get_image();
  cluster.forget_history();
  for (uint32_t id = 0; id < 3; ++id) {
    cluster.get_disk(id).wipe();
    cluster.start(id);
  }
  ASSERT_TRUE(cluster.commit(cluster.wait_for_leader(), "new"));
  ASSERT_TRUE(cluster.wait_until_converged());
  EXPECT_THAT(cluster.get_monitor(2).commands, ElementsAre("new"));

  cluster.kill(2);
  cluster.get_disk(2).restore_image(former_image);
  cluster.start(2);
  cluster.world.run_for(5s);
  EXPECT_FALSE(cluster.get_log(2).get_leader());
  EXPECT_FALSE(cluster.has_applied(2, "new"));
  EXPECT_TRUE(cluster.commit(cluster.wait_for_leader(), "newer"));
}

}  // namespace
}  // namespace picket::raft
