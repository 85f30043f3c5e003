#include <fmt/format.h>

#include "monitor/admin_commands.h"

namespace picket {
namespace {

constexpr size_t kMaxSettingBytes = 256;
constexpr size_t kMaxAccessKeyCount = 10000;
constexpr size_t kMaxAccessKeyFieldBytes = 256;
constexpr int kMaxPermissionCount = 100;

proto::AdminResult log_and_report(ClusterView& view, const std::string& text) {
  view.get_draft().add_event(text);
  return make_message_result(text);
}

Status validate_monitor_setting(const std::string& name, const std::string& value) {
  MonitorSettings settings;
  SettingRegistry registry;
  settings.register_settings(registry);
  Status status = registry.set(name, value);
  if (status.ok() && !registry.get_settings().at(name).is_tunable) {
    return {StatusCode::kInvalidArgument, fmt::format("{} cannot change at run time", name)};
  }
  return status;
}

Status validate_access_key(const proto::AccessKey& key) {
  if (key.id().empty() || key.secret().empty() ||
      std::max({key.id().size(), key.secret().size(), key.description().size()}) >
          kMaxAccessKeyFieldBytes ||
      key.permissions_size() > kMaxPermissionCount) {
    return {StatusCode::kInvalidArgument,
            fmt::format("an access key needs an id and a secret; these and its description may "
                        "have {} bytes each, and it may have {} permissions",
                        kMaxAccessKeyFieldBytes, kMaxPermissionCount)};
  }
  for (const proto::BucketPermission& permission : key.permissions()) {
    if (permission.bucket() == "*") continue;
    if (Status status = check_bucket_name(permission.bucket()); !status.ok()) return status;
  }
  return {};
}

}  // namespace

CommandResult start_scrub(ClusterView& view) {
  // The id is an epoch, so that comparing it with a boot id shows which came first.
  const uint64_t scrub_id = to_number(view.get_draft().get_next_epoch());
  view.get_draft().edit_globals().scrub_id = scrub_id;
  proto::AdminResult result = log_and_report(view, fmt::format("started scrub {}", scrub_id));
  result.mutable_scrub()->set_scrub_id(scrub_id);
  return result;
}

CommandResult set_recovery_paused(ClusterView& view, bool paused) {
  view.get_draft().edit_globals().recovery_paused = paused;
  return log_and_report(view, paused ? "paused recovery" : "resumed recovery");
}

CommandResult change_setting(ClusterView& view, const proto::SettingChange& change,
                             const SettingValidator& validate) {
  if (std::max(change.name().size(), change.value().size()) > kMaxSettingBytes) {
    return Status(
        StatusCode::kInvalidArgument,
        fmt::format("a setting's name and value may have {} bytes each", kMaxSettingBytes));
  }
  if (change.reset()) {
    if (!view.get_map().settings.contains(change.name())) {
      return Status(StatusCode::kNotFound,
                    fmt::format("setting {:?} has no run-time override", change.name()));
    }
    view.get_draft().edit_globals().settings.erase(change.name());
    return log_and_report(view, fmt::format("reset {}", change.name()));
  }
  const Status status = validate ? validate(change.name(), change.value())
                                 : validate_monitor_setting(change.name(), change.value());
  if (!status.ok()) return status;
  view.get_draft().edit_globals().settings[change.name()] = change.value();
  return log_and_report(view, fmt::format("set {} to {:?}", change.name(), change.value()));
}

CommandResult put_access_key(ClusterView& view, const proto::AccessKey& key) {
  if (Status status = validate_access_key(key); !status.ok()) return status;
  const auto& keys = view.get_draft().get_tables().access_keys;
  if (keys.size() >= kMaxAccessKeyCount && !keys.contains(key.id())) {
    return Status(
        StatusCode::kNoSpace,
        fmt::format("the cluster has {} access keys, which is the limit", kMaxAccessKeyCount));
  }
  view.get_draft().put_access_key(key);
  return log_and_report(view, fmt::format("stored access key {:?}", key.id()));
}

CommandResult revoke_access_key(ClusterView& view, const std::string& id) {
  if (!view.get_draft().get_tables().access_keys.contains(id)) {
    return Status(StatusCode::kNotFound, fmt::format("access key {:?} does not exist",
                                                     id.substr(0, kMaxAccessKeyFieldBytes)));
  }
  proto::AccessKey revoked;
  revoked.set_id(id);
  view.get_draft().put_access_key(revoked);
  return log_and_report(view, fmt::format("revoked access key {:?}", id));
}

}  // namespace picket
