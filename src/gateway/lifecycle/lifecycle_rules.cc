#include "gateway/lifecycle/lifecycle_rules.h"

#include <algorithm>

#include "base/checksum.h"
#include "config/config_file.h"
#include "gateway/protocol/request.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"
#include "gateway/protocol/xml.h"

namespace picket::gateway {
namespace {

constexpr size_t kMaxRuleCount = 1000;
constexpr size_t kMaxRuleIdBytes = 255;
constexpr uint32_t kMaxDays = 36'500;

uint32_t parse_days(const XmlElement& action, std::string_view name) {
  action.check_children({name});
  const auto days = parse_unsigned<uint32_t>(trim_whitespace(action.get_text(name)));
  if (!days || *days < 1 || *days > kMaxDays) {
    throw_s3_error(kInvalidArgument, "{} must be a whole number from 1 to {}", name, kMaxDays);
  }
  return *days;
}

LifecycleRule parse_rule(const XmlElement& element) {
  element.check_children(
      {"ID", "Status", "Prefix", "Filter", "Expiration", "AbortIncompleteMultipartUpload"});
  const std::string_view status = element.get_text("Status");
  LifecycleRule rule{.id = std::string(element.find_text("ID").value_or("")),
                     .is_enabled = status == "Enabled"};
  size_t filter_count = 0;
  for (const XmlElement& child : element.children) {
    if (child.name == "Expiration") rule.ages.object_days = parse_days(child, "Days");
    if (child.name == "AbortIncompleteMultipartUpload") {
      rule.ages.upload_days = parse_days(child, "DaysAfterInitiation");
    }
    if (child.name != "Filter" && child.name != "Prefix") continue;
    ++filter_count;
    rule.has_filter = child.name == "Filter";
    if (rule.has_filter) child.check_children({"Prefix"});
    rule.prefix = (rule.has_filter ? child : element).find_text("Prefix").value_or("");
  }
  if (filter_count != 1 || rule.ages == ExpiryAges() ||
      (!rule.is_enabled && status != "Disabled")) {
    throw_s3_error(kMalformedXml,
                   "each Rule needs a Filter or a Prefix, the Status Enabled or Disabled, and an "
                   "Expiration or an AbortIncompleteMultipartUpload");
  }
  if (rule.id.size() > kMaxRuleIdBytes || !is_xml_text(rule.id) || !is_xml_text(rule.prefix)) {
    throw_s3_error(kInvalidArgument,
                   "ID may have {} bytes, and neither it nor Prefix a control character",
                   kMaxRuleIdBytes);
  }
  check_key_length(rule.prefix);
  return rule;
}

}  // namespace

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
    if (rule.has_filter) document.open_element("Filter");
    document.add_element("Prefix", rule.prefix);
    if (rule.has_filter) document.close_element();
    document.add_element("Status", rule.is_enabled ? "Enabled" : "Disabled");
    if (const auto days = rule.ages.object_days) {
      document.open_element("Expiration").add_number("Days", *days).close_element();
    }
    if (const auto days = rule.ages.upload_days) {
      document.open_element("AbortIncompleteMultipartUpload")
          .add_number("DaysAfterInitiation", *days)
          .close_element();
    }
    document.close_element();
  }
  return document.finish_document();
}

uint64_t hash_age_scope(const LifecycleRule& rule, ExpiryAction action) {
  return compute_checksum(to_number(action) + rule.prefix);
}

std::vector<uint64_t> list_age_scopes(const LifecycleRule& rule) {
  std::vector<uint64_t> hashes;
  if (rule.ages.object_days) hashes.push_back(hash_age_scope(rule, ExpiryAction::kObjects));
  if (rule.ages.upload_days) hashes.push_back(hash_age_scope(rule, ExpiryAction::kUploads));
  return hashes;
}

}  // namespace picket::gateway
