// Returns the objects of a prefix to their state at an earlier time.
//
// No step destroys an object: it removes delete markers, or adds a version on the condition that
// the key is still as it was listed and versioning is still enabled. Each step leaves the key
// either as it was or restored, and keeps no state outside the key, so a restore may be interrupted
// and repeated. A key that was written after `until` stays as it is, as if the restore had finished
// at that time.
#pragma once

#include <chrono>
#include <string>

#include "cli/key_jobs.h"

namespace picket {

struct RestoreOptions {
  KeyScope scope;
  std::chrono::system_clock::time_point time;
  std::chrono::system_clock::time_point until;
  bool deletes_newer = false;
  bool allows_gaps = false;  // Acts although a destroyed version hides the state at `time`.
  bool is_dry_run = false;
  KeyJobOptions jobs;
};

// Of keys.
struct RestoreCounts {
  uint64_t undeleted_count = 0;
  uint64_t copied_count = 0;
  uint64_t deleted_count = 0;
  uint64_t unchanged_count = 0;
  uint64_t newer_count = 0;    // They had no object at `time`, and keep the one that they have.
  uint64_t skipped_count = 0;  // They had an object at `time`, and were written after `until`.
};

// The bucket must have versioning enabled. Failures of single keys are left in `pool`. Throws
// StatusError as scan_groups() does.
RestoreCounts restore_objects(Session& session, KeyJobPool& pool, const RestoreOptions& options);

}  // namespace picket
