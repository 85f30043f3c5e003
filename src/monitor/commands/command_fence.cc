#include "monitor/commands/command_fence.h"

#include "base/checksum.h"

namespace picket {
namespace {

std::string_view find_bucket_name(const ClusterMap& map, const proto::BucketMark& mark) {
  const auto bucket = map.buckets.find(BucketId{mark.bucket_id()});
  return bucket == map.buckets.end() ? std::string_view() : bucket->second.name;
}

// Returns nothing for a command whose own preconditions make a late attempt harmless.
std::optional<std::string_view> find_subject(const ClusterMap& map,
                                             const proto::AdminRequest& request) {
  using Command = proto::AdminRequest::CommandCase;
  switch (request.command_case()) {
    case Command::kCreateBucket:
      return request.create_bucket().name();
    case Command::kMarkBucket:
      return request.mark_bucket().name();
    case Command::kSetVersioning:
      return request.set_versioning().name();
    case Command::kChangeSubscriptions:
      return request.change_subscriptions().bucket();
    case Command::kRestoreBucketName:
      return request.restore_bucket_name().name();
    case Command::kRemoveBucket:
      return find_bucket_name(map, request.remove_bucket());
    case Command::kUnmarkBucket:
      return find_bucket_name(map, request.unmark_bucket());
    case Command::kPutAccessKey:
      return request.put_access_key().id();
    case Command::kRevokeAccessKey:
      return request.revoke_access_key().id();
    case Command::kPutDestination:
      return request.put_destination().name();
    case Command::kRemoveDestination:
      return request.remove_destination().name();
    case Command::kRenewBucketMark:
    case Command::kChangeDocument:
    case Command::kChangeReplication:
    case Command::kAdvanceDocumentImport:
    case Command::kRebuild:
      return std::nullopt;
    default:
      return "";
  }
}

}  // namespace

std::optional<uint64_t> CommandFence::admit_command(const ClusterMap& map,
                                                    const proto::CommandRequest& command) {
  const std::optional<std::string_view> subject = find_subject(map, command.request());
  if (!subject) return std::nullopt;
  Slot& slot = slots_[compute_checksum(*subject) % kSlotCount];
  const uint64_t checksum = compute_checksum(command.request().SerializeAsString());
  // Equal commands do not fence each other, so that many clients can create one bucket at once.
  const uint64_t equal_count = checksum == slot.request_checksum ? slot.repetition_count : 0;
  if (slot.token - command.fencing_token() > equal_count) return slot.token;
  slot = {slot.token + 1, checksum, equal_count + 1};
  return std::nullopt;
}

}  // namespace picket
