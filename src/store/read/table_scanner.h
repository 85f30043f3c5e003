// Reads the index for listings, bucket totals, missing bodies, and the verification of bodies. Each
// waits until the index has every applied entry, and then reads it in the background.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "store/group_table.h"

namespace picket {

class TableScanner {
 public:
  TableScanner(StoreContext& context, SegmentPool& pool, IndexWriter& writer, GroupTable& groups)
      : context_(context), pool_(pool), writer_(writer), groups_(groups) {}

  // `kind` is kObject or kMissing.
  void scan_groups(RowKind kind, ScanRequest request, Store::Done<RecordPage> done);
  void sum_bucket_totals(std::vector<GroupId> groups, BucketId bucket,
                         Store::Done<BucketTotals> done);
  void verify_bodies(GroupId group, std::string start_after, uint64_t byte_limit,
                     Store::Done<VerifyProgress> done);

 private:
  struct Verification;

  [[nodiscard]] std::vector<TableId> find_tables(const std::vector<GroupId>& groups) const;
  // Passes the result of `query(tables of groups)`, which runs on `queue`, to `done`.
  template <class T, class Query>
  void query_tables(std::vector<GroupId> groups, uint32_t queue, Query query, Store::Done<T> done);
  void continue_verification(const std::shared_ptr<Verification>& verification);

  StoreContext& context_;
  SegmentPool& pool_;
  IndexWriter& writer_;
  GroupTable& groups_;
};

}  // namespace picket
