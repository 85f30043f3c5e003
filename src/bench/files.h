// The error for a file that the load generator cannot read or write.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <string_view>
#include <system_error>

#include "picket/result.h"

namespace picket::bench {

// Takes the cause from errno.
inline Status make_file_error(std::string_view verb, std::string_view path) {
  return {StatusCode::kIoError,
          fmt::format("cannot {} {}: {}", verb, path, std::generic_category().message(errno))};
}

}  // namespace picket::bench
