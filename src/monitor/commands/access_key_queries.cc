#include "monitor/commands/access_key_queries.h"

#include "monitor/commands/document_commands.h"

namespace picket {
namespace {

// `ids` is a map whose keys are the ids to list.
void add_key_page(const auto& ids, const MonitorTables& tables,
                  const proto::ConfigurationQuery& query, proto::AdminResult& result) {
  size_t byte_count = 0;
  for (auto entry = ids.upper_bound(query.start_after_key_id()); entry != ids.end(); ++entry) {
    if (query.has_start_after_key_id() && byte_count >= kConfigurationPageBytes)
      return result.set_has_more_keys(true);
    const auto key = tables.access_keys.find(entry->first);
    if (key != tables.access_keys.end() &&
        (!key->second.is_suspended() || query.includes_suspended_keys())) {
      byte_count += (*result.add_access_keys() = key->second).ByteSizeLong();
    } else if (result.has_only_changed_keys()) {
      result.add_access_keys()->set_id(entry->first);
      byte_count += entry->first.size();
    }
  }
}

}  // namespace

proto::AdminResult list_access_keys(const Draft& draft, const proto::ConfigurationQuery& query,
                                    uint32_t sender_feature_version) {
  proto::AdminResult result;
  if (query.has_start_after_document()) {
    add_documents(draft, query, sender_feature_version, result);
    return result;
  }
  const KeyChangeLog& log = draft.get_key_changes();
  const Epoch known_epoch{query.known_epoch()};
  if (query.accepts_changed_keys() && known_epoch >= log.base_epoch) {
    std::map<std::string, Epoch> changes;
    for (auto entry = log.entries.rbegin();
         entry != log.entries.rend() && entry->second > known_epoch; ++entry) {
      changes.insert(*entry);
    }
    result.set_has_only_changed_keys(true);
    add_key_page(changes, draft.get_tables(), query, result);
  } else {
    add_key_page(draft.get_tables().access_keys, draft.get_tables(), query, result);
  }
  if (!result.has_more_keys()) add_documents(draft, query, sender_feature_version, result);
  return result;
}

}  // namespace picket
