// Selects a request's operation, and checks that its sender may run it.
#pragma once

#include <string_view>

#include "gateway/server/exchange.h"

namespace picket::gateway {

enum class Target : uint8_t { kService, kBucket, kObject };

struct Route {
  std::string_view name;
  std::string_view method;
  Target target;
  std::string_view subresource;  // The parameter that selects this route, if any.
  Task<> (*handler)(Exchange&);
  Rights rights;  // The sender needs one of them.
  // What else is supported, in the format of is_listed().
  std::string_view parameters;
  std::string_view headers;
};

// Throws NotImplemented unless one route supports the request with all its parameters and headers.
const Route& find_route(const Request& request);

// Runs the request up to, but not including, Exchange::finish_response(). Sets `route` once it is
// known. Throws S3Error and ConnectionLost.
Task<> handle_request(Exchange& exchange, const Route*& route);

}  // namespace picket::gateway
