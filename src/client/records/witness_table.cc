#include "client/records/witness_table.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace picket {
namespace {

// A node that was slow or silent is tried again after this time.
constexpr Duration kSampleLifetime = std::chrono::seconds(1);
// A witness is avoided if its delay exceeds twice the other's by this much.
constexpr Duration kDelayTolerance = std::chrono::microseconds(500);

}  // namespace

Confirmation::Confirmation(const proto::ClientReply& answer)
    : max_epoch(Epoch{answer.max_witness_epoch()}) {
  const int count = std::min<int>(answer.witness_nodes_size(), witnesses.capacity());
  for (int index = 0; index < count; ++index) {
    // No process has boot id 0, so a malformed answer is never confirmed.
    const bool has_boot_id = index < answer.witness_boot_ids_size();
    witnesses.emplace_back(NodeId{answer.witness_nodes(index)},
                           BootId{has_boot_id ? answer.witness_boot_ids(index) : 0});
  }
}

WitnessTable::State& WitnessTable::get_state(NodeId node) {
  if (to_number(node) >= states_.size()) states_.resize(to_number(node) + 1);
  return states_[to_number(node)];
}

void WitnessTable::on_reply(NodeId node, const proto::ClientReply& reply) {
  State& state = get_state(node);
  if (reply.tag() <= state.answered_tag || reply.tag() > state.sent_tag) return;
  state.answered_tag = reply.tag();
  state.suspicion_end = TimePoint::min();
  state.boot_id = BootId{reply.boot_id()};
  state.epoch = Epoch{reply.map_epoch()};
  if (state.timed_tag != 0 && state.timed_tag <= reply.tag()) {
    // A later request's reply shows only that the query was lost.
    const bool is_query = std::exchange(state.timed_tag, 0) == reply.tag();
    state.round_trip = is_query ? runtime_.get_time() - state.timed_send_time : Duration();
    state.last_round_trips = {state.round_trip, state.last_round_trips[0]};
  }
}

bool WitnessTable::is_confirmed(const Confirmation& confirmation, uint64_t start_tag) {
  const auto confirms_answer = [&](const auto& witness) {
    const State& state = get_state(witness.first);
    return (state.answered_tag > start_tag || PICKET_WEAKENED("share_earlier_witness")) &&
           (state.boot_id == witness.second || PICKET_WEAKENED("witness_of_any_process")) &&
           (state.epoch <= confirmation.max_epoch || PICKET_WEAKENED("witness_of_any_epoch"));
  };
  return confirmation.witnesses.empty() || PICKET_WEAKENED("read_without_witness") ||
         std::ranges::any_of(confirmation.witnesses, confirms_answer);
}

void WitnessTable::add_waiter(Waiter& waiter, const Confirmation& confirmation,
                              uint64_t start_tag) {
  for (Waiter::Link& link : waiter.links_) link.unlink();
  for (size_t index = 0; index < confirmation.witnesses.size(); ++index) {
    State& state = get_state(confirmation.witnesses[index].first);
    if (state.answered_tag > start_tag) continue;
    Waiter::Link& link = waiter.links_.at(index);
    link.waiter = &waiter;
    link.start_tag = start_tag;
    auto position = state.waiters.end();
    while (position != state.waiters.begin() && std::prev(position)->start_tag > start_tag) {
      --position;
    }
    state.waiters.insert(position, link);
  }
}

void WitnessTable::notify_waiters(NodeId node) {
  State& state = get_state(node);
  while (!state.waiters.empty() && state.waiters.front().start_tag < state.answered_tag) {
    Waiter& waiter = *state.waiters.front().waiter;
    state.waiters.pop_front();
    waiter.on_witness_reply();
  }
}

void WitnessTable::suspect_node(NodeId node) {
  get_state(node).suspicion_end = runtime_.get_time() + kSampleLifetime;
}

Duration WitnessTable::estimate_delay(NodeId node, TimePoint now) {
  const State& state = get_state(node);
  if (now < state.suspicion_end) return kSampleLifetime;
  if (now > state.timed_send_time + kSampleLifetime) return {};
  return std::max(state.round_trip,
                  state.timed_tag == 0 ? Duration() : now - state.timed_send_time);
}

Duration WitnessTable::estimate_queueing_delay(NodeId node, TimePoint now) {
  const State& state = get_state(node);
  const Duration delay = estimate_delay(node, now);
  if (now < state.suspicion_end) return delay;
  const Duration age = state.timed_tag == 0 ? Duration() : now - state.timed_send_time;
  return std::min(delay, std::max(age, std::ranges::min(state.last_round_trips)));
}

bool WitnessTable::request_witness(const BackupNodes& backups, Duration max_delay) {
  const TimePoint now = runtime_.get_time();
  if (std::ranges::all_of(
          backups, [&](NodeId node) { return estimate_queueing_delay(node, now) > max_delay; })) {
    return false;
  }
  schedule_query(backups);
  return true;
}

void WitnessTable::repeat_queries(const Confirmation& confirmation, uint64_t start_tag) {
  for (const auto& [node, boot_id] : confirmation.witnesses) {
    if (get_state(node).query_tag <= start_tag) schedule_query({node});
  }
}

void WitnessTable::schedule_query(const BackupNodes& candidates) {
  if (batch_.empty()) {
    batch_start_tag_ = last_tag_;
    runtime_.defer(lifetime_.guard_callback([this] { send_queries(); }));
  }
  batch_.push_back(candidates);
}

// A node that gets a message in this iteration anyway costs no further packet.
NodeId WitnessTable::choose_witness(const BackupNodes& candidates, TimePoint now) {
  const auto get_rank = [&](NodeId node, NodeId other) {
    const Duration other_delay = estimate_delay(other, now);
    const uint64_t other_tag = get_state(other).answered_tag;
    const State& state = get_state(node);
    // The other node has answered a later query, so this one may have stalled.
    const bool is_overtaken = state.timed_tag != 0 && other_tag > state.timed_tag;
    const Duration max_delay = (is_overtaken ? 1 : 2) * other_delay + kDelayTolerance;
    return std::tuple(estimate_delay(node, now) <= max_delay, state.query_tag > batch_start_tag_,
                      state.sent_tag > batch_start_tag_);
  };
  const NodeId first = candidates.front();
  const NodeId second = candidates.back();
  const auto order = get_rank(first, second) <=> get_rank(second, first);
  return order > 0 || (order == 0 && runtime_.get_random() % 2 == 0) ? first : second;
}

void WitnessTable::send_queries() {
  const TimePoint now = runtime_.get_time();
  const uint64_t batch_end_tag = last_tag_;
  for (const BackupNodes& candidates : batch_) {
    const NodeId node = choose_witness(candidates, now);
    State& state = get_state(node);
    if (state.query_tag > batch_end_tag) continue;
    send_query_(node);
    add_recent_read(node);
    state.query_tag = last_tag_;
    const bool is_outdated = now > state.timed_send_time + kSampleLifetime;
    if (is_outdated) state.round_trip = {};
    if (state.timed_tag == 0 || is_outdated) {
      state.timed_tag = last_tag_;
      state.timed_send_time = now;
    }
  }
  batch_.clear();
}

}  // namespace picket
