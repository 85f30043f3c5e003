// The monitors' part of erasure coding, with scripted primaries and holders.
#include "base/test_hooks.h"
#include "map/fragment_sets.h"
#include "map/members.h"
#include "monitor_harness.h"

namespace picket::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr uint64_t kMebibyte = 1 << 20;

class ErasureTest : public Harness {
 protected:
  using Range = std::pair<SetId, FragmentTableId>;

  ~ErasureTest() override { test_hooks.weakened_rule.clear(); }

  void start_nodes(const std::vector<uint32_t>& racks, uint32_t zone_count = 0) {
    settings.mark_out_delay = 20s;
    settings.group_count = 40;
    settings.initial_node_count = racks.size();
    start_monitors();
    for (const uint32_t rack : racks) {
      ScriptedNode& node = add_scripted_node(rack);
      if (zone_count != 0) node.boot_request.mutable_attributes()->set_zone(rack % zone_count);
      node.start();
    }
    ASSERT_TRUE(wait_until_clean());
    world.run_for(settings.start_grace);
  }

  ScriptedNode& add_scripted_node(uint32_t rack) {
    ScriptedNode& node = add_node(rack);
    node.edit_report = [this, &node](proto::NodeReport& report) { add_fragments(node, report); };
    return node;
  }

  Status set_code(const std::string& value) {
    proto::AdminRequest request;
    request.mutable_change_setting()->set_name("erasure_code");
    request.mutable_change_setting()->set_value(value);
    return run_command(request).status();
  }

  void start_coding(uint32_t rack_count = 6, uint32_t zone_count = 0) {
    start_nodes(make_racks(rack_count, 2), zone_count);
    ASSERT_TRUE(set_code("6+3").ok());
    ASSERT_TRUE(wait_until([&] { return !map.sets.back().holders.empty(); }, 5s));
    row_count = 10;
    world.run_for(1s);
    ASSERT_TRUE(wait_until_healthy());
  }

  [[nodiscard]] bool wait_until_healthy() {
    return wait_until([&] { return world.run_for(200ms), get_status().health() == "ok"; }, 60s);
  }

  proto::StopCheck check_stop(const std::vector<uint32_t>& ids, std::optional<uint32_t> zone = {}) {
    proto::AdminRequest request;
    request.mutable_check_stop()->mutable_nodes()->Add(ids.begin(), ids.end());
    if (zone) request.mutable_check_stop()->add_zones(*zone);
    return run_command(request)->stop_check();
  }

  [[nodiscard]] uint32_t get_holder(size_t index) const {
    return to_number(map.sets[0].holders[index].node);
  }

  [[nodiscard]] size_t count_former_holders() const {
    size_t count = 0;
    for (const SetRecord& set : map.sets) count += set.former_holders.size();
    return count;
  }

  uint64_t row_count = 0;  // Of each group.
  ErasureCode row_code{6, 3};
  std::set<uint32_t> incomplete_nodes;  // No round can complete them.
  bool lacks_space = false;
  bool completes_rounds = true;                // False: no list is agreed.
  bool reports_holders = true;                 // False: the primaries repeat their last reports.
  std::map<uint32_t, std::set<Range>> ranges;  // On each node's disk.

 private:
  void add_coding(const ClusterMap& node_map, proto::GroupReport& group) {
    proto::CodingReport& coding = last_codings_[group.group()];
    if (reports_holders) {
      const SetRecord& set = *find_set(node_map, GroupId{group.group()});
      coding.Clear();
      coding.set_set_epoch(to_number(set.epoch));
      coding.set_coded_count(row_count);
      coding.set_lacks_space(lacks_space);
      coding.set_coded_bytes(row_count * 6 * kMebibyte);
      coding.set_other_code_count(row_code == node_map.erasure_code ? 0 : row_count);
      proto::CodingReport::CodeUsage& usage = *coding.add_codes();
      usage.set_data_count(row_code.data_count);
      usage.set_parity_count(row_code.parity_count);
      usage.set_coded_bytes(coding.coded_bytes());
      for (const Member& holder : set.holders) {
        const ScriptedNode& node = nodes[to_number(holder.node)];
        const bool is_complete =
            node.is_running() && !incomplete_nodes.contains(to_number(holder.node));
        coding.add_holder_boot_ids(is_complete ? node.boot->boot_id() : 0);
        if (!is_complete)
          coding.set_missing_fragment_count(coding.missing_fragment_count() + row_count);
      }
      coding.set_missing_fragment_bytes(coding.missing_fragment_count() * kMebibyte);
      if (completes_rounds && coding.missing_fragment_count() + coding.other_code_count() == 0) {
        coding.set_completed_map_epoch(to_number(node_map.epoch));
      }
    }
    *group.mutable_coding() = coding;
  }

  void add_fragments(ScriptedNode& node, proto::NodeReport& report) {
    const ClusterMap& node_map = node.process->monitors->get_map();
    std::set<Range>& own_ranges = ranges[report.node()];
    for (const proto::FragmentRelease& release :
         std::exchange(node.process->fragment_releases, {})) {
      for (const proto::FragmentRelease::Range& range : release.ranges()) {
        own_ranges.erase({SetId{range.set()}, get_fragment_table(range.table())});
      }
    }
    if (!node_map.sets.empty()) {
      for (proto::GroupReport& group : *report.mutable_groups()) add_coding(node_map, group);
      for (const auto& [set, table] : std::exchange(own_ranges, {})) {
        for (const SetId id : list_live_sets(node_map, set)) own_ranges.insert({id, table});
      }
      for (const SetId set : node_map.get_set_ids()) {
        const std::vector<Member>& holders = node_map.get_set(set).holders;
        for (uint32_t index = 0; index < holders.size(); ++index) {
          if (holders[index].node == NodeId{report.node()}) {
            own_ranges.insert({set, {node_map.erasure_code, index}});
          }
        }
      }
    }
    for (const auto& [set, table] : own_ranges) {
      proto::FragmentRange& range = *report.mutable_fragments()->add_ranges();
      range.set_set(to_number(set));
      if (incomplete_nodes.contains(report.node())) range.set_missing_count(row_count);
      if (table.code == row_code) range.set_stored_bytes(row_count * kMebibyte);
      set_fragment_table(*range.mutable_table(), table);
    }
  }

  std::map<uint32_t, proto::CodingReport> last_codings_;
};

// Runs each test with the rule, and with its weakened variant, which it must detect.
class ErasureRuleTest : public ErasureTest, public testing::WithParamInterface<bool> {
 protected:
  void weaken(const char* rule) { test_hooks.weakened_rule = is_sound() ? "" : rule; }
  [[nodiscard]] static bool is_sound() { return GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(, ErasureRuleTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Sound" : "Weakened"; });

TEST_F(ErasureTest, ACodeThatDoesNotFitIsRefusedWithTheReason) {
  start_nodes(make_racks(4, 3));
  EXPECT_THAT(set_code("6+3").message(), HasSubstr("needs 5 racks"));
  EXPECT_THAT(set_code("10+4").message(), HasSubstr("needs 14 nodes, and 12"));
  for (const char* value : {"6+1", "0+3", "17+3", "6+9", "6+", "6", "06+3", "on", ""}) {
    EXPECT_EQ(set_code(value).code(), StatusCode::kInvalidArgument) << value;
  }
  EXPECT_TRUE(set_code("replicas").ok());
  EXPECT_TRUE(map.sets.empty());
  EXPECT_FALSE(get_status().has_erasure());
  EXPECT_TRUE(set_code("5+4").ok());
}

TEST_F(ErasureTest, InOneRackHostsCountAsRacks) {
  settings.initial_node_count = 9;
  settings.group_count = 16;
  start_monitors();
  for (int id = 0; id < 9; ++id) {
    add_scripted_node(0).boot_request.set_host("host" + std::to_string(id % 3));
    nodes.back().start();
  }
  ASSERT_TRUE(wait_until_clean());
  EXPECT_THAT(set_code("6+3").message(), HasSubstr("needs 5 hosts"));
  EXPECT_TRUE(set_code("5+4").ok());
}

TEST_F(ErasureTest, ACodeWaitsForTheFeatureVersion) {
  settings.max_feature_version = 4;
  start_nodes(make_racks(5, 2));
  EXPECT_THAT(set_code("6+3").message(), HasSubstr("needs feature version 5"));
}

TEST_F(ErasureTest, AnotherCodeIsRefusedUntilNoRowIsCoded) {
  start_coding();
  EXPECT_EQ(get_status().erasure().saved_bytes(), 40 * 10 * 9 * kMebibyte);
  EXPECT_THAT(set_code("4+2").message(), HasSubstr("400 bodies have the code 6+3"));
  ASSERT_TRUE(set_code("replicas").ok());
  world.run_for(5s);
  EXPECT_EQ(map.sets[0].holders.size(), 9);
  row_count = 0;
  ASSERT_TRUE(wait_until([&] { return map.sets[0] == SetRecord{map.sets[0].epoch}; }, 10s));
  ASSERT_TRUE(set_code("4+2").ok());
  EXPECT_TRUE(wait_until([&] { return map.sets[0].holders.size() == 6; }, 5s));
}

TEST_P(ErasureRuleTest, RacksLimitACode) {
  weaken("fragments_ignore_racks");
  start_nodes(make_racks(3, 3));
  EXPECT_EQ(set_code("6+3").ok(), !is_sound());
}

TEST_P(ErasureRuleTest, ZonesLimitACode) {
  weaken("fragments_ignore_zones");
  start_nodes(make_racks(9, 1), 3);
  EXPECT_EQ(set_code("6+2").ok(), !is_sound());
}

TEST_F(ErasureTest, AHolderThatIsDownIsReplacedAfterItsMarkOut) {
  start_coding();
  const uint32_t id = get_holder(4);
  nodes[id].host.kill_process();
  world.run_for(10s);
  EXPECT_EQ(get_holder(4), id);
  const proto::ClusterStatus status = get_status();
  EXPECT_GE(status.erasure().missing_fragment_count(), 160);
  EXPECT_THAT(status.problems(),
              Contains(HasSubstr("holder node " + std::to_string(id) + " is down")));
  ASSERT_TRUE(wait_until([&] { return get_holder(4) != id; }, 20s));
  ASSERT_TRUE(wait_until_clean());
  EXPECT_TRUE(map.sets[0].is_separated);
  EXPECT_TRUE(wait_until([&] { return count_former_holders() == 0; }, 10s));
  EXPECT_TRUE(change_node(id, proto::NODE_REMOVE).ok());
}

TEST_F(ErasureTest, AWipedHolderKeepsItsIndexAndALostOneIsReplacedAtOnce) {
  start_coding();
  const uint32_t id = get_holder(2);
  nodes[id].boot_request.clear_cluster_id();
  nodes[id].boot_request.clear_incarnation();
  nodes[id].host.kill_process();
  ranges.erase(id);
  nodes[id].start();
  ASSERT_TRUE(wait_until([&] { return map.sets[0].holders[2] == Member{NodeId{id}, 2}; }, 5s));
  ASSERT_TRUE(wait_until_clean());
  nodes[id].host.kill_process();
  world.run_for(2s);
  ASSERT_TRUE(change_node(id, proto::NODE_DECLARE_LOST).ok());
  EXPECT_TRUE(wait_until([&] { return get_holder(2) != id; }, 2s));
}

TEST_F(ErasureTest, AHolderThatIsTooFullForItsRepairIsReplacedForGood) {
  start_coding();
  const uint32_t id = get_holder(2);
  incomplete_nodes = {id};
  lacks_space = true;
  world.run_for(10s);
  EXPECT_EQ(get_holder(2), id);
  completes_rounds = false;
  nodes[id].report_template.mutable_disk()->set_capacity_bytes(50 * kMebibyte);
  ASSERT_TRUE(wait_until([&] { return get_holder(2) != id; }, 5s));
  const Epoch epoch = map.sets[0].epoch;
  world.run_for(10s);
  EXPECT_EQ(map.sets[0].epoch, epoch);
  completes_rounds = true;
  EXPECT_TRUE(wait_until([&] { return ranges[id].empty(); }, 10s));
}

TEST_F(ErasureTest, MaintenanceKeepsAHolder) {
  start_coding();
  const SetRecord set = map.sets[0];
  ASSERT_TRUE(change_node(get_holder(0), proto::NODE_START_MAINTENANCE, 100'000).ok());
  nodes[get_holder(0)].host.kill_process();
  world.run_for(60s);
  EXPECT_EQ(map.sets[0], set);
}

TEST_P(ErasureRuleTest, AFormerHolderIsReleasedOnlyAfterACompleteRound) {
  start_coding();
  weaken("release_fragments_early");
  const uint32_t id = get_holder(0);
  completes_rounds = false;
  ASSERT_TRUE(change_node(id, proto::NODE_DRAIN).ok());
  world.run_for(15s);
  EXPECT_NE(get_holder(0), id);
  EXPECT_EQ(ranges[id].contains({SetId{0}, {{6, 3}, 0}}), is_sound());
  completes_rounds = true;
  EXPECT_TRUE(wait_until([&] { return ranges[id].empty() && count_former_holders() == 0; }, 20s));
  EXPECT_EQ(get_status().nodes(id).fragment_range_count(), 0);
}

TEST_P(ErasureRuleTest, ADrainWaitsForItsFormerHolders) {
  start_coding();
  weaken("drain_ignores_former_holders");
  const uint32_t id = get_holder(0);
  completes_rounds = false;
  ASSERT_TRUE(change_node(id, proto::NODE_DRAIN).ok());
  world.run_for(15s);
  nodes[id].host.kill_process();
  world.run_for(5s);
  EXPECT_EQ(get_status().nodes(id).fragment_range_count() != 0, is_sound());
  EXPECT_EQ(change_node(id, proto::NODE_REMOVE).ok(), !is_sound());
}

TEST_F(ErasureTest, ACancelledDrainReturnsTheRangeToItsSource) {
  start_coding();
  const uint32_t id = get_holder(0);
  completes_rounds = false;
  ASSERT_TRUE(change_node(id, proto::NODE_DRAIN).ok());
  ASSERT_TRUE(wait_until([&] { return get_holder(0) != id; }, 5s));
  ASSERT_TRUE(change_node(id, proto::NODE_MARK_IN).ok());
  EXPECT_TRUE(wait_until([&] { return get_holder(0) == id; }, 5s));
}

TEST_P(ErasureRuleTest, AStrayRangeBecomesAFormerHolder) {
  start_coding();
  weaken("ignore_stray_ranges");
  incomplete_nodes = {get_holder(3)};
  world.run_for(1s);
  ranges[get_holder(5)].insert({SetId{0}, {{6, 3}, 3}});
  world.run_for(2s);
  EXPECT_EQ(list_fragment_sources(map, map.sets[0], {{6, 3}, 3}).size(), is_sound() ? 2 : 1);
}

TEST_P(ErasureRuleTest, ADrainMustLeaveEnoughRacks) {
  start_coding(5);
  weaken("drain_without_fragment_separation");
  EXPECT_TRUE(change_node(0, proto::NODE_DRAIN).ok());
  EXPECT_THAT(change_node(1, proto::NODE_DRAIN).message(), HasSubstr("the code 6+3 needs 9"));
  EXPECT_EQ(change_node(5, proto::NODE_MARK_OUT).ok(), !is_sound());
}

TEST_P(ErasureRuleTest, ADrainNeedsSpaceForFragments) {
  start_coding();
  weaken("space_ignores_fragments");
  // The fragments have 3600 MiB, or 327 MiB on each of 11 nodes.
  for (ScriptedNode& node : nodes) {
    node.report_template.mutable_disk()->set_capacity_bytes(230 * kMebibyte);
  }
  world.run_for(1s);
  EXPECT_EQ(change_node(get_holder(0), proto::NODE_DRAIN).code(),
            is_sound() ? StatusCode::kNoSpace : StatusCode::kOk);
}

TEST_P(ErasureRuleTest, AStopLeavesASpareHolder) {
  start_coding();
  weaken("stop_ignores_holders");
  incomplete_nodes = {get_holder(0)};
  world.run_for(1s);
  EXPECT_TRUE(check_stop({get_holder(2)}).ok());
  incomplete_nodes.insert(get_holder(1));
  world.run_for(1s);
  EXPECT_EQ(check_stop({get_holder(2)}).ok(), !is_sound());
  EXPECT_EQ(get_status().health(), "warning");
}

TEST_F(ErasureTest, AWholeZoneMayStopWithoutASpareHolder) {
  start_coding(6, 3);
  EXPECT_TRUE(check_stop({}, 1).ok());
  EXPECT_THAT(check_stop({1, 4, 7, 10}).reasons(), Contains(HasSubstr("6 complete fragment")));
  incomplete_nodes = {0, 3};
  world.run_for(1s);
  EXPECT_FALSE(check_stop({}, 1).ok());
}

TEST_P(ErasureRuleTest, AHolderThatHasBootedIsNotComplete) {
  start_coding();
  weaken("count_rebooted_holder");
  reports_holders = false;
  for (const size_t index : {0, 1}) {
    nodes[get_holder(index)].host.kill_process();
    nodes[get_holder(index)].start();
    world.run_for(5s);
  }
  EXPECT_EQ(check_stop({get_holder(2)}).ok(), !is_sound());
}

TEST_P(ErasureRuleTest, ANewHolderIsNotCompleteByTheReportOfAnEarlierSet) {
  start_coding();
  weaken("count_holders_of_old_set");
  reports_holders = false;
  const uint32_t id = get_holder(0);
  ASSERT_TRUE(change_node(id, proto::NODE_DRAIN).ok());
  world.run_for(15s);
  ASSERT_NE(get_holder(0), id);
  EXPECT_EQ(check_stop({get_holder(2)}).ok(), !is_sound());
}

TEST_F(ErasureTest, TheStatusPredictsAddedReadsAndTheEndOfARepair) {
  start_coding();
  incomplete_nodes = {get_holder(0)};
  for (uint64_t second = 1; second <= 40; ++second) {
    nodes[0].report_template.set_repaired_fragment_bytes(second * 2 * kMebibyte);
    nodes[0].report_template.mutable_fragments()->set_eligible_read_count(second * 100);
    world.run_for(1s);
    get_status();
  }
  const proto::ErasureStatus erasure = get_status().erasure();
  EXPECT_EQ(erasure.repair_bytes(), erasure.missing_fragment_count() * kMebibyte);
  EXPECT_NEAR(erasure.remaining_s(), erasure.missing_fragment_count() / 2.0,
              0.3 * erasure.remaining_s());
  EXPECT_NEAR(erasure.added_disk_reads_per_s(), 1100, 150);
}

TEST_P(ErasureRuleTest, AFormerMemberStaysUntilEnoughHoldersAreComplete) {
  start_coding();
  weaken("release_stray_without_holders");
  const NodeId id = map.groups[0].members[1].node;
  for (const Member& holder : map.sets[0].holders) {
    if (holder.node != id && incomplete_nodes.size() < 3)
      incomplete_nodes.insert(to_number(holder.node));
  }
  world.run_for(1s);
  ASSERT_TRUE(change_node(to_number(id), proto::NODE_MARK_OUT).ok());
  ASSERT_TRUE(wait_until([&] { return count_memberships(to_number(id)) == 0; }, 30s));
  world.run_for(5s);
  EXPECT_EQ(contains_node(map.groups[0].former_members, id), is_sound());
  incomplete_nodes.erase(incomplete_nodes.begin());
  EXPECT_TRUE(wait_until([&] { return map.groups[0].former_members.empty(); }, 5s));
}

TEST_F(ErasureTest, SetsSplitWithTheirGroupsAndKeepTheirHolders) {
  start_coding();
  const ClusterMap old_map = map;
  proto::AdminRequest request;
  request.mutable_split_groups()->set_force(true);
  bool has_split_correctly = true;
  on_map = [&, old_count = map.sets.size()]() mutable {
    if (old_count != 3 || map.sets.size() == 3) return;
    old_count = 0;
    has_split_correctly = map.sets[3] == old_map.sets[0] && map.sets[0] == old_map.sets[0];
  };
  ASSERT_TRUE(run_command(request).ok());
  ASSERT_TRUE(wait_until([&] { return map.groups.size() == 80; }, 120s));
  on_map = nullptr;
  EXPECT_TRUE(has_split_correctly);
  EXPECT_EQ(map.sets.size(), 6);
  EXPECT_TRUE(wait_until_healthy());
}

TEST_P(ErasureRuleTest, ABaseOfAChildSplitsTheMap) {
  start_coding();
  weaken("boot_ignores_bases");
  nodes[0].host.kill_process();
  nodes[0].boot_request.set_max_base_group(71);
  nodes[0].start();
  world.run_for(2s);
  EXPECT_EQ(map.is_live(GroupId{71}), is_sound());
  EXPECT_EQ(map.sets.size(), is_sound() ? 4 : 3);
}

class ErasureRebuildTest : public ErasureRuleTest {
 protected:
  std::string take_backup() {
    proto::AdminRequest request;
    request.mutable_get_backup();
    return run_command(request)->backup();
  }

  // No node has a map then, so the backup's counts.
  void rebuild_monitors(const std::string& backup) {
    for (ScriptedNode& node : nodes) node.host.kill_process();
    for (const auto& [id, host] : monitor_hosts) {
      host->kill_process();
      host->get_disk().wipe();
    }
    admin = nullptr;
    start_monitors();
    for (ScriptedNode& node : nodes) {
      for (const GroupId group : map.get_group_ids()) {
        if (!contains_node(map.get_group(group).members, NodeId{node.boot_request.node()}))
          continue;
        proto::ReplicaPosition& replica = *node.boot_request.add_replicas();
        replica.set_group(to_number(group));
        set_version(replica, {map.get_group(group).interval_epoch, 1});
      }
      node.start();
    }
    world.run_for(10s);
    proto::AdminRequest request;
    request.mutable_rebuild()->set_backup(backup);
    const Status status = run_command(request).status();
    ASSERT_TRUE(status.ok()) << status.message();
    world.run_for(10s);
  }
};

INSTANTIATE_TEST_SUITE_P(, ErasureRebuildTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Sound" : "Weakened"; });

TEST_P(ErasureRebuildTest, TheSetsAreRediscoveredWithoutMoves) {
  start_nodes(make_racks(6, 2));
  const std::string backup = take_backup();
  ASSERT_TRUE(set_code("6+3").ok());
  row_count = 10;
  world.run_for(5s);
  const std::vector<Member> holders = map.sets[0].holders;
  weaken("rebuild_forgets_sets");
  rebuild_monitors(backup);
  ASSERT_EQ(map.sets.empty(), !is_sound());
  if (!is_sound()) return;
  EXPECT_EQ(map.erasure_code, (ErasureCode{6, 3}));
  EXPECT_EQ(map.erasure_mode, ErasureMode::kOff);
  EXPECT_EQ(map.sets[0].holders, holders);
  EXPECT_EQ(count_former_holders(), 0);
}

TEST_P(ErasureRebuildTest, TheCodeOnTheDisksReplacesTheBackups) {
  start_coding();
  const std::string backup = take_backup();
  row_count = 0;
  world.run_for(1s);
  ASSERT_TRUE(set_code("4+2").ok());
  row_code = {4, 2};
  row_count = 10;
  world.run_for(5s);
  const std::vector<Member> holders = map.sets[0].holders;
  weaken("rebuild_keeps_old_code");
  rebuild_monitors(backup);
  EXPECT_EQ(map.erasure_code == (ErasureCode{4, 2}), is_sound());
  EXPECT_EQ(map.sets[0].holders == holders, is_sound());
}

}  // namespace
}  // namespace picket::test
