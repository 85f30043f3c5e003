// Blocking calls on the versions of one bucket in a simulated world.
#pragma once

#include <string>
#include <vector>

#include "unit/client/simulated_calls.h"

namespace picket {

struct VersionCalls : BucketCalls {
  Status set_versioning(Versioning versioning) {
    return run_call<Status>(world,
                            [&](auto done) { core.set_versioning(bucket, versioning, done); });
  }
  // The etag is the body, so that a listing shows it.
  auto start_put_version(const std::string& key, const std::string& body, const Tags& tags = {}) {
    return start_call<Result<WriteInfo>>(world, [&](auto done) {
      core.put(bucket, key, Buffer::copy_from(body), {.etag = body.substr(0, 20), .tags = tags},
               done);
    });
  }
  // Requires success, and returns the version id.
  std::string put_version(const std::string& key, const std::string& body, const Tags& tags = {}) {
    const Result<WriteInfo> info = finish_call(world, start_put_version(key, body, tags));
    if (!info.ok()) throw std::runtime_error("a put failed: " + info.status().message());
    return info->version_id;
  }
  Result<WriteInfo> remove_current(const std::string& key) {
    return run_call<Result<WriteInfo>>(
        world, [&](auto done) { core.remove_current(bucket, key, {}, done); });
  }
  auto start_remove_version(const std::string& key, const std::string& version_id,
                            const VersionCondition& condition = {}) {
    return start_call<Result<WriteInfo>>(
        world, [&](auto done) { core.remove_version(bucket, key, version_id, {condition}, done); });
  }
  Result<WriteInfo> remove_version(const std::string& key, const std::string& version_id,
                                   const VersionCondition& condition = {}) {
    return finish_call(world, start_remove_version(key, version_id, condition));
  }
  auto start_set_tags(const std::string& key, const std::string& version_id, const Tags& tags) {
    return start_call<Result<WriteInfo>>(
        world, [&](auto done) { core.set_tags(bucket, key, version_id, tags, {}, done); });
  }
  Result<WriteInfo> set_tags(const std::string& key, const std::string& version_id,
                             const Tags& tags) {
    return finish_call(world, start_set_tags(key, version_id, tags));
  }
  Result<ObjectInfo> stat_version(const std::string& key, const std::string& version_id) {
    return run_call<Result<ObjectInfo>>(
        world, [&](auto done) { core.stat_version(bucket, key, version_id, done); });
  }
  std::string get_version_body(const std::string& key, const std::string& version_id) {
    return get_body(key, {.version_id = version_id});
  }
  Result<VersionPage> list_versions(const VersionListOptions& options = {}) {
    return run_call<Result<VersionPage>>(
        world, [&](auto done) { core.list_versions(bucket, options, done); });
  }

  // Describes all pages: "a=1*" is the latest version of "a" with the etag "1", "a=-" is a marker,
  // "a=1?" is a null version, and a common prefix stands alone.
  std::vector<std::string> describe_versions(VersionListOptions options = {}) {
    std::vector<std::string> descriptions;
    while (true) {
      const Result<VersionPage> page = list_versions(options);
      if (!page.ok()) return {page.status().message()};
      for (const ObjectInfo& info : page->versions) {
        descriptions.push_back(info.key + "=" + (info.is_delete_marker ? "-" : info.etag) +
                               (info.version_id == kNullVersionId ? "?" : "") +
                               (info.is_latest ? "*" : ""));
      }
      descriptions.insert(descriptions.end(), page->common_prefixes.begin(),
                          page->common_prefixes.end());
      if (!page->truncated) return descriptions;
      options.start_after_key = page->next_key;
      options.start_after_version_id = page->next_version_id;
    }
  }
};

}  // namespace picket
