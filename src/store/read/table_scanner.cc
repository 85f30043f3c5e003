#include "store/read/table_scanner.h"

#include "base/test_hooks.h"
#include "base/thread_scheduling.h"
#include "store/index/bucket_counter.h"
#include "store/read/page_reader.h"

namespace picket {

static_assert(kListingQueue == kLowPriorityQueue);

std::vector<TableId> TableScanner::find_tables(const std::vector<GroupId>& groups) const {
  std::vector<TableId> tables;
  tables.reserve(groups.size());
  for (const GroupId group : groups) tables.push_back(groups_.find_table(group));
  return tables;
}

template <class T, class Query>
void TableScanner::query_tables(std::vector<GroupId> groups, uint32_t queue, Query query,
                                Store::Done<T> done) {
  std::vector<TableId> tables = find_tables(groups);
  writer_.wait_until_written([this, queue, groups = std::move(groups), tables = std::move(tables),
                              query = std::move(query), done = std::move(done)] {
    context_.run_index_job(
        queue, [=] { return query(tables); },
        [=, this](Result<T> result) {
          if (find_tables(groups) == tables) return done(std::move(result));
          // The query may have seen a table whose rows were being removed.
          PICKET_COVER("store_scan_raced_with_install");
          query_tables(groups, queue, query, done);
        });
  });
}

void TableScanner::scan_groups(RowKind kind, ScanRequest request, Store::Done<RecordPage> done) {
  std::vector<GroupId> groups = std::exchange(request.groups, {});
  query_tables(
      std::move(groups), kind == RowKind::kObject ? kListingQueue : kMaintenanceQueue,
      [this, kind, request = std::move(request),
       byte_limit = context_.settings.page_bytes](const std::vector<TableId>& tables) {
        if (request.includes_current)
          return read_version_page(*context_.index->create_verified_snapshot(), tables, request,
                                   byte_limit);
        return read_page(*context_.index, kind, tables, request, byte_limit);
      },
      std::move(done));
}

void TableScanner::sum_bucket_totals(std::vector<GroupId> groups, BucketId bucket,
                                     Store::Done<BucketTotals> done) {
  query_tables(
      std::move(groups), kListingQueue,
      [this, bucket](const std::vector<TableId>& tables) {
        return read_bucket_totals(*context_.index, tables, bucket);
      },
      std::move(done));
}

void TableScanner::find_version_row(GroupId group, std::string history_key,
                                    Store::Done<std::optional<VersionRow>> done) {
  query_tables(
      {group}, Runtime::kUnorderedQueue,
      [this, key = std::move(history_key)](const std::vector<TableId>& tables) {
        return picket::find_version_row(*context_.index->create_snapshot(), tables.front(), key);
      },
      std::move(done));
}

void TableScanner::find_version_position(GroupId group, std::string history_key,
                                         uint32_t max_newer_count,
                                         Store::Done<std::optional<VersionPosition>> done) {
  query_tables(
      {group}, Runtime::kUnorderedQueue,
      [this, key = std::move(history_key), max_newer_count](const std::vector<TableId>& tables) {
        return picket::find_version_position(*context_.index->create_verified_snapshot(),
                                             tables.front(), key, max_newer_count);
      },
      std::move(done));
}

}  // namespace picket
