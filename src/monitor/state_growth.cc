#include "monitor/state_growth.h"

#include <fmt/format.h>

#include <ranges>

#include "map/map_codec.h"

namespace picket {
namespace {

// An upper bound for encode_state() without the events and replies. It copies no table.
uint64_t estimate_state_bytes(const Draft& draft) {
  constexpr uint64_t kEntryOverheadBytes = 6;
  const MonitorTables& tables = draft.get_tables();
  uint64_t byte_count = encode_map_snapshot(draft.get_map()).size() +
                        kEntryOverheadBytes * tables.preferred_primaries.size();
  const auto add_entries = [&](const auto& entries) {
    for (const auto& entry : entries) byte_count += entry.ByteSizeLong() + kEntryOverheadBytes;
  };
  add_entries(tables.nodes);
  add_entries(std::views::values(tables.access_keys));
  add_entries(std::views::values(tables.destinations));
  add_entries(std::views::values(tables.documents));
  return byte_count;
}

}  // namespace

Status check_state_growth(const Draft& draft, const ReplicatedLog& log,
                          const proto::AdminRequest& request) {
  if (!request.has_create_bucket() && !request.has_put_access_key() &&
      !request.has_put_destination() && request.change_subscriptions().puts().empty() &&
      request.change_document().document().text().empty()) {
    return {};
  }
  for (const MonitorAddress& monitor : log.get_monitors()) {
    const MonitorCondition condition = log.get_condition(monitor.id);
    if (condition.is_reachable && condition.max_state_bytes &&
        estimate_state_bytes(draft) + request.ByteSizeLong() + kHistoryBytes >
            *condition.max_state_bytes) {
      return {StatusCode::kNoSpace,
              fmt::format(
                  "the disk of monitor {} is full, and takes no further bucket, key or document",
                  monitor.id)};
    }
  }
  return {};
}

}  // namespace picket
