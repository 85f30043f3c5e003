// The metadata entries in which the S3 gateway describes one stored body.
#pragma once

#include "picket/client.h"

namespace picket {

inline constexpr const char* kChecksumName = ":checksum";
// It lets a repeated CompleteMultipartUpload succeed.
inline constexpr const char* kUploadIdName = ":upload";
// Never stored. With the value kCopyCall or kPostCall, it sets the type of the write's event.
inline constexpr const char* kCallName = ":call";
inline constexpr const char* kCopyCall = "copy";
inline constexpr const char* kPostCall = "post";

// An application that keeps an object's metadata for a new body must not keep these entries.
inline void erase_gateway_metadata(WriteOptions& options) {
  options.metadata.erase(kChecksumName);
  options.metadata.erase(kUploadIdName);
  options.metadata.erase(kCallName);
}

}  // namespace picket
