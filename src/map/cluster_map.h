// The cluster map: the numbered record of nodes, placement groups and buckets.
#pragma once

#include <boost/container/static_vector.hpp>
#include <chrono>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/erasure_code.h"
#include "base/feature_version.h"
#include "base/group_layout.h"
#include "base/types.h"
#include "map/set_layout.h"
#include "map/subscription.h"
#include "map/thin_vector.h"
#include "picket/result.h"

namespace picket {

namespace proto {
class GroupRecord;
}

inline constexpr size_t kMaxNodeCount = 16384;  // Node ids are below this.
inline constexpr size_t kMaxFormerMemberCount = 15;
inline constexpr size_t kMaxFormerHolderCount = 64;  // Of one set.
inline constexpr size_t kMaxBucketCount = 10000;
inline constexpr size_t kRevocationSlotCount = 64;  // A revocation delays the writes of its slot.
inline constexpr size_t kMaxAddressBytes = 300;
inline constexpr double kMaxNodeWeight = 1e6;

// S1: a disk that was emptied is a new incarnation, and so not the same member.
struct Member {
  NodeId node{};
  uint32_t incarnation = 0;

  auto operator<=>(const Member&) const = default;
};

struct NodeRecord {
  uint32_t incarnation = 0;  // 0 if no node has this id.
  BootId boot_id{};
  std::string address;
  uint32_t rack = 0;
  double weight = 1;
  bool up = false;
  bool in = false;
  bool slow = false;
  Epoch down_since_epoch{};      // Set while !up.
  bool is_out_until_up = false;  // It is out as down, full or slow. Only a rebuild reads this.
  std::optional<uint32_t> zone = std::nullopt;

  bool operator==(const NodeRecord&) const = default;
};

// S17: an operator let a group continue without a copy that may have been newer.
struct GroupLoss {
  Epoch epoch{};
  Version version;              // The last one of the newest copy that was known then.
  bool is_lower_bound = false;  // The group may continue from a newer copy that had not reported.
  // A discard raises only `version`. Without this, a server before release 0.4.0 has recorded or
  // forwarded the loss, and `is_lower_bound` is unknown too.
  std::optional<Version> original_version = std::nullopt;
  bool is_discarded = false;  // `discard-copies` has run since, while no disk was absent.

  bool operator==(const GroupLoss&) const = default;
};

struct GroupRecord {
  NodeId primary{};  // Always one of `members`, and of `next_members` if that is set.
  // S1: changes whenever the primary, its boot_id, `members` or `next_members` does.
  Epoch interval_epoch{};
  // The epoch at which an operator last accepted the loss of this group. `members` then shrinks to
  // one replica, which serves reads only until the group has members again.
  Epoch loss_epoch{};
  boost::container::static_vector<Member, kReplicaCount> members;
  ThinVector<Member> next_members;
  ThinVector<Member> learners;
  // Keep and serve their bodies. A node that no list names, in any incarnation, holds a stray.
  ThinVector<Member> former_members;
  ThinVector<GroupLoss> losses;  // Oldest first. None is ever removed.

  bool operator==(const GroupRecord&) const = default;
};

// E6: it keeps and serves its fragments in the set's range until the monitors release them.
struct FormerHolder {
  Member member;
  FragmentTableId table;

  bool operator==(const FormerHolder&) const = default;
};

struct SetRecord {
  Epoch epoch{};              // Of the last change of `holders`. The halves of a split inherit it.
  bool is_separated = false;  // `holders` satisfy E10.
  // By fragment index, on distinct nodes. Empty until the set has been placed.
  std::vector<Member> holders = {};
  ThinVector<FormerHolder> former_holders = {};  // Oldest first.

  bool operator==(const SetRecord&) const = default;
};

// What the setting `erasure_code` asks of the primaries. They repair fragments in every mode, and
// convert back the rows whose code is not the map's.
enum class ErasureMode : uint8_t {
  kOff,       // No row becomes pending.
  kCoding,    // Old bodies are coded.
  kReplicas,  // E8: rows are converted back.
};

struct BucketRecord {
  std::string name;
  std::chrono::system_clock::time_point creation_time;
  bool deleting = false;  // Primaries refuse puts, so that a listing can prove it empty.
  Epoch mark_epoch{};     // When `deleting` was set.
  Versioning versioning = Versioning::kOff;
  std::vector<Subscription> subscriptions = {};
};

struct ClusterMap {
  uint64_t cluster_id = 0;
  Epoch epoch{};
  std::vector<NodeRecord> nodes;  // Indexed by NodeId.
  // The live groups, by GroupLayout::get_index(). Empty until the groups are created.
  std::vector<GroupRecord> groups;
  uint32_t split_count = 0;  // S20a: the ids below it have split.
  // The ids from `split_count` up to this one are about to split, so nodes copy them in advance.
  uint32_t split_target = 0;
  // The live sets, by get_set_index(). Empty, with a zero `erasure_code`, until a code is first
  // set.
  std::vector<SetRecord> sets;
  ErasureCode erasure_code;
  ErasureMode erasure_mode = ErasureMode::kOff;
  std::map<BucketId, BucketRecord> buckets;  // An id is never used twice.
  std::map<std::string, BucketId, std::less<>> bucket_ids;
  BucketId last_bucket_id{};
  SubscriptionId last_subscription_id{};  // 0 if the cluster has never had a subscription.
  // No release before 0.3.0 has stored an object here, so no key's modification time has ever
  // decreased. It is false if that is unknown.
  bool has_only_ordered_times = false;
  std::map<std::string, std::string> settings;  // Run-time overrides of tunable settings.
  bool recovery_paused = false;
  uint64_t scrub_id = 0;            // Increased to request a scrub of every node.
  uint64_t access_key_version = 0;  // Changes whenever the monitors' access keys do.
  // Empty, or for each of kRevocationSlotCount slots, that of the last revocation of a key in it.
  std::vector<uint64_t> revocation_epochs;
  uint32_t feature_version = kMinFeatureVersion;  // Every server implements at least this.

  // `key_hash` is the checksum of an access key's id.
  [[nodiscard]] uint64_t get_revocation_epoch(uint64_t key_hash) const {
    return revocation_epochs.empty() ? 0 : revocation_epochs[key_hash % revocation_epochs.size()];
  }
  [[nodiscard]] GroupLayout get_layout() const {
    return {static_cast<uint32_t>(groups.size()) - split_count, split_count};
  }
  // The live ids, in increasing order.
  [[nodiscard]] auto get_group_ids() const { return get_layout().get_live_ids(); }
  [[nodiscard]] bool is_live(GroupId group) const { return get_layout().is_live(group); }
  // This and get_group() require that the groups exist.
  [[nodiscard]] GroupId find_group(uint64_t placement_hash) const {
    return get_layout().find_group(placement_hash);
  }
  // For an id that is not live, returns the record of the live group in which its range begins. If
  // the id has split, that record's interval is later than all of its own.
  [[nodiscard]] const GroupRecord& get_group(GroupId group) const {
    return groups[get_layout().get_index(group)];
  }
  [[nodiscard]] SetLayout get_set_layout() const { return SetLayout(get_layout()); }
  // This and the next three require that the sets exist. See also map/fragment_sets.h.
  [[nodiscard]] auto get_set_ids() const { return get_set_layout().get_live_ids(); }
  [[nodiscard]] bool is_live(SetId set) const { return get_set_layout().is_live(set); }
  [[nodiscard]] uint32_t get_set_index(SetId set) const { return get_set_layout().get_index(set); }
  [[nodiscard]] const SetRecord& get_set(SetId set) const { return sets[get_set_index(set)]; }
  // Every node that a group or set names is in the table.
  [[nodiscard]] const NodeRecord& get_node(NodeId node) const { return nodes[to_number(node)]; }
  [[nodiscard]] bool is_retired(Member member) const {
    return get_node(member.node).incarnation != member.incarnation;
  }
};

// What differs between a map and the one that it replaced. It may name unchanged records too.
struct MapChange {
  std::vector<NodeId> nodes;
  std::vector<GroupId> groups;  // Live ones. A split appears as its two children.
  bool has_globals = false;     // Anything that is neither a node nor a group.
  // With has_globals: the only buckets that changed. If unset, any may have.
  std::optional<std::vector<BucketId>> buckets;
  std::vector<SetId> sets = {};  // Live ones. A change of the code or mode sets has_globals.
};

Status check_bucket_name(std::string_view name);
// Fails with kUnavailable during an upgrade from a release without versions and tags.
Status check_version_support(const ClusterMap& map);

void encode_group_record(GroupId group, const GroupRecord& record, proto::GroupRecord& output);

}  // namespace picket
