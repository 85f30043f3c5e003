// Builds the reply to a client's read.
#pragma once

#include "group/group.h"
#include "node/client_outbox.h"
#include "store/store.h"

namespace picket {

// What a reply needs of its request.
struct ReadCall {
  ClientCall call;
  Epoch interval_epoch{};
  Version known_version;
  bool include_body = false;
  bool announces_large_body = false;
  BodyRange range;
  ReadPosition position;
  // Only on a node with a body directory.
  TimePoint deadline;
  bool waits_in_overload = false;
};

ReadCall make_read_call(const ClientCall& call, const proto::ReadRequest& request,
                        Epoch interval_epoch);

// Returns the reply to fill, for an object or its absence.
proto::ClientReply& begin_answer(ClientOutbox& clients, const ReadCall& read,
                                 proto::ReplyStatus status);

// Returns the number of small reads that cost as much as the body which the reader lacks. It may
// get that body from another node.
uint32_t get_body_weight(const ReadCall& read, Version version, uint32_t size);

// Returns the number of bytes of `record` that the reply must carry.
uint64_t get_reply_length(const ReadCall& read, const proto::ObjectRecord& record);

// Tells the reader that a body of any size follows, and waits for a hard disk or for fragments. The
// client's window and its hedges then do not take that time for the node's.
void announce_delayed_body(ClientOutbox& clients, const ReadCall& read,
                           const proto::ObjectRecord& record, Duration delay);

// `body` is the whole body or the requested range. Returns false if the reply says that this node
// lacks the requested body.
bool send_object(ClientOutbox& clients, const ReadCall& read, const proto::ObjectRecord& record,
                 const Buffer* body);

}  // namespace picket
