// Measures how long each other monitor has been silent, so that an operator can declare it lost
// (S16).
//
// Silence counts only while this monitor runs and hears a majority, and only if no monitor that it
// hears reports the silent one. Otherwise a monitor that was paused or cut off would declare the
// working ones absent.
#pragma once

#include <cstdint>
#include <map>

#include "base/types.h"
#include "raft/configuration.h"

namespace picket::raft {

class AbsenceTracker {
 public:
  explicit AbsenceTracker(uint32_t own_id) : own_id_(own_id) {}

  void on_presence(uint32_t sender, const proto::RaftPresence& presence);
  // Ends a period of at least `duration`, and returns the presence message to send for it.
  proto::RaftPresence finish_period(Duration duration,
                                    const proto::RaftConfiguration& configuration,
                                    const MonitorIds& electorate);
  [[nodiscard]] MonitorIds get_absent_ids(Duration absence_timeout) const;

 private:
  uint32_t own_id_;
  MonitorIds heard_ids_;  // In this period.
  MonitorIds previous_heard_ids_;
  std::map<uint32_t, Duration> silence_durations_;
};

}  // namespace picket::raft
