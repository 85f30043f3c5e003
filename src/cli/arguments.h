// Parses the values of command-line arguments. Every function throws StatusError for a value that
// is not allowed.
#pragma once

#include <string>
#include <vector>

#include "picket/client.h"
#include "proto/admin.pb.h"

namespace picket {

struct ObjectPath {
  std::string bucket;
  std::string key;
};

// BUCKET[/PREFIX]
ObjectPath parse_prefix_path(const std::string& text);
// BUCKET/KEY
ObjectPath parse_object_path(const std::string& text);

// EPOCH-SEQUENCE
std::string format_version(Version version);
Version parse_version(const std::string& text);

// RFC 3339, with an optional fraction of a second. `name` is the option, for the error.
std::chrono::system_clock::time_point parse_time(std::string_view name, const std::string& text);

// As in HTTP: FIRST-LAST (inclusive), FIRST- or -LENGTH. Also OFFSET+LENGTH.
ReadOptions parse_range(const std::string& text);

// Each is node:N, rack:N, zone:N, or N for node:N.
proto::NodeSelector parse_node_targets(const std::vector<std::string>& targets);

}  // namespace picket
