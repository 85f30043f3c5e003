// Verifies AWS signatures, versions 4 and 2, in a header or in a presigned URL. Every function
// throws S3Error for a request that must be refused.
//
// Version 4 covers the whole query, and the headers that it names. Version 2 covers every
// subresource, Content-MD5, Content-Type and every x-amz- header, also as parameters. It does not
// cover the parameters of listings, which therefore cannot be presigned with it.
// unsigned_headers.h decides on the other headers.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "gateway/auth/access_keys.h"
#include "gateway/protocol/request.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {

inline constexpr std::chrono::seconds kMaxClockSkew = std::chrono::minutes(15);

inline constexpr std::string_view kV4Algorithm = "AWS4-HMAC-SHA256";
inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";

// What a request claims. The views point into the request's fields.
struct SignatureClaim {
  bool is_v4 = true;
  bool is_presigned = false;
  std::string_view access_key_id;
  std::string_view signature;
  std::string time;  // As it is signed. For a presigned URL of version 2, the expiry.
  std::string_view scope;
  std::string_view signed_headers;
};

// Verifies the signatures of an aws-chunked body, each of which covers the one before it.
class ChunkVerifier {
 public:
  ChunkVerifier(std::shared_ptr<Hmac> signing_key, const SignatureClaim& claim);

  void verify_chunk(std::string_view data_sha256, std::string_view signature);
  void verify_trailers(const FieldList& trailers);

 private:
  void verify_next(std::string_view kind, std::string_view hashes, std::string_view signature);

  std::shared_ptr<Hmac> signing_key_;
  std::string time_and_scope_;
  std::string previous_signature_;
};

bool has_signature(const Request& request);
// Also checks the request's time against `now`.
SignatureClaim parse_signature_claim(const Request& request, WallSeconds now);
// Sets the access key id and the scope from "ID/DATE/REGION/s3/aws4_request".
void parse_credential(std::string_view credential, SignatureClaim& claim);
// Refuses a request of version 2 whose holder could change its meaning. `operation_parameters`
// lists those that the request's operation takes, in the format of is_listed().
void check_v2_parameters(const Request& request, const SignatureClaim& claim,
                         std::string_view operation_parameters);
// Returns the "string to sign" of version 4.
std::string make_v4_message(const Request& request, const SignatureClaim& claim);
void verify_signature(const Request& request, const SignatureClaim& claim, AccessKey& key);
void check_signature(std::string_view actual, std::string_view expected);

}  // namespace picket::gateway
