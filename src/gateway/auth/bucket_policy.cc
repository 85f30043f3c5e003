#include "gateway/auth/bucket_policy.h"

#include <algorithm>
#include <span>

#include "gateway/protocol/json.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

constexpr std::string_view kArnPrefix = "arn:aws:s3:::";

// A list with one item may be written as that item.
std::span<const Json> get_items(const Json& object, const char* name) {
  const Json& value = object.at(name);
  if (!value.is_array()) return {&value, 1};
  if (value.empty()) throw_s3_error(kMalformedPolicy, "{} is empty", name);
  return value.get_ref<const Json::array_t&>();
}

void check_label(const Json& object, const char* name) {
  if (!object.contains(name) || object.at(name).is_string()) return;
  throw_s3_error(kMalformedPolicy, "{} must be a string", name);
}

void require_value(const Json& object, const char* name, std::string_view expected) {
  for (const Json& item : get_items(object, name)) {
    const auto& text = item.get_ref<const std::string&>();
    if (to_lower_case(text) == to_lower_case(expected)) continue;
    throw_s3_error(kMalformedPolicy, "{} {:?} is not supported; only {:?} is", name, text,
                   expected);
  }
}

BucketPolicy::Resource parse_resource(std::string_view arn) {
  std::string_view key = arn.starts_with(kArnPrefix) ? arn.substr(kArnPrefix.size()) : "";
  const std::string_view bucket = take_until(key, '/');
  const bool is_prefix = key.ends_with('*');
  if (is_prefix) key.remove_suffix(1);
  if ((key.empty() && !is_prefix) || key.find_first_of("*?") != std::string_view::npos ||
      key.find("${") != std::string_view::npos) {
    throw_s3_error(kMalformedPolicy,
                   "Resource {:?} must be {}BUCKET/PREFIX* or {}BUCKET/KEY, without variables or "
                   "other wildcards",
                   arn, kArnPrefix, kArnPrefix);
  }
  return {std::string(bucket), std::string(key), is_prefix};
}

// Returns no range if `condition` lacks the operator `name`.
std::vector<IpRange> parse_source_ranges(const Json& condition, const char* name) {
  if (!condition.contains(name)) return {};
  const Json& keys = condition.at(name);
  if (!keys.is_object() || keys.size() != 1 ||
      to_lower_case(keys.begin().key()) != "aws:sourceip") {
    throw_s3_error(kMalformedPolicy, "{} must have exactly the key aws:SourceIp", name);
  }
  std::vector<IpRange> ranges;
  for (const Json& item : get_items(keys, keys.begin().key().c_str())) {
    const auto& text = item.get_ref<const std::string&>();
    const std::optional<IpRange> range = IpRange::parse(text);
    if (!range) {
      throw_s3_error(kMalformedPolicy,
                     "aws:SourceIp {:?} is not like 203.0.113.0/24 or 2001:db8::/32", text);
    }
    ranges.push_back(*range);
  }
  return ranges;
}

bool is_source_allowed(const BucketPolicy::Statement& statement,
                       const std::optional<IpAddress>& source) {
  if (!statement.has_condition()) return true;
  return source && !is_in_ranges(*source, statement.excluded_sources) &&
         (statement.allowed_sources.empty() || is_in_ranges(*source, statement.allowed_sources));
}

void add_statement(const Json& statement, BucketPolicy& policy) {
  check_names(statement, "Sid Effect Principal Action Resource Condition", kMalformedPolicy);
  require_value(statement, "Effect", "Allow");
  require_value(statement, "Action", "s3:GetObject");
  if (const Json& principal = statement.at("Principal"); principal.is_object()) {
    check_names(principal, "AWS", kMalformedPolicy);
    require_value(principal, "AWS", "*");
  } else {
    require_value(statement, "Principal", "*");
  }
  BucketPolicy::Statement& parsed = policy.statements.emplace_back();
  for (const Json& resource : get_items(statement, "Resource")) {
    parsed.resources.push_back(parse_resource(resource.get_ref<const std::string&>()));
  }
  if (!statement.contains("Condition")) return;
  const Json& condition = statement.at("Condition");
  check_names(condition, "IpAddress NotIpAddress", kMalformedPolicy);
  parsed.allowed_sources = parse_source_ranges(condition, "IpAddress");
  parsed.excluded_sources = parse_source_ranges(condition, "NotIpAddress");
}

BucketPolicy parse_policy(std::string_view document, bool checks_labels) {
  try {
    const Json root = parse_json(document, kMalformedPolicy);
    check_names(root, "Version Id Statement", kMalformedPolicy);
    if (checks_labels) check_label(root, "Id");
    const std::string version = root.value("Version", "2012-10-17");
    if (version != "2012-10-17" && version != "2008-10-17") {
      throw_s3_error(kMalformedPolicy, "Version must be 2012-10-17, not {:?}", version);
    }
    BucketPolicy policy;
    for (const Json& statement : get_items(root, "Statement")) {
      add_statement(statement, policy);
      if (checks_labels) check_label(statement, "Sid");
    }
    return policy;
  } catch (const Json::exception& error) {
    throw_s3_error(kMalformedPolicy, "the policy is malformed: {:?}",
                   std::string_view(error.what()));
  }
}

}  // namespace

bool BucketPolicy::allows_read(std::string_view bucket, std::string_view key,
                               const std::optional<IpAddress>& source) const {
  const auto matches_object = [&](const Resource& resource) {
    return resource.bucket == bucket &&
           (resource.is_prefix ? key.starts_with(resource.key) : key == resource.key);
  };
  return std::ranges::any_of(statements, [&](const Statement& statement) {
    return std::ranges::any_of(statement.resources, matches_object) &&
           is_source_allowed(statement, source);
  });
}

bool BucketPolicy::is_public() const {
  const auto is_broad = [](const IpRange& range) {
    return range.prefix_length < (range.address.is_ipv4 ? 8 : 32);
  };
  return std::ranges::any_of(statements, [&](const Statement& statement) {
    return statement.allowed_sources.empty() ||
           std::ranges::any_of(statement.allowed_sources, is_broad);
  });
}

BucketPolicy parse_bucket_policy(std::string_view document) { return parse_policy(document, true); }

BucketPolicy parse_stored_policy(std::string_view document) {
  return parse_policy(document.substr(0, document.find('\0')), false);
}

}  // namespace picket::gateway
