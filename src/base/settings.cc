#include "base/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/check.h"

namespace picket {
namespace {

template <class Number>
bool parse_number(std::string_view text, Number minimum, Number maximum, Number& field) {
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  const bool is_allowed = error == std::errc() && end == text.data() + text.size() &&
                          value >= minimum && value <= maximum;
  if (is_allowed) field = value;
  return is_allowed;
}

}  // namespace

using Setting = SettingRegistry::Setting;

Setting& SettingRegistry::add(const std::string& name, uint64_t& field, uint64_t minimum,
                              uint64_t maximum, std::string description) {
  return insert_setting(
      name, {std::move(description), fmt::format("an integer from {} to {}", minimum, maximum),
             [=, &field](auto text) { return parse_number(text, minimum, maximum, field); },
             [&field] { return fmt::to_string(field); }});
}

Setting& SettingRegistry::add(const std::string& name, double& field, double minimum,
                              double maximum, std::string description) {
  return insert_setting(
      name, {std::move(description), fmt::format("a number from {} to {}", minimum, maximum),
             [=, &field](auto text) { return parse_number(text, minimum, maximum, field); },
             [&field] { return fmt::to_string(field); }});
}

Setting& SettingRegistry::add(const std::string& name, Duration& field, uint64_t minimum_ms,
                              uint64_t maximum_ms, std::string description) {
  const auto parse = [=, &field](std::string_view text) {
    uint64_t value_ms = 0;
    if (!parse_number(text, minimum_ms, maximum_ms, value_ms)) return false;
    field = std::chrono::milliseconds(value_ms);
    return true;
  };
  return insert_setting(
      name,
      {std::move(description), fmt::format("an integer from {} to {}", minimum_ms, maximum_ms),
       parse, [&field] { return fmt::to_string(field / std::chrono::milliseconds(1)); }});
}

Setting& SettingRegistry::add(const std::string& name, bool& field, std::string description) {
  const auto parse = [&field](std::string_view text) {
    if (text != "true" && text != "false") return false;
    field = text == "true";
    return true;
  };
  return insert_setting(name, {std::move(description), "true or false", parse,
                               [&field] { return fmt::to_string(field); }});
}

Setting& SettingRegistry::add(const std::string& name, std::string& field,
                              const std::vector<std::string>& choices, std::string description) {
  const auto parse = [choices, &field](std::string_view text) {
    if (!choices.empty() && std::ranges::find(choices, text) == choices.end()) return false;
    field = text;
    return true;
  };
  return insert_setting(
      name, {std::move(description),
             choices.empty() ? "text" : fmt::format("one of {}", fmt::join(choices, ", ")), parse,
             [&field] { return field; }});
}

void SettingRegistry::add_fixed(const std::string& name, const std::string& value,
                                std::string_view remedy) {
  insert_setting(name, {"Has no effect.", fmt::format("{} ({})", value, remedy),
                        [value](auto text) { return text == value; }, [value] { return value; }});
}

void SettingRegistry::merge(const SettingRegistry& other) {
  for (const auto& [name, setting] : other.settings_) {
    const auto [position, inserted] = settings_.emplace(name, setting);
    if (inserted) continue;
    position->second.parse = [first = position->second.parse, second = setting.parse](auto text) {
      return first(text) && second(text);
    };
  }
}

Status SettingRegistry::set(const std::string& name, std::string_view value) {
  const auto found = settings_.find(name);
  if (found == settings_.end()) {
    return {StatusCode::kInvalidArgument, fmt::format("unknown key {:?}", name)};
  }
  if (!found->second.parse(value)) {
    return {StatusCode::kInvalidArgument,
            fmt::format("{} must be {}, not {:?}", name, found->second.allowed_values, value)};
  }
  return {};
}

Setting& SettingRegistry::insert_setting(const std::string& name, Setting setting) {
  const auto [position, inserted] = settings_.emplace(name, std::move(setting));
  PICKET_CHECK(inserted);
  return position->second;
}

}  // namespace picket
