#include "store/store_parts.h"

#include <algorithm>

#include "base/numbers.h"
#include "base/test_hooks.h"
#include "store/startup/stored_epochs.h"

namespace picket {
namespace {

// Divisors of settings.erase_time. Compaction needs three quarters after a retained table's
// removal. Orphans count from the repair of the last group.
constexpr uint64_t kRetentionDivisor = 4;
constexpr uint64_t kOrphanDivisor = 8;
// I/O errors of the index stop the node once they have recurred for kIndexErrorTimeout. An error
// that follows the previous one by more than kMaxIndexErrorInterval starts a new series.
constexpr Duration kIndexErrorTimeout = std::chrono::seconds(5);
constexpr Duration kMaxIndexErrorInterval = std::chrono::minutes(10);
// Of a segment: the end of a log that cannot be recycled, which is kept for activations and boots.
constexpr uint64_t kLogReserveDivisor = 4;

uint64_t count_milliseconds(Duration duration) { return duration / std::chrono::milliseconds(1); }

}  // namespace

StoreParts::StoreParts(Runtime& runtime, Disk& disk, Disk* body_disk,
                       std::shared_ptr<KeyValueIndex> index, const StoreSettings& settings)
    : context{runtime,
              disk,
              std::move(index),
              settings,
              [this](const Status& status) { on_index_corruption(status); },
              [this](const Status& status) { on_index_io_error(status); },
              std::bind_front(&StoreParts::stop_on_index_failure, this),
              body_disk == nullptr ? nullptr : std::make_unique<BodyQueue>(runtime, *body_disk)},
      state_file(context, disk, kStateFileName),
      files(context, nullptr),
      body_directory(body_disk == nullptr
                         ? nullptr
                         : std::make_unique<BodyDirectory>(context, pool, writer, groups)),
      pool(context, files,
           {.on_space_change = [this] { resume_writes(); },
            .on_extent_segment_released =
                [this](Segment dead) { allocator.release_file(std::move(dead)); }}),
      cache(settings, runtime.get_random()),
      log(context, pool,
          {.on_frame_durable = [this](LocatedFrame& located) { on_frame_durable(located); },
           .on_position_durable =
               [this] {
                 sequencer.on_position_durable();
                 if (listener.on_durable) listener.on_durable();
               },
           .is_paused = [this] { return writer.is_overloaded(); },
           .on_no_space = [this](uint32_t group) { return sequencer.stall_group(group); },
           .on_copies_dropped = [this] { compactor.abandon_passes(); }}),
      allocator(context, body_directory ? body_directory->get_files() : files, pool,
                [this] { resume_writes(); }),
      extents(context, pool, allocator),
      sequencer(context, log, allocator, extents),
      writer(context, pool, cache,
             {.collect_changes =
                  [this](std::vector<IndexChange>& changes) {
                    pool.collect_changes(changes);
                    groups.collect_changes(log.get_tail(), changes);
                    return log.get_tail().frame_number();
                  },
              .on_missing_count_change =
                  [this](TableId table) {
                    const auto found = groups.get_table_groups().find(table);
                    if (found != groups.get_table_groups().end()) {
                      report_missing_bodies(found->second);
                    }
                  },
              .on_batch_written = [this] { on_batch_written(); },
              .on_flushed =
                  [this](uint64_t frame_number) {
                    state_file.get_state().set_min_index_number(frame_number);
                    update_state_file().write_state({});
                  }}),
      groups(pool, cache, writer),
      scanner(context, writer, groups),
      reader(context, pool, cache, writer, groups, scanner),
      snapshots(context, sequencer, writer, groups,
                [this](GroupId group) { report_missing_bodies(group); }),
      copies(context, pool, sequencer, writer,
             [this](LocatedFrame& located) { on_frame_durable(located); }),
      compactor(context, files, pool, log, sequencer, copies, writer, groups, cache),
      body_eraser(body_directory ? std::make_unique<BodyEraser>(context, *body_directory, pool,
                                                                allocator, copies, writer, groups)
                                 : nullptr),
      body_relinker(body_directory ? std::make_unique<BodyRelinker>(context, *body_directory, pool,
                                                                    log, writer, groups)
                                   : nullptr) {}

void StoreParts::start(Store::Listener store_listener) {
  listener = std::move(store_listener);
  context.is_started = true;
  if (body_relinker) {
    context.may_find_bodies = std::bind_front(&BodyRelinker::may_find_bodies, body_relinker.get());
  }
  sequencer.start(listener);
  had_lost_segments_ = !pool.get_lost_ids().empty();
  writer.continue_drops();
  on_tick();
}

StateFile& StoreParts::update_state_file() {
  disk_format::State& state = state_file.get_state();
  state.set_durable_number(log.get_tail().frame_number());
  state.set_durable_position(log.get_tail().position());
  state.clear_durable_summary();
  if (const auto& summary = log.get_durable_summary()) *state.mutable_durable_summary() = *summary;
  *state.mutable_boot() = groups.get_checkpoint().boot();
  state.mutable_boot()->clear_boot_details();  // It can exceed the file's slot.
  state.mutable_group_bitmap()->assign(kGroupBitmapBytes, '\0');
  for (const auto& [table, group] : groups.get_table_groups())
    set_group_bit(*state.mutable_group_bitmap(), group);
  return state_file;
}

void StoreParts::on_tick() {
  if (context.has_failed || !context.settings.runs_maintenance) return;
  // Ages count ticks, so no clock that is wrong or jumps can end a retention early.
  const uint64_t elapsed_ms = count_milliseconds(context.settings.probe_interval);
  erase_orphans(elapsed_ms);
  update_state_file().probe_disk();
  pool.on_tick();
  if (body_directory) maintain_body_directory();
  allocator.on_tick();
  groups.age_retained_tables(elapsed_ms,
                             count_milliseconds(context.settings.erase_time) / kRetentionDivisor);
  archive.on_tick();
  copies.on_tick();
  compactor.on_tick();
  context.runtime.start_timer(context.settings.probe_interval, [this] { on_tick(); });
}

void StoreParts::note_commit(GroupId group, const proto::ObjectRecord& object) {
  if (context.is_large_body(object.size())) unrecorded_commits_[group] = get_version(object);
}

void StoreParts::maintain_body_directory() {
  body_directory->on_tick();
  body_directory->get_files().query_space([this] { resume_writes(); });
  extents.on_tick();
  body_relinker->on_tick();
  if (pool.has_longer_files() && orphan_release_ != proto::ORPHANS_KEEP && !has_rolled_back_group())
    pool.close_longer_files();
  body_eraser->on_tick();
  // Otherwise the loss of the directory would roll back each group whose last entry is a photo.
  if (pool.get_available_bytes() == 0 || PICKET_WEAKENED("store_no_commit_record")) return;
  for (const auto& [group, version] : std::exchange(unrecorded_commits_, {})) {
    disk_format::Record record;
    record.set_type(disk_format::RECORD_COMMIT);
    record.set_group(to_number(group));
    set_version(*record.mutable_entry()->mutable_object(), version);
    log.append_record(SegmentLog::kRestore, std::move(record), {}, {});
  }
}

bool StoreParts::is_recycling_blocked() const {
  if (writer.has_failed_checkpoint() || context.index->get_journal_fill() > 1) return true;
  return !pool.has_recyclable_segment() && !writer.is_checkpoint_running() &&
         !compactor.is_running();
}

proto::SpaceLevel StoreParts::get_space_level() const {
  if (pool.is_file_system_full() && is_recycling_blocked() &&
      pool.get_writable_bytes() <
          log.get_queued_bytes() + (pool.get_segment_size() / kLogReserveDivisor) &&
      !PICKET_WEAKENED("store_no_log_reserve")) {
    return proto::SPACE_LOG_FULL;
  }
  if (writer.is_journal_full()) return proto::SPACE_JOURNAL_FULL;
  return context.index->is_space_short() ? proto::SPACE_JOURNAL_SHORT : proto::SPACE_NORMAL;
}

bool StoreParts::has_rolled_back_group() const {
  return groups.get_checkpoint().damaged() ||
         std::ranges::any_of(groups.describe_groups(), &RecoveredGroup::rolled_back);
}

bool StoreParts::has_every_body() const {
  return std::ranges::all_of(groups.describe_groups(), [this](const RecoveredGroup& group) {
    const TableId table = groups.find_table(group.group);
    return writer.get_totals(table).missing_count == 0 && writer.is_missing_count_exact(table);
  });
}

void StoreParts::set_orphan_release(proto::OrphanRelease release) {
  if (std::exchange(orphan_release_, release) != release) update_orphan_protection();
}

// S17: an orphan may hold the last copy of a body, so its space serves the refill only once every
// group has caught up with its peers. S32: a body directory outlives its data directory, whose
// groups only the monitors know.
void StoreParts::update_orphan_protection() {
  const bool is_rolled_back = has_rolled_back_group();
  files.set_orphan_protection(is_rolled_back);
  if (!body_directory) return;
  body_directory->get_files().set_orphan_protection(is_rolled_back ||
                                                    orphan_release_ == proto::ORPHANS_KEEP);
}

bool StoreParts::exceeds_fill_limit_with_orphans() const {
  DeviceSpace space = body_eraser->get_device_space();
  const uint64_t orphaned_bytes = body_directory->get_files().get_reclaimable_bytes();
  space.used_bytes += orphaned_bytes;
  space.free_bytes = subtract_saturating(space.free_bytes, orphaned_bytes);
  return space.get_headroom_bytes() == 0;
}

void StoreParts::erase_orphans(uint64_t elapsed_ms) {
  disk_format::State& state = state_file.get_state();
  SegmentFiles& body_files = body_directory ? body_directory->get_files() : files;
  if (!files.has_orphans() && !body_files.has_orphans()) return state.clear_repaired_age_ms();
  update_orphan_protection();
  if (body_directory && body_files.has_orphans() && orphan_release_ != proto::ORPHANS_ERASE) return;
  if (is_erasing_orphan_ || context.has_failed || has_rolled_back_group() || !has_every_body()) {
    return;
  }
  state.set_repaired_age_ms(state.repaired_age_ms() + elapsed_ms);
  const bool is_due =
      state.repaired_age_ms() >= count_milliseconds(context.settings.erase_time) / kOrphanDivisor;
  // The monitors may protect the orphans again at any time, and puts then need free space.
  const bool is_space_needed =
      body_directory && body_files.has_orphans() && exceeds_fill_limit_with_orphans();
  if (!is_due && !is_space_needed) return;
  PICKET_COVER("store_erased_orphan");
  is_erasing_orphan_ = (is_due && files.has_orphans() ? files : body_files).remove_orphan([this] {
    is_erasing_orphan_ = false;
    erase_orphans(0);
  });
}

bool StoreParts::replay_frame(LocatedFrame& located) {
  uint64_t body_bytes = 0;
  auto location = located.locations.begin();
  for (const disk_format::Record& record : located.frame.records()) {
    const proto::ObjectRecord& object = record.entry().object();
    pool.count_written_body(*location++, object.size(),
                            get_live_bytes(object.key().size(), object.size()));
    body_bytes += record.body_bytes();
  }
  const bool is_valid = groups.replay_frame(located);
  writer.count_replay(round_up_to_block(body_bytes + 1), located.locations.size());
  return is_valid;
}

void StoreParts::resume_writes() {
  sequencer.resume_groups();
  log.schedule_writes();
  extents.start_writes();
}

void StoreParts::on_frame_durable(LocatedFrame& located) {
  if (replay_frame(located)) return;
  context.stop_on_failure("append an entry", {StatusCode::kInvalidArgument,
                                              "it leaves a gap or replaces a committed entry"});
}

void StoreParts::on_batch_written() {
  log.schedule_writes();
  if (context.settings.runs_maintenance) compactor.update();
  if (had_lost_segments_ && pool.get_lost_ids().empty()) {
    had_lost_segments_ = false;
    const std::map<TableId, GroupId> table_groups = groups.get_table_groups();
    for (const auto& [table, group] : table_groups) report_missing_bodies(group);
  }
}

// The next start must not trust the index again, even if it happens not to read the damaged part.
void StoreParts::on_index_corruption(const Status& status) {
  if (std::exchange(context.has_failed, true)) return;
  PICKET_COVER("store_found_corrupt_index");
  state_file.get_state().set_min_index_number(log.get_tail().frame_number() + kLostIndexGap);
  update_state_file().write_state([this, status] {
    context.runtime.stop("the index is corrupt (" + status.message() +
                         "): restart the node, which then copies its groups from its peers");
  });
}

// The node's groups then move to other primaries. The index is kept, because the error may pass.
void StoreParts::on_index_io_error(const Status& status) {
  state_file.get_state().set_has_index_io_error(true);
  const TimePoint now = context.runtime.get_time();
  if (!first_index_error_time_ || now - last_index_error_time_ > kMaxIndexErrorInterval) {
    first_index_error_time_ = now;
  }
  last_index_error_time_ = now;
  if (now - *first_index_error_time_ >= kIndexErrorTimeout) {
    stop_on_index_failure("read its index", status);
  }
}

void StoreParts::stop_on_index_failure(const std::string& operation, const Status& status) {
  if (std::exchange(context.has_failed, true)) return;
  update_state_file().write_state([=, this] { context.stop_runtime(operation, status); });
}

void StoreParts::report_missing_bodies(GroupId group) const {
  if (listener.on_missing_bodies_change) listener.on_missing_bodies_change(group);
}

}  // namespace picket
