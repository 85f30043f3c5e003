// The CORS configuration calls, preflight requests, and the CORS headers of other responses.
#include <algorithm>

#include "gateway/cors.h"
#include "gateway/operations.h"
#include "gateway/payload.h"

namespace picket::gateway {
namespace {

Task<BucketId> resolve_bucket(Exchange& exchange) {
  Completion<Result<BucketInfo>> lookup;
  exchange.client.stat_bucket(exchange.request.bucket, lookup.get_callback());
  const Result<BucketInfo> info = co_await lookup;
  check_status(info.status(), kNoSuchBucket);
  const std::optional<BucketId> id = find_bucket_id(exchange.client, exchange.request.bucket);
  if (!id) throw_s3_error(kNoSuchBucket, "bucket {:?} was deleted", exchange.request.bucket);
  co_return *id;
}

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
  const auto rules = co_await exchange.services.cors.get_cached_rules(exchange.request.bucket);
  exchange.add_common_header(
      "Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method");
  if (!rules) co_return false;
  const CorsRule* rule =
      find_cors_rule(*rules, exchange.request.headers.get_value("origin"), method, headers);
  if (rule != nullptr) add_rule_headers(exchange, *rule);
  co_return rule != nullptr;
}

}  // namespace

Task<> get_bucket_cors(Exchange& exchange) {
  const BucketId id = co_await resolve_bucket(exchange);
  const CorsRules rules = co_await exchange.services.cors.read_rules(id);
  if (rules.empty()) throw_s3_error(kNoSuchCors, "the bucket has no CORS configuration");
  exchange.set_xml_body(format_cors_rules(rules));
}

Task<> put_bucket_cors(Exchange& exchange) {
  const ExpectedDigests expected = ExpectedDigests::from_request(exchange.request);
  const std::string text = co_await read_document(exchange, expected, kMaxCorsBytes);
  const CorsRules rules = parse_cors_rules(text);
  const BucketId id = co_await resolve_bucket(exchange);
  co_await exchange.services.cors.write_rules(id, rules);
}

Task<> delete_bucket_cors(Exchange& exchange) {
  const BucketId id = co_await resolve_bucket(exchange);
  const CorsRules no_rules;
  co_await exchange.services.cors.write_rules(id, no_rules);
  exchange.status = 204;
}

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
