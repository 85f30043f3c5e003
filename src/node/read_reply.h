// Builds the reply to a client's read.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>

#include "group/client_outbox.h"

namespace picket {

// What a reply needs of its request.
struct ReadCall {
  ClientCall call;
  Epoch interval_epoch{};
  Version known_version;
  bool include_body = false;
  std::optional<std::pair<uint32_t, uint32_t>> range;  // Offset and length.
};

ReadCall make_read_call(const ClientCall& call, const proto::ReadRequest& request,
                        Epoch interval_epoch);

// Returns false if the reply says that this node lacks the requested body.
bool send_object(ClientOutbox& clients, const ReadCall& read, const proto::ObjectRecord& record,
                 const Buffer* body, std::span<const NodeId> relays);
// Completes `reply` with the requested range of `body`.
void send_with_body(ClientOutbox& clients, const ReadCall& read, proto::ClientReply& reply,
                    const Buffer& body);

}  // namespace picket
