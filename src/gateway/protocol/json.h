// Reads the JSON of requests so that nothing in it is ignored. The functions throw S3Error of the
// kind `error`, or Json::exception for bad syntax or a value of the wrong type.
#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

#include "gateway/protocol/s3_error.h"

namespace picket::gateway {

using Json = nlohmann::json;

inline constexpr int kMaxJsonDepth = 8;

// Refuses a name that an object has twice, and nesting beyond kMaxJsonDepth.
Json parse_json(std::string_view document, const ErrorKind& error);
// Requires an object with only `supported_names`, a list in the format of is_listed().
void check_names(const Json& object, std::string_view supported_names, const ErrorKind& error);

}  // namespace picket::gateway
