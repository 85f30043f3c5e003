// Decides which of a node's periodic reports are omitted: see map/report_divisor.h.
#pragma once

#include <cstdint>

#include "map/report_divisor.h"
#include "proto/report.pb.h"

namespace picket {

class ReportPacer {
 public:
  ReportPacer(const FailoverTimings& timings, const ClusterMap& map)
      : timings_(timings), map_(map) {}

  int64_t get_divisor();
  // Returns whether to send `report`, which is due only because its interval has passed if
  // `is_periodic`. The monitors judge slow nodes by consecutive reports, so none is omitted that
  // shows a delay or follows one that did.
  bool admit_report(const proto::NodeReport& report, bool is_periodic, TimePoint now);

 private:
  [[nodiscard]] bool shows_delay(const proto::NodeReport& report) const;

  const FailoverTimings& timings_;
  const ClusterMap& map_;
  ReportDivisor divisor_;
  TimePoint send_time_ = TimePoint::min();
  bool has_shown_delay_ = false;
};

}  // namespace picket
