#include "map/set_codec.h"

#include <algorithm>
#include <optional>

#include "map/members.h"
#include "proto/map.pb.h"

namespace picket {
namespace {

ErasureCode get_code(const proto::SetDelta& input) {
  return {input.data_count(), input.parity_count()};
}

// Returns nothing if `input` breaks an invariant of SetRecord.
std::optional<SetRecord> decode_set(const proto::SetRecord& input, const proto::MapDelta& delta) {
  const int holder_count = input.holder_nodes_size();
  if (input.epoch() > delta.epoch() || holder_count != input.holder_incarnations_size() ||
      (holder_count != 0 &&
       std::cmp_not_equal(holder_count, get_code(delta.sets()).count_fragments())) ||
      (holder_count == 0 && input.is_separated()) ||
      std::cmp_greater(input.former_holders_size(), kMaxFormerHolderCount)) {
    return std::nullopt;
  }
  const auto is_valid = [&](Member member) {
    return to_number(member.node) < delta.node_count() && member.incarnation != 0;
  };
  SetRecord record{.epoch = Epoch{input.epoch()}, .is_separated = input.is_separated()};
  record.holders.reserve(holder_count);
  for (int index = 0; index < holder_count; ++index) {
    const Member holder{NodeId{input.holder_nodes(index)}, input.holder_incarnations(index)};
    if (!is_valid(holder) || contains_node(record.holders, holder.node)) return std::nullopt;
    record.holders.push_back(holder);
  }
  for (const proto::FormerHolder& encoded : input.former_holders()) {
    const FormerHolder former{{NodeId{encoded.node()}, encoded.incarnation()},
                              get_fragment_table(encoded.table())};
    if (!is_valid(former.member) || !former.table.is_valid()) return std::nullopt;
    record.former_holders.push_back(former);
  }
  return record;
}

}  // namespace

void encode_set_record(SetId id, const SetRecord& record, proto::SetRecord& output) {
  output.set_set(to_number(id));
  output.set_epoch(to_number(record.epoch));
  output.set_is_separated(record.is_separated);
  for (const Member& holder : record.holders) {
    output.add_holder_nodes(to_number(holder.node));
    output.add_holder_incarnations(holder.incarnation);
  }
  for (const FormerHolder& former : record.former_holders) {
    proto::FormerHolder& encoded = *output.add_former_holders();
    encoded.set_node(to_number(former.member.node));
    encoded.set_incarnation(former.member.incarnation);
    set_fragment_table(*encoded.mutable_table(), former.table);
  }
}

void encode_sets(const ClusterMap& map, std::span<const SetId> sets, proto::MapDelta& delta) {
  if (map.sets.empty()) return;
  proto::SetDelta& output = *delta.mutable_sets();
  output.set_data_count(map.erasure_code.data_count);
  output.set_parity_count(map.erasure_code.parity_count);
  output.set_mode(static_cast<proto::ErasureMode>(map.erasure_mode));
  for (const SetId set : sets) {
    if (map.is_live(set)) encode_set_record(set, map.get_set(set), *output.add_records());
  }
}

bool has_valid_sets(const proto::MapDelta& delta, const ClusterMap& map) {
  const bool is_snapshot = delta.base_epoch() == 0;
  // Only the snapshot of rebuilt monitors may lack the sets.
  if (!delta.has_sets()) return map.sets.empty() || is_snapshot;
  const proto::SetDelta& input = delta.sets();
  if (delta.group_count() == 0 || !get_code(input).is_valid() ||
      !proto::ErasureMode_IsValid(input.mode())) {
    return false;
  }
  const SetLayout layout({delta.group_count(), delta.split_count()});
  const bool replaces_all = is_snapshot || map.sets.empty() || get_code(input) != map.erasure_code;
  const auto is_required = [&](SetId id) { return replaces_all || !map.is_live(id); };
  ptrdiff_t required_count = 0;
  uint32_t min_id = 0;
  for (const proto::SetRecord& record : input.records()) {
    const SetId id{record.set()};
    if (record.set() < min_id || !layout.is_live(id) || !decode_set(record, delta)) return false;
    min_id = record.set() + 1;
    required_count += is_required(id) ? 1 : 0;
  }
  return (!replaces_all && layout.count_live_sets() == map.sets.size()) ||
         required_count == std::ranges::count_if(layout.get_live_ids(), is_required);
}

std::vector<SetId> apply_sets(const proto::MapDelta& delta, ClusterMap& map) {
  const proto::SetDelta& input = delta.sets();
  map.erasure_code = get_code(input);
  map.erasure_mode = static_cast<ErasureMode>(input.mode());
  map.sets.resize(delta.has_sets() ? map.get_set_layout().count_live_sets() : 0);
  std::vector<SetId> changed_sets;
  for (const proto::SetRecord& record : input.records()) {
    const SetId set = changed_sets.emplace_back(SetId{record.set()});
    map.sets[map.get_set_index(set)] = decode_set(record, delta).value_or(SetRecord());
  }
  return changed_sets;
}

}  // namespace picket
