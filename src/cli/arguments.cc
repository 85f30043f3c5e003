#include "cli/arguments.h"

#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <optional>

#include "base/types.h"
#include "config/config_file.h"
#include "config/status_error.h"

namespace picket {

ObjectPath parse_prefix_path(const std::string& text) {
  const size_t separator = text.find('/');
  if (separator == 0 || text.empty()) {
    throw_error(StatusCode::kInvalidArgument, "{:?} does not start with a bucket name", text);
  }
  return {text.substr(0, separator),
          separator == std::string::npos ? "" : text.substr(separator + 1)};
}

ObjectPath parse_object_path(const std::string& text) {
  ObjectPath path = parse_prefix_path(text);
  if (path.key.empty()) {
    throw_error(StatusCode::kInvalidArgument, "expected BUCKET/KEY, not {:?}", text);
  }
  return path;
}

std::string format_version(Version version) {
  return fmt::format("{}-{}", to_number(version.epoch), version.sequence);
}

Version parse_version(const std::string& text) {
  const size_t separator = text.find('-');
  const auto epoch = parse_unsigned<uint64_t>(text.substr(0, separator));
  const auto sequence = parse_unsigned<uint64_t>(text.substr(separator + 1));
  if (separator == std::string::npos || !epoch || !sequence) {
    throw_error(StatusCode::kInvalidArgument,
                "expected a version as `picket stat` prints it (EPOCH-SEQUENCE), not {:?}", text);
  }
  return {Epoch{*epoch}, *sequence};
}

std::chrono::system_clock::time_point parse_time(std::string_view name, const std::string& text) {
  namespace protobuf = google::protobuf;
  // Later times exceed the range of system_clock.
  constexpr int64_t kMaxSeconds = std::chrono::seconds(std::chrono::years(250)).count();
  protobuf::Timestamp time;
  if (!protobuf::util::TimeUtil::FromString(text, &time) || time.seconds() < 0 ||
      time.seconds() > kMaxSeconds) {
    throw_error(StatusCode::kInvalidArgument,
                "{} {:?} must be a time with a zone, such as 2027-01-09T12:00:00Z or "
                "2027-01-09T13:00:00.25+01:00",
                name, text);
  }
  return std::chrono::system_clock::time_point(std::chrono::seconds(time.seconds()) +
                                               std::chrono::nanoseconds(time.nanos()));
}

ReadOptions parse_range(const std::string& text) {
  const size_t separator = text.find_first_of("-+");
  if (separator != std::string::npos) {
    const auto first = parse_unsigned<uint64_t>(text.substr(0, separator));
    const auto second = parse_unsigned<uint64_t>(text.substr(separator + 1));
    if (text[separator] == '+') {
      if (first && second) return {.range = ByteRange{*first, *second}};
    } else if (separator == 0) {
      if (second) return {.suffix_length = second};
    } else if (first && separator + 1 == text.size()) {
      return {.range = ByteRange{*first, kMaxObjectBytes}};
    } else if (first && second && *first <= *second) {
      return {.range = ByteRange{*first, std::min(*second - *first, kMaxObjectBytes) + 1}};
    }
  }
  throw_error(StatusCode::kInvalidArgument,
              "--range must be FIRST-LAST, FIRST-, -LENGTH or OFFSET+LENGTH, not {:?}", text);
}

proto::NodeSelector parse_node_targets(const std::vector<std::string>& targets) {
  proto::NodeSelector selector;
  for (const std::string& target : targets) {
    const bool is_rack = target.starts_with("rack:");
    const bool is_zone = target.starts_with("zone:");
    const bool has_prefix = is_rack || is_zone || target.starts_with("node:");
    const auto id = parse_unsigned<uint32_t>(target.substr(has_prefix ? target.find(':') + 1 : 0));
    if (!id) {
      throw_error(StatusCode::kInvalidArgument, "expected node:N, rack:N or zone:N, not {:?}",
                  target);
    }
    if (is_zone) {
      selector.add_zones(*id);
    } else {
      (is_rack ? selector.mutable_racks() : selector.mutable_nodes())->Add(*id);
    }
  }
  return selector;
}

}  // namespace picket
