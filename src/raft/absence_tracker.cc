#include "raft/absence_tracker.h"

#include <utility>

namespace picket::raft {

void AbsenceTracker::on_presence(uint32_t sender, const proto::RaftPresence& presence) {
  heard_ids_.insert(sender);
  silence_durations_.erase(sender);
  for (const uint32_t id : presence.heard_ids()) {
    silence_durations_.erase(id);
  }
}

proto::RaftPresence AbsenceTracker::finish_period(Duration duration,
                                                  const proto::RaftConfiguration& configuration,
                                                  const MonitorIds& electorate) {
  // Two periods, because jitter moves a message across the boundary of one.
  MonitorIds recent_ids = std::exchange(previous_heard_ids_, heard_ids_);
  recent_ids.merge(heard_ids_);
  heard_ids_.clear();
  const auto is_present = [&](uint32_t id) { return id == own_id_ || recent_ids.contains(id); };

  std::erase_if(silence_durations_,
                [&](const auto& silence) { return !electorate.contains(silence.first); });
  if (has_majority(configuration, is_present)) {
    for (const uint32_t id : electorate) {
      if (!is_present(id)) {
        silence_durations_[id] += duration;
      }
    }
  }
  proto::RaftPresence presence;
  presence.mutable_heard_ids()->Add(recent_ids.begin(), recent_ids.end());
  return presence;
}

MonitorIds AbsenceTracker::get_absent_ids(Duration absence_timeout) const {
  MonitorIds ids;
  for (const auto& [id, duration] : silence_durations_) {
    if (duration >= absence_timeout) {
      ids.insert(id);
    }
  }
  return ids;
}

}  // namespace picket::raft
