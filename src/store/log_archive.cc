#include "store/log_archive.h"

#include "base/test_hooks.h"

namespace picket {
namespace {

constexpr size_t kMaxPageEntries = 256;
constexpr size_t kMaxRemovedRows = 256;
// Beyond this ratio of missed entries to objects, a snapshot is far smaller.
constexpr uint64_t kMaxEntriesPerObject = 4;

Result<ArchivePage> read_entries(IndexReader& index, TableId table, uint64_t sequence,
                                 uint64_t byte_limit) {
  ArchivePage page;
  const auto is_full = [&] {
    return page.entries.size() == kMaxPageEntries || page.size_bytes >= byte_limit;
  };
  const Status status = scan_rows<disk_format::ArchiveRow>(
      index,
      {make_row_key(RowKind::kArchive, table, sequence + 1),
       make_row_key(RowKind::kArchive, table + 1)},
      [&](std::string_view /*row_key*/, disk_format::ArchiveRow& row) {
        Epoch previous_epoch{row.previous_epoch()};
        for (proto::LogEntry& entry : *row.mutable_entries()) {
          const Version version = get_version(entry.object());
          const uint64_t next_sequence = sequence + page.entries.size() + 1;
          if (version.sequence > next_sequence || is_full()) return false;
          if (version.sequence == next_sequence) {
            if (page.entries.empty()) page.previous_epoch = previous_epoch;
            page.size_bytes += entry.ByteSizeLong();
            page.entries.push_back(std::move(entry));
          }
          previous_epoch = version.epoch;
        }
        return true;
      });
  if (!status.ok()) return status;
  return page;
}

Result<std::vector<std::string>> list_row_keys(IndexReader& index, const std::string& begin) {
  std::vector<std::string> keys;
  const Status status = index.scan_range(begin, make_row_range(RowKind::kArchive).end,
                                         [&](std::string_view key, std::string_view /*value*/) {
                                           if (key.size() > kRowPrefixBytes) keys.emplace_back(key);
                                           return keys.size() < kMaxRemovedRows;
                                         });
  if (!status.ok()) return status;
  return keys;
}

}  // namespace

void LogArchive::read_page(GroupId group, uint64_t sequence, Store::Done<ArchivePage> done) {
  const TableId table = groups_.find_table(group);
  if (table == 0 || groups_.get_applied_sequence(group) >
                        sequence + kMaxPageEntries +
                            (kMaxEntriesPerObject * writer_.get_totals(table).object_count)) {
    return context_.runtime.defer([done = std::move(done)] { done(ArchivePage()); });
  }
  writer_.wait_until_written(
      [this, table = groups_.get_archive_table(group, sequence), sequence, done = std::move(done)] {
        const uint64_t byte_limit = std::min(context_.settings.page_bytes, kMaxSnapshotPageBytes);
        context_.run_index_job(
            Runtime::kUnorderedQueue,
            [=, this] { return read_entries(*context_.index, table, sequence, byte_limit); }, done);
      });
}

// On a full file system, the index's journal is reserved for deletes.
bool LogArchive::can_remove_rows() const {
  return !pool_.is_file_system_full() && !context_.index->is_space_short();
}

void LogArchive::on_tick() {
  if (is_removing_) return;
  // The rows keep their space until the index is flushed, and writes may have stopped.
  if (has_removed_rows_ && pool_.get_device_space().get_headroom_bytes() == 0) {
    has_removed_rows_ = false;
    writer_.request_checkpoint({});
  }
  if (stop_count_ == groups_.get_archive_stop_count() || !can_remove_rows()) return;
  is_removing_ = true;
  stop_count_ = groups_.get_archive_stop_count();
  writer_.wait_until_written([this] { remove_rows(make_row_range(RowKind::kArchive).begin); });
}

void LogArchive::remove_rows(std::string begin) {
  context_.run_index_job(
      kMaintenanceQueue,
      [this, begin = std::move(begin)] { return list_row_keys(*context_.index, begin); },
      [this](const Result<std::vector<std::string>>& keys) {
        const bool has_failed = !keys.ok() || !can_remove_rows();
        if (has_failed) stop_count_.reset();
        is_removing_ = !has_failed && !keys->empty();
        if (!is_removing_) return;
        std::string next_begin = keys->back() + '\0';
        const std::map<TableId, uint64_t> starts = groups_.list_archive_starts();
        for (const std::string& key : *keys) {
          const TableId table = get_row_owner(key);
          const auto start = starts.find(table);
          if (start == starts.end() || get_row_number(key) <= start->second) {
            PICKET_COVER("store_removed_archive_row");
            writer_.add_change(make_removal(key));
            has_removed_rows_ = true;
          } else if (&key == &keys->back()) {
            next_begin = make_row_key(RowKind::kArchive, table + 1);
          }
        }
        writer_.wait_until_written([this, next_begin] { remove_rows(next_begin); });
      });
}

}  // namespace picket
