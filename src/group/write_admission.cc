#include "group/write_admission.h"

#include <algorithm>

#include "base/storage_key.h"
#include "group/feed_writer.h"

namespace picket {
namespace {

// A divisor of write_queue_bytes: the share that one group's log may hold.
constexpr uint64_t kGroupShareDivisor = 2;
// The same for the share that a group may hold although others, which cannot commit, hold the rest.
constexpr uint64_t kGuaranteedShareDivisor = 64;

// Only the primary refuses for lack of space, since a backup cannot skip an entry.
bool has_space(const Replica& replica, uint64_t size_bytes) {
  const Environment& environment = replica.get_environment();
  const std::vector<Member> voters = list_voters(replica.get_record());
  const auto is_full = [&](Member member) {
    return environment.is_up(member) &&
           environment.gauges.get_available_bytes(member.node) <= size_bytes;
  };
  const auto is_unreachable = [&](Member member) {
    return !environment.is_up(member) || environment.gauges.is_suspect(member.node);
  };
  const auto full_voter = std::ranges::find_if(voters, is_full);
  // An unreachable voter may have space again. It counts as down if all others can store the body.
  return full_voter == voters.end() ||
         (is_unreachable(*full_voter) && std::ranges::count_if(voters, is_full) == 1 &&
          std::ranges::count_if(voters, is_unreachable) == 1 && voters.size() >= kReplicaCount);
}

// Whether the members that are up and below `level` are too few to commit. Any other member falls
// behind once it has no space, as if it were down.
bool lacks_quorum_below(const Replica& replica, proto::SpaceLevel level) {
  const Environment& environment = replica.get_environment();
  const auto has_reached_level = [&](Member member) {
    return environment.gauges.get_space_level(member.node) >= level;
  };
  const auto is_up = [&](Member member) { return environment.is_up(member); };
  const GroupRecord& record = replica.get_record();
  return !has_quorum(record, [&](Member member) {
    return is_up(member) && !has_reached_level(member);
  }) && has_quorum(record, is_up);
}

// S34: a quorum keeps the space to boot and to activate, and so to serve reads.
proto::ReplyStatus check_store_space(const Replica& replica, const proto::WriteRequest& request) {
  if (!lacks_quorum_below(replica, proto::SPACE_JOURNAL_FULL) ||
      PICKET_WEAKENED("deletes_ignore_space_level")) {
    return proto::REPLY_OK;
  }
  if (!request.is_delete() || lacks_quorum_below(replica, proto::SPACE_LOG_FULL)) {
    return proto::REPLY_NO_SPACE;
  }
  // The journal shrinks as the reclaimer removes its records, and as request ids expire.
  const KeySpace key_space = get_key_space(request.object().key());
  if (key_space == KeySpace::kPart || key_space == KeySpace::kReclaim) return proto::REPLY_OK;
  PICKET_COVER("delete_waits_for_journal");
  return proto::REPLY_OVERLOADED;
}

}  // namespace

bool is_index_space_short(const Replica& replica) {
  const Environment& environment = replica.get_environment();
  return environment.gauges.get_space_level(environment.self.node) >= proto::SPACE_JOURNAL_SHORT ||
         lacks_quorum_below(replica, proto::SPACE_JOURNAL_SHORT);
}

proto::ReplyStatus check_write(const Replica& replica, const proto::WriteRequest& request,
                               size_t pending_count, uint64_t pending_bytes) {
  const Environment& environment = replica.get_environment();
  const GroupRecord& record = replica.get_record();
  const GroupLog& log = replica.get_log();
  const TimePoint now = replica.get_time();
  const TimePoint deadline{Duration(request.deadline_ns())};
  if (!PICKET_WEAKENED("ignore_write_deadline")) {
    // A deadline is too far ahead if this host's clock has stopped since the client sampled it. The
    // reply carries a new reading.
    if (BootId{request.boot_id()} != environment.boot_id || now > deadline ||
        deadline > now + kMaxRequestTimeout) {
      return proto::REPLY_DEADLINE_EXCEEDED;
    }
  }
  const WriteOrigin origin(Epoch{request.origin_epoch()}, request.origin_ns());
  // Such an origin would exceed the bounds of the later records, or raise them above fresh origins.
  if (origin >
      WriteOrigin(record.interval_epoch, (now + kMaxRequestTimeout).time_since_epoch().count())) {
    return proto::REPLY_DEADLINE_EXCEEDED;
  }
  if (replica.get_requests().may_have_expired({request.client_id(), request.request_sequence()},
                                              origin) &&
      !PICKET_WEAKENED("accept_expired_origin")) {
    PICKET_COVER("write_origin_expired");
    return proto::REPLY_DEADLINE_EXCEEDED;
  }
  // The key of this write may have been revoked. The reply has this map's epoch.
  if (request.authorization_version() != 0 &&
      request.authorization_version() <
          environment.map.get_revocation_epoch(request.access_key_hash()) &&
      !PICKET_WEAKENED("primary_accepts_revoked_key")) {
    return proto::REPLY_UNAVAILABLE;
  }
  const auto is_up = [&](Member member) { return environment.is_up(member); };
  if (record.members.size() < 2 || !is_up(environment.self) || !has_quorum(record, is_up)) {
    return proto::REPLY_UNAVAILABLE;
  }
  const uint64_t window = environment.settings.replication_window_entries;
  if (log.get_last_sequence() - log.get_commit_sequence() >= window || pending_count >= window ||
      log.get_last_sequence() - log.get_applied_sequence() >=
          get_unapplied_limit(environment.settings)) {
    return proto::REPLY_OVERLOADED;
  }
  if (const proto::ReplyStatus status = check_store_space(replica, request);
      status != proto::REPLY_OK) {
    return status;
  }
  // An age row has no bucket and no body. Full disks admit it, since expiry frees their space.
  if (is_age_key(request.object().key()) && request.object().size() == 0) return proto::REPLY_OK;
  // The lifecycle rule behind this delete may have been removed. The reply has this map's epoch.
  if (request.access_key_version() != 0 &&
      request.access_key_version() < environment.map.access_key_version &&
      !PICKET_WEAKENED("primary_accepts_outdated_expiry")) {
    return proto::REPLY_UNAVAILABLE;
  }
  const std::string& key = request.object().key();
  // A backup of an earlier release would drop the entry, or its tags.
  if ((is_history_key(key) || request.object().has_version_state()) &&
      environment.map.feature_version < kVersioningFeatureVersion) {
    return proto::REPLY_UNAVAILABLE;
  }
  if (is_outbox_key(key)) {
    return has_space(replica, 0) ? check_enqueued_key(environment.map, request.object())
                                 : proto::REPLY_NO_SPACE;
  }
  const bool is_object = get_key_space(key) == KeySpace::kObject;
  // Chunks and reclaim records may outlive their bucket.
  if (request.is_delete() && !is_object && !is_history_key(key)) return proto::REPLY_OK;
  const auto bucket = environment.map.buckets.find(get_bucket_id(key));
  if (bucket == environment.map.buckets.end() || bucket->second.deleting)
    return proto::REPLY_NO_BUCKET;
  if (request.is_delete()) {
    if (!is_object || bucket->second.versioning == Versioning::kOff) return proto::REPLY_OK;
    // A gateway of release 0.4.0 ages an object from its put, and would expire a restored one.
    if (request.access_key_version() != 0 && request.condition() == proto::CONDITION_VERSION &&
        !PICKET_WEAKENED("expiry_ignores_tag_version")) {
      return proto::REPLY_UNAVAILABLE;
    }
    return is_index_space_short(replica) ? proto::REPLY_NO_SPACE : proto::REPLY_OK;
  }
  if (!has_space(replica, request.object().size())) return proto::REPLY_NO_SPACE;
  const uint64_t queue_bytes = environment.settings.write_queue_bytes;
  if (environment.gauges.get_queued_bytes() > queue_bytes ||
      (environment.uncommitted_bytes > queue_bytes &&
       log.get_body_bytes() + pending_bytes > queue_bytes / kGuaranteedShareDivisor) ||
      log.get_body_bytes() > queue_bytes / kGroupShareDivisor) {
    return proto::REPLY_OVERLOADED;
  }
  return proto::REPLY_OK;
}

bool needs_current_object(const Replica& replica, const proto::WriteRequest& request) {
  const std::string& key = request.object().key();
  return request.is_delete() && get_key_space(key) == KeySpace::kObject &&
         replica.get_environment().map.buckets.at(get_bucket_id(key)).versioning !=
             Versioning::kOff &&
         !has_space(replica, 0);
}

}  // namespace picket
