#include "gateway/feed/delivery_handler.h"

#include <fmt/format.h>

namespace picket::gateway {

DeliveryResult make_failed_delivery(proto::FeedOutcome outcome, const HttpUrl& url,
                                    const Result<HttpResponse>& response) {
  if (!response.ok()) {
    return {outcome, response.status().message(),
            response.status().code() != StatusCode::kInvalidArgument};
  }
  const unsigned status = response->status;
  const bool is_proxy_error = status >= 502 && status <= 504;
  return {outcome,
          fmt::format("{} answered with status {}{}", url.format_origin(), status,
                      status / 100 == 3 ? ", and redirects are not followed" : ""),
          status == 429 || is_proxy_error, is_proxy_error};
}

}  // namespace picket::gateway
