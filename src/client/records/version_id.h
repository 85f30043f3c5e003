// Converts between the versions in records and the API's version ids.
#pragma once

#include <string>
#include <string_view>

#include "picket/client.h"
#include "proto/client.pb.h"

namespace picket {

// Returns 32 hexadecimal digits. They also name a null version that has `version`.
std::string format_version_id(Version version);
// Returns the version for a history key, which is kNullVersionSelector for "null". Fails with
// kInvalidArgument.
Result<Version> parse_version_id(std::string_view version_id);

// `object` is that of a write's reply.
WriteInfo make_write_info(const proto::ObjectRecord& object);
proto::VersionCondition encode_version_condition(const VersionCondition& condition);

}  // namespace picket
