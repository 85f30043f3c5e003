#include "node/read_reply.h"

#include "base/checksum.h"

namespace picket {

ReadCall make_read_call(const ClientCall& call, const proto::ReadRequest& request,
                        Epoch interval_epoch) {
  ReadCall read{call, interval_epoch, get_version(request), request.include_body()};
  if (request.has_range()) read.range.emplace(request.range_offset(), request.range_length());
  return read;
}

bool send_object(ClientOutbox& clients, const ReadCall& read, const proto::ObjectRecord& record,
                 const Buffer* body, std::span<const NodeId> relays) {
  const bool needs_body = read.include_body && get_version(record) != read.known_version;
  const bool is_missing = needs_body && body == nullptr && record.size() != 0;
  proto::ClientReply& reply = clients.begin_reply(
      is_missing ? proto::REPLY_BODY_MISSING : proto::REPLY_OK, read.interval_epoch);
  proto::ObjectRecord& object = *reply.mutable_object();
  set_version(object, get_version(record));
  object.set_size(record.size());
  object.set_checksum(record.checksum());
  object.set_attributes(record.attributes());
  object.set_needs_reclaim(record.needs_reclaim());
  for (const NodeId relay : relays) reply.add_relays(to_number(relay));
  if (needs_body && !is_missing) {
    static const Buffer kEmptyBody;
    send_with_body(clients, read, reply, body != nullptr ? *body : kEmptyBody);
  } else {
    clients.send_reply(read.call);
  }
  return !is_missing;
}

void send_with_body(ClientOutbox& clients, const ReadCall& read, proto::ClientReply& reply,
                    const Buffer& body) {
  if (!read.range) return clients.send_reply(read.call, &body);
  const Buffer range = body.slice(read.range->first, read.range->second);
  reply.set_range_checksum(compute_checksum(range.view()));
  clients.send_reply(read.call, &range);
}

}  // namespace picket
