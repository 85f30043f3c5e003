#include "node/background_budget.h"

#include <gtest/gtest.h>

#include <random>

#include "support/world.h"

namespace picket {
namespace {

using std::chrono::milliseconds;

constexpr uint64_t kBatchBytes = uint64_t{256} << 10;

// Background work that is always ready, beside clients whose latency the test chooses.
class Budget : public testing::Test {
 protected:
  void start_work() {
    budget_.acquire(kBatchBytes, [this] {
      copied_bytes_ += kBatchBytes;
      start_work();
    });
  }
  void run_periods(int period_count, Duration latency) {
    for (int period = 0; period < period_count; ++period) {
      for (int sample = 0; sample < 30; ++sample) budget_.record_latency(latency);
      world_.run_for(milliseconds(100));
    }
  }

  // One request in each period takes 300 ms with `noise_probability`. All take 20 ms while more
  // than `disk_rate` was copied in the previous period. Returns the share of such periods.
  double run_disk(int period_count, double disk_rate, double noise_probability = 0) {
    int saturated_count = 0;
    bool is_saturated = false;
    for (int period = 0; period < period_count; ++period) {
      const uint64_t previous_bytes = copied_bytes_;
      if (std::bernoulli_distribution(noise_probability)(random_)) {
        budget_.record_latency(milliseconds(300));
      }
      run_periods(1, milliseconds(is_saturated ? 20 : 1));
      is_saturated = static_cast<double>(copied_bytes_ - previous_bytes) > disk_rate / 10;
      saturated_count += is_saturated ? 1 : 0;
    }
    return static_cast<double>(saturated_count) / period_count;
  }
  // Clients are late whenever the work ran in the previous period.
  void run_harmful_work(int period_count) { run_disk(period_count, 0); }

  std::mt19937 random_{1};
  sim::World world_{1};
  RecoverySettings settings_;
  sim::Host& host_ = world_.add_host("node0:1");
  sim::Host& other_host_ = world_.add_host("node1:1");
  BackgroundBudget budget_{host_.start_process({Role::kNode, 0}), settings_};
  uint64_t copied_bytes_ = 0;
};

TEST_F(Budget, FixedRateIsKept) {
  settings_.mode = "fixed";
  start_work();
  run_periods(20, milliseconds(100));
  EXPECT_NEAR(copied_bytes_, 2 * settings_.rate_bytes, 8 * kBatchBytes);
}

TEST_F(Budget, SnapshotsFollowTheRateBesideBodies) {
  settings_.mode = "fixed";
  settings_.snapshot_cost_bytes = uint64_t{4} << 20;
  start_work();
  uint64_t snapshot_count = 0;
  for (int period = 0; period < 50; ++period) {
    while (budget_.admit_snapshot()) ++snapshot_count;
    run_periods(1, milliseconds(1));
  }
  EXPECT_NEAR(snapshot_count, 5.0 * settings_.rate_bytes / settings_.snapshot_cost_bytes, 2);
}

TEST_F(Budget, SnapshotsCostInProportionToTheirRows) {
  settings_.mode = "fixed";
  settings_.rate_bytes = uint64_t{4} << 20;
  const auto count_snapshots = [this](size_t row_count) {
    uint64_t snapshot_count = 0;
    for (int period = 0; period < 100; ++period) {
      for (; budget_.admit_snapshot(); ++snapshot_count) budget_.charge_snapshot_rows(row_count);
      run_periods(1, milliseconds(1));
    }
    return snapshot_count;
  };
  EXPECT_GT(count_snapshots(250), 100);
  // A group of a node with 12.5 million objects.
  EXPECT_NEAR(count_snapshots(62'500), 10, 1);
}

TEST_F(Budget, RateRisesWhileClientsAreUnharmedAndFallsToTheFloorOtherwise) {
  start_work();
  run_periods(80, milliseconds(1));
  EXPECT_GT(budget_.get_rate(), 4 * settings_.rate_bytes);
  run_harmful_work(300);
  const uint64_t previous_bytes = copied_bytes_;
  run_harmful_work(100);
  EXPECT_NEAR(copied_bytes_ - previous_bytes, 10 * settings_.floor_bytes,
              2 * settings_.floor_bytes);
}

TEST_F(Budget, RateStaysAtWhatTheDeadlineNeedsUntilTheRepairEnds) {
  constexpr double kDeadlineRate = 20 << 20;
  settings_.deadline = std::chrono::seconds(100);
  budget_.set_repair_cost(100 * kDeadlineRate);
  budget_.set_repair_cost(kDeadlineRate);
  start_work();
  run_harmful_work(100);
  EXPECT_NEAR(copied_bytes_, 10 * kDeadlineRate, kDeadlineRate);
  budget_.set_repair_cost(0);
  run_harmful_work(100);
  EXPECT_LT(budget_.get_rate(), 1.2 * settings_.floor_bytes);
}

TEST_F(Budget, ASourceServesAtTheRateThatItsRequestersDeadlineNeeds) {
  constexpr uint64_t kDeadlineRate = 20 << 20;
  start_work();
  for (int period = 0; period < 50; ++period) {
    budget_.record_peer_rates(0, kDeadlineRate);
    run_periods(1, milliseconds(20));
  }
  EXPECT_GE(budget_.get_rate(), kDeadlineRate);
}

TEST_F(Budget, ARefundLetsTheNextWaiterStartAtOnce) {
  constexpr uint64_t kLargeBytes = uint64_t{1} << 30;
  budget_.acquire(kLargeBytes, [this] { budget_.refund(kLargeBytes); });
  start_work();
  world_.run_for(milliseconds(1));
  EXPECT_EQ(copied_bytes_, kBatchBytes);
}

// The parameter is the share of the periods that the noise makes late.
class NoisyBudget : public Budget, public testing::WithParamInterface<double> {};
INSTANTIATE_TEST_SUITE_P(Shares, NoisyBudget, testing::Values(0.1, 0.35, 0.7, 1));

TEST_P(NoisyBudget, NoiseThatBeginsDuringTheWorkIsNotBlamedOnIt) {
  constexpr double kDiskRate = 100 << 20;
  run_disk(100, kDiskRate);
  start_work();
  run_disk(100, kDiskRate);
  copied_bytes_ = 0;
  run_disk(400, kDiskRate, GetParam());
  EXPECT_GT(copied_bytes_, 0.5 * kDiskRate * 40);
}

TEST_P(NoisyBudget, ClientsAreProtectedAgainAfterTheNoiseEnds) {
  constexpr double kDiskRate = 40 << 20;
  run_disk(100, kDiskRate, GetParam());
  start_work();
  run_disk(1000, kDiskRate);  // Six pauses replace the reference.
  EXPECT_LT(run_disk(600, kDiskRate), 0.06);
}

TEST_P(NoisyBudget, NoiseDoesNotHideASaturatedDisk) {
  constexpr double kDiskRate = 40 << 20;
  // Beyond half of the periods, the noise is the median too.
  const double noise_probability = GetParam() * 0.4;
  run_disk(200, kDiskRate, noise_probability);
  start_work();
  EXPECT_LT(run_disk(600, kDiskRate, noise_probability), 0.2);
}

// The host stalls often, and the work makes every period a third slower at any rate.
TEST_F(Budget, SlowdownWithinTheTailOfTheHostIsAccepted) {
  std::lognormal_distribution<double> latency_ms(3, 0.8);
  const auto run_noise = [&](int period_count, double factor) {
    for (int period = 0; period < period_count; ++period) {
      run_periods(1, milliseconds(std::lround(latency_ms(random_) * factor)));
    }
  };
  run_noise(200, 1);
  start_work();
  run_noise(100, 1.33);
  EXPECT_GT(copied_bytes_, 10 * (16 << 20));
}

TEST_F(Budget, EarlierBurstOfLoadDoesNotRaiseTheLimit) {
  constexpr double kDiskRate = 40 << 20;
  run_periods(40, milliseconds(50));
  run_periods(160, milliseconds(1));
  start_work();
  EXPECT_LT(run_disk(100, kDiskRate), 0.06);
}

// The moves at the start of a re-copy cause such a burst.
TEST_F(Budget, RateReturnsAfterABurstOfLatePeriods) {
  run_periods(205, milliseconds(1));
  start_work();
  run_periods(5, milliseconds(20));
  ASSERT_LT(budget_.get_rate(), 3 << 20);
  run_periods(20, milliseconds(1));
  EXPECT_GE(budget_.get_rate(), 6 << 20);
}

// Every return toward the start rate fails.
TEST_F(Budget, RateStaysBelowWhatAVerySlowDiskGives) {
  constexpr double kDiskRate = 6 << 20;
  start_work();
  run_disk(300, kDiskRate);
  copied_bytes_ = 0;
  EXPECT_LT(run_disk(600, kDiskRate), 0.06);
  EXPECT_LT(copied_bytes_, kDiskRate * 60);
}

TEST_F(Budget, RateReturnsAfterAShortSaturation) {
  sim::CapacityModel& capacity = world_.get_network().get_capacity_model();
  capacity.set_capacity(host_, {.packet_cost = milliseconds(800), .stall_probability = 0});
  start_work();
  run_periods(1, milliseconds(20));
  run_periods(1, milliseconds(1));
  run_periods(1, milliseconds(20));
  capacity.charge_send(host_, other_host_, Lane::kData);
  run_periods(8, milliseconds(1));
  ASSERT_LT(budget_.get_rate(), settings_.floor_bytes);
  run_periods(20, milliseconds(1));
  EXPECT_GE(budget_.get_rate(), 6 << 20);
}

TEST_F(Budget, LatencyThatWasHighBeforeIsNotBlamedOnRecovery) {
  run_periods(20, milliseconds(20));
  start_work();
  run_periods(40, milliseconds(20));
  EXPECT_GT(budget_.get_rate(), settings_.rate_bytes);
}

TEST_F(Budget, FewPeriodsAreLateOnADiskThatSaturates) {
  constexpr double kDiskRate = 40 << 20;
  start_work();
  int late_period_count = 0;
  for (int period = 0; period < 600; ++period) {
    const bool is_saturated = budget_.get_rate() > kDiskRate;
    late_period_count += is_saturated ? 1 : 0;
    run_periods(1, milliseconds(is_saturated ? 20 : 1));
  }
  EXPECT_LE(late_period_count, 20);
  EXPECT_GT(copied_bytes_, 0.7 * kDiskRate * 60);
}

TEST_F(Budget, AFewClientsAreProtectedToo) {
  constexpr double kDiskRate = 40 << 20;
  start_work();
  int late_request_count = 0;
  for (int request = 0; request < 300; ++request) {
    const bool is_saturated = budget_.get_rate() > kDiskRate;
    late_request_count += is_saturated ? 1 : 0;
    budget_.record_latency(milliseconds(is_saturated ? 20 : 1));
    world_.run_for(milliseconds(200));
  }
  EXPECT_LE(late_request_count, 25);
  EXPECT_GT(copied_bytes_, 0.6 * kDiskRate * 60);
}

// The load is there before the work, so it raises the latency in the pauses too.
TEST_F(Budget, SaturatedNodeStaysBelowTheFloorUntilItsLoadEnds) {
  sim::CapacityModel& capacity = world_.get_network().get_capacity_model();
  capacity.set_capacity(host_, {.packet_cost = milliseconds(100), .stall_probability = 0});
  const auto run_saturated = [&](int period_count) {
    for (int period = 0; period < period_count; ++period) {
      capacity.charge_send(host_, other_host_, Lane::kData);
      run_periods(1, milliseconds(50));
    }
  };
  run_saturated(50);
  start_work();
  run_saturated(600);
  EXPECT_LT(copied_bytes_, 60 * settings_.floor_bytes / 6);
  run_periods(200, milliseconds(1));
  EXPECT_GT(budget_.get_rate(), settings_.rate_bytes);
}

TEST_F(Budget, SingleStallsOfTheHostAreNoSaturation) {
  sim::CapacityModel& capacity = world_.get_network().get_capacity_model();
  capacity.set_capacity(host_, {.packet_cost = milliseconds(200), .stall_probability = 0});
  start_work();
  for (int second = 0; second < 20; ++second) {
    capacity.charge_send(host_, other_host_, Lane::kData);
    run_periods(10, milliseconds(1));
  }
  EXPECT_GT(budget_.get_rate(), settings_.rate_bytes);
}

// The node waits for its peers meanwhile, and must not be the slowest one afterwards.
TEST_F(Budget, NoiseDoesNotLowerARateThatIsNotUsed) {
  const auto run_noise = [this](int period_count, int batch_count) {
    for (int period = 0; period < period_count; ++period) {
      for (int batch = 0; batch < batch_count; ++batch) budget_.acquire(kBatchBytes / 8, [] {});
      run_periods(1, milliseconds(period % 3 == 0 ? 30 : 1));
    }
  };
  run_noise(100, 0);
  const double start_rate = budget_.get_rate();
  run_noise(100, 1);
  EXPECT_GT(budget_.get_rate(), 0.7 * start_rate);
}

TEST_F(Budget, ARateThatIsNotUsedDoesNotRise) {
  for (int period = 0; period < 100; ++period) {
    for (int batch = 0; batch < 4; ++batch) budget_.acquire(kBatchBytes, [] {});
    run_periods(1, milliseconds(1));
  }
  EXPECT_LT(budget_.get_rate(), 2.5 * 40 * kBatchBytes);
}

TEST_F(Budget, RateFollowsThePeersUnlessClientsAreLate) {
  constexpr uint64_t kPeerRate = 64 << 20;
  const auto serve_peer = [this](int period_count, Duration latency) {
    for (int period = 0; period < period_count; ++period) {
      budget_.acquire(1, [] {});
      budget_.record_peer_rates(kPeerRate, 0);
      budget_.record_peer_rates(0, 0);
      run_periods(1, latency);
    }
  };
  serve_peer(150, milliseconds(1));
  EXPECT_NEAR(budget_.get_rate(), kPeerRate, 0.1 * kPeerRate);
  serve_peer(5, milliseconds(20));
  EXPECT_LT(budget_.get_rate(), 0.5 * kPeerRate);
}

TEST_F(Budget, UsualSpikesDoNotHoldTheRateAtTheFloor) {
  for (int round = 0; round < 120; ++round) {
    if (round == 90) start_work();
    run_periods(9, milliseconds(1));
    budget_.record_latency(milliseconds(500));
    run_periods(1, milliseconds(1));
  }
  EXPECT_GT(budget_.get_rate(), settings_.rate_bytes);
}

}  // namespace
}  // namespace picket
