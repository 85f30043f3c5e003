#include "map/map_codec.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <ranges>
#include <span>

#include "map/members.h"
#include "map/set_codec.h"
#include "proto/map.pb.h"

namespace picket {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr uint32_t kChangedBucketsFormatVersion = 2;
// A build that would compute the wrong groups for a map with splits rejects this version.
constexpr uint32_t kSplitFormatVersion = 3;
constexpr unsigned kListSizeBits = 4;
constexpr uint64_t kListSizeMask = (1U << kListSizeBits) - 1;
constexpr size_t kGroupHeaderWords = 5;
static_assert(kMaxFormerMemberCount <= kListSizeMask);

using PackedWords = google::protobuf::RepeatedField<uint64_t>;
using std::chrono::milliseconds;

Status make_malformed_error(std::string_view cause) {
  return {StatusCode::kCorruption, fmt::format("malformed cluster map: {}", cause)};
}

GroupLayout get_layout(const proto::MapDelta& delta) {
  return {delta.group_count(), delta.split_count()};
}

bool has_changed_buckets(const proto::MapDelta& delta) {
  return delta.format_version() == kChangedBucketsFormatVersion || delta.has_changed_buckets();
}

void encode_node(NodeId node, const NodeRecord& record, proto::NodeRecord& output) {
  output.set_node(to_number(node));
  output.set_incarnation(record.incarnation);
  output.set_boot_id(to_number(record.boot_id));
  output.set_address(record.address);
  output.set_rack(record.rack);
  output.set_weight(record.weight);
  output.set_up(record.up);
  output.set_in(record.in);
  output.set_slow(record.slow);
  output.set_down_since_epoch(to_number(record.down_since_epoch));
  output.set_is_out_until_up(record.is_out_until_up);
  if (record.zone) output.set_zone(*record.zone);
}

NodeRecord decode_node(const proto::NodeRecord& input) {
  return {.incarnation = input.incarnation(),
          .boot_id = BootId{input.boot_id()},
          .address = input.address(),
          .rack = input.rack(),
          .weight = input.weight(),
          .up = input.up(),
          .in = input.in(),
          .slow = input.slow(),
          .down_since_epoch = Epoch{input.down_since_epoch()},
          .is_out_until_up = input.is_out_until_up(),
          .zone = input.has_zone() ? std::optional(input.zone()) : std::nullopt};
}

void pack_group(const GroupRecord& record, Epoch epoch, PackedWords& words) {
  words.Add(to_number(record.primary));
  words.Add(to_number(epoch) - to_number(record.interval_epoch));
  words.Add(to_number(record.loss_epoch));
  words.Add(record.members.size() | (record.next_members.size() << kListSizeBits) |
            (record.learners.size() << (2 * kListSizeBits)) |
            (record.former_members.size() << (3 * kListSizeBits)));
  const auto pack_list = [&](const auto& list) {
    for (const Member& member : list) {
      words.Add(to_number(member.node));
      words.Add(member.incarnation);
    }
  };
  pack_list(record.members);
  pack_list(record.next_members);
  pack_list(record.learners);
  pack_list(record.former_members);
}

void encode_bucket(BucketId id, const BucketRecord& bucket, proto::BucketRecord& output) {
  output.set_id(to_number(id));
  output.set_name(bucket.name);
  output.set_creation_time_ms(bucket.creation_time.time_since_epoch() / milliseconds(1));
  output.set_mark_epoch(to_number(bucket.mark_epoch));
  output.set_versioning(static_cast<proto::BucketVersioning>(bucket.versioning));
  for (const Subscription& subscription : bucket.subscriptions) {
    encode_subscription(subscription, *output.add_subscriptions());
  }
}

void encode_globals(const ClusterMap& map, const MapChange& change, proto::MapDelta& delta) {
  proto::MapGlobals& output = *delta.mutable_globals();
  if (change.buckets) {
    if (delta.format_version() == kSplitFormatVersion) {
      delta.set_has_changed_buckets(true);
    } else {
      delta.set_format_version(kChangedBucketsFormatVersion);
    }
    for (const BucketId id : *change.buckets) {
      delta.add_changed_bucket_ids(to_number(id));
      if (map.buckets.contains(id)) encode_bucket(id, map.buckets.at(id), *output.add_buckets());
    }
  } else {
    for (const auto& [id, bucket] : map.buckets) encode_bucket(id, bucket, *output.add_buckets());
  }
  for (const auto& [name, value] : map.settings) {
    proto::SettingOverride& encoded = *output.add_settings();
    encoded.set_name(name);
    encoded.set_value(value);
  }
  output.set_last_bucket_id(to_number(map.last_bucket_id));
  output.set_last_subscription_id(to_number(map.last_subscription_id));
  output.set_recovery_paused(map.recovery_paused);
  output.set_scrub_id(map.scrub_id);
  output.set_access_key_version(map.access_key_version);
  output.mutable_revocation_epochs()->Assign(map.revocation_epochs.begin(),
                                             map.revocation_epochs.end());
  output.set_has_only_ordered_times(map.has_only_ordered_times);
  output.set_feature_version(map.feature_version);
}

// Fills the fields of `output` that are neither nodes nor groups.
Status decode_globals(const proto::MapGlobals& input, ClusterMap& output) {
  constexpr int64_t kMaxTimeMs = std::chrono::system_clock::duration::max() / milliseconds(1);
  if (std::cmp_greater(input.buckets_size(), kMaxBucketCount)) {
    return make_malformed_error("too many buckets");
  }
  for (const proto::BucketRecord& bucket : input.buckets()) {
    const milliseconds creation_time(std::clamp<int64_t>(bucket.creation_time_ms(), 0, kMaxTimeMs));
    if (!proto::BucketVersioning_IsValid(bucket.versioning())) {
      return make_malformed_error(fmt::format("bucket {} has an unknown versioning", bucket.id()));
    }
    BucketRecord record{bucket.name(), std::chrono::system_clock::time_point(creation_time),
                        bucket.mark_epoch() != 0, Epoch{bucket.mark_epoch()},
                        static_cast<Versioning>(bucket.versioning())};
    for (const proto::Subscription& subscription : bucket.subscriptions()) {
      record.subscriptions.push_back(decode_subscription(subscription));
    }
    if (bucket.id() > input.last_bucket_id() ||
        !output.buckets.emplace(BucketId{bucket.id()}, record).second ||
        !output.bucket_ids.emplace(bucket.name(), BucketId{bucket.id()}).second) {
      return make_malformed_error(fmt::format("bucket {} is not unique", bucket.id()));
    }
  }
  for (const proto::SettingOverride& setting : input.settings()) {
    output.settings[setting.name()] = setting.value();
  }
  output.last_bucket_id = BucketId{input.last_bucket_id()};
  output.last_subscription_id = SubscriptionId{input.last_subscription_id()};
  output.recovery_paused = input.recovery_paused();
  output.scrub_id = input.scrub_id();
  output.access_key_version = input.access_key_version();
  output.revocation_epochs.assign(input.revocation_epochs().begin(),
                                  input.revocation_epochs().end());
  output.has_only_ordered_times = input.has_only_ordered_times();
  output.feature_version = std::max(input.feature_version(), kFirstFeatureVersion);
  return {};
}

// Moves the buckets of `map` that are not among the sorted `changed_ids` into `next`, which holds
// the changed ones. A failure leaves `map` as it is.
Status take_unchanged_buckets(std::span<const BucketId> changed_ids, ClusterMap& map,
                              ClusterMap& next) {
  const auto is_changed = [&](BucketId id) { return std::ranges::binary_search(changed_ids, id); };
  const size_t replaced_count =
      std::ranges::count_if(changed_ids, [&](BucketId id) { return map.buckets.contains(id); });
  if (std::ranges::adjacent_find(changed_ids, std::greater_equal()) != changed_ids.end() ||
      next.last_bucket_id < map.last_bucket_id ||
      map.buckets.size() - replaced_count + next.buckets.size() > kMaxBucketCount) {
    return make_malformed_error("changed_bucket_ids or last_bucket_id is invalid");
  }
  for (const auto& [name, id] : next.bucket_ids) {
    const auto old = map.bucket_ids.find(name);
    if (!is_changed(id) || (old != map.bucket_ids.end() && !is_changed(old->second))) {
      return make_malformed_error(fmt::format("bucket {} is not unique", to_number(id)));
    }
  }
  for (const BucketId id : changed_ids) {
    if (const auto old = map.buckets.extract(id)) map.bucket_ids.erase(old.mapped().name);
  }
  map.buckets.merge(next.buckets);
  map.bucket_ids.merge(next.bucket_ids);
  next.buckets = std::move(map.buckets);
  next.bucket_ids = std::move(map.bucket_ids);
  return {};
}

// Consumes `count` members from `words`. Fails unless they name distinct nodes of the table.
template <class List>
bool unpack_list(std::span<const uint64_t>& words, size_t count, size_t max_count,
                 size_t node_count, List& list) {
  if (count > max_count || words.size() < 2 * count) return false;
  for (size_t index = 0; index < count; ++index, words = words.subspan(2)) {
    if (words[0] >= node_count || words[1] == 0 ||
        words[1] > std::numeric_limits<uint32_t>::max()) {
      return false;
    }
    const Member member{NodeId{static_cast<uint32_t>(words[0])}, static_cast<uint32_t>(words[1])};
    if (std::ranges::find(list, member.node, &Member::node) != list.end()) return false;
    list.push_back(member);
  }
  return true;
}

// Consumes one group, of which `words` holds at least the header, and checks its invariants.
bool unpack_group(std::span<const uint64_t>& words, const proto::MapDelta& delta,
                  GroupRecord& record) {
  const size_t node_count = delta.node_count();
  if (words[1] >= node_count || words[2] >= delta.epoch() || words[3] > delta.epoch()) return false;
  record.primary = NodeId{static_cast<uint32_t>(words[1])};
  record.interval_epoch = Epoch{delta.epoch() - words[2]};
  record.loss_epoch = Epoch{words[3]};
  const uint64_t sizes = words[4];
  words = words.subspan(kGroupHeaderWords);
  const auto unpack = [&](unsigned index, size_t max_count, auto& list) {
    const size_t count = (sizes >> (index * kListSizeBits)) & kListSizeMask;
    return unpack_list(words, count, max_count, node_count, list);
  };
  const auto has_primary = [&](const auto& list) {
    return std::ranges::find(list, record.primary, &Member::node) != list.end();
  };
  return unpack(0, kReplicaCount, record.members) &&
         unpack(1, kReplicaCount, record.next_members) &&
         unpack(2, kReplicaCount, record.learners) &&
         unpack(3, kMaxFormerMemberCount, record.former_members) && has_primary(record.members) &&
         (record.next_members.empty() || has_primary(record.next_members));
}

// Calls visit(group, record) for each group of `delta`, up to the first malformed one.
template <class Visitor>
Status visit_groups(const proto::MapDelta& delta, const Visitor& visit) {
  std::span<const uint64_t> words(delta.packed_groups().data(), delta.packed_groups().size());
  auto loss = delta.losses().begin();
  const GroupLayout layout = get_layout(delta);
  for (uint64_t group = layout.split_count; !words.empty(); ++group) {
    if (words.size() < kGroupHeaderWords || words[0] >= layout.get_end_id() - group) {
      return make_malformed_error("a group is truncated or out of range");
    }
    group += words[0];
    GroupRecord record;
    if (!unpack_group(words, delta, record)) {
      return make_malformed_error(fmt::format("group {} is invalid", group));
    }
    for (; loss != delta.losses().end() && loss->group() == group; ++loss) {
      record.losses.push_back(
          {Epoch{loss->loss_epoch()}, get_version(*loss), loss->is_lower_bound()});
      record.losses.back().is_discarded = loss->is_discarded();
      if (loss->has_original_version()) {
        record.losses.back().original_version =
            Version{Epoch{loss->original_epoch()}, loss->original_sequence()};
      }
    }
    visit(GroupId{static_cast<uint32_t>(group)}, record);
  }
  return {};
}

struct PrimaryChange {
  GroupId group{};
  NodeId primary{};
  Epoch interval_epoch{};
};

void pack_primaries(const ClusterMap& map, std::span<const GroupId> groups,
                    proto::MapDelta& delta) {
  uint64_t next_group = map.split_count;
  for (const GroupId group : groups) {
    if (!map.is_live(group)) continue;
    const GroupRecord& record = map.get_group(group);
    const auto primary = std::ranges::find(record.members, record.primary, &Member::node);
    delta.set_format_version(kSplitFormatVersion);
    delta.add_packed_primaries((to_number(group) - next_group) * kReplicaCount +
                               (primary - record.members.begin()));
    delta.add_packed_primaries(to_number(map.epoch) - to_number(record.interval_epoch));
    next_group = to_number(group) + 1;
  }
}

// Returns the changes in the order of their groups, each of which is live before and after `delta`.
Result<std::vector<PrimaryChange>> unpack_primaries(const proto::MapDelta& delta,
                                                    const ClusterMap& map) {
  const PackedWords& words = delta.packed_primaries();
  if (words.size() % 2 != 0 || (!words.empty() && (delta.base_epoch() == 0 ||
                                                   delta.format_version() < kSplitFormatVersion))) {
    return make_malformed_error("packed_primaries is truncated, or not allowed in this delta");
  }
  std::vector<PrimaryChange> changes;
  changes.reserve(words.size() / 2);
  const GroupLayout layout = get_layout(delta);
  uint64_t next_group = layout.split_count;
  for (int index = 0; index < words.size(); index += 2) {
    const uint64_t number = next_group + words[index] / kReplicaCount;
    const GroupId group{static_cast<uint32_t>(number)};
    const size_t member_index = words[index] % kReplicaCount;
    if (number >= layout.get_end_id() || !map.is_live(group) || words[index + 1] >= delta.epoch() ||
        member_index >= map.get_group(group).members.size()) {
      return make_malformed_error(fmt::format("the primary of group {} is out of range", number));
    }
    const GroupRecord& record = map.get_group(group);
    const NodeId primary = record.members[member_index].node;
    if (!record.next_members.empty() && !contains_node(record.next_members, primary)) {
      return make_malformed_error(fmt::format("the primary of group {} is leaving it", number));
    }
    changes.push_back({group, primary, Epoch{delta.epoch() - words[index + 1]}});
    next_group = number + 1;
  }
  return changes;
}

bool differs_only_in_primary(GroupRecord old_record, const GroupRecord& record) {
  old_record.primary = record.primary;
  old_record.interval_epoch = record.interval_epoch;
  return old_record == record;
}

Status validate_header(const proto::MapDelta& delta, const ClusterMap& map) {
  if (delta.format_version() < kFormatVersion || delta.format_version() > kSplitFormatVersion ||
      (has_changed_buckets(delta) && delta.base_epoch() == 0)) {
    return make_malformed_error(fmt::format("format version {} is unknown or wrong for a snapshot",
                                            delta.format_version()));
  }
  if (map.epoch != Epoch{} && delta.cluster_id() != map.cluster_id) {
    return {StatusCode::kCorruption, fmt::format("the map belongs to cluster {:x}, not to {:x}",
                                                 delta.cluster_id(), map.cluster_id)};
  }
  if (Epoch{delta.epoch()} <= map.epoch || Epoch{delta.base_epoch()} > map.epoch) {
    return {StatusCode::kConditionFailed,
            fmt::format("the delta from epoch {} to {} does not apply to epoch {}",
                        delta.base_epoch(), delta.epoch(), to_number(map.epoch))};
  }
  // Only the snapshot of rebuilt monitors may lack nodes: those that were added after their backup.
  const bool drops_nodes =
      std::ranges::any_of(map.nodes | std::views::drop(delta.node_count()),
                          [](const NodeRecord& node) { return node.incarnation != 0; });
  if ((drops_nodes && delta.base_epoch() != 0) || delta.node_count() > kMaxNodeCount ||
      delta.group_count() > kMaxGroupCount ||
      (!map.groups.empty() && delta.group_count() != map.get_layout().initial_count)) {
    return make_malformed_error(fmt::format("node_count {} or group_count {} is invalid",
                                            delta.node_count(), delta.group_count()));
  }
  // The same goes for splits (S20j).
  const uint32_t max_split_count =
      delta.group_count() == 0 ? 0 : kMaxGroupCount - delta.group_count();
  if (std::max(delta.split_count(), delta.split_target()) > max_split_count ||
      (delta.split_count() < map.split_count && delta.base_epoch() != 0)) {
    return make_malformed_error(fmt::format("split_count {} or split_target {} is invalid",
                                            delta.split_count(), delta.split_target()));
  }
  return {};
}

Status validate_records(const proto::MapDelta& delta, const ClusterMap& map,
                        std::span<const PrimaryChange> primaries) {
  uint32_t next_node = 0;
  for (const proto::NodeRecord& node : delta.nodes()) {
    const bool has_valid_weight = node.weight() >= 0 && node.weight() <= kMaxNodeWeight;
    if (node.node() < next_node || node.node() >= delta.node_count() || !has_valid_weight ||
        node.address().size() > kMaxAddressBytes || node.boot_id() > delta.epoch() ||
        node.down_since_epoch() > delta.epoch()) {
      return make_malformed_error(fmt::format("node {} is invalid", node.node()));
    }
    next_node = node.node() + 1;
  }
  if (!has_valid_sets(delta, map)) return make_malformed_error("a set is invalid or missing");
  const auto is_new = [&](GroupId group) { return !map.is_live(group); };
  ptrdiff_t new_group_count = 0;
  bool has_duplicate = false;
  Status status = visit_groups(delta, [&](GroupId group, const GroupRecord&) {
    new_group_count += is_new(group) ? 1 : 0;
    has_duplicate |= std::ranges::binary_search(primaries, group, {}, &PrimaryChange::group);
  });
  if (has_duplicate) return make_malformed_error("a group is also in packed_primaries");
  if (status.ok() && get_layout(delta) != map.get_layout() &&
      new_group_count != std::ranges::count_if(get_layout(delta).get_live_ids(), is_new)) {
    return make_malformed_error("the delta omits some of the groups that it creates");
  }
  return status;
}

// `map` already has the new layout. Equal records at the ends of several epochs do not show that
// they were equal in between, so records are compared only if `is_single_epoch`.
void apply_groups(const proto::MapDelta& delta, std::span<const PrimaryChange> primaries,
                  const GroupLayout& old_layout, bool is_single_epoch, ClusterMap& map,
                  AppliedMapDelta& applied) {
  const GroupLayout layout = get_layout(delta);
  std::vector<GroupId>& groups = applied.change.groups;
  static_cast<void>(visit_groups(delta, [&](GroupId group, GroupRecord& record) {
    GroupRecord& stored = map.groups[layout.get_index(group)];
    const bool was_live = old_layout.is_live(group);
    // A reader needs to hear of unchanged records only to pass a delta on, not a snapshot.
    if (applied.is_snapshot && was_live && record == stored) return;
    if (!is_single_epoch || !was_live || !differs_only_in_primary(stored, record)) {
      applied.rewritten_groups.push_back(group);
    }
    stored = std::move(record);
    groups.push_back(group);
  }));
  for (const PrimaryChange& change : primaries) {
    GroupRecord& stored = map.groups[layout.get_index(change.group)];
    stored.primary = change.primary;
    stored.interval_epoch = change.interval_epoch;
    groups.push_back(change.group);
  }
  std::ranges::inplace_merge(groups, groups.end() - std::ssize(primaries));
}

}  // namespace

std::string encode_map_delta(const ClusterMap& map, Epoch base_epoch, const MapChange& change,
                             std::span<const GroupId> primary_only_groups) {
  proto::MapDelta delta;
  delta.set_format_version(map.split_count == 0 ? kFormatVersion : kSplitFormatVersion);
  delta.set_cluster_id(map.cluster_id);
  delta.set_base_epoch(to_number(base_epoch));
  delta.set_epoch(to_number(map.epoch));
  delta.set_node_count(map.nodes.size());
  delta.set_group_count(map.get_layout().initial_count);
  delta.set_split_count(map.split_count);
  delta.set_split_target(map.split_target);
  for (const NodeId node : change.nodes) encode_node(node, map.get_node(node), *delta.add_nodes());
  pack_primaries(map, primary_only_groups, delta);
  std::vector<GroupId> rewritten_groups;
  std::ranges::set_difference(change.groups, primary_only_groups,
                              std::back_inserter(rewritten_groups));
  uint32_t next_group = map.split_count;
  for (const GroupId group : rewritten_groups) {
    if (!map.is_live(group)) continue;
    delta.add_packed_groups(to_number(group) - next_group);
    pack_group(map.get_group(group), map.epoch, *delta.mutable_packed_groups());
    next_group = to_number(group) + 1;
    for (const GroupLoss& loss : map.get_group(group).losses) {
      proto::GroupLoss& encoded = *delta.add_losses();
      encoded.set_group(to_number(group));
      encoded.set_loss_epoch(to_number(loss.epoch));
      set_version(encoded, loss.version);
      encoded.set_is_lower_bound(loss.is_lower_bound);
      encoded.set_is_discarded(loss.is_discarded);
      if (!loss.original_version) continue;
      encoded.set_has_original_version(true);
      encoded.set_original_epoch(to_number(loss.original_version->epoch));
      encoded.set_original_sequence(loss.original_version->sequence);
    }
  }
  encode_sets(map, change.sets, delta);
  if (change.has_globals) encode_globals(map, change, delta);
  return delta.SerializeAsString();
}

std::string encode_map_snapshot(const ClusterMap& map) {
  MapChange change;
  change.has_globals = true;
  for (uint32_t node = 0; node < map.nodes.size(); ++node) change.nodes.push_back(NodeId{node});
  for (const GroupId group : map.get_group_ids()) change.groups.push_back(group);
  if (!map.sets.empty()) std::ranges::copy(map.get_set_ids(), std::back_inserter(change.sets));
  return encode_map_delta(map, Epoch{}, change);
}

Result<AppliedMapDelta> apply_map_delta(std::string_view bytes, ClusterMap& map) {
  proto::MapDelta delta;
  if (!delta.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_malformed_error("not a MapDelta");
  }
  if (Status status = validate_header(delta, map); !status.ok()) return status;
  const Result<std::vector<PrimaryChange>> primaries = unpack_primaries(delta, map);
  if (!primaries.ok()) return primaries.status();
  if (Status status = validate_records(delta, map, *primaries); !status.ok()) return status;
  const bool is_single_epoch = delta.epoch() == to_number(map.epoch) + 1;
  const GroupLayout old_layout = map.get_layout();
  const GroupLayout layout = get_layout(delta);
  AppliedMapDelta applied;
  if (delta.has_globals()) {
    ClusterMap next;
    if (Status status = decode_globals(delta.globals(), next); !status.ok()) return status;
    if (has_changed_buckets(delta)) {
      std::vector<BucketId>& ids = applied.change.buckets.emplace();
      for (const uint64_t id : delta.changed_bucket_ids()) ids.push_back(BucketId{id});
      if (Status status = take_unchanged_buckets(ids, map, next); !status.ok()) return status;
    }
    next.nodes = std::move(map.nodes);
    next.groups = std::move(map.groups);
    next.sets = std::move(map.sets);
    map = std::move(next);
  }

  applied.is_snapshot = delta.base_epoch() == 0;
  applied.change.has_globals = delta.has_globals();
  map.cluster_id = delta.cluster_id();
  map.epoch = Epoch{delta.epoch()};
  // The table never shrinks, because its readers keep node ids.
  map.nodes.resize(std::max<size_t>(map.nodes.size(), delta.node_count()));
  map.groups.resize(layout.count_live_groups());
  map.split_count = delta.split_count();
  map.split_target = delta.split_target();
  applied.change.sets = apply_sets(delta, map);
  for (const proto::NodeRecord& node : delta.nodes()) {
    map.nodes[node.node()] = decode_node(node);
    applied.change.nodes.push_back(NodeId{node.node()});
  }
  for (uint32_t node = delta.node_count(); applied.is_snapshot && node < map.nodes.size(); ++node) {
    map.nodes[node] = {};
    applied.change.nodes.push_back(NodeId{node});
  }
  apply_groups(delta, *primaries, old_layout, is_single_epoch, map, applied);
  return applied;
}

}  // namespace picket
