// Partitions, delays and unreliable links.
#include <algorithm>

#include "base/log.h"
#include "proto/envelope.pb.h"
#include "simulation/random/fault_injector.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

std::string describe_hosts(const std::vector<Host*>& hosts) {
  std::string text;
  for (const Host* host : hosts) {
    text += " " + host->get_address();
  }
  return text;
}

std::vector<Host*> draw_subset(Random& random, std::vector<Host*> hosts, double probability) {
  std::erase_if(hosts, [&](Host*) { return !random.draw_bool(probability); });
  return hosts;
}

bool has_message_kind(const proto::Envelope& envelope, int kind) {
  switch (kind) {
    case kMapUpdateKind:
      return envelope.monitor().has_map_update();
    case kNodeReportKind:
      return envelope.monitor().node_report().has_groups();
    case kBootRequestKind:
      return envelope.monitor().has_boot_request();
    case kClientRequestKind:
      return envelope.has_client_request() || envelope.has_forward_request();
    case kClientReplyKind:
      return envelope.has_client_reply() || envelope.has_forward_reply();
    case kFragmentRequestKind:
      return envelope.has_fragment_request();
    case kFragmentReplyKind:
      return envelope.has_fragment_reply();
    default:
      return std::ranges::count(envelope.peer().messages(), kind, &proto::GroupMessage::kind_case) >
             0;
  }
}

}  // namespace

void FaultInjector::block_links(const std::vector<Host*>& senders,
                                const std::vector<Host*>& receivers, Duration duration) {
  log(LogLevel::kInfo, "*** block for {} ms:{} ->{}", duration / 1ms, describe_hosts(senders),
      describe_hosts(receivers));
  const auto apply_to_links = [this, senders, receivers](auto change_link) {
    for (const Host* sender : senders) {
      for (const Host* receiver : receivers) {
        (cluster_.get_network().*change_link)(*sender, *receiver);
      }
    }
  };
  apply_to_links(&Network::block);
  schedule(duration, [apply_to_links] { apply_to_links(&Network::unblock); });
}

void FaultInjector::split_network(const std::vector<Host*>& side, Duration duration) {
  std::vector<Host*> others = cluster_.get_hosts();
  std::erase_if(others, [&](Host* host) { return std::ranges::count(side, host) > 0; });
  block_links(side, others, duration);
  block_links(others, side, duration);
}

bool FaultInjector::isolate_server(const Target& target) {
  split_network({&target.server.get_host()}, draw_fault_duration());
  return true;
}

// The primary keeps some clients, and does not learn that it is replaced.
bool FaultInjector::isolate_primary_with_clients(const Target& target) {
  std::vector<Host*> side{&cluster_.get_primary(target.group).get_host()};
  side.push_back(&draw_client().get_host());
  if (random_.draw_bool(0.3)) {
    side.push_back(&random_.draw_element(get_members(target.group))->get_host());
  }
  split_network(side, random_.draw_duration({1s, 4s}));
  return true;
}

bool FaultInjector::partition_randomly(const Target& target) {
  std::vector<Host*> side = draw_subset(random_, cluster_.get_hosts(), 0.35);
  side.push_back(&target.server.get_host());
  split_network(side, draw_fault_duration());
  return true;
}

bool FaultInjector::block_one_direction(const Target& target) {
  std::vector<Host*> senders{&target.server.get_host()};
  std::vector<Host*> receivers =
      draw_subset(random_, cluster_.get_hosts(), random_.draw_choice({0.5, 1.0}));
  if (random_.draw_bool(0.5)) {
    std::swap(senders, receivers);
  }
  block_links(senders, receivers, draw_fault_duration());
  return true;
}

bool FaultInjector::cut_group_link(const Target& target) {
  Host* one = &target.server.get_host();
  Host* other = &random_.draw_element(get_members(target.group))->get_host();
  if (one == other) {
    return false;
  }
  const Duration duration = draw_fault_duration();
  block_links({one}, {other}, duration);
  block_links({other}, {one}, duration);
  return true;
}

// The server keeps its peers, but its reports are lost or its maps are late.
bool FaultInjector::cut_monitor_links(const Target& target) {
  const std::vector<Host*> monitors = get_monitor_hosts();
  const Duration duration = draw_fault_duration();
  block_links(monitors, {&target.server.get_host()}, duration);
  if (random_.draw_bool(0.5)) {
    block_links({&target.server.get_host()}, monitors, duration);
  }
  return true;
}

bool FaultInjector::delay_links(const Target& target) {
  const Duration delay = random_.draw_duration({1ms, random_.draw_choice<Duration>({30ms, 2s})});
  const Duration duration = draw_fault_duration();
  const bool is_outgoing = random_.draw_bool(0.5);
  for (Host* other : draw_subset(random_, cluster_.get_hosts(), 0.5)) {
    Host* sender = is_outgoing ? &target.server.get_host() : other;
    Host* receiver = is_outgoing ? other : &target.server.get_host();
    log(LogLevel::kInfo, "*** delay by {} ms for {} ms: {} -> {}", delay / 1ms, duration / 1ms,
        sender->get_address(), receiver->get_address());
    cluster_.get_network().set_delay(*sender, *receiver, delay);
    schedule(duration, [=, this] { cluster_.get_network().set_delay(*sender, *receiver, {}); });
  }
  return true;
}

// The server stays reachable, but what it sends or receives is slow or late.
bool FaultInjector::degrade_link(const Target& target) {
  const LinkConditions conditions{
      .bytes_per_s = random_.draw_choice<uint64_t>({0, 0, 30'000, 300'000, 1'250'000}),
      .delay = random_.draw_choice<Duration>({0ms, 0ms, 20ms, 100ms, 400ms}),
      .loss_probability = random_.draw_choice({0.0, 0.02, 0.1, 0.3})};
  const Duration duration = 2 * draw_fault_duration();
  Host& host = random_.draw_bool(0.2) ? draw_client().get_host() : target.server.get_host();
  log(LogLevel::kInfo, "*** {} for {} ms: {} bytes/s, {} ms of delay, loss probability {}",
      host.get_address(), duration / 1ms, conditions.bytes_per_s, conditions.delay / 1ms,
      conditions.loss_probability);
  cluster_.get_network().set_link_conditions(host, conditions);
  schedule(duration, [this, &host] { cluster_.get_network().set_link_conditions(host, {}); });
  return true;
}

// The primary stays in place, so the client's requests must travel through a backup (S19).
bool FaultInjector::cut_client_link(const Target& target) {
  Host* primary = &cluster_.get_primary(target.group).get_host();
  Host* client = &draw_client().get_host();
  const Duration duration = 2 * draw_fault_duration();
  block_links({client}, {primary}, duration);
  block_links({primary}, {client}, duration);
  return true;
}

bool FaultInjector::degrade_network(const Target& /*target*/) {
  cluster_.get_network().conditions = {
      .latency = {100us, random_.draw_choice<Duration>({500us, 5ms, 30ms})},
      .loss_probability = random_.draw_choice({0.0, 0.02, 0.2}),
      .duplicate_probability = random_.draw_choice({0.0, 0.02, 0.2}),
      .reorder_probability = random_.draw_choice({0.0, 0.02, 0.2}),
      .reorder_delay = {0ms, random_.draw_choice<Duration>({3ms, 200ms, 5s})}};
  schedule(2 * draw_fault_duration(), [this] { cluster_.get_network().conditions = {}; });
  return true;
}

// Writes commit, but their clients retry them at later primaries.
bool FaultInjector::lose_client_replies(const Target& target) {
  std::vector<Host*> nodes;
  for (NodeServer* node : get_members(target.group)) {
    nodes.push_back(&node->get_host());
  }
  Host* client = &draw_client().get_host();
  const Duration duration = random_.draw_duration({1s, 6s});
  block_links(nodes, {client}, duration);
  schedule(100ms, [=, this] { block_links({client}, nodes, duration - 100ms); });
  return true;
}

// Heartbeats still pass, so the server stays up while it lags or its peering stalls. Held messages
// arrive when any hold ends, which may be several intervals and boots later.
bool FaultInjector::intercept_messages(const Target& target) {
  using proto::GroupMessage;
  const Duration duration = draw_fault_duration();
  Interception interception{
      target.server.get_endpoint(),
      random_.draw_choice<int>(
          {kMapUpdateKind, kNodeReportKind, kBootRequestKind, kClientRequestKind, kClientReplyKind,
           GroupMessage::kQueryReply, GroupMessage::kCopyRequest, GroupMessage::kAppend,
           GroupMessage::kAppend, GroupMessage::kProgress, GroupMessage::kAppendRejected,
           GroupMessage::kSnapshotRequest, GroupMessage::kSnapshotPage, GroupMessage::kBodyReply,
           GroupMessage::kDurableReply}),
      random_.draw_choice({Verdict::kDrop, Verdict::kHold}),
      cluster_.get_world().get_time() + duration};
  if (!plan_.erasure_codes.empty() && random_.draw_bool(0.4)) {
    interception.message_kind = random_.draw_choice({kFragmentRequestKind, kFragmentReplyKind});
  }
  log(LogLevel::kInfo, "*** {} messages of kind {} for {} ms",
      interception.verdict == Verdict::kDrop ? "drop" : "hold", interception.message_kind,
      duration / 1ms);
  interceptions_.push_back(interception);
  if (interception.verdict == Verdict::kHold) {
    schedule(duration + draw_fault_duration(), [this] {
      log(LogLevel::kInfo, "*** release held messages");
      cluster_.get_network().release_held_messages();
    });
  }
  return true;
}

Verdict FaultInjector::filter_message(const MessageView& message) {
  const Duration now = cluster_.get_world().get_time();
  std::erase_if(interceptions_, [now](const Interception& rule) { return rule.end_time < now; });
  for (const Interception& rule : interceptions_) {
    if ((message.sender == rule.server || message.receiver == rule.server) &&
        has_message_kind(message.envelope, rule.message_kind)) {
      return rule.verdict;
    }
  }
  const bool is_late = late_replies_ && late_replies_->receivers.contains(message.receiver) &&
                       message.sender != late_replies_->primary &&
                       has_message_kind(message.envelope, kClientReplyKind);
  return is_late ? Verdict::kHold : Verdict::kDeliver;
}

// Delivers some writes again after they were acknowledged. A refused one must not arrive twice: see
// NetworkConditions.
void FaultInjector::duplicate_write(const MessageView& message) {
  const proto::ClientRequest& request = message.envelope.client_request();
  if (request.has_write() && random_.draw_bool(0.03)) {
    writes_to_duplicate_[{message.sender.id, request.tag()}] = {
        message.envelope, {message.bodies.begin(), message.bodies.end()}};
  }
  if (!message.envelope.has_client_reply()) return;
  const proto::ClientReply& reply = message.envelope.client_reply();
  const auto entry = writes_to_duplicate_.extract({message.receiver.id, reply.tag()});
  if (!entry || reply.status() != proto::REPLY_OK) return;
  NodeServer& node = cluster_.get_node(NodeId{static_cast<uint32_t>(message.sender.id)});
  schedule(random_.draw_duration({1ms, random_.draw_choice<Duration>({5ms, 1s, 60s})}),
           [&node, client = message.receiver, write = entry.mapped()]() mutable {
             // No attempt has this tag, so the reply cannot overtake the first one.
             write.first.mutable_client_request()->set_tag(0);
             if (node.is_running() && !node.is_paused()) {
               node.get_node().on_message(client, write.first, write.second);
             }
           });
}

}  // namespace picket::sim
