// Converts between the fragment messages and the types of their senders and receivers.
#pragma once

#include <array>
#include <utility>

#include "erasure/fragment.h"
#include "picket/result.h"
#include "proto/fragment.pb.h"

namespace picket {

// Any other failure is FRAGMENT_UNAVAILABLE.
inline constexpr std::array<std::pair<proto::FragmentStatus, StatusCode>, 5> kFragmentStatusCodes{
    {{proto::FRAGMENT_OK, StatusCode::kOk},
     {proto::FRAGMENT_MISSING, StatusCode::kNotFound},
     {proto::FRAGMENT_NO_SPACE, StatusCode::kNoSpace},
     {proto::FRAGMENT_STALE, StatusCode::kConditionFailed},
     {proto::FRAGMENT_INVALID, StatusCode::kInvalidArgument}}};

inline void encode_status(const Status& status, proto::FragmentReply& reply) {
  reply.set_status(proto::FRAGMENT_UNAVAILABLE);
  for (const auto& [number, code] : kFragmentStatusCodes) {
    if (code == status.code()) reply.set_status(number);
  }
  reply.set_error(status.message());
}

inline Status decode_status(const proto::FragmentReply& reply) {
  for (const auto& [number, code] : kFragmentStatusCodes) {
    if (number == reply.status()) return {code, reply.error()};
  }
  return {StatusCode::kUnavailable, reply.error()};
}

inline void encode_fragment_id(const FragmentId& fragment, proto::FragmentId& message) {
  message.set_placement_hash(fragment.placement_hash);
  set_version(message, fragment.version);
  message.set_checksum(fragment.checksum);
  message.set_size(fragment.size);
}

inline FragmentId decode_fragment_id(const proto::FragmentId& message) {
  return {message.placement_hash(), get_version(message), message.checksum(), message.size()};
}

}  // namespace picket
