// The subcommands of `picket` that generate load and check its results.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace picket::bench {

// Adds `bench`, `bench-merge` and `check-history` to `app`. Each runs inside `app.parse()`, prints
// its own errors, and stores its exit code in `exit_code`, which must outlive the parsing.
void register_commands(CLI::App& app, int& exit_code);

}  // namespace picket::bench
