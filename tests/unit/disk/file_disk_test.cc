// FileDisk on a real directory, with each I/O engine and each way of reading.
#include "disk/file_disk.h"

#include <gmock/gmock.h>

#include "base/aligned_memory.h"
#include "base/test_hooks.h"
#include "disk/io_engine.h"
#include "disk/marker_file.h"
#include "faults/fault_control.h"
#include "io/reactor.h"
#include "unit/net/test_process.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr size_t kBlock = kDiskBlockBytes;

// The parameters are use_io_uring and direct_reads.
class FileDiskTest : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  FileDiskTest() {
    std::tie(settings_.use_io_uring, settings_.direct_reads) = GetParam();
    settings_.marker_file = directory_.get_path("marker");
    settings_.max_open_files = 4;
    EventLoopOptions options;
    faults_ = *FaultControl::open(directory_.get_path("faults"));
    options.faults = faults_;
    loop_ = *EventLoop::create(options);
    reopen_disk();
  }

  void reopen_disk() {
    disk_.reset();
    disk_ = *FileDisk::open(*loop_, data_path_, settings_);
  }

  // Calls `method` with `arguments` and a callback, and runs the loop until it has the result.
  template <class Value, class... Parameters, class... Arguments>
  Value call_disk(void (Disk::*method)(Parameters...), Arguments... arguments) {
    std::optional<Value> result;
    (*disk_.*method)(std::move(arguments)..., [&](Value value) {
      result = std::move(value);
      loop_->stop("");
    });
    EXPECT_FALSE(result.has_value()) << "the callback ran before the call returned";
    EXPECT_TRUE(loop_->run().ok());
    return result.value();
  }
  Status create_file(const std::string& name, uint64_t size) {
    return call_disk<Status>(&Disk::create_file, name, size);
  }
  Status replace_file(const std::string& name, const std::string& content) {
    return call_disk<Status>(&Disk::replace_file, name, Buffer::from_string(content));
  }
  Status write_bytes(const std::string& name, uint64_t offset, const std::string& bytes) {
    const Buffer buffer = Buffer::from_string(bytes);
    return call_disk<Status>(&Disk::write_and_sync, name, offset,
                             std::vector{buffer.slice(0, 7), Buffer(), buffer.slice(7)});
  }
  std::string read_bytes(const std::string& name, uint64_t offset, size_t length) {
    const auto result = call_disk<Result<Buffer>>(&Disk::read, name, offset, length);
    return result.ok() ? std::string(result->view()) : result.status().message();
  }

  TemporaryDirectory directory_;
  std::string data_path_ = directory_.get_path("nested/data");
  DiskSettings settings_;
  std::shared_ptr<FaultControl> faults_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<FileDisk> disk_;
};

INSTANTIATE_TEST_SUITE_P(Engines, FileDiskTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(FileDiskTest, ReadsAnyRangeOfWhatWasWritten) {
  ASSERT_TRUE(create_file("log", (300 * kBlock) + 5).ok());
  std::string expected((300 * kBlock) + 5, '\0');
  EXPECT_TRUE(read_bytes("log", 0, SIZE_MAX) == expected);  // Fills the page cache with zeros.
  expected.replace(kBlock, 280 * kBlock, make_pattern(280 * kBlock));
  ASSERT_TRUE(write_bytes("log", kBlock, make_pattern(280 * kBlock)).ok());
  for (const size_t offset : {0UL, 1UL, kBlock - 1, 300 * kBlock, expected.size()}) {
    for (const size_t length : {0UL, 1UL, kBlock, kBlock + 3, SIZE_MAX}) {
      EXPECT_TRUE(read_bytes("log", offset, length) == expected.substr(offset, length))
          << offset << "+" << length;
      EXPECT_TRUE(call_disk<Result<Buffer>>(&Disk::read_once, "log", offset, length)->view() ==
                  expected.substr(offset, length));
      EXPECT_TRUE(disk_->read_blocking("log", offset, length)->view() ==
                  expected.substr(offset, length));
    }
  }
  EXPECT_EQ(read_bytes("log", UINT64_MAX, 10), "");
}

TEST_P(FileDiskTest, AReadDuringAWriteLeavesNoStaleBlockInThePageCache) {
  ASSERT_TRUE(create_file("log", kBlock).ok());
  std::function<void(Result<Buffer>)> read_again = [&](const Result<Buffer>&) {
    disk_->read("log", 0, kBlock, read_again);
  };
  read_again(Buffer());
  for (int round = 1; round < 200; ++round) {
    const std::string block(kBlock, static_cast<char>(round));
    ASSERT_TRUE(write_bytes("log", 0, block).ok());
    ASSERT_TRUE(read_bytes("log", 0, kBlock) == block) << "round " << round;
  }
}

TEST_P(FileDiskTest, AFileCreatedDuringLargeWritesAlsoReadsAsZeros) {
  const std::string large = make_pattern(size_t{4} << 20);
  ASSERT_TRUE(create_file("first", large.size()).ok());
  ASSERT_TRUE(write_bytes("first", 0, large).ok());
  ASSERT_TRUE(create_file("second", (2 * kBlock) + 1).ok());
  ASSERT_TRUE(write_bytes("second", 0, make_pattern(kBlock)).ok());
  EXPECT_TRUE(read_bytes("second", 0, SIZE_MAX) ==
              make_pattern(kBlock) + std::string(kBlock + 1, '\0'));
}

TEST_P(FileDiskTest, WritesAlignedAndUnalignedPartsInOrder) {
  constexpr size_t kSize = size_t{3} << 20;
  const std::shared_ptr<char> memory = allocate_aligned(kSize);
  const Buffer aligned(memory, {memory.get(), make_pattern(kSize).copy(memory.get(), kSize)});
  const std::vector<std::vector<Buffer>> writes{
      {aligned},
      {aligned.slice(1, kBlock), aligned.slice(0, kSize - 5), aligned.slice(9, 5)},
      {aligned.slice(0, 5), aligned.slice(0, kSize - 5), aligned.slice(kBlock, 20 * kBlock),
       aligned.slice(7, 20 * kBlock), aligned.slice(0, 20 * kBlock)}};
  ASSERT_TRUE(call_disk<Status>(&Disk::create_extent_file, "extents", 2 * kSize).ok());
  for (const std::vector<Buffer>& parts : writes) {
    std::string expected;
    for (const Buffer& part : parts) expected += part.view();
    ASSERT_TRUE(call_disk<Status>(&Disk::write_extent, "extents", kBlock, parts).ok());
    EXPECT_TRUE(read_bytes("extents", kBlock, expected.size()) == expected);
  }
}

TEST_P(FileDiskTest, ASpareFileReadsAsZeros) {
  constexpr size_t kSize = (size_t{1} << 20) + 1;
  ASSERT_TRUE(call_disk<Status>(&Disk::create_spare_file, "spare", kSize).ok());
  EXPECT_TRUE(read_bytes("spare", 0, SIZE_MAX) == std::string(kSize, '\0'));
}

TEST_P(FileDiskTest, ABurstOfLargeCachedReadsIsSpreadOverLoopIterations) {
  constexpr size_t kBodyBytes = size_t{4} << 20;
  constexpr size_t kReadCount = 16;
  ASSERT_TRUE(create_file("log", kBodyBytes).ok());
  ASSERT_EQ(read_bytes("log", 0, kBodyBytes).size(), kBodyBytes);
  const uint64_t first_iteration = loop_->get_reactor().get_iteration_count();
  size_t finished_count = 0;
  for (size_t index = 0; index < kReadCount; ++index) {
    disk_->read("log", 0, kBodyBytes, [&](const Result<Buffer>& bytes) {
      EXPECT_EQ(bytes->size(), kBodyBytes);
      if (++finished_count == kReadCount) loop_->stop("");
    });
  }
  ASSERT_TRUE(loop_->run().ok());
  // The thread pool copies nothing on the loop.
  if (settings_.use_io_uring && create_uring_engine(loop_->get_reactor(), STDIN_FILENO).ok()) {
    EXPECT_GE(loop_->get_reactor().get_iteration_count() - first_iteration, kReadCount / 2);
  }
}

TEST_P(FileDiskTest, ANameNeverReadsItsPreviousFile) {
  ASSERT_TRUE(replace_file("a", "first").ok());
  EXPECT_EQ(read_bytes("a", 0, 100), "first");
  ASSERT_TRUE(replace_file("a", "the second").ok());
  EXPECT_EQ(read_bytes("a", 0, 100), "the second");
  ASSERT_TRUE(replace_file("b", "third").ok());
  EXPECT_EQ(read_bytes("b", 0, 100), "third");
  ASSERT_TRUE(call_disk<Status>(&Disk::rename_file, "b", "a").ok());
  EXPECT_EQ(read_bytes("a", 0, 100), "third");
  EXPECT_THAT(read_bytes("b", 0, 100), HasSubstr("data/b: No such file"));
  ASSERT_TRUE(call_disk<Status>(&Disk::remove_file, "a").ok());
  EXPECT_THAT(read_bytes("a", 0, 100), HasSubstr("No such file"));
  EXPECT_EQ(call_disk<Status>(&Disk::remove_file, "a").code(), StatusCode::kNotFound);
}

TEST_P(FileDiskTest, ServesMoreRequestsAndFilesThanItsQueueAndCacheHold) {
  constexpr int kFileCount = 20;
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_TRUE(replace_file(std::to_string(index), std::to_string(index)).ok());
  }
  int remaining_count = 2000;
  for (int index = 0; index < 2000; ++index) {
    const std::string name = std::to_string(index < 1000 ? index % kFileCount : 0);
    disk_->read(name, 0, 10, [&, name](const Result<Buffer>& result) {
      EXPECT_EQ(result->view(), name);
      if (--remaining_count == 0) loop_->stop("");
    });
  }
  EXPECT_TRUE(loop_->run().ok());
  MetricMap metrics;
  disk_->collect_metrics(metrics);
  EXPECT_LE(metrics.values.at("disk_open_files"), 4);
}

TEST_P(FileDiskTest, RejectsInvalidWritesAndNames) {
  ASSERT_TRUE(create_file("log", 2 * kBlock).ok());
  EXPECT_THAT(write_bytes("log", 1, make_pattern(kBlock)).message(),
              HasSubstr("multiples of 4096"));
  EXPECT_THAT(write_bytes("log", 0, make_pattern(100)).message(), HasSubstr("multiples of 4096"));
  EXPECT_THAT(write_bytes("log", 2 * kBlock, make_pattern(kBlock)).message(),
              HasSubstr("its size is 8192"));
  EXPECT_EQ(write_bytes("absent", 0, make_pattern(kBlock)).code(), StatusCode::kNotFound);
  for (const char* name : {"", ".lock", "../escape", "a/b"}) {
    EXPECT_EQ(create_file(name, 0).code(), StatusCode::kInvalidArgument);
  }
}

TEST_P(FileDiskTest, ListsOnlyItsFilesAndReportsSpace) {
  ASSERT_TRUE(replace_file("b", "12").ok());
  ASSERT_TRUE(create_file("a", 0).ok());
  std::filesystem::create_directory(data_path_ + "/index");
  EXPECT_THAT(*disk_->list_files(),
              ElementsAre(testing::FieldsAre("a", 0), testing::FieldsAre("b", 2)));
  const auto space = call_disk<Result<DiskSpace>>(&Disk::query_space);
  EXPECT_GT(space->free_bytes, 0);
  EXPECT_GE(space->capacity_bytes, space->free_bytes);
}

TEST_P(FileDiskTest, OpensBesideADanglingLinkAndATemporaryFileThatCannotBeRemoved) {
  std::filesystem::create_symlink("absent", data_path_ + "/link");
  std::filesystem::create_directories(data_path_ + "/.temporary-1/content");
  reopen_disk();
  EXPECT_TRUE(create_file("a", kBlock).ok());
  EXPECT_EQ(disk_->list_files()->size(), 1);
}

TEST_P(FileDiskTest, RefusesASecondOwner) {
  EXPECT_THAT(FileDisk::open(*loop_, data_path_, settings_).status().message(),
              HasSubstr("in use by another process"));
}

TEST_P(FileDiskTest, TheMarkerSurvivesARestartButNotAPowerLoss) {
  ASSERT_EQ(disk_->get_marker().size(), Disk::kMarkerBytes);
  disk_->get_marker().back() = 'x';
  reopen_disk();
  EXPECT_EQ(disk_->get_marker().back(), 'x');
  disk_.reset();
  const std::string unsynced = directory_.write_file("nested/data/.temporary-1", "partial");
  ASSERT_TRUE(discard_volatile_state(data_path_, settings_).ok());
  EXPECT_FALSE(std::filesystem::exists(unsynced));
  reopen_disk();
  EXPECT_EQ(disk_->get_marker().back(), '\0');
}

TEST_P(FileDiskTest, AStalledSyncHoldsUpLaterSyncsButNotReadsAndIsLostInACrash) {
  ASSERT_TRUE(create_file("log", 2 * kBlock).ok());
  const Buffer block = Buffer::from_string(make_pattern(kBlock));
  const auto expect_no_call = [](const Status&) { ADD_FAILURE() << "the sync completed"; };
  faults_->set_disk_faults({.fsync_delay_ms = 600'000});
  disk_->write_and_sync("log", 0, {block}, expect_no_call);
  faults_->set_disk_faults({});
  disk_->write_and_sync("log", kBlock, {block}, expect_no_call);
  faults_->set_disk_faults({.read_delay_ms = 50});
  const TimePoint start_time = loop_->get_time();
  EXPECT_EQ(read_bytes("log", 0, 1), std::string(1, '\0'));
  EXPECT_GE(loop_->get_time() - start_time, 50ms);
  reopen_disk();
  EXPECT_TRUE(read_bytes("log", 0, SIZE_MAX) == std::string(2 * kBlock, '\0'));
}

TEST_P(FileDiskTest, InjectsDelayedAndFailedSyncs) {
  ASSERT_TRUE(create_file("log", kBlock).ok());
  faults_->set_disk_faults({.fail_syncs = true});
  EXPECT_EQ(write_bytes("log", 0, make_pattern(kBlock)).code(), StatusCode::kIoError);
  EXPECT_EQ(replace_file("a", "").code(), StatusCode::kIoError);
  faults_->set_disk_faults({.probability = 0, .fail_syncs = true});
  EXPECT_TRUE(write_bytes("log", 0, make_pattern(kBlock)).ok());
  faults_->set_disk_faults({.fsync_delay_ms = 30});
  const TimePoint start_time = loop_->get_time();
  EXPECT_TRUE(write_bytes("log", 0, make_pattern(kBlock)).ok());
  EXPECT_GE(loop_->get_time() - start_time, 30ms);
}

TEST_P(FileDiskTest, DestructionWithRequestsInFlightRunsNoCallback) {
  ASSERT_TRUE(create_file("log", 64 * kBlock).ok());
  for (size_t index = 0; index < 64; ++index) {
    disk_->write_and_sync(
        "log", index * kBlock, {Buffer::from_string(make_pattern(kBlock))},
        [this](const Status&) { loop_->stop(disk_ ? "" : "called after destruction"); });
  }
  EXPECT_TRUE(loop_->run().ok());
  disk_.reset();
  loop_->start_timer(10ms, [this] { loop_->stop(""); });
  EXPECT_TRUE(loop_->run().ok());
}

struct Accident {
  const char* name;
  void (*apply)(const std::filesystem::path& directory);
  bool keeps_directory = false;
};

const std::array kAccidents = std::to_array<Accident>({
    {"removed directory", [](const auto& path) { std::filesystem::remove_all(path); }},
    {"renamed parent",
     [](const auto& path) {
       std::filesystem::rename(path.parent_path(), path.parent_path().string() + ".old");
     }},
    {"directory replaced by its copy",
     [](const auto& path) {
       std::filesystem::rename(path, path.string() + ".old");
       std::filesystem::copy(path.string() + ".old", path);
     }},
    {"removed file", [](const auto& path) { std::filesystem::remove(path / "log"); }, true},
    {"truncated file", [](const auto& path) { std::filesystem::resize_file(path / "log", 0); },
     true},
    {"file replaced by its copy",
     [](const auto& path) {
       std::filesystem::copy(path / "log", path / "copy");
       std::filesystem::rename(path / "copy", path / "log");
     },
     true},
});

class ReplacedDirectoryTest : public FileDiskTest {
 protected:
  void cause_accident(const Accident& accident) {
    data_path_ = directory_.get_path(std::to_string(++directory_count_) + "/data");
    reopen_disk();
    ASSERT_TRUE(create_file("log", 2 * kBlock).ok());
    ASSERT_TRUE(write_bytes("log", 0, make_pattern(kBlock)).ok());
    accident.apply(data_path_);
  }

  void expect_stop() {
    EXPECT_THAT(loop_->run().message(),
                HasSubstr(data_path_ + " or a file in it was removed, unmounted or replaced"));
  }

 private:
  int directory_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Engines, ReplacedDirectoryTest,
                         testing::Combine(testing::Bool(), testing::Values(false)));

TEST_P(ReplacedDirectoryTest, ConfirmsNoWriteAndNoNewFile) {
  const auto expect_failure = [this](const Status& status) {
    EXPECT_FALSE(status.ok());
    loop_->stop("");
  };
  for (const Accident& accident : kAccidents) {
    SCOPED_TRACE(accident.name);
    cause_accident(accident);
    disk_->write_and_sync("log", 0, {Buffer::from_string(make_pattern(kBlock))}, expect_failure);
    expect_stop();
    if (accident.keeps_directory) continue;
    cause_accident(accident);
    disk_->replace_file("vote", Buffer::from_string("1"), expect_failure);
    expect_stop();
  }
}

TEST_P(ReplacedDirectoryTest, StopsAnIdleLoop) {
  for (const Accident& accident : kAccidents) {
    SCOPED_TRACE(accident.name);
    cause_accident(accident);
    expect_stop();
  }
}

TEST_P(ReplacedDirectoryTest, IgnoresItsOwnRemovalOfTheLastWrittenFile) {
  cause_accident({"none", [](const auto&) {}});
  ASSERT_TRUE(call_disk<Status>(&Disk::remove_file, "log").ok());
  loop_->start_timer(600ms, [this] { loop_->stop(""); });
  EXPECT_TRUE(loop_->run().ok());
}

TEST_P(ReplacedDirectoryTest, WeakenedRuleConfirmsAWriteToARemovedFile) {
  cause_accident(kAccidents.front());
  test_hooks.weakened_rule = "disk_ignore_replacement";
  EXPECT_TRUE(write_bytes("log", 0, make_pattern(kBlock)).ok());
  test_hooks.weakened_rule.clear();
}

TEST(MarkerPath, DependsOnTheDirectoryAndNotOnItsSpelling) {
  EXPECT_EQ(get_default_marker_path("data", "node-0"),
            get_default_marker_path("./other/../data/", "node-0"));
  EXPECT_NE(get_default_marker_path("data", "node-0"), get_default_marker_path("data2", "node-0"));
}

}  // namespace
}  // namespace picket
