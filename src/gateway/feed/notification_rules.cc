#include "gateway/feed/notification_rules.h"

#include <algorithm>
#include <regex>
#include <set>

#include "gateway/feed/event_record.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"
#include "gateway/protocol/xml.h"

namespace picket::gateway {
namespace {

constexpr std::string_view kRuleName = "QueueConfiguration";

// Some tools accept only the ARNs of AWS, so the partition, the region and the account are free.
std::string parse_destination(const std::string& arn) {
  constexpr size_t kMaxArnBytes = 256;
  static const std::regex kPattern(R"(arn:[\w-]+:sqs:[\w-]*:[\w-]*:([\w.-]+))");
  std::smatch match;
  if (arn.size() > kMaxArnBytes || !std::regex_match(arn, match, kPattern)) {
    throw_s3_error(kInvalidArgument,
                   "Queue {:?} must be arn:picket:sqs:::NAME, with the name of a destination",
                   arn.substr(0, kMaxArnBytes));
  }
  return match[1];
}

void parse_filter(const XmlElement& filter, Subscription& subscription) {
  filter.check_children({"S3Key"});
  if (filter.children.empty()) return;
  const XmlElement& key_filter = filter.children.front();
  key_filter.check_children({}, {"FilterRule"});
  std::set<std::string> names;
  for (const XmlElement& rule : key_filter.children) {
    rule.check_children({"Name", "Value"});
    const std::string name = to_lower_case(rule.get_text("Name"));
    if ((name != "prefix" && name != "suffix") || !names.insert(name).second) {
      throw_s3_error(kInvalidArgument, "a Filter takes one prefix and one suffix, not {:?} here",
                     rule.get_text("Name"));
    }
    const std::string_view value = rule.get_text("Value");
    if (value.size() > kMaxKeyBytes || !is_xml_text(value)) {
      throw_s3_error(kInvalidArgument, "the {} exceeds {} bytes, or has a control character", name,
                     kMaxKeyBytes);
    }
    (name == "prefix" ? subscription.prefix : subscription.suffix) = value;
  }
}

Subscription parse_rule(const XmlElement& rule) {
  if (rule.name != kRuleName) {
    throw_s3_error(kNotImplemented,
                   "{} is not supported; use a {} whose Queue is arn:picket:sqs:::NAME", rule.name,
                   kRuleName);
  }
  rule.check_children({"Id", "Queue", "Filter"}, {"Event"});
  std::vector<std::string> s3_names{std::string(rule.get_text("Queue"))};
  Subscription subscription{.name = std::string(rule.find_text("Id").value_or("")),
                            .destination = parse_destination(s3_names.front())};
  if (subscription.name.size() > kMaxSubscriptionNameBytes || !is_xml_text(subscription.name)) {
    throw_s3_error(kInvalidArgument, "an Id exceeds {} bytes, or has a control character",
                   kMaxSubscriptionNameBytes);
  }
  for (const XmlElement& child : rule.children) {
    if (child.name == "Filter") parse_filter(child, subscription);
    if (child.name != "Event") continue;
    subscription.event_mask |= parse_event_name(child.get_text());
    if (std::ranges::count(s3_names, child.text) == 0) s3_names.push_back(child.text);
  }
  if (subscription.event_mask == 0) throw_s3_error(kMalformedXml, "a {} needs an Event", kRuleName);
  subscription.s3_names = fmt::to_string(fmt::join(s3_names, " "));
  return subscription;
}

void assign_names(std::vector<Subscription>& rules, std::span<const Subscription> current) {
  std::set<std::string> names;
  for (const Subscription& rule : rules) {
    if (!rule.name.empty() && !names.insert(rule.name).second) {
      throw_s3_error(kInvalidArgument, "two configurations have the Id {:?}", rule.name);
    }
  }
  const auto claim_name = [&](Subscription& rule, const std::string& name) {
    if (rule.name.empty() && names.insert(name).second) rule.name = name;
  };
  const auto get_filter = [](const Subscription& rule) {
    return std::tie(rule.prefix, rule.suffix, rule.event_mask);
  };
  // Unchanged rules choose first.
  for (const bool needs_equal_filter : {true, false}) {
    for (Subscription& rule : rules) {
      for (const Subscription& other : current) {
        if (!other.is_configured_webhook() || other.destination != rule.destination) continue;
        if (!needs_equal_filter || get_filter(other) == get_filter(rule))
          claim_name(rule, other.name);
      }
    }
  }
  for (Subscription& rule : rules) {
    for (int number = 1; rule.name.empty(); ++number) {
      claim_name(rule, fmt::format("{}-{}", rule.destination, number));
    }
  }
}

void add_filter_rule(XmlWriter& document, std::string_view name, std::string_view value) {
  if (value.empty()) return;
  document.open_element("FilterRule")
      .add_element("Name", name)
      .add_element("Value", value)
      .close_element();
}

}  // namespace

std::vector<Subscription> parse_notification_rules(std::string_view text,
                                                   std::span<const Subscription> current) {
  const XmlElement root = parse_xml(text, "NotificationConfiguration");
  std::vector<Subscription> rules;
  rules.reserve(root.children.size());
  for (const XmlElement& rule : root.children) rules.push_back(parse_rule(rule));
  root.check_children({}, {kRuleName});
  if (rules.size() > kMaxBucketSubscriptionCount) {
    throw_s3_error(kInvalidArgument, "a bucket may have {} configurations and replications, not {}",
                   kMaxBucketSubscriptionCount, rules.size());
  }
  assign_names(rules, current);
  return rules;
}

std::string format_notification_rules(std::span<const Subscription> subscriptions) {
  XmlWriter document("NotificationConfiguration");
  for (const Subscription& subscription : subscriptions) {
    if (!subscription.is_configured_webhook()) continue;
    std::string_view s3_names = subscription.s3_names;
    document.open_element(kRuleName)
        .add_element("Id", subscription.name)
        .add_element("Queue", take_until(s3_names, ' '));
    for (const std::string_view name : split_items(s3_names, ' '))
      document.add_element("Event", name);
    if (!subscription.prefix.empty() || !subscription.suffix.empty()) {
      document.open_element("Filter").open_element("S3Key");
      add_filter_rule(document, "prefix", subscription.prefix);
      add_filter_rule(document, "suffix", subscription.suffix);
      document.close_element().close_element();
    }
    document.close_element();
  }
  return document.finish_document();
}

}  // namespace picket::gateway
