#include "store/read/table_scanner.h"

#include "base/test_hooks.h"
#include "store/index/bucket_counter.h"
#include "store/read/body_reader.h"
#include "store/read/page_reader.h"

namespace picket {
namespace {

constexpr size_t kMaxVerifiedRows = 4096;
constexpr size_t kMaxVerifyReads = 4;

}  // namespace

std::vector<TableId> TableScanner::find_tables(const std::vector<GroupId>& groups) const {
  std::vector<TableId> tables;
  tables.reserve(groups.size());
  for (const GroupId group : groups) tables.push_back(groups_.find_table(group));
  return tables;
}

template <class T, class Query>
void TableScanner::query_tables(std::vector<GroupId> groups, uint32_t queue, Query query,
                                Store::Done<T> done) {
  std::vector<TableId> tables = find_tables(groups);
  writer_.wait_until_written([this, queue, groups = std::move(groups), tables = std::move(tables),
                              query = std::move(query), done = std::move(done)] {
    context_.run_index_job(
        queue, [=] { return query(tables); },
        [=, this](Result<T> result) {
          if (find_tables(groups) == tables) return done(std::move(result));
          // The query may have seen a table whose rows were being removed.
          PICKET_COVER("store_scan_raced_with_install");
          query_tables(groups, queue, query, done);
        });
  });
}

void TableScanner::scan_groups(RowKind kind, ScanRequest request, Store::Done<RecordPage> done) {
  std::vector<GroupId> groups = std::exchange(request.groups, {});
  query_tables(
      std::move(groups), kind == RowKind::kObject ? Runtime::kUnorderedQueue : kMaintenanceQueue,
      [this, kind, request = std::move(request),
       byte_limit = context_.settings.page_bytes](const std::vector<TableId>& tables) {
        return read_page(*context_.index, kind, tables, request, byte_limit);
      },
      std::move(done));
}

void TableScanner::sum_bucket_totals(std::vector<GroupId> groups, BucketId bucket,
                                     Store::Done<BucketTotals> done) {
  query_tables(
      std::move(groups), Runtime::kUnorderedQueue,
      [this, bucket](const std::vector<TableId>& tables) {
        return read_bucket_totals(*context_.index, tables, bucket);
      },
      std::move(done));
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
                {group, make_object_record(row_key, row), get_location(row), row.is_unreadable()});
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
    read_stored_body(context_, pool_, body, Caching::kOff, [=, this](const Result<Buffer>& bytes) {
      if (!bytes.ok()) return groups_.drop_body(body, finish_body);
      groups_.mark_body_readable(body);
      finish_body(false);
    });
  }
}

}  // namespace picket
