// Lists the buckets that have objects, versions or uploads on a node's disk, for a rebuild of the
// monitors (S17). It costs a few index seeks for each bucket and group.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "base/lifetime.h"
#include "base/storage_key.h"
#include "store/store.h"

namespace picket {

class BucketLister {
 public:
  // The logs of `groups` hold the entries that the index lacks.
  BucketLister(Store& store, std::span<const RecoveredGroup> groups);

  // Starts the listing, or continues it after a failed scan.
  void start();
  [[nodiscard]] bool is_finished() const {
    return key_spaces_.empty() && unchecked_buckets_.empty();
  }
  [[nodiscard]] const std::set<BucketId>& get_buckets() const { return buckets_; }
  // Those of them that have had versioning.
  [[nodiscard]] const std::set<BucketId>& get_versioned_buckets() const {
    return versioned_buckets_;
  }

 private:
  void on_totals(const Result<BucketTotals>& totals);
  void on_page(const Result<RecordPage>& page);

  Store& store_;
  // The last is next.
  std::vector<KeySpace> key_spaces_{KeySpace::kUpload, KeySpace::kHistory, KeySpace::kObject};
  ScanRequest request_{.limit = 1};
  std::set<BucketId> buckets_;
  std::set<BucketId> versioned_buckets_;
  std::vector<BucketId> unchecked_buckets_;  // Their totals are read next, from the last.
  bool is_scanning_ = false;
  Lifetime lifetime_;
};

}  // namespace picket
