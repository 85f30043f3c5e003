#include "node/body_server.h"

#include <memory>
#include <utility>
#include <vector>

#include "base/storage_key.h"

namespace picket {
namespace {

// A request is read in slices of about this cost. All of its reads at once would fill the disk's
// queue, and occupy the loop, ahead of clients' requests (journal/recovery-rate.md).
constexpr uint64_t kSliceBytes = uint64_t{32} << 10;
constexpr size_t kMaxQueuedSliceCount = 8192;

// The answer to one BodyRequest. It is sent when the last read has finished.
struct PendingReply {
  NodeId requester{};
  GroupId group{};
  proto::BodyRequest request;
  proto::BodyReply reply;
  std::vector<Buffer> bodies;
  int pending_count = 0;  // Slices and reads.
};

void finish_read(ReplicaContext& context, PendingReply& pending) {
  if (--pending.pending_count != 0) return;
  const Delivery delivery = pending.request.is_urgent() ? Delivery::kData : Delivery::kBackground;
  pending.reply.set_request_id(pending.request.request_id());
  *context.peers.add_message(pending.requester, delivery, pending.group, {}, pending.bodies)
       .mutable_body_reply() = pending.reply;
}

void read_slice(ReplicaContext& context, HostedGroups& groups,
                const std::shared_ptr<PendingReply>& pending, int begin_index, int end_index) {
  Group* group = groups.find_group(pending->group);
  for (int index = begin_index; group != nullptr && index < end_index; ++index) {
    const proto::ObjectRecord& record = pending->request.records(index);
    ++pending->pending_count;
    group->read_body(record.key(), get_version(record), Caching::kOff,
                     [&context, pending, index, size = record.size()](std::optional<Buffer> body) {
                       if (body && body->size() == size) {
                         pending->reply.add_record_indexes(index);
                         pending->bodies.push_back(std::move(*body));
                       }
                       finish_read(context, *pending);
                     });
  }
  finish_read(context, *pending);
}

}  // namespace

void serve_body_request(ReplicaContext& context, HostedGroups& groups, BackgroundBudget& budget,
                        NodeId requester, GroupId group, const proto::BodyRequest& request) {
  uint64_t cost = 0;
  for (const proto::ObjectRecord& record : request.records()) {
    if (!is_valid_storage_key(record.key())) return;
    cost += get_body_cost(record);
  }
  if (cost > 2 * kMaxBodyBytes ||
      std::cmp_greater(request.records_size(), kMaxBodyRequestRecords) ||
      budget.get_waiter_count() > kMaxQueuedSliceCount) {
    return;
  }
  const auto pending = std::make_shared<PendingReply>(requester, group, request);
  if (request.is_urgent()) {
    ++pending->pending_count;
    return read_slice(context, groups, pending, 0, request.records_size());
  }
  budget.record_peer_rate(request.background_rate());
  for (int end_index = 0; end_index < request.records_size();) {
    const int begin_index = end_index;
    uint64_t slice_cost = 0;
    while (end_index < request.records_size() && slice_cost < kSliceBytes) {
      slice_cost += get_body_cost(request.records(end_index++));
    }
    ++pending->pending_count;
    budget.acquire(slice_cost, [&context, &groups, pending, begin_index, end_index] {
      read_slice(context, groups, pending, begin_index, end_index);
    });
  }
}

}  // namespace picket
