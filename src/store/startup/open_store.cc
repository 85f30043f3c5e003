// Implements Store by passing each call to the part that does the job.
#include "store/startup/open_store.h"

#include <algorithm>

#include "base/failover_timings.h"
#include "base/log.h"
#include "base/numbers.h"
#include "store/read/body_verifier.h"
#include "store/startup/recovery.h"
#include "store/store_parts.h"

namespace picket {
namespace {

disk_format::Record make_record(disk_format::RecordType type, GroupId group) {
  disk_format::Record record;
  record.set_type(type);
  record.set_group(to_number(group));
  return record;
}

class SegmentStore final : public Store {
 public:
  SegmentStore(std::unique_ptr<StoreParts> parts, RecoveredState recovered)
      : parts_(std::move(parts)), recovered_(std::move(recovered)) {}

  RecoveredState start(Listener listener) override {
    parts_->start(std::move(listener));
    return std::move(recovered_);
  }

  [[nodiscard]] StorePosition get_durable_position() const override {
    return parts_->log.get_tail().position();
  }

  [[nodiscard]] StorePosition get_durable_position(GroupId group) const override {
    return parts_->sequencer.get_durable_position(to_number(group));
  }

  [[nodiscard]] StorePosition get_highest_durable_position() const override {
    return parts_->sequencer.get_highest_durable_position();
  }

  StorePosition write_boot_record(const BootRecord& boot, const std::vector<NodeId>& peers,
                                  uint32_t initial_group_count, uint32_t feature_version,
                                  std::string details) override {
    disk_format::Record record = make_record(disk_format::RECORD_BOOT, {});
    record.mutable_boot()->set_cluster_id(boot.cluster_id);
    record.mutable_boot()->set_node(to_number(boot.node));
    record.mutable_boot()->set_incarnation(boot.incarnation);
    record.mutable_boot()->set_boot_id(to_number(boot.boot_id));
    record.mutable_boot()->set_initial_group_count(initial_group_count);
    record.mutable_boot()->set_feature_version(feature_version);
    record.mutable_boot()->set_boot_details(std::move(details));
    for (const NodeId peer : peers) record.mutable_boot()->add_peers(to_number(peer));
    return parts_->sequencer.append_record(std::move(record), {});
  }

  StorePosition append(GroupId group, const proto::LogEntry& entry, std::optional<Buffer> body,
                       uint64_t commit_sequence) override {
    const bool has_bytes = entry.type() == proto::ENTRY_PUT && entry.object().size() != 0;
    disk_format::Record record = make_record(disk_format::RECORD_ENTRY, group);
    *record.mutable_entry() = entry;
    record.set_commit_sequence(has_bytes && !body ? entry.object().sequence() : commit_sequence);
    const StorePosition position = parts_->sequencer.append_record(
        std::move(record), has_bytes && body ? std::move(*body) : Buffer());
    parts_->pool.reserve_space(parts_->sequencer.get_queued_bytes());
    return position;
  }

  bool write_body_ahead(const Buffer& body, std::function<void()> done) override {
    return parts_->extents.write_ahead(body, std::move(done));
  }

  void apply(GroupId group, const proto::LogEntry& entry, const Buffer& body) override {
    if (parts_->body_directory) parts_->note_commit(group, entry.object());
    if (parts_->groups.apply_entry(group, entry, body)) return;
    parts_->context.stop_on_failure(
        fmt::format("apply entry {} of group {}", entry.object().sequence(), to_number(group)),
        {StatusCode::kInvalidArgument, "it is not the next durable entry"});
  }

  void trim_requests(GroupId group, uint64_t sequence) override {
    parts_->groups.trim_requests(group, sequence);
  }

  void start_archive(GroupId group, Version base,
                     std::span<const proto::LogEntry> entries) override {
    parts_->groups.start_archive(group, base, entries);
  }

  void stop_archive(GroupId group) override { parts_->groups.stop_archive(group); }

  [[nodiscard]] std::optional<uint64_t> find_archive_start(GroupId group) const override {
    return parts_->groups.find_archive_start(group);
  }

  void read_archive(GroupId group, uint64_t sequence, Done<ArchivePage> done) override {
    parts_->archive.read_page(group, sequence, std::move(done));
  }

  StorePosition set_rolled_back(GroupId group, bool rolled_back) override {
    return parts_->sequencer.append_record(
        make_record(rolled_back ? disk_format::RECORD_SET_ROLLED_BACK
                                : disk_format::RECORD_CLEAR_ROLLED_BACK,
                    group),
        {});
  }

  StorePosition set_needs_snapshot(GroupId group) override {
    return parts_->sequencer.append_record(
        make_record(disk_format::RECORD_SET_NEEDS_SNAPSHOT, group), {});
  }

  void remove_group(GroupId group) override {
    parts_->snapshots.reset_staging(group);
    parts_->groups.hide_group(group);
    parts_->sequencer.append_record(make_record(disk_format::RECORD_REMOVE_GROUP, group), {});
  }

  void read(GroupId group, std::string_view key, bool include_body, Version known_version,
            Done<ReadResult> done) override {
    parts_->reader.read_object(key, {group, include_body, known_version, std::move(done)});
  }

  void read_range(GroupId group, std::string_view key, BodyRange range, Version known_version,
                  BodyDelayCallback on_body_delay, Done<ReadResult> done) override {
    parts_->reader.read_object(key, {group, true, known_version, std::move(done), Caching::kOn,
                                     range, std::move(on_body_delay)});
  }

  void read_once(GroupId group, std::string_view key, Done<ReadResult> done) override {
    parts_->reader.read_object(key, {group, true, {}, std::move(done), Caching::kOff});
  }

  void cache_body(GroupId group, const proto::ObjectRecord& record, const Buffer& body) override {
    parts_->reader.cache_body(parts_->groups.find_table(group), record, body);
  }

  void find_version(GroupId group, std::string history_key, uint32_t max_newer_count,
                    Done<std::optional<VersionPosition>> done) override {
    parts_->scanner.find_version_position(group, std::move(history_key), max_newer_count,
                                          std::move(done));
  }

  void scan(ScanRequest request, Done<RecordPage> done) override {
    parts_->scanner.scan_groups(RowKind::kObject, std::move(request), std::move(done));
  }

  void read_bucket_totals(std::vector<GroupId> groups, BucketId bucket,
                          Done<BucketTotals> done) override {
    parts_->scanner.sum_bucket_totals(std::move(groups), bucket, std::move(done));
  }

  [[nodiscard]] std::map<SubscriptionId, OutboxTotals> get_outbox_totals(
      GroupId group) const override {
    return parts_->writer.get_outbox_totals(parts_->groups.find_table(group));
  }

  [[nodiscard]] const std::map<SubscriptionId, uint64_t>& get_outbox_bytes() const override {
    return parts_->writer.get_outbox_bytes();
  }

  SnapshotId open_snapshot(GroupId group) override {
    return parts_->snapshots.open_snapshot(group);
  }

  void read_snapshot(SnapshotId snapshot, std::string start_after, Done<RecordPage> done) override {
    parts_->snapshots.read_snapshot(snapshot, start_after, std::move(done));
  }

  void compute_digest(SnapshotId snapshot, Done<GroupDigest> done) override {
    parts_->snapshots.compute_digest(snapshot, std::move(done));
  }

  void accept_scan(GroupId group) override { parts_->snapshots.accept_scan(group); }

  void close_snapshot(SnapshotId snapshot) override { parts_->snapshots.close_snapshot(snapshot); }

  void reset_staging(GroupId group) override { parts_->snapshots.reset_staging(group); }

  void stage_records(GroupId group, std::vector<proto::ObjectRecord> records,
                     std::function<void()> done) override {
    parts_->snapshots.stage_records(group, records, std::move(done));
  }

  void install_snapshot(GroupId group, const proto::LogBase& base,
                        std::vector<proto::RequestRecord> requests,
                        std::function<void()> done) override {
    parts_->snapshots.install_snapshot(group, base, std::move(requests), std::move(done));
  }

  std::optional<IndexCheck> prepare_split(GroupId group) override {
    return parts_->splits.prepare_split(group);
  }

  void cancel_split(GroupId group) override { parts_->splits.cancel_split(group); }

  void split_group(GroupId group, std::vector<proto::RequestRecord> requests,
                   std::function<void(SplitResult)> done) override {
    parts_->splits.split_group(group, std::move(requests), std::move(done));
  }

  [[nodiscard]] uint64_t get_missing_body_count(GroupId group) const override {
    return parts_->writer.get_totals(parts_->groups.find_table(group)).missing_count;
  }

  [[nodiscard]] bool is_missing_body_count_exact(GroupId group) const override {
    return parts_->writer.is_missing_count_exact(parts_->groups.find_table(group)) &&
           parts_->pool.get_lost_ids().empty();
  }

  void list_missing_bodies(GroupId group, std::string start_after, uint32_t limit,
                           Done<RecordPage> done) override {
    parts_->scanner.scan_groups(
        RowKind::kMissing,
        {.groups = {group}, .start_after = std::move(start_after), .limit = limit},
        std::move(done));
  }

  void restore_body(GroupId group, const proto::ObjectRecord& record, Buffer body,
                    std::function<void()> done) override {
    if (body.empty() || body.size() != record.size()) {
      return parts_->context.runtime.defer(std::move(done));
    }
    parts_->sequencer.append_body(
        SegmentLog::kRestore, to_number(group), record, std::move(body),
        [this, done = std::move(done)] { parts_->writer.wait_until_written(done); });
  }

  [[nodiscard]] bool can_release_segment(uint64_t segment) const override {
    return parts_->compactor.can_release_segment(segment);
  }

  void replace_unreadable_body(uint64_t segment, GroupId group, const proto::ObjectRecord& record,
                               Buffer body, std::function<void()> done) override {
    parts_->compactor.replace_unreadable_body(segment, group, record, std::move(body),
                                              std::move(done));
  }

  std::shared_ptr<BodyVerifier> create_body_verifier(VerifyRequest request) override {
    return picket::create_body_verifier(parts_->context, parts_->pool, parts_->writer,
                                        parts_->groups, std::move(request));
  }

  void verify_index_file(std::string start_after, Done<VerifyProgress> done) override {
    parts_->context.run_index_job(
        kMaintenanceQueue,
        [this, start_after = std::move(start_after)]() -> Result<VerifyProgress> {
          const Result<VerifiedIndexFile> file =
              parts_->context.index->verify_next_file(start_after);
          if (!file.ok()) return file.status();
          if (file->name.empty()) return VerifyProgress{};
          return VerifyProgress{.verified_bytes = file->size_bytes, .next_start_after = file->name};
        },
        [this, done = std::move(done)](Result<VerifyProgress> progress) {
          // A scrub verifies no frames. After a checkpoint, no start needs them.
          if (progress.ok() && !progress->next_start_after) parts_->writer.request_checkpoint({});
          done(std::move(progress));
        });
  }

  [[nodiscard]] ScrubSchedule get_scrub_schedule() const override {
    const disk_format::State& state = parts_->state_file.get_state();
    return {state.scrub_end_time_ms(), {state.scrub_next_segment(), state.scrub_next_offset()}};
  }

  void set_scrub_schedule(ScrubSchedule schedule) override {
    disk_format::State& state = parts_->state_file.get_state();
    state.set_scrub_end_time_ms(schedule.end_time_ms);
    state.set_scrub_next_segment(schedule.next_location.segment);
    state.set_scrub_next_offset(schedule.next_location.offset);
  }

  void set_map_epoch(Epoch epoch, bool may_have_kept_copy) override {
    disk_format::State& state = parts_->state_file.get_state();
    state.set_map_epoch(to_number(epoch));
    if (!may_have_kept_copy) state.set_checked_loss_epoch(to_number(epoch));
  }

  void sync_map_epoch(std::function<void()> done) override {
    parts_->update_state_file().write_state([this, done = std::move(done)] {
      if (parts_->state_file.has_file() && !parts_->context.has_failed) done();
    });
  }

  void set_orphan_release(proto::OrphanRelease release) override {
    if (release != proto::ORPHANS_UNCHANGED) parts_->set_orphan_release(release);
  }

  FragmentStore& get_fragments() override { return parts_->fragments; }

  [[nodiscard]] bool has_body_directory() const override {
    return parts_->body_directory != nullptr;
  }

  [[nodiscard]] uint64_t get_available_bytes() const override {
    const uint64_t bytes = subtract_saturating(parts_->pool.get_available_bytes(),
                                               parts_->sequencer.get_queued_bytes());
    if (!parts_->body_directory) return bytes;
    // The data directory is far smaller, so it counts only once it is full.
    const uint64_t body_bytes = parts_->allocator.get_available_bytes();
    return bytes > kMaxBodyBytes ? body_bytes : std::min(bytes, body_bytes);
  }

  [[nodiscard]] uint64_t get_headroom_bytes() const override {
    const uint64_t bytes = parts_->pool.get_device_space().get_headroom_bytes();
    if (!parts_->body_eraser || bytes == 0) return bytes;
    return parts_->body_eraser->get_device_space().get_headroom_bytes();
  }

  [[nodiscard]] bool has_index_headroom() const override {
    return parts_->pool.get_device_space().get_headroom_bytes() != 0;
  }

  [[nodiscard]] bool is_index_space_short() const override {
    return parts_->context.index->is_space_short();
  }

  [[nodiscard]] proto::SpaceLevel get_space_level() const override {
    return parts_->get_space_level();
  }

  [[nodiscard]] Duration get_erase_time() const override {
    return parts_->context.settings.erase_time;
  }

  void set_compaction_rate(uint64_t bytes_per_s) override {
    parts_->compactor.set_rate(bytes_per_s);
  }

  proto::DiskReport get_disk_report() override {
    const TimePoint now = parts_->context.runtime.get_time();
    const LatencyWindow::Summary syncs = parts_->context.sync_latency.summarize(now);
    const LatencyWindow::Summary reads = parts_->context.read_latency.summarize(now);
    proto::DiskReport report;
    report.set_sync_count(syncs.count);
    report.set_sync_median_us(syncs.median_us);
    report.set_sync_max_us(syncs.max_us);
    report.set_read_count(reads.count);
    report.set_read_median_us(reads.median_us);
    report.set_read_max_us(reads.max_us);
    report.set_capacity_bytes(parts_->files.get_capacity_bytes());
    report.set_free_bytes(get_available_bytes());
    report.set_live_bytes(count_live_bytes());
    report.set_object_count(estimate_object_count());
    report.set_index_bytes(parts_->context.index->get_disk_bytes() +
                           parts_->files.get_index_reserve());
    report.set_garbage_bytes(parts_->pool.get_garbage_bytes());
    report.set_space_level(get_space_level());
    report.set_is_hard_disk(parts_->context.disk.is_hard_disk());
    if (parts_->body_eraser) add_body_report(report);
    return report;
  }

  void collect_metrics(MetricSink& sink) const override {
    const StoreParts& parts = *parts_;
    const auto add_gauge = [&](std::string_view name, std::string_view help, uint64_t value) {
      sink.add_gauge(name, help, static_cast<double>(value), {});
    };
    const auto add_counter = [&](std::string_view name, std::string_view help, uint64_t value) {
      sink.add_counter(name, help, static_cast<double>(value), {});
    };
    add_gauge("store_objects", "Object replicas in the index", count_objects());
    add_gauge("store_retained_objects", "Objects of wrong indexes that their rebuilds removed",
              parts.groups.count_retained_objects());
    add_gauge("store_live_bytes", "Bytes of live bodies", count_live_bytes());
    add_gauge("store_segment_bytes", "Bytes of segment files",
              parts.files.get_file_bytes() +
                  (parts.body_directory ? parts.body_directory->get_files().get_file_bytes() : 0));
    add_gauge("store_index_bytes", "Bytes of index files", parts.context.index->get_disk_bytes());
    add_gauge("store_available_bytes", "Bytes that new bodies may take", get_available_bytes());
    add_gauge("store_cache_bytes", "Memory of the object cache", parts.cache.get_bytes());
    add_counter("store_written_bytes_total", "Bytes written to segments",
                parts.log.get_written_bytes() + parts.extents.get_written_bytes() +
                    parts.copies.get_written_bytes());
    add_counter("store_compacted_bytes_total", "Bytes of bodies that compaction moved",
                parts.copies.get_moved_bytes());
    if (parts.body_eraser) {
      add_counter("store_erased_in_place_bytes_total", "Bytes that holes have freed in body_dir",
                  parts.body_eraser->get_freed_bytes());
      add_gauge("store_data_dir_available_bytes", "Free bytes of data_dir, beside a body_dir",
                parts.pool.get_available_bytes());
      add_gauge("store_data_dir_capacity_bytes", "Capacity of data_dir, beside a body_dir",
                parts.files.get_capacity_bytes());
    }
    add_counter("store_syncs_total", "Synced writes, probes included",
                parts.context.sync_latency.get_total_count());
    add_counter("store_disk_reads_total", "Reads of bodies from the disk, probes included",
                parts.context.read_latency.get_total_count());
    add_counter("store_index_lookups_total", "Reads that missed the object cache",
                parts.reader.get_lookup_count());
    add_counter("store_checkpoints_total", "Flushes of the index",
                parts.writer.get_checkpoint_count());
    sink.add_histogram("store_sync_seconds", "Synced writes of the log", parts.log.get_sync_times(),
                       {});
    sink.add_histogram("store_extent_write_seconds", "Synced writes of large bodies",
                       parts.extents.get_write_times(), {});
  }

  void write_checkpoint(std::function<void()> done) override {
    parts_->sequencer.wait_until_durable([this, done = std::move(done)] {
      parts_->writer.request_checkpoint(
          [this, done] { parts_->update_state_file().write_state(done); });
    });
  }

 private:
  void add_body_report(proto::DiskReport& report) {
    proto::BodyDiskReport& body = *report.mutable_body();
    parts_->context.body_queue->fill_report(body);
    body.set_data_capacity_bytes(report.capacity_bytes());
    body.set_has_orphans(parts_->body_directory->get_files().has_orphans() ||
                         parts_->pool.has_longer_files());
    const DeviceSpace data_space = parts_->pool.get_device_space();
    body.set_data_used_bytes(data_space.used_bytes);
    body.set_data_garbage_bytes(data_space.garbage_bytes);
    body.set_data_free_bytes(data_space.free_bytes);
    report.set_capacity_bytes(parts_->body_directory->get_files().get_capacity_bytes());
    report.set_index_bytes(0);
    report.set_garbage_bytes(parts_->body_eraser->get_device_space().garbage_bytes);
    // The groups' entries hang with either device.
    if (std::chrono::microseconds(body.max_us()) >= kHungSyncThreshold) {
      report.set_sync_max_us(std::max(report.sync_max_us(), body.max_us()));
    }
  }

  [[nodiscard]] uint64_t count_live_bytes() const {
    return parts_->pool.get_live_bytes() + parts_->pool.get_body_directory_live_bytes();
  }

  [[nodiscard]] uint64_t count_objects() const {
    uint64_t count = 0;
    for (const auto& [table, group] : parts_->groups.get_table_groups()) {
      if (!is_fragment_group(group))
        count += parts_->writer.get_totals(table).count_without_traces();
    }
    return count - parts_->groups.count_retained_objects();
  }

  // Is exact up to kMaxTableCount tables. With more, a count takes several calls, which return the
  // previous one.
  uint64_t estimate_object_count() {
    constexpr size_t kMaxTableCount = 1024;
    const std::map<TableId, GroupId>& tables = parts_->groups.get_table_groups();
    if (tables.size() <= kMaxTableCount || !census_) return census_.emplace(count_objects()).result;
    auto next = tables.lower_bound(census_->next_table);
    for (size_t index = 0; index < kMaxTableCount && next != tables.end(); ++index, ++next) {
      census_->partial_count += parts_->writer.get_totals(next->first).count_without_traces();
    }
    if (next != tables.end()) {
      census_->next_table = next->first;
      return census_->result;
    }
    const uint64_t count = census_->partial_count;
    return census_.emplace(count - std::min(count, parts_->groups.count_retained_objects())).result;
  }

  struct Census {
    uint64_t result = 0;  // Of the last complete one.
    TableId next_table = 0;
    uint64_t partial_count = 0;
  };

  std::optional<Census> census_;
  std::unique_ptr<StoreParts> parts_;
  RecoveredState recovered_;
};

}  // namespace

Result<std::unique_ptr<Store>> open_store(Runtime& runtime, Disk& disk,
                                          std::unique_ptr<KeyValueIndex> index,
                                          const StoreSettings& settings, BodyDisk body_disk) {
  const std::shared_ptr<KeyValueIndex> shared_index = std::move(index);
  auto parts = std::make_unique<StoreParts>(runtime, disk, body_disk.disk, shared_index, settings);
  Result<RecoveredState> recovered = recover_store(*parts, false, body_disk);
  if (recovered.status().code() == StatusCode::kCorruption) {
    log(LogLevel::kError, "the index cannot be used: {}", recovered.status().message());
    parts = std::make_unique<StoreParts>(runtime, disk, body_disk.disk, shared_index, settings);
    recovered = recover_store(*parts, true, body_disk);
  }
  if (!recovered.ok()) {
    return Status(recovered.status().code(),
                  "cannot open the store: " + recovered.status().message());
  }
  return std::unique_ptr<Store>(
      std::make_unique<SegmentStore>(std::move(parts), std::move(*recovered)));
}

}  // namespace picket
