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

void add_statement(const Json& statement, BucketPolicy& policy) {
  check_names(statement, "Sid Effect Principal Action Resource", kMalformedPolicy);
  require_value(statement, "Effect", "Allow");
  require_value(statement, "Action", "s3:GetObject");
  if (const Json& principal = statement.at("Principal"); principal.is_object()) {
    check_names(principal, "AWS", kMalformedPolicy);
    require_value(principal, "AWS", "*");
  } else {
    require_value(statement, "Principal", "*");
  }
  for (const Json& resource : get_items(statement, "Resource")) {
    policy.resources.push_back(parse_resource(resource.get_ref<const std::string&>()));
  }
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

bool BucketPolicy::allows_read(std::string_view bucket, std::string_view key) const {
  return std::ranges::any_of(resources, [&](const Resource& resource) {
    return resource.bucket == bucket &&
           (resource.is_prefix ? key.starts_with(resource.key) : key == resource.key);
  });
}

BucketPolicy parse_bucket_policy(std::string_view document) { return parse_policy(document, true); }

BucketPolicy parse_stored_policy(std::string_view document) {
  return parse_policy(document.substr(0, document.find('\0')), false);
}

}  // namespace picket::gateway
