#include "node/partition_survey.h"

#include "base/bucket_id.h"

namespace picket {

std::optional<PartitionSurvey::Position> PartitionSurvey::find_next_position() const {
  const auto& buckets = context_.map.buckets;
  for (auto item = buckets.lower_bound(first_unread_.first); item != buckets.end(); ++item) {
    if (get_partition_depth(item->first) == 0) continue;
    std::optional<Position> next;
    for (const auto& [id, group] : groups_.get_groups()) {
      const Position position{item->first, id};
      if (group->get_primary() == nullptr || position < first_unread_) continue;
      next = std::min(next.value_or(position), position);
    }
    if (next) return next;
    if (item->first > first_unread_.first) break;  // The node has no primary.
  }
  return std::nullopt;
}

void PartitionSurvey::read_next_totals() {
  if (is_reading_ || !has_depth_field(context_.map.last_bucket_id)) return;
  const std::optional<Position> position = find_next_position();
  if (!position) {
    largest_ = std::exchange(largest_of_pass_, {});
    first_unread_ = {};
    return;
  }
  const auto [bucket, group] = *position;
  first_unread_ = {bucket, GroupId{to_number(group) + 1}};
  is_reading_ = true;
  context_.store.read_bucket_totals(
      {group}, bucket, [this, bucket, group](const Result<BucketTotals>& totals) {
        is_reading_ = false;
        if (!totals.ok() || totals->object_count <= largest_of_pass_.object_count()) return;
        largest_of_pass_.set_bucket_id(to_number(bucket));
        largest_of_pass_.set_group(to_number(group));
        largest_of_pass_.set_object_count(totals->object_count);
      });
}

void PartitionSurvey::fill_report(proto::NodeReport& report) const {
  if (largest_.object_count() != 0) *report.mutable_largest_partition() = largest_;
}

}  // namespace picket
