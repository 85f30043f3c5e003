#include "simulation/cluster/erasure.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/coding_state.h"
#include "map/fragment_sets.h"
#include "simulation/cluster/store_calls.h"
#include "store/fragments/fragment_rows.h"

namespace picket::sim {
namespace {

using Fragments = std::set<std::pair<FragmentTableId, FragmentId>>;

Status make_mismatch(std::string description) {
  return {StatusCode::kUnavailable, "P5: " + std::move(description)};
}

// Returns false if it may be either.
bool must_be_coded(Cluster& cluster, const proto::ObjectRecord& record) {
  const ClusterMap& map = cluster.get_map();
  const NodeSettings& settings = cluster.get_settings().node;
  const KeySpace space = get_key_space(record.key());
  const bool is_chunk = space == KeySpace::kPart && record.key()[kStorageKeyPrefixBytes] == '\0';
  return map.erasure_mode == ErasureMode::kCoding && settings.erasure_min_age == Duration() &&
         record.size() >= settings.erasure_min_body_bytes &&
         (space == KeySpace::kObject || space == KeySpace::kHistory || is_chunk) &&
         find_set(map, map.find_group(get_placement_hash(record.key())))->is_separated;
}

Status check_state(Cluster& cluster, const proto::ObjectRecord& record) {
  const ClusterMap& map = cluster.get_map();
  const bool may_have_coding = get_erasure_code(record) == map.erasure_code &&
                               (map.erasure_mode == ErasureMode::kCoding ||
                                (map.erasure_mode == ErasureMode::kOff && is_coded(record)));
  if (must_be_coded(cluster, record) ? is_coded(record) && may_have_coding
                                     : !record.has_coding() || may_have_coding) {
    return {};
  }
  return make_mismatch(fmt::format("version {}.{} of {:?} stays in the state {}", record.epoch(),
                                   record.sequence(), record.key(),
                                   proto::CodingState_Name(record.coding().state())));
}

bool precedes_loss(const ClusterMap& map, const FragmentId& fragment) {
  return std::ranges::any_of(
      map.get_group(map.find_group(fragment.placement_hash)).losses,
      [&](const GroupLoss& loss) { return fragment.version.epoch < loss.epoch; });
}

Status compare_fragments(const NodeServer& node, const Fragments& expected,
                         const Fragments& stored) {
  Fragments differences;
  std::ranges::set_symmetric_difference(expected, stored,
                                        std::inserter(differences, differences.end()));
  if (differences.empty()) return {};
  const auto& [table, fragment] = *differences.begin();
  return make_mismatch(fmt::format(
      "{} {} fragment {} of version {}.{} with the hash {:x}", node.get_name(),
      expected.contains(*differences.begin()) ? "lacks" : "has the surplus", table.index,
      to_number(fragment.version.epoch), fragment.version.sequence, fragment.placement_hash));
}

}  // namespace

proto::AdminRequest make_erasure_command(const std::string& value) {
  proto::AdminRequest request;
  proto::SettingChange& change = *request.mutable_set_settings()->add_values();
  change.set_name("erasure_code");
  change.set_value(value);
  return request;
}

bool are_fragments_complete(Cluster& cluster) {
  if (cluster.get_map().sets.empty()) return true;
  MonitorServer* leader = cluster.find_leader();
  if (leader == nullptr) return false;
  const proto::ErasureStatus status = leader->get_monitor().get_status().erasure();
  return status.missing_fragment_count() + status.moving_fragment_count() +
             status.undecodable_count() + status.degraded_group_count() +
             status.unreported_group_count() ==
         0;
}

Result<std::vector<proto::ObjectRecord>> read_rows(Cluster& cluster, NodeServer& node,
                                                   GroupId group) {
  std::vector<proto::ObjectRecord> records;
  ScanRequest request{.groups = {group}, .limit = kMaxListLimit};
  for (bool has_more = true; has_more;) {
    const Result<RecordPage> page = call_store<RecordPage>(
        cluster, node, [&](Store& store, auto done) { store.scan(request, done); });
    if (!page.ok()) return page.status();
    records.insert(records.end(), page->records.begin(), page->records.end());
    has_more = page->truncated;
    if (has_more) request.start_after = records.back().key();
  }
  return records;
}

Result<std::vector<proto::ObjectRecord>> read_all_rows(Cluster& cluster) {
  std::vector<proto::ObjectRecord> records;
  for (const GroupId group : cluster.get_map().get_group_ids()) {
    const auto rows = read_rows(cluster, cluster.get_primary(group), group);
    if (!rows.ok()) return rows.status();
    records.insert(records.end(), rows->begin(), rows->end());
  }
  return records;
}

Result<Fragments> read_fragments(Cluster& cluster, NodeServer& node,
                                 const FragmentFilter& is_ignored) {
  Fragments fragments;
  for (const auto& [table, state] : std::map(node.get_store().get_fragments().get_tables())) {
    const GroupId group = get_store_group(table);
    const auto rows = read_rows(cluster, node, group);
    if (!rows.ok()) return rows.status();
    for (const proto::ObjectRecord& row : *rows) {
      if (!is_fragment_key(row.key())) continue;
      const FragmentId id{get_fragment_hash(row.key()), get_version(row), row.checksum(),
                          row.size()};
      if (is_ignored && is_ignored(table, id)) continue;
      const Result<ReadResult> read = call_store<ReadResult>(
          cluster, node, [&](Store& store, auto done) { store.read_once(group, row.key(), done); });
      if (read.ok() && !read->record) continue;  // It has just been erased.
      if (!read.ok() || !read->body || compute_checksum(read->body->view()) != row.checksum()) {
        return make_mismatch(fmt::format("{} cannot read fragment {} of version {}.{}",
                                         node.get_name(), table.index, row.epoch(),
                                         row.sequence()));
      }
      fragments.emplace(table, id);
    }
  }
  return fragments;
}

Status check_coding(Cluster& cluster, bool allows_kept) {
  const ClusterMap& map = cluster.get_map();
  if (map.sets.empty()) return {};
  const auto records = read_all_rows(cluster);
  if (!records.ok()) return records.status();
  std::map<NodeId, Fragments> expected;
  for (const proto::ObjectRecord& record : *records) {
    if (Status status = check_state(cluster, record); !status.ok()) return status;
    if (!record.has_coding()) continue;
    const SetRecord& set = *find_set(map, map.find_group(get_placement_hash(record.key())));
    if (set.holders.empty()) return make_mismatch("a set with coded rows has no holders");
    for (uint32_t index = 0; index < set.holders.size(); ++index) {
      expected[set.holders[index].node].insert(
          {{map.erasure_code, index}, get_fragment_id(record, index)});
    }
  }
  for (NodeServer& node : cluster.get_nodes()) {
    if (!node.is_running()) {
      if (expected[node.get_id()].empty()) continue;
      return make_mismatch(fmt::format("{} is a holder, and is not running", node.get_name()));
    }
    const auto is_kept = [&](FragmentTableId table, const FragmentId& id) {
      return allows_kept && precedes_loss(map, id) &&
             !expected[node.get_id()].contains({table, id});
    };
    // A kept fragment that has lost its bytes is repaired only from feature version 6.
    Result<Fragments> stored =
        read_fragments(cluster, node, map.feature_version < 6 ? is_kept : FragmentFilter());
    if (!stored.ok()) return stored.status();
    std::erase_if(*stored, [&](const auto& item) { return is_kept(item.first, item.second); });
    const Status status = compare_fragments(node, expected[node.get_id()], *stored);
    if (!status.ok()) return status;
  }
  return {};
}

}  // namespace picket::sim
