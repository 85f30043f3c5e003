// The fixture of the tests of a local split (S20). It keeps a model of the objects and the logs.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "base/group_layout.h"
#include "base/test_hooks.h"
#include "store/segments/segment_format.h"
#include "unit/store/simulated_store.h"

namespace picket::test {

inline constexpr GroupLayout kLayout{.initial_count = 3};
inline constexpr GroupId kParent{1};
inline constexpr GroupId kLower{5};
inline constexpr GroupId kUpper{6};

// Its checks throw, so that a test can show that they fail without a rule.
class SplitStore : public SimulatedStore {
 public:
  explicit SplitStore(uint64_t seed = 1) : SimulatedStore(seed) {
    settings.index_batch_entries = 8;
    listener.allows_reordering = true;
    restart();
    wait_for_position(store->write_boot_record({.cluster_id = 1}, {}, kLayout.initial_count, 0));
  }

  static void require(bool condition, const std::string& description) {
    if (!condition) throw std::runtime_error("expected that " + description);
  }

  static bool is_in_group(GroupId group, const std::string& key) {
    return kLayout.get_range(group).contains(get_placement_hash(key));
  }

  // Returns an unused key in the range of `group`.
  std::string make_new_key(GroupId group) {
    std::string key;
    do {
      key = make_key(fmt::format("{:x}", compute_checksum(std::to_string(++key_count_))));
    } while (!is_in_group(group, key));
    return key;
  }

  // Returns when the entry is durable. Its predecessors are committed.
  proto::LogEntry append_entry(GroupId group, proto::EntryType type, const std::string& key,
                               uint32_t size = 0) {
    const uint64_t sequence = ++last_sequences[group];
    proto::LogEntry entry = make_entry(type, key, {Epoch{1}, sequence}, size);
    const StorePosition position =
        store->append(group, entry, make_entry_body(entry), sequence - 1);
    wait_until([&] { return store->get_durable_position(group) >= position; });
    return entry;
  }

  void put_object(GroupId group, const std::string& key, uint32_t size = 3000) {
    const proto::LogEntry entry = append_entry(group, proto::ENTRY_PUT, key, size);
    store->apply(group, entry, {});
    objects[key] = entry.object();
  }

  void put_objects(GroupId group, int count) {
    for (int index = 0; index < count; ++index) put_object(group, make_new_key(group));
  }

  void delete_object(GroupId group, const std::string& key) {
    store->apply(group, append_entry(group, proto::ENTRY_DELETE, key), {});
    objects.erase(key);
  }

  void start_split(GroupId group, std::vector<proto::RequestRecord> requests = {}) {
    split_result.reset();
    for (const GroupId child : kLayout.get_children(group)) {
      last_sequences[child] = last_sequences[group];
    }
    store->split_group(group, std::move(requests),
                       [this](SplitResult result) { split_result = std::move(result); });
  }

  SplitResult split_group(GroupId group, std::vector<proto::RequestRecord> requests = {}) {
    start_split(group, std::move(requests));
    wait_until([&] { return split_result.has_value(); });
    return split_result.value();
  }

  IndexCheck prepare_split(GroupId group) {
    std::optional<IndexCheck> check;
    wait_until([&] { return (check = store->prepare_split(group)).has_value(); });
    return check.value();
  }

  // Restarts, applies the logs, and returns the groups.
  std::vector<GroupId> recover_groups() {
    std::vector<GroupId> ids;
    for (const RecoveredGroup& group : restart().groups) {
      ids.push_back(group.group);
      for (const RecoveredEntry& entry : group.log) store->apply(group.group, entry.entry, {});
    }
    return ids;
  }

  std::vector<proto::ObjectRecord> scan_group(GroupId group) {
    return read_pages([&](const std::string& start_after, auto done) {
      store->scan({.groups = {group}, .start_after = start_after, .limit = 50}, done);
    });
  }

  void install_snapshot(GroupId group) {
    wait_for_call([&](auto done) { start_install(group, done); });
  }

  // The snapshot has the model's objects.
  void start_install(GroupId group, const std::function<void()>& done) {
    std::vector<proto::ObjectRecord> records;
    for (const auto& [key, record] : objects) {
      if (is_in_group(group, key)) records.push_back(record);
    }
    wait_for_call([&](auto staged) { store->stage_records(group, records, staged); });
    proto::LogBase base;
    set_version(base, {Epoch{1}, last_sequences[group] += 10});
    store->install_snapshot(group, base, {}, done);
  }

  // The group has exactly the model's objects of its range, with their bodies and totals.
  void check_group(GroupId group) {
    BucketTotals totals;
    for (const auto& [key, record] : objects) {
      if (!is_in_group(group, key)) continue;
      totals += {1, record.size()};
      const ReadResult result = read_object(group, key);
      require(result.record && get_version(*result.record) == get_version(record),
              fmt::format("group {} has the record {:?}", to_number(group), key));
      require(result.body && result.body->view() == make_body(record).view(),
              fmt::format("group {} has the body of {:?}", to_number(group), key));
    }
    require(scan_group(group).size() == totals.object_count, "the group has no other record");
    require(read_bucket_totals({group}, BucketId{1}) == totals, "the bucket's totals are exact");
    const SnapshotId snapshot = store->open_snapshot(group);
    const auto digest =
        wait_for_result<GroupDigest>([&](auto done) { store->compute_digest(snapshot, done); });
    store->close_snapshot(snapshot);
    require(digest.check.has_passed(), "the group passes its check");
    require(store->get_missing_body_count(group) == 0, "no body is missing");
  }

  void check_children() {
    check_group(kLower);
    check_group(kUpper);
  }

  // No table but those of the groups refers to a body, once the removals have finished.
  void check_live_bytes() {
    uint64_t live_bytes = 0;
    for (const auto& [key, record] : objects) {
      live_bytes += get_live_bytes(key.size(), record.size());
    }
    world.run_for(5s);
    require(get_metric("store_live_bytes") == live_bytes, "the live bytes are exact");
  }

  std::map<std::string, proto::ObjectRecord> objects;
  std::map<GroupId, uint64_t> last_sequences;
  std::optional<SplitResult> split_result;

 private:
  uint64_t key_count_ = 0;
};

// Runs `scenario`, and then expects it to fail without `rule`.
inline void expect_need_for_rule(const std::string& rule,
                                 const std::function<void(SplitStore&)>& scenario) {
  SplitStore node;
  ASSERT_NO_THROW(scenario(node));
  test_hooks.weakened_rule = rule;
  SplitStore weakened_node;
  EXPECT_THROW(scenario(weakened_node), std::runtime_error) << rule;
  test_hooks.weakened_rule.clear();
}

}  // namespace picket::test
