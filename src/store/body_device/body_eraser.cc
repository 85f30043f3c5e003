#include "store/body_device/body_eraser.h"

#include <algorithm>

#include "base/log.h"
#include "base/numbers.h"
#include "base/test_hooks.h"
#include "store/read/body_reader.h"
#include "store/segments/extent_format.h"

namespace picket {
namespace {

// These bound a sweep's memory at about 40 MB, with files of 1 GiB and bodies of 85 KiB.
constexpr size_t kMaxTargetCount = 256;
constexpr size_t kMaxMovedCount = 16;
constexpr size_t kMaxRowsPerStep = 16384;
// Bounds the time that a client's request waits behind one erasure.
constexpr size_t kMaxHolesPerRequest = 64;
// A file is moved once at most this share of it is left, which bounds the number of files.
constexpr uint64_t kSparseDivisor = 8;
// While space is short, a file that cannot have holes is moved if this share of it is garbage.
constexpr uint64_t kMinGainDivisor = 16;
// Garbage is freed from this share of the available space on.
constexpr uint64_t kAvailableSpaceDivisor = 16;
// Unless space is short, the time between two selections in probe intervals, and in scan times.
constexpr int kSelectionIntervalFactor = 4;
constexpr int kScanPauseFactor = 10;
// Of settings.erase_time: how long a segment is left alone after a failure.
constexpr int kPostponementDivisor = 32;
constexpr Duration kMaxPostponement = std::chrono::minutes(10);

// Its dead bodies, and the space that it has allocated beyond its end.
uint64_t get_garbage(const Segment& segment) {
  const uint64_t allocated_bytes = segment.get_allocated_bytes();
  const uint64_t held_bytes =
      segment.written_bytes.value_or(std::min(allocated_bytes, segment.size));
  return subtract_saturating(held_bytes, segment.get_live_bytes()) +
         subtract_saturating(allocated_bytes, segment.size);
}

double get_garbage_share(const Segment& segment) {
  return static_cast<double>(get_garbage(segment)) /
         static_cast<double>(std::max<uint64_t>(segment.get_allocated_bytes(), 1));
}

}  // namespace

bool BodyEraser::is_space_short() const {
  return allocator_.get_available_bytes() < 2 * allocator_.get_segment_size();
}

// Half of the free space stays for the bodies in flight.
bool BodyEraser::can_move_into_reserve(const Segment& segment) const {
  return get_garbage(segment) >= segment.get_allocated_bytes() / kMinGainDivisor &&
         2 * segment.get_live_bytes() <= directory_.get_files().get_unallocated_bytes(0);
}

void BodyEraser::on_tick() {
  const TimePoint now = context_.runtime.get_time();
  const Duration interval =
      is_space_short() ? 2 * scan_time_
                       : std::max(kSelectionIntervalFactor * context_.settings.probe_interval,
                                  kScanPauseFactor * scan_time_);
  if (is_sweeping_ || now - start_time_ < interval) return;
  start_time_ = now;
  std::map<uint64_t, Target> targets = select_targets();
  if (!targets.empty()) start_sweep(std::move(targets));
}

std::map<uint64_t, BodyEraser::Target> BodyEraser::select_targets() {
  const SegmentFiles& files = directory_.get_files();
  const int64_t wall_time_ms = files.get_wall_time_ms();
  const bool is_short = is_space_short();
  std::map<uint64_t, Target> targets;
  std::vector<std::pair<uint64_t, const Segment*>> candidates;
  size_t moved_count = 0;
  const Segment* best_move = nullptr;
  garbage_bytes_ = 0;
  for (const auto& [id, segment] : pool_.get_extent_segments()) {
    if (!pool_.is_closed(id) || segment.file_name.empty()) continue;
    const uint64_t garbage_bytes = get_garbage(segment);
    garbage_bytes_ += garbage_bytes;
    if (segment.get_live_bytes() == 0 || postponed_ids_.contains(id)) continue;
    const bool is_unerasable = unerasable_ids_.contains(id);
    if (is_short && is_unerasable) {
      if (best_move == nullptr || get_garbage_share(segment) > get_garbage_share(*best_move))
        best_move = &segment;
      continue;
    }
    const bool is_moved =
        !is_short && moved_count < kMaxMovedCount &&
        (segment.get_allocated_bytes() <= segment.size / kSparseDivisor || is_unerasable);
    if (targets.size() < kMaxTargetCount &&
        (is_moved || files.needs_erasure(segment, wall_time_ms))) {
      targets[id] = {segment.size, is_moved};
      moved_count += is_moved ? 1 : 0;
    } else if (garbage_bytes != 0) {
      candidates.emplace_back(garbage_bytes, &segment);
    }
  }
  if (best_move != nullptr && can_move_into_reserve(*best_move)) {
    PICKET_COVER("store_moved_into_body_reserve");
    targets[best_move->name.id] = {
        .file_size = best_move->size, .is_moved = true, .uses_reserve = true};
  }
  const auto excess_bytes =
      static_cast<uint64_t>(static_cast<double>(pool_.get_body_directory_live_bytes()) *
                            (context_.settings.max_space_amplification - 1) / 2);
  const uint64_t allowed_bytes =
      std::max(std::min(excess_bytes, allocator_.get_available_bytes() / kAvailableSpaceDivisor),
               allocator_.get_segment_size() / 2);
  if (!is_short && garbage_bytes_ <= allowed_bytes) return targets;
  std::ranges::stable_sort(candidates, std::greater(), [](const auto& item) { return item.first; });
  for (const auto& [garbage_bytes, segment] : candidates) {
    if (targets.size() < kMaxTargetCount) targets[segment->name.id] = {segment->size};
  }
  return targets;
}

void BodyEraser::start_sweep(std::map<uint64_t, Target> targets) {
  is_sweeping_ = true;
  const auto sweep =
      std::make_shared<Sweep>(Sweep{.targets = std::move(targets),
                                    .directory = groups_.get_directory(),
                                    .next_row_key = make_row_range(RowKind::kObject).begin,
                                    .start_time_ms = directory_.get_files().get_wall_time_ms()});
  groups_.visit_unapplied_puts(
      [&](GroupId group, const proto::ObjectRecord& object, BodyLocation location) {
        const auto found = sweep->targets.find(location.segment);
        if (found == sweep->targets.end() || PICKET_WEAKENED("store_erase_unapplied_body")) return;
        PICKET_COVER("store_sweep_kept_unapplied_body");
        const auto live_bytes = get_live_bytes(object.key().size(), object.size());
        found->second.extents.push_back(
            {location.offset, object.size(), static_cast<uint32_t>(live_bytes)});
        if (found->second.is_moved) found->second.bodies.push_back({group, object, location});
      });
  // Every other live body has a row once the open batch is written.
  writer_.submit_batch();
  context_.runtime.run_in_background(
      kIndexWriteQueue, [this, sweep] { sweep->snapshot = context_.index->create_snapshot(); },
      [this, sweep] { continue_scan(sweep); });
}

void BodyEraser::continue_scan(const SweepPointer& sweep) {
  // After a failure, the index may lack entries that were applied.
  if (context_.has_failed) return;
  context_.run_index_job(
      kMaintenanceQueue, [sweep] { return scan_step(*sweep); },
      [this, sweep](const Result<bool>& has_more_rows) {
        if (has_more_rows.ok() && *has_more_rows) return continue_scan(sweep);
        sweep->snapshot.reset();
        scan_time_ = context_.runtime.get_time() - start_time_;
        is_sweeping_ = has_more_rows.ok();
        if (!is_sweeping_) return;
        if (PICKET_WEAKENED("store_erase_before_checkpoint")) return erase_next(sweep);
        directory_.replace_token([this, sweep](bool is_replaced) {
          is_sweeping_ = is_replaced;
          if (is_sweeping_) erase_next(sweep);
        });
      });
}

Result<bool> BodyEraser::scan_step(Sweep& sweep) {
  const RowRange range{std::exchange(sweep.next_row_key, {}), make_row_range(RowKind::kObject).end};
  size_t row_count = 0;
  Status status = scan_rows<disk_format::ObjectRow>(
      *sweep.snapshot, range, [&](std::string_view row_key, const disk_format::ObjectRow& row) {
        if (row_count++ == kMaxRowsPerStep) {
          sweep.next_row_key = row_key;
          return false;
        }
        const auto found = sweep.targets.find(row.segment());
        if (found == sweep.targets.end()) return true;
        Target& target = found->second;
        const uint64_t live_bytes = get_live_bytes(row_key, row);
        target.row_bytes += live_bytes;
        target.extents.push_back({row.offset(), row.size(), static_cast<uint32_t>(live_bytes)});
        const auto group = sweep.directory->table_groups.find(get_row_owner(row_key));
        if (target.is_moved && group != sweep.directory->table_groups.end()) {
          target.bodies.push_back(
              {group->second, make_object_record(row_key, row), get_location(row)});
        }
        return true;
      });
  if (status.ok() && sweep.next_row_key.empty()) status = plan_holes(sweep);
  if (!status.ok()) return status;
  return !sweep.next_row_key.empty();
}

Status BodyEraser::plan_holes(Sweep& sweep) {
  for (auto& [id, target] : sweep.targets) {
    const std::string row_key = make_row_key(RowKind::kSegment, id);
    const Result<IndexReader::Values> values =
        sweep.snapshot->get_values(std::array{std::string_view(row_key)});
    if (!values.ok()) return values.status();
    disk_format::SegmentRow row;
    if (Status status = parse_row(values->front().value_or(""), row); !status.ok()) return status;
    target.is_consistent =
        row.live_bytes() == target.row_bytes || PICKET_WEAKENED("store_erase_unscanned_body");
    // Several tables may name one body.
    std::vector<LiveExtent> extents = std::move(target.extents);
    std::ranges::sort(extents);
    extents.erase(std::ranges::unique(extents).begin(), extents.end());
    target.allocated_bytes = target.file_size;
    uint64_t offset = 0;
    const auto add_hole = [&offset, &target = target](uint64_t end_offset) {
      end_offset = round_down_to_block(std::min(end_offset, target.file_size));
      if (end_offset <= offset) return;
      target.holes.push_back({offset, end_offset - offset});
      target.allocated_bytes -= end_offset - offset;
    };
    for (const LiveExtent& extent : extents) {
      add_hole(subtract_saturating(extent.offset, kExtentHeaderBytes));
      offset = std::max(offset, round_up_to_block(uint64_t{extent.offset} + extent.size));
      target.live_bytes += extent.live_bytes;
    }
    add_hole(target.file_size);
  }
  return {};
}

void BodyEraser::skip_target(const SweepPointer& sweep) {
  const uint64_t id = sweep->targets.extract(sweep->targets.begin()).key();
  postponed_ids_.insert(id);
  context_.runtime.start_timer(
      std::min(kMaxPostponement, context_.settings.erase_time / kPostponementDivisor),
      [this, id] { postponed_ids_.erase(id); });
  erase_next(sweep);
}

void BodyEraser::erase_next(const SweepPointer& sweep) {
  // A dead segment is removed whole.
  std::erase_if(sweep->targets,
                [this](const auto& item) { return pool_.find_segment(item.first) == nullptr; });
  is_sweeping_ = !sweep->targets.empty() && !context_.has_failed;
  if (!is_sweeping_) return;
  const uint64_t id = sweep->targets.begin()->first;
  Target& target = sweep->targets.begin()->second;
  if (!target.is_consistent) {
    PICKET_COVER("store_sweep_found_short_scan");
    log(LogLevel::kError, "segment {} is not erased: a scan of the index omits some of its rows",
        id);
    return skip_target(sweep);
  }
  const size_t remaining_count = subtract_saturating(target.holes.size(), kMaxHolesPerRequest);
  const std::vector holes(target.holes.begin() + static_cast<ptrdiff_t>(remaining_count),
                          target.holes.end());
  target.holes.resize(remaining_count);
  context_.body_queue->change_file(
      DiskPriority::kBackground,
      [name = pool_.find_segment(id)->file_name, holes](Disk& disk, Disk::Done done) {
        disk.erase_ranges(name, holes, std::move(done));
      },
      [this, sweep, id, &target](const Status& status) {
        const Segment* segment = pool_.find_segment(id);
        if (segment != nullptr && !status.ok()) {
          log(LogLevel::kError, "cannot erase deleted bodies: {}", status.message());
          // The file goes once its live bodies are elsewhere.
          const bool is_first_refusal = unerasable_ids_.insert(id).second;
          if (target.is_moved) return move_next(sweep);
          if (!is_first_refusal) return skip_target(sweep);
          sweep->targets.erase(id);
          return erase_next(sweep);
        }
        if (segment == nullptr || !target.holes.empty()) return erase_next(sweep);
        PICKET_COVER("store_erased_in_place");
        freed_bytes_ += subtract_saturating(segment->get_allocated_bytes(), target.allocated_bytes);
        directory_.get_files().count_erasure(*segment, target.allocated_bytes);
        pool_.record_erasure(id, sweep->start_time_ms, target.live_bytes, target.allocated_bytes);
        writer_.schedule_batch();
        if (target.is_moved) return move_next(sweep);
        sweep->targets.erase(id);
        erase_next(sweep);
      });
}

void BodyEraser::move_next(const SweepPointer& sweep) {
  Target& target = sweep->targets.begin()->second;
  std::vector<BodyReference>& bodies = target.bodies;
  if (bodies.empty() || (is_space_short() && !target.uses_reserve) ||
      context_.index->is_space_short()) {
    // The segment is dead once the index has the copies, unless a body was left out.
    return writer_.wait_until_written([this, sweep] { skip_target(sweep); });
  }
  const BodyReference body = std::move(bodies.back());
  bodies.pop_back();
  read_stored_body(context_, pool_, body, Caching::kOff, [this, sweep, body](Result<Buffer> bytes) {
    if (!bytes.ok()) return groups_.drop_body(body, [this, sweep](bool) { move_next(sweep); });
    PICKET_COVER("store_moved_from_sparse_file");
    copies_.write_copy(body, std::move(*bytes), [this, sweep] { move_next(sweep); });
  });
}

}  // namespace picket
