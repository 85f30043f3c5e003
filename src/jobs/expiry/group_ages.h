// Proves that the versions of one group have a minimum age, without reading any wall clock.
//
// The versions of a group increase with time. So once the group's age row has been seen with
// version V, every version up to V exists, and a checkpoint records when. The row's clock is a sum
// of spans of monotonic clocks, each of which begins after its process has read the previous sum.
// The spans cannot overlap, so every value of the row is a lower bound, whoever reads it and when.
//
// A group without a row continues that of its nearest ancestor, whose versions are below its own.
#pragma once

#include <optional>

#include "jobs/expiry/expiry_context.h"
#include "proto/lifecycle.pb.h"

namespace picket::expiry {

inline constexpr uint32_t kCheckpointsPerAge = 16;

// This host's monotonic clock, less its possible drift, and without its forward jumps.
class AgeClock {
 public:
  // The owner must call get_time_ms() at least this often.
  static constexpr Duration kReadInterval = std::chrono::seconds(1);

  explicit AgeClock(Runtime& runtime) : runtime_(runtime), read_time_(runtime.get_time()) {}

  uint64_t get_time_ms();

 private:
  Runtime& runtime_;
  TimePoint read_time_;
  Duration elapsed_{};
};

// Removes checkpoints, so that each spans up to a 16th of its age or of `day_ms`.
void merge_checkpoints(proto::AgeRow& row, uint64_t day_ms);

class GroupAges {
 public:
  GroupAges(const ExpiryContext& context, AgeClock& clock, GroupId group)
      : context_(context), clock_(clock), group_(group) {}

  // Adds a checkpoint, and stores the row. Only one call may be in progress.
  Task<> update_row();

  // Returns the highest version that has existed for `age_ms` since the map of `origin_epoch`.
  [[nodiscard]] Version find_expired_version(Epoch origin_epoch, uint64_t age_ms);
  // Returns a lower bound for the time since the ExpiryProgress records with `hash` were written.
  [[nodiscard]] uint64_t measure_progress_age_ms(uint64_t hash);

 private:
  Task<> load_row();
  [[nodiscard]] std::string make_row_key(GroupId group) const;
  void advance_clock();
  // `version` is that of the group's stored row.
  void add_checkpoint(Version version);

  const ExpiryContext& context_;
  AgeClock& clock_;
  const GroupId group_;
  proto::AgeRow row_;
  uint64_t clock_time_ms_ = 0;  // When `row_` got its `elapsed_ms`.
  bool is_loaded_ = false;
  std::optional<Version> stored_version_;
};

}  // namespace picket::expiry
