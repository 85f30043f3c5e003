// The background jobs of one group: reclaiming the chunks of ended uploads, and expiring abandoned
// ones. Their state is in the group's reclaim and upload records, which go last, so a crash only
// repeats work.
//
// A reclaim record or a sweep record is due kUploadLease after this process has confirmed that the
// upload record is gone, when no writer can add a chunk any more. If the upload's manifest is
// replaced during the wait of a sweep record, the wait starts again, for the readers of that
// manifest.
//
// Every duration is measured on this host's monotonic clock. One that stops only delays the work.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "client/objects/upload.h"

namespace picket {

struct JobCounters {
  uint64_t finished_count = 0;
  uint64_t expired_count = 0;
};

class GroupJobs {
 public:
  GroupJobs(Dispatcher& dispatcher, GroupId group, JobCounters& counters)
      : dispatcher_(dispatcher), group_(group), counters_(counters) {}

  // Takes up to `max_record_count` records of each kind, and runs the tasks that are due. It skips
  // those whose chunks are in a few unavailable groups. Any other failure ends the pass, and the
  // next one continues after that task. One pass runs at a time.
  void run_pass(size_t max_record_count, StatusCallback done);
  [[nodiscard]] size_t get_record_count() const { return tasks_.size(); }

 private:
  struct Task {
    proto::Attributes attributes;
    Version version;
    TimePoint wait_start{};
    bool has_ended = false;  // For a reclaim or sweep record: the upload had ended by `wait_start`.
    bool had_manifest = false;  // For a sweep record: the upload's manifest was current then.
    // For an upload record:
    std::optional<uint64_t> fingerprint;  // At `wait_start`.
    TimePoint progress_time{};            // When `fingerprint` was first computed.
    Duration age{};                       // The upload was at least this old at `age_time`.
    TimePoint age_time{};
  };
  using Tasks = std::map<std::string, Task>;

  void scan_page(std::string start_after, size_t max_record_count);
  void add_found_task(const proto::ObjectRecord& record);
  void run_next_task();
  // These return whether the task was due. If so, it calls end_task() later.
  bool start_task(const std::string& key, Task& task);
  bool start_cleanup(const std::string& key, const Upload& upload, Task& task);
  bool start_expiry(const std::string& key, const Upload& upload, Task& task);
  bool check_progress(const std::string& key, const Upload& upload, Task& task);

  void confirm_upload_ended(const std::string& key, const Upload& upload, Task& task);
  [[nodiscard]] Duration get_recorded_age(const Upload& upload) const;
  void write_age_record(const Upload& upload, Duration age);
  void delete_record(const std::string& key, uint64_t* counter);
  void end_task(const Status& status);

  Dispatcher& dispatcher_;
  const GroupId group_;
  JobCounters& counters_;
  Tasks found_tasks_;
  std::map<char, size_t> found_counts_;  // By KeySpace::kReclaim or UploadKind.
  std::set<GroupId> failed_groups_;      // Those in which a delete of this pass has failed.
  Tasks tasks_;                          // Keeps its elements during a pass.
  std::string last_task_key_;            // Empty if the last pass reached the end.
  StatusCallback done_;
};

}  // namespace picket
