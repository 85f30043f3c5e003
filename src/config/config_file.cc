#include "config/config_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <filesystem>
#include <numeric>
#include <optional>
#include <sstream>

#include "config/small_file.h"
#include "config/toml_table.h"

namespace picket {
namespace {

constexpr size_t kMaxSuggestionDistance = 3;

size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : left) {
    size_t diagonal = row[0]++;
    for (size_t column = 1; column < row.size(); ++column) {
      const size_t substitution = diagonal + (character == right[column - 1] ? 0 : 1);
      diagonal = row[column];
      row[column] = std::min({substitution, row[column] + 1, row[column - 1] + 1});
    }
  }
  return row.back();
}

Status set_value(SettingRegistry& registry, const std::string& key, std::string_view value) {
  Status status = registry.set(key, value);
  if (status.ok() || registry.get_settings().contains(key)) return status;
  constexpr size_t kMaxListedKeyCount = 16;
  std::vector<std::string_view> names;
  for (const auto& [name, setting] : registry.get_settings()) names.push_back(name);
  std::string hint = names.size() > kMaxListedKeyCount
                         ? "`picket settings describe` lists the keys"
                         : fmt::format("the keys are {}", fmt::join(names, ", "));
  size_t best_distance = kMaxSuggestionDistance + 1;
  for (const std::string_view name : names) {
    const size_t distance = compute_edit_distance(key, name);
    if (distance >= best_distance) continue;
    best_distance = distance;
    hint = fmt::format("did you mean {}?", name);
  }
  return {status.code(), fmt::format("{}; {}", status.message(), hint)};
}

std::optional<std::string> format_node(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return fmt::to_string(integer->get());
  if (const auto* number = node.as_floating_point()) return fmt::to_string(number->get());
  if (const auto* flag = node.as_boolean()) return fmt::to_string(flag->get());
  const auto* array = node.as_array();
  if (array == nullptr) return std::nullopt;
  std::vector<std::string_view> items;
  for (const toml::node& item : *array) {
    if (!item.is_string()) return std::nullopt;
    items.push_back(item.as_string()->get());
  }
  return fmt::to_string(fmt::join(items, ","));
}

// True if TOML reads `text` without quotes as a value that converts back to `text`.
bool is_bare_value(const std::string& text) {
  int64_t integer = 0;
  std::from_chars(text.data(), text.data() + text.size(), integer);
  return text == "true" || text == "false" || text == fmt::to_string(integer);
}

}  // namespace

Result<toml::table> parse_toml_file(const std::string& path) {
  const Result<std::string> content = read_small_file(path);
  if (!content.ok()) return content.status();
  try {
    return toml::parse(*content);
  } catch (const toml::parse_error& error) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("{}:{}: {} (the file must be TOML, saved as UTF-8)", path,
                              error.source().begin.line, error.description()));
  }
}

Result<std::string> convert_to_text(const toml::key& key, const toml::node& node,
                                    const std::string& path) {
  if (std::optional<std::string> text = format_node(node)) return *std::move(text);
  return add_location({StatusCode::kInvalidArgument,
                       fmt::format("{:?} must be a string, a number, a boolean or an array of "
                                   "strings; keys are not grouped in [tables]",
                                   key.str())},
                      key, path);
}

Status add_location(const Status& status, const toml::key& key, const std::string& path) {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{}:{}: {}", path, key.source().begin.line, status.message())};
}

Status load_config_file(const std::string& path, const SettingValues& overrides,
                        SettingRegistry& registry) {
  const Result<toml::table> table = parse_toml_file(path);
  if (!table.ok()) return table.status();
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  for (const auto& [key, node] : *table) {
    Result<std::string> value = convert_to_text(key, node, path);
    if (!value.ok()) return value.status();
    const std::string name(key.str());
    if (!value->empty() && (name.ends_with("_file") || name.ends_with("_dir"))) {
      *value = (directory / *value).lexically_normal();
    }
    const Status status = set_value(registry, name, *value);
    if (!status.ok()) return add_location(status, key, path);
  }
  const Status status = apply_settings(overrides, registry);
  return status.ok() ? status : Status(status.code(), "--set: " + status.message());
}

Status apply_settings(const SettingValues& values, SettingRegistry& registry) {
  for (const auto& [key, value] : values) {
    if (Status status = set_value(registry, key, value); !status.ok()) return status;
  }
  return {};
}

Result<SettingValues> parse_assignments(const std::vector<std::string>& assignments) {
  SettingValues values;
  for (const std::string& assignment : assignments) {
    const size_t separator = assignment.find('=');
    if (separator == 0 || separator == std::string::npos) {
      return Status(StatusCode::kInvalidArgument,
                    fmt::format("expected KEY=VALUE, not {:?}", assignment));
    }
    values[assignment.substr(0, separator)] = assignment.substr(separator + 1);
  }
  return values;
}

std::vector<std::string> split_list(std::string_view value) {
  std::vector<std::string> items;
  for (size_t start = 0; !value.empty() && start <= value.size();) {
    const size_t end = std::min(value.find(',', start), value.size());
    items.push_back(boost::algorithm::trim_copy(std::string(value.substr(start, end - start))));
    start = end + 1;
  }
  return items;
}

std::string format_config_file(const SettingValues& values) {
  std::ostringstream text;
  for (const auto& [key, value] : values) {
    text << key << " = ";
    if (is_bare_value(value)) {
      text << value;
    } else {
      text << toml::toml_formatter(toml::value(value), toml::format_flags::allow_unicode_strings);
    }
    text << '\n';
  }
  return text.str();
}

}  // namespace picket
