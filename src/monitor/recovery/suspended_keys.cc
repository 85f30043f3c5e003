#include "monitor/recovery/suspended_keys.h"

#include <fmt/format.h>

namespace picket {
namespace {

std::string describe_suspension(size_t key_count) {
  return fmt::format(
      "{} access keys from a backup are suspended: revoke those in `picket access-key list` that "
      "were revoked or replaced since, then run `picket access-key confirm`",
      key_count);
}

}  // namespace

std::string suspend_access_keys(MonitorTables& tables) {
  for (auto& [id, key] : tables.access_keys) key.set_is_suspended(true);
  return tables.access_keys.empty() ? "" : "; " + describe_suspension(tables.access_keys.size());
}

CommandResult confirm_access_keys(ClusterView& view) {
  Draft& draft = view.get_draft();
  std::vector<proto::AccessKey> keys;
  for (const auto& [id, key] : draft.get_tables().access_keys) {
    if (key.is_suspended()) keys.emplace_back(key).clear_is_suspended();
  }
  for (const proto::AccessKey& key : keys) draft.put_access_key(key);
  const std::string text = fmt::format("confirmed {} suspended access keys", keys.size());
  if (!keys.empty()) draft.add_event(text);
  return make_message_result(text);
}

void add_suspended_key_problem(const MonitorTables& tables, proto::ClusterStatus& status) {
  const size_t key_count = std::ranges::count_if(
      tables.access_keys, [](const auto& entry) { return entry.second.is_suspended(); });
  if (key_count != 0) status.add_problems(describe_suspension(key_count));
}

}  // namespace picket
