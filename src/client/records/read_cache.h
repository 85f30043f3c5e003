// The revalidating cache.
//
// A cached body is returned only after a linearizable read has confirmed its version, so the cache
// saves the transfer and the disk read, never the round trip.
#pragma once

#include <list>
#include <memory>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "client/records/relayed_reads.h"
#include "client/records/shared_reads.h"

namespace picket {

class ReadCache {
 public:
  explicit ReadCache(Dispatcher& dispatcher);

  // As read_record().
  void read(ReadSpec spec, TimePoint deadline, Callback<Record> done);
  // The same on a relay, whose route depends on the request and not on a hint.
  void read_through(const RelayRoute& route, ReadSpec spec, TimePoint deadline,
                    Callback<Record> done);
  // Reads the whole body from the members, and caches it if `key` has an entry.
  void load_body(std::string key, TimePoint deadline, Callback<Record> done) {
    send_read({.key = std::move(key), .include_body = true, .is_popular = true}, deadline,
              std::move(done));
  }
  // Returns null, or a version of `key` that may be outdated.
  std::shared_ptr<const Record> find_record(std::string_view key);
  // Evicts the keys that were not read since the previous call.
  void evict_unused_entries();
  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_; }

 private:
  struct Entry {
    std::string key;
    std::shared_ptr<const Record> record;  // Null if there is none, or it is too large.
    size_t charged_bytes = 0;
    bool is_used = true;
  };

  Entry* find_entry(std::string_view key);
  // Returns null for a key that is not worth caching yet.
  Entry* admit_entry(const ReadSpec& spec, uint64_t key_hash, bool is_hot);
  std::shared_ptr<const Record> find_cached(const ReadSpec& spec);
  void send_read(ReadSpec spec, TimePoint deadline, Callback<Record> done);
  void store_result(const ReadSpec& spec, const Result<Record>& result);
  void store_record(std::string_view key, const Result<Record>& result);
  void update_charge(Entry& entry);
  void evict_oldest_entry();

  Dispatcher& dispatcher_;
  SharedReads shared_reads_;
  SharedReads fallback_reads_;  // Those that relays have not answered. They never return to them.
  RelayedReads relayed_reads_;
  // Hashes of keys that were read once. A key is admitted on its second read, so that a scan of
  // new objects costs no copies and evicts nothing.
  std::vector<uint32_t> seen_hashes_;
  std::list<Entry> entries_;  // Most recently used first.
  std::unordered_map<std::string_view, std::list<Entry>::iterator> index_;
  size_t used_bytes_ = 0;
};

}  // namespace picket
