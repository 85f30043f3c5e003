// Finds the largest share that a partitioned bucket has of any group of which this node is the
// primary, so that the monitors can warn of a partition that is too large.
#pragma once

#include <optional>
#include <utility>

#include "node/hosted_groups.h"
#include "proto/report.pb.h"

namespace picket {

class PartitionSurvey {
 public:
  PartitionSurvey(NodeContext& context, const HostedGroups& groups)
      : context_(context), groups_(groups) {}

  // Reads the totals of the next bucket and group, with one index lookup.
  void read_next_totals();
  // Adds the result of the last complete pass.
  void fill_report(proto::NodeReport& report) const;

 private:
  using Position = std::pair<BucketId, GroupId>;

  [[nodiscard]] std::optional<Position> find_next_position() const;

  NodeContext& context_;
  const HostedGroups& groups_;
  Position first_unread_{};
  proto::PartitionSize largest_of_pass_;
  proto::PartitionSize largest_;
  bool is_reading_ = false;
};

}  // namespace picket
