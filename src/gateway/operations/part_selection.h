// Checks the part list of CompleteMultipartUpload, and derives the object's ETag and checksum.
#pragma once

#include <vector>

#include "gateway/protocol/checksums.h"
#include "gateway/protocol/xml.h"
#include "picket/client.h"

namespace picket::gateway {

inline constexpr uint64_t kMinPartBytes = uint64_t{5} << 20;

// How the checksum of a multipart object is made from those of its parts.
struct ChecksumPlan {
  const ChecksumKind* kind = nullptr;
  bool is_composite = false;  // A checksum of the checksums, and not of the whole content.

  // `type` is a value of x-amz-checksum-type, or empty. Throws S3Error.
  static ChecksumPlan create(const ChecksumKind* kind, std::string_view type);
  [[nodiscard]] std::string_view get_type() const {
    return is_composite ? "COMPOSITE" : "FULL_OBJECT";
  }
};

struct PartSelection {
  std::vector<PartRef> parts;
  uint64_t size = 0;
  PayloadDigests digests;
};

// Returns the `request` of the next two functions. Throws S3Error.
XmlElement parse_part_list(std::string_view document);

// Returns the ETag of the object that `request` describes, without quotes. Throws S3Error.
std::string compute_multipart_etag(const XmlElement& request);

// `uploaded_parts` is ordered by number. Throws S3Error.
PartSelection select_parts(const XmlElement& request, const std::vector<PartInfo>& uploaded_parts,
                           const ChecksumPlan& plan);

}  // namespace picket::gateway
