#include "simulation/cluster/invariant_checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/storage_key.h"
#include "map/losses.h"
#include "proto/envelope.pb.h"
#include "simulation/cluster/payload.h"

namespace picket::sim {
namespace {

uint64_t compute_map_hash(const ClusterMap& map) {
  uint64_t hash = map.cluster_id;
  const auto add_number = [&hash](uint64_t number) { hash = Random(hash + number).draw_bits(); };
  const auto add_members = [&](const auto& members) {
    add_number(members.size());
    for (const Member& member : members) {
      add_number(uint64_t{to_number(member.node)} << 32 | member.incarnation);
    }
  };
  for (const NodeRecord& node : map.nodes) {
    add_number(node.incarnation);
    add_number(to_number(node.boot_id));
    add_number(to_number(node.down_since_epoch));
    add_number(node.up + node.in * 2 + node.slow * 4);
  }
  for (const GroupRecord& group : map.groups) {
    add_number(to_number(group.primary));
    add_number(to_number(group.interval_epoch));
    add_members(group.members);
    add_members(group.next_members);
    add_members(group.learners);
    add_members(group.former_members);
  }
  for (const SetRecord& set : map.sets) {
    add_number(to_number(set.epoch));
    add_members(set.holders);
    add_number(set.former_holders.size());
  }
  add_number(map.split_count);
  add_number(map.buckets.size());
  return hash;
}

}  // namespace

void InvariantChecker::on_message(const MessageView& message) {
  for (const proto::GroupMessage& group_message : message.envelope.peer().messages()) {
    check_new_entries(group_message);
  }
  // The reply to a write of one version has that version, not its entry's.
  if (is_history_key(message.envelope.client_request().write().object().key())) return;
  if (message.envelope.client_request().has_write()) {
    const proto::ClientRequest& request = message.envelope.client_request();
    const proto::ObjectRecord& object = request.write().object();
    Write& write = writes_[{message.sender.id, request.tag()}];
    write = {{request.write().client_id(), request.write().request_sequence()},
             get_placement_hash(object.key()),
             request.map_epoch()};
    std::set<RequestId>& requests = key_requests_[write.placement_hash];
    if (requests.size() < 2) requests.insert(write.request_id);
    if (request.write().is_confirmation()) write.tokens = held_tokens_[write.request_id];
    find_tokens(object.attributes(), write.tokens);
    for (const Buffer& body : message.bodies) {
      find_tokens(body.view(), write.tokens);
    }
  } else if (message.envelope.has_client_reply()) {
    const proto::ClientReply& reply = message.envelope.client_reply();
    const auto write = writes_.extract({message.receiver.id, reply.tag()});
    if (!write.empty() && reply.status() == proto::REPLY_UNCONFIRMED) {
      held_tokens_[write.mapped().request_id] = write.mapped().tokens;
    }
    if (!write.empty() && reply.status() == proto::REPLY_OK) {
      check_acknowledgement(NodeId{static_cast<uint32_t>(message.sender.id)}, write.mapped(),
                            reply);
    }
  }
}

GroupId InvariantChecker::find_group(uint64_t placement_hash, Epoch epoch) const {
  const GroupId group = newest_map_.find_group(placement_hash);
  for (const GroupId ancestor : newest_map_.get_layout().list_ancestors(group)) {
    if (interval_primaries_.contains({ancestor, epoch})) return ancestor;
  }
  return group;
}

void InvariantChecker::check_acknowledgement(NodeId node, const Write& write,
                                             const proto::ClientReply& reply) {
  const GroupId group = find_group(write.placement_hash, Epoch{reply.interval_epoch()});
  const Version version = get_version(reply.object());
  const auto report_violation = [&](std::string_view promise, std::string_view detail) {
    violations_.push_back(
        fmt::format("{}: node {} acknowledged version {}.{} of group {} in interval {}, but {}",
                    promise, to_number(node), to_number(version.epoch), version.sequence,
                    to_number(group), reply.interval_epoch(), detail));
  };
  // The only member after an accepted loss copies just the newest version of each key.
  const GroupRecord& newest_record =
      newest_map_.get_group(newest_map_.find_group(write.placement_hash));
  const bool may_be_replaced = newest_record.members.size() > 1 &&
                               version.epoch < newest_record.loss_epoch &&
                               key_requests_[write.placement_hash].size() > 1;
  for (const std::string& token : write.tokens) {
    if (const size_t holder_count = token_holders_[token].size();
        holder_count < 2 && !may_be_replaced) {
      report_violation("P1", fmt::format("{} is on {} disks", token, holder_count));
    }
  }
  const auto primary = interval_primaries_.find({group, Epoch{reply.interval_epoch()}});
  if (primary == interval_primaries_.end() ||
      primary->second != std::pair(node, BootId{reply.boot_id()})) {
    report_violation("P3", "that process is not the interval's primary");
  }
  if (write.map_epoch < reply.interval_epoch()) {
    report_violation("P3", fmt::format("the stamp {} is stale", write.map_epoch));
  }
  const GroupId origin = find_group(write.placement_hash, version.epoch);
  if (acknowledged_requests_.emplace(std::pair(origin, version), write.request_id).first->second !=
      write.request_id) {
    report_violation("P3", "another request has that version");
  }
  uint64_t& sequence = acknowledged_sequences_[{group, Epoch{reply.interval_epoch()}}];
  sequence = std::max(sequence, version.sequence);
}

void InvariantChecker::check_new_entries(const proto::GroupMessage& message) {
  if (message.append().entries().empty()) return;
  const GroupId group{message.group()};
  // An operator who accepts the loss of a group gives up its earlier writes.
  const Epoch first_epoch = newest_map_.get_group(group).loss_epoch;
  std::vector<GroupId> lineage = newest_map_.get_layout().list_ancestors(group);
  lineage.push_back(group);
  for (const proto::LogEntry& entry : message.append().entries()) {
    const Version version = get_version(entry.object());
    for (const GroupId id : lineage) {
      for (auto earlier = acknowledged_sequences_.lower_bound({id, first_epoch});
           earlier != acknowledged_sequences_.end() &&
           earlier->first < std::pair(id, version.epoch);
           ++earlier) {
        if (version.sequence <= earlier->second && violations_.empty()) {
          violations_.push_back(fmt::format(
              "P1: entry {}.{} of group {} replaces a write that was acknowledged in interval {}",
              to_number(version.epoch), version.sequence, to_number(group),
              to_number(earlier->first.second)));
        }
      }
    }
  }
}

void InvariantChecker::on_disk_written(NodeId node, std::string_view bytes) {
  std::vector<std::string> tokens;
  find_tokens(bytes, tokens);
  for (std::string& token : tokens) {
    token_holders_[std::move(token)].insert(node);
  }
}

void InvariantChecker::check_lost_nodes(const ClusterMap& map) {
  // A rebuild can forget a declaration, and takes the incarnations from the disks.
  if (to_number(map.epoch) > to_number(newest_map_.epoch) + kRebuildEpochGap / 2) {
    return lost_processes_.clear();
  }
  for (uint32_t id = 0; id < std::min(map.nodes.size(), newest_map_.nodes.size()); ++id) {
    const NodeRecord& node = map.nodes[id];
    const NodeRecord& previous = newest_map_.nodes[id];
    if (node.boot_id == previous.boot_id && node.incarnation > previous.incarnation) {
      lost_processes_.emplace(id, node.boot_id);
    }
    if (node.up && lost_processes_.erase({id, node.boot_id}) != 0) {
      violations_.push_back(
          fmt::format("node {} was declared lost, and is up in epoch {} without a boot", id,
                      to_number(map.epoch)));
    }
  }
}

bool InvariantChecker::on_map(const ClusterMap& map) {
  const uint64_t hash = compute_map_hash(map);
  const auto [entry, is_new] = map_hashes_.emplace(map.epoch, hash);
  if (entry->second != hash) {
    violations_.push_back(fmt::format("S16: epoch {} was issued twice", to_number(map.epoch)));
  }
  for (const GroupId id : map.get_group_ids()) {
    if (!is_new) break;
    const GroupRecord& group = map.get_group(id);
    if (has_loss_after_interval(group)) {
      violations_.push_back(fmt::format("S17: a loss of group {} started no interval in epoch {}",
                                        to_number(id), to_number(map.epoch)));
    }
    const std::pair process(group.primary, map.get_node(group.primary).boot_id);
    const auto primary =
        interval_primaries_.emplace(std::pair(id, group.interval_epoch), process).first;
    if (primary->second != process) {
      violations_.push_back(fmt::format("P3: interval {} of group {} has two primary processes",
                                        to_number(group.interval_epoch), to_number(id)));
    }
  }
  if (map.epoch <= newest_map_.epoch) {
    return false;
  }
  check_lost_nodes(map);
  newest_map_ = map;
  return true;
}

}  // namespace picket::sim
