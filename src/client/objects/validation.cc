#include "client/objects/validation.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <cctype>

#include "base/feature_version.h"
#include "base/types.h"
#include "base/utf8.h"
#include "client/objects/gateway_metadata.h"
#include "client/records/version_id.h"

namespace picket {
namespace {

template <class... Arguments>
Status reject(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {StatusCode::kInvalidArgument, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// As in S3, the length is counted in UTF-16 code units.
Status validate_tag_text(std::string_view name, std::string_view text, size_t max_length) {
  constexpr std::string_view kAllowedSymbols = " +-=._:/@";
  size_t length = 0;
  // XML cannot carry these two characters.
  bool is_valid = is_valid_utf8(text) && text.find("\uFFFE") == std::string_view::npos &&
                  text.find("\uFFFF") == std::string_view::npos;
  for (const char character : text) {
    const auto byte = static_cast<uint8_t>(character);
    if (byte >= 0x80) {
      length += (byte >= 0xc0 ? 1 : 0) + (byte >= 0xf0 ? 1 : 0);
      continue;
    }
    ++length;
    is_valid = is_valid && (std::isalnum(byte) != 0 ||
                            kAllowedSymbols.find(character) != std::string_view::npos);
  }
  if (length > max_length) {
    return reject("a tag's {} has {} characters; the limit is {}", name, length, max_length);
  }
  if (is_valid) return {};
  return reject("the tag {} {:?} may have only letters, digits and {:?}", name, text,
                kAllowedSymbols);
}

// NUL is reserved: it ends the key within the storage key of an upload.
Status validate_text(std::string_view parameter, std::string_view text) {
  if (text.size() > kMaxKeyBytes) {
    return reject("the {} has {} bytes; the limit is {}", parameter, text.size(), kMaxKeyBytes);
  }
  if (!is_valid_utf8(text)) return reject("the {} is not valid UTF-8", parameter);
  if (text.find('\0') != std::string_view::npos) {
    return reject("the {} contains a NUL character", parameter);
  }
  return {};
}

}  // namespace

Status find_failure(std::initializer_list<Status> statuses) {
  const Status* failure = std::ranges::find_if_not(statuses, &Status::ok);
  return failure == statuses.end() ? Status() : *failure;
}

Status validate_key(std::string_view key) {
  return key.empty() ? reject("the key is empty") : validate_text("key", key);
}

Status validate_metadata(const std::map<std::string, std::string>& metadata,
                         std::string_view etag) {
  size_t entry_count = 0;
  size_t bytes = etag.size();
  for (const auto& [name, value] : metadata) {
    if (name == kCallName) continue;
    ++entry_count;
    bytes += name.size() + value.size();
  }
  if (entry_count > kMaxMetadataEntryCount) {
    return reject("the metadata has {} entries; the limit is {}", entry_count,
                  kMaxMetadataEntryCount);
  }
  if (bytes > kMaxMetadataBytes) {
    return reject("the metadata and etag have {} bytes; the limit is {}", bytes, kMaxMetadataBytes);
  }
  return {};
}

Status validate_tag(std::string_view key, std::string_view value) {
  Status status = find_failure({validate_tag_text("key", key, kMaxTagKeyLength),
                                validate_tag_text("value", value, kMaxTagValueLength)});
  if (!status.ok() || (!key.empty() && !boost::istarts_with(key, "aws:"))) return status;
  return reject("the tag key {:?} is empty or has the reserved prefix aws:", key);
}

Status validate_tags(const Tags& tags) {
  if (tags.size() > kMaxTagCount) {
    return reject("there are {} tags; the limit is {}", tags.size(), kMaxTagCount);
  }
  for (const auto& [key, value] : tags) {
    if (Status status = validate_tag(key, value); !status.ok()) return status;
  }
  return {};
}

VersionCondition make_version_condition(const WriteOptions& options) {
  return {.change_version = options.if_change_version,
          .is_versioning_enabled = options.if_versioning_enabled,
          .null_change_version = options.if_null_change_version};
}

Status check_condition_support(const ClusterMap& map, const VersionCondition& condition) {
  if (map.feature_version >= kRestoreConditionFeatureVersion ||
      (!condition.is_versioning_enabled && !condition.promoted_version &&
       !condition.null_change_version)) {
    return {};
  }
  return {StatusCode::kUnavailable,
          fmt::format("the conditions of a restore need feature "
                      "version {}, and the cluster has {}: finish its upgrade",
                      kRestoreConditionFeatureVersion, map.feature_version)};
}

Status check_option_support(const ClusterMap& map, const WriteOptions& options) {
  if (options.tags.empty() && !options.if_change_version) return {};
  return find_failure(
      {check_version_support(map), check_condition_support(map, make_version_condition(options))});
}

Status validate_write_options(const WriteOptions& options) {
  if (std::ranges::count(std::array{options.if_absent, options.if_version.has_value(),
                                    options.if_change_version.has_value()},
                         true) > 1) {
    return reject("if_absent, if_version and if_change_version exclude each other");
  }
  if ((options.if_versioning_enabled || options.if_null_change_version) &&
      !options.if_change_version) {
    return reject("if_versioning_enabled and if_null_change_version need if_change_version");
  }
  return find_failure(
      {validate_metadata(options.metadata, options.etag), validate_tags(options.tags)});
}

Status validate_read_options(const ReadOptions& options) {
  if (options.range.has_value() + options.suffix_length.has_value() +
          options.part_number.has_value() >
      1) {
    return reject("range, suffix_length and part_number exclude each other");
  }
  if (!options.version_id.empty()) {
    if (Status status = parse_version_id(options.version_id).status(); !status.ok()) return status;
  }
  return options.part_number ? validate_part_number(*options.part_number) : Status();
}

Status validate_part_number(uint32_t number) {
  if (number >= 1 && number <= kMaxPartCount) return {};
  return reject("part number {} is outside 1 to {}", number, kMaxPartCount);
}

Status validate_listing(std::string_view prefix, std::string_view start_after,
                        std::string_view delimiter, uint32_t limit) {
  if (limit < 1 || limit > kMaxListLimit) {
    return reject("limit {} is outside 1 to {}", limit, kMaxListLimit);
  }
  return find_failure({validate_text("prefix", prefix), validate_text("start key", start_after),
                       validate_text("delimiter", delimiter)});
}

}  // namespace picket
