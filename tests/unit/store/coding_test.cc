// The states of a row's erasure coding, through crashes, versions, snapshots and splits.
#include "base/coding_state.h"
#include "unit/store/split_fixture.h"

namespace picket::test {
namespace {

using proto::CODING_CODED;
using proto::CODING_PENDING;
using proto::CODING_REPLICATED;

void require(bool condition, const std::string& description) {
  SplitStore::require(condition, description);
}

proto::LogEntry append_to_log(SplitStore& node, GroupId group, proto::LogEntry entry) {
  const uint64_t sequence = ++node.last_sequences[group];
  set_version(*entry.mutable_object(), {Epoch{1}, sequence});
  const StorePosition position = node.store->append(group, entry, std::nullopt, sequence - 1);
  node.wait_until([&] { return node.store->get_durable_position(group) >= position; });
  return entry;
}

proto::LogEntry append_change(SplitStore& node, proto::CodingState old_state,
                              proto::CodingState new_state,
                              const std::vector<proto::ObjectRecord>& records) {
  proto::LogEntry entry;
  proto::CodingChange& change = *entry.mutable_coding_change();
  change.set_old_state(old_state);
  change.set_new_state(new_state);
  for (const proto::ObjectRecord& record : records) {
    proto::CodingChange::Row& row = *change.add_rows();
    row.set_key(record.key());
    set_version(row, get_version(record));
    if (old_state != CODING_REPLICATED) continue;
    row.mutable_coding()->set_data_count(1);
    row.mutable_coding()->set_parity_count(1);
    row.mutable_coding()->add_fragment_checksums(11);
    row.mutable_coding()->add_fragment_checksums(12);
  }
  return append_to_log(node, kParent, entry);
}

void change_state(SplitStore& node, proto::CodingState old_state, proto::CodingState new_state,
                  const proto::ObjectRecord& record) {
  node.store->apply(kParent, append_change(node, old_state, new_state, {record}), {});
}

proto::ObjectRecord put_new_object(SplitStore& node, GroupId range = kParent) {
  const std::string key = node.make_new_key(range);
  node.put_object(kParent, key);
  return node.objects.at(key);
}

proto::ObjectRecord put_coded_object(SplitStore& node) {
  proto::ObjectRecord record = put_new_object(node);
  change_state(node, CODING_REPLICATED, CODING_PENDING, record);
  change_state(node, CODING_PENDING, CODING_CODED, record);
  return record;
}

void restore_body(SplitStore& node, const proto::ObjectRecord& record) {
  node.wait_for_call(
      [&](auto done) { node.store->restore_body(kParent, record, make_body(record), done); });
}

uint64_t count_live_bytes(SplitStore& node) {
  node.world.run_for(5s);
  return node.get_metric("store_live_bytes");
}

IndexCheck check_index(SplitStore& node, GroupId group) {
  const SnapshotId snapshot = node.store->open_snapshot(group);
  const auto digest = node.wait_for_result<GroupDigest>(
      [&](auto done) { node.store->compute_digest(snapshot, done); });
  node.store->close_snapshot(snapshot);
  return digest.check;
}

TEST(Coding, PendingRowKeepsItsBodyAndCodedRowFreesIt) {
  SplitStore node;
  const proto::ObjectRecord record = put_new_object(node);
  const IndexCheck replicated = check_index(node, kParent);
  change_state(node, CODING_REPLICATED, CODING_PENDING, record);
  ReadResult result = node.read_object(kParent, record.key());
  EXPECT_EQ(result.record.value().coding().state(), CODING_PENDING);
  EXPECT_TRUE(result.body);
  const IndexCheck pending = check_index(node, kParent);

  change_state(node, CODING_PENDING, CODING_CODED, record);
  result = node.read_object(kParent, record.key());
  EXPECT_TRUE(is_coded(result.record.value()));
  EXPECT_EQ(result.record.value().coding().fragment_checksums(1), 12);
  EXPECT_FALSE(result.body);
  EXPECT_EQ(count_live_bytes(node), 0);
  EXPECT_EQ(node.store->get_missing_body_count(kParent), 0);
  const IndexCheck coded = check_index(node, kParent);
  EXPECT_TRUE(coded.has_passed());
  EXPECT_EQ((std::set{replicated.scanned.hash_sum, pending.scanned.hash_sum, coded.scanned.hash_sum}
                 .size()),
            3);

  change_state(node, CODING_CODED, CODING_PENDING, record);
  restore_body(node, record);
  change_state(node, CODING_PENDING, CODING_REPLICATED, record);
  node.check_group(kParent);
  EXPECT_EQ(check_index(node, kParent).scanned, replicated.scanned);
}

TEST(Coding, ChangeSkipsAReplacedVersion) {
  expect_need_for_rule("coding_ignores_version", [](SplitStore& node) {
    const proto::ObjectRecord old_record = put_new_object(node);
    node.put_object(kParent, old_record.key());
    change_state(node, CODING_REPLICATED, CODING_PENDING, old_record);
    change_state(node, CODING_PENDING, CODING_CODED, old_record);
    node.check_group(kParent);
  });
}

TEST(Coding, RowThatIsNotPendingKeepsItsBody) {
  SplitStore node;
  change_state(node, CODING_PENDING, CODING_CODED, put_new_object(node));
  node.check_group(kParent);
}

TEST(Coding, CodedRowTakesNoLateBody) {
  SplitStore node;
  restore_body(node, put_coded_object(node));
  EXPECT_EQ(count_live_bytes(node), 0);
  node.recover_groups();
  EXPECT_EQ(count_live_bytes(node), 0);
}

TEST(Coding, SnapshotCarriesTheCodingAndFreesTheBody) {
  SplitStore node;
  const proto::ObjectRecord coded_record =
      node.read_object(kParent, put_coded_object(node).key()).record.value();
  SplitStore lagging_node;
  put_new_object(lagging_node);
  lagging_node.objects.at(coded_record.key()) = coded_record;
  lagging_node.install_snapshot(kParent);
  EXPECT_EQ(check_index(lagging_node, kParent).stored, check_index(node, kParent).scanned);
  EXPECT_EQ(count_live_bytes(lagging_node), 0);
  EXPECT_EQ(lagging_node.store->get_missing_body_count(kParent), 0);
}

TEST(Coding, VersionKeepsItsCodingInTheHistoryAndThroughAPromotion) {
  SplitStore node;
  const proto::ObjectRecord record = put_new_object(node);
  change_state(node, CODING_REPLICATED, CODING_PENDING, record);
  proto::LogEntry marker = make_entry(proto::ENTRY_DELETE, record.key(), {});
  marker.mutable_object()->mutable_version_state()->set_is_versioned(true);
  marker.mutable_object()->mutable_version_state()->set_is_delete_marker(true);
  marker = append_to_log(node, kParent, marker);
  node.store->apply(kParent, marker, {});
  change_state(node, CODING_PENDING, CODING_CODED, record);
  const std::string history_key = make_history_key(record.key(), get_version(record));
  EXPECT_TRUE(is_coded(node.read_object(kParent, history_key).record.value()));
  EXPECT_EQ(count_live_bytes(node), 0);

  proto::LogEntry removal = make_entry(proto::ENTRY_REMOVE_VERSION, record.key(), {});
  proto::VersionChange& change = *removal.mutable_version_change();
  set_version(change, get_version(marker.object()));
  change.set_changes_current(true);
  change.set_current_epoch(record.epoch());
  change.set_current_sequence(record.sequence());
  node.store->apply(kParent, append_to_log(node, kParent, removal), {});
  EXPECT_TRUE(is_coded(node.read_object(kParent, record.key()).record.value()));
  EXPECT_EQ(node.store->get_missing_body_count(kParent), 0);
  EXPECT_TRUE(check_index(node, kParent).has_passed());
}

TEST(Coding, ChildrenApplyAnInheritedChangeToTheirOwnRows) {
  SplitStore node;
  const std::vector records{put_new_object(node, kLower), put_new_object(node, kUpper)};
  node.store->apply(kParent, append_change(node, CODING_REPLICATED, CODING_PENDING, records), {});
  const proto::LogEntry entry = append_change(node, CODING_PENDING, CODING_CODED, records);
  node.split_group(kParent);
  for (const GroupId child : {kLower, kUpper}) {
    node.store->apply(child, entry, {});
    const std::vector<proto::ObjectRecord> rows = node.scan_group(child);
    ASSERT_EQ(rows.size(), 1);
    EXPECT_TRUE(is_coded(rows.front()));
  }
  EXPECT_EQ(count_live_bytes(node), 0);
}

TEST(Coding, BodyThatCountsAsRestoredSurvivesAPowerLoss) {
  expect_need_for_rule("convert_back_without_checkpoint", [](SplitStore& node) {
    const proto::ObjectRecord record = put_coded_object(node);
    node.write_checkpoint();
    change_state(node, CODING_CODED, CODING_PENDING, record);
    require(!node.read_object(kParent, record.key()).body, "the body is missing");
    restore_body(node, record);
    node.wait_until([&] { return node.store->is_missing_body_count_exact(kParent); });
    require(node.store->get_missing_body_count(kParent) == 0, "the replica is complete");
    node.recover_groups();
    node.check_group(kParent);
  });
}

}  // namespace
}  // namespace picket::test
