#include "gateway/auth/unsigned_headers.h"

#include <algorithm>
#include <array>

#include "gateway/protocol/s3_error.h"

namespace picket::gateway {
namespace {

constexpr std::string_view kPayloadHashHeader = "x-amz-content-sha256";

// `header` changes the effect of `overridden_header`, so it must be signed if that one is.
struct Override {
  std::string_view header;
  std::string_view overridden_header;
};

constexpr auto kOverrides = std::to_array<Override>({{"if-range", "range"},
                                                     {"if-match", "if-unmodified-since"},
                                                     {"if-none-match", "if-modified-since"},
                                                     {"range", "x-picket-sha256"}});

class SignedHeaders {
 public:
  SignedHeaders(const Request& request, const SignatureClaim& claim)
      : request_(request), claim_(claim), names_(split_items(claim.signed_headers, ';')) {}

  [[nodiscard]] bool contains(std::string_view name) const {
    if (!claim_.is_v4) return name.starts_with(kAmazonPrefix);
    return std::ranges::count(names_, name) > 0 ||
           (name == kPayloadHashHeader && !claim_.is_presigned) ||
           std::ranges::any_of(request_.query, [&](const Field& parameter) {
             return is_header_parameter(request_, parameter.name) &&
                    to_lower_case(parameter.name) == name;
           });
  }

  [[nodiscard]] bool must_contain(const Field& header) const {
    const auto& [name, value] = header;
    // The chunk framing would count toward the signed length.
    if (name == kPayloadHashHeader)
      return value.starts_with("STREAMING-") && contains("content-length");
    if (name.starts_with(kAmazonPrefix)) return !is_cdn_header(name);
    if (name.starts_with("x-picket-")) return name != "x-picket-metadata-mode";
    // A comparison reveals the ETag, which the holder of a URL for a write may not read.
    if ((name == "if-match" || name == "if-none-match") && value != "*" && claim_.is_presigned &&
        request_.method != "GET" && request_.method != "HEAD") {
      return true;
    }
    const auto* entry = std::ranges::find(kOverrides, header.name, &Override::header);
    return entry != kOverrides.end() && contains(entry->overridden_header);
  }

 private:
  const Request& request_;
  const SignatureClaim& claim_;
  std::vector<std::string_view> names_;
};

}  // namespace

void check_unsigned_headers(const Request& request, const SignatureClaim& claim) {
  const SignedHeaders signed_headers(request, claim);
  for (const Field& header : request.headers) {
    if (!signed_headers.must_contain(header) || signed_headers.contains(header.name)) continue;
    throw_s3_error(kAccessDenied, "the header {:?} is not signed{}", header.name,
                   claim.is_v4 ? "" : "; only signature version 4 can cover it");
  }
}

}  // namespace picket::gateway
