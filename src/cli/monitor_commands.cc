// The commands that change the set of monitors, and that save and rebuild their state.
#include <filesystem>
#include <random>
#include <thread>

#include "cli/commands.h"
#include "cli/output.h"
#include "config/connection_config.h"
#include "config/small_file.h"
#include "disk/file_disk.h"
#include "monitor/recovery/backup_file.h"
#include "monitor_client/command_kind.h"
#include "net/event_loop.h"

namespace picket {
namespace {

// Such a backup fits in the frame of the rebuild command.
constexpr size_t kMaxInlineBackupBytes = size_t{15} << 20;
constexpr int kMaxTransferAttempts = 5;
constexpr std::chrono::milliseconds kRetryInterval{500};
constexpr std::chrono::seconds kForcedRebuildTimeout{30};

constexpr double kChangeTimeoutSeconds = 30;

struct MonitorArguments {
  uint32_t id = 0;
  std::vector<uint32_t> lost_ids;
  std::string address;
  std::string backup_path;
  std::string bucket_name;
  bool force = false;
  double contact_timeout_s = 30;
};

void change_monitor(Session& session, const MonitorArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_change_monitor()->set_id(arguments.id);
  request.mutable_change_monitor()->set_address(arguments.address);
  // A change is refused while another is under way, or while an added monitor catches up.
  session.print_result(session.wait_until(request, kChangeTimeoutSeconds, "the monitors can change",
                                          [](const proto::AdminResult&) { return true; }));
}

void add_monitor(Session& session, const MonitorArguments& arguments) {
  if (!is_valid_address(arguments.address)) {
    throw_error(StatusCode::kInvalidArgument, "ADDRESS must be \"host:port\", not {:?}",
                arguments.address);
  }
  change_monitor(session, arguments);
}

// A new leader does not recognize the retry of a removal that its predecessor has replicated.
void remove_monitor(Session& session, const MonitorArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_get_status();
  const proto::AdminResult result =
      session.wait_until(request, kChangeTimeoutSeconds, "the monitors can change",
                         [](const proto::AdminResult&) { return true; });
  const bool was_member =
      std::ranges::count(result.status().monitors(), arguments.id, &proto::MonitorStatus::id) != 0;
  try {
    change_monitor(session, arguments);
  } catch (const StatusError& error) {
    if (!was_member || error.get_code() != StatusCode::kNotFound) throw;
    proto::AdminResult removal;
    removal.set_message(fmt::format("removed monitor {}", arguments.id));
    session.print_result(removal);
  }
}

void declare_monitors_lost(Session& session, const MonitorArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_declare_monitors_lost()->mutable_ids()->Add(arguments.lost_ids.begin(),
                                                              arguments.lost_ids.end());
  session.run_and_report(request);
}

// Calls transfer(transfer_id), and starts over if the leader that held the pages has changed.
void run_transfer(const std::function<void(uint64_t)>& transfer) {
  std::random_device random;
  for (int attempt = 1;; ++attempt) {
    try {
      return transfer(std::uniform_int_distribution<uint64_t>(1)(random));
    } catch (const StatusError& error) {
      if (error.get_code() != StatusCode::kNotFound) throw;
      if (attempt == kMaxTransferAttempts)
        throw_error(StatusCode::kUnavailable, "{}", error.what());
    }
  }
}

void upload_backup(Session& session, uint64_t transfer_id, const std::string& backup) {
  proto::AdminRequest request;
  proto::BackupPage& page = *request.mutable_upload_backup();
  page.set_transfer_id(transfer_id);
  for (size_t offset = 0; offset < backup.size(); offset += kBackupPageBytes) {
    page.set_offset(offset);
    page.set_data(backup.substr(offset, kBackupPageBytes));
    session.run_command(request);
  }
}

void save_backup(Session& session, const MonitorArguments& arguments) {
  if (arguments.backup_path == "-") {
    throw_error(StatusCode::kInvalidArgument, "a backup holds secrets, so FILE cannot be -");
  }
  // The backup is renamed over FILE. Any other error about the path is reported by that write.
  std::error_code error;
  const auto file_status = std::filesystem::symlink_status(arguments.backup_path, error);
  if (exists(file_status) && !is_regular_file(file_status)) {
    throw_error(StatusCode::kInvalidArgument,
                "FILE {:?} is a link, a directory or a special file; name a regular file",
                arguments.backup_path);
  }
  std::string backup;
  run_transfer([&](uint64_t transfer_id) {
    backup = get_or_throw(download_backup(
        transfer_id, [&](const proto::AdminRequest& page) { return session.run_command(page); }));
  });
  throw_if_failed(write_small_file(arguments.backup_path, backup, kSecretFileMode));
  if (session.is_json()) print_json({{"file", arguments.backup_path}, {"size", backup.size()}});
}

void request_rebuild(Session& session, const MonitorArguments& arguments,
                     proto::AdminRequest& request) {
  // The new monitors refuse the command until the nodes have found them. A forced rebuild waits
  // too, so that it omits only nodes that are really gone.
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::duration<double>(arguments.contact_timeout_s);
  while (true) {
    const bool is_deadline_past = std::chrono::steady_clock::now() >= deadline;
    request.mutable_rebuild()->set_force(arguments.force && is_deadline_past);
    try {
      return session.run_and_report(request);
    } catch (const StatusError& error) {
      // A new leader refuses a forced attempt until it has heard the nodes itself.
      const bool is_force_deferred =
          request.rebuild().force() && error.get_code() == StatusCode::kUnavailable &&
          std::chrono::steady_clock::now() < deadline + kForcedRebuildTimeout;
      const bool awaits_nodes =
          error.get_code() == StatusCode::kConditionFailed && !is_deadline_past;
      if (!is_force_deferred && !awaits_nodes) throw;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

// A monitor that led on an old directory would serve its state, and issue its ids again.
std::string read_backup(const std::string& path, bool force) {
  if (std::error_code error; !std::filesystem::is_directory(path, error)) {
    return get_or_throw(read_small_file(path, kMaxBackupBytes));
  }
  const auto loop = get_or_throw(EventLoop::create({}));
  const DiskSettings settings;
  DirectoryBackup backup =
      get_or_throw(make_backup(*get_or_throw(FileDisk::open(*loop, path, settings)), force));
  if (!backup.warning.empty()) fmt::print(stderr, "warning: {}\n", backup.warning);
  return std::move(backup.bytes);
}

void rebuild_monitors(Session& session, const MonitorArguments& arguments) {
  std::string backup;
  if (!arguments.backup_path.empty()) {
    backup = read_backup(arguments.backup_path, arguments.force);
    if (backup.empty()) {
      throw_error(StatusCode::kInvalidArgument, "--backup {:?} is empty", arguments.backup_path);
    }
  }
  run_transfer([&](uint64_t transfer_id) {
    proto::AdminRequest request;
    if (backup.size() <= kMaxInlineBackupBytes) {
      request.mutable_rebuild()->set_backup(backup);
    } else {
      upload_backup(session, transfer_id, backup);
      request.mutable_rebuild()->set_transfer_id(transfer_id);
    }
    request_rebuild(session, arguments, request);
  });
}

void restore_bucket_name(Session& session, const MonitorArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_restore_bucket_name()->set_name(arguments.bucket_name);
  session.run_and_report(request);
}

}  // namespace

void add_monitor_commands(Command& monitor, Session& session) {
  const auto arguments = std::make_shared<MonitorArguments>();
  const auto bind = [&](auto action) { return session.bind_action(action, arguments); };
  session.add_command(monitor, "add", "Add a running, empty monitor, or change an address")
      .add("ID", arguments->id, "The monitor's id")
      .add("ADDRESS", arguments->address, "Its host:port")
      .set_action(bind(add_monitor));
  session.add_command(monitor, "remove", "Remove a monitor from the quorum")
      .add("ID", arguments->id, "The monitor's id")
      .set_action(bind(remove_monitor));
  session.add_command(monitor, "lost", "Elect a leader without monitors that are gone for good")
      .add("ID", arguments->lost_ids, "The ids that `picket status` names, if any")
      .require_option(false)
      .set_action(bind(declare_monitors_lost));
  session.add_command(monitor, "backup", "Save the monitors' state, which includes the access keys")
      .add("FILE", arguments->backup_path, "The file to write")
      .set_action(bind(save_backup));
  session.add_command(monitor, "rebuild", "Refill newly bootstrapped monitors from the nodes")
      .add("--backup", arguments->backup_path,
           "A file from `picket monitor backup`, or a stopped monitor's data_dir")
      .add("--force", arguments->force, "Proceed without the nodes that do not make contact")
      .add("--timeout", arguments->contact_timeout_s, "Seconds to wait for the nodes' contact")
      .set_action(bind(rebuild_monitors));
  session.add_command(monitor, "restore-bucket", "Name a bucket that a rebuild found on the nodes")
      .add("NAME", arguments->bucket_name, "The name that the bucket had")
      .set_action(bind(restore_bucket_name));
}

}  // namespace picket
