#include "gateway/cors.h"

#include <algorithm>

#include "config/config_file.h"
#include "gateway/access_keys.h"
#include "gateway/request.h"
#include "gateway/s3_error.h"
#include "gateway/text.h"
#include "gateway/xml.h"

namespace picket::gateway {
namespace {

constexpr size_t kMaxRuleCount = 100;
constexpr size_t kMaxCachedBucketCount = 1024;
constexpr std::array<std::string_view, 5> kMethods{"GET", "PUT", "POST", "DELETE", "HEAD"};
constexpr std::array<std::pair<std::string_view, std::vector<std::string> CorsRule::*>, 4> kLists{
    {{"AllowedOrigin", &CorsRule::allowed_origins},
     {"AllowedMethod", &CorsRule::allowed_methods},
     {"AllowedHeader", &CorsRule::allowed_headers},
     {"ExposeHeader", &CorsRule::exposed_headers}}};

std::string get_rules_key(BucketId bucket) { return fmt::format("cors/{}", to_number(bucket)); }

CorsRule parse_rule(const XmlElement& element) {
  element.check_children(
      {"ID", "AllowedOrigin", "AllowedMethod", "AllowedHeader", "ExposeHeader", "MaxAgeSeconds"});
  CorsRule rule{.id = std::string(element.find_text("ID").value_or(""))};
  for (const XmlElement& child : element.children) {
    const bool is_valid =
        is_header_value(child.text) && std::ranges::count(child.text, '*') <= 1 &&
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
  root.check_children({"CORSRule"});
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

std::optional<BucketId> find_bucket_id(const ClientCore& client, std::string_view name) {
  const auto& ids = client.get_map().bucket_ids;
  const auto found = ids.find(name);
  return found == ids.end() ? std::nullopt : std::optional(found->second);
}

Task<std::shared_ptr<const CorsRules>> CorsStore::get_cached_rules(const std::string& bucket) {
  const std::optional<BucketId> id = find_bucket_id(client_, bucket);
  if (!id || !find_bucket_id(client_, kConfigurationBucket)) co_return nullptr;
  if (cache_.size() >= kMaxCachedBucketCount && !cache_.contains(*id)) cache_.clear();
  CacheEntry entry = cache_[*id];
  const TimePoint now = runtime_.get_time();
  if (entry.rules && now < entry.expiry) co_return entry.rules;
  // Other requests use the old rules meanwhile.
  entry.expiry = cache_[*id].expiry = now + kCacheLifetime;
  try {
    CorsRules rules = co_await read_rules(*id);
    entry.rules = std::make_shared<const CorsRules>(std::move(rules));
    cache_[*id] = entry;
  } catch (const S3Error&) {
    co_return entry.rules;
  }
  co_return entry.rules;
}

Task<CorsRules> CorsStore::read_rules(BucketId bucket) {
  Completion<Result<Object>> read;
  client_.get(std::string(kConfigurationBucket), get_rules_key(bucket), {}, read.get_callback());
  Result<Object> object = co_await read;
  const StatusCode code = object.status().code();
  if (code == StatusCode::kNotFound || code == StatusCode::kNoBucket) co_return CorsRules();
  co_return parse_cors_rules(take_value(std::move(object)).body.view());
}

Task<> CorsStore::write_rules(BucketId bucket, const CorsRules& rules) {
  const std::string store(kConfigurationBucket);
  if (rules.empty()) {
    Completion<Status> removal;
    client_.remove(store, get_rules_key(bucket), {}, removal.get_callback());
    const Status status = co_await removal;
    if (status.code() != StatusCode::kNoBucket) check_status(status);
  } else {
    Completion<Status> creation;
    client_.create_bucket(store, creation.get_callback());
    const Status status = co_await creation;
    if (status.code() != StatusCode::kAlreadyExists) check_status(status);
    Completion<Result<Version>> write;
    client_.put(store, get_rules_key(bucket), Buffer::from_string(format_cors_rules(rules)), {},
                write.get_callback());
    const Result<Version> version = co_await write;
    check_status(version.status());
  }
  cache_.erase(bucket);
}

void CorsStore::discard_rules(BucketId bucket) {
  if (!find_bucket_id(client_, kConfigurationBucket)) return;
  client_.remove(std::string(kConfigurationBucket), get_rules_key(bucket), {},
                 [](const Status&) {});
}

}  // namespace picket::gateway
