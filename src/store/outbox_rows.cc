#include "store/outbox_rows.h"

#include <algorithm>

namespace picket {
namespace {

OutboxKey get_gap_key(const proto::GapRow& gap) {
  return {SubscriptionId{gap.subscription()}, {}, gap.placement_hash()};
}

void add_trims(const proto::FeedTrim& trim, std::vector<OutboxWrite>& writes) {
  const int count =
      std::min({trim.epochs_size(), trim.sequences_size(), trim.placement_hashes_size()});
  for (int index = 0; index < count; ++index) {
    const Version version{Epoch{trim.epochs(index)}, trim.sequences(index)};
    writes.push_back(
        {{SubscriptionId{trim.subscription()}, version, trim.placement_hashes(index)}, version});
  }
}

}  // namespace

std::vector<OutboxWrite> list_outbox_writes(const proto::LogEntry& entry) {
  const proto::FeedChange& feed = entry.feed();
  std::vector<OutboxWrite> writes;
  for (const proto::FeedTrim& trim : feed.trims()) add_trims(trim, writes);
  for (const proto::GapRow& gap : feed.gap_trims()) {
    writes.push_back({get_gap_key(gap), get_version(gap)});
  }
  const Version version = get_version(entry.object());
  for (const proto::GapRow& gap : feed.gaps()) {
    writes.push_back({get_gap_key(gap), version, std::string()});
  }
  const std::string& key = feed.storage_key().empty() ? entry.object().key() : feed.storage_key();
  if (feed.subscriptions().empty() || !is_valid_storage_key(key)) return writes;
  proto::FeedEvent key_field;
  key_field.set_key(std::string(get_user_key(key)));
  // Parsing concatenated messages merges them.
  const std::string event = feed.event() + key_field.SerializeAsString();
  const uint64_t placement_hash = get_placement_hash(key);
  for (const uint64_t subscription : feed.subscriptions()) {
    writes.push_back({{SubscriptionId{subscription}, version, placement_hash}, version, event});
  }
  return writes;
}

}  // namespace picket
