// A bucket's CORS rules.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace picket::gateway {

inline constexpr size_t kMaxCorsBytes = size_t{64} << 10;

struct CorsRule {
  std::string id;
  std::vector<std::string> allowed_origins;
  std::vector<std::string> allowed_methods;
  std::vector<std::string> allowed_headers;
  std::vector<std::string> exposed_headers;
  std::optional<uint32_t> max_age_s;
};

using CorsRules = std::vector<CorsRule>;

// Throws S3Error.
CorsRules parse_cors_rules(std::string_view document);
std::string format_cors_rules(const CorsRules& rules);
// `headers` is the value of Access-Control-Request-Headers.
const CorsRule* find_cors_rule(const CorsRules& rules, std::string_view origin,
                               std::string_view method, std::string_view headers);

}  // namespace picket::gateway
