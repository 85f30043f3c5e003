#include "cli/unsent_deletes.h"

#include <fmt/format.h>

#include "config/status_error.h"

namespace picket {
namespace {

std::optional<ObjectInfo> find_object(SiteBucket& bucket, const std::string& key) {
  Result<ObjectInfo> info = bucket.client.stat(bucket.name, key);
  if (info.status().code() == StatusCode::kNotFound) return std::nullopt;
  return get_or_throw(std::move(info));
}

Status replace_copy(SiteBucket& source, SiteBucket& destination, const ObjectInfo& copy) {
  using ReaderResult = Result<std::shared_ptr<ObjectReader>>;
  const std::shared_ptr<ObjectReader> reader =
      get_or_throw(wait_for_result<ReaderResult>([&](auto done) {
        source.client.get_async_client().open_reader(source.name, copy.key, {}, done);
      }));
  const auto read_piece = [&] {
    return wait_for_result<Result<Buffer>>([&](auto done) { reader->read(done); });
  };
  const ObjectInfo& info = reader->get_info();
  const WriteOptions options{.etag = info.etag,
                             .metadata = info.metadata,
                             .tags = info.tags,
                             .if_change_version = copy.change_version};
  return destination.client.put_stream(destination.name, copy.key, read_piece, options).status();
}

}  // namespace

bool apply_unsent_delete(SiteBucket& source, SiteBucket& destination, const std::string& key,
                         std::chrono::system_clock::time_point failover_time) {
  const std::optional<ObjectInfo> original = find_object(source, key);
  if (original && !original->is_promoted) return false;
  const std::optional<ObjectInfo> copy = find_object(destination, key);
  if (!copy || copy->modified_time >= failover_time) return false;
  if (copy->change_time >= failover_time) {
    fmt::print(stderr, "warning: kept {:?}: the second site has tagged or restored it\n", key);
    return false;
  }
  const Status outcome =
      original ? replace_copy(source, destination, *copy)
               : destination.client.remove(destination.name, key,
                                           {.if_change_version = copy->change_version});
  if (outcome.code() != StatusCode::kConditionFailed) throw_if_failed(outcome);
  return outcome.ok();
}

}  // namespace picket
