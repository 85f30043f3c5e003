#include "store/compactor.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"
#include "base/test_hooks.h"
#include "store/body_reader.h"

namespace picket {
namespace {

// Passes that leave live bytes behind: the first ones read frames, and the others scan the index.
constexpr uint32_t kFramePassCount = 1;
constexpr uint32_t kMaxPassCount = 4;
constexpr uint32_t kMaxDeadTicks = 10;
constexpr uint64_t kMinWindowBytes = uint64_t{128} << 10;
constexpr uint64_t kMaxWindowBytes = uint64_t{4} << 20;
constexpr double kStepsPerSecond = 250;
constexpr double kMinRateBytesPerSecond = 1 << 20;
constexpr double kUnlimitedRate = 1e12;

// What moving the segment's bodies writes at most.
uint64_t get_move_bytes(const Segment& segment) {
  return segment.get_live_bytes() + (segment.get_live_bytes() / 8) + (2 * kDiskBlockBytes);
}

}  // namespace

void Compactor::on_tick() {
  is_idle_until_tick_ = false;
  dead_tick_count_ = pool_.has_dead_segments() ? dead_tick_count_ + 1 : 0;
  update();
}

void Compactor::update() {
  if (context_.has_failed) return;
  if (pool_.has_dead_segments() && !writer_.is_checkpoint_running() &&
      (dead_tick_count_ >= kMaxDeadTicks || pool_.is_space_short() ||
       pool_.get_dead_bytes() >= context_.settings.checkpoint_bytes)) {
    dead_tick_count_ = 0;
    writer_.request_checkpoint({});
  }
  if (pass_.segment != 0 || is_idle_until_tick_) return;
  if (pool_.get_lost_ids().empty() && !pool_.is_space_short() &&
      pool_.get_garbage_bytes() <= get_allowed_garbage_bytes()) {
    return;
  }
  const std::optional<uint64_t> id = select_segment();
  is_idle_until_tick_ = !id;
  if (id) start_pass(*id);
}

// A small, busy store may hold more: most of its bodies are replaced before they would be moved.
uint64_t Compactor::get_allowed_garbage_bytes() const {
  const StoreSettings& settings = context_.settings;
  const auto excess_bytes = static_cast<uint64_t>(static_cast<double>(pool_.get_live_bytes()) *
                                                  (settings.max_space_amplification - 1));
  // Spares and dead segments take turns, so their sum is about constant.
  const uint64_t overhead_bytes = context_.index->get_disk_bytes() + (7 * pool_.get_segment_size());
  return std::max({excess_bytes - std::min(overhead_bytes, excess_bytes / 2),
                   std::min(pool_.get_recent_write_bytes() * 2, settings.burst_garbage_bytes),
                   pool_.get_segment_size()});
}

// The rate doubles for each 2% by which the garbage exceeds its allowance by more than 10%, so it
// settles at the lowest one that keeps up with the writes.
double Compactor::get_rate() const {
  if (pool_.is_space_short() || !pool_.get_lost_ids().empty()) return kUnlimitedRate;
  const double excess = (static_cast<double>(pool_.get_garbage_bytes()) /
                         static_cast<double>(get_allowed_garbage_bytes())) -
                        1.1;
  const double rate = std::max(static_cast<double>(rate_bytes_per_s_), kMinRateBytesPerSecond);
  const double write_rate = static_cast<double>(pool_.get_recent_write_bytes()) / 10;
  return std::max(rate,
                  std::min(rate * std::exp2(std::clamp(excess / 0.02, 0.0, 20.0)), 4 * write_rate));
}

std::optional<uint64_t> Compactor::select_segment() const {
  const bool is_full = pool_.get_available_bytes() == 0;
  const uint64_t writable_bytes = pool_.get_writable_bytes();
  std::optional<uint64_t> best_id;
  double best_gain = is_full ? 1.0 / 64 : 1.0 / 16;
  for (const auto& [id, segment] : pool_.get_segments()) {
    if (segment.get_live_bytes() == 0 || segment.compaction_count >= kMaxPassCount) continue;
    if (segment.file_name.empty()) return id;
    const uint64_t kept_bytes = round_up_to_block(segment.get_live_bytes()) + segment.unused_bytes;
    if (!pool_.is_closed(id) || kept_bytes >= segment.size ||
        get_move_bytes(segment) > writable_bytes) {
      continue;
    }
    const double gain = 1 - (static_cast<double>(kept_bytes) / static_cast<double>(segment.size));
    if (gain > best_gain) {
      best_gain = gain;
      best_id = id;
    }
  }
  return best_id;
}

void Compactor::start_pass(uint64_t id) {
  PICKET_COVER("store_compacted_segment");
  const Segment& segment = pool_.get_segments().at(id);
  pass_ = {.segment = id,
           .table_change_count = groups_.get_table_change_count(),
           .is_conclusive = !groups_.is_installing() && !writer_.has_tables_to_drop(),
           .scans_index = segment.file_name.empty() || segment.compaction_count >= kFramePassCount,
           .next_step_time = context_.runtime.get_time()};
  // Every other live body of the segment has an object row once the index has caught up.
  std::vector<LiveBody> bodies;
  groups_.visit_unapplied_puts(
      [&](GroupId group, const proto::ObjectRecord& object, BodyLocation location) {
        if (location.segment == id) bodies.push_back({{group, object, location}});
      });
  if (!segment.file_name.empty()) log_.reserve_for_compaction(get_move_bytes(segment));
  writer_.wait_until_written([this, bodies = std::move(bodies)] { move_bodies(bodies); });
}

void Compactor::start_step() {
  const auto found = pool_.get_segments().find(pass_.segment);
  if (pass_.is_complete || found == pool_.get_segments().end() ||
      found->second.get_live_bytes() == 0) {
    return writer_.wait_until_written([this] { finish_pass(); });
  }
  if (pass_.scans_index) return scan_index();
  read_window(found->second);
}

void Compactor::read_window(const Segment& segment) {
  const double rate = get_rate();
  const uint64_t preferred_length = round_up_to_block(
      std::clamp(static_cast<uint64_t>(rate / kStepsPerSecond), kMinWindowBytes, kMaxWindowBytes));
  const uint64_t end_offset = segment.size - segment.unused_bytes;
  const uint64_t length =
      std::max(std::min(preferred_length, end_offset - pass_.offset), pass_.min_length);
  pass_.next_step_time = context_.runtime.get_time() +
                         std::chrono::duration_cast<Duration>(
                             std::chrono::duration<double>(static_cast<double>(length) / rate));
  log_.reserve_for_compaction(get_move_bytes(segment));
  const auto on_read = [=, this, name = segment.name, size = segment.size](Result<Buffer> bytes) {
    if (!bytes.ok() || bytes->size() != length) {
      pass_.scans_index = true;
      return start_step();
    }
    context_.run_index_job(
        kMaintenanceQueue,
        [this, window = SegmentWindow{name, size, pass_.offset, std::move(*bytes)},
         table_groups = groups_.get_table_groups()] {
          return find_bodies_in_window(*context_.index, window, table_groups);
        },
        [this, end_offset](Result<WindowBodies> found) {
          if (!found.ok()) return context_.stop_on_failure("read its index", found.status());
          pass_.offset = found->next_offset;
          pass_.min_length = found->next_length;
          pass_.is_complete = pass_.offset >= end_offset;
          move_bodies(std::move(found->bodies));
        });
  };
  context_.disk.read(segment.file_name, pass_.offset, length, on_read);
}

void Compactor::scan_index() {
  PICKET_COVER("store_compaction_scanned_index");
  std::set<uint64_t> segments = pool_.get_lost_ids();
  segments.insert(pass_.segment);
  context_.run_index_job(
      kMaintenanceQueue,
      [this, row_key = pass_.row_key, segments = std::move(segments),
       table_groups = groups_.get_table_groups()] {
        return find_bodies_in_index(*context_.index, row_key, segments, table_groups);
      },
      [this](Result<ScannedBodies> found) {
        if (!found.ok()) return context_.stop_on_failure("read its index", found.status());
        pass_.is_complete = !found->next_row_key;
        pass_.row_key = found->next_row_key.value_or("");
        move_bodies(std::move(found->bodies));
      });
}

void Compactor::move_bodies(std::vector<LiveBody> bodies) {
  running_move_count_ = bodies.size() + 1;
  const auto copy_body = [this](const BodyReference& reference, Buffer bytes) {
    moved_bytes_ += bytes.size();
    log_.append_body(SegmentLog::kCompaction, to_number(reference.group), reference.object,
                     std::move(bytes), [this] { finish_move(); });
  };
  for (LiveBody& body : bodies) {
    const BodyReference& reference = body.reference;
    if (!body.bytes.empty()) {
      copy_body(reference, std::move(body.bytes));
      continue;
    }
    read_stored_body(context_, pool_, reference,
                     [this, reference, copy_body](Result<Buffer> bytes) {
                       if (bytes.ok()) return copy_body(reference, std::move(*bytes));
                       if (bytes.status().code() == StatusCode::kCorruption)
                         return groups_.drop_body(reference, [this](bool) { finish_move(); });
                       pass_.is_conclusive = false;
                       finish_move();
                     });
  }
  finish_move();
}

void Compactor::finish_move() {
  if (--running_move_count_ != 0) return;
  const Duration delay = pass_.next_step_time - context_.runtime.get_time();
  if (delay <= Duration::zero()) return start_step();
  context_.runtime.start_timer(delay, [this] { start_step(); });
}

void Compactor::finish_pass() {
  const uint64_t id = std::exchange(pass_.segment, 0);
  log_.reserve_for_compaction(0);
  const auto found = pool_.get_segments().find(id);
  if (found != pool_.get_segments().end() && found->second.get_live_bytes() != 0) {
    // A table that is being installed or removed holds bodies that the pass does not look for.
    if (!pass_.is_conclusive || pass_.table_change_count != groups_.get_table_change_count()) {
      is_idle_until_tick_ = true;
    } else if (pool_.count_compaction(id) == kMaxPassCount) {
      log(LogLevel::kError, "segment {} stays: the index counts {} live bytes in it, but no body",
          id, found->second.get_live_bytes());
    }
  }
  update();
}

}  // namespace picket
