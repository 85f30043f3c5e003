#include "gateway/configuration/cors.h"

#include <algorithm>
#include <array>

#include "config/config_file.h"
#include "gateway/protocol/request.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"
#include "gateway/protocol/xml.h"

namespace picket::gateway {
namespace {

constexpr size_t kMaxRuleCount = 100;
constexpr std::array<std::string_view, 5> kMethods{"GET", "PUT", "POST", "DELETE", "HEAD"};
constexpr std::array<std::pair<std::string_view, std::vector<std::string> CorsRule::*>, 4> kLists{
    {{"AllowedOrigin", &CorsRule::allowed_origins},
     {"AllowedMethod", &CorsRule::allowed_methods},
     {"AllowedHeader", &CorsRule::allowed_headers},
     {"ExposeHeader", &CorsRule::exposed_headers}}};

CorsRule parse_rule(const XmlElement& element) {
  element.check_children({"ID", "MaxAgeSeconds"},
                         {"AllowedOrigin", "AllowedMethod", "AllowedHeader", "ExposeHeader"});
  CorsRule rule{.id = std::string(element.find_text("ID").value_or(""))};
  for (const XmlElement& child : element.children) {
    const bool is_valid =
        is_header_value(child.get_text()) && std::ranges::count(child.text, '*') <= 1 &&
        (child.name != "AllowedMethod" || std::ranges::count(kMethods, child.text) > 0) &&
        (child.name != "MaxAgeSeconds" || (rule.max_age_s = parse_unsigned<uint32_t>(child.text)));
    if (!is_valid) throw_s3_error(kInvalidRequest, "{} cannot be {:?}", child.name, child.text);
    for (const auto& [name, list] : kLists) {
      if (child.name == name) (rule.*list).push_back(child.text);
    }
  }
  if (rule.allowed_origins.empty() || rule.allowed_methods.empty()) {
    throw_s3_error(kMalformedXml, "each CORSRule needs an AllowedOrigin and an AllowedMethod");
  }
  return rule;
}

// A pattern has at most one '*'. Origins and header names are not case-sensitive.
bool matches_any(const std::vector<std::string>& patterns, std::string_view original_text) {
  const std::string text = to_lower_case(original_text);
  return std::ranges::any_of(patterns, [&](const std::string& original_pattern) {
    const std::string pattern = to_lower_case(original_pattern);
    const size_t star = pattern.find('*');
    if (star == std::string::npos) return text == pattern;
    return text.size() + 1 >= pattern.size() && text.starts_with(pattern.substr(0, star)) &&
           text.ends_with(pattern.substr(star + 1));
  });
}

}  // namespace

CorsRules parse_cors_rules(std::string_view document) {
  const XmlElement root = parse_xml(document, "CORSConfiguration");
  root.check_children({}, {"CORSRule"});
  if (root.children.empty() || root.children.size() > kMaxRuleCount) {
    throw_s3_error(kMalformedXml, "a CORS configuration has 1 to {} rules", kMaxRuleCount);
  }
  CorsRules rules;
  std::ranges::transform(root.children, std::back_inserter(rules), parse_rule);
  return rules;
}

std::string format_cors_rules(const CorsRules& rules) {
  XmlWriter document("CORSConfiguration");
  for (const CorsRule& rule : rules) {
    document.open_element("CORSRule");
    if (!rule.id.empty()) document.add_element("ID", rule.id);
    for (const auto& [name, list] : kLists) {
      for (const std::string& item : rule.*list) document.add_element(name, item);
    }
    if (rule.max_age_s) document.add_number("MaxAgeSeconds", *rule.max_age_s);
    document.close_element();
  }
  return document.finish_document();
}

const CorsRule* find_cors_rule(const CorsRules& rules, std::string_view origin,
                               std::string_view method, std::string_view headers) {
  const std::vector<std::string_view> names = split_items(headers, ',');
  if (names.size() > kMaxFieldCount) return nullptr;
  for (const CorsRule& rule : rules) {
    const auto is_allowed = [&](auto name) { return matches_any(rule.allowed_headers, name); };
    if (std::ranges::count(rule.allowed_methods, method) > 0 &&
        matches_any(rule.allowed_origins, origin) && std::ranges::all_of(names, is_allowed)) {
      return &rule;
    }
  }
  return nullptr;
}

}  // namespace picket::gateway
