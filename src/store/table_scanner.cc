#include "store/table_scanner.h"

#include <algorithm>
#include <map>

#include "base/test_hooks.h"

namespace picket {
namespace {

constexpr size_t kMaxVerifiedRows = 4096;
constexpr size_t kMaxVerifyReads = 4;
constexpr uint64_t kRecordOverheadBytes = 40;

uint64_t estimate_bytes(const proto::ObjectRecord& record) {
  return record.key().size() + record.attributes().size() + kRecordOverheadBytes;
}

}  // namespace

Result<RecordPage> read_page(IndexReader& reader, const std::vector<RowRange>& ranges,
                             size_t record_limit, uint64_t byte_limit) {
  // The first records so far. Once one is left out, each later range stops at its key, so that
  // merging n ranges reads about log(n) pages and not n.
  std::map<std::string, proto::ObjectRecord, std::less<>> records;
  std::optional<std::string> end_key;
  uint64_t bytes = 0;
  for (const RowRange& range : ranges) {
    const Status status = scan_rows<disk_format::ObjectRow>(
        reader, range, [&](std::string_view row_key, const disk_format::ObjectRow& row) {
          const std::string_view key = get_row_suffix(row_key);
          if (end_key && key >= *end_key) return false;
          const auto [item, is_new] = records.emplace(key, make_object_record(row_key, row));
          if (is_new) bytes += estimate_bytes(item->second);
          while (records.size() > record_limit || (bytes > byte_limit && records.size() > 1)) {
            auto last = records.extract(std::prev(records.end()));
            bytes -= estimate_bytes(last.mapped());
            end_key = std::move(last.key());
          }
          return true;
        });
    if (!status.ok()) return status;
  }
  RecordPage page{.truncated = end_key.has_value()};
  page.records.reserve(records.size());
  for (auto& [key, record] : records) page.records.push_back(std::move(record));
  return page;
}

std::vector<TableId> TableScanner::find_tables(const std::vector<GroupId>& groups) const {
  std::vector<TableId> tables;
  tables.reserve(groups.size());
  for (const GroupId group : groups) tables.push_back(groups_.find_table(group));
  return tables;
}

void TableScanner::scan_groups(RowKind kind, ScanRequest request, Store::Done<RecordPage> done) {
  std::vector<TableId> tables = find_tables(request.groups);
  writer_.wait_until_written([this, kind, request = std::move(request), tables = std::move(tables),
                              done] {
    std::vector<RowRange> ranges;
    for (const TableId table : tables) {
      if (table == 0) continue;
      ranges.push_back(make_row_range(kind, table, request.start_after, request.prefix));
    }
    context_.run_index_job(
        kind == RowKind::kObject ? Runtime::kUnorderedQueue : kMaintenanceQueue,
        [this, ranges = std::move(ranges), limit = request.limit == 0 ? SIZE_MAX : request.limit,
         byte_limit = context_.settings.page_bytes] {
          return read_page(*context_.index, ranges, limit, byte_limit);
        },
        [=, this](Result<RecordPage> page) {
          if (find_tables(request.groups) == tables) return done(std::move(page));
          // The scan may have seen a table whose rows were being removed.
          PICKET_COVER("store_scan_raced_with_install");
          scan_groups(kind, request, done);
        });
  });
}

struct TableScanner::Verification {
  std::vector<BodyReference> bodies;
  VerifyProgress progress;
  Store::Done<VerifyProgress> done;
  size_t running_count = 0;
};

void TableScanner::verify_bodies(GroupId group, std::string start_after, uint64_t byte_limit,
                                 Store::Done<VerifyProgress> done) {
  const TableId table = groups_.find_table(group);
  const auto find_bodies =
      [this, group, byte_limit,
       range = make_row_range(RowKind::kObject, table, start_after)]() -> Result<Verification> {
    Verification verification;
    VerifyProgress& progress = verification.progress;
    size_t row_count = 0;
    const Status status = scan_rows<disk_format::ObjectRow>(
        *context_.index, range, [&](std::string_view row_key, const disk_format::ObjectRow& row) {
          if (row.segment() != 0) {
            verification.bodies.push_back(
                {group, make_object_record(row_key, row), get_location(row)});
            progress.verified_bytes += row.size();
          }
          if (++row_count == kMaxVerifiedRows || progress.verified_bytes >= byte_limit) {
            progress.next_start_after = get_row_suffix(row_key);
          }
          return !progress.next_start_after;
        });
    if (!status.ok()) return status;
    return verification;
  };
  writer_.wait_until_written([=, this, start_after = std::move(start_after)] {
    context_.run_index_job(kMaintenanceQueue, find_bodies, [=, this](Result<Verification> found) {
      if (!found.ok()) return done(found.status());
      if (groups_.find_table(group) != table) {
        return verify_bodies(group, start_after, byte_limit, done);
      }
      found->done = done;
      continue_verification(std::make_shared<Verification>(std::move(*found)));
    });
  });
}

void TableScanner::continue_verification(const std::shared_ptr<Verification>& verification) {
  if (verification->bodies.empty() && verification->running_count == 0) {
    return verification->done(verification->progress);
  }
  const auto finish_body = [this, verification](bool is_damaged) {
    verification->progress.damaged_count += is_damaged ? 1 : 0;
    --verification->running_count;
    continue_verification(verification);
  };
  while (!verification->bodies.empty() && verification->running_count < kMaxVerifyReads) {
    const BodyReference body = std::move(verification->bodies.back());
    verification->bodies.pop_back();
    ++verification->running_count;
    pool_.read_body(body.location, body.object.size(), body.object.checksum(),
                    [this, body, finish_body](const std::optional<Buffer>& bytes) {
                      if (bytes) return finish_body(false);
                      groups_.drop_body(body, finish_body);
                    });
  }
}

}  // namespace picket
