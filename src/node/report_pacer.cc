#include "node/report_pacer.h"

#include <utility>

namespace picket {

int64_t ReportPacer::get_divisor() {
  divisor_.update_divisor(timings_, map_);
  return divisor_.get_divisor();
}

// The thresholds are at or below the lowest of the monitors' default limits.
bool ReportPacer::shows_delay(const proto::NodeReport& report) const {
  using std::chrono::microseconds;
  constexpr int kTypicalDelayDivisor = 5;
  const proto::DiskReport& disk = report.disk();
  const proto::LoadReport& load = report.load();
  const microseconds longest_delay(std::max(
      {disk.sync_max_us(), disk.read_max_us(), load.backlog_us(), load.min_round_trip_us()}));
  const microseconds typical_delay(
      std::max({disk.sync_median_us(), disk.read_median_us(), load.queue_delay_us()}));
  constexpr int kHardDiskFactor = 10;
  const bool has_slow_body_disk =
      microseconds(disk.body().median_us()) >= timings_.slow_link_floor ||
      microseconds(disk.body().max_us()) >= kHardDiskFactor * timings_.slow_link_floor;
  return has_slow_body_disk || longest_delay >= timings_.slow_link_floor ||
         typical_delay >= timings_.slow_link_floor / kTypicalDelayDivisor || load.has_new_queue() ||
         !report.late_peers().empty() || !report.body_waits().empty();
}

bool ReportPacer::admit_report(const proto::NodeReport& report, bool is_periodic, TimePoint now) {
  const bool follows_delay = std::exchange(has_shown_delay_, shows_delay(report));
  const Duration interval = timings_.get_report_interval();
  const int64_t divisor = get_divisor();
  if (is_periodic && divisor > 1 && !follows_delay && !has_shown_delay_ && !report.stopping() &&
      now < send_time_ + divisor * interval - interval / 2) {
    return false;
  }
  send_time_ = now;
  return true;
}

}  // namespace picket
