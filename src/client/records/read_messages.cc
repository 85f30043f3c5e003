#include "client/records/read_messages.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/storage_key.h"
#include "base/test_hooks.h"

namespace picket {

proto::Envelope& make_read_request(Dispatcher& dispatcher, const ReadSpec& spec,
                                   proto::ReadKind kind, bool include_body, Version version) {
  proto::Envelope& envelope = dispatcher.get_envelope(proto::ClientRequest::kRead);
  proto::ReadRequest& request = *envelope.mutable_client_request()->mutable_read();
  request.set_key(spec.key);
  request.set_kind(kind);
  request.set_include_body(include_body && spec.include_body);
  set_version(request, version);
  const ByteRange range = spec.range.value_or(ByteRange{});
  request.set_has_range(spec.range.has_value());
  request.set_range_offset(static_cast<uint32_t>(std::min(range.offset, kMaxBodyBytes)));
  request.set_range_length(static_cast<uint32_t>(std::min(range.length, kMaxBodyBytes)));
  const bool has_body = kind == proto::READ_BODY || PICKET_WEAKENED("every_attempt_has_body");
  request.set_large_body(has_body ? proto::LARGE_BODY_ANNOUNCE : proto::LARGE_BODY_OMIT);
  request.set_cancelled_tag(0);
  request.set_accepts_witnesses(false);
  request.clear_tier();
  request.set_relayed_count(0);
  request.set_boot_id(0);
  request.set_deadline_ns(0);
  request.set_waits_in_overload(false);
  return envelope;
}

Record make_record(const proto::ObjectRecord& object) {
  return {.version = get_version(object),
          .size = object.size(),
          .checksum = object.checksum(),
          .attributes = object.attributes(),
          .version_state = object.version_state(),
          .is_current = object.is_current()};
}

uint64_t get_requested_length(const ReadSpec& spec, uint64_t size) {
  const ByteRange range = spec.range.value_or(ByteRange{0, size});
  return std::min(range.length, size - std::min(range.offset, size));
}

bool is_cached(const ReadSpec& spec, const Record& record) {
  return spec.cached && spec.cached->version == record.version &&
         spec.cached->checksum == record.checksum;
}

bool take_body(Dispatcher& dispatcher, const ReadSpec& spec, Record& record,
               const proto::ClientReply& reply, const Buffer& body) {
  if (!spec.include_body) return true;
  if (is_cached(spec, record)) {
    ++dispatcher.get_counters().cache_hit_count;
    record.body = spec.cached->body;
    return true;
  }
  const uint64_t length = get_requested_length(spec, record.size);
  if (length == 0 || (spec.omits_large_body && length >= kMinBulkBodyBytes)) return true;
  if (!reply.has_body()) return false;
  const uint64_t checksum = length == record.size ? record.checksum : reply.range_checksum();
  if (body.size() != length || get_checksum(body) != checksum) {
    PICKET_COVER("client_checksum_failure");
    ++dispatcher.get_counters().checksum_failure_count;
    return false;
  }
  record.body = body;
  return true;
}

}  // namespace picket
