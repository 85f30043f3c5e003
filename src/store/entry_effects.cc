#include "store/entry_effects.h"

#include <google/protobuf/unknown_field_set.h>

#include "base/checksum.h"
#include "base/removal_trace.h"
#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "proto/attributes.pb.h"
#include "store/index/index_rows.h"
#include "store/version_entries.h"

namespace picket {
namespace {

using disk_format::ObjectRow;

// Returns a row without a body.
ObjectRow make_empty_row(Version version) {
  ObjectRow row;
  set_version(row, version);
  row.set_checksum(compute_checksum({}));
  return row;
}

// It copies the other fields as they are, so that builds with different fields agree.
std::string remove_metadata(const std::string& attributes) {
  google::protobuf::UnknownFieldSet fields;
  if (!fields.ParseFromString(attributes)) return attributes;
  fields.DeleteByNumber(proto::Attributes::kMetadataFieldNumber);
  fields.DeleteByNumber(proto::Attributes::kEtagFieldNumber);
  std::string result;
  fields.SerializeToString(&result);
  return result;
}

// V7: only a row that is removed permanently gives up its chunks.
void reclaim_chunks(std::string_view storage_key, const ObjectRow& removed, bool omits_metadata,
                    RowEditor& rows) {
  if (!removed.needs_reclaim() || !is_valid_storage_key(storage_key)) return;
  ObjectRow record = make_empty_row(get_version(removed));
  record.set_attributes(omits_metadata ? remove_metadata(removed.attributes())
                                       : removed.attributes());
  rows.set_row(make_reclaim_key(storage_key, get_version(removed)), std::move(record));
}

void set_move_version(ObjectRow& row, Version version) {
  row.mutable_version_state()->set_move_epoch(to_number(version.epoch));
  row.mutable_version_state()->set_move_sequence(version.sequence);
}

void add_history_row(std::string_view key, ObjectRow row, RowEditor& rows) {
  const Version version = get_version(row);
  if (!row.version_state().is_versioned()) {
    rows.set_row(make_null_pointer_key(key), make_empty_row(version));
  }
  rows.set_row(make_history_key(key, version), std::move(row));
}

RowEditor::Row take_history_row(std::string_view key, Version version, RowEditor& rows) {
  const std::string history_key = make_history_key(key, version);
  RowEditor::Row row = rows.get_row(history_key);
  if (!row) return row;
  rows.set_row(history_key, std::nullopt);
  if (!row->version_state().is_versioned()) {
    const std::string pointer_key = make_null_pointer_key(key);
    const RowEditor::Row& pointer = rows.get_row(pointer_key);
    if (pointer && get_version(*pointer) == version) rows.set_row(pointer_key, std::nullopt);
  }
  return row;
}

void remove_history_row(std::string_view key, Version version, bool omits_metadata,
                        RowEditor& rows) {
  if (const RowEditor::Row row = take_history_row(key, version, rows)) {
    reclaim_chunks(key, *row, omits_metadata, rows);
  }
}

void set_tags(const proto::LogEntry& entry, std::string_view storage_key, RowEditor& rows) {
  RowEditor::Row row = rows.get_row(storage_key);
  if (!row) return;
  proto::VersionState& state = *row->mutable_version_state();
  state.set_tags(entry.object().version_state().tags());
  state.set_change_time_us(entry.object().version_state().change_time_us());
  if (!PICKET_WEAKENED("tags_keep_change_version")) {
    state.set_tag_epoch(entry.object().epoch());
    state.set_tag_sequence(entry.object().sequence());
  }
  rows.set_row(storage_key, std::move(row));
}

void update_trace_row(const proto::LogEntry& entry, RowEditor& rows) {
  const proto::RemovalTrace& trace = entry.version_change().trace();
  const std::string key = make_trace_key(trace.placement_hash());
  ObjectRow row = make_empty_row(get_version(entry.object()));
  proto::VersionState& state = *row.mutable_version_state();
  if (const RowEditor::Row& previous = rows.get_row(key)) state = previous->version_state();
  state.set_change_time_us(std::max(state.change_time_us(), trace.current_until_us()));
  if (trace.empties_key()) set_move_version(row, get_version(entry.object()));
  rows.set_row(key, std::move(row));
}

Versioning get_versioning(const proto::LogEntry& entry) {
  if (entry.object().version_state().is_versioned()) return Versioning::kEnabled;
  return entry.replaces_null_version() ? Versioning::kSuspended : Versioning::kOff;
}

}  // namespace

RowWrites list_row_writes(const proto::LogEntry& entry) {
  const bool is_put = entry.type() == proto::ENTRY_PUT;
  if (!is_put && entry.type() != proto::ENTRY_DELETE) return {};
  const proto::ObjectRecord& object = entry.object();
  RowWrites writes{
      {object.key(),
       is_put ? &object : nullptr,
       {true, get_versioning(entry), get_version(object), entry.omits_reclaim_metadata()}}};
  if (object.version_state().is_delete_marker()) {
    writes.front().derivation.entry = std::make_shared<proto::LogEntry>(entry);
  }
  // The new record takes over the chunks of the consumed one, so they are not reclaimed.
  if (is_put && !entry.consumed_key().empty() && entry.consumed_key() != object.key()) {
    writes.push_back({entry.consumed_key()});
  }
  return writes;
}

void derive_rows(const Derivation& derivation, std::string_view storage_key,
                 RowEditor::Row replaced, RowEditor& rows) {
  if (derivation.versioning == Versioning::kSuspended && !PICKET_WEAKENED("keep_null_version")) {
    if (const RowEditor::Row& pointer = rows.get_row(make_null_pointer_key(storage_key))) {
      remove_history_row(storage_key, get_version(*pointer), derivation.omits_reclaim_metadata,
                         rows);
    }
  }
  if (replaced &&
      (derivation.versioning == Versioning::kEnabled || replaced->version_state().is_versioned())) {
    set_move_version(*replaced, derivation.version);
    add_history_row(storage_key, std::move(*replaced), rows);
  } else if (replaced && derivation.creates_reclaim_record) {
    reclaim_chunks(storage_key, *replaced, derivation.omits_reclaim_metadata, rows);
  }
  if (derivation.entry) {
    add_history_row(storage_key, make_object_row(derivation.entry->object(), {}), rows);
  }
}

void change_version(const proto::LogEntry& entry, RowEditor& rows) {
  const proto::VersionChange& change = entry.version_change();
  const std::string& key = entry.object().key();
  const Version version = get_version(change);
  // A replica with a wrong index (S21) must not lose a row that the entry does not name.
  const RowEditor::Row& current = rows.get_row(key);
  const bool is_current = change.changes_current() && current && get_version(*current) == version;
  if (entry.type() == proto::ENTRY_SET_TAGS) {
    return set_tags(entry, is_current ? key : make_history_key(key, version), rows);
  }
  if (change.has_trace()) update_trace_row(entry, rows);
  if (is_current) {
    reclaim_chunks(key, *current, entry.omits_reclaim_metadata(), rows);
    rows.set_row(key, std::nullopt);
  } else {
    remove_history_row(key, version, entry.omits_reclaim_metadata(), rows);
  }
  const std::optional<Version> promoted_version = get_current_version_after(entry);
  if (!promoted_version || current) return;
  RowEditor::Row promoted = take_history_row(key, *promoted_version, rows);
  if (!promoted) return;
  PICKET_COVER("version_promoted");
  set_move_version(*promoted, get_version(entry.object()));
  promoted->mutable_version_state()->set_change_time_us(
      entry.object().version_state().change_time_us());
  rows.set_row(key, std::move(promoted));
}

void change_coding(const proto::CodingChange& change, const proto::CodingChange::Row& target,
                   RowEditor& rows) {
  const Version version = get_version(target);
  const auto has_version = [&](std::string_view key) {
    const RowEditor::Row& row = rows.get_row(key);
    return row && (get_version(*row) == version || PICKET_WEAKENED("coding_ignores_version"));
  };
  const std::optional<std::string> key =
      has_version(target.key()) ? target.key() : make_other_body_key(target.key(), version);
  if (!key || !has_version(*key)) return;
  ObjectRow row = rows.get_row(*key).value();
  if (row.coding().state() != change.old_state()) return;
  if (change.old_state() == proto::CODING_REPLICATED) *row.mutable_coding() = target.coding();
  row.mutable_coding()->set_state(change.new_state());
  if (change.new_state() == proto::CODING_REPLICATED) row.clear_coding();
  if (is_coded(row)) {
    set_location(row, {});
    row.set_is_unreadable(false);
  }
  rows.set_row(*key, std::move(row));
}

bool is_derived_key(std::string_view storage_key) {
  return !storage_key.empty() &&
         (get_key_space(storage_key) == KeySpace::kReclaim ||
          get_key_space(storage_key) == KeySpace::kOutbox ||
          get_key_space(storage_key) == KeySpace::kHistory ||
          get_key_space(storage_key) == KeySpace::kNullPointer || is_trace_key(storage_key));
}

}  // namespace picket
