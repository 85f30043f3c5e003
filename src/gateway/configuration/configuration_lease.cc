#include "gateway/configuration/configuration_lease.h"

#include <algorithm>

#include "base/test_hooks.h"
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
// Set in the tag of a probe, and in no tag of the client.
constexpr uint64_t kProbeTagBit = uint64_t{1} << 63;

}  // namespace

ConfigurationLease::ConfigurationLease(Runtime& runtime, ClientCore& client, Callbacks callbacks)
    : runtime_(runtime), client_(client), callbacks_(std::move(callbacks)) {
  runtime_.set_handler(this);
  runtime_.start_timer(kTickInterval, [this] { on_tick(); });
}

const std::vector<NodeId>& ConfigurationLease::get_node_ids() {
  const ClusterMap& map = client_.get_map();
  if (std::exchange(node_ids_epoch_, map.epoch) != map.epoch) {
    const std::vector<NodeId> previous_ids = std::exchange(node_ids_, {});
    for (uint32_t node = 0; node < map.nodes.size(); ++node) {
      if (map.nodes[node].incarnation != 0) node_ids_.push_back(NodeId{node});
    }
    if (node_ids_ != previous_ids) {
      last_quorum_.clear();
      rounds_.clear();
    }
  }
  return node_ids_;
}

bool ConfigurationLease::is_quorum(std::span<const NodeId> nodes) {
  return 2 * nodes.size() > get_node_ids().size() ||
         (!nodes.empty() && PICKET_WEAKENED("lease_from_one_node")) ||
         is_minority_quorum(client_.get_map(), nodes, get_node_ids());
}

ConfigurationLease::Confirmation ConfigurationLease::start_confirmation() {
  return {runtime_.get_time(), ++sequence_};
}

void ConfigurationLease::finish_confirmation(Confirmation confirmation) {
  if (confirmation.sequence < confirmation_.sequence) return;
  confirmation_ = confirmation;
  is_confirmed_by_nodes_ = false;
  poll_.reset();
  request_time_.reset();
  release_waiters(confirmation_.sequence);
}

Task<bool> ConfigurationLease::verify_request() {
  if (PICKET_WEAKENED("lease_on_gateway_clock") || PICKET_WEAKENED("key_reuse_without_wait")) {
    co_return true;
  }
  Completion<bool> completion;
  waiters_.push_back({++sequence_, runtime_.get_time(), &completion});
  // The requests of one turn of the loop share a probe.
  if (!std::exchange(is_probe_scheduled_, true)) {
    runtime_.defer([this] {
      is_probe_scheduled_ = false;
      // The extra node finds a smaller quorum once a second rack answers again.
      probe_quorum(last_quorum_.size() > kProbeQuorumSize ? 1 : 0);
    });
  }
  schedule_retry();
  const bool is_verified = co_await completion;
  co_return is_verified;
}

Task<std::vector<proto::NodeClockSample>> ConfigurationLease::sample_clocks(
    std::span<const NodeId> nodes) {
  constexpr Duration kSampleTimeout = 100ms;
  const TimePoint deadline = runtime_.get_time() + kSampleTimeout;
  send_probes(nodes);
  const auto has_answered = [this, sequence = sequence_](NodeId node) {
    return replies_[node].sequence >= sequence;
  };
  while (!std::ranges::all_of(nodes, has_answered) && runtime_.get_time() < deadline) {
    co_await sleep_for(runtime_, 1ms);
  }
  std::vector<proto::NodeClockSample> samples;
  for (const NodeId node : nodes) {
    if (!has_answered(node) || replies_[node].boot_id == 0) continue;
    proto::NodeClockSample& sample = samples.emplace_back();
    sample.set_node(to_number(node));
    sample.set_boot_id(replies_[node].boot_id);
    sample.set_time_ns(replies_[node].monotonic_time_ns);
  }
  co_return samples;
}

void ConfigurationLease::on_message(const Endpoint& sender, const proto::Envelope& envelope,
                                    std::span<const Buffer> bodies) {
  if (sender.role == Role::kNode && sender.id < client_.get_map().nodes.size() &&
      (envelope.client_reply().tag() & kProbeTagBit) != 0) {
    on_probe_reply(NodeId{static_cast<uint32_t>(sender.id)}, envelope.client_reply());
  } else {
    client_.on_message(sender, envelope, bodies);
  }
}

void ConfigurationLease::on_probe_reply(NodeId node, const proto::ClientReply& reply) {
  const uint64_t sequence = reply.tag() & ~kProbeTagBit;
  if (sequence > sequence_ || reply.status() != proto::REPLY_OK) return;
  const Epoch epoch{reply.map_epoch()};
  client_.note_epoch(epoch, make_endpoint(node));
  if (ProbeReply& latest = replies_[node]; sequence > latest.sequence) {
    latest = {sequence, epoch, reply.boot_id(), reply.clock_ns() - reply.clock_correction_ns()};
  }
  if (waiters_.empty() || waiters_.front().sequence > sequence || epoch > client_.get_map().epoch)
    return;
  if (!std::ranges::binary_search(get_node_ids(), node)) return;
  std::vector<NodeId>& nodes = rounds_[sequence];
  if (std::ranges::count(nodes, node) == 0) nodes.push_back(node);
  if (!is_quorum(nodes)) return;
  if (callbacks_.is_copy_outdated()) return request_confirmation();
  // The last node has completed the quorum, so it is the one in a second rack, if any is.
  const auto last_nodes = std::span(nodes).last(std::min(nodes.size(), kProbeQuorumSize));
  last_quorum_ = is_quorum(last_nodes) ? std::vector(last_nodes.begin(), last_nodes.end()) : nodes;
  release_waiters(sequence);
}

void ConfigurationLease::send_probes(std::span<const NodeId> nodes) {
  proto::Envelope envelope;
  proto::ClientRequest& request = *envelope.mutable_client_request();
  request.set_tag(++sequence_ | kProbeTagBit);
  request.set_map_epoch(to_number(client_.get_map().epoch));
  for (const NodeId node : nodes) runtime_.send(make_endpoint(node), Lane::kData, envelope, {});
}

void ConfigurationLease::probe_quorum(size_t extra_count) {
  // A prime above kMaxNodeCount, so that every node has its turn, and neighbors in a rack rarely
  // follow each other.
  constexpr size_t kNodeStride = 7919;
  if (callbacks_.is_copy_outdated()) return request_confirmation();
  const auto is_down = [this](NodeId node) { return !client_.get_map().get_node(node).up; };
  const std::vector<NodeId>& all_nodes = get_node_ids();
  std::vector<NodeId> nodes = last_quorum_;
  std::erase_if(nodes, is_down);
  bool has_quorum = is_quorum(nodes);
  const size_t offset = runtime_.get_random() % kNodeStride;
  for (size_t step = 0; step < all_nodes.size() && (!has_quorum || extra_count > 0); ++step) {
    const NodeId node = all_nodes[(offset + step * kNodeStride) % all_nodes.size()];
    if (is_down(node) || std::ranges::count(nodes, node) != 0) continue;
    if (has_quorum) --extra_count;
    nodes.push_back(node);
    has_quorum = is_quorum(nodes);
  }
  has_quorum ? send_probes(nodes) : request_confirmation();
}

void ConfigurationLease::request_confirmation() {
  if (!request_time_) request_time_ = runtime_.get_time();
  callbacks_.request_confirmation();
}

void ConfigurationLease::schedule_retry() {
  if (std::exchange(is_retry_scheduled_, true)) return;
  runtime_.start_timer(kRetryInterval, [this] {
    is_retry_scheduled_ = false;
    release_waiters(0);
    if (waiters_.empty()) return;
    const Duration wait_time = runtime_.get_time() - waiters_.front().start_time;
    if (wait_time >= kRetryInterval) probe_quorum(kRetryNodeCount);
    if (wait_time >= kPollDelay) request_confirmation();
    schedule_retry();
  });
}

void ConfigurationLease::release_waiters(uint64_t verified_sequence) {
  const TimePoint min_start_time = runtime_.get_time() - kDuration;
  while (!waiters_.empty()) {
    const Waiter waiter = waiters_.front();
    const bool is_verified = waiter.sequence < verified_sequence;
    if (!is_verified && waiter.start_time > min_start_time) break;
    waiters_.pop_front();
    waiter.completion->complete(is_verified);
  }
  rounds_.erase(rounds_.begin(),
                waiters_.empty() ? rounds_.end() : rounds_.upper_bound(waiters_.front().sequence));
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
