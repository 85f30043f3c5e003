// Replays preload.csv and trace.csv. The clients take the rows in turn.
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <unordered_set>

#include "base/types.h"
#include "base/utf8.h"
#include "bench/csv_table.h"
#include "bench/files.h"
#include "bench/workload.h"

namespace picket::bench {
namespace {

constexpr std::array<std::string_view, 2> kPreloadColumns{"key", "size"};
constexpr std::array<std::string_view, 4> kTraceColumns{"time_us", "op", "key", "size"};

Status make_field_error(std::string_view column, std::string_view text, std::string_view expected) {
  return {StatusCode::kInvalidArgument,
          fmt::format("{} is {:?}, expected {}", column, text.substr(0, 80), expected)};
}

// Accepts "4096", "4096.0" and "4.096E+03". Rejects "4.096", whose point may separate thousands.
std::optional<double> parse_number(std::string_view text, double minimum, double maximum) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  const bool is_ambiguous =
      text.size() > 4 && text.size() < 8 && text[0] != '0' && text[text.size() - 4] == '.';
  if (error != std::errc() || end != text.end() || is_ambiguous ||
      !(number >= minimum && number <= maximum)) {
    return {};
  }
  return number;
}

Status parse_size(std::string_view text, uint64_t minimum, uint64_t maximum, uint64_t& output) {
  const auto number =
      parse_number(text, static_cast<double>(minimum), static_cast<double>(maximum));
  if (!number || *number != std::floor(*number)) {
    return make_field_error("size", text,
                            fmt::format("an integer from {} to {}", minimum, maximum));
  }
  output = static_cast<uint64_t>(*number);
  return {};
}

// Fills in the key, size and offset that `request.kind` needs.
Status parse_key_and_size(std::string key, std::string_view size, Request& request) {
  if ((key.empty() && request.kind != RequestKind::kList) || key.size() > kMaxKeyBytes ||
      !is_valid_utf8(key)) {
    return make_field_error("key", key, fmt::format("1 to {} bytes of UTF-8", kMaxKeyBytes));
  }
  request.key = std::move(key);
  if (request.kind == RequestKind::kPut) return parse_size(size, 0, kMaxObjectBytes, request.size);
  if (request.kind == RequestKind::kList) return parse_size(size, 1, kMaxListLimit, request.size);
  if (request.kind == RequestKind::kGetRange) {
    const size_t plus = size.find('+');
    if (plus == std::string_view::npos ||
        !parse_size(size.substr(0, plus), 0, kMaxObjectBytes, request.offset).ok() ||
        !parse_size(size.substr(plus + 1), 1, kMaxObjectBytes, request.size).ok()) {
      return make_field_error("size", size, "OFFSET+LENGTH with a positive length, such as 0+4096");
    }
  }
  return {};
}

Status parse_trace_row(std::vector<std::string>& fields, Request& request) {
  const auto time_us = parse_number(fields[0], 0, kMaxDurationSeconds * 1e6);
  if (!time_us) {
    return make_field_error("time_us", fields[0], "microseconds from the start, at most 24 hours");
  }
  request.time_ns = std::llround(*time_us * 1000);
  const auto* name = std::ranges::find_if(
      kRequestKindNames, [&](std::string_view known) { return boost::iequals(known, fields[1]); });
  if (name == kRequestKindNames.end()) {
    return make_field_error("op", fields[1],
                            fmt::format("one of: {}", fmt::join(kRequestKindNames, ", ")));
  }
  request.kind = static_cast<RequestKind>(name - kRequestKindNames.begin());
  return parse_key_and_size(std::move(fields[2]), fields[3], request);
}

Status read_file(const std::filesystem::path& path, std::span<const std::string_view> columns,
                 const RowHandler& handle_row) {
  std::ifstream file(path);
  if (!file) return make_file_error("read", path.string());
  return read_csv_table(file, path.string(), columns, handle_row);
}

class TraceWorkload final : public Workload {
 public:
  explicit TraceWorkload(const BenchOptions& options) : options_(options) {}

  Status load_files() {
    const std::filesystem::path directory = options_.trace_directory;
    Status status = read_file(directory / "preload.csv", kPreloadColumns, [&](auto& fields) {
      preload_.push_back({.kind = RequestKind::kPut});
      return parse_key_and_size(std::move(fields[0]), fields[1], preload_.back());
    });
    if (!status.ok() || options_.phase == "preload") return status;
    status = read_file(directory / "trace.csv", kTraceColumns, [&](auto& fields) {
      return parse_trace_row(fields, trace_.emplace_back());
    });
    if (status.ok() && trace_.empty()) {
      return {StatusCode::kInvalidArgument,
              (directory / "trace.csv").string() + " has no requests"};
    }
    std::ranges::stable_sort(trace_, {}, &Request::time_ns);
    mark_permanent_keys();
    return status;
  }

  [[nodiscard]] uint64_t get_preload_count() const override { return preload_.size(); }
  [[nodiscard]] Request make_preload_request(uint64_t index) const override {
    return preload_[index];
  }
  [[nodiscard]] bool needs_tags() const override { return true; }
  [[nodiscard]] bool may_be_deleted_remotely(std::string_view key) const override {
    return options_.host_count > 1 && deleted_keys_.contains(std::string(key));
  }

  ClientLoad make_load(uint32_t client) override {
    return {{[this, index = size_t{client}](Request& request) mutable {
      if (index >= trace_.size()) return false;
      request = std::move(trace_[index]);
      index += options_.get_total_client_count();
      return true;
    }}};
  }

 private:
  // A key that is preloaded and never deleted must exist in every read and listing.
  void mark_permanent_keys() {
    std::unordered_set<std::string_view> keys;
    for (const Request& request : preload_) keys.insert(request.key);
    for (const Request& request : trace_) {
      if (request.kind != RequestKind::kDelete) continue;
      keys.erase(request.key);
      deleted_keys_.insert(request.key);
    }
    permanent_keys_.assign(keys.begin(), keys.end());
    std::ranges::sort(permanent_keys_);
    for (Request& request : trace_) {
      request.must_exist = keys.contains(request.key);
      request.permanent_keys = permanent_keys_;
    }
  }

  BenchOptions options_;
  std::vector<Request> preload_;
  std::vector<Request> trace_;
  std::vector<std::string> permanent_keys_;
  std::unordered_set<std::string> deleted_keys_;
};

}  // namespace

Result<std::unique_ptr<Workload>> load_trace_workload(const BenchOptions& options) {
  auto workload = std::make_unique<TraceWorkload>(options);
  Status status = workload->load_files();
  if (!status.ok()) return status;
  return std::unique_ptr<Workload>(std::move(workload));
}

}  // namespace picket::bench
