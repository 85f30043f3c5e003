// Builds the requests of a read, and takes its result from their replies.
#pragma once

#include "client/records/dispatcher.h"
#include "client/records/record.h"

namespace picket {

// Returns the dispatcher's envelope for reads. Only READ_BODY asks for a large body.
proto::Envelope& make_read_request(Dispatcher& dispatcher, const ReadSpec& spec,
                                   proto::ReadKind kind, bool include_body, Version version);
// Returns the record without its body.
Record make_record(const proto::ObjectRecord& object);

// Returns the number of bytes that `spec` requests of a body of `size` bytes.
uint64_t get_requested_length(const ReadSpec& spec, uint64_t size);
// Whether `spec.cached` has the body of `record`.
bool is_cached(const ReadSpec& spec, const Record& record);
// Sets `record.body` from `spec.cached` or the reply, and returns whether the record is complete.
bool take_body(Dispatcher& dispatcher, const ReadSpec& spec, Record& record,
               const proto::ClientReply& reply, const Buffer& body);

}  // namespace picket
