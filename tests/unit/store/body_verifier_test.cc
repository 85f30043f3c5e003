// A scrub's reads: their order, and that they omit no body.
#include "unit/store/store_fixture.h"

namespace picket::test {
namespace {

class BodyVerifierTest : public StoreTest {
 protected:
  static constexpr int kObjectCount = 120;

  // The order of the keys differs from that of the writes, and the groups alternate.
  BodyVerifierTest() {
    for (int index = 0; index < kObjectCount; ++index) {
      entries_.push_back(put_object(index % 2 == 0 ? kGroup : kOtherGroup,
                                    std::to_string(index * 7919 % 1000), 3000));
    }
    write_checkpoint();
    world.run_for(10s);
  }

  std::shared_ptr<BodyVerifier> create_verifier(uint64_t round_size, BodyLocation start = {}) {
    return store->create_body_verifier({{kGroup, kOtherGroup}, start, round_size});
  }
  void corrupt_body(int index) {
    ASSERT_GT(disk.corrupt_occurrences(make_body(entries_[index].object()).view()), 0);
  }
  uint64_t count_missing_bodies() {
    return store->get_missing_body_count(kGroup) + store->get_missing_body_count(kOtherGroup);
  }

  std::vector<proto::LogEntry> entries_;
};

TEST_F(BodyVerifierTest, ReadsLongRangesInDiskOrder) {
  std::vector<std::pair<std::string, uint64_t>> reads;
  disk.on_read = [&](const std::string& name, uint64_t offset) {
    reads.emplace_back(name, offset);
  };
  EXPECT_EQ(run_verifier(*create_verifier(25)), 0);
  disk.on_read = nullptr;
  EXPECT_TRUE(std::ranges::is_sorted(reads));
  EXPECT_GT(reads.size(), 0);
  EXPECT_LE(reads.size(), kObjectCount / 2);
}

TEST_F(BodyVerifierTest, RoundsOmitNoBody) {
  for (int index = 0; index < kObjectCount; ++index) corrupt_body(index);
  EXPECT_EQ(run_verifier(*create_verifier(1)), kObjectCount);
  EXPECT_EQ(store->get_missing_body_count(kGroup), kObjectCount / 2);
}

TEST_F(BodyVerifierTest, FailedReadOfARangeDiscardsNoIntactBody) {
  corrupt_body(1);
  disk.failing_read_count = 1;
  EXPECT_EQ(run_verifier(*create_verifier(25)), 1);
  EXPECT_EQ(store->get_missing_body_count(kGroup), 0);
}

class InterruptedVerifierTest : public BodyVerifierTest,
                                public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(StepCount, InterruptedVerifierTest, testing::Range<size_t>(1, 40));

TEST_P(InterruptedVerifierTest, AnotherOneFindsTheRemainingDamage) {
  for (const int index : {0, 8, 24, 25, kObjectCount - 1}) corrupt_body(index);
  const auto verifier = create_verifier(25);
  run_verifier(*verifier, GetParam());
  run_verifier(*create_verifier(25, verifier->get_resume_location().value_or(BodyLocation())));
  EXPECT_EQ(count_missing_bodies(), 5);
}

TEST_F(BodyVerifierTest, EndsWhileWritesAreFaster) {
  const auto verifier = create_verifier(25);
  for (int index = 0; verifier->get_resume_location(); index += 10) {
    ASSERT_LT(index, 30 * kObjectCount);
    for (int offset = 0; offset < 10; ++offset) {
      put_object(kGroup, "new" + std::to_string(index + offset));
    }
    EXPECT_EQ(run_verifier(*verifier, 1), 0);
  }
}

TEST_F(BodyVerifierTest, CompactionBetweenTheScanAndTheReadsIsNoDamage) {
  const auto verifier = create_verifier(kObjectCount);
  run_verifier(*verifier, 4);
  store->remove_group(kOtherGroup);
  wait_until([&] { return get_metric("store_compacted_bytes_total") > 0; });
  world.run_for(30s);
  EXPECT_EQ(run_verifier(*verifier), 0);
  EXPECT_EQ(count_missing_bodies(), 0);
}

}  // namespace
}  // namespace picket::test
