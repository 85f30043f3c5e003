#include "node/bucket_lister.h"

#include <algorithm>
#include <utility>

#include "base/versioning_record.h"

namespace picket {

BucketLister::BucketLister(Store& store, std::span<const RecoveredGroup> groups) : store_(store) {
  for (const RecoveredGroup& group : groups) {
    request_.groups.push_back(group.group);
    for (const RecoveredEntry& item : group.log) {
      const std::string& key = item.entry.object().key();
      if (const auto bucket = parse_versioning_record_key(key)) versioned_buckets_.insert(*bucket);
      const bool is_versioned =
          item.entry.object().version_state().is_versioned() || item.entry.replaces_null_version();
      if ((item.entry.type() == proto::ENTRY_PUT || is_versioned) && is_valid_storage_key(key) &&
          std::ranges::count(key_spaces_, get_key_space(key)) != 0) {
        buckets_.insert(get_bucket_id(key));
        if (is_versioned) versioned_buckets_.insert(get_bucket_id(key));
      }
    }
  }
  // Of this key space, only the versioning records are listed.
  key_spaces_.push_back(KeySpace::kPart);
  if (groups.empty()) key_spaces_.clear();
}

void BucketLister::start() {
  if (is_finished() || std::exchange(is_scanning_, true)) return;
  if (!unchecked_buckets_.empty()) {
    return store_.read_bucket_totals(
        request_.groups, unchecked_buckets_.back(),
        lifetime_.guard_callback(
            [this](const Result<BucketTotals>& totals) { on_totals(totals); }));
  }
  request_.prefix = to_number(key_spaces_.back());
  if (key_spaces_.back() == KeySpace::kPart) request_.prefix = make_versioning_record_prefix();
  store_.scan(request_,
              lifetime_.guard_callback([this](const Result<RecordPage>& page) { on_page(page); }));
}

void BucketLister::on_page(const Result<RecordPage>& page) {
  is_scanning_ = false;
  if (!page.ok()) return;
  if (page->records.empty()) {
    key_spaces_.pop_back();
    request_.start_after.clear();
    if (key_spaces_.empty()) unchecked_buckets_.assign(buckets_.begin(), buckets_.end());
  } else {
    request_.start_after = page->records.front().key();
    if (key_spaces_.back() == KeySpace::kPart) {
      if (const auto bucket = parse_versioning_record_key(request_.start_after))
        versioned_buckets_.insert(*bucket);
    } else if (is_valid_storage_key(request_.start_after)) {
      buckets_.insert(get_bucket_id(request_.start_after));
      // This follows every key of the bucket.
      request_.start_after.resize(kStorageKeyPrefixBytes);
      request_.start_after.resize(kMaxStorageKeyBytes, '\xff');
    }
  }
  start();
}

void BucketLister::on_totals(const Result<BucketTotals>& totals) {
  is_scanning_ = false;
  if (!totals.ok()) return;
  if (totals->history_count != 0 || totals->versioned_count != 0)
    versioned_buckets_.insert(unchecked_buckets_.back());
  unchecked_buckets_.pop_back();
  start();
}

}  // namespace picket
