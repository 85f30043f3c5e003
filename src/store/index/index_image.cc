#include "store/index/index_image.h"

#include <algorithm>
#include <set>

namespace picket {
namespace {

// Calls `add_row(row_key, row)`, which returns whether the row is valid, for each row of `kind`.
template <class Row, class AddRow>
Status load_rows(IndexReader& index, RowKind kind, AddRow add_row) {
  bool is_valid = true;
  Status status = scan_rows<Row>(index, make_row_range(kind), [&](std::string_view key, Row& row) {
    is_valid = add_row(key, row);
    return is_valid;
  });
  if (is_valid) return status;
  return {StatusCode::kCorruption, "the index holds an inconsistent " + Row().GetTypeName()};
}

GroupImage* find_group(IndexImage& image, std::string_view row_key) {
  const auto found = image.groups.find(static_cast<GroupId>(get_row_owner(row_key)));
  return found == image.groups.end() ? nullptr : &found->second;
}

bool add_requests(GroupImage& group, uint64_t number, const disk_format::RequestRow& row) {
  const int count = row.sequences_size();
  if (row.client_ids_size() != count || row.request_sequences_size() != count ||
      row.epochs_size() != count || row.conditions_failed_size() != count) {
    return false;
  }
  RequestRowInfo& info = group.request_rows.emplace_back(RequestRowInfo{number});
  for (int index = 0; index < count; ++index) {
    proto::RequestRecord& request = group.requests.emplace_back();
    request.set_client_id(row.client_ids(index));
    request.set_request_sequence(row.request_sequences(index));
    request.set_epoch(row.epochs(index));
    request.set_sequence(row.sequences(index));
    request.set_condition_failed(row.conditions_failed(index));
    if (index < row.origin_bounds_ns_size())
      request.set_origin_bound_ns(row.origin_bounds_ns(index));
    if (index < row.version_results_size())
      *request.mutable_version_result() = row.version_results(index);
    info.last_sequence = std::max(info.last_sequence, request.sequence());
  }
  return true;
}

Status load_groups(IndexReader& index, IndexImage& image) {
  const uint64_t last_table = image.checkpoint ? image.checkpoint->last_table() : 0;
  std::set<TableId> tables;
  Status status = load_rows<disk_format::GroupRow>(
      index, RowKind::kGroup, [&](std::string_view row_key, const disk_format::GroupRow& row) {
        image.groups[static_cast<GroupId>(get_row_owner(row_key))].row = row;
        return row.table() != 0 && row.table() <= last_table && tables.insert(row.table()).second;
      });
  if (!status.ok()) return status;
  status = load_rows<disk_format::EntryRow>(
      index, RowKind::kEntry, [&](std::string_view row_key, disk_format::EntryRow& row) {
        GroupImage* group = find_group(image, row_key);
        if (group == nullptr) return false;
        const uint64_t sequence = row.entry().object().sequence();
        group->entries.push_back(std::move(row));
        return sequence == group->row.base().sequence() + group->entries.size();
      });
  if (!status.ok()) return status;
  for (const auto& [id, group] : image.groups) {
    if (group.row.commit_sequence() - group.row.base().sequence() > group.entries.size()) {
      return {StatusCode::kCorruption, "the index lacks committed entries"};
    }
  }
  return load_rows<disk_format::RequestRow>(
      index, RowKind::kRequests, [&](std::string_view row_key, const disk_format::RequestRow& row) {
        GroupImage* group = find_group(image, row_key);
        return group != nullptr && add_requests(*group, get_row_number(row_key), row);
      });
}

Status load_totals(IndexReader& index, IndexTotals& totals) {
  Status status = load_rows<disk_format::TableRow>(
      index, RowKind::kTable, [&](std::string_view row_key, const disk_format::TableRow& row) {
        totals.tables[get_row_owner(row_key)] = decode_table_totals(row);
        return true;
      });
  if (!status.ok()) return status;
  status = load_rows<disk_format::OutboxRow>(
      index, RowKind::kOutbox, [&](std::string_view row_key, const disk_format::OutboxRow& row) {
        totals.outboxes[{get_row_owner(row_key), SubscriptionId{get_row_number(row_key)}}] = {
            row.row_count(), row.size_bytes(), row.gap_count()};
        return true;
      });
  if (!status.ok()) return status;
  return load_rows<disk_format::SegmentRow>(
      index, RowKind::kSegment, [&](std::string_view row_key, const disk_format::SegmentRow& row) {
        totals.segment_bytes[get_row_owner(row_key)] = row.live_bytes();
        return get_row_owner(row_key) != 0;
      });
}

class ChecksumReader final : public IndexReader {
 public:
  ChecksumReader(IndexReader& index, ImageChecksum& checksum)
      : index_(index), checksum_(checksum) {}

  Result<Values> get_values(std::span<const std::string_view> keys) override {
    return index_.get_values(keys);
  }

  Status scan_range(std::string_view begin, std::string_view end, const Visitor& visit) override {
    return index_.scan_range(begin, end, [&](std::string_view key, std::string_view value) {
      checksum_.set_row(key, value);
      return visit(key, value);
    });
  }

 private:
  IndexReader& index_;
  ImageChecksum& checksum_;
};

}  // namespace

Result<IndexImage> load_index_image(IndexReader& index) {
  IndexImage image;
  ChecksumReader reader(index, image.checksum);
  Status status = load_rows<disk_format::Checkpoint>(
      reader, RowKind::kCheckpoint, [&](std::string_view, const disk_format::Checkpoint& row) {
        image.checkpoint = row;
        return !is_known_format_version(row.format_version()) ||
               (row.tail().segment() != 0 && !is_extent_segment(row.tail().segment()) &&
                row.tail().offset() % kDiskBlockBytes == 0 &&
                row.first_segment() <= row.tail().segment());
      });
  if (!status.ok()) return status;
  if (image.checkpoint && !is_known_format_version(image.checkpoint->format_version())) {
    return Status(StatusCode::kInvalidArgument,
                  "the index " + describe_unknown_version(image.checkpoint->format_version()));
  }
  status = load_groups(reader, image);
  if (status.ok()) status = load_totals(reader, image.totals);
  if (!status.ok()) return status;
  status = load_rows<disk_format::FileRow>(
      reader, RowKind::kFile, [&](std::string_view row_key, const disk_format::FileRow& row) {
        image.file_rows.emplace_hint(image.file_rows.end(), get_row_owner(row_key), row);
        return true;
      });
  if (status.ok()) status = image.checksum.verify_rows(index);
  if (!status.ok()) return status;
  return image;
}

}  // namespace picket
