#include "map/cluster_map.h"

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
