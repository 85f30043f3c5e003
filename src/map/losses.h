// The record of the losses that an operator has accepted for a group (S17). It lets each replica
// decide by itself whether it holds entries that the group went on without.
#pragma once

#include <algorithm>

#include "base/test_hooks.h"
#include "map/cluster_map.h"

namespace picket {

// The epochs that a rebuild of the monitors skips. More than the lost ones can have issued unseen:
// 13 years' worth.
inline constexpr uint64_t kRebuildEpochGap = uint64_t{1} << 32;

// `version` is the last one of the copy that the group continues from. A loss starts an interval,
// so that every later entry has at least `epoch`: holders refuse the lists of earlier ones. No loss
// is ever removed, because a disk with a copy that it protects may return at any time.
inline void record_loss(GroupRecord& record, Epoch epoch, Version version) {
  if (PICKET_WEAKENED("evict_old_loss")) record.losses.clear();
  record.losses.push_back({.epoch = epoch, .version = version, .original_version = version});
  if (PICKET_WEAKENED("loss_keeps_interval")) return;
  record.interval_epoch = std::max(record.interval_epoch, epoch);
}

// Only a map that release 0.5.0 or an earlier one has rebuilt has such a group.
inline bool has_loss_after_interval(const GroupRecord& record) {
  return std::ranges::any_of(
      record.losses, [&](const GroupLoss& loss) { return loss.epoch > record.interval_epoch; });
}

// Whether a copy that ends at `last_version` predates a loss, and is newer than the copy that was
// chosen for it.
inline bool exceeds_loss(const GroupRecord& record, Version last_version) {
  return std::ranges::any_of(record.losses, [&](const GroupLoss& loss) {
    return last_version.epoch < loss.epoch && last_version > loss.version;
  });
}

// Whether the group may have lost an entry after the one at `version`, in a copy that may return.
// An upload with such a record may have been committed there, so it does not expire.
inline bool precedes_undiscarded_loss(const GroupRecord& record, Version version) {
  return !PICKET_WEAKENED("expire_lost_upload") &&
         std::ranges::any_of(record.losses, [&](const GroupLoss& loss) {
           return !loss.is_discarded && version.epoch < loss.epoch;
         });
}

// Whether the entry at `version` predates a rebuild from a map that may have lacked a loss. It may
// then be lost although exceeds_loss() is false. Such a rebuild records a loss that spans its gap.
inline bool may_have_unrecorded_loss(const GroupRecord& record, Version version) {
  return std::ranges::any_of(record.losses, [&](const GroupLoss& loss) {
    return to_number(std::max(version.epoch, loss.version.epoch)) + kRebuildEpochGap / 2 <
           to_number(loss.epoch);
  });
}

}  // namespace picket
