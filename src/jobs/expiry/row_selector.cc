#include "jobs/expiry/row_selector.h"

#include <algorithm>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "client/objects/upload.h"

namespace picket::expiry {

void RowSelector::add_row(const proto::ObjectRecord& row) {
  get_key_space(row.key()) == KeySpace::kUpload ? add_upload(row) : add_current_object(row);
}

void RowSelector::add_upload(const proto::ObjectRecord& row) {
  const Upload upload = Upload::from_storage_key(row.key());
  const auto is_expired = [&](const RuleLimits& limits) {
    return upload.key.starts_with(limits.rule->prefix) &&
           (get_version(row) <= limits.upload_version ||
            limits.upload_progress.is_upload_expired(upload.id, limits.upload_age_ms));
  };
  if (!upload.is_multipart() || std::ranges::none_of(limits_, is_expired)) return;
  deletions_.push_back({ExpiryKind::kUpload,
                        upload.key,
                        {.key = row.key(), .is_delete = true, .if_version = get_version(row)}});
}

void RowSelector::add_current_object(const proto::ObjectRecord& row) {
  const std::string_view key = get_user_key(row.key());
  const auto is_expired = [&](const RuleLimits& limits) {
    return get_version(row) <= limits.object_version && key.starts_with(limits.rule->prefix);
  };
  if (std::ranges::none_of(limits_, is_expired)) return;
  WriteSpec write{.key = row.key(), .is_delete = true};
  if (!PICKET_WEAKENED("unconditional_expiry")) write.if_version = get_version(row);
  deletions_.push_back({ExpiryKind::kObject, std::string(key), std::move(write)});
}

}  // namespace picket::expiry
