#include "gateway/protocol/s3_error.h"

namespace picket::gateway {
namespace {

ErrorKind get_error_kind(StatusCode code, const ErrorKind& not_found) {
  switch (code) {
    case StatusCode::kNotFound:
      return not_found;
    case StatusCode::kNoBucket:
      return kNoSuchBucket;
    case StatusCode::kAlreadyExists:
      return kBucketExists;
    case StatusCode::kNotEmpty:
      return kBucketNotEmpty;
    case StatusCode::kConditionFailed:
      return kPreconditionFailed;
    case StatusCode::kInvalidArgument:
      return kInvalidArgument;
    case StatusCode::kInvalidRange:
      return kInvalidRange;
    case StatusCode::kPermissionDenied:  // Of the gateway's own credential.
    case StatusCode::kUnavailable:
      return kServiceUnavailable;
    case StatusCode::kOverloaded:
      return kSlowDown;
    case StatusCode::kNoSpace:
      return kInsufficientStorage;
    default:
      return kInternalError;
  }
}

}  // namespace

S3Error make_s3_error(const Status& status, const ErrorKind& not_found) {
  return {get_error_kind(status.code(), not_found), status.message()};
}

}  // namespace picket::gateway
