// The bucket kConfigurationBucket, which earlier releases wrote. The tasks throw S3Error.
#pragma once

#include <string>
#include <vector>

#include "client/client_core.h"
#include "gateway/server/task.h"

namespace picket::gateway {

// Lists the keys with `prefix` in kConfigurationBucket, if the client's map has that.
Task<std::vector<std::string>> list_configuration_keys(ClientCore& client, std::string_view prefix);

}  // namespace picket::gateway
