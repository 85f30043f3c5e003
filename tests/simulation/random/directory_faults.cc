// Nodes restart in turn without their body directories, which then all return at once (S33).
#include "base/log.h"
#include "simulation/random/fault_injector.h"
#include "store/index/index_rows.h"
#include "store/segments/extent_format.h"

namespace picket::sim {
namespace {

using BodyIds = std::set<std::pair<Version, uint64_t>>;  // With the checksum.

// The bodies that the flushed rows locate in the body directory.
BodyIds list_indexed_bodies(const MemoryIndexState& index) {
  BodyIds bodies;
  for (const auto& [key, value] : index.entries) {
    disk_format::ObjectRow row;
    if (key.starts_with(to_number(RowKind::kObject)) && parse_row(value, row).ok() &&
        is_extent_segment(row.segment()) && !row.is_unreadable()) {
      bodies.emplace(get_version(row), row.checksum());
    }
  }
  return bodies;
}

void zero_extents(SegmentName name, const BodyIds& bodies, SimulatedFile& file) {
  for (size_t index = 0; index < file.blocks.size(); ++index) {
    const Result<LocatedFrame> located =
        decode_frame(file.blocks[index].view(), name, index * kDiskBlockBytes);
    if (!located.ok()) continue;
    const proto::ObjectRecord& object = located->frame.records(0).entry().object();
    if (!bodies.contains({get_version(object), object.checksum()})) continue;
    const size_t end_index = std::min(located->end_offset / kDiskBlockBytes, file.blocks.size());
    for (size_t erased = index; erased < end_index; ++erased) file.blocks[erased] = {};
  }
}

// The bodies that were written meanwhile stay, so that no node loses one. The repaired ones then
// exist only at their former locations.
DiskImage merge_directories(const ServerImage& unmounted, DiskImage temporary_files) {
  const BodyIds bodies = list_indexed_bodies(unmounted.index);
  DiskImage files = unmounted.body_files;
  for (auto& [file_name, file] : temporary_files) {
    const std::optional<SegmentName> name = parse_segment_name(file_name);
    if (!name) continue;
    zero_extents(*name, bodies, file);
    files.emplace(file_name, std::move(file));
  }
  return files;
}

}  // namespace

bool FaultInjector::unmount_body_directories(const Target& target) {
  if (plan_.damage_model != DamageModel::kOneDisk || is_unmounting_) return false;
  is_unmounting_ = true;
  std::vector<NodeServer*> nodes;
  if (cluster_.get_map().sets.empty()) {
    nodes = get_members(target.group);
  } else {
    for (NodeServer& node : cluster_.get_nodes()) nodes.push_back(&node);
  }
  unmount_next_directory(std::move(nodes));
  return true;
}

void FaultInjector::unmount_next_directory(std::vector<NodeServer*> nodes) {
  const auto is_repaired = [this] {
    release_repaired_disk();
    return !damaged_node_;
  };
  schedule_when(is_repaired, [this, nodes = std::move(nodes)]() mutable {
    if (nodes.empty()) return mount_body_directories();
    NodeServer& node = *nodes.back();
    nodes.pop_back();
    if (node.is_running() && node.has_body_directory() && claim_disk_damage(node)) {
      log(LogLevel::kInfo, "*** {}: body_dir is unmounted", node.get_name());
      stop_server(node, random_.draw_bool(0.5), draw_fault_duration() / 8);
      server_states_[node.get_endpoint()].unmounted_image = node.save_image();
      node.get_body_disk().wipe();
    }
    unmount_next_directory(std::move(nodes));
  });
}

// This counts as no damage, however many nodes it strikes.
void FaultInjector::mount_body_directories() {
  is_unmounting_ = false;
  for (NodeServer& node : cluster_.get_nodes()) {
    const std::optional<ServerImage> image =
        std::exchange(server_states_[node.get_endpoint()].unmounted_image, std::nullopt);
    if (!image) continue;
    log(LogLevel::kInfo, "*** {}: body_dir is mounted again", node.get_name());
    stop_server(node, /*cut_power=*/false, draw_fault_duration() / 8);
    node.get_body_disk().restore_image(merge_directories(*image, node.get_body_disk().get_image()));
  }
}

}  // namespace picket::sim
