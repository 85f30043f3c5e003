#include "support/simulated_disk.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "support/world.h"

namespace picket::sim {
namespace {

constexpr size_t kSectorBytes = 512;

Status make_missing_file_error(const std::string& name) {
  return {StatusCode::kNotFound, "no such file: " + name};
}

Buffer concatenate(const std::vector<Buffer>& parts) {
  size_t size = 0;
  for (const Buffer& part : parts) {
    size += part.size();
  }
  std::string bytes;
  bytes.reserve(size);
  for (const Buffer& part : parts) {
    bytes += part.view();
  }
  return Buffer::from_string(std::move(bytes));
}

Buffer read_range(const SimulatedFile& file, uint64_t offset, size_t length) {
  length = std::min<uint64_t>(length, file.size - std::min(offset, file.size));
  std::string bytes(length, '\0');
  for (size_t done = 0; done < length;) {
    const size_t index = (offset + done) / kDiskBlockBytes;
    if (index >= file.blocks.size()) {
      break;
    }
    const size_t start = (offset + done) % kDiskBlockBytes;
    const size_t count = std::min(length - done, kDiskBlockBytes - start);
    if (const Buffer& block = file.blocks[index]; start < block.size()) {
      block.view().copy(&bytes[done], count, start);
    }
    done += count;
  }
  return Buffer::from_string(std::move(bytes));
}

void write_blocks(SimulatedFile& file, uint64_t offset, const Buffer& content) {
  for (size_t done = 0; done < content.size(); done += kDiskBlockBytes) {
    const size_t index = (offset + done) / kDiskBlockBytes;
    file.blocks.resize(std::max(file.blocks.size(), index + 1));
    file.blocks[index] = content.slice(done, kDiskBlockBytes);
  }
}

// Returns `old_content` with a random subset of the sectors of `new_content`.
Buffer tear_write(const Buffer& old_content, const Buffer& new_content, Random& random) {
  std::string bytes(old_content.view());
  const double sector_probability = random.draw_choice({0.1, 0.5, 0.9, 1.0});
  for (size_t start = 0; start < bytes.size(); start += kSectorBytes) {
    if (random.draw_bool(sector_probability)) {
      new_content.view().copy(&bytes[start], kSectorBytes, start);
    }
  }
  return Buffer::from_string(std::move(bytes));
}

}  // namespace

Random& SimulatedDisk::get_random() { return host_.get_world().get_random(); }

Result<std::vector<FileInfo>> SimulatedDisk::list_files() {
  std::vector<FileInfo> files;
  files.reserve(files_.size());
  for (const auto& [name, file] : files_) {
    files.push_back({name, file.size});
  }
  return files;
}

Result<Buffer> SimulatedDisk::read_blocking(const std::string& name, uint64_t offset,
                                            size_t length) {
  const auto file = files_.find(name);
  if (file == files_.end()) {
    return make_missing_file_error(name);
  }
  const auto is_in_range = [&](const auto& unreadable) {
    const auto& [file_name, position] = unreadable;
    return file_name == name && position >= offset && position - offset < length;
  };
  if (failing_read_count > 0 || std::ranges::any_of(unreadable_offsets, is_in_range)) {
    if (failing_read_count > 0) --failing_read_count;
    return Status(StatusCode::kIoError, "read " + name + ": Input/output error");
  }
  Buffer content = read_range(file->second, offset, length);
  read_bytes_ += content.size();
  return content;
}

void SimulatedDisk::submit(DurationRange latency, std::function<void(Outcome)> finish) {
  if (host_.get_process() == nullptr || !host_.get_process()->is_alive()) {
    return;
  }
  Duration delay = get_random().draw_duration(latency);
  if (get_random().draw_bool(conditions.slow_probability)) {
    delay += get_random().draw_duration(conditions.slow_latency);
  }
  const uint64_t id = next_operation_id_++;
  const EventId event = host_.get_world().schedule(delay, [this, id] { complete(id); });
  operations_.emplace(id, Operation{std::move(finish), event});
}

DurationRange SimulatedDisk::queue_operation(DurationRange latency, uint64_t bytes) {
  constexpr uint64_t kBytesPerMicrosecond = 200;
  ++operation_count_;
  if (conditions.seek_time == Duration::zero()) return latency;
  const Duration now = host_.get_world().get_time();
  busy_end_time_ = std::max(busy_end_time_, now) + conditions.seek_time +
                   std::chrono::microseconds(bytes / kBytesPerMicrosecond);
  return {busy_end_time_ - now, busy_end_time_ - now};
}

void SimulatedDisk::complete(uint64_t operation_id) {
  if (is_hung_) {
    operations_.at(operation_id).is_overdue = true;
  } else {
    operations_.extract(operation_id).mapped().finish(Outcome::kCompleted);
  }
}

void SimulatedDisk::post(std::function<void()> callback) {
  host_.get_process()->schedule({}, std::move(callback));
}

void SimulatedDisk::set_hung(bool is_hung) {
  is_hung_ = is_hung;
  for (auto& [id, operation] : operations_) {
    if (!is_hung && std::exchange(operation.is_overdue, false)) {
      operation.event = host_.get_world().schedule(
          get_random().draw_duration(conditions.write_latency), [this, id = id] { complete(id); });
    }
  }
}

void SimulatedDisk::interrupt_operations() {
  for (auto& [id, operation] : std::exchange(operations_, {})) {
    host_.get_world().cancel(operation.event);
    // A hung disk has written nothing.
    if (!is_hung_ && get_random().draw_bool(0.7)) {
      operation.finish(Outcome::kInterrupted);
    }
  }
}

void SimulatedDisk::submit_atomic(std::function<Status()> apply, Done done) {
  submit(queue_operation(conditions.write_latency, 0),
         [this, apply = std::move(apply), done = std::move(done)](Outcome outcome) mutable {
           const Status status = apply();
           if (outcome == Outcome::kCompleted) {
             post([done = std::move(done), status] { done(status); });
           }
         });
}

uint64_t SimulatedDisk::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [name, file] : files_) {
    used_bytes += file.allocated_bytes.value_or(file.size);
  }
  return used_bytes;
}

Status SimulatedDisk::check_space(const std::string& name, uint64_t size) const {
  if (conditions.is_kept_full || get_used_bytes() + size > conditions.capacity_bytes) {
    return {StatusCode::kNoSpace, "no space for " + name};
  }
  return {};
}

void SimulatedDisk::create_file(const std::string& name, uint64_t size, Done done) {
  submit_atomic(
      [this, name, size] {
        const Status status = check_space(name, size);
        if (status.ok()) {
          files_[name] = {.size = size};
        }
        return status;
      },
      std::move(done));
}

void SimulatedDisk::create_append_file(const std::string& name, uint64_t capacity_bytes,
                                       Done done) {
  submit_atomic(
      [this, name, capacity_bytes] {
        const Status status = check_space(name, capacity_bytes);
        if (status.ok()) files_[name] = {.allocated_bytes = capacity_bytes};
        return status;
      },
      std::move(done));
}

void SimulatedDisk::erase_ranges(const std::string& name, std::vector<FileRange> ranges,
                                 Done done) {
  submit_atomic(
      [this, name, ranges = std::move(ranges)] {
        if (!conditions.can_punch_holes) return Status(StatusCode::kIoError, "cannot punch holes");
        const auto entry = files_.find(name);
        if (entry == files_.end()) return make_missing_file_error(name);
        SimulatedFile& file = entry->second;
        for (const auto [offset, length] : ranges) {
          PICKET_CHECK(offset % kDiskBlockBytes == 0 && length % kDiskBlockBytes == 0 &&
                       length != 0);
          const uint64_t end_index = std::min(offset + length, file.size) / kDiskBlockBytes;
          for (uint64_t index = offset / kDiskBlockBytes; index < end_index; ++index) {
            if (index < file.blocks.size()) file.blocks[index] = {};
            file.holes.insert(index);
          }
        }
        file.allocated_bytes = file.size - (file.holes.size() * kDiskBlockBytes);
        return Status();
      },
      std::move(done));
}

void SimulatedDisk::replace_file(const std::string& name, Buffer content, Done done) {
  submit_atomic(
      [this, name, content = std::move(content)] {
        const Status status = check_space(name, content.size());
        if (status.ok()) {
          write_blocks(files_[name] = {.size = content.size()}, 0, content);
          written_bytes_ += content.size();
        }
        return status;
      },
      std::move(done));
}

void SimulatedDisk::rename_file(const std::string& from, const std::string& to, Done done) {
  submit_atomic(
      [this, from, to] {
        auto file = files_.extract(from);
        if (file.empty()) {
          return make_missing_file_error(from);
        }
        files_[to] = std::move(file.mapped());
        return Status();
      },
      std::move(done));
}

void SimulatedDisk::remove_file(const std::string& name, Done done) {
  submit_atomic(
      [this, name] { return files_.erase(name) == 1 ? Status() : make_missing_file_error(name); },
      std::move(done));
}

Status SimulatedDisk::write(const std::string& name, uint64_t offset, const Buffer& content,
                            bool is_torn) {
  const auto entry = files_.find(name);
  if (entry == files_.end()) {
    return make_missing_file_error(name);
  }
  SimulatedFile& file = entry->second;
  if (offset + content.size() > file.size) {
    return {StatusCode::kIoError, "write beyond the end of " + name};
  }
  written_bytes_ += content.size();
  const Buffer stored =
      is_torn ? tear_write(read_range(file, offset, content.size()), content, get_random())
              : content;
  write_blocks(file, offset, stored);
  if (on_written) {
    on_written(stored.view());
  }
  return is_torn ? Status(StatusCode::kIoError, "injected write failure in " + name) : Status();
}

void SimulatedDisk::write_and_sync(const std::string& name, uint64_t offset,
                                   std::vector<Buffer> parts, Done done) {
  submit_write(name, offset, concatenate(parts), false, std::move(done));
}

void SimulatedDisk::append_and_sync(const std::string& name, uint64_t offset,
                                    std::vector<Buffer> parts, Done done) {
  submit_write(name, offset, concatenate(parts), true, std::move(done));
}

void SimulatedDisk::submit_write(const std::string& name, uint64_t offset, Buffer content,
                                 bool is_append, Done done) {
  PICKET_CHECK(offset % kDiskBlockBytes == 0 && content.size() % kDiskBlockBytes == 0);
  const DurationRange latency = queue_operation(conditions.write_latency, content.size());
  submit(latency, [this, name, offset, is_append, content = std::move(content),
                   done = std::move(done)](Outcome outcome) mutable {
    if (const auto file = files_.find(name); is_append && file != files_.end()) {
      PICKET_CHECK(file->second.size == offset);
      file->second.size += content.size();
    }
    const bool is_torn = outcome == Outcome::kInterrupted ||
                         get_random().draw_bool(conditions.write_failure_probability);
    const Status status = write(name, offset, content, is_torn);
    if (outcome == Outcome::kCompleted) {
      post([done = std::move(done), status] { done(status); });
    }
  });
}

void SimulatedDisk::read(const std::string& name, uint64_t offset, size_t length,
                         std::function<void(Result<Buffer>)> done) {
  if (on_read) on_read(name, offset);
  const DurationRange latency = queue_operation(conditions.read_latency, length);
  submit(latency, [=, this, done = std::move(done)](Outcome outcome) mutable {
    if (outcome == Outcome::kCompleted) {
      const Result<Buffer> result =
          get_random().draw_bool(conditions.read_failure_probability)
              ? Status(StatusCode::kIoError, "injected read failure in " + name)
              : read_blocking(name, offset, length);
      post([done = std::move(done), result] { done(result); });
    }
  });
}

void SimulatedDisk::query_space(std::function<void(Result<DiskSpace>)> done) {
  submit(conditions.read_latency, [this, done = std::move(done)](Outcome outcome) mutable {
    if (outcome == Outcome::kCompleted) {
      const uint64_t capacity = conditions.capacity_bytes;
      const DiskSpace space{
          capacity, conditions.is_kept_full ? 0 : capacity - std::min(capacity, get_used_bytes())};
      post([done = std::move(done), space] { done(space); });
    }
  });
}

std::span<char> SimulatedDisk::get_marker() {
  marker_.resize(kMarkerBytes);
  return marker_;
}

void SimulatedDisk::clear_marker() { std::ranges::fill(marker_, '\0'); }

void SimulatedDisk::flip_bit(const std::string& name, uint64_t offset) {
  SimulatedFile& file = files_.at(name);
  PICKET_CHECK(offset < file.size);
  const uint64_t block_offset = offset - offset % kDiskBlockBytes;
  std::string block(read_range(file, block_offset, kDiskBlockBytes).view());
  block[offset - block_offset] ^= 0x10;
  write_blocks(file, block_offset, Buffer::from_string(std::move(block)));
}

bool SimulatedDisk::flip_random_bit() {
  constexpr int kMaxAttempts = 1000;
  for (int attempt = 0; attempt < kMaxAttempts && !files_.empty(); ++attempt) {
    const auto& [name, file] =
        *std::next(files_.begin(), static_cast<ptrdiff_t>(get_random().draw_index(files_.size())));
    const uint64_t offset =
        get_random().draw_index(std::min(file.size, file.blocks.size() * kDiskBlockBytes));
    if (!file.blocks.empty() && read_range(file, offset, 1).view() != std::string_view("\0", 1)) {
      flip_bit(name, offset);
      return true;
    }
  }
  return false;
}

size_t SimulatedDisk::corrupt_occurrences(std::string_view bytes) {
  size_t count = 0;
  for (const auto& [name, file] : files_) {
    const Buffer content = read_range(file, 0, file.blocks.size() * kDiskBlockBytes);
    for (size_t offset = content.view().find(bytes); offset != std::string_view::npos;
         offset = content.view().find(bytes, offset + bytes.size())) {
      flip_bit(name, offset + bytes.size() / 2);
      ++count;
    }
  }
  return count;
}

void SimulatedDisk::truncate_file(const std::string& name, uint64_t size) {
  SimulatedFile& file = files_.at(name);
  const Buffer content = read_range(file, 0, std::min(size, file.blocks.size() * kDiskBlockBytes));
  write_blocks(file = {.size = size}, 0, content);
}

void move_extent_files(SimulatedDisk& data_disk, SimulatedDisk& body_disk) {
  DiskImage data_files;
  DiskImage body_files = body_disk.get_image();
  for (const auto& [name, file] : data_disk.get_image()) {
    (name.starts_with("extents-") ? body_files : data_files)[name] = file;
  }
  data_disk.restore_image(std::move(data_files));
  body_disk.restore_image(std::move(body_files));
}

}  // namespace picket::sim
