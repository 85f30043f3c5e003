#include "store/read/page_reader.h"

#include <map>

#include "base/version_state.h"

namespace picket {
namespace {

constexpr uint64_t kRecordOverheadBytes = 40;
// A seek costs about as much as reading this many rows.
constexpr size_t kMaxSkippedRows = 16;

uint64_t estimate_bytes(const proto::ObjectRecord& record) {
  return record.key().size() + get_metadata_bytes(record) + kRecordOverheadBytes;
}

// Returns the key of the current row whose history keys `key`, which may be a prefix, lies among.
std::string make_current_bound(std::string key) {
  key.resize(std::min(key.size(), key.find('\0', kStorageKeyPrefixBytes)));
  key.front() = to_number(KeySpace::kObject);
  return key;
}

// Contains at least the current rows whose history keys `request` covers.
RowRange make_current_range(TableId table, const ScanRequest& request) {
  const std::string prefix = make_current_bound(request.prefix);
  RowRange range = make_row_range(RowKind::kObject, table, {}, prefix);
  if (prefix.size() < request.prefix.size()) range.end = range.begin + '\0';
  if (request.start_after.starts_with(to_number(KeySpace::kHistory))) {
    const std::string first =
        make_row_key(RowKind::kObject, table, make_current_bound(request.start_after));
    range.begin = std::clamp(first, range.begin, range.end);
  }
  return range;
}

// Keeps the first records that it has seen. Once it has left one out, each later table is read only
// up to that key, so merging n tables reads about log(n) pages and not n.
class PageBuilder {
 public:
  PageBuilder(const ScanRequest& request, uint64_t byte_limit)
      : request_(request), byte_limit_(byte_limit) {}

  Status add_range(IndexReader& reader, RowRange range) {
    // The index would otherwise step over every removed row up to the end of the prefix.
    if (end_name_) range.end = std::clamp(make_end_key(range.begin), range.begin, range.end);
    for (bool needs_seek = true; std::exchange(needs_seek, false);) {
      std::string previous_name;
      size_t skipped_count = 0;
      Status status = scan_rows<disk_format::ObjectRow>(
          reader, RowRange(range),
          [&](std::string_view row_key, const disk_format::ObjectRow& row) {
            std::string_view key = get_row_suffix(row_key);
            if (request_.includes_current && !is_history_key(key)) {
              if (!is_valid_storage_key(key)) return true;
              key = history_key_ = make_history_key(key, get_version(row));
              if (key <= request_.start_after || !key.starts_with(request_.prefix)) return true;
            }
            const std::string_view name = get_name(key);
            if (request_.delimiter.empty() || name != previous_name) {
              previous_name = name;
              skipped_count = 0;
              return add_row(name, key, row_key, row);
            }
            if (++skipped_count < kMaxSkippedRows) return true;
            range.begin = make_prefix_end(std::string(row_key, 0, kRowPrefixBytes + name.size()));
            needs_seek = range.begin < range.end;
            return false;
          },
          &IndexReader::scan_verified_range);
      if (!status.ok()) return status;
    }
    return {};
  }

  RecordPage take_page() {
    RecordPage page{.truncated = end_name_.has_value()};
    page.records.reserve(records_.size());
    for (auto& [name, record] : records_) page.records.push_back(std::move(record));
    return page;
  }

 private:
  // Returns a row key after all that the page can still take from the range that starts at `begin`.
  [[nodiscard]] std::string make_end_key(const std::string& begin) const {
    const bool is_current_range = request_.includes_current &&
                                  get_row_suffix(begin).starts_with(to_number(KeySpace::kObject));
    return begin.substr(0, kRowPrefixBytes) +
           (is_current_range ? make_current_bound(*end_name_) + '\0' : *end_name_);
  }

  // Returns the part of `key` that the page holds only once.
  [[nodiscard]] std::string_view get_name(std::string_view key) const {
    if (request_.delimiter.empty()) return key;
    const size_t suffix_bytes = is_history_key(key) ? kHistorySuffixBytes : 0;
    const size_t index =
        key.substr(0, key.size() - suffix_bytes).find(request_.delimiter, request_.prefix.size());
    return index == std::string_view::npos ? key : key.substr(0, index + request_.delimiter.size());
  }

  // Returns false if the row lies beyond the page.
  bool add_row(std::string_view name, std::string_view key, std::string_view row_key,
               const disk_format::ObjectRow& row) {
    if (end_name_ && name >= *end_name_) return false;
    const auto [item, is_new] = records_.try_emplace(std::string(name));
    if (!is_new && item->second.key() <= key) return true;
    bytes_ -= is_new ? 0 : estimate_bytes(item->second);
    item->second = make_object_record(row_key, row);
    if (request_.includes_current && !is_history_key(item->second.key())) {
      item->second.set_key(key.data(), key.size());
      item->second.set_is_current(true);
    }
    bytes_ += estimate_bytes(item->second);
    while (records_.size() > 1 &&
           (bytes_ > byte_limit_ || (request_.limit != 0 && records_.size() > request_.limit))) {
      auto last = records_.extract(std::prev(records_.end()));
      bytes_ -= estimate_bytes(last.mapped());
      end_name_ = std::move(last.key());
    }
    return true;
  }

  const ScanRequest& request_;
  uint64_t byte_limit_;
  std::map<std::string, proto::ObjectRecord> records_;
  std::optional<std::string> end_name_;
  uint64_t bytes_ = 0;
  std::string history_key_;  // Of the current row that is being visited.
};

}  // namespace

Result<RecordPage> read_page(IndexReader& reader, RowKind kind, const std::vector<TableId>& tables,
                             const ScanRequest& request, uint64_t byte_limit) {
  PageBuilder builder(request, byte_limit);
  for (const TableId table : tables) {
    const Status status =
        builder.add_range(reader, make_row_range(kind, table, request.start_after, request.prefix));
    if (!status.ok()) return status;
  }
  return builder.take_page();
}

Result<RecordPage> read_version_page(IndexReader& snapshot, const std::vector<TableId>& tables,
                                     const ScanRequest& request, uint64_t byte_limit) {
  PageBuilder builder(request, byte_limit);
  for (const TableId table : tables) {
    for (const RowRange& range :
         {make_current_range(table, request),
          make_row_range(RowKind::kObject, table, request.start_after, request.prefix)}) {
      if (Status status = builder.add_range(snapshot, range); !status.ok()) return status;
    }
  }
  return builder.take_page();
}

}  // namespace picket
