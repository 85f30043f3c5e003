// Opens a store on whatever its disk and index hold, and makes each kind of call.
#pragma once

#include <spdlog/spdlog.h>

#include "unit/store/simulated_store.h"
#include "unit/store/verify_all_bodies.h"

namespace picket::test {

inline void exercise_store(SimulatedStore& node) {
  spdlog::set_level(spdlog::level::off);
  if (!node.try_open().ok()) return;
  Store& store = *node.store;
  const auto ignore = [](const auto&...) {};
  for (const RecoveredGroup& group : node.recovered.groups) {
    for (const RecoveredEntry& entry : group.log) store.apply(group.group, entry.entry, entry.body);
    for (const char* name : {"0", "1", "2"})
      store.read(group.group, make_key(name), true, {}, ignore);
    store.scan({.groups = {group.group}, .limit = 10, .delimiter = "/"}, ignore);
    store.list_missing_bodies(group.group, "", 10, ignore);
    verify_all_bodies(store, group.group);
    store.compute_digest(store.open_snapshot(group.group), ignore);
  }
  store.write_checkpoint(ignore);
  node.world.run_for(1s);
  static_cast<void>(node.try_open());
}

// Leaves a stopped store with a checkpoint, object rows, an unapplied entry and a log to replay.
inline void write_sample_store(SimulatedStore& node) {
  node.settings.min_segment_bytes = node.settings.max_segment_bytes = 16 << 10;
  node.restart();
  for (uint64_t sequence = 1; sequence <= 8; ++sequence) {
    const proto::LogEntry entry = make_entry(
        proto::ENTRY_PUT, make_key(std::to_string(sequence % 3)), {Epoch{1}, sequence}, 100);
    node.wait_for_position(node.store->append(GroupId{1}, entry, make_entry_body(entry), 0));
    if (sequence < 5) node.store->apply(GroupId{1}, entry, {});
    if (sequence == 5) node.write_checkpoint();
  }
  node.stop_process();
}

}  // namespace picket::test
