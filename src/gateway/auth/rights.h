// The rights that an access key can have.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "proto/access_key.pb.h"

namespace picket::gateway {

// A set of rights, with one bit for each.
using Rights = uint32_t;
inline constexpr Rights kGetRight = 1U << proto::RIGHT_GET;
inline constexpr Rights kListRight = 1U << proto::RIGHT_LIST;
inline constexpr Rights kPutRight = 1U << proto::RIGHT_PUT;
inline constexpr Rights kDeleteRight = 1U << proto::RIGHT_DELETE;
inline constexpr Rights kConfigureRight = 1U << proto::RIGHT_CONFIGURE;
inline constexpr Rights kPublishRight = 1U << proto::RIGHT_PUBLISH;
inline constexpr Rights kHistoryRight = 1U << proto::RIGHT_HISTORY;
inline constexpr Rights kPurgeRight = 1U << proto::RIGHT_PURGE;
inline constexpr Rights kAnyRight = ~Rights{0};

// Empty for a right that this version does not know.
Rights make_rights(proto::Right right);
// Such as "put or configure".
std::string format_rights(Rights rights);

// Returns the key's grants, with those that its permissions stand for.
std::vector<proto::Grant> list_grants(const proto::AccessKey& key);

}  // namespace picket::gateway
