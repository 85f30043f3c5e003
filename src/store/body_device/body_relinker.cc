#include "store/body_device/body_relinker.h"

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "store/segments/extent_format.h"

namespace picket {
namespace {

// Takes a hard disk less time than its seek, and has the headers of several small extents.
constexpr uint64_t kReadBytes = uint64_t{1} << 20;
// About 6 MB of memory, and 10 minutes of a hard disk, for one scan of the missing rows.
constexpr size_t kBatchExtentCount = 65536;
constexpr size_t kMaxRowsPerStep = 16384;
// A repair has stalled if the count of missing bodies is constant for this long.
constexpr Duration kStallTime = std::chrono::seconds(5);
// After a pass with a read error, the next one waits for kStallTime and this many pass times.
constexpr int kRetryPauseFactor = 10;

}  // namespace

// A table whose count is about to change may lack a body too.
BodyRelinker::MissingCounts BodyRelinker::count_missing_bodies() const {
  MissingCounts counts;
  if (const size_t count = groups_.list_unreadable_entries().size()) counts[0] = count;
  for (const auto& [table, group] : groups_.get_table_groups()) {
    const uint64_t count =
        writer_.get_totals(table).missing_count + (writer_.is_missing_count_exact(table) ? 0 : 1);
    if (count != 0) counts.emplace_hint(counts.end(), table, count);
  }
  return counts;
}

bool BodyRelinker::has_unknown_files() const {
  return directory_.get_files().has_orphans() || pool_.has_longer_files();
}

bool BodyRelinker::may_find_bodies(TableId table) const {
  const uint64_t count = writer_.get_totals(table).missing_count;
  const auto searched = counts_after_pass_.find(table);
  return !files_.empty() || (has_unknown_files() && count != 0 &&
                             (searched == counts_after_pass_.end() || searched->second != count));
}

void BodyRelinker::on_tick() {
  const bool needs_scan = groups_.get_checkpoint().needs_body_scan();
  const bool is_running = !files_.empty();
  if (!needs_scan && !is_running && !has_unknown_files()) return;
  const TimePoint now = context_.runtime.get_time();
  if (MissingCounts counts = count_missing_bodies(); counts != missing_counts_) {
    has_new_rows_ |= std::ranges::any_of(
        counts, [this](const auto& item) { return item.second > missing_counts_[item.first]; });
    missing_counts_ = std::move(counts);
    count_change_time_ = now;
  }
  if (is_running) return;
  if (missing_counts_.empty() || PICKET_WEAKENED("store_no_relink")) {
    counts_after_pass_.clear();
    for (const uint64_t id : std::set(pool_.get_unscanned_ids())) pool_.set_unscanned(id, false);
    if (needs_scan) groups_.set_needs_body_scan(false);
  } else if (needs_scan ? now >= retry_time_
                        : missing_counts_ != counts_after_pass_ &&
                              now - count_change_time_ >= kStallTime) {
    start_pass();
  }
}

// The orphans go first: most bodies of the other files still have their rows.
void BodyRelinker::start_pass() {
  pass_start_time_ = context_.runtime.get_time();
  first_file_index_ = file_index_ = linked_count_ = 0;
  has_new_rows_ = false;
  for (const FileInfo& orphan : directory_.get_files().get_orphans()) {
    files_.push_back({parse_segment_name(orphan.name).value(),
                      std::min(orphan.size, kLargestSegmentBytes), true});
  }
  for (const uint64_t id : pool_.get_longer_ids()) pool_.set_unscanned(id, true);
  for (const uint64_t id : pool_.get_unscanned_ids()) {
    const Segment& segment = *pool_.find_segment(id);
    files_.push_back({segment.name, segment.size});
  }
  if (files_.empty()) return finish_pass();
  log(LogLevel::kInfo, "searching {} files of body_dir for missing bodies", files_.size());
  // A link raises the end of its file, so the index must first record which files are longer.
  writer_.request_checkpoint([this] { read_next_file(); });
}

void BodyRelinker::finish_pass() {
  const TimePoint now = context_.runtime.get_time();
  if (linked_count_ != 0) {
    log(LogLevel::kWarning, "found {} missing bodies in the files of body_dir", linked_count_);
  }
  counts_after_pass_ = has_new_rows_ ? MissingCounts() : count_missing_bodies();
  retry_time_ = now + kStallTime + (kRetryPauseFactor * (now - pass_start_time_));
  groups_.set_needs_body_scan(file_index_ < files_.size() ||
                              std::ranges::any_of(files_, &File::has_failed));
  files_.clear();
  extents_.clear();
}

void BodyRelinker::read_next_file() {
  if (file_index_ == files_.size() || extents_.size() >= kBatchExtentCount) return start_matching();
  read_headers(0, kReadBytes);
}

// A range that fails is read again block by block, so that one bad sector hides no other extent.
void BodyRelinker::read_headers(uint64_t offset, uint64_t max_length) {
  if (missing_counts_.empty() || context_.has_failed) return finish_pass();
  const File& file = files_[file_index_];
  if (offset >= file.size) {
    ++file_index_;
    return context_.runtime.defer([this] { read_next_file(); });
  }
  const auto on_read = [this, offset, max_length](const Result<Buffer>& bytes) {
    if (bytes.ok() && !bytes->empty()) {
      return read_headers(add_extents(offset, bytes->view()), kReadBytes);
    }
    // An orphan may have been removed for its space.
    if (bytes.ok() || bytes.status().code() == StatusCode::kNotFound) {
      return read_headers(UINT64_MAX, 0);
    }
    if (max_length != kDiskBlockBytes) return read_headers(offset, kDiskBlockBytes);
    PICKET_COVER("store_relink_skipped_block");
    files_[file_index_].has_failed = true;
    read_headers(offset + kDiskBlockBytes, kDiskBlockBytes);
  };
  context_.body_queue->read(DiskPriority::kBackground, format_segment_name(file.name), offset,
                            std::min(max_length, file.size - offset), on_read);
}

// A header is sealed with its file's salt and its offset, so no bytes of a body pass for one.
uint64_t BodyRelinker::add_extents(uint64_t offset, std::string_view bytes) {
  uint64_t position = 0;
  while (position < bytes.size()) {
    const Result<LocatedFrame> located = decode_frame(bytes.substr(position, kExtentHeaderBytes),
                                                      files_[file_index_].name, offset + position);
    if (!located.ok() || located->frame.records_size() != 1) {
      position += kDiskBlockBytes;
      continue;
    }
    const proto::ObjectRecord& object = located->frame.records(0).entry().object();
    extents_.emplace(BodyId{object.checksum(), object.size(), get_version(object)},
                     FoundExtent{file_index_, located->locations.front().offset});
    position = located->end_offset - offset;
  }
  return offset + position;
}

// An entry that is applied from now on has a row by the time of the scan.
void BodyRelinker::start_matching() {
  has_discarded_extent_ = false;
  for (BodyReference& body : groups_.list_unreadable_entries()) add_match(std::move(body));
  writer_.wait_until_written([this] { match_rows(make_row_range(RowKind::kMissing).begin); });
}

void BodyRelinker::match_rows(std::string first_row_key) {
  next_row_key_.clear();
  auto scan_step = [this, directory = groups_.get_directory(),
                    range = RowRange{std::move(first_row_key),
                                     make_row_range(RowKind::kMissing).end}]() -> Result<size_t> {
    size_t row_count = 0;
    const Status status = scan_rows<disk_format::ObjectRow>(
        *context_.index, range, [&](std::string_view row_key, const disk_format::ObjectRow& row) {
          if (row_count++ == kMaxRowsPerStep) {
            next_row_key_ = row_key;
            return false;
          }
          const auto group = directory->table_groups.find(get_row_owner(row_key));
          if (group != directory->table_groups.end()) {
            add_match({group->second, make_object_record(row_key, row)});
          }
          return true;
        });
    if (!status.ok()) return status;
    return row_count;
  };
  context_.run_index_job(kMaintenanceQueue, std::move(scan_step), [this](const auto& row_count) {
    for (size_t index = first_file_index_; !row_count.ok() && index < file_index_; ++index) {
      files_[index].has_failed = true;
    }
    verify_next_match();
  });
}

// Equal bodies take their extents in turn. Rows may also share one.
void BodyRelinker::add_match(BodyReference body) {
  for (const Version version : {get_version(body.object), Version{}}) {
    const BodyId id{body.object.checksum(), body.object.size(), version};
    const auto found = extents_.lower_bound(id);
    if (found == extents_.end() || found->first != id) continue;
    matches_.push_back({std::move(body), id, found->second});
    extents_.insert(extents_.extract(found));
    return;
  }
}

void BodyRelinker::verify_next_match() {
  if (missing_counts_.empty() || context_.has_failed) {
    matches_.clear();
    file_index_ = first_file_index_;
    return finish_pass();
  }
  if (matches_.empty()) {
    if (!next_row_key_.empty()) return match_rows(next_row_key_);
    // The rows of a discarded extent may match another one.
    return has_discarded_extent_ ? start_matching() : finish_batch();
  }
  const Match match = std::move(matches_.back());
  matches_.pop_back();
  const auto on_read = [this, match](const Result<Buffer>& bytes) {
    files_[match.extent.file_index].has_failed |= !bytes.ok();
    const uint32_t size = match.body.object.size();
    const auto verify_body = [bytes, size, checksum = match.body.object.checksum()] {
      return bytes.ok() && (is_body_intact(bytes->view(), size, checksum) ||
                            PICKET_WEAKENED("store_relink_without_verification"));
    };
    context_.process_body(size, verify_body, [this, match](bool is_intact) {
      is_intact ? link_body(match) : discard_extent(match);
    });
  };
  context_.body_queue->read(DiskPriority::kBackground,
                            format_segment_name(files_[match.extent.file_index].name),
                            match.extent.body_offset, match.body.object.size(), on_read);
}

void BodyRelinker::discard_extent(const Match& match) {
  PICKET_COVER("store_relink_discarded_extent");
  const auto [begin, end] = extents_.equal_range(match.id);
  const auto found =
      std::find_if(begin, end, [&](const auto& item) { return item.second == match.extent; });
  if (found != end) extents_.erase(found);
  has_discarded_extent_ = true;
  verify_next_match();
}

void BodyRelinker::link_body(const Match& match) {
  File& file = files_[match.extent.file_index];
  if (file.is_orphan) {
    return directory_.adopt_orphan(file.name, [this, match, &file](auto name) {
      file.has_failed |= !name;
      if (!name) return discard_extent(match);
      file.name = *name;
      file.is_orphan = false;
      link_body(match);
    });
  }
  PICKET_COVER("store_relinked_body");
  ++linked_count_;
  disk_format::Record record = make_body_record(to_number(match.body.group), match.body.object);
  record.set_extent_segment(file.name.id);
  record.set_extent_salt(file.name.salt);
  record.set_extent_offset(match.extent.body_offset);
  log_.append_record(SegmentLog::kRestore, std::move(record), {}, [this] { verify_next_match(); });
}

void BodyRelinker::finish_batch() {
  extents_.clear();
  for (; first_file_index_ < file_index_; ++first_file_index_) {
    const File& file = files_[first_file_index_];
    if (!file.is_orphan && !file.has_failed) pool_.set_unscanned(file.name.id, false);
  }
  writer_.wait_until_written(
      [this] { file_index_ == files_.size() ? finish_pass() : read_next_file(); });
}

}  // namespace picket
