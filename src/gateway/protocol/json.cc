#include "gateway/protocol/json.h"

#include <set>

#include "gateway/operations/feature_check.h"

namespace picket::gateway {

Json parse_json(std::string_view document, const ErrorKind& error) {
  // The parser would stop at a NUL, and keep only the last value of a repeated name.
  if (document.find('\0') != std::string_view::npos) throw_s3_error(error, "the JSON has a NUL");
  std::vector<std::set<std::string>> open_objects;
  return Json::parse(document, [&](int depth, Json::parse_event_t event, const Json& value) {
    if (depth > kMaxJsonDepth) {
      throw_s3_error(error, "the JSON is nested deeper than {}", kMaxJsonDepth);
    }
    if (event == Json::parse_event_t::object_start) open_objects.emplace_back();
    if (event == Json::parse_event_t::object_end) open_objects.pop_back();
    if (event == Json::parse_event_t::key &&
        !open_objects.back().insert(value.get<std::string>()).second) {
      throw_s3_error(error, "{:?} is given twice", value.get<std::string>());
    }
    return true;
  });
}

void check_names(const Json& object, std::string_view supported_names, const ErrorKind& error) {
  for (const auto& [name, value] : object.get_ref<const Json::object_t&>()) {
    if (is_listed(supported_names, name)) continue;
    throw_s3_error(error, "{:?} is not supported; the supported names there are: {}", name,
                   supported_names);
  }
}

}  // namespace picket::gateway
