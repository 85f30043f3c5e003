#include "cli/removal_traces.h"

#include "base/removal_trace.h"
#include "base/version_state.h"
#include "client/records/dispatcher.h"
#include "client/records/record.h"

namespace picket {

// Unlike a read, a scan waits for the rows that its group's committed entries derive.
void read_key_removals(ClientCore& client, BucketId bucket, const std::string& key,
                       Callback<KeyRemovals> done) {
  const ClusterMap& map = client.get_map();
  const uint64_t slot =
      find_trace_slot(map.get_layout(), make_storage_key(KeySpace::kObject, bucket, key));
  const auto removals = std::make_shared<KeyRemovals>();
  const auto visit = [removals](const proto::ObjectRecord& record) {
    if (is_trace_key(record.key())) {
      removals->current_until += std::chrono::microseconds(record.version_state().change_time_us());
      removals->last_emptying = get_move_version(record);
    }
    return ScanStep{.stop = true};
  };
  Dispatcher& dispatcher = client.get_dispatcher();
  scan_records(dispatcher,
               {.prefix = make_trace_key(slot),
                .groups = std::vector{map.find_group(slot)},
                .expected_count = 1,
                .visit = visit},
               dispatcher.make_deadline(),
               [removals, done = std::move(done)](const Result<ScanEnd>& end) {
                 end.ok() ? done(*removals) : done(end.status());
               });
}

}  // namespace picket
