#include "group/write_entries.h"

#include "base/checksum.h"
#include "base/empty_key_version.h"
#include "base/removal_trace.h"
#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "base/version_state.h"
#include "proto/attributes.pb.h"
#include "store/version_entries.h"

namespace picket {
namespace {

void set_versioning(Versioning versioning, proto::LogEntry& entry) {
  if (versioning == Versioning::kEnabled) {
    entry.mutable_object()->mutable_version_state()->set_is_versioned(true);
  }
  entry.set_replaces_null_version(versioning == Versioning::kSuspended);
}

}  // namespace

bool needs_version_position(const proto::WriteRequest& request) {
  return request.has_version_condition() || is_history_key(request.object().key());
}

std::string make_target_key(const proto::WriteRequest& request) {
  const std::string& key = request.object().key();
  return is_history_key(key) ? key : make_history_key(key, kCurrentVersionSelector);
}

Version get_null_change_version(const proto::WriteRequest& request) {
  const proto::VersionCondition& condition = request.version_condition();
  return {Epoch{condition.null_change_epoch()}, condition.null_change_sequence()};
}

bool is_target_acceptable(const proto::WriteRequest& request,
                          const std::optional<VersionPosition>& target, Versioning versioning) {
  const proto::VersionCondition& condition = request.version_condition();
  const Version change_version{Epoch{condition.change_epoch()}, condition.change_sequence()};
  if (!target) {
    return change_version == kEmptyKeyVersion && !request.is_delete() &&
           !is_history_key(request.object().key());
  }
  if (target->record.version_state().is_delete_marker()) {
    // A marker can be removed by its id or be followed by a put. It is no current object.
    const std::string& key = request.object().key();
    const bool is_allowed = is_history_key(key) ? request.is_delete() && get_history_version(key) !=
                                                                             kCurrentVersionSelector
                                                : !request.is_delete();
    if (!is_allowed) return false;
  }
  const Version promoted_version{Epoch{condition.promoted_epoch()}, condition.promoted_sequence()};
  return PICKET_WEAKENED("ignore_version_condition") ||
         ((change_version == Version{} || change_version == get_change_version(target->record)) &&
          (!condition.is_noncurrent() || !target->is_newest) &&
          (!condition.is_only_version() || target->is_only_version) &&
          (!condition.is_versioning_enabled() || versioning == Versioning::kEnabled) &&
          (promoted_version == Version{} || promoted_version == target->previous_object) &&
          target->newer_count >= condition.min_newer_count());
}

void fill_put(const proto::WriteRequest& request, Versioning versioning, proto::LogEntry& entry) {
  entry.set_type(proto::ENTRY_PUT);
  proto::ObjectRecord& object = *entry.mutable_object();
  object = request.object();
  object.DiscardUnknownFields();
  object.clear_is_current();
  object.clear_version_state();
  if (const std::string& tags = request.object().version_state().tags(); !tags.empty()) {
    object.mutable_version_state()->set_tags(tags);
  }
  set_versioning(versioning, entry);
  if (!request.consumed_key().empty()) entry.set_consumed_key(request.consumed_key());
}

void fill_delete(const proto::WriteRequest& request, Versioning versioning,
                 proto::LogEntry& entry) {
  entry.set_type(proto::ENTRY_DELETE);
  proto::ObjectRecord& object = *entry.mutable_object();
  object.set_key(request.object().key());
  if (versioning == Versioning::kOff) return;
  set_versioning(versioning, entry);
  object.mutable_version_state()->set_is_delete_marker(true);
  object.set_checksum(compute_checksum({}));
  // A delete has no writer's time, so the marker gets the primary's.
  proto::Attributes attributes;
  attributes.set_modified_time_us(INT64_MAX);
  attributes.SerializeToString(object.mutable_attributes());
}

void fill_version_change(const proto::WriteRequest& request, const VersionPosition& target,
                         std::chrono::system_clock::time_point time, proto::LogEntry& entry) {
  entry.set_type(request.is_delete() ? proto::ENTRY_REMOVE_VERSION : proto::ENTRY_SET_TAGS);
  entry.mutable_object()->set_key(make_current_key(request.object().key()));
  proto::VersionState& state = *entry.mutable_object()->mutable_version_state();
  state.set_is_versioned(target.record.version_state().is_versioned());
  state.set_is_delete_marker(target.record.version_state().is_delete_marker());
  state.set_change_time_us(time.time_since_epoch() / std::chrono::microseconds(1));
  proto::VersionChange& change = *entry.mutable_version_change();
  set_version(change, get_version(target.record));
  std::optional<Version> current = target.previous_object;
  if (!request.is_delete()) {
    state.set_tags(request.object().version_state().tags());
    current = target.record.is_current() ? std::optional(get_version(target.record)) : std::nullopt;
  }
  change.set_changes_current(target.record.is_current() || current.has_value());
  change.set_current_epoch(to_number(current.value_or(Version{}).epoch));
  change.set_current_sequence(current.value_or(Version{}).sequence);
}

void add_removal_trace(const VersionPosition& target, GroupLayout layout, proto::LogEntry& entry) {
  const proto::VersionState& state = entry.object().version_state();
  // A promotion records the removal in its row, but a marker that becomes the newest does not.
  const bool empties_key = target.is_newest && !get_current_version_after(entry);
  if (entry.type() != proto::ENTRY_REMOVE_VERSION || (state.is_delete_marker() && !empties_key))
    return;
  proto::RemovalTrace& trace = *entry.mutable_version_change()->mutable_trace();
  trace.set_placement_hash(find_trace_slot(layout, entry.object().key()));
  trace.set_empties_key(empties_key);
  if (state.is_delete_marker()) return;
  // The object has not been current since any of the newer versions was written.
  proto::Attributes newest;
  const bool is_replaced = !target.is_newest && newest.ParseFromString(target.newest_attributes);
  trace.set_current_until_us(is_replaced ? newest.modified_time_us() : state.change_time_us());
}

}  // namespace picket
