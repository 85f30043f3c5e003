// S3's errors. A handler throws one, and the session turns it into the response.
#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <string>
#include <string_view>

#include "picket/result.h"

namespace picket::gateway {

struct ErrorKind {
  unsigned status;
  std::string_view code;
};

inline constexpr ErrorKind kAclNotSupported{400, "AccessControlListNotSupported"};
inline constexpr ErrorKind kMalformedAuthorization{400, "AuthorizationHeaderMalformed"};
inline constexpr ErrorKind kMalformedQueryAuthorization{400, "AuthorizationQueryParametersError"};
inline constexpr ErrorKind kBadDigest{400, "BadDigest"};
inline constexpr ErrorKind kBadRequest{400, "BadRequest"};
inline constexpr ErrorKind kEntityTooLarge{400, "EntityTooLarge"};
inline constexpr ErrorKind kEntityTooSmall{400, "EntityTooSmall"};
inline constexpr ErrorKind kIllegalVersioning{400, "IllegalVersioningConfigurationException"};
inline constexpr ErrorKind kIncompleteBody{400, "IncompleteBody"};
inline constexpr ErrorKind kInvalidArgument{400, "InvalidArgument"};
inline constexpr ErrorKind kInvalidBucketAcl{400, "InvalidBucketAclWithObjectOwnership"};
inline constexpr ErrorKind kInvalidBucketName{400, "InvalidBucketName"};
inline constexpr ErrorKind kInvalidDigest{400, "InvalidDigest"};
inline constexpr ErrorKind kInvalidPart{400, "InvalidPart"};
inline constexpr ErrorKind kInvalidPartOrder{400, "InvalidPartOrder"};
inline constexpr ErrorKind kInvalidPolicy{400, "InvalidPolicyDocument"};
inline constexpr ErrorKind kInvalidRequest{400, "InvalidRequest"};
inline constexpr ErrorKind kInvalidTag{400, "InvalidTag"};
inline constexpr ErrorKind kInvalidUri{400, "InvalidURI"};
inline constexpr ErrorKind kKeyTooLong{400, "KeyTooLongError"};
inline constexpr ErrorKind kMalformedPolicy{400, "MalformedPolicy"};
inline constexpr ErrorKind kMalformedForm{400, "MalformedPOSTRequest"};
inline constexpr ErrorKind kMalformedXml{400, "MalformedXML"};
inline constexpr ErrorKind kMessageTooLong{400, "MaxMessageLengthExceeded"};
inline constexpr ErrorKind kFormFieldsTooLong{400, "MaxPostPreDataLengthExceededError"};
inline constexpr ErrorKind kMetadataTooLarge{400, "MetadataTooLarge"};
inline constexpr ErrorKind kHeaderTooLarge{400, "RequestHeaderSectionTooLarge"};
inline constexpr ErrorKind kRequestTimeout{400, "RequestTimeout"};
inline constexpr ErrorKind kPayloadHashMismatch{400, "XAmzContentSHA256Mismatch"};
inline constexpr ErrorKind kAccessDenied{403, "AccessDenied"};
inline constexpr ErrorKind kCorsForbidden{403, "AccessForbidden"};
inline constexpr ErrorKind kInvalidAccessKeyId{403, "InvalidAccessKeyId"};
inline constexpr ErrorKind kTimeTooSkewed{403, "RequestTimeTooSkewed"};
inline constexpr ErrorKind kSignatureMismatch{403, "SignatureDoesNotMatch"};
inline constexpr ErrorKind kNoSuchBucket{404, "NoSuchBucket"};
inline constexpr ErrorKind kNoSuchPolicy{404, "NoSuchBucketPolicy"};
inline constexpr ErrorKind kNoSuchCors{404, "NoSuchCORSConfiguration"};
inline constexpr ErrorKind kNoSuchKey{404, "NoSuchKey"};
inline constexpr ErrorKind kNoSuchLifecycle{404, "NoSuchLifecycleConfiguration"};
inline constexpr ErrorKind kNoSuchPublicAccessBlock{404, "NoSuchPublicAccessBlockConfiguration"};
inline constexpr ErrorKind kNoSuchTagSet{404, "NoSuchTagSet"};
inline constexpr ErrorKind kNoSuchUpload{404, "NoSuchUpload"};
inline constexpr ErrorKind kNoSuchVersion{404, "NoSuchVersion"};
inline constexpr ErrorKind kNoObjectLock{404, "ObjectLockConfigurationNotFoundError"};
inline constexpr ErrorKind kNoOwnershipControls{404, "OwnershipControlsNotFoundError"};
inline constexpr ErrorKind kNoEncryption{404, "ServerSideEncryptionConfigurationNotFoundError"};
inline constexpr ErrorKind kMethodNotAllowed{405, "MethodNotAllowed"};
inline constexpr ErrorKind kBucketExists{409, "BucketAlreadyOwnedByYou"};
inline constexpr ErrorKind kBucketNotEmpty{409, "BucketNotEmpty"};
inline constexpr ErrorKind kConditionConflict{409, "ConditionalRequestConflict"};
inline constexpr ErrorKind kMissingContentLength{411, "MissingContentLength"};
inline constexpr ErrorKind kPreconditionFailed{412, "PreconditionFailed"};
inline constexpr ErrorKind kInvalidPartNumber{416, "InvalidPartNumber"};
inline constexpr ErrorKind kInvalidRange{416, "InvalidRange"};
// The only error after which a write may have taken effect.
inline constexpr ErrorKind kInternalError{500, "InternalError"};
inline constexpr ErrorKind kNotImplemented{501, "NotImplemented"};
inline constexpr ErrorKind kServiceUnavailable{503, "ServiceUnavailable"};
inline constexpr ErrorKind kSlowDown{503, "SlowDown"};
inline constexpr ErrorKind kInsufficientStorage{507, "InsufficientStorage"};

class S3Error : public std::runtime_error {
 public:
  S3Error(const ErrorKind& kind, const std::string& message)
      : std::runtime_error(message), kind_(kind) {}

  [[nodiscard]] const ErrorKind& get_kind() const { return kind_; }

 private:
  ErrorKind kind_;
};

// Quote users' text with `{:?}`, which also escapes bytes that XML cannot carry.
template <class... Arguments>
[[noreturn]] void throw_s3_error(const ErrorKind& kind, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  throw S3Error(kind, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Translates a failure of the client library. `not_found` stands for StatusCode::kNotFound.
S3Error make_s3_error(const Status& status, const ErrorKind& not_found = kNoSuchKey);

inline void check_status(const Status& status, const ErrorKind& not_found = kNoSuchKey) {
  if (!status.ok()) throw make_s3_error(status, not_found);
}

template <class Value>
Value take_value(Result<Value> result, const ErrorKind& not_found = kNoSuchKey) {
  if (!result.ok()) throw make_s3_error(result.status(), not_found);
  return *std::move(result);
}

}  // namespace picket::gateway
