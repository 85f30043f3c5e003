#include "node/comparison_runner.h"

#include <algorithm>

namespace picket {

// The scrub point must follow the request, so a running comparison starts again.
void ComparisonRunner::on_request(NodeId requester, const proto::Comparison& request) {
  if (!context_.map.is_live(GroupId{request.group()})) return;
  const auto reply = mismatch_replies_.find(GroupId{request.group()});
  if (reply != mismatch_replies_.end() &&
      reply->second.comparison().request_id() == request.request_id()) {
    return context_.runtime.send(make_endpoint(requester), Lane::kData, reply->second, {});
  }
  Run& run = runs_[GroupId{request.group()}];
  run.requests[requester] = request;
  run.interval_epoch = std::max(run.interval_epoch, Epoch{request.interval_epoch()});
  run.deadline = context_.runtime.get_time() + kComparisonTimeout;
  run.is_started = false;
}

void ComparisonRunner::on_tick() {
  for (auto position = runs_.begin(); position != runs_.end();) {
    position =
        poll_run(position->first, position->second) ? runs_.erase(position) : std::next(position);
  }
  poll_rechecks();
}

bool ComparisonRunner::poll_run(GroupId id, Run& run) {
  const TimePoint now = context_.runtime.get_time();
  const Epoch interval_epoch = context_.map.get_group(id).interval_epoch;
  if (interval_epoch > run.interval_epoch || now >= run.deadline) return true;
  Primary* primary = groups_.find_active_primary(id);
  if (primary == nullptr || interval_epoch < run.interval_epoch) return false;
  if (!run.is_started && primary->get_comparison().is_blocked_by_snapshot()) return false;
  if (!std::exchange(run.is_started, true)) primary->get_comparison().start_comparison();
  const std::optional<ComparisonResult> result = primary->get_comparison().poll_result();
  if (!result) return false;
  if (result->has_verdict) recheck_times_[id] = now + kComparisonTimeout;
  for (const auto& [requester, request] : run.requests) send_result(requester, request, *result);
  return true;
}

void ComparisonRunner::send_result(NodeId requester, const proto::Comparison& request,
                                   const ComparisonResult& result) {
  proto::Envelope envelope;
  *envelope.mutable_comparison() = request;
  proto::Comparison::Result& reply = *envelope.mutable_comparison()->mutable_result();
  reply.set_object_count(result.object_count);
  reply.set_mismatch_count(result.mismatch_count);
  reply.set_has_verdict(result.has_verdict);
  reply.set_is_complete(result.is_complete);
  for (const Epoch epoch : result.repair_epochs) reply.add_repair_epochs(to_number(epoch));
  if (requester == context_.self.node) return on_own_result_(envelope.comparison());
  if (result.mismatch_count != 0) mismatch_replies_[GroupId{request.group()}] = envelope;
  context_.runtime.send(make_endpoint(requester), Lane::kData, envelope, {});
}

// A crash may lose the verdict before it is durable, so the group is compared again until its
// replicas agree.
void ComparisonRunner::poll_rechecks() {
  const TimePoint now = context_.runtime.get_time();
  const auto is_up = [this](Member member) { return is_member_up(context_.map, member); };
  for (auto position = recheck_times_.begin(); position != recheck_times_.end();) {
    auto& [id, recheck_time] = *position;
    Primary* primary = runs_.contains(id) ? nullptr : groups_.find_active_primary(id);
    std::optional<ComparisonResult> result;
    if (primary != nullptr) result = primary->get_comparison().poll_result();
    if (primary == nullptr || !std::ranges::all_of(context_.map.get_group(id).members, is_up)) {
      result.reset();
    } else if (!result && now >= recheck_time) {
      recheck_time = now + kComparisonTimeout;
      primary->get_comparison().start_comparison();
    }
    const bool has_ended = (result && !result->has_verdict) || groups_.find_group(id) == nullptr;
    position = has_ended ? recheck_times_.erase(position) : std::next(position);
  }
}

}  // namespace picket
