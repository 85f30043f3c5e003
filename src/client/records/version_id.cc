#include "client/records/version_id.h"

#include <fmt/format.h>

#include <charconv>

#include "base/storage_key.h"

namespace picket {
namespace {

constexpr size_t kDigitsPerNumber = 16;

uint64_t parse_hexadecimal(std::string_view digits) {
  uint64_t number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number, 16);
  return number;
}

// No row has the version kCurrentVersionSelector, whereas 0 means that any will do.
Version encode_expected_version(std::optional<Version> version) {
  return version == Version{} ? kCurrentVersionSelector : version.value_or(Version{});
}

}  // namespace

std::string format_version_id(Version version) {
  return fmt::format("{:016x}{:016x}", to_number(version.epoch), version.sequence);
}

Result<Version> parse_version_id(std::string_view version_id) {
  if (version_id == kNullVersionId) return kNullVersionSelector;
  if (version_id.size() == 2 * kDigitsPerNumber) {
    const Version version{Epoch{parse_hexadecimal(version_id.substr(0, kDigitsPerNumber))},
                          parse_hexadecimal(version_id.substr(kDigitsPerNumber))};
    if (version != kNullVersionSelector && version != kCurrentVersionSelector &&
        format_version_id(version) == version_id) {
      return version;
    }
  }
  return Status(StatusCode::kInvalidArgument,
                fmt::format("{:?} is not a version id, which is \"null\" or the 32 hexadecimal "
                            "digits that a write or a listing returned",
                            version_id.substr(0, 4 * kDigitsPerNumber)));
}

WriteInfo make_write_info(const proto::ObjectRecord& object) {
  const Version version = get_version(object);
  return {version,
          object.version_state().is_versioned() ? format_version_id(version) : kNullVersionId,
          object.version_state().is_delete_marker()};
}

proto::VersionCondition encode_version_condition(const VersionCondition& condition) {
  proto::VersionCondition encoded;
  const Version change_version = encode_expected_version(condition.change_version);
  encoded.set_change_epoch(to_number(change_version.epoch));
  encoded.set_change_sequence(change_version.sequence);
  encoded.set_is_noncurrent(condition.is_noncurrent);
  encoded.set_is_only_version(condition.is_only_version);
  encoded.set_min_newer_count(condition.min_newer_count);
  encoded.set_is_versioning_enabled(condition.is_versioning_enabled);
  const Version promoted_version = encode_expected_version(condition.promoted_version);
  encoded.set_promoted_epoch(to_number(promoted_version.epoch));
  encoded.set_promoted_sequence(promoted_version.sequence);
  const Version null_change_version = encode_expected_version(condition.null_change_version);
  encoded.set_null_change_epoch(to_number(null_change_version.epoch));
  encoded.set_null_change_sequence(null_change_version.sequence);
  return encoded;
}

}  // namespace picket
