// Reads one version of an object of the source bucket, range by range. The tasks throw S3Error, or
// StatusError with kConditionFailed if that version is no longer the current one.
#pragma once

#include <optional>

#include "client/client_core.h"
#include "gateway/protocol/digest.h"
#include "gateway/server/task.h"

namespace picket::gateway {

// Only the parts of an object above kMaxPartCount times this size are longer.
inline constexpr uint64_t kMaxRequestBytes = uint64_t{64} << 20;

// Of a part, unless the original's parts are kept or would be too many.
inline constexpr uint64_t kPartBytes = uint64_t{16} << 20;

// The bytes of one request.
struct SourceRange {
  std::string md5;
  std::vector<Buffer> pieces;
};

struct PartLayout {
  std::vector<ByteRange> ranges;
  bool is_original = false;  // The source's upload had these parts.
};

// Divides `size` bytes into ranges of `range_bytes`. An empty object has one range.
std::vector<ByteRange> divide_bytes(uint64_t size, uint64_t range_bytes);

class SourceObject {
 public:
  // Returns nothing only if the cluster has answered that the key is absent.
  static Task<std::optional<SourceObject>> find(Runtime& runtime, ClientCore& client,
                                                const std::string& bucket, const std::string& key);

  [[nodiscard]] const ObjectInfo& get_info() const { return info_; }

  Task<std::string> digest_range(ByteRange range, Algorithm algorithm);
  Task<SourceRange> read_range(ByteRange range);
  // Changes to the current version if that is small, so that a key that is replaced all the time
  // still gets copied.
  Task<SourceRange> read_whole_object();
  // Returns the original's parts if S3 allows them, and none exceeds kMaxRequestBytes.
  Task<PartLayout> plan_parts();

 private:
  SourceObject(Runtime& runtime, ClientCore& client, std::string bucket, ObjectInfo info)
      : runtime_(&runtime), client_(&client), bucket_(std::move(bucket)), info_(std::move(info)) {}

  Task<std::shared_ptr<ObjectReader>> open_current_version(const ReadOptions& options);
  Task<std::shared_ptr<ObjectReader>> open_range(ByteRange range);

  Runtime* runtime_;
  ClientCore* client_;
  std::string bucket_;
  ObjectInfo info_;
};

}  // namespace picket::gateway
