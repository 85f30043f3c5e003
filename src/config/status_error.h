// A Status as an exception. In the `picket` command and the start-up of its servers, it ends the
// process with its message. In the gateway's replication, it ends one attempt.
#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

#include "picket/result.h"

namespace picket {

class StatusError : public std::runtime_error {
 public:
  explicit StatusError(const Status& status)
      : std::runtime_error(status.message()), code_(status.code()) {}

  [[nodiscard]] StatusCode get_code() const { return code_; }

 private:
  StatusCode code_;
};

template <class... Arguments>
[[noreturn]] void throw_error(StatusCode code, fmt::format_string<Arguments...> format,
                              Arguments&&... arguments) {
  throw StatusError({code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

inline void throw_if_failed(const Status& status) {
  if (!status.ok()) throw StatusError(status);
}

template <class T>
T get_or_throw(Result<T> result) {
  throw_if_failed(result.status());
  return *std::move(result);
}

}  // namespace picket
