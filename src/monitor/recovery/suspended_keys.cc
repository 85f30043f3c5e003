#include "monitor/recovery/suspended_keys.h"

#include <fmt/format.h>

#include <set>

namespace picket {
namespace {

constexpr size_t kMaxQuotedIdBytes = 256;

std::string describe_suspension(size_t key_count) {
  return fmt::format(
      "{} access keys from a backup are suspended: check `picket access-key list`, run `picket "
      "access-key confirm ID...` for those that are still valid, and revoke the others",
      key_count);
}

}  // namespace

std::string suspend_access_keys(MonitorTables& tables) {
  for (auto& [id, key] : tables.access_keys) key.set_is_suspended(true);
  return tables.access_keys.empty() ? "" : "; " + describe_suspension(tables.access_keys.size());
}

CommandResult confirm_access_keys(ClusterView& view, const proto::AccessKeyIds& selection) {
  if (selection.ids().empty()) {
    return Status(StatusCode::kInvalidArgument,
                  "name each key that is still valid: `picket access-key confirm ID...`");
  }
  Draft& draft = view.get_draft();
  std::vector<proto::AccessKey> keys;
  for (const std::string& id : std::set(selection.ids().begin(), selection.ids().end())) {
    const auto found = draft.get_tables().access_keys.find(id);
    if (found == draft.get_tables().access_keys.end()) {
      return Status(StatusCode::kNotFound,
                    fmt::format("access key {:?} does not exist", id.substr(0, kMaxQuotedIdBytes)));
    }
    if (found->second.is_suspended()) keys.emplace_back(found->second).clear_is_suspended();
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
