#include "store/body_device/body_directory.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "base/test_hooks.h"
#include "store/segments/extent_format.h"

namespace picket {
namespace {

constexpr size_t kMaxMarksPerBatch = 16384;
constexpr size_t kMaxBodiesPerScan = size_t{1} << 22;  // 64 MiB
// One in each tick, so about 5 s, as for the errors of the index.
constexpr uint32_t kMaxFailedProbeCount = 10;

// What the data directory knows about one file. A salt of 0 matches any.
struct KnownFile {
  uint64_t salt = 0;
  bool is_ambiguous = false;  // Two files have had its id.
  // Empty for a file from a data directory, which had its full size from the start.
  std::optional<uint64_t> end_offset;
};

std::map<uint64_t, KnownFile> list_known_files(const BodyDirectory::FileRows& rows,
                                               const std::vector<ScannedItem>& log) {
  std::map<uint64_t, KnownFile> known;
  for (auto row = rows.lower_bound(kFirstExtentSegmentId); row != rows.end(); ++row) {
    known[row->first].salt = row->second.salt();
    if (row->second.has_end_offset()) known[row->first].end_offset = row->second.end_offset();
  }
  for (const ScannedItem& item : log) {
    for (const disk_format::Record& record : item.located.frame.records()) {
      if (!is_extent_segment(record.extent_segment())) continue;
      KnownFile& file = known[record.extent_segment()];
      if (record.extent_salt() == 0) continue;
      file.is_ambiguous |= file.salt != 0 && file.salt != record.extent_salt();
      if (file.salt == 0) file.end_offset = 0;  // The replay raises it.
      file.salt = record.extent_salt();
    }
  }
  return known;
}

// By file id: the checksum of the body that `log` puts at the start of the file. Up to release
// 0.5.0, a store with one directory logged no salt, so only this identifies a file without a row.
std::map<uint64_t, uint64_t> list_first_checksums(const std::vector<ScannedItem>& log) {
  std::map<uint64_t, uint64_t> checksums;
  for (const ScannedItem& item : log) {
    for (const disk_format::Record& record : item.located.frame.records()) {
      if (record.extent_offset() != kExtentHeaderBytes) continue;
      checksums[record.extent_segment()] = record.entry().object().checksum();
    }
  }
  return checksums;
}

// Blocks. Empty unless the header of the file's first extent is intact.
std::optional<uint64_t> read_first_checksum(Disk& disk, const Segment& segment) {
  const Result<Buffer> header = disk.read_blocking(segment.file_name, 0, kExtentHeaderBytes);
  if (!header.ok()) return std::nullopt;
  const Result<LocatedFrame> located = decode_frame(header->view(), segment.name, 0);
  if (!located.ok() || located->frame.records_size() != 1) return std::nullopt;
  return located->frame.records(0).entry().object().checksum();
}

}  // namespace

Status make_unfinished_move_error(std::string_view name) {
  return {StatusCode::kInvalidArgument,
          fmt::format("body_dir holds {}, which is part of a data directory: move everything but "
                      "the extents-* files to data_dir, as in docs/hardware.md",
                      name)};
}

Status BodyDirectory::load(std::optional<NodeId> node, const disk_format::Boot& boot,
                           FoundSegments& segments) {
  if (!segments.extents.empty()) {
    return {StatusCode::kInvalidArgument,
            fmt::format("body_dir is set, but data_dir still holds {}: move every extents-* file "
                        "to body_dir",
                        segments.extents.begin()->second.file_name)};
  }
  node_ = node.value_or(NodeId{boot.node()});
  if (boot.incarnation() != 0 && NodeId{boot.node()} != node_) {
    return {StatusCode::kInvalidArgument,
            fmt::format("the data directory belongs to node {}, and this is node {}", boot.node(),
                        to_number(node_))};
  }
  const uint64_t cluster_id = boot.cluster_id();
  Disk& disk = context_.body_queue->get_disk();
  const Result<std::vector<FileInfo>> files = disk.list_files();
  if (!files.ok()) return files.status();
  RecoveryReader reader(disk, context_.settings.skips_unreadable_blocks);
  if (Status status = state_file_.load(reader, *files); !status.ok()) return status;
  const disk_format::State& state = state_file_.get_state();
  const bool is_other_cluster =
      cluster_id != 0 && get_cluster_id() != 0 && cluster_id != get_cluster_id();
  if (state.sequence() != 0 && (NodeId{state.boot().node()} != node_ || is_other_cluster) &&
      !PICKET_WEAKENED("store_accept_foreign_bodies")) {
    return {StatusCode::kInvalidArgument,
            fmt::format("body_dir belongs to node {}{}, and this is node {}: mount the right disk "
                        "there, or an empty one",
                        state.boot().node(), is_other_cluster ? " of another cluster" : "",
                        to_number(node_))};
  }
  has_copied_files_ = std::ranges::count(*files, kBodyStateFileName, &FileInfo::name) == 0 &&
                      !PICKET_WEAKENED("store_trust_copied_files");
  const auto data_file = std::ranges::find_if(*files, [](const FileInfo& file) {
    return file.name.starts_with("segment-") || file.name.starts_with("store-");
  });
  if (data_file != files->end()) return make_unfinished_move_error(data_file->name);
  // One by one, because a restore may have left several files with one id.
  for (const FileInfo& file : *files) {
    Result<FoundSegments> found = find_segments({file});
    if (!found.ok()) return found.status();
    segments.extents.merge(found->extents);
    duplicate_files_.merge(found->extents);
  }
  return {};
}

Status BodyDirectory::check_moved_files(const disk_format::Checkpoint& checkpoint,
                                        const FileRows& rows, const std::vector<ScannedItem>& log,
                                        const FoundSegments& segments) {
  if (state_file_.get_state().sequence() != 0 || checkpoint.body_token() != 0) return {};
  const std::map<uint64_t, uint64_t> first_checksums = list_first_checksums(log);
  std::multimap<uint64_t, Segment> files = duplicate_files_;
  files.insert(segments.extents.begin(), segments.extents.end());
  std::map<uint64_t, std::string> foreign_names;
  // Another replica may start with the same body, so that excuses only the files with its id.
  std::vector<uint64_t> matched_ids;
  const std::map<uint64_t, KnownFile> known_files = list_known_files(rows, log);
  for (const auto& [id, segment] : files) {
    if (const auto known = known_files.find(id);
        known != known_files.end() && known->second.salt != 0) {
      if (known->second.salt == segment.name.salt) return {};
      foreign_names[id] = segment.file_name;
    } else if (const auto logged = first_checksums.find(id); logged != first_checksums.end()) {
      const auto checksum = read_first_checksum(context_.body_queue->get_disk(), segment);
      if (checksum == logged->second) {
        matched_ids.push_back(id);
      } else if (checksum) {
        foreign_names[id] = segment.file_name;
      }
    }
  }
  for (const uint64_t id : matched_ids) foreign_names.erase(id);
  if (foreign_names.empty()) return {};
  return {
      StatusCode::kInvalidArgument,
      fmt::format("body_dir has no owner yet, and data_dir knows none of its files, but another "
                  "file with the id of {}: set both to the directories of one node",
                  foreign_names.begin()->second)};
}

void BodyDirectory::match_files(const disk_format::Checkpoint& checkpoint, FileRows& rows,
                                const std::vector<ScannedItem>& log, FoundSegments& segments) {
  const uint64_t token = state_file_.get_state().body_token();
  has_other_token_ =
      token != checkpoint.body_token() &&
      (!checkpoint.has_previous_body_token() || token != checkpoint.previous_body_token()) &&
      !PICKET_WEAKENED("store_ignore_body_token");
  std::multimap<uint64_t, Segment> found = std::exchange(duplicate_files_, {});
  found.merge(std::exchange(segments.extents, {}));
  for (const auto& [id, known] : list_known_files(rows, log)) {
    Segment& segment = segments.extents[id];
    const auto range = found.equal_range(id);
    const auto file =
        std::find_if(range.first, range.second, [&, salt = known.salt](const auto& item) {
          return salt == 0 ? std::next(range.first) == range.second : salt == item.second.name.salt;
        });
    if (file == range.second || known.is_ambiguous) {
      segment = {.name = {id, known.salt}, .end_offset = known.end_offset.value_or(1)};
      continue;
    }
    segment = std::move(found.extract(file).mapped());
    segment.end_offset = known.end_offset.value_or(segment.name.size);
    segment.allocated_bytes = segment.name.size;
    const auto row = rows.find(id);
    // A row has written_bytes only once its file is closed.
    segment.has_unknown_end = !known.end_offset &&
                              (row == rows.end() || row->second.written_bytes() == 0) &&
                              !PICKET_WEAKENED("store_trust_moved_file_end");
    if (row == rows.end()) continue;
    // Its erased bodies may be back.
    if (has_other_token_ || !row->second.has_allocated_bytes()) continue;
    segment.allocated_bytes = row->second.allocated_bytes();
  }
  for (auto& [id, segment] : found) {
    if (segment.size == 0 && !segments.extents.contains(id)) {
      segment.allocated_bytes = segment.name.size;
      segments.extents[id] = std::move(segment);  // It is dead.
    } else {
      PICKET_COVER("store_found_body_orphan");
      segments.body_orphans.push_back({segment.file_name, segment.size});
    }
  }
  if (has_other_token_) {
    for (auto row = rows.lower_bound(kFirstExtentSegmentId); row != rows.end(); ++row) {
      row->second.clear_written_bytes();
    }
  }
  for (const auto& [id, segment] : segments.extents) used_ids_.insert(id);
  files_.load(segments, checkpoint);
}

bool BodyDirectory::may_lack_body(BodyLocation location, uint64_t size) const {
  return is_extent_segment(location.segment) &&
         (has_other_token_ || pool_.find_readable(location, size) == nullptr);
}

Result<BodyDirectory::FileBodies> BodyDirectory::list_moved_bodies(uint64_t first_id) {
  FileBodies files;
  uint64_t end_id = UINT64_MAX;
  size_t body_count = 0;
  const auto add_body = [&](BodyLocation location, const auto& body) {
    const uint64_t id = location.segment;
    if (!is_extent_segment(id) || id < first_id || id >= end_id) return;
    std::vector<StoredBody>& bodies = files[id];
    const StoredBody stored{location.offset, body.size(), body.checksum()};
    if (has_copied_files_ || bodies.empty()) {
      bodies.push_back(stored);
      ++body_count;
    } else if (stored.offset > bodies.front().offset) {
      bodies.front() = stored;
    }
    if (body_count <= kMaxBodiesPerScan || files.size() == 1) return;
    const auto last = files.extract(std::prev(files.end()));
    end_id = last.key();
    body_count -= last.mapped().size();
  };
  groups_.visit_unapplied_puts([&](GroupId, const proto::ObjectRecord& object,
                                   BodyLocation location) { add_body(location, object); });
  const Status status =
      scan_rows<disk_format::ObjectRow>(*context_.index, make_row_range(RowKind::kObject),
                                        [&](std::string_view, const disk_format::ObjectRow& row) {
                                          if (!row.is_unreadable())
                                            add_body(get_location(row), row);
                                          return true;
                                        });
  if (!status.ok()) return status;
  return files;
}

// A file from a data directory had its full length from the start, so only its content shows
// whether its copy is complete. Of a file that has stayed in place, only the last body is read.
Result<bool> BodyDirectory::are_moved_bodies_intact() {
  const auto is_intact = [this](uint64_t id, const StoredBody& body) {
    const Segment* segment = pool_.find_readable({id, body.offset}, body.size);
    if (segment == nullptr) return false;
    const Result<Buffer> bytes =
        context_.body_queue->get_disk().read_blocking(segment->file_name, body.offset, body.size);
    return bytes.ok() && is_body_intact(bytes->view(), body.size, body.checksum);
  };
  for (uint64_t first_id = 0;;) {
    Result<FileBodies> files = list_moved_bodies(first_id);
    if (!files.ok()) return files.status();
    if (files->empty()) return true;
    log(LogLevel::kInfo, "verifying {} files that were moved to body_dir", files->size());
    for (auto& [id, bodies] : *files) {
      std::ranges::sort(bodies, {}, &StoredBody::offset);
      if (!std::ranges::all_of(bodies, std::bind_front(is_intact, id))) return false;
    }
    first_id = files->rbegin()->first + 1;
  }
}

Status BodyDirectory::mark_lost_bodies() {
  const uint64_t token = state_file_.get_state().body_token();
  const disk_format::Checkpoint& checkpoint = groups_.get_checkpoint();
  if (token == 0 && !has_other_token_ && !PICKET_WEAKENED("store_trust_moved_files")) {
    const Result<bool> are_intact = are_moved_bodies_intact();
    if (!are_intact.ok()) return are_intact.status();
    has_other_token_ = !*are_intact;
  }
  const auto may_have_lost_body = [this](const auto& item) {
    const Segment& segment = item.second;
    const bool is_short =
        segment.size < segment.end_offset && !PICKET_WEAKENED("store_ignore_short_body_file");
    return segment.get_live_bytes() != 0 &&
           (has_other_token_ || is_short || segment.file_name.empty());
  };
  const bool has_loss = std::ranges::any_of(pool_.get_extent_segments(), may_have_lost_body);
  if (has_loss || has_other_token_) groups_.set_needs_body_scan(true);
  if (checkpoint.needs_body_scan() && !PICKET_WEAKENED("store_erase_unscanned_file")) {
    for (const auto& [id, segment] : pool_.get_extent_segments()) {
      if (!segment.file_name.empty()) pool_.set_unscanned(id, true);
    }
  }
  if (!has_loss && !has_other_token_ && checkpoint.body_token() != 0) return {};
  if (has_loss) {
    PICKET_COVER("store_lost_body_directory");
    uint64_t marked_count = 0;
    if (Status status = mark_rows(marked_count); !status.ok()) return status;
    log(LogLevel::kError,
        "body_dir is empty, incomplete, or older or newer than data_dir: {} more bodies are "
        "missing",
        marked_count);
  }
  if (has_other_token_ || checkpoint.body_token() == 0) {
    groups_.set_body_tokens(context_.runtime.get_random() | 1, token);
    pool_.rewrite_extent_rows();
  }
  const Status status = writer_.write_batch_blocking();
  return status.ok() ? context_.index->flush() : status;
}

Status BodyDirectory::mark_rows(uint64_t& marked_count) {
  std::vector<BodyReference> entry_bodies;
  groups_.visit_unapplied_puts([&](GroupId group, const proto::ObjectRecord& object,
                                   BodyLocation location) {
    // The start has read the bodies of the others.
    if (object.sequence() <= groups_.get_commit_sequence(group) &&
        may_lack_body(location, object.size()) && !PICKET_WEAKENED("store_trust_unapplied_body")) {
      entry_bodies.push_back({group, object, location});
    }
  });
  for (const BodyReference& body : entry_bodies) groups_.mark_entry_unreadable(body);
  marked_count = entry_bodies.size();
  RowRange range = make_row_range(RowKind::kObject);
  for (size_t batch_count = kMaxMarksPerBatch; batch_count == kMaxMarksPerBatch;) {
    batch_count = 0;
    std::string last_key;
    Status status = scan_rows<disk_format::ObjectRow>(
        *context_.index, range, [&](std::string_view row_key, const disk_format::ObjectRow& row) {
          if (row.is_unreadable() || !may_lack_body(get_location(row), row.size())) return true;
          last_key = row_key;
          writer_.add_operation(
              {.type = ObjectOperation::Type::kMarkUnreadable, .row_key = last_key, .row = row});
          return ++batch_count < kMaxMarksPerBatch;
        });
    if (status.ok()) status = writer_.write_batch_blocking();
    if (!status.ok()) return status;
    range.begin = std::move(last_key);
    marked_count += batch_count;
  }
  return {};
}

// Another index has chosen the orphan's id, so a file of this one may have it too.
void BodyDirectory::adopt_orphan(SegmentName name,
                                 std::function<void(std::optional<SegmentName>)> done) {
  const uint64_t id =
      used_ids_.insert(name.id).second ? name.id : pool_.allocate_extent_segment_id();
  files_.adopt_orphan(name, id, [this, done = std::move(done)](std::optional<Segment> segment) {
    if (!segment) return done(std::nullopt);
    PICKET_COVER("store_adopted_orphan");
    pool_.adopt_extent_segment(*segment);
    writer_.request_checkpoint(std::bind_front(done, segment->name));
  });
}

void BodyDirectory::on_tick() {
  const disk_format::Checkpoint& checkpoint = groups_.get_checkpoint();
  const uint64_t cluster_id = checkpoint.boot().cluster_id();
  if (!is_writing_state_ && (checkpoint.has_previous_body_token() ||
                             (cluster_id != 0 && cluster_id != get_cluster_id()))) {
    write_state([](bool) {});
  }
  if (state_file_.has_file() && !is_probing_ && context_.body_queue->needs_probe()) probe_device();
}

// A write replaces a bad sector, so only a device that reads nothing keeps failing this.
void BodyDirectory::probe_device() {
  is_probing_ = true;
  const auto on_read = [this](const Result<Buffer>& bytes) {
    is_probing_ = false;
    failed_probe_count_ =
        bytes.status().code() == StatusCode::kIoError ? failed_probe_count_ + 1 : 0;
    if (failed_probe_count_ == kMaxFailedProbeCount) {
      PICKET_COVER("store_found_unreadable_body_device");
      context_.stop_on_failure("read body_dir", bytes.status());
    } else if (failed_probe_count_ != 0 && !is_writing_state_) {
      write_state([](bool) {});
    }
  };
  context_.body_queue->read(DiskPriority::kBackground, kBodyStateFileName, 0, kDiskBlockBytes,
                            on_read);
}

void BodyDirectory::replace_token(std::function<void(bool)> done) {
  const disk_format::Checkpoint& checkpoint = groups_.get_checkpoint();
  if (is_writing_state_ || !state_file_.has_file() || checkpoint.has_previous_body_token()) {
    return done(false);
  }
  is_writing_state_ = true;
  groups_.set_body_tokens(context_.runtime.get_random() | 1, checkpoint.body_token());
  writer_.request_checkpoint([this, done = std::move(done)] { write_state(done); });
}

void BodyDirectory::write_state(std::function<void(bool)> done) {
  is_writing_state_ = true;
  const disk_format::Checkpoint& checkpoint = groups_.get_checkpoint();
  disk_format::State& state = state_file_.get_state();
  state.set_body_token(checkpoint.body_token());
  state.mutable_boot()->set_node(to_number(node_));
  if (const uint64_t id = checkpoint.boot().cluster_id()) state.mutable_boot()->set_cluster_id(id);
  state_file_.write_state([this, done = std::move(done)] {
    if (context_.has_failed) return;
    is_writing_state_ = false;
    if (state_file_.has_file()) {
      groups_.set_body_tokens(groups_.get_checkpoint().body_token(), std::nullopt);
    }
    done(state_file_.has_file());
  });
}

}  // namespace picket
