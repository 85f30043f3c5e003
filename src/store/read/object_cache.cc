#include "store/read/object_cache.h"

#include <xxhash.h>

#include "base/test_hooks.h"
#include "base/version_state.h"
#include "store/entry_effects.h"
#include "store/fragments/fragment_rows.h"

namespace picket {
namespace {

// The hash table's slot and the allocator's headers.
constexpr uint64_t kEntryOverheadBytes = sizeof(CacheEntry) + 96;
constexpr uint64_t kAllocationOverheadBytes = 56;
// A hash table rehashes all its entries at once, on the loop, so each one must stay small.
constexpr size_t kShardCount = 256;

}  // namespace

size_t ObjectCache::KeyHash::operator()(std::string_view key) const {
  return XXH3_64bits_withSeed(key.data(), key.size(), seed);
}

std::vector<ObjectCache::Shard> ObjectCache::create_shards(KeyHash hash) {
  std::vector<Shard> shards;
  shards.reserve(kShardCount);
  while (shards.size() < kShardCount) shards.emplace_back(0, hash);
  return shards;
}

// A shard uses the highest and the lowest bits of the hash.
ObjectCache::Shard& ObjectCache::get_shard(std::string_view row_key) {
  return shards_[(hash_(row_key) >> 16) % kShardCount];
}

CacheEntry* ObjectCache::find_entry(std::string_view row_key) {
  const Shard& shard = get_shard(row_key);
  const auto found = shard.find(row_key);
  return found == shard.end() ? nullptr : found->second.get();
}

CacheEntry& ObjectCache::pin_entry(std::string_view row_key) {
  if (CacheEntry* entry = find_entry(row_key)) {
    if (entry->pin_count++ == 0) eviction_queue_.erase(eviction_queue_.iterator_to(*entry));
    return *entry;
  }
  auto owner = std::make_unique<CacheEntry>();
  CacheEntry& entry = *owner;
  entry.row_key = row_key;
  entry.pin_count = 1;
  get_shard(row_key).emplace(entry.row_key, std::move(owner));
  return entry;
}

void ObjectCache::unpin_entry(CacheEntry& entry) {
  if (--entry.pin_count != 0) return;
  const std::string_view key = get_row_suffix(entry.row_key);
  if (entry.state == CacheEntry::State::kLoading || is_derived_key(key) || is_fragment_key(key)) {
    return erase_entry(entry);
  }
  eviction_queue_.push_back(entry);
  evict_entries(0);
}

void ObjectCache::set_row(CacheEntry& entry, const disk_format::ObjectRow* row) {
  entry.state = row == nullptr ? CacheEntry::State::kAbsent : CacheEntry::State::kPresent;
  entry.row = row == nullptr ? disk_format::ObjectRow() : *row;
  remove_body(entry);
  list_entry(entry);
}

void ObjectCache::begin_change(CacheEntry& entry) {
  ++entry.pending_change_count;
  if (PICKET_WEAKENED("cache_ignores_version_change")) return;
  set_row(entry, nullptr);
  entry.state = CacheEntry::State::kLoading;
}

void ObjectCache::finish_change(CacheEntry& entry) {
  --entry.pending_change_count;
  entry.needs_reload = entry.state == CacheEntry::State::kLoading;
}

void ObjectCache::set_body(CacheEntry& entry, const Buffer& body) {
  if (body.size() > settings_.cache_bytes / 32) return;
  evict_entries(body.size());
  if (bytes_ + body.size() > settings_.cache_bytes) return;
  if (!entry.body.empty()) remove_body(entry);
  entry.body = body;
  if (settings_.is_large_body(body.size())) {
    large_bodies_.push_back(entry);
    large_body_bytes_ += body.size();
  }
  update_charge(entry);
  if (entry.listed_segment != 0) list_entry(entry);
}

void ObjectCache::mark_body_used(CacheEntry& entry) {
  if (!entry.large_body_hook.is_linked()) return;
  entry.large_body_hook.unlink();
  large_bodies_.push_back(entry);
}

void ObjectCache::remove_body(CacheEntry& entry) {
  if (entry.large_body_hook.is_linked()) {
    entry.large_body_hook.unlink();
    large_body_bytes_ -= entry.body.size();
  }
  entry.body = {};
  update_charge(entry);
}

void ObjectCache::update_location(std::string_view row_key, const disk_format::ObjectRow& row,
                                  BodyLocation location, bool is_unreadable) {
  CacheEntry* entry = find_entry(row_key);
  if (entry == nullptr) return;
  entry->needs_reload = entry->state == CacheEntry::State::kLoading;
  if (entry->state != CacheEntry::State::kPresent || !is_same_body(entry->row, row)) return;
  set_location(entry->row, location);
  entry->row.set_is_unreadable(is_unreadable);
  list_entry(*entry);
  if (is_body_missing(entry->row)) remove_body(*entry);
}

ObjectCache::ListTotals ObjectCache::get_list_totals(uint64_t segment) const {
  const SegmentList* list = segment_lists_.find_value(segment);
  return list == nullptr ? ListTotals{} : list->totals;
}

const CacheEntry* ObjectCache::take_listed_entry(uint64_t segment) {
  if (segment_lists_.find_value(segment) == nullptr) return nullptr;
  CacheEntry& entry = segment_lists_[segment].entries.front();
  unlist_entry(entry);
  return &entry;
}

void ObjectCache::list_entry(CacheEntry& entry) {
  unlist_entry(entry);
  // A compaction pass whose read fails would take the entry again.
  if (entry.row.segment() == 0 || entry.row.is_unreadable()) return;
  entry.listed_segment = entry.row.segment();
  entry.listed_bytes = static_cast<uint32_t>(get_live_bytes(entry.row_key, entry.row));
  entry.is_listed_as_uncached = entry.body.empty();
  SegmentList& list = segment_lists_[entry.listed_segment];
  list.entries.push_back(entry);
  list.totals.live_bytes += entry.listed_bytes;
  if (entry.is_listed_as_uncached) {
    list.totals.uncached_bytes += entry.listed_bytes;
    ++list.totals.uncached_count;
  }
}

void ObjectCache::unlist_entry(CacheEntry& entry) {
  if (entry.listed_segment == 0) return;
  const uint64_t segment = std::exchange(entry.listed_segment, 0);
  SegmentList& list = segment_lists_[segment];
  list.entries.erase(list.entries.iterator_to(entry));
  list.totals.live_bytes -= entry.listed_bytes;
  if (entry.is_listed_as_uncached) {
    list.totals.uncached_bytes -= entry.listed_bytes;
    --list.totals.uncached_count;
  }
  if (list.entries.empty()) segment_lists_.erase(segment);
}

void ObjectCache::update_charge(CacheEntry& entry) {
  uint64_t bytes = kEntryOverheadBytes + entry.row_key.size();
  if (entry.row.has_version_state()) bytes += sizeof(proto::VersionState);
  if (entry.row.has_coding()) bytes += sizeof(proto::Coding);
  for (const size_t size : {get_metadata_bytes(entry.row), entry.body.size()}) {
    bytes += size == 0 ? 0 : size + kAllocationOverheadBytes;
  }
  bytes_ += bytes - std::exchange(entry.charged_bytes, static_cast<uint32_t>(bytes));
}

void ObjectCache::erase_entry(CacheEntry& entry) {
  unlist_entry(entry);
  remove_body(entry);
  bytes_ -= entry.charged_bytes;
  Shard& shard = get_shard(entry.row_key);
  shard.erase(shard.find(entry.row_key));
}

void ObjectCache::evict_entries(uint64_t extra_bytes) {
  // Bounds the time of one call when most entries have been used.
  size_t second_chance_count = 64;
  const uint64_t extra_large_bytes = settings_.is_large_body(extra_bytes) ? extra_bytes : 0;
  while (bytes_ + extra_bytes > settings_.cache_bytes) {
    if (large_body_bytes_ + extra_large_bytes > settings_.cache_bytes / 2 &&
        !large_bodies_.empty()) {
      CacheEntry& oldest = large_bodies_.front();
      remove_body(oldest);
      if (oldest.listed_segment != 0) list_entry(oldest);
      continue;
    }
    if (eviction_queue_.empty()) return;
    CacheEntry& entry = eviction_queue_.front();
    eviction_queue_.pop_front();
    if (std::exchange(entry.was_used, false) && second_chance_count != 0) {
      --second_chance_count;
      eviction_queue_.push_back(entry);
    } else {
      erase_entry(entry);
    }
  }
}

}  // namespace picket
