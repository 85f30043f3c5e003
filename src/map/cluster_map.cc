#include "map/cluster_map.h"

#include <fmt/format.h>

#include <span>

#include "proto/map.pb.h"

namespace picket {
namespace {

void encode_members(std::span<const Member> members,
                    google::protobuf::RepeatedPtrField<proto::Member>& output) {
  for (const Member& member : members) {
    proto::Member& encoded = *output.Add();
    encoded.set_node(to_number(member.node));
    encoded.set_incarnation(member.incarnation);
  }
}

}  // namespace

Status check_bucket_name(std::string_view name) {
  constexpr std::string_view kCharacters = "abcdefghijklmnopqrstuvwxyz0123456789.-";
  constexpr size_t kMaxNameBytes = 63;
  if (name.size() >= 3 && name.size() <= kMaxNameBytes &&
      name.find_first_not_of(kCharacters) == std::string_view::npos &&
      name.find_first_not_of(".-") == 0 && name.find_last_not_of(".-") == name.size() - 1) {
    return {};
  }
  return {StatusCode::kInvalidArgument,
          fmt::format("invalid bucket name {:?}: use 3 to 63 of a-z, 0-9, '.' and '-', with a "
                      "letter or digit at each end",
                      name.substr(0, 2 * kMaxNameBytes))};
}

Status check_version_support(const ClusterMap& map) {
  if (map.feature_version >= kVersioningFeatureVersion) return {};
  return {StatusCode::kUnavailable,
          fmt::format("versions and tags need feature version {}, and the cluster has {}: finish "
                      "the upgrade of all servers",
                      kVersioningFeatureVersion, map.feature_version)};
}

void encode_group_record(GroupId group, const GroupRecord& record, proto::GroupRecord& output) {
  output.Clear();
  output.set_group(to_number(group));
  output.set_primary(to_number(record.primary));
  output.set_interval_epoch(to_number(record.interval_epoch));
  output.set_loss_epoch(to_number(record.loss_epoch));
  encode_members({record.members.data(), record.members.size()}, *output.mutable_members());
  encode_members(record.next_members, *output.mutable_next_members());
  encode_members(record.learners, *output.mutable_learners());
  encode_members(record.former_members, *output.mutable_former_members());
}

}  // namespace picket
