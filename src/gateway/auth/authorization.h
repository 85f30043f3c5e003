// Decides what the sender of a request may do and may learn: by its access key, or, for reading an
// object, by the bucket's policy. Every refusal is an S3Error.
#pragma once

#include <string_view>

#include "gateway/server/exchange.h"

namespace picket::gateway {

// Either of the results allows a read, which has a version id or not.
inline Rights get_read_rights(bool has_version_id) {
  return has_version_id ? kGetRight | kHistoryRight : kGetRight;
}

// Both ask for one of `rights` for `key`. For a listing, `key` is its prefix.
bool has_rights(const Exchange& exchange, Rights rights, std::string_view bucket,
                std::string_view key);
void require_rights(const Exchange& exchange, Rights rights, std::string_view bucket,
                    std::string_view key);

// Requires that each expected owner in `fields` is the one that all buckets have.
void check_expected_owner(const Exchange& exchange, const FieldList& fields);

// As BucketConfiguration::get_document(), but at once if the request has a deferred check.
Task<DocumentPointer> get_request_document(const Exchange& exchange, BucketId bucket,
                                           proto::DocumentKind kind);

// Requires that the access key or the bucket's policy allows reading the request's object.
Task<> authorize_read(Exchange& exchange);

// Throws for `status`, the outcome of a lookup of the object, unless it is ok or kInvalidRange. As
// in S3, only a sender who may list `key` can tell an absent object from a forbidden one.
void check_lookup(const Exchange& exchange, const Status& status, std::string_view bucket,
                  std::string_view key);

}  // namespace picket::gateway
