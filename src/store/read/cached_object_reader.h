// Reads one object: from the cache at once, or else with one index lookup and one read of the body.
// Lookups that arrive together share one handoff to a background thread. Only current rows are
// cached, so a read of a noncurrent version waits until the index has every applied entry.
#pragma once

#include <cstddef>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "store/group_table.h"
#include "store/read/table_scanner.h"

namespace picket {

class CachedObjectReader {
 public:
  CachedObjectReader(StoreContext& context, SegmentPool& pool, ObjectCache& cache,
                     IndexWriter& writer, GroupTable& groups, TableScanner& scanner)
      : context_(context),
        pool_(pool),
        cache_(cache),
        writer_(writer),
        groups_(groups),
        scanner_(scanner) {}

  void read_object(std::string_view key, ReadRequest request);
  // Does nothing unless the cache has the row of `record`, with that body or its fragments.
  void cache_body(TableId table, const proto::ObjectRecord& record, const Buffer& body);
  [[nodiscard]] uint64_t get_lookup_count() const { return lookup_count_; }

 private:
  struct BodyRead {
    BodyReference reference;
    TableId table = 0;
    ReadRequest request;
  };

  void read_version(std::string_view history_key, ReadRequest request);
  void schedule_lookups();
  void start_lookups();
  void finish_lookup(CacheEntry& entry, const Status& status,
                     const std::optional<std::string>& value);
  void answer_read(CacheEntry& entry, ReadRequest request);
  void read_body(CacheEntry& entry, proto::ObjectRecord record, ReadRequest request);
  void read_whole_body(const std::shared_ptr<BodyRead>& read);

  StoreContext& context_;
  SegmentPool& pool_;
  ObjectCache& cache_;
  IndexWriter& writer_;
  GroupTable& groups_;
  TableScanner& scanner_;
  std::string row_key_;                     // Reused, to save an allocation for each read.
  std::deque<CacheEntry*> queued_entries_;  // Pinned.
  size_t running_job_count_ = 0;
  uint64_t lookup_count_ = 0;
  bool is_scheduled_ = false;
};

}  // namespace picket
