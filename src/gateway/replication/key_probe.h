// Finds out whether the destination stores a key under its own name.
//
// Stores that map keys to paths write "/a", "./a" and "b/../a" as "a" without an error, and so
// would overwrite or delete another key's copy. Before the first key with such a pattern, a gateway
// writes a temporary object with that pattern, and looks for it under other names.
#pragma once

#include <map>

#include "gateway/replication/remote_bucket.h"

namespace picket::gateway {

class KeyProbe {
 public:
  KeyProbe(Runtime& runtime, RemoteBucket& remote) : runtime_(runtime), remote_(remote) {}

  // Throws StatusError.
  Task<bool> is_key_preserved(const std::string& key);

 private:
  Task<bool> probe_pattern(std::string_view pattern);
  Task<bool> find_under_own_name(const std::string& prefix, const std::string& key);

  Runtime& runtime_;
  RemoteBucket& remote_;
  std::map<std::string_view, bool> results_;  // By pattern.
};

// Whether the destination has answered that no object can have the request's key.
bool is_invalid_key_error(const HttpResponse& response);

}  // namespace picket::gateway
