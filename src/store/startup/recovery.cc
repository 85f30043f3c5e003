#include "store/startup/recovery.h"

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

// A log that is longer than this many checkpoint intervals has had an index.
constexpr uint64_t kMaxReplayedCheckpoints = 16;

using Bodies = std::map<std::pair<GroupId, uint64_t>, Buffer>;

// Returns whether the log alone can rebuild the index, as it can until the first checkpoint.
bool is_log_complete(const SegmentMap& segments, const disk_format::State& state,
                     const StoreSettings& settings) {
  uint64_t bytes = 0;
  for (const auto& [id, segment] : segments) bytes += segment.size;
  const uint64_t limit = std::max(settings.checkpoint_bytes, settings.max_segment_bytes);
  return state.min_index_number() == 0 && (segments.empty() || segments.begin()->first == 1) &&
         bytes / kMaxReplayedCheckpoints <= std::max(limit, uint64_t{kMaxBodyBytes});
}

// The flag reaches the index in a later write than the rows, so a crash only repeats the rebuild.
Status add_bucket_rows(KeyValueIndex& index, const IndexTotals& totals) {
  std::vector<TableId> tables;
  uint64_t record_count = 0;
  for (const auto& [table, table_totals] : totals.tables) {
    tables.push_back(table);
    record_count += table_totals.object_count;
  }
  log(LogLevel::kInfo, "computing the totals of each bucket from {} index records", record_count);
  return rebuild_bucket_rows(index, tables);
}

// An index that is older than its last checkpoint is usable if the log after it is complete.
// So is one with a `journal_error`, which may be transient and therefore never means corruption.
Status check_index_age(RecoveryReader& reader, const SegmentMap& segments,
                       const disk_format::LogTail& tail, const disk_format::State& state,
                       const Status& journal_error) {
  const bool is_outdated = tail.frame_number() < state.min_index_number();
  if (!is_outdated && journal_error.ok()) return {};
  if (is_outdated && state.min_index_number() > state.durable_number()) {
    return {StatusCode::kCorruption, "it was found corrupt before this start"};
  }
  const Result<ScannedLog> scanned = scan_log(reader, segments, tail, state);
  if (!scanned.ok()) return scanned.status();
  if (scanned->has_damage()) {
    if (!journal_error.ok()) return journal_error;
    return {StatusCode::kCorruption,
            "it is older than its last checkpoint, and the log since then is incomplete"};
  }
  if (!is_outdated) return {};
  log(LogLevel::kWarning,
      "the index ends at frame {}, before its last checkpoint at frame {}: replaying the log",
      tail.frame_number(), state.min_index_number());
  return {};
}

// A file of the index that the device cannot read is damage only if the other files are readable,
// and the settings say so.
Status classify_index_error(const Status& status, const StoreSettings& settings,
                            const RecoveryReader& reader) {
  if (!is_device_error(status)) return status;
  const bool is_damage = settings.replaces_unreadable_index && reader.get_skipped_count() == 0;
  return {is_damage ? StatusCode::kCorruption : StatusCode::kUnavailable, status.message()};
}

Result<IndexImage> read_index(KeyValueIndex& index, bool verifies_files) {
  if (Status status = index.open_read_only(); !status.ok()) return status;
  for (std::string name; verifies_files; verifies_files = !name.empty()) {
    const Result<VerifiedIndexFile> file = index.verify_next_file(name);
    if (!file.ok()) return file.status();
    name = file->name;
  }
  return load_index_image(index);
}

// Opens the index read-only, and fails unless it is usable.
Result<IndexImage> open_index(const StoreContext& context, RecoveryReader& reader,
                              const SegmentMap& segments, const disk_format::State& state,
                              bool needs_checkpoint) {
  KeyValueIndex& index = *context.index;
  Result<IndexImage> image =
      read_index(index, state.has_index_io_error() && context.settings.verifies_index_after_error);
  if (!image.ok()) return classify_index_error(image.status(), context.settings, reader);
  const Status journal_error = index.get_journal_error();
  if (!image->checkpoint && needs_checkpoint) {
    if (!journal_error.ok()) return journal_error;
    return Status(StatusCode::kCorruption, "it is absent or empty");
  }
  Status status;
  if (image->checkpoint) {
    status = check_index_age(reader, segments, image->checkpoint->tail(), state, journal_error);
  }
  if (!status.ok()) return status;
  return image;
}

Result<IndexImage> reset_index(KeyValueIndex& index) {
  const Status status = index.reset();
  if (!status.ok()) return status;
  return IndexImage{};
}

// After the loss of an index the store starts empty, beyond all that it ever wrote.
disk_format::Checkpoint make_first_checkpoint(const FoundSegments& segments,
                                              const disk_format::State& state, bool is_index_lost) {
  disk_format::Checkpoint checkpoint;
  checkpoint.set_format_version(kStoreFormatVersion);
  checkpoint.set_has_bucket_rows(true);
  disk_format::LogTail& tail = *checkpoint.mutable_tail();
  tail.set_segment(1);
  if (is_index_lost) {
    PICKET_COVER("store_lost_index");
    log(LogLevel::kError,
        "the index is lost: the store starts empty, and keeps its {} segments until it is repaired "
        "or needs space",
        segments.log.size() + segments.extents.size());
    tail.set_frame_number(std::max(state.durable_number(), state.min_index_number()) +
                          kLostIndexGap);
    tail.set_position(state.durable_position() + kLostIndexGap);
    tail.set_generation(tail.frame_number());
    if (!segments.log.empty()) tail.set_segment(segments.log.rbegin()->first + 1);
    if (!segments.extents.empty()) {
      checkpoint.set_first_extent_segment(segments.extents.rbegin()->first + 1);
    }
    checkpoint.set_first_segment(tail.segment());
  }
  return checkpoint;
}

// Returns whether any synced frame was lost.
bool replay_log(StoreParts& parts, std::vector<ScannedItem> items,
                std::map<GroupId, GroupImage>& images) {
  bool has_lost_frames = false;
  for (ScannedItem& item : items) {
    if (item.damage) {
      has_lost_frames = true;
      parts.groups.record_damage(*item.damage);
      continue;
    }
    for (const disk_format::Record& record : item.located.frame.records()) {
      if (record.type() == disk_format::RECORD_REMOVE_GROUP) images.erase(GroupId{record.group()});
    }
    parts.replay_frame(item.located);
  }
  return has_lost_frames;
}

// Loads the bodies above each group's commit position, and ends its log before a damaged one.
Result<Bodies> load_uncommitted_bodies(StoreParts& parts, RecoveryReader& reader) {
  const StoreContext& context = parts.context;
  RecoveryReader body_reader(context.body_queue ? context.body_queue->get_disk() : context.disk,
                             context.settings.skips_unreadable_blocks);
  std::vector<BodyReference> references;
  parts.groups.visit_unapplied_puts(
      [&](GroupId group, const proto::ObjectRecord& object, BodyLocation location) {
        if (object.size() != 0 && object.sequence() > parts.groups.get_commit_sequence(group)) {
          references.push_back({group, object, location});
        }
      });
  Bodies bodies;
  for (const auto& [group, object, location, is_unreadable] : references) {
    const Segment* segment = parts.pool.find_readable(location, object.size());
    const bool is_in_body_directory = context.is_in_body_directory(location.segment);
    Result<Buffer> body = segment == nullptr
                              ? Buffer()
                              : (is_in_body_directory ? body_reader : reader)
                                    .read_range(segment->file_name, location.offset, object.size());
    if (!body.ok()) return body.status();
    if (is_body_intact(body->view(), object.size(), object.checksum())) {
      bodies[{group, object.sequence()}] = std::move(*body);
    } else if (is_in_body_directory && segment == nullptr &&
               context.settings.waits_for_lost_bodies) {
      // If every member has started without its disk, the write would be lost with its entry.
      return Status(
          StatusCode::kUnavailable,
          fmt::format("body_dir lacks the body of a recent write to group {}: is its disk mounted?",
                      to_number(group)));
    } else {
      PICKET_COVER("store_damaged_uncommitted_body");
      parts.groups.truncate_damaged_log(group, object.sequence());
    }
  }
  return bodies;
}

RecoveredState describe_state(const StoreParts& parts, std::map<GroupId, GroupImage>& images,
                              const Bodies& bodies) {
  const disk_format::Checkpoint& checkpoint = parts.groups.get_checkpoint();
  const disk_format::Boot& boot = checkpoint.boot();
  RecoveredState state{
      {boot.cluster_id(), NodeId{boot.node()}, boot.incarnation(), BootId{boot.boot_id()}},
      parts.log.get_tail().position(),
      checkpoint.damaged(),
      parts.groups.describe_groups()};
  state.initial_group_count = boot.initial_group_count();
  state.feature_version = boot.feature_version();
  state.boot_details = boot.boot_details();
  if (parts.body_directory) state.body_cluster_id = parts.body_directory->get_cluster_id();
  for (const uint32_t peer : boot.peers()) state.peers.push_back(NodeId{peer});
  for (const disk_format::RetainedTable& retained : checkpoint.retained_tables()) {
    state.retained_copies.push_back({GroupId{retained.group()}, get_alias(retained)});
  }
  for (RecoveredGroup& group : state.groups) {
    group.requests = std::move(images[group.group].requests);
    for (RecoveredEntry& entry : group.log) {
      const auto body = bodies.find({group.group, entry.entry.object().sequence()});
      if (body != bodies.end()) entry.body = body->second;
    }
  }
  return state;
}

void load_parts(StoreParts& parts, FoundSegments segments, const ScannedLog& scanned,
                const disk_format::Checkpoint& checkpoint, IndexImage& image) {
  const disk_format::LogTail& tail = scanned.tail;
  if (parts.body_directory) {
    parts.body_directory->match_files(checkpoint, image.file_rows, scanned.items, segments);
  }
  parts.files.load(segments, checkpoint);
  parts.pool.load(std::move(segments), tail, checkpoint, image.file_rows);
  parts.log.load(tail);
  parts.groups.load(checkpoint, image.groups);
  for (const auto& [table, totals] : image.totals.tables) {
    // It was being staged or removed.
    if (!parts.groups.get_table_groups().contains(table)) parts.writer.drop_table(table);
  }
  parts.writer.load(std::move(image.totals), std::move(image.checksum));
}

// Fails for what a move to two directories leaves behind, which would count as an empty disk.
Status check_data_directory(const std::vector<FileInfo>& files, const FoundSegments& segments) {
  const auto has_file = [&](const char* name) {
    return std::ranges::count(files, name, &FileInfo::name) != 0;
  };
  if (!has_file(kBodyStateFileName) &&
      (segments.extents.empty() || !segments.log.empty() || has_file(kStateFileName))) {
    return {};
  }
  return {StatusCode::kInvalidArgument,
          fmt::format("data_dir holds {}, so it is a body directory: finish the move in "
                      "docs/hardware.md and set it as body_dir, or empty it",
                      has_file(kBodyStateFileName) ? kBodyStateFileName : "only extents-* files")};
}

// Lists the segments of both directories, unless those do not belong together.
Result<FoundSegments> list_segments(StoreParts& parts, const std::vector<FileInfo>& files,
                                    std::optional<NodeId> node) {
  Result<FoundSegments> found = find_segments(files);
  if (!found.ok()) return found;
  if (Status status = check_data_directory(files, *found); !status.ok()) return status;
  if (!parts.body_directory) return found;
  const disk_format::Boot& boot = parts.state_file.get_state().boot();
  const Status status = parts.body_directory->load(node, boot, *found);
  if (!status.ok()) return status;
  return found;
}

// Makes the index writable, and stores what the start has found.
Status write_index(StoreParts& parts, bool is_open, bool has_damage,
                   const std::optional<IndexTotals>& totals_without_bucket_rows,
                   const RecoveryReader& reader) {
  const StoreContext& context = parts.context;
  Status status = is_open ? Status() : context.index->open();
  if (status.ok() && totals_without_bucket_rows) {
    status = add_bucket_rows(*context.index, *totals_without_bucket_rows);
  }
  if (!status.ok()) return status;
  status = classify_index_error(parts.writer.write_batch_blocking(), context.settings, reader);
  // New frames may overwrite the evidence of damage, so the index must record it first.
  if (status.ok() && has_damage) status = context.index->flush();
  if (!status.ok() || !parts.body_directory || !context.settings.runs_maintenance) return status;
  return classify_index_error(parts.body_directory->mark_lost_bodies(), context.settings, reader);
}

}  // namespace

Result<RecoveredState> recover_store(StoreParts& parts, bool resets_index,
                                     const BodyDisk& body_disk) {
  const StoreContext& context = parts.context;
  const Result<std::vector<FileInfo>> files = context.disk.list_files();
  if (!files.ok()) return files.status();
  RecoveryReader reader(context.disk, context.settings.skips_unreadable_blocks);
  Status status = parts.state_file.load(reader, *files);
  if (!status.ok()) return status;
  const disk_format::State& state = parts.state_file.get_state();
  Result<FoundSegments> found = list_segments(parts, *files, body_disk.node);
  if (!found.ok()) return found.status();
  FoundSegments segments = std::move(*found);
  const bool needs_checkpoint = !is_log_complete(segments.log, state, context.settings);
  Result<IndexImage> image =
      resets_index ? reset_index(*context.index)
                   : open_index(context, reader, segments.log, state, needs_checkpoint);
  if (!image.ok()) return image.status();
  parts.state_file.get_state().clear_has_index_io_error();

  std::optional<IndexTotals> totals_without_bucket_rows;
  if (image->checkpoint && !image->checkpoint->has_bucket_rows()) {
    totals_without_bucket_rows = image->totals;
    image->checkpoint->set_has_bucket_rows(true);
  }
  const bool is_index_lost = !image->checkpoint && needs_checkpoint;
  const disk_format::Checkpoint checkpoint =
      image->checkpoint ? *image->checkpoint
                        : make_first_checkpoint(segments, state, is_index_lost);
  if (checkpoint.body_token() != 0 && !parts.body_directory) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("the data directory keeps its large bodies in a body directory, and "
                              "{} is not set",
                              body_disk.option_name));
  }
  Result<ScannedLog> scanned = scan_log(reader, segments.log, checkpoint.tail(), state);
  if (!scanned.ok()) return scanned.status();
  const bool is_index_outdated = checkpoint.tail().frame_number() < state.min_index_number();
  if (parts.body_directory && !is_index_outdated) {
    status = parts.body_directory->check_moved_files(checkpoint, image->file_rows, scanned->items,
                                                     segments);
    if (!status.ok()) return status;
  }
  if (is_index_lost) scanned->items.push_back({.damage = LogDamage{.affects_all_groups = true}});
  if (is_index_lost || checkpoint.damaged()) parts.state_file.get_state().clear_repaired_age_ms();
  if (is_index_outdated) {
    // The lost checkpoints released the originals of these copies.
    Result<std::vector<ScannedItem>> copies =
        scan_copy_segments(reader, segments.log, checkpoint.tail().segment());
    if (!copies.ok()) return copies.status();
    std::ranges::move(*copies, std::back_inserter(scanned->items));
  }
  if (reader.get_skipped_count() != 0) {
    // A synced frame may look like a torn write, and each block may hide a later generation.
    scanned->items.push_back({.damage = LogDamage{.affects_all_groups = true}});
    scanned->tail.set_generation(scanned->tail.generation() + reader.get_skipped_count());
  }

  load_parts(parts, std::move(segments), *scanned, checkpoint, *image);
  parts.groups.set_initial_group_count(state.boot().initial_group_count());
  const bool has_lost_frames = replay_log(parts, std::move(scanned->items), image->groups);
  if (has_lost_frames && state.boot().boot_id() > parts.groups.get_checkpoint().boot().boot_id()) {
    parts.groups.set_boot(state.boot());
  }
  const Result<Bodies> bodies = load_uncommitted_bodies(parts, reader);
  if (!bodies.ok()) return bodies.status();
  const bool has_damaged_groups = parts.groups.finish_replay();

  // Opening for writing deletes the tables that a damaged MANIFEST does not list, and adds a file.
  // So it follows the checks of the index, and the reads after which a start may be repeated.
  status = write_index(parts, resets_index, has_lost_frames || has_damaged_groups,
                       totals_without_bucket_rows, reader);
  if (!status.ok()) return status;
  parts.pool.finish_recovery(scanned->tail.segment());
  RecoveredState recovered = describe_state(parts, image->groups, *bodies);
  status = classify_index_error(parts.fragments.load(recovered.groups), context.settings, reader);
  if (!status.ok()) return status;
  recovered.map_epoch = Epoch{state.map_epoch()};
  return recovered;
}

}  // namespace picket
