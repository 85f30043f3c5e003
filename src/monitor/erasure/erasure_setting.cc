#include "monitor/erasure/erasure_setting.h"

#include <fmt/format.h>

#include "monitor/erasure/former_holders.h"
#include "monitor/erasure/fragment_domains.h"
#include "monitor/erasure/holder_state.h"

namespace picket {
namespace {

// E10 leaves a rack no fragment with fewer.
constexpr uint32_t kMinParityCount = 2;

struct ErasureChoice {
  ErasureMode mode = ErasureMode::kOff;
  ErasureCode code = {};  // With kCoding.
};

std::optional<ErasureChoice> parse_choice(std::string_view text) {
  if (text == "off") return ErasureChoice();
  if (text == "replicas") return ErasureChoice{ErasureMode::kReplicas};
  for (uint32_t data_count = 1; data_count <= kMaxDataFragmentCount; ++data_count) {
    for (uint32_t count = kMinParityCount; count <= kMaxParityFragmentCount; ++count) {
      const ErasureCode code{data_count, count};
      if (text == format_erasure_code(code)) return ErasureChoice{ErasureMode::kCoding, code};
    }
  }
  return std::nullopt;
}

// A row that becomes pending after its group's report is converted back.
Status check_no_coded_rows(const ClusterView& view) {
  const ClusterMap& map = view.get_map();
  uint64_t row_count = 0;
  size_t unknown_count = 0;
  for (const GroupId group : map.get_group_ids()) {
    const proto::CodingReport* report = find_current_coding(view, group);
    row_count += count_rows(get_last_coding(view, group));
    unknown_count += report == nullptr ? 1 : 0;
  }
  if (row_count == 0 && unknown_count == 0) return {};
  const std::string code = format_erasure_code(map.erasure_code);
  return {
      StatusCode::kConditionFailed,
      row_count != 0
          ? fmt::format("{} bodies have the code {}: first convert them back with "
                        "erasure_code=replicas, until `picket status` shows no coded bytes",
                        row_count, code)
          : fmt::format("{} groups have not reported whether they have bodies with the code {}: "
                        "try again when `picket status` shows every group clean",
                        unknown_count, code)};
}

Status check_choice(const ClusterView& view, ErasureChoice choice) {
  const ClusterMap& map = view.get_map();
  if (map.feature_version < kErasureFeatureVersion) {
    return {
        StatusCode::kConditionFailed,
        fmt::format("it needs feature version {}, and the cluster has {}: finish the upgrade of "
                    "all servers",
                    kErasureFeatureVersion, map.feature_version)};
  }
  if (choice.mode != ErasureMode::kCoding) return {};
  if (map.groups.empty()) return {StatusCode::kConditionFailed, "there are no groups yet"};
  if (Status status = FragmentDomains(view).check_code(choice.code); !status.ok()) return status;
  if (map.sets.empty() || choice.code == map.erasure_code) return {};
  // Only the fragments of the map's code are repaired.
  if (std::ranges::any_of(map.get_set_ids(),
                          std::bind_front(has_kept_fragments, std::cref(view)))) {
    return {StatusCode::kConditionFailed,
            fmt::format("nodes keep fragments with the code {} after a loss: first save the writes "
                        "with `picket read-copy`, and run `picket discard-copies`",
                        format_erasure_code(map.erasure_code))};
  }
  return check_no_coded_rows(view);
}

}  // namespace

std::string format_erasure_code(ErasureCode code) {
  return fmt::format("{}+{}", code.data_count, code.parity_count);
}

void register_erasure_code(SettingRegistry& registry, std::string& field) {
  SettingRegistry::Setting& setting = registry.add(
      kErasureCodeKey, field, {},
      "K+M codes old, large bodies into K data and M parity fragments. off codes no further "
      "bodies, and replicas converts them back. Only `picket settings set` changes it.");
  setting.allowed_values =
      fmt::format("off, replicas, or K+M with K from 1 to {} and M from {} to {}",
                  kMaxDataFragmentCount, kMinParityCount, kMaxParityFragmentCount);
  setting.parse = [store = std::move(setting.parse)](std::string_view text) {
    return parse_choice(text) && store(text);
  };
}

Status check_erasure_code(const ClusterView& view, std::string_view value) {
  const std::optional<ErasureChoice> choice = parse_choice(value);
  const Status status = choice ? check_choice(view, *choice)
                               : Status(StatusCode::kInvalidArgument, "the value is invalid");
  if (status.ok()) return {};
  return {status.code(),
          fmt::format("cannot set {} to {}: {}", kErasureCodeKey, value, status.message())};
}

void apply_erasure_code(ClusterView& view, std::string_view value) {
  const ClusterMap& map = view.get_map();
  const ErasureChoice choice = parse_choice(value).value_or(ErasureChoice());
  const ErasureCode code = choice.mode == ErasureMode::kCoding ? choice.code : map.erasure_code;
  if (!code.is_valid() || (choice.mode == map.erasure_mode && code == map.erasure_code)) return;
  // The sets' new epoch ends every round, and outdates the reports of earlier ones.
  change_erasure_code(view, code);
  view.get_draft().edit_globals().erasure_mode = choice.mode;
}

}  // namespace picket
