// The `picket` program.
#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>

#include "bench/commands.h"
#include "cli/commands.h"
#include "net/event_loop.h"
#include "server/logging.h"

namespace {

// A file or socket that took the number of a closed standard descriptor would receive the output
// and the log. /dev/null is opened for the other direction, so that using it still fails.
bool reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    const int flags = descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY;
    if (fcntl(descriptor, F_GETFD) < 0 && open("/dev/null", flags) != descriptor) return false;
  }
  return true;
}

}  // namespace

int main(int argument_count, char** arguments) {
  using namespace picket;
  if (!reserve_standard_descriptors()) return EXIT_FAILURE;
  raise_descriptor_limit();
  configure_command_logging();
  Session session;
  int bench_exit_code = 0;
  const int exit_code = run_command_line(argument_count, arguments, [&](Command& program) {
    session.add_config_options(program);
    program.set_heading("Objects");
    add_object_commands(program, session);
    program.set_heading("Operation");
    add_status_commands(program, session);
    add_maintenance_commands(program, session);
    add_settings_commands(program, session);
    add_access_key_commands(program, session);
    add_destination_commands(program, session);
    add_feed_commands(program, session);
    add_replication_commands(program, session);
    program.set_heading("Servers");
    add_server_commands(program, session);
    add_local_commands(program);
    add_deploy_command(program);
    bench::register_commands(program.get_app(), bench_exit_code);
  });
  return exit_code != 0 ? exit_code : bench_exit_code;
}
