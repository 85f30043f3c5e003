// The S3 request for which a gateway sends a command to the monitors.
#pragma once

#include <functional>
#include <string>

namespace picket {

// Both are empty for a command of any other client.
struct CommandAuthor {
  std::string access_key_id;           // As AdminRequest.author_key_id.
  std::function<bool()> is_cancelled;  // As in MonitorClient::run_cancellable_command().
};

}  // namespace picket
