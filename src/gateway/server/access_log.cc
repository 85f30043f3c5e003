#include "gateway/server/access_log.h"

#include <fcntl.h>
#include <fmt/compile.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "config/small_file.h"
#include "io/descriptor.h"

namespace picket::gateway {
namespace {

constexpr Duration kWriteInterval = std::chrono::milliseconds(100);
constexpr size_t kMaxQueueBytes = size_t{64} << 20;
constexpr mode_t kLogFileMode = 0640;

// The file is opened for each batch, so it may be renamed or removed at any time.
Status append_to_file(const std::string& path, std::string_view bytes) {
  const Descriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, kLogFileMode));
  if (file.get() < 0) return make_file_error("open the access log", path);
  return write_fully(file.get(), bytes, path);
}

void append_field(std::string& line, std::string_view name, std::string_view text) {
  if (text.empty()) return;
  line.append(",\"").append(name).append("\":");
  const auto is_plain = [](char byte) {
    return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\';
  };
  if (std::ranges::all_of(text, is_plain)) {
    line.append("\"").append(text) += '"';
  } else {
    line += nlohmann::json(text).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
  }
}

void format_record(const AccessRecord& record, std::string& line) {
  line.assign(R"({"time":")").append(format_millisecond_time(record.time)) += '"';
  append_field(line, "request_id", record.request_id);
  append_field(line, "remote_address", record.remote_address);
  append_field(line, "forwarded_for", record.forwarded_for);
  append_field(line, "user_agent", record.user_agent);
  append_field(line, "access_key", record.access_key);
  append_field(line, "method", record.method);
  append_field(line, "operation", record.operation);
  append_field(line, "bucket", record.bucket);
  append_field(line, "key", record.key);
  append_field(line, "version_id", record.version_id);
  append_field(line, "added_marker_id", record.added_marker_id);
  append_field(line, "prefix", record.prefix);
  append_field(line, "copy_source", record.copy_source);
  append_field(line, "error", record.error);
  fmt::format_to(
      std::back_inserter(line),
      FMT_COMPILE(",\"status\":{},\"received_bytes\":{},\"sent_bytes\":{},\"duration_us\":{}}}\n"),
      record.status, record.received_bytes, record.sent_bytes,
      record.duration / std::chrono::microseconds(1));
}

}  // namespace

AccessLog::AccessLog(std::string path) : path_(std::move(path)) {
  if (is_enabled()) thread_ = std::thread([this] { write_batches(); });
}

AccessLog::~AccessLog() {
  if (!is_enabled()) return;
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  stop_signal_.notify_one();
  thread_.join();
}

Status AccessLog::check_file(const std::string& path) {
  return path.empty() ? Status() : append_to_file(path, "");
}

void AccessLog::add_record(const AccessRecord& record) {
  if (!is_enabled()) return;
  thread_local std::string line;
  format_record(record, line);
  const std::lock_guard lock(mutex_);
  if (queue_.size() + line.size() > kMaxQueueBytes) {
    ++dropped_count_;
  } else {
    queue_ += line;
  }
}

uint64_t AccessLog::get_dropped_count() const {
  const std::lock_guard lock(mutex_);
  return dropped_count_;
}

void AccessLog::collect_metrics(MetricSink& sink) const {
  sink.add_counter("gateway_access_log_dropped_total", "Lines of the access log that were lost.",
                   static_cast<double>(get_dropped_count()), {});
}

void AccessLog::write_batches() {
  pthread_setname_np(pthread_self(), "access-log");
  std::string batch;
  bool has_failed = false;
  for (bool is_last = false; !is_last; batch.clear()) {
    std::unique_lock lock(mutex_);
    is_last = stop_signal_.wait_for(lock, kWriteInterval, [this] { return is_stopping_; });
    batch.swap(queue_);
    lock.unlock();
    if (batch.empty()) continue;
    const auto line_count = std::ranges::count(batch, '\n');
    // A failed write may have left half a line.
    if (has_failed) batch.insert(0, "\n");
    const Status status = append_to_file(path_, batch);
    if (!std::exchange(has_failed, !status.ok()) && has_failed) {
      log(LogLevel::kWarning, "the access log loses lines: {}", status.message());
    }
    lock.lock();
    if (has_failed) dropped_count_ += line_count;
  }
}

}  // namespace picket::gateway
