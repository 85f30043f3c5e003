#include "monitor/recovery/chunk_checks.h"

#include <fmt/format.h>

#include <algorithm>

namespace picket {
namespace {

constexpr uint32_t kChunkCheckFeatureVersion = 6;

}  // namespace

CommandResult record_chunk_check(Draft& draft, Epoch start_epoch) {
  if (draft.get_map().feature_version < kChunkCheckFeatureVersion ||
      start_epoch > draft.get_latest_epoch()) {
    return Status(StatusCode::kConditionFailed,
                  fmt::format("a check at epoch {} cannot be recorded at epoch {} and feature "
                              "version {}",
                              to_number(start_epoch), to_number(draft.get_latest_epoch()),
                              draft.get_map().feature_version));
  }
  if (start_epoch > draft.get_tables().chunk_check_epoch) {
    draft.set_chunk_check_epoch(start_epoch);
    draft.add_event(fmt::format("no object is unreadable after the losses up to epoch {}",
                                to_number(start_epoch)));
  }
  return proto::AdminResult();
}

void add_unchecked_loss_problem(const Draft& draft, proto::ClusterStatus& status) {
  if (draft.get_map().feature_version < kChunkCheckFeatureVersion) return;
  const auto is_unchecked = [&](const GroupLoss& loss) {
    return loss.epoch > draft.get_tables().chunk_check_epoch;
  };
  const auto group_count = std::ranges::count_if(
      draft.get_map().groups,
      [&](const GroupRecord& group) { return std::ranges::any_of(group.losses, is_unchecked); });
  if (group_count == 0) return;
  status.set_has_unchecked_loss(true);
  status.add_problems(fmt::format(
      "objects may be unreadable after a loss in {} groups: run `picket check-chunks`, and "
      "repair the objects that it lists until it finds none",
      group_count));
}

}  // namespace picket
