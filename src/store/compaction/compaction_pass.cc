#include "store/compaction/compaction_pass.h"

#include <algorithm>

#include "base/numbers.h"
#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "store/compaction/segment_selector.h"
#include "store/read/body_reader.h"
#include "store/segments/extent_format.h"

namespace picket {
namespace {

// A client's read or write may wait for the I/O of one step, so steps are as small as the rate
// allows.
constexpr uint64_t kMinWindowBytes = uint64_t{128} << 10;
constexpr uint64_t kMaxWindowBytes = uint64_t{4} << 20;
constexpr double kStepsPerSecond = 250;
// Bounds the time that a step takes on the loop.
constexpr size_t kMaxCachedBodiesPerStep = 256;
// Bounds the rewritten rows that the check of the index's space does not include yet.
constexpr uint64_t kMaxUnwrittenRowBytes = uint64_t{256} << 10;
// A disk takes about as long for one more request as for this many more bytes.
constexpr uint64_t kReadOverheadBytes = uint64_t{16} << 10;

uint64_t get_step_bytes(double rate) {
  return round_up_to_block(
      std::clamp(static_cast<uint64_t>(rate / kStepsPerSecond), kMinWindowBytes, kMaxWindowBytes));
}

Buffer join_parts(const std::vector<Buffer>& parts) {
  if (parts.size() == 1) return parts.front();
  size_t length = 0;
  for (const Buffer& part : parts) length += part.size();
  std::string bytes;
  bytes.reserve(length);
  for (const Buffer& part : parts) bytes += part.view();
  return Buffer::from_string(std::move(bytes));
}

}  // namespace

void CompactionPass::start(uint64_t segment_id, bool scans_index) {
  PICKET_COVER("store_compacted_segment");
  segment_id_ = segment_id;
  remaining_bytes_ = get_move_bytes(*pool_.find_segment(segment_id));
  is_at_extent_ = is_extent_segment(segment_id);
  // A table that is being installed or removed holds bodies that the pass does not look for.
  table_change_count_ = groups_.get_table_change_count();
  has_stable_tables_ = !groups_.is_installing() && !writer_.has_tables_to_drop();
  is_conclusive_ = has_stable_tables_;
  initial_live_bytes_ = pool_.find_segment(segment_id)->get_live_bytes();
  next_step_time_ = context_.runtime.get_time();
  // Every other live body of the segment has an object row once the index has caught up.
  std::vector<LiveBody> bodies;
  groups_.visit_unapplied_puts(
      [&](GroupId group, const proto::ObjectRecord& object, BodyLocation location) {
        if (location.segment == segment_id) bodies.push_back({{group, object, location}});
      });
  writer_.wait_until_written([this, scans_index, bodies = std::move(bodies)] {
    source_ = scans_index ? Source::kIndex : select_source();
    move_bodies(bodies);
  });
}

// The segment's live bytes fall only once the index has the copies.
uint64_t CompactionPass::get_remaining_bytes() const {
  const Segment* segment = pool_.find_segment(segment_id_);
  return segment == nullptr ? 0 : std::min(remaining_bytes_, get_move_bytes(*segment));
}

// While the tables stay, a closed segment only loses bodies. So if its live bytes have not changed,
// each body that the pass has found is still among them.
const BodySizes* CompactionPass::find_remaining_bodies() const {
  const Segment* segment = pool_.find_segment(segment_id_);
  const bool is_complete = segment != nullptr && has_unreadable_bodies() && has_stable_tables_ &&
                           table_change_count_ == groups_.get_table_change_count() &&
                           segment->get_live_bytes() == initial_live_bytes_ &&
                           (unreadable_live_bytes_ == initial_live_bytes_ ||
                            PICKET_WEAKENED("store_erase_overlooked_body"));
  return is_complete ? &unreadable_bodies_ : nullptr;
}

// The cache forgets a replaced row before the index does, so it may list somewhat fewer bytes.
CompactionPass::Source CompactionPass::select_source() const {
  const Segment* segment = pool_.find_segment(segment_id_);
  if (segment == nullptr) return Source::kFrames;
  const ObjectCache::ListTotals listed = cache_.get_list_totals(segment_id_);
  const uint64_t read_cost = listed.uncached_bytes + (listed.uncached_count * kReadOverheadBytes);
  return listed.live_bytes >= segment->get_live_bytes() / 4 * 3 && read_cost < segment->size
             ? Source::kCache
             : Source::kFrames;
}

void CompactionPass::start_step() {
  const Segment* segment = pool_.find_segment(segment_id_);
  if (segment == nullptr || segment->get_live_bytes() == 0) {
    return context_.runtime.defer([this] { finish_pass(); });
  }
  if (is_complete_ && queued_bodies_.empty()) {
    return writer_.wait_until_written([this] { finish_pass(); });
  }
  if (unwritten_row_bytes_ >= kMaxUnwrittenRowBytes) {
    unwritten_row_bytes_ = 0;
    return writer_.wait_until_written([this] { start_step(); });
  }
  if (is_abandoned_ ||
      (!listener_.has_space() && !PICKET_WEAKENED("store_compact_without_space"))) {
    // An unfinished pass frees nothing, and would take the last space from deletes.
    PICKET_COVER("store_compaction_ran_out_of_space");
    is_conclusive_ = false;
    remaining_bytes_ = 0;
    return writer_.wait_until_written([this] { finish_pass(); });
  }
  if (!queued_bodies_.empty()) return move_queued_bodies();
  if (source_ == Source::kCache) return take_cached_bodies();
  if (source_ == Source::kIndex) return scan_index();
  read_window(*segment);
}

void CompactionPass::finish_pass() {
  const auto on_finished = listener_.on_finished;  // Copied, because it may destroy the pass.
  on_finished(is_conclusive_ && table_change_count_ == groups_.get_table_change_count());
}

void CompactionPass::schedule_step(TimePoint start_time, uint64_t bytes, double rate) {
  const std::chrono::duration<double> step_time(static_cast<double>(bytes) / rate);
  next_step_time_ = start_time + std::chrono::duration_cast<Duration>(step_time);
}

void CompactionPass::take_cached_bodies() {
  if (cache_.get_list_totals(segment_id_).live_bytes == 0) {
    // The frames are read only if live bytes remain once the index has the copies.
    source_ = Source::kFrames;
    return writer_.wait_until_written([this] { start_step(); });
  }
  PICKET_COVER("store_compaction_used_cache");
  const double rate = listener_.get_rate();
  std::vector<LiveBody> bodies;
  uint64_t bytes = 0;
  for (size_t count = 0; count < kMaxCachedBodiesPerStep && bytes < get_step_bytes(rate); ++count) {
    const CacheEntry* entry = cache_.take_listed_entry(segment_id_);
    if (entry == nullptr) break;
    const auto group = groups_.get_table_groups().find(get_row_owner(entry->row_key));
    if (group == groups_.get_table_groups().end()) continue;
    const disk_format::ObjectRow& row = entry->row;
    const bool is_intact = row.size() <= kMaxLoopBodyBytes &&
                           is_body_intact(entry->body.view(), row.size(), row.checksum());
    bodies.push_back({{group->second, make_object_record(entry->row_key, row), get_location(row)},
                      is_intact ? entry->body : Buffer()});
    bytes += get_live_bytes(entry->row_key, row);
  }
  schedule_step(context_.runtime.get_time(), bytes, rate);
  if (bodies.empty()) return context_.runtime.defer([this] { start_step(); });
  move_bodies(std::move(bodies));
}

// A frame that is longer than one step is read in several. Of extents, only the headers are read.
void CompactionPass::read_window(const Segment& segment) {
  const double rate = listener_.get_rate();
  const uint64_t end_offset = segment.size - segment.unused_bytes;
  const uint64_t read_offset = offset_ + window_length_;
  const uint64_t step_bytes = is_at_extent_ ? kExtentHeaderBytes : get_step_bytes(rate);
  const uint64_t length =
      std::min(step_bytes, std::max(end_offset, offset_ + min_length_) - read_offset);
  schedule_step(context_.runtime.get_time(), length, rate);
  const auto on_read = [=, this, name = segment.name, size = segment.size](Result<Buffer> bytes) {
    if (!bytes.ok() || bytes->size() != length) {
      source_ = Source::kIndex;
      return start_step();
    }
    window_parts_.push_back(std::move(*bytes));
    window_length_ += length;
    if (window_length_ < min_length_) return move_bodies({});
    search_window(name, size, end_offset);
  };
  context_.disk.read_once(segment.file_name, read_offset, length, on_read);
}

void CompactionPass::search_window(SegmentName name, uint64_t segment_size, uint64_t end_offset) {
  context_.run_index_job(
      kMaintenanceQueue,
      [=, this, offset = offset_, parts = std::exchange(window_parts_, {}),
       directory = groups_.get_directory(), dropped_tables = writer_.get_unscannable_tables(),
       layout = groups_.get_layout()] {
        return find_bodies_in_window(*context_.index,
                                     {name, segment_size, offset, join_parts(parts)}, *directory,
                                     dropped_tables, layout);
      },
      [this, end_offset](Result<WindowBodies> found) {
        if (!found.ok()) return context_.stop_on_index_failure("read its index", found.status());
        for (std::string& row_key : found->dropped_row_keys) {
          writer_.add_operation(
              {.type = ObjectOperation::Type::kRemove, .row_key = std::move(row_key)});
        }
        offset_ = found->next_offset;
        min_length_ = found->next_length;
        window_length_ = found->remainder.size();
        if (window_length_ != 0) window_parts_.push_back(std::move(found->remainder));
        is_complete_ = offset_ >= end_offset;
        is_at_extent_ = found->ends_with_extent;
        move_bodies(std::move(found->bodies));
      });
}

void CompactionPass::scan_index() {
  PICKET_COVER("store_compaction_scanned_index");
  std::set<uint64_t> segments = pool_.get_lost_ids();
  segments.insert(segment_id_);
  context_.run_index_job(
      kMaintenanceQueue,
      [this, row_key = row_key_, segments = std::move(segments),
       directory = groups_.get_directory()] {
        return find_bodies_in_index(*context_.index, row_key, segments, *directory);
      },
      [this](Result<ScannedBodies> found) {
        if (!found.ok()) return context_.stop_on_index_failure("read its index", found.status());
        is_complete_ = !found->next_row_key;
        row_key_ = found->next_row_key.value_or("");
        move_bodies(std::move(found->bodies));
      });
}

void CompactionPass::move_bodies(std::vector<LiveBody> bodies) {
  std::ranges::move(bodies, std::back_inserter(queued_bodies_));
  move_queued_bodies();
}

void CompactionPass::move_queued_bodies() {
  const uint64_t step_bytes = get_step_bytes(listener_.get_rate());
  const TimePoint start_time = context_.runtime.get_time();
  running_move_count_ = 1;
  const auto copy_body = [this](const BodyReference& reference, Buffer bytes) {
    // As get_move_bytes() counts it.
    const uint64_t live_bytes = get_live_bytes(reference.object.key().size(), bytes.size());
    remaining_bytes_ = subtract_saturating(remaining_bytes_, live_bytes + (live_bytes / 8));
    copies_.write_copy(reference, std::move(bytes), [this] { finish_move(); });
  };
  uint64_t byte_count = 0;
  for (; !queued_bodies_.empty() && byte_count < step_bytes &&
         unwritten_row_bytes_ < kMaxUnwrittenRowBytes;
       queued_bodies_.pop_front()) {
    LiveBody& body = queued_bodies_.front();
    const BodyReference& reference = body.reference;
    byte_count += reference.object.size();
    unwritten_row_bytes_ += reference.object.ByteSizeLong();
    ++running_move_count_;
    if (!body.bytes.empty()) {
      copy_body(reference, std::move(body.bytes));
      continue;
    }
    read_stored_body(context_, pool_, reference, Caching::kOff, [=, this](Result<Buffer> bytes) {
      if (bytes.ok()) return copy_body(reference, std::move(*bytes));
      if (pool_.find_readable(reference.location, reference.object.size()) != nullptr) {
        const proto::ObjectRecord& object = reference.object;
        if (unreadable_bodies_.emplace(reference.location.offset, object.size()).second) {
          unreadable_live_bytes_ +=
              get_live_bytes(make_current_key(object.key()).size(), object.size());
        }
        is_conclusive_ = false;
      }
      groups_.drop_body(reference, [this](bool) { finish_move(); });
    });
  }
  if (byte_count != 0 && is_extent_segment(segment_id_)) {
    schedule_step(start_time, byte_count, listener_.get_rate());
  }
  finish_move();
}

void CompactionPass::finish_move() {
  if (--running_move_count_ != 0) return;
  const Duration delay = next_step_time_ - context_.runtime.get_time();
  if (delay <= Duration::zero() || !queued_bodies_.empty()) return start_step();
  context_.runtime.start_timer(delay, [this] { start_step(); });
}

}  // namespace picket
