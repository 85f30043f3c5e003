// Binds setting names to the fields of each part's settings struct. A part declares
//
//   struct FooSettings { Duration timeout = 1s; void register_settings(SettingRegistry&); };
//
// and configuration files, `--set` and run-time changes all go through the registry.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "picket/result.h"

namespace picket {

class SettingRegistry {
 public:
  struct Setting {
    std::string description;
    std::string allowed_values;
    std::function<bool(std::string_view)> parse;  // Stores the value if it is allowed.
    std::function<std::string()> format;
    bool is_tunable = true;  // May change while the server runs.
  };

  // Each field must outlive the registry.
  Setting& add(const std::string& name, uint64_t& field, uint64_t minimum, uint64_t maximum,
               std::string description);
  Setting& add(const std::string& name, double& field, double minimum, double maximum,
               std::string description);
  // `name` ends in `_ms`; the value and its limits are in milliseconds.
  Setting& add(const std::string& name, Duration& field, uint64_t minimum_ms, uint64_t maximum_ms,
               std::string description);
  Setting& add(const std::string& name, bool& field, std::string description);
  // An empty `choices` allows any text.
  Setting& add(const std::string& name, std::string& field, const std::vector<std::string>& choices,
               std::string description);
  // For a setting that has one value left. `remedy` is part of the error for any other.
  void add_fixed(const std::string& name, const std::string& value, std::string_view remedy);

  // Adds the settings of `other`. A name that is here already sets both fields from now on.
  void merge(const SettingRegistry& other);

  // A failure names the key and its allowed values.
  Status set(const std::string& name, std::string_view value);
  [[nodiscard]] const std::map<std::string, Setting>& get_settings() const { return settings_; }

 private:
  Setting& insert_setting(const std::string& name, Setting setting);

  std::map<std::string, Setting> settings_;
};

}  // namespace picket
