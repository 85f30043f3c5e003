// Refuses what the gateway does not implement, so that a request for encryption, an ACL, a lock or
// a condition is never silently dropped. The checks list what is supported, so they also refuse
// what S3 adds in the future. Both throw S3Error.
#pragma once

#include <string_view>

#include "gateway/protocol/request.h"
#include "gateway/protocol/s3_error.h"

namespace picket::gateway {

// `operation_headers` lists, with spaces between, the x-amz- and If- headers that are specific to
// the request's operation. A name that ends in '*' is a prefix.
void check_header_features(const FieldList& headers, std::string_view operation_headers);
void check_form_features(const FieldList& fields);
// Throws `refusal` if the field is an ACL that grants something.
void check_acl_field(std::string_view name, std::string_view value, const ErrorKind& refusal);

// `names` is such a list.
bool is_listed(std::string_view names, std::string_view name);

}  // namespace picket::gateway
