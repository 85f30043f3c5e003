// Declares commands and their arguments. Only command_line.cc includes CLI11, which is slow to
// compile.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace CLI {
class App;
}

namespace picket {

// A handle of the program or one of its subcommands. A `name` that starts with "--" declares an
// option, and any other a positional argument, which is required unless its type is an optional.
// Each field must outlive the parse.
class Command {
 public:
  explicit Command(CLI::App& app) : app_(&app) {}

  Command add_command(const std::string& name, const std::string& description);
  // Lists the subcommands that are added from now on under `heading` in the help.
  void set_heading(const std::string& heading);

  Command& add(const std::string& name, bool& flag, const std::string& description);
  Command& add(const std::string& name, std::string& field, const std::string& description);
  Command& add(const std::string& name, std::optional<std::string>& field,
               const std::string& description);
  // As an option it may be repeated; as a positional argument it takes one or more values.
  Command& add(const std::string& name, std::vector<std::string>& field,
               const std::string& description);
  Command& add(const std::string& name, uint32_t& field, const std::string& description);
  Command& add(const std::string& name, std::optional<uint32_t>& field,
               const std::string& description);
  Command& add(const std::string& name, std::vector<uint32_t>& field,
               const std::string& description);
  Command& add(const std::string& name, double& field, const std::string& description);
  // Adds text to the end of the help.
  Command& set_footer(const std::string& text);
  // Makes the option that was added last required, or optional.
  Command& require_option(bool is_required = true);

  // `action` runs if this command is chosen without a subcommand. It fails by throwing.
  void set_action(std::function<void()> action);

  [[nodiscard]] CLI::App& get_app() const { return *app_; }

 private:
  CLI::App* app_;
  std::string heading_;
};

// Parses the arguments for the commands of `add_commands`, runs the chosen action, prints its
// failure and returns the exit code.
int run_command_line(int argument_count, char** arguments,
                     const std::function<void(Command&)>& add_commands);

}  // namespace picket
