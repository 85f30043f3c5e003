#include <fmt/format.h>

#include "base/checksum.h"
#include "base/feature_version.h"
#include "monitor/commands/admin_commands.h"
#include "monitor/erasure/erasure_setting.h"

namespace picket {
namespace {

constexpr size_t kMaxSettingBytes = 256;
constexpr size_t kMaxAccessKeyCount = 10000;
constexpr size_t kMaxAccessKeyFieldBytes = 256;
constexpr int kMaxPermissionCount = 100;
constexpr int kMaxGrantCount = 500;
constexpr size_t kMaxAccessKeyBytes = size_t{32} << 10;
// Each thread of a gateway holds all keys.
constexpr size_t kMaxTotalAccessKeyBytes = size_t{24} << 20;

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

Status validate_bucket_pattern(const std::string& bucket) {
  return bucket == "*" ? Status() : check_bucket_name(bucket);
}

Status validate_grants(const proto::AccessKey& key) {
  if (key.grants_size() > kMaxGrantCount || key.ByteSizeLong() > kMaxAccessKeyBytes) {
    return {StatusCode::kInvalidArgument,
            fmt::format("an access key may have {} grants and {} bytes", kMaxGrantCount,
                        kMaxAccessKeyBytes)};
  }
  if (key.expiry_time_s() != 0 && !key.permissions().empty()) {
    return {StatusCode::kInvalidArgument, "an access key with an expiry takes only grants"};
  }
  for (const proto::Grant& grant : key.grants()) {
    if (Status status = validate_bucket_pattern(grant.bucket()); !status.ok()) return status;
    if (grant.right() == proto::RIGHT_CONFIGURE && !grant.prefix().empty()) {
      return {StatusCode::kInvalidArgument,
              fmt::format("the right configure applies to a whole bucket, not to the prefix {:?}",
                          grant.prefix().substr(0, kMaxAccessKeyFieldBytes))};
    }
  }
  return {};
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
    if (Status status = validate_bucket_pattern(permission.bucket()); !status.ok()) return status;
  }
  return validate_grants(key);
}

// Primaries then refuse the writes that a gateway has authorized by an earlier state of the key.
void record_revocation(Draft& draft, const std::string& key_id) {
  if (draft.get_map().feature_version < kRevocationFenceFeatureVersion) return;
  std::vector<uint64_t>& epochs = draft.edit_globals().revocation_epochs;
  epochs.resize(kRevocationSlotCount);
  epochs[compute_checksum(key_id) % kRevocationSlotCount] = to_number(draft.get_next_epoch());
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

CommandResult set_settings(ClusterView& view, const std::map<std::string, std::string>& values,
                           const SettingValidator& validate) {
  for (const auto& [name, value] : values) {
    if (std::max(name.size(), value.size()) > kMaxSettingBytes) {
      return Status(
          StatusCode::kInvalidArgument,
          fmt::format("a setting's name and value may have {} bytes each", kMaxSettingBytes));
    }
    Status status = validate ? validate(name, value) : validate_monitor_setting(name, value);
    if (status.ok() && name == kErasureCodeKey) status = check_erasure_code(view, value);
    if (!status.ok()) return status;
  }
  if (Status status = view.get_settings().validate_change(values); !status.ok()) return status;
  proto::AdminResult result;
  for (const auto& [name, value] : values) {
    view.get_draft().edit_globals().settings[name] = value;
    if (name == kErasureCodeKey) apply_erasure_code(view, value);
    result = log_and_report(view, fmt::format("set {} to {:?}", name, value));
  }
  return result;
}

CommandResult change_setting(ClusterView& view, const proto::SettingChange& change,
                             const SettingValidator& validate,
                             const BaseValueFinder& find_base_value) {
  if (!change.reset()) return set_settings(view, {{change.name(), change.value()}}, validate);
  if (!view.get_map().settings.contains(change.name())) {
    return Status(StatusCode::kNotFound, fmt::format("setting {:?} has no run-time override",
                                                     change.name().substr(0, kMaxSettingBytes)));
  }
  if (const auto value = find_base_value ? find_base_value(change.name()) : std::nullopt) {
    Status status = view.get_settings().validate_change({{change.name(), *value}});
    if (!status.ok()) return status;
  }
  view.get_draft().edit_globals().settings.erase(change.name());
  if (change.name() == kErasureCodeKey) apply_erasure_code(view, "off");
  return log_and_report(view, fmt::format("reset {}", change.name()));
}

CommandResult put_access_key(ClusterView& view, const proto::AccessKey& key) {
  if (Status status = validate_access_key(key); !status.ok()) return status;
  const auto& keys = view.get_draft().get_tables().access_keys;
  if (keys.size() >= kMaxAccessKeyCount && !keys.contains(key.id())) {
    return Status(
        StatusCode::kNoSpace,
        fmt::format("the cluster has {} access keys, which is the limit", kMaxAccessKeyCount));
  }
  size_t total_bytes = 0;
  for (const auto& [id, stored_key] : keys) total_bytes += stored_key.ByteSizeLong();
  if (total_bytes + key.ByteSizeLong() > kMaxTotalAccessKeyBytes) {
    return Status(
        StatusCode::kNoSpace,
        fmt::format("the access keys have {} bytes in total and this one {}, and the limit is {}",
                    total_bytes, key.ByteSizeLong(), kMaxTotalAccessKeyBytes));
  }
  if (keys.contains(key.id())) record_revocation(view.get_draft(), key.id());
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
  record_revocation(view.get_draft(), id);
  return log_and_report(view, fmt::format("revoked access key {:?}", id));
}

}  // namespace picket
