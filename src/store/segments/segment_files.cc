#include "store/segments/segment_files.h"

#include <algorithm>

#include "base/numbers.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

constexpr const char* kReserveFileName = "store-reserve";
// Divisors of settings.erase_time.
constexpr int64_t kRecycleDivisor = 8;
constexpr int64_t kExpiryDivisor = 2;
constexpr int64_t kSweepDivisor = 4;

}  // namespace

Result<FoundSegments> find_segments(const std::vector<FileInfo>& files) {
  FoundSegments found;
  for (const FileInfo& file : files) {
    if (const std::optional<SegmentName> name = parse_segment_name(file.name)) {
      SegmentMap& segments = is_extent_segment(name->id) ? found.extents : found.log;
      if (segments.contains(name->id)) {
        return Status(StatusCode::kInvalidArgument,
                      segments[name->id].file_name + " and " + file.name +
                          " have the same id, so the data directory mixes the files of two disks: "
                          "empty it, and then start the node or restore one copy");
      }
      segments[name->id] = {*name, file.name, std::min(file.size, kLargestSegmentBytes)};
    } else if (file.name == kReserveFileName && file.size <= kLargestSegmentBytes) {
      found.reserve_file_bytes = file.size;
    }
  }
  return found;
}

void SegmentFiles::load(FoundSegments& segments, const disk_format::Checkpoint& checkpoint) {
  if (body_queue_ != nullptr) {
    orphans_.assign(segments.body_orphans.begin(), segments.body_orphans.end());
    for (const FileInfo& orphan : orphans_) orphaned_bytes_ += orphan.size;
    return load_segments(segments.extents, 0);
  }
  load_segments(segments.log, checkpoint.first_segment());
  // A full disk must give up one orphan for the new log. The newest is usually an empty spare.
  if (!orphans_.empty()) std::ranges::rotate(orphans_, std::prev(orphans_.end()));
  if (!context_.body_queue) load_segments(segments.extents, checkpoint.first_extent_segment());
  reserve_file_bytes_ = segments.reserve_file_bytes;
}

void SegmentFiles::load_segments(SegmentMap& segments, uint64_t first_id) {
  while (!segments.empty() && segments.begin()->first < first_id) {
    const Segment& orphan = segments.begin()->second;
    orphans_.push_back({orphan.file_name, orphan.size});
    orphaned_bytes_ += orphan.size;
    segments.erase(segments.begin());
  }
  // This stands for a file that the index has no time for: it may just have been recycled.
  const int64_t creation_time_ms = get_wall_time_ms() - (get_erase_time_ms() / kRecycleDivisor);
  for (auto& [id, segment] : segments) {
    file_bytes_ += segment.get_allocated_bytes();
    segment.creation_time_ms = creation_time_ms;
  }
}

void SegmentFiles::count_erasure(const Segment& segment, uint64_t allocated_bytes) {
  file_bytes_ += allocated_bytes - segment.get_allocated_bytes();
  disk_space_.free_bytes += subtract_saturating(segment.get_allocated_bytes(), allocated_bytes);
}

void SegmentFiles::change_file(DiskPriority priority, const BodyQueue::Change& change,
                               Disk::Done done) {
  if (body_queue_ == nullptr) return change(context_.disk, std::move(done));
  body_queue_->change_file(priority, change, std::move(done));
}

void SegmentFiles::query_space(std::function<void()> done) {
  if (std::exchange(is_querying_, true)) return;
  Disk& disk = body_queue_ == nullptr ? context_.disk : body_queue_->get_disk();
  disk.query_space([this, done = std::move(done)](const Result<DiskSpace>& space) {
    is_querying_ = false;
    has_queried_space_ = true;
    if (space.ok()) disk_space_ = *space;
    queried_free_bytes_ = disk_space_.free_bytes;
    done();
  });
}

void SegmentFiles::create_file(CreateMethod method, uint64_t id, uint64_t size, Done done) {
  const SegmentName name{id, context_.runtime.get_random(), size};
  const Segment segment{.name = name,
                        .file_name = format_segment_name(name),
                        .size = size,
                        .creation_time_ms = get_wall_time_ms(),
                        .written_bytes = 0};
  auto on_created = [this, segment, done = std::move(done)](const Status& status) {
    if (status.code() == StatusCode::kNoSpace) {
      PICKET_COVER("store_segment_creation_found_no_space");
      queried_free_bytes_ = disk_space_.free_bytes = 0;
      // The id is used again, so no partial file may keep it.
      return unlink_file(segment.file_name, 0, [done] { done(std::nullopt); });
    }
    if (!status.ok()) return context_.stop_on_failure("create a segment", status);
    file_bytes_ += segment.size;
    disk_space_.free_bytes = subtract_saturating(disk_space_.free_bytes, segment.size);
    done(segment);
  };
  const auto create = [method, name = segment.file_name, size](Disk& disk, Disk::Done on_done) {
    (disk.*method)(name, size, std::move(on_done));
  };
  change_file(DiskPriority::kClient, create, std::move(on_created));
}

void SegmentFiles::recycle_file(const Segment& dead, uint64_t id, Done done) {
  PICKET_COVER("store_recycled_segment");
  const SegmentName name{id, context_.runtime.get_random(), dead.size};
  const Segment segment{.name = name,
                        .file_name = format_segment_name(name),
                        .size = dead.size,
                        .creation_time_ms = dead.creation_time_ms};
  auto on_renamed = [this, dead, segment, done = std::move(done)](const Status& status) {
    if (status.ok()) return done(segment);
    // The new name can need a block of the directory. A file that another program removed is dead
    // once its bodies are repaired.
    if (status.code() == StatusCode::kNoSpace || status.code() == StatusCode::kNotFound) {
      // The id is used again, so the file must go under either name.
      return remove_file(dead, [this, segment, done] {
        unlink_file(segment.file_name, 0, [done] { done(std::nullopt); });
      });
    }
    context_.stop_on_failure("rename a segment", status);
  };
  context_.disk.rename_file(dead.file_name, segment.file_name, std::move(on_renamed));
}

void SegmentFiles::remove_file(const Segment& segment, std::function<void()> done) {
  file_bytes_ -= segment.get_allocated_bytes();
  unlink_file(segment.file_name, segment.get_allocated_bytes(), std::move(done));
}

bool SegmentFiles::remove_orphan(std::function<void()> done) {
  if (orphans_.empty()) return false;
  orphaned_bytes_ -= orphans_.front().size;
  unlink_file(orphans_.front().name, orphans_.front().size, std::move(done));
  orphans_.pop_front();
  return true;
}

void SegmentFiles::adopt_orphan(SegmentName name, uint64_t id, Done done) {
  const auto found = std::ranges::find(orphans_, format_segment_name(name), &FileInfo::name);
  if (found == orphans_.end()) return done(std::nullopt);
  const FileInfo orphan = std::move(*found);
  orphans_.erase(found);
  orphaned_bytes_ -= orphan.size;
  file_bytes_ += orphan.size;
  name.id = id;
  const uint64_t size = std::min(orphan.size, kLargestSegmentBytes);
  const Segment segment{.name = name,
                        .file_name = format_segment_name(name),
                        .size = size,
                        // Its age is unknown, so it is due for erasure once it is released.
                        .creation_time_ms = 0,
                        .end_offset = size,
                        .allocated_bytes = orphan.size};
  if (segment.file_name == orphan.name) return done(segment);
  PICKET_COVER("store_renamed_orphan");
  const auto rename = [from = orphan.name, to = segment.file_name](Disk& disk, Disk::Done on_done) {
    disk.rename_file(from, to, std::move(on_done));
  };
  change_file(DiskPriority::kBackground, rename,
              [this, orphan, segment, done = std::move(done)](const Status& status) {
                if (status.ok()) return done(segment);
                file_bytes_ -= orphan.size;
                orphaned_bytes_ += orphan.size;
                orphans_.push_back(orphan);
                done(std::nullopt);
              });
}

// The new file replaces the old one atomically.
void SegmentFiles::grow_reserve_file(uint64_t size, std::function<void()> done) {
  is_changing_reserve_file_ = true;
  auto on_created = [this, size, done = std::move(done)](const Status& status) {
    is_changing_reserve_file_ = false;
    if (status.code() == StatusCode::kNoSpace) {
      queried_free_bytes_ = disk_space_.free_bytes = 0;
    } else if (status.ok()) {
      const uint64_t added_bytes = size - std::exchange(reserve_file_bytes_, size);
      disk_space_.free_bytes = subtract_saturating(disk_space_.free_bytes, added_bytes);
    } else {
      return context_.stop_on_failure("create its reserve file", status);
    }
    done();
  };
  context_.disk.create_extent_file(kReserveFileName, size, std::move(on_created));
}

Segment SegmentFiles::take_reserve_file() {
  is_changing_reserve_file_ = true;
  file_bytes_ += reserve_file_bytes_;
  return {.file_name = kReserveFileName,
          .size = reserve_file_bytes_,
          .creation_time_ms = get_wall_time_ms()};
}

// In both of these, the file's bytes count as writable until they do so in another form.
void SegmentFiles::remove_reserve_file(std::function<void()> done) {
  remove_file(take_reserve_file(), [this, done = std::move(done)] {
    reserve_file_bytes_ = 0;
    is_changing_reserve_file_ = false;
    done();
  });
}

void SegmentFiles::convert_reserve_file(uint64_t id, Done done) {
  PICKET_COVER("store_used_reserve_file");
  recycle_file(take_reserve_file(), id, [this, done = std::move(done)](auto segment) {
    reserve_file_bytes_ = 0;
    is_changing_reserve_file_ = false;
    done(std::move(segment));
  });
}

// A file that could not be removed is dead or a spare at the next start.
void SegmentFiles::unlink_file(const std::string& name, uint64_t size, std::function<void()> done) {
  const auto remove = [name](Disk& disk, Disk::Done on_done) {
    disk.remove_file(name, std::move(on_done));
  };
  change_file(DiskPriority::kBackground, remove,
              [this, size, done = std::move(done)](const Status& status) {
                if (status.ok()) disk_space_.free_bytes += size;
                done();
              });
}

uint64_t SegmentFiles::get_capacity_limit() const {
  return body_queue_ == context_.body_queue.get() ? context_.settings.capacity_bytes : 0;
}

uint64_t SegmentFiles::get_index_bytes() const {
  return body_queue_ == nullptr ? context_.index->get_disk_bytes() : 0;
}

uint64_t SegmentFiles::get_capacity_bytes() const {
  const uint64_t limit = get_capacity_limit();
  return limit == 0 ? disk_space_.capacity_bytes : std::min(limit, disk_space_.capacity_bytes);
}

// The rows of missing bodies get no reserve, which would take the space that those bodies need.
uint64_t SegmentFiles::get_index_reserve() const {
  uint64_t index_bytes = get_index_bytes();
  if (const uint64_t missing_count = context_.missing_row_count) {
    index_bytes -= index_bytes / (context_.object_row_count + missing_count) * missing_count;
  }
  return std::min(3 * index_bytes, (uint64_t{256} << 20) + (index_bytes / 4));
}

uint64_t SegmentFiles::get_used_bytes() const {
  return file_bytes_ + orphaned_bytes_ + reserve_file_bytes_ + get_index_bytes();
}

bool SegmentFiles::exceeds_limits() const {
  const uint64_t limit = get_capacity_limit();
  return disk_space_.free_bytes < get_index_reserve() || (limit != 0 && get_used_bytes() > limit);
}

uint64_t SegmentFiles::get_unallocated_bytes(uint64_t reclaimed_bytes) const {
  uint64_t bytes =
      subtract_saturating(disk_space_.free_bytes + reclaimed_bytes, get_index_reserve());
  if (const uint64_t limit = get_capacity_limit(); limit != 0) {
    bytes = std::min(bytes, subtract_saturating(limit + reclaimed_bytes, get_used_bytes()));
  }
  return bytes < kSmallestSegmentBytes ? 0 : round_down_to_block(bytes);
}

int64_t SegmentFiles::get_wall_time_ms() const {
  return context_.runtime.get_wall_time().time_since_epoch() / std::chrono::milliseconds(1);
}

int64_t SegmentFiles::get_erase_time_ms() const {
  return context_.settings.erase_time / std::chrono::milliseconds(1);
}

bool SegmentFiles::is_recyclable(const Segment& segment) const {
  // The size of a file in a body directory shows what it holds, so each is written only once.
  return body_queue_ == nullptr &&
         segment.creation_time_ms > get_wall_time_ms() - (get_erase_time_ms() / kRecycleDivisor);
}

// A time far in the future came from a wrong clock, and must not postpone the erasure.
bool SegmentFiles::needs_erasure(const Segment& segment, int64_t wall_time_ms) const {
  const int64_t max_age_ms = get_erase_time_ms() / kExpiryDivisor;
  return segment.may_hold_dead_bodies() && (segment.creation_time_ms <= wall_time_ms - max_age_ms ||
                                            segment.creation_time_ms >= wall_time_ms + max_age_ms);
}

double SegmentFiles::get_erasure_bytes_per_s() const {
  const std::chrono::duration<double> sweep_time = context_.settings.erase_time / kSweepDivisor;
  return static_cast<double>(file_bytes_) / sweep_time.count();
}

}  // namespace picket
