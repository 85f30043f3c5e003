// Preflight requests, and the CORS headers of other responses.
#include <algorithm>

#include "gateway/auth/authorization.h"
#include "gateway/configuration/bucket_configuration.h"
#include "gateway/operations/operations.h"

namespace picket::gateway {
namespace {

void add_rule_headers(Exchange& exchange, const CorsRule& rule) {
  const bool allows_any_origin = std::ranges::count(rule.allowed_origins, "*") > 0;
  exchange.add_common_header(
      "Access-Control-Allow-Origin",
      allows_any_origin ? "*" : exchange.request.headers.get_value("origin"));
  if (!allows_any_origin) exchange.add_common_header("Access-Control-Allow-Credentials", "true");
  exchange.add_common_header("Access-Control-Allow-Methods",
                             fmt::to_string(fmt::join(rule.allowed_methods, ", ")));
  if (!rule.exposed_headers.empty()) {
    exchange.add_common_header("Access-Control-Expose-Headers",
                               fmt::to_string(fmt::join(rule.exposed_headers, ", ")));
  }
  if (rule.max_age_s) {
    exchange.add_common_header("Access-Control-Max-Age", fmt::to_string(*rule.max_age_s));
  }
}

// Returns whether a rule allows the request.
Task<bool> apply_rules(Exchange& exchange, std::string_view method, std::string_view headers) {
  BucketConfiguration& configuration = exchange.services.configuration;
  const std::string_view bucket = exchange.request.bucket;
  const std::optional<BucketId> id = co_await configuration.find_bucket(bucket);
  DocumentPointer document;
  if (id) document = co_await get_request_document(exchange, *id, proto::DOCUMENT_CORS);
  const CorsRules* rules = document ? &document->cors_rules : nullptr;
  // A shared cache must not give a page the response to a request without Origin.
  const bool has_origin = exchange.request.headers.contains("origin");
  if (has_origin || (rules && !rules->empty())) {
    exchange.add_common_header(
        "Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method");
  }
  if (!rules || !has_origin) co_return false;
  const CorsRule* rule =
      find_cors_rule(*rules, exchange.request.headers.get_value("origin"), method, headers);
  if (rule != nullptr) add_rule_headers(exchange, *rule);
  co_return rule != nullptr;
}

}  // namespace

Task<> answer_preflight(Exchange& exchange) {
  const FieldList& headers = exchange.request.headers;
  const std::string_view method = headers.get_value("access-control-request-method");
  const std::string_view names = headers.get_value("access-control-request-headers");
  if (method.empty() || !headers.contains("origin")) {
    throw_s3_error(kBadRequest, "OPTIONS needs Origin and Access-Control-Request-Method");
  }
  const bool is_allowed = co_await apply_rules(exchange, method, names);
  if (!is_allowed) {
    throw_s3_error(kCorsForbidden,
                   "no CORS rule of the bucket allows this origin, method and headers");
  }
  if (!names.empty()) exchange.add_header("Access-Control-Allow-Headers", names);
}

Task<> add_cors_headers(Exchange& exchange) {
  const std::string_view method = exchange.request.method;
  co_await apply_rules(exchange, method, {});
}

}  // namespace picket::gateway
