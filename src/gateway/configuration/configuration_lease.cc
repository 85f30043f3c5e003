#include "gateway/configuration/configuration_lease.h"

#include <algorithm>

#include "client/records/dispatcher.h"
#include "monitor_client/probe_quorum.h"
#include "proto/envelope.pb.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 100ms;
// How long the monitors may take before the nodes are polled. It exceeds a usual election.
constexpr Duration kPollDelay = 300ms;
// A request that has waited this long starts another round, with kRetryNodeCount more nodes.
constexpr Duration kRetryInterval = 5ms;
constexpr size_t kRetryNodeCount = 3;
// One round in this many probes one more node, so that no node keeps its position in the quorum.
constexpr uint64_t kRoundsPerExtraProbe = 16;
// Set in the tag of a probe, and in no tag of the client.
constexpr uint64_t kProbeTagBit = uint64_t{1} << 63;

}  // namespace

ConfigurationLease::ConfigurationLease(Runtime& runtime, ClientCore& client, Callbacks callbacks)
    : runtime_(runtime), client_(client), callbacks_(std::move(callbacks)) {
  runtime_.set_handler(this);
  runtime_.start_timer(kTickInterval, [this] { on_tick(); });
}

uint64_t ConfigurationLease::allocate_sequence() { return client_.get_dispatcher().allocate_tag(); }

const std::vector<NodeId>& ConfigurationLease::get_node_ids() {
  const ClusterMap& map = client_.get_map();
  if (std::exchange(node_ids_epoch_, map.epoch) != map.epoch) {
    const std::vector<NodeId> previous_ids = std::exchange(node_ids_, {});
    for (uint32_t node = 0; node < map.nodes.size(); ++node) {
      if (map.nodes[node].incarnation != 0) node_ids_.push_back(NodeId{node});
    }
    if (node_ids_ != previous_ids) {
      last_quorum_.clear();
      evidence_.clear();
    }
  }
  return node_ids_;
}

bool ConfigurationLease::is_quorum(std::span<const NodeId> nodes) {
  return 2 * nodes.size() > get_node_ids().size() ||
         (!nodes.empty() && PICKET_WEAKENED("lease_from_one_node")) ||
         (nodes.size() == 2 && PICKET_WEAKENED("key_check_by_two_nodes")) ||
         is_minority_quorum(client_.get_map(), nodes, get_node_ids());
}

ConfigurationLease::Confirmation ConfigurationLease::start_confirmation() {
  return {runtime_.get_time(), allocate_sequence()};
}

void ConfigurationLease::finish_confirmation(Confirmation confirmation) {
  if (confirmation.sequence < confirmation_.sequence) return;
  confirmation_ = confirmation;
  is_confirmed_by_nodes_ = false;
  poll_.reset();
  request_time_.reset();
  verified_sequence_ = std::max(verified_sequence_, confirmation_.sequence);
  release_waiters();
}

uint64_t ConfigurationLease::start_check() {
  if (PICKET_WEAKENED("key_check_by_earlier_replies") &&
      verified_sequence_ > last_check_sequence_) {
    return last_check_sequence_;
  }
  last_check_sequence_ = allocate_sequence();
  if (!std::exchange(is_probe_scheduled_, true)) {
    // The second call follows the witness queries of this iteration.
    runtime_.defer([this, sequence = last_check_sequence_] {
      runtime_.defer([this, sequence] { probe_for_checks(sequence); });
    });
  }
  return last_check_sequence_;
}

Task<bool> ConfigurationLease::finish_check(uint64_t sequence) {
  if (is_verified(sequence)) co_return true;
  Completion<bool> completion;
  waiters_.emplace(sequence, Waiter{runtime_.get_time(), &completion});
  schedule_retry();
  const bool has_evidence = co_await completion;
  co_return has_evidence;
}

void ConfigurationLease::on_message(const Endpoint& sender, const proto::Envelope& envelope,
                                    std::span<const Buffer> bodies) {
  const proto::ClientReply& reply = envelope.client_reply();
  if (!envelope.has_client_reply() || sender.role != Role::kNode ||
      sender.id >= client_.get_map().nodes.size()) {
    client_.on_message(sender, envelope, bodies);
    // A reply with a newer map counts once the client has that map.
    return evaluate_evidence();
  }
  on_node_reply(NodeId{static_cast<uint32_t>(sender.id)}, reply.tag() & ~kProbeTagBit, reply);
  if ((reply.tag() & kProbeTagBit) == 0) client_.on_message(sender, envelope, bodies);
}

void ConfigurationLease::on_node_reply(NodeId node, uint64_t sequence,
                                       const proto::ClientReply& reply) {
  const bool is_answer =
      reply.status() == proto::REPLY_OK || reply.status() == proto::REPLY_NOT_FOUND;
  if (!is_answer || sequence >= allocate_sequence()) return;
  const Epoch epoch{reply.map_epoch()};
  if ((reply.tag() & kProbeTagBit) != 0) {
    client_.note_epoch(epoch, make_endpoint(node));
    if (ProbeReply& latest = replies_[node]; sequence > latest.sequence) {
      latest = {sequence, epoch};
    }
  }
  if (sequence <= verified_sequence_ || is_verified(last_check_sequence_) ||
      !std::ranges::binary_search(get_node_ids(), node)) {
    return;
  }
  const auto earlier = std::ranges::find(evidence_, node, &Evidence::node);
  if (earlier != evidence_.end()) {
    if (earlier->sequence >= sequence) return;
    evidence_.erase(earlier);
  }
  evidence_.insert(
      std::ranges::upper_bound(evidence_, sequence, std::greater(), &Evidence::sequence),
      {node, sequence, epoch, ++arrival_count_});
  evaluate_evidence();
}

void ConfigurationLease::evaluate_evidence() {
  if (is_verified(last_check_sequence_)) return;
  get_node_ids();
  NodeList nodes;
  for (size_t index = 0; index < evidence_.size(); ++index) {
    const Evidence evidence = evidence_[index];
    if (evidence.sequence <= verified_sequence_) return;
    if (evidence.map_epoch > client_.get_map().epoch && !PICKET_WEAKENED("key_check_by_newer_map"))
      continue;
    nodes.push_back(evidence.node);
    if (!is_quorum(nodes)) continue;
    if (callbacks_.is_copy_outdated()) return request_confirmation();
    verified_sequence_ = evidence.sequence;
    set_last_quorum(index + 1);
    std::erase_if(evidence_,
                  [this](const Evidence& entry) { return entry.sequence <= verified_sequence_; });
    return release_waiters();
  }
}

void ConfigurationLease::set_last_quorum(size_t evidence_count) {
  boost::container::small_vector<Evidence, kProbeQuorumSize> replies(
      evidence_.begin(), evidence_.begin() + static_cast<ptrdiff_t>(evidence_count));
  std::ranges::sort(replies, {}, &Evidence::arrival_index);
  last_quorum_.clear();
  for (const Evidence& evidence : replies) last_quorum_.push_back(evidence.node);
  // The last node has completed the quorum, so it is the one in a second rack, if any is.
  const auto first =
      last_quorum_.end() - static_cast<ptrdiff_t>(std::min(evidence_count, kProbeQuorumSize));
  if (is_quorum(NodeList(first, last_quorum_.end())))
    last_quorum_.erase(last_quorum_.begin(), first);
}

void ConfigurationLease::send_probes(std::span<const NodeId> nodes) {
  proto::Envelope envelope;
  proto::ClientRequest& request = *envelope.mutable_client_request();
  request.set_tag(allocate_sequence() | kProbeTagBit);
  request.set_map_epoch(to_number(client_.get_map().epoch));
  for (const NodeId node : nodes) runtime_.send(make_endpoint(node), Lane::kData, envelope, {});
}

void ConfigurationLease::probe_for_checks(uint64_t first_sequence) {
  is_probe_scheduled_ = false;
  NodeList asked_nodes;
  NodeList candidates;  // They get a packet in this iteration anyway.
  for (const auto& [node, tag] : client_.get_dispatcher().get_witnesses().get_recent_reads()) {
    NodeList& nodes = tag > last_check_sequence_ ? asked_nodes : candidates;
    if (tag > first_sequence && std::ranges::count(nodes, node) == 0) nodes.push_back(node);
  }
  // The extra node also finds a smaller quorum once a second rack answers again.
  const bool has_extra_node =
      last_quorum_.size() > kProbeQuorumSize ||
      (asked_nodes.empty() && runtime_.get_random() % kRoundsPerExtraProbe == 0);
  probe_quorum(std::move(asked_nodes), std::move(candidates), has_extra_node ? 1 : 0);
}

void ConfigurationLease::probe_quorum(NodeList asked_nodes, NodeList candidates,
                                      size_t extra_count) {
  // A prime above kMaxNodeCount, so that every node has its turn, and neighbors in a rack rarely
  // follow each other.
  constexpr size_t kNodeStride = 16411;
  if (callbacks_.is_copy_outdated()) return request_confirmation();
  const std::vector<NodeId>& all_nodes = get_node_ids();
  const size_t asked_count = asked_nodes.size();
  bool has_quorum = is_quorum(asked_nodes);
  const auto add_node = [&](NodeId node) {
    if (!client_.get_map().get_node(node).up || std::ranges::count(asked_nodes, node) != 0) return;
    if (has_quorum) --extra_count;
    asked_nodes.push_back(node);
    has_quorum = is_quorum(asked_nodes);
  };
  candidates.insert(candidates.end(), last_quorum_.begin(), last_quorum_.end());
  for (const NodeId node : candidates) {
    if (!has_quorum) add_node(node);
  }
  const size_t offset = runtime_.get_random() % kNodeStride;
  for (size_t step = 0; step < all_nodes.size() && (!has_quorum || extra_count > 0); ++step) {
    add_node(all_nodes[(offset + step * kNodeStride) % all_nodes.size()]);
  }
  if (!has_quorum) return request_confirmation();
  if (asked_nodes.size() > asked_count)
    send_probes(std::span(asked_nodes.data(), asked_nodes.size()).subspan(asked_count));
}

void ConfigurationLease::request_confirmation() {
  if (!request_time_) request_time_ = runtime_.get_time();
  callbacks_.request_confirmation();
}

void ConfigurationLease::schedule_retry() {
  if (std::exchange(is_retry_scheduled_, true)) return;
  runtime_.start_timer(kRetryInterval, [this] {
    is_retry_scheduled_ = false;
    release_waiters();
    if (waiters_.empty()) return;
    const Duration wait_time = runtime_.get_time() - waiters_.begin()->second.start_time;
    if (wait_time >= kRetryInterval) probe_quorum({}, {}, kRetryNodeCount);
    if (wait_time >= kPollDelay) request_confirmation();
    schedule_retry();
  });
}

void ConfigurationLease::release_waiters() {
  while (!waiters_.empty()) {
    const auto [sequence, waiter] = *waiters_.begin();
    const bool has_evidence = is_verified(sequence);
    if (!has_evidence && waiter.start_time > runtime_.get_time() - kDuration) break;
    waiters_.erase(waiters_.begin());
    waiter.completion->complete(has_evidence);
  }
}

void ConfigurationLease::on_tick() {
  runtime_.start_timer(kTickInterval, [this] { on_tick(); });
  const TimePoint now = runtime_.get_time();
  if (poll_ && now - poll_->start_time > kRenewalInterval) poll_.reset();
  const Duration max_age =
      is_confirmed_by_nodes_ ? kRenewalInterval / 2 : kRenewalInterval + kPollDelay;
  const bool is_due = confirmation_.start_time < now - max_age ||
                      (request_time_ && now - *request_time_ >= kPollDelay);
  if (!poll_ && is_due && !callbacks_.is_copy_outdated()) poll_ = start_confirmation();
  if (poll_) poll_nodes(*poll_);
}

// A node with a newer map counts once the client has fetched that map, and found no change in it.
void ConfigurationLease::poll_nodes(Confirmation poll) {
  const ClusterMap& map = client_.get_map();
  std::vector<NodeId> confirming_nodes;
  std::vector<NodeId> silent_nodes;
  for (const NodeId node : get_node_ids()) {
    const ProbeReply& reply = replies_[node];
    if (reply.sequence < poll.sequence) {
      silent_nodes.push_back(node);
    } else if (reply.map_epoch <= map.epoch || PICKET_WEAKENED("lease_from_newer_map")) {
      confirming_nodes.push_back(node);
    }
  }
  const bool is_half = 2 * confirming_nodes.size() >= get_node_ids().size() ||
                       PICKET_WEAKENED("lease_from_one_node");
  if (!is_half || !is_quorum(confirming_nodes) || callbacks_.is_copy_outdated())
    return send_probes(silent_nodes);
  finish_confirmation(poll);
  is_confirmed_by_nodes_ = true;
}

}  // namespace picket::gateway
