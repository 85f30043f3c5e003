#include "monitor_client/destination_rules.h"

#include <fmt/format.h>

#include <algorithm>

namespace picket {

bool permits_bucket(const proto::Destination& destination, std::string_view bucket_name) {
  return std::ranges::any_of(destination.buckets(), [&](const std::string& bucket) {
    return bucket == "*" || bucket == bucket_name;
  });
}

Status check_destination_use(const proto::Destination* destination, std::string_view name,
                             std::string_view bucket_name) {
  if (destination == nullptr || !permits_bucket(*destination, bucket_name)) {
    return {StatusCode::kInvalidArgument,
            fmt::format("no destination {:?} is registered for bucket {}; an administrator can run "
                        "`picket destination add`",
                        name, bucket_name)};
  }
  if (!destination->is_suspended()) return {};
  return {StatusCode::kInvalidArgument,
          fmt::format("destination {} is from a backup of the monitors, and is suspended until an "
                      "administrator repeats `picket destination add`",
                      name)};
}

}  // namespace picket
