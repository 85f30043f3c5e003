// Configuration files: flat TOML keys, bound to fields through a SettingRegistry.
//
// An array of strings reaches the registry as one comma-separated value. The value of a key that
// ends in `_file` or `_dir` is a path; a relative one is relative to the configuration file.
#pragma once

#include <charconv>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/settings.h"
#include "picket/result.h"

namespace picket {

using SettingValues = std::map<std::string, std::string>;

// Sets the keys of the file at `path`, then `overrides`. A failure names the file, the line, the
// key and its allowed values. An unknown key is a failure.
Status load_config_file(const std::string& path, const SettingValues& overrides,
                        SettingRegistry& registry);

// Sets each of `values`. A failure for an unknown key suggests the most similar known one.
Status apply_settings(const SettingValues& values, SettingRegistry& registry);

// Parses the KEY=VALUE arguments of `--set`. The last value of a key wins.
Result<SettingValues> parse_assignments(const std::vector<std::string>& assignments);

// Splits a comma-separated value and trims its items. Empty items keep their index.
std::vector<std::string> split_list(std::string_view value);

// Accepts only decimal digits whose value fits in `Number`.
template <std::unsigned_integral Number>
std::optional<Number> parse_unsigned(std::string_view text) {
  Number value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

// Returns the text of a configuration file from which load_config_file() reads `values`.
std::string format_config_file(const SettingValues& values);

}  // namespace picket
