#include "gateway/replication/source_object.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/objects/object_reader.h"
#include "config/status_error.h"
#include "gateway/configuration/bucket_document.h"
#include "gateway/operations/replica_requests.h"

namespace picket::gateway {
namespace {

constexpr uint64_t kMinS3PartBytes = uint64_t{5} << 20;

[[noreturn]] void throw_change_error() {
  throw_error(StatusCode::kConditionFailed, "the object was replaced or deleted during its copy");
}

Task<SourceRange> read_to_end(Runtime& runtime, ObjectReader& reader) {
  SourceRange range;
  range.md5 = co_await digest_reader(runtime, reader, Algorithm::kMd5, &range.pieces);
  co_return range;
}

}  // namespace

std::vector<ByteRange> divide_bytes(uint64_t size, uint64_t range_bytes) {
  std::vector<ByteRange> ranges;
  for (uint64_t offset = 0; offset < size || ranges.empty(); offset += range_bytes) {
    ranges.push_back({offset, std::min(range_bytes, size - offset)});
  }
  return ranges;
}

Task<std::optional<SourceObject>> SourceObject::find(Runtime& runtime, ClientCore& client,
                                                     const std::string& bucket,
                                                     const std::string& key) {
  Completion<Result<ObjectInfo>> lookup;
  client.stat(bucket, key, lookup.get_callback());
  Result<ObjectInfo> info = co_await lookup;
  if (info.status().code() == StatusCode::kNotFound ||
      (!info.ok() && PICKET_WEAKENED("replica_deleted_after_any_error"))) {
    co_return std::nullopt;
  }
  co_return SourceObject(runtime, client, bucket, take_value(std::move(info)));
}

Task<std::shared_ptr<ObjectReader>> SourceObject::open_current_version(const ReadOptions& options) {
  Completion<Result<std::shared_ptr<ObjectReader>>> opening;
  client_->open_reader(bucket_, info_.key, options, opening.get_callback());
  Result<std::shared_ptr<ObjectReader>> reader = co_await opening;
  const StatusCode code = reader.status().code();
  if (code == StatusCode::kNotFound || code == StatusCode::kInvalidRange) throw_change_error();
  co_return take_value(std::move(reader));
}

Task<std::shared_ptr<ObjectReader>> SourceObject::open_range(ByteRange range) {
  ReadOptions options;
  if (range.length != info_.size) options.range = range;
  std::shared_ptr<ObjectReader> reader = co_await open_current_version(options);
  if (reader->get_info().version != info_.version && !PICKET_WEAKENED("replica_mixes_versions")) {
    throw_change_error();
  }
  co_return reader;
}

Task<std::string> SourceObject::digest_range(ByteRange range, Algorithm algorithm) {
  const std::shared_ptr<ObjectReader> reader = co_await open_range(range);
  co_return co_await digest_reader(*runtime_, *reader, algorithm);
}

Task<SourceRange> SourceObject::read_range(ByteRange range) {
  const std::shared_ptr<ObjectReader> reader = co_await open_range(range);
  co_return co_await read_to_end(*runtime_, *reader);
}

Task<SourceRange> SourceObject::read_whole_object() {
  const ReadOptions options;
  const std::shared_ptr<ObjectReader> reader = co_await open_current_version(options);
  const ObjectInfo& info = reader->get_info();
  if (info.version != info_.version && (info.size > kPartBytes || info.part_count > 0)) {
    throw_change_error();
  }
  info_ = info;
  co_return co_await read_to_end(*runtime_, *reader);
}

Task<PartLayout> SourceObject::plan_parts() {
  if (info_.part_count > 0) {
    const std::optional<BucketId> bucket_id = find_bucket_id(*client_, bucket_);
    if (!bucket_id) throw_change_error();
    Completion<Result<std::vector<uint64_t>>> read;
    read_part_sizes(client_->get_dispatcher(), *bucket_id, info_, read.get_callback());
    Result<std::vector<uint64_t>> sizes = co_await read;
    if (sizes.status().code() == StatusCode::kConditionFailed) throw_change_error();
    PartLayout layout{.is_original = true};
    uint64_t offset = 0;
    for (const uint64_t size : take_value(std::move(sizes))) {
      layout.ranges.push_back({offset, size});
      offset += size;
      const bool is_last = layout.ranges.size() == info_.part_count;
      layout.is_original &= size <= kMaxRequestBytes && size >= (is_last ? 1 : kMinS3PartBytes);
    }
    if (layout.is_original) co_return layout;
  }
  const uint64_t min_part_bytes = (info_.size + kMaxPartCount - 1) / kMaxPartCount;
  PartLayout layout{divide_bytes(info_.size, std::max(min_part_bytes, kPartBytes))};
  co_return layout;
}

}  // namespace picket::gateway
