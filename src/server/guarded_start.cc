#include "server/guarded_start.h"

#include "base/log.h"
#include "map/members.h"

namespace picket {
namespace {

constexpr Duration kQueryInterval = std::chrono::seconds(1);
constexpr Duration kRetryInterval = std::chrono::seconds(3);
// A skip leaves one copy fewer until the repair, so a brief error must not cause one.
constexpr Duration kMinSkipDelay = std::chrono::seconds(10);
// The first two rounds always refuse: one lacks the map, and the other the previous replies.
constexpr size_t kMaxRefusalCount = 5;

// Whether `count` of `voter_count` servers include a member of every majority.
bool intersects_every_majority(size_t count, size_t voter_count) {
  return 2 * count >= voter_count;
}

std::vector<proto::ReplicaPosition> list_intact_replicas(GroupId group,
                                                         std::span<const Member> members,
                                                         const IntegrityReplies& replies) {
  std::vector<proto::ReplicaPosition> positions;
  for (const Member member : members) {
    const auto reply = replies.find(to_number(member.node));
    if (reply == replies.end() || reply->second.incarnation() != member.incarnation) continue;
    const auto& replicas = reply->second.replicas();
    const auto replica =
        std::ranges::find(replicas, to_number(group), &proto::ReplicaPosition::group);
    if (replica != replicas.end()) positions.push_back(*replica);
  }
  return positions;
}

// The ids under which a disk may hold the entries of `group`.
std::vector<GroupId> list_lineage(const ClusterMap& map, GroupId group) {
  std::vector<GroupId> ids = map.get_layout().list_ancestors(group);
  ids.push_back(group);
  return ids;
}

std::optional<Epoch> find_stored_epoch(const ClusterMap& map, const StoredEpochs& stored,
                                       GroupId group) {
  for (const GroupId id : list_lineage(map, group)) {
    if (const auto found = stored.groups.find(id); found != stored.groups.end())
      return found->second;
  }
  return std::nullopt;
}

}  // namespace

std::vector<GroupId> list_held_groups(const ClusterMap& map, NodeId node,
                                      const StoredEpochs& stored) {
  std::vector<GroupId> groups;
  for (const GroupId id : map.get_group_ids()) {
    if (find_stored_epoch(map, stored, id) ||
        contains_node(list_holders(map.get_group(id)), node)) {
      groups.push_back(id);
    }
  }
  return groups;
}

std::optional<GroupId> find_later_loss(const ClusterMap& map, const StoredEpochs& stored) {
  for (const GroupId id : map.get_group_ids()) {
    const auto& losses = map.get_group(id).losses;
    if (losses.empty()) continue;
    const Epoch epoch = std::max(stored.checked_loss_epoch,
                                 find_stored_epoch(map, stored, id).value_or(stored.boot_epoch));
    if (epoch < losses.back().epoch &&
        std::ranges::any_of(
            list_lineage(map, id), [&](GroupId copy) { return stored.may_hold_group(copy); })) {
      return id;
    }
  }
  return std::nullopt;
}

bool has_other_copies(const ClusterMap& map, GroupId group, size_t copy_count,
                      const IntegrityReplies& replies, const IntegrityReplies& later_replies) {
  const auto has_copies = [&](std::span<const Member> members) {
    const auto intact = list_intact_replicas(group, members, replies);
    Version newest;
    for (const auto& replica : intact) newest = std::max(newest, get_version(replica));
    size_t complete_count = 0;
    for (const auto& replica : list_intact_replicas(group, members, later_replies)) {
      if (get_version(replica) >= newest && replica.missing_body_count() == 0) ++complete_count;
    }
    return intersects_every_majority(intact.size(), members.size()) && complete_count >= copy_count;
  };
  const GroupRecord& record = map.get_group(group);
  return has_copies(get_members(record)) &&
         (record.next_members.empty() || has_copies(record.next_members));
}

Status GuardedStart::start_server() {
  Status status = options_.start(options_.skips_without_replies, !options_.skips_without_replies);
  if (status.code() != StatusCode::kUnavailable) return status;
  if (options_.self.role == Role::kNode) {
    monitors_ = MonitorClient::create(runtime_, {Role::kNode, options_.monitor_addresses});
    stored_epochs_ = options_.read_stored_epochs();
  } else if (list_peers().empty()) {
    return {StatusCode::kIoError, status.message()};
  } else {
    for (const uint64_t id : list_peers())
      runtime_.set_address({Role::kMonitor, id}, options_.monitor_addresses[id]);
  }
  wait_reason_ = status.message() +
                 "; the start waits until the read succeeds, or the servers with the other "
                 "copies are running and intact";
  log(LogLevel::kError, "{}", wait_reason_);
  earliest_skip_time_ = runtime_.get_time() + kMinSkipDelay;
  runtime_.set_handler(this);
  send_queries();
  return {};
}

void GuardedStart::on_message(const Endpoint& sender, const proto::Envelope& envelope,
                              std::span<const Buffer> bodies) {
  if (envelope.has_monitor() && monitors_) {
    monitors_->on_message(sender, envelope.monitor(), bodies);
  } else if (envelope.has_integrity_reply() && sender.role == options_.self.role &&
             envelope.integrity_reply().nonce() == nonce_) {
    replies_[sender.id] = envelope.integrity_reply();
  }
}

void GuardedStart::on_connection_lost(const Endpoint& peer, bool refused) {
  if (monitors_) monitors_->on_connection_lost(peer, refused);
}

std::vector<GroupId> GuardedStart::list_own_groups() const {
  return list_held_groups(monitors_->get_map(), NodeId{static_cast<uint32_t>(options_.self.id)},
                          stored_epochs_);
}

std::set<uint64_t> GuardedStart::list_peers() const {
  std::set<uint64_t> ids;
  if (monitors_) {
    for (const GroupId group : list_own_groups()) {
      const std::vector<Member> voters = list_voters(monitors_->get_map().get_group(group));
      for (const Member voter : voters) ids.insert(to_number(voter.node));
    }
  } else {
    for (uint64_t id = 0; id < options_.monitor_addresses.size(); ++id) {
      if (!options_.monitor_addresses[id].empty()) ids.insert(id);
    }
  }
  ids.erase(options_.self.id);
  return ids;
}

std::string GuardedStart::get_refusal_reason() const {
  if (!monitors_) {
    return intersects_every_majority(replies_.size(), list_peers().size() + 1)
               ? ""
               : "too few other monitors are running and intact";
  }
  const ClusterMap& map = monitors_->get_map();
  // Monitors that wait for a rebuild know no node.
  if (!has_current_map_ || options_.self.id >= map.nodes.size())
    return "the monitors have sent no current map";
  if (const std::optional<GroupId> group = find_later_loss(map, stored_epochs_)) {
    return fmt::format("it may hold writes that group {} has lost", to_number(*group));
  }
  const size_t copy_count = runtime_.get_time() < options_.deadline ? 2 : 1;
  for (const GroupId group : list_own_groups()) {
    if (!has_other_copies(map, group, copy_count, previous_replies_, replies_)) {
      return fmt::format("a member of group {} is down, damaged or incomplete", to_number(group));
    }
  }
  return "";
}

// A peer may be intact only because a loss was accepted, so the map must be newer than every reply.
void GuardedStart::sync_map() {
  ++nonce_;
  proto::AdminRequest request;
  request.mutable_sync_map();
  monitors_->run_command(request, kRetryInterval, [this](const Result<proto::AdminResult>& result) {
    has_current_map_ = result.ok();
    runtime_.defer([this] { finish_round(); });  // It may destroy `monitors_`.
  });
}

void GuardedStart::send_queries() {
  previous_replies_ = std::exchange(replies_, {});
  nonce_ = runtime_.get_random();
  proto::Envelope envelope;
  envelope.mutable_integrity_query()->set_nonce(nonce_);
  for (const uint64_t id : list_peers())
    runtime_.send({options_.self.role, id}, Lane::kControl, envelope, {});
  runtime_.start_timer(kQueryInterval, [this] { monitors_ ? sync_map() : finish_round(); });
}

void GuardedStart::finish_round() {
  const std::string reason = get_refusal_reason();
  const bool is_redundant = reason.empty();
  refusal_count_ = is_redundant ? 0 : refusal_count_ + 1;
  if (std::exchange(logged_refusal_reason_, reason) != reason) {
    log(LogLevel::kWarning, "{}",
        is_redundant ? "the other copies are intact"
                     : "cannot skip the unreadable data: " + reason);
  }
  if (runtime_.get_time() < retry_time_) return send_queries();
  const Status status = options_.start(is_redundant && runtime_.get_time() >= earliest_skip_time_,
                                       refusal_count_ <= kMaxRefusalCount);
  retry_time_ = runtime_.get_time() + kRetryInterval;
  if (status.code() == StatusCode::kUnavailable) return send_queries();
  if (!status.ok()) return runtime_.stop(status.message());
  wait_reason_.clear();
  monitors_.reset();
}

}  // namespace picket
