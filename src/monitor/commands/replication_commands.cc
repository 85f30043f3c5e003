#include "monitor/commands/replication_commands.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/test_hooks.h"
#include "map/losses.h"
#include "monitor/commands/gateway_versions.h"
#include "monitor_client/destination_rules.h"

namespace picket {
namespace {

constexpr size_t kMaxStateBytes = size_t{16} << 10;

Status make_removal_error() { return {StatusCode::kNotFound, "the replication has been removed"}; }

bool needs_new_sync(const proto::ReplicationState& state, const std::string& url) {
  return state.phase() == proto::SYNC_NONE || state.has_source_loss() ||
         (state.phase() != proto::SYNC_CHECK && state.checked_url() != url);
}

bool needs_current_gateways(const proto::ReplicationState& state) {
  return (state.has_source_loss() || state.protection_epoch() != 0 || state.is_being_removed()) &&
         !PICKET_WEAKENED("old_gateway_replicates_after_loss");
}

// A gateway's `error` may have object keys.
std::string describe_incompleteness(const proto::ReplicationState& state,
                                    const std::string& error) {
  if (state.is_being_removed()) return "it has stopped: finish `picket replication remove`";
  if (!state.needs_sync()) {
    if (state.phase() == proto::SYNC_FINISHED) return "";
    if (!error.empty()) return "its sync is failing: " + error;
    if (state.protection_epoch() == 0) return "its sync is running";
    return "its sync is running, and keeps each copy that may be the only one of a lost object: "
           "copy back the keys that stay in `picket replication pending`, or delete them at the "
           "destination";
  }
  if (state.error() == kRebuildError) {
    return state.error() +
           ": if it was removed after their backup, run `picket replication remove --force`, and "
           "otherwise `picket replication sync --overwrite`";
  }
  if (state.has_source_loss()) {
    return "the source may have lost objects: run `picket replication sync`, which keeps their "
           "copies and names them";
  }
  std::string cause = "the destination's URL has changed";
  if (state.phase() == proto::SYNC_NONE) cause = error.empty() ? "no sync has started" : error;
  return cause + ": run `picket replication sync`";
}

proto::ReplicationState describe_state(const Draft& draft, const Subscription& subscription) {
  const MonitorTables& tables = draft.get_tables();
  const auto stored = tables.replications.find(subscription.id);
  proto::ReplicationState state;
  if (stored != tables.replications.end()) state = stored->second;
  state.set_subscription(to_number(subscription.id));
  // A rebuild from a backup skips epochs, and may have forgotten a gap.
  const uint64_t start_epoch =
      std::max(state.start_epoch(), to_number(subscription.creation_epoch));
  if (to_number(draft.get_map().epoch) > start_epoch + kRebuildEpochGap / 2) {
    state.set_phase(proto::SYNC_NONE);
    state.set_error(kRebuildError);
  }
  state.set_has_source_loss(to_number(subscription.gap_epoch) > start_epoch);
  const auto destination = tables.destinations.find(subscription.destination);
  const proto::Destination& record = destination == tables.destinations.end()
                                         ? proto::Destination::default_instance()
                                         : destination->second;
  state.set_destination_checksum(compute_checksum(record.SerializeAsString()) ^
                                 (needs_current_gateways(state) ? kChecksumFenceMask : 0));
  state.set_needs_sync(needs_new_sync(state, record.url()));
  state.set_incomplete_reason(describe_incompleteness(state, state.error()));
  return state;
}

// F9: it does not depend on the sender, because a command of release 0.5.0 knows no protection.
uint64_t choose_protection_epoch(const proto::ReplicationState& old,
                                 const proto::ReplicationState& change) {
  if (change.confirms_data_loss() || change.phase() == proto::SYNC_FINISHED) return 0;
  const bool covers_loss = old.has_source_loss() && change.start_epoch() > old.start_epoch();
  if (old.protection_epoch() != 0 || !covers_loss) return old.protection_epoch();
  return std::max<uint64_t>(old.start_epoch(), 1);
}

}  // namespace

CommandResult get_replication(const Draft& draft, SubscriptionId id) {
  // Each gateway asks for each replication once a second, so this copies no other subscription.
  for (const auto& [bucket_id, bucket] : draft.get_map().buckets) {
    const auto subscription = std::ranges::find(bucket.subscriptions, id, &Subscription::id);
    if (subscription == bucket.subscriptions.end()) continue;
    proto::AdminResult result;
    *result.mutable_replication() = describe_state(draft, *subscription);
    return result;
  }
  return make_removal_error();
}

CommandResult change_replication(Draft& draft, proto::ReplicationState state) {
  const auto subscriptions = list_subscriptions(draft.get_map());
  const SubscriptionId id{state.subscription()};
  if (!subscriptions.contains(id)) return make_removal_error();
  if (!proto::SyncPhase_IsValid(state.phase()) || state.ByteSizeLong() > kMaxStateBytes) {
    return Status(StatusCode::kInvalidArgument, "the state of the sync is invalid or too large");
  }
  const auto& states = draft.get_tables().replications;
  const auto stored = states.find(id);
  if (state.revision() != (stored == states.end() ? 0 : stored->second.revision())) {
    return Status(StatusCode::kConditionFailed, "another change of the sync came first");
  }
  const proto::ReplicationState old = describe_state(draft, subscriptions.at(id));
  state.set_protection_epoch(choose_protection_epoch(old, state));
  const bool starts_protection = state.protection_epoch() != 0 && old.protection_epoch() == 0;
  // An old gateway could neither run that sync, nor abort the uploads at another store.
  if (starts_protection || (state.is_being_removed() && state.remote_cluster_id() == 0)) {
    Status status = check_gateway_versions(draft, kProtectedSyncFeatureVersion);
    if (!status.ok()) return status;
  }
  std::vector<SubscriptionId> removed_ids;
  for (const auto& [other_id, other_state] : states) {
    if (!subscriptions.contains(other_id)) removed_ids.push_back(other_id);
  }
  for (const SubscriptionId removed_id : removed_ids) {
    proto::ReplicationState removal;
    removal.set_subscription(to_number(removed_id));
    draft.put_replication(removal);
  }
  // F8: a gateway then reads the state again before its next delivery.
  if (starts_protection || state.is_being_removed()) {
    draft.edit_globals().access_key_version = to_number(draft.get_next_epoch());
  }
  state.clear_confirms_data_loss();
  state.set_revision(state.revision() + 1);
  state.clear_incomplete_reason();
  draft.put_replication(state);
  return proto::AdminResult();
}

void add_replication_status(const Draft& draft, proto::ClusterStatus& status) {
  for (proto::FeedStatus& feed : *status.mutable_feeds()) {
    const Subscription subscription = decode_subscription(feed.subscription());
    if (!subscription.is_replication()) continue;
    const proto::ReplicationState state = describe_state(draft, subscription);
    feed.set_incomplete_reason(state.incomplete_reason());
    if (!state.needs_sync() && state.error().empty() && state.protection_epoch() == 0) continue;
    // The status page shows the problems without authentication.
    const std::string reason = describe_incompleteness(
        state, state.error().empty() ? "" : "`picket feed status` shows the cause");
    status.add_problems(fmt::format("the replication of bucket {:?} to {}/{} is incomplete: {}",
                                    feed.bucket(), subscription.destination,
                                    subscription.remote_bucket, reason));
  }
}

}  // namespace picket
