#include "node/body_server.h"

#include <vector>

#include "base/storage_key.h"

namespace picket {
namespace {

// A request is read in slices of about this cost. All of its reads at once would fill the disk's
// queue, and occupy the loop, ahead of clients' requests (journal/recovery-rate.md).
constexpr uint64_t kSliceBytes = uint64_t{32} << 10;
constexpr size_t kMaxQueuedSliceCount = 8192;
constexpr Duration kHungReadTime = std::chrono::seconds(2);

// Reads the body of exactly `version`; empty if it is not here. May call back at once.
void read_body(Store& store, const Replica& replica, std::string_view key, Version version,
               const std::function<void(std::optional<Buffer>)>& done) {
  const GroupLog& log = replica.get_log();
  if (version.sequence > log.get_applied_sequence() && log.contains(version)) {
    const LogSlot& slot = log.get_slot(version.sequence);
    done(slot.stores_key(make_current_key(key)) ? slot.body : std::nullopt);
    return;
  }
  read_stored_body(store, replica.get_id(), std::string(key), version, done);
}

}  // namespace

// V5: the requester's row may be current while this node's is not. A history key finds either.
void read_stored_body(Store& store, GroupId group, const std::string& key, Version version,
                      const std::function<void(std::optional<Buffer>)>& done) {
  store.read_once(group, key, [&store, group, key, version, done](Result<ReadResult> result) {
    if (!result.ok()) return done(std::nullopt);
    const std::optional<proto::ObjectRecord>& record = result->record;
    if (record && get_version(*record) == version) return done(result->body);
    if (get_key_space(key) != KeySpace::kObject || PICKET_WEAKENED("serve_body_by_key_alone"))
      return done(std::nullopt);
    read_stored_body(store, group, make_history_key(key, version), version, done);
  });
}

// The answer to one BodyRequest. It is sent when the last read has finished.
struct BodyServer::PendingReply {
  NodeId requester{};
  GroupId group{};
  proto::BodyRequest request;
  TimePoint poll_time;
  proto::BodyReply reply;
  std::vector<Buffer> bodies;
  int pending_count = 0;  // Slices and reads.
};

void BodyServer::on_request(NodeId requester, GroupId group, const proto::BodyRequest& request) {
  if (request.records().empty()) return on_poll(requester, request);
  uint64_t cost = 0;
  for (const proto::ObjectRecord& record : request.records()) {
    if (!is_valid_storage_key(record.key()) || record.size() > kMaxBodyBytes) return;
    cost += get_body_cost(record);
  }
  if (cost > 2 * kMaxBodyBytes ||
      std::cmp_greater(request.records_size(), kMaxBodyRequestRecords)) {
    return;
  }
  const auto pending =
      std::make_shared<PendingReply>(requester, group, request, context_.runtime.get_time());
  if (request.is_urgent()) {
    ++pending->pending_count;
    read_slice(pending, {0, request.records_size()});
  } else if (budget_.get_waiter_count() <= kMaxQueuedSliceCount) {
    budget_.record_peer_rates(request.background_rate(), request.deadline_rate());
    queue_slices(pending);
  }
}

void BodyServer::on_poll(NodeId requester, const proto::BodyRequest& poll) {
  const auto found = queued_.find({requester, poll.request_id()});
  if (found == queued_.end()) return;
  if (poll.is_cancelled()) {
    queued_.erase(found);
    return;
  }
  budget_.record_peer_rates(poll.background_rate(), poll.deadline_rate());
  found->second->poll_time = context_.runtime.get_time();
  proto::BodyReply& reply =
      *context_.peers.add_message(requester, Delivery::kData, found->second->group, {})
           .mutable_body_reply();
  reply.set_request_id(poll.request_id());
  // Behind hung reads it would wait for ever. A reply without bodies sends it to another holder.
  reply.set_is_queued(read_count_ == 0 ||
                      context_.runtime.get_time() - read_progress_time_ < kHungReadTime);
  if (!reply.is_queued()) queued_.erase(found);
}

void BodyServer::queue_slices(const std::shared_ptr<PendingReply>& pending) {
  const proto::BodyRequest& request = pending->request;
  // This replaces a duplicate, or a request of the requester's previous process.
  queued_[{pending->requester, request.request_id()}] = pending;
  for (int index = 0; index < request.records_size();) {
    Slice slice{.begin_index = index};
    while (index < request.records_size() && slice.cost < kSliceBytes) {
      slice.cost += get_body_cost(request.records(index++));
    }
    slice.end_index = index;
    ++pending->pending_count;
    budget_.get_serve_window().acquire(slice.cost, [this, pending, slice](ByteWindow::Slot slot) {
      const Slice admitted{slice.begin_index, slice.end_index, slice.cost, std::move(slot)};
      budget_.acquire(slice.cost, [this, pending, admitted] { start_slice(pending, admitted); });
    });
  }
}

void BodyServer::start_slice(const std::shared_ptr<PendingReply>& pending, const Slice& slice) {
  const auto found = queued_.find({pending->requester, pending->request.request_id()});
  const bool is_queued = found != queued_.end() && found->second == pending;
  const bool is_expired = context_.runtime.get_time() - pending->poll_time > kBodyRequestTimeout;
  if (is_queued && (is_expired || slice.end_index == pending->request.records_size())) {
    queued_.erase(found);
  }
  if (!is_queued || is_expired) {
    PICKET_COVER("abandoned_body_request_dropped");
    return budget_.refund(slice.cost);
  }
  read_slice(pending, slice);
}

void BodyServer::read_slice(const std::shared_ptr<PendingReply>& pending, const Slice& slice) {
  Group* group = groups_.find_group(pending->group);
  if (group != nullptr && group->get_replica().is_installing()) {
    pending->reply.set_is_installing(true);
  }
  for (int index = slice.begin_index; group != nullptr && index < slice.end_index; ++index) {
    const proto::ObjectRecord& record = pending->request.records(index);
    ++pending->pending_count;
    if (read_count_++ == 0) read_progress_time_ = context_.runtime.get_time();
    read_body(context_.store, group->get_replica(), record.key(), get_version(record),
              [this, pending, index, size = record.size(),
               slot = slice.slot](std::optional<Buffer> body) {
                --read_count_;
                read_progress_time_ = context_.runtime.get_time();
                if (body && body->size() == size) {
                  budget_.record_repair();
                  pending->reply.add_record_indexes(index);
                  pending->bodies.push_back(std::move(*body));
                }
                finish_read(*pending);
              });
  }
  finish_read(*pending);
}

void BodyServer::finish_read(PendingReply& pending) {
  if (--pending.pending_count != 0) return;
  const Delivery delivery = pending.request.is_urgent() ? Delivery::kData : Delivery::kBackground;
  pending.reply.set_request_id(pending.request.request_id());
  *context_.peers.add_message(pending.requester, delivery, pending.group, {}, pending.bodies)
       .mutable_body_reply() = pending.reply;
}

}  // namespace picket
