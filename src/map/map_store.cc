#include "map/map_store.h"

#include <algorithm>
#include <vector>

#include "map/map_codec.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

constexpr size_t kMaxHistoryStepCount = 512;
constexpr size_t kMaxHistoryIdCount = size_t{1} << 16;
constexpr size_t kMaxEncodedDeltaCount = 8;
constexpr uint32_t kPackedPrimariesFeatureVersion = 5;

size_t count_ids(const MapChange& change) {
  return change.nodes.size() + change.groups.size() + change.sets.size() +
         (change.buckets ? change.buckets->size() : 0);
}

template <class Id>
void sort_and_deduplicate(std::vector<Id>& ids) {
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
}

}  // namespace

Result<MapChange> MapStore::apply_delta(std::string_view delta) {
  const Epoch base_epoch = map_.epoch;
  Result<AppliedMapDelta> applied = apply_map_delta(delta, map_);
  if (!applied.ok()) return applied.status();
  encoded_deltas_.clear();
  if (applied->is_snapshot) {
    // After the monitors were rebuilt, an older epoch need not be an ancestor of this map.
    history_.clear();
    history_id_count_ = 0;
  } else {
    history_.push_back({base_epoch, applied->change, std::move(applied->rewritten_groups)});
    history_id_count_ += count_ids(applied->change);
  }
  while (history_.size() > kMaxHistoryStepCount || history_id_count_ > kMaxHistoryIdCount) {
    history_id_count_ -= count_ids(history_.front().change);
    history_.pop_front();
  }
  return std::move(applied->change);
}

Result<MapChange> MapStore::apply_update(std::span<const Buffer> bodies) {
  return apply_delta(join_bodies(bodies));
}

Buffer MapStore::encode_delta(Epoch known_epoch, uint32_t feature_version) {
  auto step = std::ranges::upper_bound(history_, known_epoch, {}, &Step::base_epoch);
  const Epoch base_epoch = step == history_.begin() ? Epoch{} : (--step)->base_epoch;
  const bool packs_primaries =
      base_epoch != Epoch{} && feature_version >= kPackedPrimariesFeatureVersion;
  const std::pair key(base_epoch, packs_primaries);
  if (const auto found = encoded_deltas_.find(key); found != encoded_deltas_.end()) {
    return found->second;
  }
  if (encoded_deltas_.size() >= kMaxEncodedDeltaCount) encoded_deltas_.clear();
  if (base_epoch == Epoch{}) {
    return encoded_deltas_[key] = Buffer::from_string(encode_map_snapshot(map_));
  }
  MapChange merged;
  merged.buckets.emplace();
  std::vector<GroupId> rewritten_groups;
  for (; step != history_.end(); ++step) {
    const MapChange& change = step->change;
    merged.nodes.insert(merged.nodes.end(), change.nodes.begin(), change.nodes.end());
    merged.groups.insert(merged.groups.end(), change.groups.begin(), change.groups.end());
    merged.sets.insert(merged.sets.end(), change.sets.begin(), change.sets.end());
    std::ranges::copy(step->rewritten_groups, std::back_inserter(rewritten_groups));
    merged.has_globals |= change.has_globals;
    if (merged.buckets && change.buckets) {
      merged.buckets->insert(merged.buckets->end(), change.buckets->begin(), change.buckets->end());
    } else if (change.has_globals) {
      merged.buckets.reset();
    }
  }
  if (merged.buckets) sort_and_deduplicate(*merged.buckets);
  sort_and_deduplicate(merged.nodes);
  sort_and_deduplicate(merged.groups);
  sort_and_deduplicate(merged.sets);
  std::vector<GroupId> primary_only_groups;
  if (packs_primaries) {
    sort_and_deduplicate(rewritten_groups);
    std::ranges::set_difference(merged.groups, rewritten_groups,
                                std::back_inserter(primary_only_groups));
  }
  return encoded_deltas_[key] =
             Buffer::from_string(encode_map_delta(map_, base_epoch, merged, primary_only_groups));
}

void MapStore::send_update(Runtime& runtime, const Endpoint& reader, Epoch known_epoch,
                           uint32_t feature_version) {
  if (known_epoch >= map_.epoch) return;
  proto::Envelope envelope;
  envelope.mutable_monitor()->mutable_map_update()->set_epoch(to_number(map_.epoch));
  runtime.send(reader, Lane::kControl, envelope,
               split_into_bodies(encode_delta(known_epoch, feature_version)));
}

std::vector<Buffer> split_into_bodies(const Buffer& bytes) {
  std::vector<Buffer> bodies;
  for (size_t offset = 0; offset < bytes.size(); offset += kMaxBodyBytes) {
    bodies.push_back(bytes.slice(offset, kMaxBodyBytes));
  }
  return bodies;
}

std::string join_bodies(std::span<const Buffer> bodies) {
  std::string bytes;
  for (const Buffer& body : bodies) bytes += body.view();
  return bytes;
}

void register_node_addresses(Runtime& runtime, const ClusterMap& map, const MapChange& change) {
  for (const NodeId node : change.nodes) {
    const std::string& address = map.get_node(node).address;
    if (!address.empty()) runtime.set_address(make_endpoint(node), address);
  }
}

}  // namespace picket
