#include "node/erasure/fragment_server.h"

#include "base/checksum.h"
#include "base/test_hooks.h"
#include "node/erasure/fragment_client.h"
#include "node/erasure/fragment_messages.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

constexpr uint64_t kMaxPendingBytes = uint64_t{96} << 20;
constexpr uint64_t kRequestOverheadBytes = 1024;
constexpr uint64_t kMaxPendingReadBytes = uint64_t{128} << 20;
constexpr Duration kMaxHoldTime = std::chrono::seconds(1);
constexpr Duration kQueuedReplyInterval = std::chrono::milliseconds(500);

Status make_busy_status() { return {StatusCode::kUnavailable, "the holder is overloaded"}; }

}  // namespace

FragmentServer::FragmentServer(const HolderContext& context) : context_(context), holder_(context) {
  context.store.get_fragments().set_loss_listener(
      [this](uint64_t placement_hash) { lost_hashes_.insert(placement_hash); });
}

void FragmentServer::on_request(const Endpoint& sender, const proto::FragmentRequest& request,
                                std::span<const Buffer> bodies) {
  if (sender.role != Role::kNode &&
      !(sender.is_admin &&
        (request.has_read() || request.has_list_undecodable() || request.has_list_lost_bodies())))
    return;
  Call call{sender, request.request_id()};
  const FragmentTableId table = get_fragment_table(request.table());
  if (!table.is_valid() || bodies.size() > 1) {
    return send_status(call, {StatusCode::kInvalidArgument, "the request is malformed"});
  }
  if (request.has_read()) return read_fragment(call, table, request.read());
  const Buffer body = bodies.empty() ? Buffer() : bodies.front();
  // A query is small, and a refusal would make this holder count as incomplete.
  if (pending_bytes_ >= (request.has_query() ? 2 : 1) * kMaxPendingBytes) {
    return send_status(call, make_busy_status());
  }
  call.charged_bytes = body.size() + kRequestOverheadBytes;
  pending_bytes_ += call.charged_bytes;
  if (Epoch{request.map_epoch()} <= context_.map.epoch || PICKET_WEAKENED("holder_keeps_old_map")) {
    return execute_request(call, request, body);
  }
  PICKET_COVER("holder_waits_for_map");
  held_.push_back({call, request, body, context_.runtime.get_time()});
}

void FragmentServer::on_map() {
  holder_.clear_rollbacks();
  retry_requests();
}

void FragmentServer::retry_requests() {
  if (held_.empty()) return;
  for (HeldRequest& held : std::exchange(held_, {})) {
    if (Epoch{held.request.map_epoch()} <= context_.map.epoch) {
      execute_request(held.call, held.request, held.body);
    } else if (context_.runtime.get_time() - held.arrival_time > kMaxHoldTime) {
      send_status(held.call, {StatusCode::kUnavailable, "the holder lacks the sender's map"});
    } else {
      held_.push_back(std::move(held));
    }
  }
}

bool FragmentServer::check_queued_read(QueuedRead& read) {
  const ReadTicketPointer ticket = read.ticket.lock();
  if (!ticket || ticket->is_started) return false;
  const TimePoint now = context_.runtime.get_time();
  if (now - read.reply_time >= kFragmentTimeout) {
    PICKET_COVER("holder_drops_expired_read");
    ticket->is_dropped = true;
    return false;
  }
  if (read.accepts_queued_replies && now - read.reply_time >= kQueuedReplyInterval &&
      ticket->has_progressed_since(now - kQueuedReplyInterval) &&
      !PICKET_WEAKENED("holder_omits_queued_reply")) {
    PICKET_COVER("holder_reports_queued_read");
    read.reply_time = now;
    proto::FragmentReply reply;
    reply.set_status(proto::FRAGMENT_QUEUED);
    send_reply(read.call, std::move(reply), {}, Lane::kData);
  }
  return true;
}

void FragmentServer::on_tick() {
  retry_requests();
  std::erase_if(queued_reads_, [this](QueuedRead& read) { return !check_queued_read(read); });
  if (lost_hashes_.empty() || context_.map.groups.empty()) return;
  std::set<GroupId> groups;
  for (const uint64_t hash : std::exchange(lost_hashes_, {})) {
    groups.insert(context_.map.find_group(hash));
  }
  for (const GroupId group : groups) {
    PICKET_COVER("holder_reports_lost_fragment");
    proto::Envelope envelope;
    envelope.mutable_fragment_notice()->set_group(to_number(group));
    context_.runtime.send(make_endpoint(context_.map.get_group(group).primary), Lane::kData,
                          envelope, {});
  }
}

void FragmentServer::execute_request(const Call& call, const proto::FragmentRequest& request,
                                     const Buffer& body) {
  if (context_.map.groups.empty()) {
    return send_status(call, {StatusCode::kConditionFailed, "the holder's map has no groups"});
  }
  const FragmentTableId table = get_fragment_table(request.table());
  const auto send_answer = [this, call](const Result<FragmentHolder::Answer>& answer) {
    if (!answer.ok()) return send_status(call, answer.status());
    proto::FragmentReply reply;
    *reply.mutable_state() = answer->state;
    reply.mutable_marks()->Add(answer->marks.begin(), answer->marks.end());
    const Buffer& list = answer->missing_list;
    send_reply(call, std::move(reply), list,
               list.size() < kMinBulkBodyBytes ? Lane::kData : Lane::kBackground);
  };
  const auto send_list = [&](const Result<Buffer>& list) {
    if (!list.ok()) return send_status(call, list.status());
    send_answer(FragmentHolder::Answer{.missing_list = *list});
  };
  if (request.has_store()) {
    const proto::FragmentRequest::Store& store = request.store();
    holder_.store_fragment(
        table, decode_fragment_id(store.fragment()), body,
        store.has_mark() ? std::optional(get_version(store.mark())) : std::nullopt,
        [this, call, size = body.size()](const Status& status) {
          if (status.ok()) stored_bytes_ += size;
          send_status(call, status);
        });
  } else if (request.has_merge()) {
    holder_.merge_list(table, request.merge(), body, send_answer);
  } else if (request.has_query()) {
    holder_.query_state(table, GroupId{request.query().group()}, send_answer);
  } else if (request.has_list_kept()) {
    holder_.list_kept(table, GroupId{request.list_kept().group()}, send_answer);
  } else if (request.has_list_undecodable() && get_undecodable_list) {
    send_list(get_undecodable_list(GroupId{request.list_undecodable().group()}));
  } else if (request.has_list_lost_bodies() && encode_lost_bodies) {
    send_list(encode_lost_bodies(GroupId{request.list_lost_bodies().group()}));
  } else {
    send_status(call, {StatusCode::kInvalidArgument, "the request has no known operation"});
  }
}

void FragmentServer::read_fragment(const Call& call, FragmentTableId table,
                                   const proto::FragmentRequest::Read& read) {
  if (pending_read_bytes_ >= kMaxPendingReadBytes) return send_status(call, make_busy_status());
  // The disk reads whole checksummed blocks.
  const auto cost_bytes = std::make_shared<uint64_t>(
      std::min<uint64_t>(read.length(), kMaxBodyBytes) + kMinBulkBodyBytes);
  pending_read_bytes_ += *cost_bytes;
  const auto on_delay = [this, call, cost_bytes, accepts = read.accepts_queued_replies()](
                            const proto::ObjectRecord& /*record*/, Duration /*delay*/,
                            const ReadTicketPointer& ticket) {
    pending_read_bytes_ -=
        std::exchange(*cost_bytes, kRequestOverheadBytes) - kRequestOverheadBytes;
    queued_reads_.push_back({call, ticket, accepts, context_.runtime.get_time()});
  };
  const FragmentId fragment = decode_fragment_id(read.fragment());
  const auto on_read = [this, call, cost_bytes, size = fragment.size,
                        is_background = read.is_background()](const Result<Buffer>& bytes) {
    pending_read_bytes_ -= *cost_bytes;
    if (!bytes.ok()) return send_status(call, bytes.status());
    read_bytes_ += bytes->size();
    proto::FragmentReply reply;
    if (bytes->size() != size) reply.set_range_checksum(compute_checksum(bytes->view()));
    send_reply(call, std::move(reply), *bytes,
               is_background ? Lane::kBackground : select_lane({&*bytes, 1}));
  };
  context_.store.get_fragments().read_fragment(table, fragment, {read.offset(), read.length()},
                                               read.is_background(), on_delay, on_read);
}

void FragmentServer::send_status(const Call& call, const Status& status) {
  proto::FragmentReply reply;
  encode_status(status, reply);
  send_reply(call, std::move(reply), {}, Lane::kData);
}

void FragmentServer::send_reply(const Call& call, proto::FragmentReply reply, const Buffer& body,
                                Lane lane) {
  pending_bytes_ -= call.charged_bytes;
  if (has_stopped_) return;
  reply.set_request_id(call.request_id);
  reply.set_map_epoch(to_number(context_.map.epoch));
  reply.set_boot_id(to_number(context_.boot_id));
  proto::Envelope envelope;
  *envelope.mutable_fragment_reply() = std::move(reply);
  context_.runtime.send(call.sender, lane, envelope, {&body, body.empty() ? 0U : 1U});
}

void FragmentServer::collect_metrics(MetricSink& sink) const {
  sink.add_counter("node_fragment_stored_bytes_total", "Bytes of fragments stored as a holder.",
                   static_cast<double>(stored_bytes_), {});
  sink.add_counter("node_fragment_read_bytes_total", "Bytes of fragments sent as a holder.",
                   static_cast<double>(read_bytes_), {});
}

}  // namespace picket
