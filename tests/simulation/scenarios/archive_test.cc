// A member that was away fetches only the entries that it missed (S12).
#include "simulation/scenarios/scenario.h"
#include "store/index/index_rows.h"

namespace picket::sim {
namespace {

class Archive : public Scenario {
 protected:
  void start_with_short_log(SettingValues settings = {}) {
    settings.insert({{"log_retention_entries", "4"}, {"store_page_bytes", "1000"}});
    start_cluster({.settings = settings});
    values_ = put_objects("old", 20);
    offer_count_ = &count_messages({.kind = GroupMessage::kSnapshotOffer});
    run_for(1s);
  }

  void stop_backup() {
    c->kill();
    wait_until([&] { return !is_up(*c); });
  }

  // Adds, replaces and deletes objects.
  void write_objects(const std::string& prefix) {
    values_.merge(put_objects(prefix, 100));
    values_["old1"] = put_object("old1");
    remove_object("old2");
    values_["old2"] = kAbsent;
    run_for(2s);
  }

  void expect_catch_up(bool takes_snapshot) {
    c->start();
    wait_until_clean();
    EXPECT_EQ(*offer_count_ > 0, takes_snapshot);
    move_primary_to(*c);
    expect_values(values_);
  }

  size_t count_archive_rows(NodeServer& node) {
    write_checkpoint(node);
    return std::ranges::count_if(node.get_index().entries, [](const auto& row) {
      return RowKind{row.first.front()} == RowKind::kArchive;
    });
  }

  std::map<std::string, Value> values_;
  const size_t* offer_count_ = nullptr;
};

TEST_F(Archive, IsEmptyWhileAllMembersAreCurrent) {
  start_with_short_log({{"log_retention_entries", "4096"}});
  write_objects("new");
  move_primary_to(*b);
  write_objects("newer");
  for (NodeServer* node : {p, b, c}) EXPECT_EQ(count_archive_rows(*node), 0);
}

TEST_F(Archive, ReplacesTheSnapshotAndIsThenRemoved) {
  start_with_short_log();
  stop_backup();
  write_objects("new");
  for (NodeServer* node : {p, b}) EXPECT_GT(count_archive_rows(*node), 0);
  expect_catch_up(false);
  run_for(10s);
  for (NodeServer* node : {p, b, c}) EXPECT_EQ(count_archive_rows(*node), 0);
}

TEST_F(Archive, HoldsWhatExceedsTheRetentionOfTheNode) {
  constexpr uint32_t kGroupCount = 128;
  constexpr size_t kRetention = 16;
  constexpr size_t kNodeRetention = 32 * kRetention;
  start_cluster({.group_count = kGroupCount,
                 .settings = {{"log_retention_entries", std::to_string(kRetention)}}});
  offer_count_ = &count_messages({.kind = GroupMessage::kSnapshotOffer});
  stop_backup();
  values_ = put_objects("key", 2500);
  run_for(5s);
  for (NodeServer* node : {p, b}) {
    size_t entry_count = 0;
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      entry_count += node->find_replica(GroupId{group}).value().log_entry_count;
    }
    EXPECT_LT(entry_count, 2 * kNodeRetention);
  }
  c->start();
  wait_until_clean();
  EXPECT_EQ(*offer_count_, 0);
  expect_values(values_);
}

TEST_F(Archive, IsNotReadIfASnapshotIsFarSmaller) {
  start_with_short_log();
  stop_backup();
  for (int index = 0; index < 400; ++index) values_["old1"] = put_object("old1");
  expect_catch_up(true);
}

TEST_F(Archive, SurvivesRestartsAndAChangeOfPrimary) {
  start_with_short_log();
  stop_backup();
  for (NodeServer* node : {p, b}) {
    write_objects(node->get_host().get_address());
    write_checkpoint(*node);
    put_object("logged after the checkpoint");
    node->kill();
    node->start();
    wait_until_booted(*node);
    wait_until_active();
  }
  write_objects("new");
  p->kill();
  c->start();
  wait_for_failover(*p);
  p->start();
  expect_catch_up(false);
}

TEST_F(Archive, ServesABackupThatLagsWithoutBeingDown) {
  start_with_short_log();
  stop_replication_to(*c);
  write_objects("new");
  clear_message_rules();
  wait_until_clean();
  EXPECT_EQ(*offer_count_, 0);
}

TEST_F(Archive, LostPageIsSentAgain) {
  start_with_short_log();
  stop_backup();
  write_objects("new");
  int page_count = 0;
  drop_messages({.to = c, .kind = GroupMessage::kAppend, .condition = [&](const MessageView& view) {
                   const auto& append = view.envelope.peer().messages(0).append();
                   return append.entries_size() > 4 && ++page_count % 3 == 0;
                 }});
  expect_catch_up(false);
  EXPECT_GT(page_count, 3);
  clear_message_rules();
}

TEST_F(Archive, MemberThatMissesMoreThanTheLimitGetsASnapshot) {
  start_with_short_log({{"log_archive_entries", "50"}});
  stop_backup();
  write_objects("new");
  expect_catch_up(true);
}

TEST_F(Archive, IsNotWrittenDuringTheUpgrade) {
  start_with_short_log({{"max_feature_version", "4"}});
  stop_backup();
  write_objects("new");
  EXPECT_EQ(count_archive_rows(*p), 0);
  expect_catch_up(true);
}

// The former primary's last entry has the sequence of an archived one, and another epoch.
TEST_F(Archive, ReplacesAnUncommittedEntryOfAFormerPrimary) {
  start_with_short_log();
  move_primary_to(*c);
  values_["old3"] = put_object("old3");
  SimulatedClient& writer = add_client({{"client_request_timeout_ms", "100"}});
  run_for(1s);
  for (const NodeServer* backup : {p, b}) stop_replication_to(*backup);
  ASSERT_EQ(writer.put("uncommitted").code, StatusCode::kOutcomeUnknown);
  c->kill();
  clear_message_rules();
  wait_for_failover(*c);
  write_objects("new");
  values_["uncommitted"] = kAbsent;
  expect_catch_up(false);
}

}  // namespace
}  // namespace picket::sim
