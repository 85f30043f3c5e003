#include "store/startup/state_file.h"

#include <algorithm>

#include "store/segments/segment_format.h"

namespace picket {
namespace {

constexpr uint64_t kSlotCount = 2;
constexpr uint64_t kFileBytes = kSlotCount * kDiskBlockBytes;

}  // namespace

Result<disk_format::State> read_state_file(RecoveryReader& reader, const std::string& name) {
  disk_format::State newest;
  std::vector<UnreadableBlock> blocks;
  const Result<Buffer> content = reader.read_with_zero_fill(name, 0, kFileBytes, blocks);
  if (!content.ok()) return content.status();
  for (uint64_t slot = 0; slot < kSlotCount; ++slot) {
    disk_format::State state;
    const Status status = unseal_message(content->slice(slot * kDiskBlockBytes).view(), 0, state);
    if (status.code() == StatusCode::kInvalidArgument) {
      return Status(status.code(), name + " " + status.message());
    }
    if (status.ok() && state.sequence() > newest.sequence()) newest = std::move(state);
  }
  // One intact slot is all that a torn write leaves, too.
  if (newest.sequence() != 0) return newest;
  for (const UnreadableBlock& block : blocks) {
    if (Status status = reader.skip_block(block); !status.ok()) return status;
  }
  return newest;
}

Status StateFile::load(RecoveryReader& reader, const std::vector<FileInfo>& files) {
  const auto file = std::ranges::find(files, name_, &FileInfo::name);
  if (file == files.end()) return {};
  has_file_ = file->size >= kFileBytes;
  Result<disk_format::State> state = read_state_file(reader, name_);
  if (!state.ok()) return state.status();
  state_ = std::move(*state);
  return {};
}

void StateFile::write_state(std::function<void()> done) {
  if (done) next_callbacks_.push_back(std::move(done));
  needs_write_ = true;
  if (!is_writing_) start_write();
}

void StateFile::probe_disk() {
  write_state({});
  const uint64_t read_count = context_.read_latency.get_total_count();
  if (std::exchange(probed_read_count_, read_count) != read_count || is_reading_ || !has_file_) {
    return;
  }
  is_reading_ = true;
  const auto operation = context_.read_latency.begin_operation(context_.runtime.get_time());
  disk_.read(name_, 0, kDiskBlockBytes, [this, operation](const Result<Buffer>&) {
    context_.read_latency.end_operation(operation, context_.runtime.get_time());
    ++probed_read_count_;
    is_reading_ = false;
  });
}

void StateFile::start_write() {
  is_writing_ = true;
  needs_write_ = false;
  for (auto& callback : std::exchange(next_callbacks_, {})) {
    current_callbacks_.push_back(std::move(callback));
  }
  if (!has_file_) return create_file();
  state_.set_sequence(state_.sequence() + 1);
  std::string slot = seal_message(state_, 0);
  slot.resize(kDiskBlockBytes);
  std::optional<LatencyWindow::Operation> operation;
  if (&disk_ == &context_.disk) {
    operation = context_.sync_latency.begin_operation(context_.runtime.get_time());
  }
  disk_.write_and_sync(
      name_, state_.sequence() % kSlotCount * kDiskBlockBytes,
      {Buffer::from_string(std::move(slot))}, [this, operation](const Status& status) {
        if (operation) context_.sync_latency.end_operation(*operation, context_.runtime.get_time());
        if (!status.ok()) context_.stop_on_failure("write its state file", status);
        finish_write();
      });
}

void StateFile::create_file() {
  // A crash during an earlier creation may have left a short file.
  disk_.remove_file(name_, [this](const Status&) {
    disk_.create_file(name_, kFileBytes, [this](const Status& status) {
      has_file_ = status.ok();
      if (has_file_) return start_write();
      if (status.code() != StatusCode::kNoSpace) {
        context_.stop_on_failure("create its state file", status);
      }
      finish_write();
    });
  });
}

void StateFile::finish_write() {
  for (const auto& callback : std::exchange(current_callbacks_, {})) callback();
  is_writing_ = false;
  if (needs_write_) start_write();
}

}  // namespace picket
