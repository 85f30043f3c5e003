#include "group/group_log.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/numbers.h"
#include "base/storage_key.h"
#include "base/version_state.h"
#include "store/version_entries.h"

namespace picket {
namespace {

template <class Visitor>
void visit_key_hashes(const LogSlot& slot, const Visitor& visit) {
  visit(slot.key_hash);
  if (!slot.entry.consumed_key().empty()) visit(compute_checksum(slot.entry.consumed_key()));
}

}  // namespace

void GroupLog::reset(const proto::LogBase& base) {
  base_ = base;
  slots_.clear();
  unapplied_key_counts_.clear();
  applied_sequence_ = commit_sequence_ = durable_sequence_ = base.sequence();
  body_bytes_ = 0;
}

Version GroupLog::get_version_at(uint64_t sequence) const {
  if (sequence == base_.sequence()) return get_version(base_);
  return get_version(get_slot(sequence).entry.object());
}

proto::LogBase GroupLog::describe_entry(uint64_t sequence) const {
  if (sequence == base_.sequence()) return base_;
  proto::LogBase description;
  set_version(description, get_version_at(sequence));
  description.set_map_epoch(get_slot(sequence).entry.map_epoch());
  description.set_modified_time_us(get_slot(sequence).entry.modified_time_us());
  return description;
}

const LogSlot& GroupLog::get_slot(uint64_t sequence) const {
  PICKET_CHECK(sequence > base_.sequence() && sequence <= get_last_sequence());
  return slots_[sequence - base_.sequence() - 1];
}

bool GroupLog::contains(Version version) const {
  return version.sequence >= base_.sequence() && version.sequence <= get_last_sequence() &&
         get_version_at(version.sequence) == version;
}

const LogSlot* GroupLog::find_newest(std::string_view key, uint64_t after_sequence,
                                     uint64_t last_sequence) const {
  if (last_sequence <= after_sequence) return nullptr;
  const bool includes_history = is_history_key(key);
  const std::string current_key = includes_history ? make_current_key(key) : std::string();
  if (includes_history) key = current_key;
  const uint64_t key_hash = compute_checksum(key);
  if (after_sequence >= applied_sequence_ && !unapplied_key_counts_.contains(key_hash))
    return nullptr;
  for (uint64_t sequence = last_sequence; sequence > after_sequence; --sequence) {
    const LogSlot& slot = get_slot(sequence);
    if (slot.key_hash == key_hash && slot.entry.object().key() == key &&
        (includes_history || changes_current_row(slot.entry))) {
      return &slot;
    }
    if (slot.entry.consumed_key() == key) return &slot;
  }
  return nullptr;
}

size_t get_variable_bytes(const proto::LogEntry& entry) {
  return entry.object().key().size() + get_metadata_bytes(entry.object()) +
         entry.consumed_key().size() + (entry.has_feed() ? entry.feed().ByteSizeLong() : 0) +
         (entry.has_coding_change() ? entry.coding_change().ByteSizeLong() : 0);
}

uint64_t GroupLog::get_undurable_variable_bytes() const {
  if (durable_sequence_ == get_last_sequence()) return 0;
  return slots_.back().metadata_offset + get_variable_bytes(slots_.back().entry) -
         get_slot(durable_sequence_ + 1).metadata_offset;
}

uint64_t GroupLog::find_base_within(uint64_t max_bytes) const {
  if (applied_sequence_ == base_.sequence()) return applied_sequence_;
  const uint64_t offset =
      subtract_saturating(get_slot(applied_sequence_).metadata_offset, max_bytes);
  return base_.sequence() +
         (std::ranges::lower_bound(slots_, offset, {}, &LogSlot::metadata_offset) - slots_.begin());
}

void GroupLog::append(LogSlot slot) {
  PICKET_CHECK(slot.entry.object().sequence() == get_last_sequence() + 1);
  slot.key_hash = compute_checksum(slot.entry.object().key());
  visit_key_hashes(slot, [this](uint64_t key_hash) { ++unapplied_key_counts_[key_hash]; });
  if (slot.body) body_bytes_ += slot.body->size();
  if (!slots_.empty()) {
    slot.metadata_offset = slots_.back().metadata_offset + get_variable_bytes(slots_.back().entry);
  }
  slots_.push_back(std::move(slot));
}

void GroupLog::remove_last() {
  PICKET_CHECK(get_last_sequence() > commit_sequence_);
  release_slot(slots_.back());
  slots_.pop_back();
  durable_sequence_ = std::min(durable_sequence_, get_last_sequence());
}

void GroupLog::advance_commit(uint64_t sequence) {
  PICKET_CHECK(sequence <= get_last_sequence());
  commit_sequence_ = std::max(commit_sequence_, sequence);
}

void GroupLog::advance_durable(Ticket durable_ticket) {
  while (durable_sequence_ < get_last_sequence() &&
         get_slot(durable_sequence_ + 1).ticket <= durable_ticket) {
    ++durable_sequence_;
  }
}

void GroupLog::advance_applied() {
  PICKET_CHECK(applied_sequence_ < std::min(commit_sequence_, durable_sequence_));
  release_slot(slots_[applied_sequence_ - base_.sequence()]);
  ++applied_sequence_;
}

void GroupLog::trim(uint64_t sequence) {
  sequence = std::min(sequence, applied_sequence_);
  if (sequence <= base_.sequence()) return;
  const auto count = static_cast<ptrdiff_t>(sequence - base_.sequence());
  base_ = describe_entry(sequence);
  slots_.erase(slots_.begin(), slots_.begin() + count);
}

void GroupLog::check_invariants() const {
  PICKET_CHECK(base_.sequence() <= applied_sequence_);
  PICKET_CHECK(applied_sequence_ <= std::min(commit_sequence_, durable_sequence_));
  PICKET_CHECK(std::max(commit_sequence_, durable_sequence_) <= get_last_sequence());
  PICKET_CHECK(applied_sequence_ < get_last_sequence() ||
               (body_bytes_ == 0 && unapplied_key_counts_.empty()));
}

void GroupLog::release_slot(LogSlot& slot) {
  if (slot.body) body_bytes_ -= slot.body->size();
  slot.body.reset();
  visit_key_hashes(slot, [this](uint64_t key_hash) {
    const auto found = unapplied_key_counts_.find(key_hash);
    if (--found->second == 0) unapplied_key_counts_.erase(found);
  });
}

}  // namespace picket
