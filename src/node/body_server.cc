#include "node/body_server.h"

#include <memory>
#include <utility>
#include <vector>

#include "base/storage_key.h"

namespace picket {
namespace {

constexpr size_t kMaxQueuedRequestCount = 1024;

// The answer to one BodyRequest. It is sent when the last read has finished.
struct PendingReply {
  NodeId requester{};
  GroupId group{};
  proto::BodyRequest request;
  proto::BodyReply reply;
  std::vector<Buffer> bodies;
  int pending_count = 1;
};

void finish_read(ReplicaContext& context, PendingReply& pending) {
  if (--pending.pending_count != 0) return;
  const Delivery delivery = pending.request.is_urgent() ? Delivery::kData : Delivery::kBackground;
  pending.reply.set_request_id(pending.request.request_id());
  *context.peers.add_message(pending.requester, delivery, pending.group, {}, pending.bodies)
       .mutable_body_reply() = pending.reply;
}

void read_bodies(ReplicaContext& context, Group* group,
                 const std::shared_ptr<PendingReply>& pending) {
  for (int index = 0; group != nullptr && index < pending->request.records_size(); ++index) {
    const proto::ObjectRecord& record = pending->request.records(index);
    ++pending->pending_count;
    group->read_body(record.key(), get_version(record),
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
      budget.get_waiter_count() > kMaxQueuedRequestCount) {
    return;
  }
  const auto pending = std::make_shared<PendingReply>(requester, group, request);
  const auto start = [&context, &groups, pending] {
    read_bodies(context, groups.find_group(pending->group), pending);
  };
  if (request.is_urgent()) {
    start();
  } else {
    budget.acquire(cost, start);
  }
}

}  // namespace picket
