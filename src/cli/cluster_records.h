// Reads a running cluster's records by their storage keys, below the client's API for objects.
#pragma once

#include <functional>
#include <string>

#include "base/storage_key.h"
#include "client/records/record.h"
#include "client/threaded_client.h"
#include "proto/object.pb.h"

namespace picket {

// Returns the key space whose scan yields every object: with versioning, that of the history, which
// includes the current objects.
KeySpace choose_scan_key_space(const ClusterMap& map);
// Whether `record` is its key's current object, under either kind of key.
inline bool is_current_object(const proto::ObjectRecord& record) {
  return record.is_current() || !is_history_key(record.key());
}

// Whether `storage_key` is that of an object, a noncurrent version or a delete marker.
inline bool is_object_key(std::string_view storage_key) {
  return is_valid_storage_key(storage_key) &&
         (get_key_space(storage_key) == KeySpace::kObject || is_history_key(storage_key));
}

// `record` is in KeySpace::kObject or kHistory. Throws StatusError.
ObjectInfo decode_object_info(const proto::ObjectRecord& record);

// Both block. Fails with kNotFound if the key has no record.
Result<Record> read_cluster_record(ThreadedClient& client, std::string storage_key,
                                   bool include_body = true);
// Visits the records whose keys start with `prefix`, in `groups` or else in all, until `visit`
// returns false.
Status scan_cluster_records(ThreadedClient& client, const std::string& prefix,
                            std::optional<std::vector<GroupId>> groups,
                            const std::function<bool(const proto::ObjectRecord&)>& visit,
                            const std::string& start_after = {});

}  // namespace picket
