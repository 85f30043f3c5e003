// What the download of a chunked object costs the nodes' hard disks.
#include "base/test_hooks.h"
#include "gateway/transfer/read_window.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

constexpr size_t kObjectBytes = 3 * kMaxBodyBytes;

class DownloadCostTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.start().ok());
    calls_.emplace(UploadCalls{{world_, cluster_.add_client().get_core(), bucket}});
    ASSERT_TRUE(calls_->put("video", make_body(kObjectBytes, 1)).ok());
    // This empties the caches.
    for (sim::NodeServer& node : cluster_.get_nodes()) {
      world_.run_for(5s);
      node.kill();
      node.start();
      ASSERT_TRUE(cluster_.wait_until_clean());
    }
    world_.run_for(20s);
  }

  // Downloads the object as the gateway does for a client that takes `bytes_per_s`. Returns the
  // bytes that the disks read for each byte of the object.
  double measure_amplification(uint64_t bytes_per_s) {
    constexpr size_t kSendStepBytes = size_t{64} << 10;
    const uint64_t start_bytes = count_read_bytes();
    const std::shared_ptr<ObjectReader> reader = *calls_->open_reader("video");
    ReadWindow window(*reader, budget, bucket);
    for (size_t sent_bytes = 0; sent_bytes < kObjectBytes;) {
      if (!window.prepare_read()) ++spooled_count;
      const size_t piece_end = sent_bytes + calls_->read(*reader)->size();
      while (sent_bytes < piece_end) {
        const size_t step_bytes = std::min(kSendStepBytes, piece_end - sent_bytes);
        const Duration blocked_time = Duration(1s) * step_bytes / bytes_per_s;
        world_.run_for(blocked_time);
        window.record_progress(step_bytes, blocked_time);
        sent_bytes += step_bytes;
      }
    }
    return static_cast<double>(count_read_bytes() - start_bytes) / kObjectBytes;
  }

  const std::string bucket = sim::kBucket;
  MemoryBudget budget{uint64_t{32} << 20};
  size_t spooled_count = 0;  // Of the chunks for which the window had no memory.

 private:
  uint64_t count_read_bytes() {
    uint64_t byte_count = 0;
    for (const sim::NodeServer& node : cluster_.get_nodes()) {
      byte_count += node.get_body_disk().get_read_bytes();
    }
    return byte_count;
  }

  sim::Cluster cluster_{{.body_directory_mask = UINT64_MAX}};
  sim::World& world_ = cluster_.get_world();
  std::optional<UploadCalls> calls_;
};

TEST_F(DownloadCostTest, DownloadWithoutReadAheadMemoryReadsEachChunkOnce) {
  MemoryReservation other_downloads(budget, bucket);
  ASSERT_TRUE(other_downloads.try_resize(uint64_t{24} << 20));
  EXPECT_NEAR(measure_amplification(100'000'000), 1, 0.05);
  EXPECT_EQ(spooled_count, 3);
}

TEST_F(DownloadCostTest, ViewerReadsEachChunkOnce) {
  EXPECT_NEAR(measure_amplification(250'000), 1, 0.05);
  EXPECT_EQ(spooled_count, 0);
}

TEST_F(DownloadCostTest, FastDownloadReadsEachChunkOnce) {
  EXPECT_NEAR(measure_amplification(100'000'000), 1, 0.05);
}

// As from a gateway of release 0.5.0, or from a player that requests small ranges.
TEST_F(DownloadCostTest, NodeCachesAChunkAtItsSecondSequentialRange) {
  test_hooks.weakened_rule = "hard_disk_reads_small_pieces";
  EXPECT_LT(measure_amplification(250'000), 1.1);
  test_hooks.weakened_rule = {};
}

}  // namespace
}  // namespace picket::gateway
