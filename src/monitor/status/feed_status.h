// F4: the backlog of each subscription, from the nodes' reports.
#pragma once

#include "base/metrics.h"
#include "monitor/cluster_view.h"

namespace picket {

// Requires `status.groups`.
void add_feeds(const ClusterView& view, proto::ClusterStatus& status);
void collect_feed_metrics(const proto::ClusterStatus& status, MetricSink& sink);

}  // namespace picket
