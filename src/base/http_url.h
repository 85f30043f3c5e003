// The URL of an HTTP or HTTPS server.
#pragma once

#include <string>
#include <string_view>

#include "picket/result.h"

namespace picket {

struct HttpUrl {
  // Takes http[s]://HOST[:PORT][/PATH][?QUERY]. The error does not repeat `text`, which may hold a
  // password.
  static Result<HttpUrl> parse(std::string_view text);

  // "SCHEME://AUTHORITY". Messages show only this, because a path or a query may hold a token.
  [[nodiscard]] std::string format_origin() const;

  bool uses_tls = false;
  std::string host;       // Without the brackets of an IPv6 address.
  std::string port;       // The scheme's default if the URL has none.
  std::string authority;  // The value of the header Host.
  std::string target;     // The path and the query, still encoded. It starts with '/'.
};

}  // namespace picket
