// Seeded random faults. Checks election safety, state machine safety and confirmed reads, then
// stops the faults and requires convergence. PICKET_RAFT_SEED_COUNT sets the number of seeds.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <set>

#include "base/test_hooks.h"
#include "test_cluster.h"

namespace picket::raft {
namespace {

class RandomRun {
 public:
  explicit RandomRun(uint64_t seed, bool stops_in_order = false)
      : stops_in_order_(stops_in_order),
        founder_count_(seed % 3 == 0 ? 5 : 3),
        changes_membership_(seed % 2 == 0),
        rolls_back_disks_(seed % 5 != 0),
        cluster_(founder_count_, seed),
        random_(cluster_.world.get_random()) {
    cluster_.settings.log_file_bytes = random_.draw_choice({1, 4, 32}) * kDiskBlockBytes;
    cluster_.settings.chunk_bytes = random_.draw_choice({64, 512, 65'536});
    sim::NetworkConditions& conditions = cluster_.get_network().conditions;
    conditions.latency.maximum = random_.draw_choice<Duration>({1ms, 20ms});
    conditions.loss_probability = random_.draw_choice({0.0, 0.05});
    conditions.duplicate_probability = random_.draw_choice({0.0, 0.05});
    conditions.reorder_probability = random_.draw_choice({0.0, 0.05});
    conditions.reorder_delay.maximum = random_.draw_choice<Duration>({50ms, 3s});
    for (uint32_t id = 0; id < get_host_count(); ++id) {
      cluster_.get_disk(id).conditions.write_latency.maximum =
          random_.draw_choice<Duration>({1ms, 50ms});
      cluster_.start(id);
    }
  }

  // Returns the violation, if any.
  std::string run() {
    for (int step = 0; step < 400 && cluster_.violation.empty(); ++step) {
      send_requests();
      if (!rolls_back_disks_) declare_silent_monitors_lost();
      cluster_.world.run_for(random_.draw_duration({0ms, random_.draw_bool(0.5) ? 5ms : 300ms}));
      std::erase_if(untrusted_ids_, [&](uint32_t id) {
        return cluster_.is_running(id) && cluster_.get_log(id).is_verified();
      });
      const uint32_t id = random_.draw_bool(0.3) ? cluster_.find_leader().value_or(0) : draw_id();
      if (stops_in_order_ && random_.draw_bool(0.15)) {
        stop_in_order(id);
      } else if (random_.draw_bool(0.2)) {
        inject_fault(id);
      } else if (random_.draw_bool(0.1)) {
        cluster_.get_network().heal();
      } else if (random_.draw_bool(0.7)) {
        repair_host(id);
      }
    }
    if (cluster_.violation.empty() && !converge()) {
      cluster_.report_violation("the monitors did not converge");
    }
    return cluster_.violation;
  }

  [[nodiscard]] size_t get_committed_count() const { return cluster_.committed_commands.size(); }

 private:
  [[nodiscard]] uint32_t get_host_count() const {
    return changes_membership_ ? TestCluster::kHostCount : founder_count_;
  }
  uint32_t draw_id() { return random_.draw_index(get_host_count()); }

  // After a declaration, a rollback that no record shows may lose entries.
  void declare_silent_monitors_lost() {
    for (uint32_t id = 0; id < get_host_count(); ++id) {
      if (!cluster_.is_running(id) || cluster_.get_host(id).get_process()->is_paused()) continue;
      for (uint32_t other = 0; other < get_host_count(); ++other) {
        if (!cluster_.is_running(other)) std::ignore = cluster_.get_log(id).declare_lost({other});
      }
    }
  }

  // Deposed leaders get requests too.
  void send_requests() {
    for (uint32_t id = 0; id < get_host_count(); ++id) {
      if (!cluster_.is_running(id) || cluster_.get_host(id).get_process()->is_paused() ||
          !cluster_.get_log(id).is_leader()) {
        continue;
      }
      ReplicatedLog& log = cluster_.get_log(id);
      log.propose(
          fmt::format("{}{:>{}}", ++proposal_count_, "", random_.draw_bool(0.05) ? 300 : 1));
      log.confirm_leadership([this, id, count = get_committed_count()](bool is_confirmed) {
        if (is_confirmed && cluster_.get_monitor(id).commands.size() < count) {
          cluster_.report_violation(fmt::format("monitor {} confirmed a stale read", id));
        }
      });
      if (changes_membership_ && random_.draw_bool(0.15)) {
        // A single voter could not detect its own rollback.
        const bool removes = std::ranges::count_if(log.get_monitors(), &MonitorAddress::is_voter) >
                             static_cast<int64_t>(random_.draw_integer(2, 5));
        const uint32_t target = draw_id();
        log.change_monitor(target, removes ? "" : TestCluster::get_address(target),
                           [](const Status&) {});
      } else if (random_.draw_bool(0.02)) {
        log.transfer_leadership();
      }
    }
  }

  // The image of the stopped disk replaces the older ones, so that it is often restored.
  void stop_in_order(uint32_t id) {
    if (!cluster_.is_running(id) || cluster_.get_host(id).get_process()->is_paused()) return;
    cluster_.stop_in_order(id, random_.draw_choice<Duration>({40ms, 2s, 2s}));
    if (random_.draw_bool(0.5)) images_[id] = {cluster_.get_disk(id).get_image()};
    if (random_.draw_bool(0.5)) cluster_.get_host(id).cut_power();
  }

  void inject_fault(uint32_t id) {
    sim::Host& host = cluster_.get_host(id);
    switch (random_.draw_index(10)) {
      case 0:
      case 1:
        host.kill_process();
        break;
      case 2:
        host.cut_power();
        break;
      case 3:
        if (cluster_.is_running(id)) {
          host.get_process()->pause();
        }
        break;
      case 4:
        cluster_.partition({id, draw_id()});
        break;
      case 5:
        cluster_.get_network().block(cluster_.get_host(draw_id()), host);
        break;
      case 6:
        host.get_disk().set_hung(true);
        break;
      case 7:
        images_[id].push_back(host.get_disk().get_image());
        if (random_.draw_bool(0.3)) {
          for (uint32_t other = 0; other < get_host_count(); ++other) {
            cluster_.get_host(other).cut_power();
          }
        }
        break;
      default:
        damage_disk(id);
    }
  }

  // The fault model: one monitor has lost data and not caught up, or a minority that all know it.
  void damage_disk(uint32_t id) {
    const size_t limit = changes_membership_ || rolls_back_disks_ ? 1 : founder_count_ / 2;
    if (get_committed_count() == 0 ||
        (!untrusted_ids_.contains(id) && untrusted_ids_.size() >= limit)) {
      return;
    }
    untrusted_ids_.insert(id);
    random_.draw_bool(0.5) ? cluster_.kill(id) : cluster_.get_host(id).cut_power();
    sim::SimulatedDisk& disk = cluster_.get_disk(id);
    if (!rolls_back_disks_ || random_.draw_bool(0.25)) {
      disk.wipe();
    } else if (images_[id].empty() || random_.draw_bool(0.3)) {
      disk.flip_random_bit();
    } else {
      disk.restore_image(random_.draw_element(images_[id]));
    }
    cluster_.start(id);
  }

  void repair_host(uint32_t id) {
    cluster_.get_disk(id).set_hung(false);
    if (!cluster_.is_running(id)) {
      cluster_.start(id);
    } else if (cluster_.get_host(id).get_process()->is_paused()) {
      cluster_.get_host(id).get_process()->resume();
    }
  }

  bool converge() {
    cluster_.get_network().heal();
    cluster_.get_network().conditions = {};
    for (uint32_t id = 0; id < get_host_count(); ++id) {
      repair_host(id);
    }
    cluster_.world.run_for(10s);
    return cluster_.wait_until_converged(20s) &&
           cluster_.commit(cluster_.wait_for_leader(), "last") && cluster_.wait_until_converged();
  }

  const bool stops_in_order_;
  const uint32_t founder_count_;
  const bool changes_membership_;
  const bool rolls_back_disks_;
  TestCluster cluster_;
  sim::Random& random_;
  uint64_t proposal_count_ = 0;
  std::set<uint32_t> untrusted_ids_;
  std::map<uint32_t, std::vector<sim::DiskImage>> images_;
};

uint64_t get_seed_count() {
  const char* setting = std::getenv("PICKET_RAFT_SEED_COUNT");
  return setting == nullptr ? 300 : std::stoull(setting);
}

TEST(RandomFaults, PreserveSafetyAndConvergeWithOrderlyStops) {
  test_hooks.coverage_counts.clear();
  for (uint64_t seed = 0; seed < get_seed_count(); ++seed) {
    EXPECT_EQ(RandomRun(seed, /*stops_in_order=*/true).run(), "") << "seed " << seed;
  }
  EXPECT_GT(test_hooks.coverage_counts["raft_verified_by_stop_token"], 0);
}

TEST(RandomFaults, PreserveSafetyAndConverge) {
  const uint64_t seed_count = get_seed_count();
  test_hooks.coverage_counts.clear();
  size_t committed_count = 0;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    RandomRun run(seed);
    EXPECT_EQ(run.run(), "") << "seed " << seed;
    committed_count += run.get_committed_count();
  }
  EXPECT_GT(committed_count, 50 * seed_count);
  for (const char* branch :
       {"raft_compact_log", "raft_damaged_log", "raft_disk_behind_marker",
        "raft_election_by_majority_plus_one", "raft_election_without_absent_monitor",
        "raft_false_suspicion", "raft_install_snapshot", "raft_leader_disk_stalled",
        "raft_leader_refused_connection", "raft_promote_learner", "raft_transfer_leadership",
        "raft_truncate_conflicting_entries", "raft_unanimous_election"}) {
    EXPECT_GT(test_hooks.coverage_counts[branch], 0) << branch;
  }
}

class WeakenedRuleTest : public testing::TestWithParam<const char*> {};

TEST_P(WeakenedRuleTest, IsDetected) {
  const WeakenedRule rule(GetParam());
  uint64_t seed = 0;
  while (RandomRun(seed).run().empty()) {
    ASSERT_LT(++seed, 3000);
  }
}

INSTANTIATE_TEST_SUITE_P(RandomFaults, WeakenedRuleTest,
                         testing::Values("raft_trust_unverified_monitor",
                                         "raft_acknowledge_before_sync",
                                         "raft_vote_for_older_log"));

}  // namespace
}  // namespace picket::raft
