// What a store must hold for one group, in the simplest form.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "unit/store/simulated_store.h"

namespace picket::test {

using ObjectMap = std::map<std::string, proto::ObjectRecord>;

inline void apply_to_objects(ObjectMap& objects, const proto::LogEntry& entry) {
  if (entry.type() != proto::ENTRY_PUT && entry.type() != proto::ENTRY_DELETE) return;
  if (auto removed = objects.extract(entry.object().key());
      removed && removed.mapped().needs_reclaim()) {
    proto::ObjectRecord reclaim;
    reclaim.set_key(make_reclaim_key(removed.key(), get_version(removed.mapped())));
    set_version(reclaim, get_version(removed.mapped()));
    reclaim.set_checksum(compute_checksum({}));
    reclaim.set_attributes(removed.mapped().attributes());
    objects[reclaim.key()] = reclaim;
  }
  if (entry.type() == proto::ENTRY_DELETE) return;
  objects.erase(entry.consumed_key());
  objects[entry.object().key()] = entry.object();
}

// The last snapshot, and every entry since.
struct GroupModel {
  ObjectMap base_objects;
  Version base;
  std::vector<proto::LogEntry> entries;
  uint64_t commit_sequence = 0;
  bool rolled_back = false;

  [[nodiscard]] uint64_t get_last_sequence() const { return base.sequence + entries.size(); }
  [[nodiscard]] const proto::LogEntry& get_entry(uint64_t sequence) const {
    return entries.at(sequence - base.sequence - 1);
  }
  [[nodiscard]] ObjectMap compute_objects(uint64_t last_sequence) const {
    ObjectMap objects = base_objects;
    for (uint64_t sequence = base.sequence + 1; sequence <= last_sequence; ++sequence) {
      apply_to_objects(objects, get_entry(sequence));
    }
    return objects;
  }
  void append_entry(const proto::LogEntry& entry, uint64_t new_commit_sequence) {
    entries.resize(entry.object().sequence() - base.sequence - 1);
    entries.push_back(entry);
    commit_sequence = std::max(commit_sequence, new_commit_sequence);
  }
};

}  // namespace picket::test
