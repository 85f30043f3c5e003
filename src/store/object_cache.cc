#include "store/object_cache.h"

#include <xxhash.h>

namespace picket {
namespace {

// The hash table's slot and the allocator's headers.
constexpr uint64_t kEntryOverheadBytes = sizeof(CacheEntry) + 96;
constexpr uint64_t kAllocationOverheadBytes = 56;

}  // namespace

size_t ObjectCache::KeyHash::operator()(std::string_view key) const {
  return XXH3_64bits_withSeed(key.data(), key.size(), seed);
}

CacheEntry* ObjectCache::find_entry(std::string_view row_key) {
  const auto found = entries_.find(row_key);
  return found == entries_.end() ? nullptr : found->second.get();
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
  entries_.emplace(entry.row_key, std::move(owner));
  return entry;
}

void ObjectCache::unpin_entry(CacheEntry& entry) {
  if (--entry.pin_count != 0) return;
  if (entry.state == CacheEntry::State::kLoading || is_reclaim_row(entry.row_key)) {
    return erase_entry(entry);
  }
  eviction_queue_.push_back(entry);
  evict_entries(0);
}

void ObjectCache::set_row(CacheEntry& entry, const disk_format::ObjectRow* row) {
  entry.state = row == nullptr ? CacheEntry::State::kAbsent : CacheEntry::State::kPresent;
  entry.row = row == nullptr ? disk_format::ObjectRow() : *row;
  entry.body = {};
  update_charge(entry);
  list_entry(entry);
}

void ObjectCache::set_body(CacheEntry& entry, const Buffer& body) {
  if (body.size() > settings_.cache_bytes / 32) return;
  evict_entries(body.size());
  if (bytes_ + body.size() > settings_.cache_bytes) return;
  entry.body = body;
  update_charge(entry);
  if (entry.listed_segment != 0) list_entry(entry);
}

void ObjectCache::update_location(std::string_view row_key, const disk_format::ObjectRow& row,
                                  BodyLocation location) {
  CacheEntry* entry = find_entry(row_key);
  if (entry == nullptr) return;
  entry->needs_reload = entry->state == CacheEntry::State::kLoading;
  if (entry->state != CacheEntry::State::kPresent || !is_same_body(entry->row, row)) return;
  set_location(entry->row, location);
  list_entry(*entry);
  if (location.segment == 0) {
    entry->body = {};
    update_charge(*entry);
  }
}

ObjectCache::ListTotals ObjectCache::get_list_totals(uint64_t segment) const {
  const auto found = segment_lists_.find(segment);
  return found == segment_lists_.end() ? ListTotals{} : found->second.totals;
}

const CacheEntry* ObjectCache::take_listed_entry(uint64_t segment) {
  const auto found = segment_lists_.find(segment);
  if (found == segment_lists_.end()) return nullptr;
  CacheEntry& entry = found->second.entries.front();
  unlist_entry(entry);
  return &entry;
}

void ObjectCache::list_entry(CacheEntry& entry) {
  unlist_entry(entry);
  if (entry.row.segment() == 0) return;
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
  const auto found = segment_lists_.find(std::exchange(entry.listed_segment, 0));
  SegmentList& list = found->second;
  list.entries.erase(list.entries.iterator_to(entry));
  list.totals.live_bytes -= entry.listed_bytes;
  if (entry.is_listed_as_uncached) {
    list.totals.uncached_bytes -= entry.listed_bytes;
    --list.totals.uncached_count;
  }
  if (list.entries.empty()) segment_lists_.erase(found);
}

void ObjectCache::update_charge(CacheEntry& entry) {
  uint64_t bytes = kEntryOverheadBytes + entry.row_key.size();
  for (const size_t size : {entry.row.attributes().size(), entry.body.size()}) {
    bytes += size == 0 ? 0 : size + kAllocationOverheadBytes;
  }
  bytes_ += bytes - std::exchange(entry.charged_bytes, bytes);
}

void ObjectCache::erase_entry(CacheEntry& entry) {
  unlist_entry(entry);
  bytes_ -= entry.charged_bytes;
  entries_.erase(entries_.find(entry.row_key));
}

void ObjectCache::evict_entries(uint64_t extra_bytes) {
  // Bounds the time of one call when most entries have been used.
  size_t second_chance_count = 64;
  while (bytes_ + extra_bytes > settings_.cache_bytes && !eviction_queue_.empty()) {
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
