#pragma once

#include <string>

#include "gateway/protocol/s3_error.h"

namespace picket::gateway {

// Returns the code of the S3Error that `action` throws, or an empty string.
template <class Action>
std::string get_error_code(const Action& action) {
  try {
    action();
  } catch (const S3Error& error) {
    return std::string(error.get_kind().code);
  }
  return "";
}

}  // namespace picket::gateway
