#include "simulation/cluster/fragment_checker.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/checksum.h"
#include "node/erasure/fragment_messages.h"
#include "proto/envelope.pb.h"
#include "store/index/index_rows.h"

namespace picket::sim {

void FragmentChecker::on_message(const MessageView& message) {
  const proto::FragmentRequest& request = message.envelope.fragment_request();
  if (!request.has_store() || message.bodies.empty()) return;
  const FragmentId fragment = decode_fragment_id(request.store().fragment());
  if (compute_checksum(message.bodies.front().view()) != fragment.checksum) return;
  if (request.store().has_mark())
    check_kept_fragment({get_fragment_table(request.table()), fragment});
  unsynced_fragments_[NodeId{static_cast<uint32_t>(message.receiver.id)}].emplace(
      Fragment{get_fragment_table(request.table()), fragment}, message.bodies.front());
}

// E5: no row has verified it, so it must equal the original, if that was ever stored.
void FragmentChecker::check_kept_fragment(const Fragment& fragment) {
  const auto& [table, id] = fragment;
  const auto original = synced_holders_.lower_bound({table, {id.placement_hash, id.version}});
  if (original == synced_holders_.end() || original->first == fragment) return;
  const FragmentId& original_id = original->first.second;
  if (original->first.first == table && original_id.placement_hash == id.placement_hash &&
      original_id.version == id.version) {
    violations_.push_back(
        fmt::format("E5: the repaired fragment {} of version {}.{} differs from the original",
                    table.index, to_number(id.version.epoch), id.version.sequence));
  }
}

void FragmentChecker::on_disk_written(NodeId node, std::string_view bytes) {
  const auto unsynced = unsynced_fragments_.find(node);
  if (unsynced == unsynced_fragments_.end()) return;
  std::erase_if(unsynced->second, [&](const auto& item) {
    if (bytes.find(item.second.view()) == std::string_view::npos) return false;
    synced_holders_[item.first].insert(node);
    return true;
  });
}

void FragmentChecker::on_index_write(std::span<const IndexChange> changes) {
  disk_format::ObjectRow row;
  for (const IndexChange& change : changes) {
    if (!change.key.starts_with(to_number(RowKind::kObject))) continue;
    PICKET_CHECK(row.ParseFromString(change.value));
    if (is_coded(row) && violations_.empty()) check_coded_row(make_object_record(change.key, row));
  }
}

void FragmentChecker::check_coded_row(const proto::ObjectRecord& record) {
  const ErasureCode code = get_erasure_code(record);
  std::set<NodeId> nodes;
  uint32_t synced_count = 0;
  for (uint32_t index = 0; index < code.count_fragments(); ++index) {
    const std::set<NodeId>& holders =
        synced_holders_[{{code, index}, get_fragment_id(record, index)}];
    nodes.insert(holders.begin(), holders.end());
    synced_count += holders.empty() ? 0 : 1;
  }
  if (synced_count == code.count_fragments() && nodes.size() >= synced_count) return;
  violations_.push_back(
      fmt::format("E2: version {}.{} of {:?} is coded, and {} of its {} fragments are on {} disks",
                  record.epoch(), record.sequence(), record.key(), synced_count,
                  code.count_fragments(), nodes.size()));
}

}  // namespace picket::sim
