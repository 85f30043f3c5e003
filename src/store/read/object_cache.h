// Recently used object rows and bodies, within settings.cache_bytes.
//
// It also holds each applied entry, pinned, until the index has it. So a key that is not here has
// no write in flight, and a lookup in the index returns its current row.
//
// Large bodies are evicted first while they take more than half of it, so a stream of them does not
// evict the small ones.
//
// Rows are also listed by the segment of their body. That is only a hint, which lets compaction
// find the live bodies of a recent segment without reading it.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "store/index/index_rows.h"
#include "store/segments/segment_id_map.h"
#include "store/store_settings.h"

namespace picket {

struct ReadRequest {
  GroupId group{};
  bool include_body = false;
  Version known_version;
  Store::Done<ReadResult> done;
  Caching caching = Caching::kOn;
  BodyRange range;
  BodyDelayCallback on_body_delay;
  ReadTicketPointer ticket;      // Set once `on_body_delay` has run.
  BodyLocation failed_location;  // This request could not read the body there.
  std::string history_key;       // Set once the request is known to be for one.
};

using CacheLinkMode = boost::intrusive::link_mode<boost::intrusive::normal_link>;

using LargeBodyHook =
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

struct CacheEntry : boost::intrusive::list_base_hook<CacheLinkMode> {
  enum class State : uint8_t { kLoading, kAbsent, kPresent };

  std::string row_key;
  State state = State::kLoading;
  bool was_used = false;
  bool needs_reload = false;  // The row changed while a lookup was in flight.
  // Unwritten changes of a version that change this row. While it is loading, the index is stale.
  uint32_t pending_change_count = 0;
  uint32_t pin_count = 0;
  disk_format::ObjectRow row;
  Buffer body;  // Empty unless it is cached.
  uint32_t charged_bytes = 0;
  uint32_t range_read_bytes = 0;  // Since the body was last read whole.
  uint32_t range_end_offset = 0;  // Of the last such range.
  LargeBodyHook large_body_hook;  // Linked while a large body is cached.
  std::vector<ReadRequest> waiting_reads;
  boost::intrusive::list_member_hook<CacheLinkMode> segment_hook;
  uint64_t listed_segment = 0;  // 0: the entry is in no segment's list.
  uint32_t listed_bytes = 0;
  bool is_listed_as_uncached = false;
};

class ObjectCache {
 public:
  // Of the rows in one segment's list.
  struct ListTotals {
    uint64_t live_bytes = 0;
    uint64_t uncached_bytes = 0;  // Of the rows whose body is not cached.
    uint64_t uncached_count = 0;
  };

  // `hash_seed` is random, so that users cannot choose keys that collide.
  ObjectCache(const StoreSettings& settings, uint64_t hash_seed)
      : settings_(settings), hash_{hash_seed}, shards_(create_shards(hash_)) {}

  // The result is valid until the next call that changes the cache.
  CacheEntry* find_entry(std::string_view row_key);
  // Creates the entry if there is none. It stays until each pin is released.
  CacheEntry& pin_entry(std::string_view row_key);
  void unpin_entry(CacheEntry& entry);
  // These require a pinned entry. A null `row` means that the key is absent.
  void set_row(CacheEntry& entry, const disk_format::ObjectRow* row);
  // Forgets the row until the index has a change that only the batch can compute.
  void begin_change(CacheEntry& entry);
  void finish_change(CacheEntry& entry);
  void set_body(CacheEntry& entry, const Buffer& body);
  void mark_body_used(CacheEntry& entry);
  // Records that the index now has this location for the body that `row` describes.
  void update_location(std::string_view row_key, const disk_format::ObjectRow& row,
                       BodyLocation location, bool is_unreadable);
  [[nodiscard]] uint64_t get_bytes() const { return bytes_; }

  [[nodiscard]] ListTotals get_list_totals(uint64_t segment) const;
  // Removes the first entry from the segment's list, and returns it or null. It stays in the cache.
  const CacheEntry* take_listed_entry(uint64_t segment);

 private:
  struct KeyHash {
    using is_avalanching = void;
    uint64_t seed = 0;
    size_t operator()(std::string_view key) const;
  };

  // Never iterated, because the order depends on the seed.
  using Shard = boost::unordered_flat_map<std::string_view, std::unique_ptr<CacheEntry>, KeyHash>;

  struct SegmentList {
    boost::intrusive::list<
        CacheEntry,
        boost::intrusive::member_hook<CacheEntry, boost::intrusive::list_member_hook<CacheLinkMode>,
                                      &CacheEntry::segment_hook>>
        entries;
    ListTotals totals;
  };

  static std::vector<Shard> create_shards(KeyHash hash);
  Shard& get_shard(std::string_view row_key);
  void remove_body(CacheEntry& entry);
  void list_entry(CacheEntry& entry);
  void unlist_entry(CacheEntry& entry);
  void update_charge(CacheEntry& entry);
  void erase_entry(CacheEntry& entry);
  void evict_entries(uint64_t extra_bytes);

  const StoreSettings& settings_;
  KeyHash hash_;
  std::vector<Shard> shards_;
  // The unpinned entries. Eviction starts at the front, and moves a used entry to the back.
  boost::intrusive::list<CacheEntry> eviction_queue_;
  SegmentIdMap<SegmentList> segment_lists_;  // None is empty.
  // The least recently used is first.
  boost::intrusive::list<
      CacheEntry,
      boost::intrusive::member_hook<CacheEntry, LargeBodyHook, &CacheEntry::large_body_hook>,
      boost::intrusive::constant_time_size<false>>
      large_bodies_;
  uint64_t large_body_bytes_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace picket
