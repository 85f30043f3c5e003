// The steps of load_config_file(), for files that also have tables.
#pragma once

#include <toml++/toml.h>

#include <string>

#include "base/settings.h"
#include "config/config_file.h"
#include "picket/result.h"

namespace picket {

Result<toml::table> parse_toml_file(const std::string& path);

// Converts a value to the text that a SettingRegistry parses. `path` is the file that holds it.
Result<std::string> convert_to_text(const toml::key& key, const toml::node& node,
                                    const std::string& path);

// Prefixes the message of a failure with the file and the line of `key`.
Status add_location(const Status& status, const toml::key& key, const std::string& path);

}  // namespace picket
