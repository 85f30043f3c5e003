#include "cli/command_line.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <span>

#include "config/config_file.h"
#include "config/small_file.h"
#include "config/status_error.h"

namespace picket {
namespace {

enum ExitCode {
  kExitDone = 0,
  kExitFailed = 1,
  kExitUsage = 2,
  kExitNotFound = 3,
  kExitConditionFailed = 4,
  kExitUnavailable = 5,
};

ExitCode get_exit_code(StatusCode code) {
  switch (code) {
    case StatusCode::kInvalidArgument:
      return kExitUsage;
    case StatusCode::kNotFound:
    case StatusCode::kNoBucket:
      return kExitNotFound;
    case StatusCode::kConditionFailed:
      return kExitConditionFailed;
    case StatusCode::kUnavailable:
    case StatusCode::kOverloaded:
    case StatusCode::kOutcomeUnknown:
      return kExitUnavailable;
    default:
      return kExitFailed;
  }
}

template <class Field>
CLI::Option* add_argument(CLI::App& app, const std::string& name, Field& field,
                          const std::string& description) {
  return app.add_option(name, field, description)->required(!name.starts_with("--"));
}

// CLI11 would read "010" as 8, and so select the wrong group or monitor.
CLI::Validator make_decimal_transform() {
  const auto convert = [](std::string& text) {
    const std::optional<uint32_t> number = parse_unsigned<uint32_t>(text);
    if (!number) return fmt::format("expected an integer from 0 to {}, not {:?}", UINT32_MAX, text);
    text = fmt::to_string(*number);
    return std::string();
  };
  return {convert, ""};
}

// CLI::Range would accept NaN.
std::string check_real_number(const std::string& text) {
  constexpr double kMaximum = 1e9;
  double number = 0;
  const bool is_valid =
      CLI::detail::lexical_cast(text, number) && number >= 0 && number <= kMaximum;
  return is_valid ? "" : fmt::format("expected a number from 0 to {}, not {:?}", kMaximum, text);
}

ExitCode report_failure(const std::exception& error, ExitCode code) {
  std::fflush(stdout);
  // Unlike fmt::print(), this does not throw if standard error is closed or full.
  std::fputs(fmt::format("picket: {}\n", error.what()).c_str(), stderr);
  return code;
}

// CLI11 takes "++" for the end of a subcommand. No real argument contains a NUL.
constexpr std::string_view kEscapedTerminator("++\0", 3);

std::string unescape_argument(const std::string& argument) {
  return argument == kEscapedTerminator ? "++" : argument;
}

void add_unescape_transforms(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) option->transform(unescape_argument);
  for (CLI::App* subcommand : command.get_subcommands({})) add_unescape_transforms(*subcommand);
}

// Describes a parse error of the innermost command. CLI11 would report a misspelled command as a
// missing one.
std::string describe_parse_error(const CLI::App* app, const CLI::Error& error) {
  std::string command = app->get_name();
  while (!app->get_subcommands().empty()) {
    app = app->get_subcommands().front();
    command += " " + app->get_name();
  }
  const std::vector<std::string> unknown = app->remaining();
  const std::string cause =
      unknown.empty() ? error.what()
                      : fmt::format("unknown argument {:?}", unescape_argument(unknown.front()));
  return fmt::format("picket: {}\nRun `{} --help` for the usage.\n", cause, command);
}

// Makes each subcommand's --config and --set start with the values that precede the subcommand.
// `source` is the innermost command so far that has --set.
void inherit_config_options(CLI::App& command, CLI::App& source) {
  for (CLI::App* subcommand : command.get_subcommands({})) {
    subcommand->preparse_callback([subcommand, &source](size_t) {
      for (const char* name : {"--config", "--set"}) {
        CLI::Option* option = subcommand->get_option_no_throw(name);
        if (option == nullptr || source.count(name) == 0) continue;
        if (option->get_expected_max() == 1) option->take_last();
        option->add_result(source.get_option(name)->results());
      }
    });
    inherit_config_options(
        *subcommand, subcommand->get_option_no_throw("--set") != nullptr ? *subcommand : source);
  }
}

// Returns the arguments in reverse, as CLI11 takes them. It would give "--option=" the next
// argument as its value, so that becomes "--option" and an empty argument.
std::vector<std::string> convert_arguments(std::span<char*> arguments) {
  std::vector<std::string> converted;
  bool are_options_over = false;
  for (const std::string_view argument : arguments) {
    are_options_over = are_options_over || argument == "--";
    converted.emplace_back(argument == "++" ? kEscapedTerminator : argument);
    if (!are_options_over && argument.starts_with("--") &&
        argument.find('=') == argument.size() - 1) {
      converted.back().pop_back();
      converted.emplace_back();
    }
  }
  return {converted.rbegin(), converted.rend()};
}

}  // namespace

Command Command::add_command(const std::string& name, const std::string& description) {
  CLI::App* command = app_->add_subcommand(name, description);
  command->group(heading_.empty() ? "Commands" : heading_)->footer("");
  // A command that has no action of its own needs a subcommand.
  command->require_subcommand(1);
  return Command(*command);
}

void Command::set_heading(const std::string& heading) { heading_ = heading; }

Command& Command::add(const std::string& name, bool& flag, const std::string& description) {
  app_->add_flag(name, flag, description);
  return *this;
}

Command& Command::add(const std::string& name, std::string& field, const std::string& description) {
  add_argument(*app_, name, field, description)->capture_default_str();
  return *this;
}

Command& Command::add(const std::string& name, std::optional<std::string>& field,
                      const std::string& description) {
  app_->add_option_function<std::string>(
      name, [&field](const std::string& value) { field = value; }, description);
  return *this;
}

Command& Command::add(const std::string& name, std::vector<std::string>& field,
                      const std::string& description) {
  add_argument(*app_, name, field, description)->allow_extra_args(!name.starts_with("--"));
  return *this;
}

Command& Command::add(const std::string& name, uint32_t& field, const std::string& description) {
  CLI::Option* option = add_argument(*app_, name, field, description);
  option->transform(make_decimal_transform());
  if (field != 0) option->capture_default_str();
  return *this;
}

Command& Command::add(const std::string& name, std::optional<uint32_t>& field,
                      const std::string& description) {
  app_->add_option_function<uint32_t>(
          name, [&field](uint32_t value) { field = value; }, description)
      ->transform(make_decimal_transform());
  return *this;
}

Command& Command::add(const std::string& name, std::vector<uint32_t>& field,
                      const std::string& description) {
  add_argument(*app_, name, field, description)->transform(make_decimal_transform());
  return *this;
}

Command& Command::add(const std::string& name, double& field, const std::string& description) {
  CLI::Option* option = add_argument(*app_, name, field, description);
  option->check(check_real_number);
  if (field != 0) option->capture_default_str();
  return *this;
}

Command& Command::set_footer(const std::string& text) {
  app_->footer(text);
  return *this;
}

Command& Command::require_option(bool is_required) {
  app_->get_options().back()->required(is_required);
  return *this;
}

void Command::set_action(std::function<void()> action) {
  app_->require_subcommand(0, 1);
  app_->callback([app = app_, action = std::move(action)] {
    if (app->get_subcommands().empty()) action();
  });
}

int run_command_line(int argument_count, char** arguments,
                     const std::function<void(Command&)>& add_commands) {
  CLI::App app("Picket: a replicated object store.", "picket");
  app.set_version_flag("--version", "picket " PICKET_VERSION);
  app.require_subcommand(1);
  app.failure_message(describe_parse_error);
  app.footer(
      "Exit codes: 0 done, 2 usage, 3 not found, 4 condition failed, 5 unavailable or outcome\n"
      "unknown, 1 anything else.");
  Command program(app);
  add_commands(program);
  inherit_config_options(app, app);
  add_unescape_transforms(app);
  try {
    app.parse(convert_arguments(std::span(arguments, argument_count).subspan(1)));
    if (std::fflush(stdout) != 0) throw StatusError(make_file_error("write", "standard output"));
    return kExitDone;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kExitDone : kExitUsage;
  } catch (const StatusError& error) {
    return report_failure(error, get_exit_code(error.get_code()));
  } catch (const std::exception& error) {
    return report_failure(error, kExitFailed);
  }
}

}  // namespace picket
