#include "server/guarded_start.h"

#include "base/log.h"
#include "map/members.h"

namespace picket {
namespace {

constexpr Duration kQueryInterval = std::chrono::seconds(1);
constexpr Duration kRetryInterval = std::chrono::seconds(3);

// Whether `count` of `voter_count` servers include a member of every majority.
bool intersects_every_majority(size_t count, size_t voter_count) {
  return 2 * count >= voter_count;
}

bool is_group_redundant(uint32_t group, std::span<const Member> members,
                        const IntegrityReplies& replies) {
  size_t intact_count = 0;
  std::pair<Version, bool> newest;  // A last version, and whether its replica has every body.
  for (const Member member : members) {
    const auto reply = replies.find(to_number(member.node));
    if (reply == replies.end() || reply->second.incarnation() != member.incarnation) continue;
    const auto& replicas = reply->second.replicas();
    const auto replica = std::ranges::find(replicas, group, &proto::ReplicaPosition::group);
    if (replica == replicas.end()) continue;
    ++intact_count;
    newest = std::max(newest, {get_version(*replica), replica->missing_body_count() == 0});
  }
  return intersects_every_majority(intact_count, members.size()) && newest.second;
}

}  // namespace

std::optional<GroupId> find_dependent_group(const ClusterMap& map, NodeId node,
                                            const IntegrityReplies& replies) {
  for (uint32_t group = 0; group < map.groups.size(); ++group) {
    const GroupRecord& record = map.get_group(GroupId{group});
    for (const auto members : {get_members(record), std::span<const Member>(record.next_members)}) {
      if (contains_node(members, node) && !is_group_redundant(group, members, replies)) {
        return GroupId{group};
      }
    }
  }
  return std::nullopt;
}

GuardedStart::GuardedStart(Runtime& runtime, Endpoint self,
                           std::vector<std::string> monitor_addresses, StartFunction start)
    : runtime_(runtime),
      self_(self),
      monitor_addresses_(std::move(monitor_addresses)),
      start_(std::move(start)) {}

Status GuardedStart::start_server() {
  Status status = start_(false);
  if (status.code() != StatusCode::kUnavailable) return status;
  if (self_.role == Role::kNode) {
    monitors_ = MonitorClient::create(runtime_, {Role::kNode, monitor_addresses_});
  } else if (list_peers().empty()) {
    return {StatusCode::kIoError, status.message()};
  } else {
    for (const uint64_t id : list_peers())
      runtime_.set_address({Role::kMonitor, id}, monitor_addresses_[id]);
  }
  wait_reason_ = status.message() +
                 "; the start waits until the read succeeds, or the servers with the other "
                 "copies are running and intact";
  log(LogLevel::kError, "{}", wait_reason_);
  runtime_.set_handler(this);
  send_queries();
  return {};
}

void GuardedStart::on_message(const Endpoint& sender, const proto::Envelope& envelope,
                              std::span<const Buffer> bodies) {
  if (envelope.has_monitor() && monitors_) {
    monitors_->on_message(sender, envelope.monitor(), bodies);
  } else if (envelope.has_integrity_reply() && sender.role == self_.role &&
             envelope.integrity_reply().nonce() == nonce_) {
    replies_[sender.id] = envelope.integrity_reply();
  }
}

void GuardedStart::on_connection_lost(const Endpoint& peer, bool refused) {
  if (monitors_) monitors_->on_connection_lost(peer, refused);
}

std::set<uint64_t> GuardedStart::list_peers() const {
  std::set<uint64_t> ids;
  if (monitors_) {
    for (const GroupRecord& record : monitors_->get_map().groups) {
      const std::vector<Member> voters = list_voters(record);
      if (!contains_node(voters, NodeId{static_cast<uint32_t>(self_.id)})) continue;
      for (const Member voter : voters) ids.insert(to_number(voter.node));
    }
  } else {
    for (uint64_t id = 0; id < monitor_addresses_.size(); ++id) {
      if (!monitor_addresses_[id].empty()) ids.insert(id);
    }
  }
  ids.erase(self_.id);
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
  if (!has_current_map_ || self_.id >= map.nodes.size())
    return "the monitors have sent no current map";
  const auto group = find_dependent_group(map, NodeId{static_cast<uint32_t>(self_.id)}, replies_);
  return group ? fmt::format("another member of group {} is down, damaged or lacks a body",
                             to_number(*group))
               : "";
}

void GuardedStart::sync_map() {
  proto::AdminRequest request;
  request.mutable_sync_map();
  monitors_->run_command(request, kRetryInterval, [this](const Result<proto::AdminResult>& result) {
    has_current_map_ = has_current_map_ || result.ok();
  });
}

void GuardedStart::send_queries() {
  replies_.clear();
  nonce_ = runtime_.get_random();
  proto::Envelope envelope;
  envelope.mutable_integrity_query()->set_nonce(nonce_);
  for (const uint64_t id : list_peers())
    runtime_.send({self_.role, id}, Lane::kControl, envelope, {});
  if (monitors_ && !has_current_map_) sync_map();
  runtime_.start_timer(kQueryInterval, [this] { finish_round(); });
}

void GuardedStart::finish_round() {
  const std::string reason = get_refusal_reason();
  const bool may_skip_data = reason.empty();
  if (std::exchange(logged_refusal_reason_, reason) != reason) {
    log(LogLevel::kWarning, "{}",
        may_skip_data ? "the other copies are intact"
                      : "cannot skip the unreadable data: " + reason);
  }
  if (runtime_.get_time() < retry_time_) return send_queries();
  const Status status = start_(may_skip_data);
  retry_time_ = runtime_.get_time() + kRetryInterval;
  if (status.code() == StatusCode::kUnavailable) return send_queries();
  if (!status.ok()) return runtime_.stop(status.message());
  wait_reason_.clear();
  monitors_.reset();
}

}  // namespace picket
