#include "jobs/expiry/row_selector.h"

#include <algorithm>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "base/version_state.h"
#include "client/objects/attributes.h"
#include "client/objects/upload.h"
#include "client/records/version_id.h"

namespace picket::expiry {
namespace {

// Further markers of one key wait for the next scan.
constexpr size_t kMaxPendingMarkerCount = 10'000;

// The entry since which an object has been current, or noncurrent.
Version get_state_version(const proto::ObjectRecord& row) {
  return PICKET_WEAKENED("age_ignores_moves") ? get_version(row)
                                              : std::max(get_version(row), get_move_version(row));
}

Deletion make_version_deletion(const proto::ObjectRecord& row, VersionCondition condition) {
  if (!PICKET_WEAKENED("expiry_ignores_moves")) condition.change_version = get_change_version(row);
  return {ExpiryKind::kVersion,
          std::string(get_user_key(row.key())),
          row.version_state().is_versioned() ? format_version_id(get_version(row)) : kNullVersionId,
          {.key = row.key(), .is_delete = true, .version_condition = condition}};
}

}  // namespace

void RowSelector::add_row(const proto::ObjectRecord& row) {
  const KeySpace space = get_key_space(row.key());
  if (space == KeySpace::kUpload) return add_upload(row);
  if (const std::string_view key = get_user_key(row.key()); key != state_.key) {
    finish_key();
    state_.key = key;
  }
  state_.sole_marker.reset();
  const bool is_marker = row.version_state().is_delete_marker();
  if (space == KeySpace::kObject || row.is_current()) {
    add_current_object(row);
  } else if (is_marker && !state_.successor) {
    add_current_marker(row);
  } else {
    add_noncurrent_row(row);
  }
  if (!is_marker && !PICKET_WEAKENED("marker_expires_before_older_object")) {
    state_.last_markers.clear();
  }
  state_.has_marker |= is_marker;
  state_.successor = get_version(row);
}

void RowSelector::finish_key() {
  if (state_.sole_marker) deletions_.push_back(*std::move(state_.sole_marker));
  needs_rescan_ |= !state_.last_markers.empty();
  std::ranges::move(state_.last_markers, std::back_inserter(deletions_));
  state_ = {};
}

bool RowSelector::matches_filter(const RuleLimits& limits, const proto::ObjectRecord& row) const {
  const gateway::LifecycleRule& rule = *limits.rule;
  if (!rule.has_tags_or_sizes()) return rule.matches_object(state_.key, {}, 0);
  if (row.version_state().is_delete_marker() ||
      (!rule.tags.empty() && row.version_state().tags().empty())) {
    return false;
  }
  const Result<Tags> tags = decode_tags(row.version_state().tags());
  const Result<proto::Attributes> attributes = decode_attributes(row.attributes());
  return tags.ok() && attributes.ok() &&
         rule.matches_object(state_.key, *tags,
                             make_object_info({}, {}, row.size(), *attributes).size);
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
                        "",
                        {.key = row.key(), .is_delete = true, .if_version = get_version(row)}});
}

void RowSelector::add_current_object(const proto::ObjectRecord& row) {
  const auto is_expired = [&](const RuleLimits& limits) {
    return get_state_version(row) <= limits.object_version && matches_filter(limits, row);
  };
  if (std::ranges::none_of(limits_, is_expired)) return;
  // Once its marker exists, the key has no current object, so a repetition adds no second one.
  WriteSpec write{.key = make_current_key(row.key()), .is_delete = true};
  if (PICKET_WEAKENED("expiry_ignores_tag_version")) {
    write.if_version = get_version(row);
  } else if (!PICKET_WEAKENED("unconditional_expiry")) {
    write.version_condition.change_version = get_change_version(row);
  }
  deletions_.push_back({ExpiryKind::kObject, state_.key, "", std::move(write)});
}

// As in S3, Expiration's Days also remove a marker of that age that has no other version.
void RowSelector::add_current_marker(const proto::ObjectRecord& row) {
  const auto is_expired = [&](const RuleLimits& limits) {
    return (limits.rule->expires_sole_markers() || get_version(row) <= limits.object_version) &&
           matches_filter(limits, row);
  };
  if (std::ranges::none_of(limits_, is_expired)) return;
  state_.sole_marker = make_version_deletion(
      row, {.is_only_version = !PICKET_WEAKENED("marker_expires_beside_other_versions")});
}

void RowSelector::add_noncurrent_row(const proto::ObjectRecord& row) {
  const bool is_marker = row.version_state().is_delete_marker();
  const Version start_version =
      is_marker ? state_.successor.value_or(kCurrentVersionSelector) : get_state_version(row);
  std::optional<uint32_t> retained_count;
  for (const RuleLimits& limits : limits_) {
    // A marker goes only after every older object, which protects the retained ones.
    const uint32_t count = is_marker ? 0 : limits.rule->ages.retained_count;
    if (start_version <= limits.noncurrent_version && count <= state_.newer_count &&
        matches_filter(limits, row)) {
      retained_count = std::min(retained_count.value_or(count), count);
    }
  }
  if (!is_marker) ++state_.newer_count;
  if (!retained_count) return;
  Deletion deletion = make_version_deletion(
      row,
      {.is_noncurrent = true,
       .min_newer_count = PICKET_WEAKENED("expiry_ignores_newer_count") ? 0 : *retained_count});
  if (!is_marker) {
    deletions_.push_back(std::move(deletion));
    needs_rescan_ |= state_.has_marker;
  } else if (state_.last_markers.size() < kMaxPendingMarkerCount) {
    state_.last_markers.push_back(std::move(deletion));
  }
}

}  // namespace picket::expiry
