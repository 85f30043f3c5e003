// Checks of the caller's arguments. Each failure is kInvalidArgument, and names the limit.
#pragma once

#include <initializer_list>
#include <map>
#include <string>
#include <string_view>

#include "map/cluster_map.h"
#include "picket/client.h"

namespace picket {

Status validate_key(std::string_view key);
Status validate_metadata(const std::map<std::string, std::string>& metadata, std::string_view etag);
// S3's rules, so that both APIs can read and copy every tag.
Status validate_tag(std::string_view key, std::string_view value);
Status validate_tags(const Tags& tags);
VersionCondition make_version_condition(const WriteOptions& options);
// These fail with kUnavailable if the cluster's feature version lacks a field that is set.
Status check_condition_support(const ClusterMap& map, const VersionCondition& condition);
Status check_option_support(const ClusterMap& map, const WriteOptions& options);
Status validate_write_options(const WriteOptions& options);
Status validate_read_options(const ReadOptions& options);
Status validate_part_number(uint32_t number);
Status validate_listing(std::string_view prefix, std::string_view start_after,
                        std::string_view delimiter, uint32_t limit);

// Returns the first of `statuses` that is not ok, if any.
Status find_failure(std::initializer_list<Status> statuses);

}  // namespace picket
