#include "gateway/lifecycle/lifecycle_rules.h"

#include <algorithm>

#include "base/checksum.h"
#include "config/config_file.h"
#include "gateway/protocol/request.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/tags.h"
#include "gateway/protocol/text.h"
#include "gateway/protocol/xml.h"

namespace picket::gateway {
namespace {

constexpr size_t kMaxRuleCount = 1000;
constexpr size_t kMaxRuleIdBytes = 255;
constexpr uint32_t kMaxDays = 36'500;
constexpr uint32_t kMaxRetainedCount = 100;
constexpr std::string_view kSizeGreaterThan = "ObjectSizeGreaterThan";
constexpr std::string_view kSizeLessThan = "ObjectSizeLessThan";

uint32_t parse_count(const XmlElement& action, std::string_view name, uint32_t max_count) {
  const auto count = parse_unsigned<uint32_t>(trim_whitespace(action.get_text(name)));
  if (!count || *count < 1 || *count > max_count) {
    throw_s3_error(kInvalidArgument, "{} must be a whole number from 1 to {}", name, max_count);
  }
  return *count;
}

void parse_expiration(const XmlElement& action, ExpiryAges& ages) {
  action.check_children({"Days", "ExpiredObjectDeleteMarker"});
  const std::optional<std::string_view> flag = action.find_text("ExpiredObjectDeleteMarker");
  if (!flag || action.find_text("Days")) ages.object_days = parse_count(action, "Days", kMaxDays);
  if (!flag) return;
  ages.expires_markers = trim_whitespace(*flag) == "true";
  if (*ages.expires_markers ? ages.object_days.has_value() : trim_whitespace(*flag) != "false") {
    throw_s3_error(kMalformedXml,
                   "ExpiredObjectDeleteMarker must be false, or true and without Days, not {:?}",
                   *flag);
  }
}

void parse_action(const XmlElement& action, ExpiryAges& ages) {
  if (action.name == "Expiration") parse_expiration(action, ages);
  if (action.name == "AbortIncompleteMultipartUpload") {
    action.check_children({"DaysAfterInitiation"});
    ages.upload_days = parse_count(action, "DaysAfterInitiation", kMaxDays);
  }
  if (action.name == "NoncurrentVersionExpiration") {
    action.check_children({"NoncurrentDays", "NewerNoncurrentVersions"});
    ages.noncurrent_days = parse_count(action, "NoncurrentDays", kMaxDays);
    if (action.find_text("NewerNoncurrentVersions")) {
      ages.retained_count = parse_count(action, "NewerNoncurrentVersions", kMaxRetainedCount);
    }
  }
}

std::optional<uint64_t> parse_size(const XmlElement& terms, std::string_view name) {
  const std::optional<std::string_view> text = terms.find_text(name);
  if (!text) return std::nullopt;
  const auto size = parse_unsigned<uint64_t>(trim_whitespace(*text));
  if (!size) throw_s3_error(kInvalidArgument, "{} must be a whole number of bytes", name);
  return size;
}

void parse_filter(const XmlElement& filter, LifecycleRule& rule) {
  filter.check_children({"Prefix", "Tag", "And", kSizeGreaterThan, kSizeLessThan});
  if (filter.children.size() > 1) {
    throw_s3_error(kMalformedXml,
                   "a Filter has one Prefix, Tag, size or And: combine them with And");
  }
  rule.has_conjunction = !filter.children.empty() && filter.children.front().name == "And";
  XmlElement terms = rule.has_conjunction ? filter.children.front() : filter;
  terms.check_children({"Prefix", kSizeGreaterThan, kSizeLessThan}, {"Tag"});
  rule.prefix = terms.find_text("Prefix").value_or("");
  rule.size_greater_than = parse_size(terms, kSizeGreaterThan);
  rule.size_less_than = parse_size(terms, kSizeLessThan);
  if (rule.size_less_than && *rule.size_less_than <= rule.size_greater_than.value_or(0)) {
    throw_s3_error(kInvalidArgument, "{} must be above 0 and above {}", kSizeLessThan,
                   kSizeGreaterThan);
  }
  std::erase_if(terms.children, [](const XmlElement& term) { return term.name != "Tag"; });
  rule.tags = parse_tags(terms, kMaxTagCount);
}

LifecycleRule parse_rule(const XmlElement& element) {
  element.check_children({"ID", "Status", "Prefix", "Filter", "Expiration",
                          "NoncurrentVersionExpiration", "AbortIncompleteMultipartUpload"});
  const std::string_view status = element.get_text("Status");
  LifecycleRule rule{.id = std::string(element.find_text("ID").value_or("")),
                     .is_enabled = status == "Enabled"};
  size_t filter_count = 0;
  for (const XmlElement& child : element.children) {
    parse_action(child, rule.ages);
    if (child.name != "Filter" && child.name != "Prefix") continue;
    ++filter_count;
    rule.has_filter = child.name == "Filter";
    if (rule.has_filter) {
      parse_filter(child, rule);
    } else {
      rule.prefix = child.get_text();
    }
  }
  if (filter_count != 1 || rule.ages == ExpiryAges() ||
      (!rule.is_enabled && status != "Disabled")) {
    throw_s3_error(kMalformedXml,
                   "each Rule needs a Filter or a Prefix, the Status Enabled or Disabled, and an "
                   "action");
  }
  if (rule.has_tags_or_sizes() && (rule.ages.upload_days || rule.expires_sole_markers())) {
    throw_s3_error(kInvalidRequest,
                   "AbortIncompleteMultipartUpload and ExpiredObjectDeleteMarker cannot have a "
                   "Tag or a size in their Filter, because uploads and markers have neither");
  }
  if (rule.id.size() > kMaxRuleIdBytes || !is_xml_text(rule.id) || !is_xml_text(rule.prefix)) {
    throw_s3_error(kInvalidArgument,
                   "ID may have {} bytes, and neither it nor Prefix a control character",
                   kMaxRuleIdBytes);
  }
  check_key_length(rule.prefix);
  return rule;
}

void format_filter(const LifecycleRule& rule, XmlWriter& document) {
  if (rule.has_filter) document.open_element("Filter");
  if (rule.has_conjunction) document.open_element("And");
  if (!rule.prefix.empty() || !rule.has_tags_or_sizes())
    document.add_element("Prefix", rule.prefix);
  for (const auto& [key, value] : rule.tags) {
    document.open_element("Tag").add_element("Key", key).add_element("Value", value);
    document.close_element();
  }
  if (rule.size_greater_than) document.add_number(kSizeGreaterThan, *rule.size_greater_than);
  if (rule.size_less_than) document.add_number(kSizeLessThan, *rule.size_less_than);
  if (rule.has_conjunction) document.close_element();
  if (rule.has_filter) document.close_element();
}

void format_actions(const ExpiryAges& ages, XmlWriter& document) {
  if (ages.object_days || ages.expires_markers) {
    document.open_element("Expiration");
    if (ages.object_days) document.add_number("Days", *ages.object_days);
    if (ages.expires_markers) document.add_flag("ExpiredObjectDeleteMarker", *ages.expires_markers);
    document.close_element();
  }
  if (ages.noncurrent_days) {
    document.open_element("NoncurrentVersionExpiration")
        .add_number("NoncurrentDays", *ages.noncurrent_days);
    if (ages.retained_count != 0)
      document.add_number("NewerNoncurrentVersions", ages.retained_count);
    document.close_element();
  }
  if (ages.upload_days) {
    document.open_element("AbortIncompleteMultipartUpload")
        .add_number("DaysAfterInitiation", *ages.upload_days)
        .close_element();
  }
}

}  // namespace

bool LifecycleRule::matches_object(std::string_view key, const Tags& object_tags,
                                   uint64_t size) const {
  return key.starts_with(prefix) && std::ranges::includes(object_tags, tags) &&
         (!size_greater_than || size > *size_greater_than) &&
         (!size_less_than || size < *size_less_than);
}

LifecycleRules parse_lifecycle_rules(std::string_view document) {
  const XmlElement root = parse_xml(document, "LifecycleConfiguration");
  root.check_children({}, {"Rule"});
  if (root.children.empty() || root.children.size() > kMaxRuleCount) {
    throw_s3_error(kMalformedXml, "a lifecycle configuration has 1 to {} rules", kMaxRuleCount);
  }
  LifecycleRules rules;
  std::ranges::transform(root.children, std::back_inserter(rules), parse_rule);
  return rules;
}

std::string format_lifecycle_rules(const LifecycleRules& rules) {
  XmlWriter document("LifecycleConfiguration");
  for (const LifecycleRule& rule : rules) {
    document.open_element("Rule");
    if (!rule.id.empty()) document.add_element("ID", rule.id);
    format_filter(rule, document);
    document.add_element("Status", rule.is_enabled ? "Enabled" : "Disabled");
    format_actions(rule.ages, document);
    document.close_element();
  }
  return document.finish_document();
}

const LifecycleRule* find_first_expiry(const LifecycleRules& rules, std::string_view key,
                                       const Tags& tags, uint64_t size) {
  const LifecycleRule* first = nullptr;
  for (const LifecycleRule& rule : rules) {
    if (rule.is_enabled && rule.ages.object_days && rule.matches_object(key, tags, size) &&
        (first == nullptr || rule.ages.object_days < first->ages.object_days)) {
      first = &rule;
    }
  }
  return first;
}

// Neither a prefix nor a tag contains NUL, and no tag contains '<' or '>'.
uint64_t hash_age_scope(const LifecycleRule& rule, ExpiryAction action) {
  std::string scope = to_number(action) + rule.prefix;
  for (const auto& [key, value] : rule.tags)
    scope.append(1, '\0').append(key).append(1, '\0') += value;
  if (rule.size_greater_than) scope.append(1, '\0') += fmt::format(">{}", *rule.size_greater_than);
  if (rule.size_less_than) scope.append(1, '\0') += fmt::format("<{}", *rule.size_less_than);
  return compute_checksum(scope);
}

std::vector<uint64_t> list_age_scopes(const LifecycleRule& rule) {
  std::vector<uint64_t> hashes;
  if (rule.ages.object_days) hashes.push_back(hash_age_scope(rule, ExpiryAction::kObjects));
  if (rule.ages.upload_days) hashes.push_back(hash_age_scope(rule, ExpiryAction::kUploads));
  if (rule.ages.noncurrent_days) {
    hashes.push_back(hash_age_scope(rule, ExpiryAction::kNoncurrentVersions));
  }
  return hashes;
}

}  // namespace picket::gateway
