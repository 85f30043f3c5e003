#include "raft/entry_log.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace picket::raft {

uint64_t EntryLog::get_term(uint64_t index) const {
  return index == base_index_ ? base_term_ : get_entry(index).term();
}

const proto::RaftEntry& EntryLog::get_entry(uint64_t index) const {
  PICKET_CHECK(index > base_index_ && index <= get_last_index());
  return entries_[index - base_index_ - 1];
}

bool EntryLog::contains(uint64_t index, uint64_t term) const {
  return index < base_index_ || (index <= get_last_index() && get_term(index) == term);
}

const proto::RaftConfiguration& EntryLog::get_configuration() const {
  return get_configuration_at(get_last_index());
}

uint64_t EntryLog::get_configuration_index() const {
  return configuration_indexes_.empty() ? snapshot_.header.index() : configuration_indexes_.back();
}

const proto::RaftConfiguration& EntryLog::get_configuration_at(uint64_t index) const {
  const auto next = std::ranges::upper_bound(configuration_indexes_, index);
  return next == configuration_indexes_.begin() ? snapshot_.header.configuration()
                                                : get_entry(*std::prev(next)).configuration();
}

std::map<uint32_t, std::string> EntryLog::get_members_since(uint64_t index) const {
  std::map<uint32_t, std::string> addresses;
  const auto add_members_at = [&](uint64_t configuration_index) {
    for (const proto::RaftMember& member : get_configuration_at(configuration_index).members()) {
      addresses[member.id()] = member.address();
    }
  };
  add_members_at(index);
  for (const uint64_t configuration_index : configuration_indexes_) {
    if (configuration_index > index) {
      add_members_at(configuration_index);
    }
  }
  return addresses;
}

void EntryLog::append(proto::RaftEntry entry) {
  if (entry.has_configuration()) {
    configuration_indexes_.push_back(get_last_index() + 1);
  }
  entries_.push_back(std::move(entry));
}

void EntryLog::truncate_after(uint64_t index) {
  PICKET_CHECK(index >= snapshot_.header.index() && index <= get_last_index());
  entries_.resize(index - base_index_);
  std::erase_if(configuration_indexes_, [&](uint64_t other) { return other > index; });
  written_index_ = std::min(written_index_, index);
  durable_index_ = std::min(durable_index_, index);
}

void EntryLog::install_snapshot(Snapshot snapshot) {
  *this = EntryLog();
  snapshot_ = std::move(snapshot);
  base_index_ = snapshot_.header.index();
  base_term_ = snapshot_.header.term();
}

void EntryLog::compact(uint64_t index, Buffer data) {
  const proto::RaftSnapshotHeader previous = snapshot_.header;
  PICKET_CHECK(index > previous.index());
  *snapshot_.header.mutable_configuration() = get_configuration_at(index);
  snapshot_.header.set_index(index);
  snapshot_.header.set_term(get_term(index));
  snapshot_.data = std::move(data);
  std::erase_if(configuration_indexes_, [&](uint64_t other) { return other <= index; });
  for (; base_index_ < previous.index(); ++base_index_) {
    entries_.pop_front();
  }
  base_term_ = previous.term();
}

void EntryLog::begin_write(bool is_checkpoint, proto::RaftRecord& record) {
  if (is_checkpoint) {
    *record.mutable_snapshot_header() = snapshot_.header;
    record.mutable_snapshot()->assign(snapshot_.data.view());
    written_index_ = snapshot_.header.index();
  }
  record.set_previous_index(written_index_);
  while (has_unwritten_entries()) {
    *record.add_entries() = get_entry(++written_index_);
  }
}

}  // namespace picket::raft
