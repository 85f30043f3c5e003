#include "gateway/auth/form_policy.h"

#include <algorithm>
#include <set>

#include "config/config_file.h"
#include "gateway/protocol/json.h"

namespace picket::gateway {
namespace {

bool needs_condition(std::string_view name) {
  return name != "policy" && name != "signature" && name != "x-amz-signature" &&
         name != "awsaccesskeyid" && !name.starts_with("x-ignore-");
}

uint64_t get_size(const Json& value) {
  if (value.is_number_unsigned()) return value.get<uint64_t>();
  const auto size = parse_unsigned<uint64_t>(value.get<std::string>());
  if (!size) throw_s3_error(kInvalidPolicy, "content-length-range needs two whole numbers");
  return *size;
}

class PolicyChecker {
 public:
  PolicyChecker(std::string_view bucket, const FieldList& fields)
      : bucket_(bucket), fields_(fields) {}

  void check_condition(const Json& condition) {
    if (condition.is_object()) {
      for (const auto& item : condition.items()) {
        check_field("eq", to_lower_case(item.key()), item.value().get<std::string>());
      }
      return;
    }
    if (condition.size() != 3) {
      throw_s3_error(kInvalidPolicy, "a condition must be an object or a list of 3 items");
    }
    const std::string operation = to_lower_case(condition.at(0).get<std::string>());
    if (operation == "content-length-range") {
      limits_.minimum = std::max(limits_.minimum, get_size(condition.at(1)));
      limits_.maximum = std::min(limits_.maximum, get_size(condition.at(2)));
      return;
    }
    const std::string variable = to_lower_case(condition.at(1).get<std::string>());
    if ((operation != "eq" && operation != "starts-with") || !variable.starts_with('$')) {
      throw_s3_error(kInvalidPolicy, "the condition {:?} on {:?} is not supported", operation,
                     variable);
    }
    check_field(operation, variable.substr(1), condition.at(2).get<std::string>());
  }

  [[nodiscard]] SizeLimits check_coverage() const {
    const auto require_condition = [&](const std::string& name) {
      if (covered_names_.contains(name)) return;
      throw_s3_error(kAccessDenied, "the policy has no condition for the field {:?}", name);
    };
    require_condition("bucket");
    for (const Field& field : fields_) {
      if (needs_condition(field.name)) require_condition(field.name);
    }
    return limits_;
  }

 private:
  void check_field(std::string_view operation, const std::string& name, std::string_view operand) {
    const std::string_view value = name == "bucket" ? bucket_ : fields_.get_value(name);
    bool holds = operation == "eq" ? value == operand : value.starts_with(operand);
    // A browser uses the last type of a list, so each must have the prefix.
    if (holds && operation == "starts-with" && name == "content-type") {
      holds = std::ranges::all_of(split_items(value, ','),
                                  [&](std::string_view type) { return type.starts_with(operand); });
    }
    if (!holds) {
      throw_s3_error(kAccessDenied, "the policy's condition {} {:?} does not hold for {:?}",
                     operation, operand, name);
    }
    covered_names_.insert(name);
  }

  std::string_view bucket_;
  const FieldList& fields_;
  SizeLimits limits_;
  std::set<std::string> covered_names_;
};

}  // namespace

SizeLimits check_form_policy(std::string_view policy, std::string_view bucket,
                             const FieldList& fields, WallSeconds now) {
  try {
    const Json document = parse_json(policy, kInvalidPolicy);
    check_names(document, "expiration conditions", kInvalidPolicy);
    const std::optional<WallSeconds> expiry =
        parse_iso_time(document.at("expiration").get<std::string>());
    if (!expiry) throw_s3_error(kInvalidPolicy, "expiration must be like 2030-01-31T12:00:00Z");
    if (now > *expiry) throw_s3_error(kAccessDenied, "the policy has expired");
    PolicyChecker checker(bucket, fields);
    for (const Json& condition : document.at("conditions").get_ref<const Json::array_t&>()) {
      checker.check_condition(condition);
    }
    return checker.check_coverage();
  } catch (const Json::exception& error) {
    throw_s3_error(kInvalidPolicy, "the policy is malformed: {:?}", std::string_view(error.what()));
  }
}

}  // namespace picket::gateway
