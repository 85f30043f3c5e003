// Ownership of OpenSSL objects, and access to OpenSSL's errors.
#pragma once

#include <fmt/format.h>
#include <openssl/err.h>

#include <memory>
#include <string>
#include <string_view>
#include <system_error>

#include "picket/result.h"

namespace picket {

template <auto free_object>
struct OpenSslDeleter {
  template <class Object>
  void operator()(Object* object) const {
    free_object(object);
  }
};

template <class Object, auto free_object>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter<free_object>>;

// Describes the thread's oldest error, and clears them all.
inline std::string take_openssl_error() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

// For a failure to load a file. One that cannot be read may appear later, unlike a valid content.
inline Status take_load_error(std::string_view description) {
  const bool is_unreadable = ERR_SYSTEM_ERROR(ERR_peek_error());
  return {is_unreadable ? StatusCode::kIoError : StatusCode::kInvalidArgument,
          fmt::format("cannot load {}: {}", description, take_openssl_error())};
}

inline const unsigned char* get_unsigned_data(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

inline unsigned char* get_writable_data(std::string& bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

}  // namespace picket
