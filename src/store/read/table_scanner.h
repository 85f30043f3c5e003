// Reads the index for listings, bucket totals, versions and missing bodies. Each waits until the
// index has every applied entry, and then reads it in the background.
#pragma once

#include <cstdint>
#include <string>

#include "store/group_table.h"
#include "store/read/version_finder.h"

namespace picket {

class TableScanner {
 public:
  TableScanner(StoreContext& context, IndexWriter& writer, GroupTable& groups)
      : context_(context), writer_(writer), groups_(groups) {}

  // `kind` is kObject or kMissing.
  void scan_groups(RowKind kind, ScanRequest request, Store::Done<RecordPage> done);
  void sum_bucket_totals(std::vector<GroupId> groups, BucketId bucket,
                         Store::Done<BucketTotals> done);
  void find_version_row(GroupId group, std::string history_key,
                        Store::Done<std::optional<VersionRow>> done);
  void find_version_position(GroupId group, std::string history_key, uint32_t max_newer_count,
                             Store::Done<std::optional<VersionPosition>> done);

 private:
  [[nodiscard]] std::vector<TableId> find_tables(const std::vector<GroupId>& groups) const;
  // Passes the result of `query(tables of groups)`, which runs on `queue`, to `done`.
  template <class T, class Query>
  void query_tables(std::vector<GroupId> groups, uint32_t queue, Query query, Store::Done<T> done);

  StoreContext& context_;
  IndexWriter& writer_;
  GroupTable& groups_;
};

}  // namespace picket
