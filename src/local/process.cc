#include "local/process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <iterator>
#include <optional>
#include <sstream>
#include <thread>

#include "config/small_file.h"
#include "config/status_error.h"
#include "server/server_process.h"

namespace picket {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kReadyDescriptor = 3;
constexpr std::chrono::milliseconds kExitPollInterval{2};

struct ProcessState {
  std::string start_id;
  bool has_exited = false;
};

std::optional<ProcessState> read_process_state(pid_t pid) {
  // The fields of proc(5), counted from the one after the command name.
  constexpr size_t kStateField = 0;
  constexpr size_t kThreadCountField = 17;
  constexpr size_t kStartTimeField = 19;
  static const std::string boot_id =
      get_or_throw(read_small_file("/proc/sys/kernel/random/boot_id")).substr(0, 8);

  const Result<std::string> line = read_small_file(fmt::format("/proc/{}/stat", pid));
  if (!line.ok()) return std::nullopt;
  std::istringstream stream(line->substr(line->rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kStartTimeField) return std::nullopt;
  // The main thread is a zombie already while other threads still hold the files.
  return ProcessState{boot_id + "-" + fields[kStartTimeField],
                      fields[kStateField] == "Z" && fields[kThreadCountField] == "1"};
}

std::vector<char*> make_pointer_array(std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (std::string& text : texts) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

bool is_running(const ProcessIdentity& process) {
  if (process.pid <= 1) return false;
  const std::optional<ProcessState> state = read_process_state(process.pid);
  return state && state->start_id == process.start_id && !state->has_exited;
}

void send_signal(const ProcessIdentity& process, int signal_number) {
  if (is_running(process) && kill(process.pid, signal_number) != 0 && errno != ESRCH) {
    throw StatusError(make_file_error("signal", fmt::format("process {}", process.pid)));
  }
}

bool wait_for_exit(const std::vector<ProcessIdentity>& processes, std::chrono::seconds timeout) {
  const auto deadline = Clock::now() + timeout;
  for (const ProcessIdentity& process : processes) {
    while (is_running(process)) {
      if (Clock::now() >= deadline) return false;
      std::this_thread::sleep_for(kExitPollInterval);
    }
  }
  return true;
}

ServerLauncher::ServerLauncher() : executable_(std::filesystem::read_symlink("/proc/self/exe")) {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) throw StatusError(make_file_error("create", "a pipe"));
  read_end_ = ends[0];
  write_end_ = ends[1];
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, &original_signal_mask_);
}

ServerLauncher::~ServerLauncher() {
  pthread_sigmask(SIG_SETMASK, &original_signal_mask_, nullptr);
  close(read_end_);
  if (write_end_ >= 0) close(write_end_);
}

ProcessIdentity ServerLauncher::start_server(const std::vector<std::string>& arguments,
                                             const std::string& log_path) {
  std::vector<std::string> command{executable_};
  command.insert(command.end(), arguments.begin(), arguments.end());
  std::vector<std::string> environment{
      fmt::format("{}={}", kReadyDescriptorVariable, kReadyDescriptor)};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    environment.emplace_back(*variable);
  }

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, write_end_, kReadyDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kReadyDescriptor + 1);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, kPublicFileMode);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);

  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, executable_.c_str(), &actions, &attributes,
                  make_pointer_array(command).data(), make_pointer_array(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    errno = error;
    throw StatusError(make_file_error("start", fmt::format("{} > {}", executable_, log_path)));
  }
  return {pid, read_process_state(pid).value_or(ProcessState()).start_id};
}

std::vector<pid_t> ServerLauncher::wait_for_start(std::chrono::seconds timeout) {
  pthread_sigmask(SIG_SETMASK, &original_signal_mask_, nullptr);
  close(std::exchange(write_end_, -1));
  const auto deadline = Clock::now() + timeout;
  std::vector<pid_t> started_pids;
  while (Clock::now() < deadline) {
    pollfd request{.fd = read_end_, .events = POLLIN};
    if (poll(&request, 1, /*timeout=*/100) <= 0) continue;
    pid_t pid = 0;
    if (read(read_end_, &pid, sizeof(pid)) != sizeof(pid)) break;
    started_pids.push_back(pid);
  }
  return started_pids;
}

}  // namespace picket
