#include "store/entry_effects.h"

#include "base/checksum.h"
#include "base/storage_key.h"

namespace picket {
namespace {

DerivedRow make_reclaim_record(std::string_view storage_key,
                               const disk_format::ObjectRow& replaced) {
  disk_format::ObjectRow row;
  set_version(row, get_version(replaced));
  row.set_checksum(compute_checksum({}));
  row.set_attributes(replaced.attributes());
  return {make_reclaim_key(storage_key, get_version(replaced)), std::move(row)};
}

}  // namespace

RowWrites list_row_writes(const proto::LogEntry& entry) {
  const bool is_put = entry.type() == proto::ENTRY_PUT;
  if (!is_put && entry.type() != proto::ENTRY_DELETE) return {};
  const std::string& key = entry.object().key();
  RowWrites writes{{key, is_put ? &entry.object() : nullptr, {.creates_reclaim_record = true}}};
  // The new record takes over the chunks of the consumed one, so they are not reclaimed.
  if (is_put && !entry.consumed_key().empty() && entry.consumed_key() != key) {
    writes.push_back({entry.consumed_key()});
  }
  return writes;
}

DerivedRows derive_rows(const Derivation& derivation, std::string_view storage_key,
                        const std::optional<disk_format::ObjectRow>& replaced) {
  DerivedRows rows;
  if (derivation.creates_reclaim_record && replaced && replaced->needs_reclaim() &&
      is_valid_storage_key(storage_key)) {
    rows.push_back(make_reclaim_record(storage_key, *replaced));
  }
  return rows;
}

bool is_derived_key(std::string_view storage_key) {
  return storage_key.starts_with(to_number(KeySpace::kReclaim));
}

}  // namespace picket
