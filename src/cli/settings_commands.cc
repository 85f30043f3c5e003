// `picket settings`: the configuration keys, and their overrides in a running cluster.
#include "cli/commands.h"
#include "cli/output.h"
#include "server/server_config.h"

namespace picket {
namespace {

struct SettingsArguments {
  std::vector<std::string> assignments;
  std::string key;
  std::optional<std::string> filter;
};

void describe_settings(Session& session, const SettingsArguments& arguments) {
  const ServerConfig defaults;
  Json descriptions = Json::array();
  for (const auto& [name, setting] : defaults.get_registry().get_settings()) {
    if (name.find(arguments.filter.value_or("")) == std::string::npos) continue;
    descriptions.push_back({{"key", name},
                            {"default", setting.format()},
                            {"allowed_values", setting.allowed_values},
                            {"tunable", setting.is_tunable},
                            {"description", setting.description}});
    if (session.is_json()) continue;
    fmt::print("{} = {}\n    {}\n    Allowed: {}.{}\n", name,
               setting.format().empty() ? "\"\"" : setting.format(), setting.description,
               setting.allowed_values, setting.is_tunable ? "" : " Read only at start-up.");
  }
  if (descriptions.empty()) {
    throw_error(StatusCode::kNotFound, "no key contains {:?}", arguments.filter.value_or(""));
  }
  if (session.is_json()) print_json({{"settings", descriptions}});
}

void list_overrides(Session& session) {
  proto::AdminRequest request;
  request.mutable_sync_map();
  session.run_command(request);
  const SettingValues overrides = session.get_threaded_client().copy_map().settings;
  if (session.is_json()) return print_json({{"settings", overrides}});
  fmt::print("{}", format_config_file(overrides));
}

void set_overrides(Session& session, const SettingsArguments& arguments) {
  const SettingValues values = get_or_throw(parse_assignments(arguments.assignments));
  for (const auto& [name, value] : values) {
    throw_if_failed(ServerConfig::validate_override(name, value));
  }
  proto::AdminRequest request;
  for (const auto& [name, value] : values) {
    proto::SettingChange& change = *request.mutable_set_settings()->add_values();
    change.set_name(name);
    change.set_value(value);
  }
  session.run_command(request);
  list_overrides(session);
}

void reset_override(Session& session, const SettingsArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_change_setting()->set_name(arguments.key);
  request.mutable_change_setting()->set_reset(true);
  session.run_command(request);
  list_overrides(session);
}

}  // namespace

void add_settings_commands(Command& program, Session& session) {
  const auto arguments = std::make_shared<SettingsArguments>();
  const auto bind = [&](auto action) { return session.bind_action(action, arguments); };
  Command settings = session.add_command(program, "settings", "Describe or change settings");
  session.add_command(settings, "describe", "Show keys with their defaults and allowed values")
      .add("TEXT", arguments->filter, "Only the keys that contain this text")
      .set_action(bind(describe_settings));
  session.add_command(settings, "list", "Show the cluster's overrides").set_action([&session] {
    list_overrides(session);
  });
  session.add_command(settings, "set", "Override settings of running servers")
      .add("ASSIGNMENT", arguments->assignments, "KEY=VALUE")
      .set_action(bind(set_overrides));
  session.add_command(settings, "reset", "Return a setting to each server's configured value")
      .add("KEY", arguments->key, "The setting")
      .set_action(bind(reset_override));
}

}  // namespace picket
