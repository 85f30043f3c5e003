// Reads the state of one key from a replica's log and index.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "group/replica.h"
#include "store/version_entries.h"

namespace picket {

struct KeyQuery {
  std::string_view key;
  uint64_t last_sequence = 0;  // The newest entry of the log that counts.
  bool include_body = false;
  Version known_version;  // The body of this version is not read.
  BodyRange range;        // The part of the body that is needed.
  BodyDelayCallback on_body_delay;
};

// Valid only during the callback.
struct KeyState {
  Status status;
  const proto::ObjectRecord* record = nullptr;  // Null if the key is absent.
  const Buffer* body = nullptr;                 // The whole body, or the query's range of it.
  Version delete_version;  // Set if the key is absent because of a delete that is not applied yet.
  bool is_from_index = false;
  // If not 0, the state is unknown until this entry is applied, because it depends on the index.
  uint64_t unresolved_sequence = 0;
  const ReadResult* stored = nullptr;  // With is_from_index.
};

// Calls `done(const KeyState&)` exactly once, possibly at once. A state with `unresolved_sequence`
// comes at once.
template <class Done>
void read_key_state(Store& store, const Replica& replica, KeyQuery query, Done done) {
  const GroupLog& log = replica.get_log();
  if (const LogSlot* slot =
          log.find_newest(query.key, log.get_applied_sequence(), query.last_sequence)) {
    const proto::ObjectRecord& record = slot->entry.object();
    if (!is_history_key(query.key) && !is_version_change(slot->entry)) {
      if (!slot->stores_key(query.key))
        return done(KeyState{.delete_version = get_version(record)});
      return done(KeyState{.record = &record, .body = slot->body ? &*slot->body : nullptr});
    }
    if (!PICKET_WEAKENED("read_before_version_change"))
      return done(KeyState{.unresolved_sequence = record.sequence()});
  }
  auto on_read = [done = std::move(done),
                  token = replica.get_lifetime().get_token()](const Result<ReadResult>& result) {
    if (!result.ok()) return done(KeyState{.status = result.status()});
    // An index that was erased or split meanwhile would report every key as absent.
    if (token.expired() && !PICKET_WEAKENED("read_from_removed_replica")) {
      return done(KeyState{.status = {StatusCode::kUnavailable, "the replica was removed"}});
    }
    done(KeyState{.record = result->record ? &*result->record : nullptr,
                  .body = result->body ? &*result->body : nullptr,
                  .is_from_index = true,
                  .stored = &*result});
  };
  if (!query.include_body) {
    return store.read(replica.get_id(), query.key, false, {}, std::move(on_read));
  }
  store.read_range(replica.get_id(), query.key, query.range, query.known_version,
                   std::move(query.on_body_delay), std::move(on_read));
}

}  // namespace picket
