#include "node/read_reply.h"

#include <algorithm>

#include "base/checksum.h"

namespace picket {
namespace {

proto::ClientReply& begin_object_reply(ClientOutbox& clients, const ReadCall& read,
                                       proto::ReplyStatus status,
                                       const proto::ObjectRecord& record) {
  proto::ClientReply& reply = begin_answer(clients, read, status);
  proto::ObjectRecord& object = *reply.mutable_object();
  set_version(object, get_version(record));
  object.set_size(record.size());
  object.set_checksum(record.checksum());
  object.set_attributes(record.attributes());
  object.set_needs_reclaim(record.needs_reclaim());
  if (record.has_version_state()) *object.mutable_version_state() = record.version_state();
  object.set_is_current(record.is_current());
  return reply;
}

}  // namespace

proto::ClientReply& begin_answer(ClientOutbox& clients, const ReadCall& read,
                                 proto::ReplyStatus status) {
  proto::ClientReply& reply = clients.begin_reply(status, read.interval_epoch);
  for (const auto& [node, boot_id] : read.position.witnesses) {
    reply.add_witness_nodes(to_number(node));
    reply.add_witness_boot_ids(to_number(boot_id));
    reply.set_max_witness_epoch(to_number(read.position.map_epoch));
  }
  return reply;
}

ReadCall make_read_call(const ClientCall& call, const proto::ReadRequest& request,
                        Epoch interval_epoch) {
  ReadCall read{call, interval_epoch, get_version(request), request.include_body(),
                request.large_body() == proto::LARGE_BODY_ANNOUNCE};
  if (request.has_range()) read.range = {request.range_offset(), request.range_length()};
  if (request.large_body() == proto::LARGE_BODY_OMIT) read.range.max_bytes = kMinBulkBodyBytes - 1;
  return read;
}

uint32_t get_body_weight(const ReadCall& read, Version version, uint32_t size) {
  constexpr uint64_t kBytesPerRead = uint64_t{128} << 10;
  if (!read.include_body || version == read.known_version) return 0;
  return static_cast<uint32_t>(read.range.get_length_within(size) / kBytesPerRead);
}

uint64_t get_reply_length(const ReadCall& read, const proto::ObjectRecord& record) {
  const uint64_t length = read.range.get_length_within(record.size());
  const bool needs_body = read.include_body && get_version(record) != read.known_version &&
                          length <= read.range.max_bytes;
  return needs_body ? length : 0;
}

void announce_delayed_body(ClientOutbox& clients, const ReadCall& read,
                           const proto::ObjectRecord& record, Duration delay) {
  proto::ClientReply& reply = begin_object_reply(clients, read, proto::REPLY_OK, record);
  reply.set_body_follows(true);
  reply.set_body_delay_us(static_cast<uint32_t>(delay / std::chrono::microseconds(1)));
  clients.send_reply(read.call);
}

bool send_object(ClientOutbox& clients, const ReadCall& read, const proto::ObjectRecord& record,
                 const Buffer* body) {
  const uint64_t length = get_reply_length(read, record);
  const bool needs_body = length != 0;
  if (!needs_body || body == nullptr) {
    const auto status = needs_body ? proto::REPLY_BODY_MISSING : proto::REPLY_OK;
    begin_object_reply(clients, read, status, record);
    clients.send_reply(read.call);
    return !needs_body;
  }
  if (read.announces_large_body && length >= kMinBulkBodyBytes) {
    begin_object_reply(clients, read, proto::REPLY_OK, record).set_body_follows(true);
    clients.send_reply(read.call);
  }
  proto::ClientReply& reply = begin_object_reply(clients, read, proto::REPLY_OK, record);
  if (length == record.size()) {
    clients.send_reply(read.call, body);
    return true;
  }
  const Buffer range = body->size() == length ? *body : body->slice(read.range.offset, length);
  reply.set_range_checksum(compute_checksum(range.view()));
  clients.send_reply(read.call, &range);
  return true;
}

}  // namespace picket
