#include "gateway/replication/key_probe.h"

#include "base/test_hooks.h"
#include "config/status_error.h"
#include "gateway/operations/replica_requests.h"

namespace picket::gateway {
namespace {

struct KeyPattern {
  KeyLimits limit;
  std::string_view text;     // It is searched in the key between two '/'.
  std::string_view example;  // Follows the probe's prefix.
};

constexpr int kMaxAttemptCount = 4;
constexpr Duration kRetryDelay = std::chrono::milliseconds(500);

constexpr KeyLimits kLeadingSlashLimit = 2;
constexpr KeyLimits kEmptySegmentLimit = 4;
constexpr KeyLimits kUploadsNameLimit = 128;
constexpr KeyLimits kVersionsNameLimit = 256;
constexpr auto kPatterns =
    std::to_array<KeyPattern>({{kEmptySegmentLimit, "//", "/a//b"},
                               {8, "/./", "/a/./b"},
                               {16, "/../", "/a/../b"},
                               {32, "\\", "/a\\b"},
                               // MinIO's name for the key "a/".
                               {64, "__XLDIR__/", "/a__XLDIR__"},
                               // SeaweedFS's own directories.
                               {kUploadsNameLimit, "/.uploads/", "/.uploads/a"},
                               {kVersionsNameLimit, ".versions/", "/a.versions/b"}});

// Leaves no version behind, if the key may destroy versions.
Task<> delete_probe(RemoteBucket& remote, const std::string& key, const std::string& version_id) {
  if (!version_id.empty()) {
    HttpRequest request = remote.make_request("DELETE", key);
    request.head.query.add_field("versionId", version_id);
    const HttpResponse response = co_await remote.send_request(request);
    if (response.is_success()) co_return;
  }
  HttpRequest request = remote.make_request("DELETE", key);
  const HttpResponse response = co_await remote.send_request(request);
  remote.require_success(request, response);
}

// SeaweedFS answers some of the first concurrent writes to a new bucket with 500.
Task<HttpResponse> put_probe(Runtime& runtime, RemoteBucket& remote, const std::string& key) {
  for (int attempt = 1;; ++attempt) {
    HttpRequest request = remote.make_request("PUT", key);
    request.body = {Buffer::from_string("probe")};
    const HttpResponse response = co_await remote.send_request(request);
    if (response.status < 500 || attempt == kMaxAttemptCount) co_return response;
    co_await sleep_for(runtime, kRetryDelay);
  }
}

// Writes `keys`, and returns whether the listing of `prefix` shows exactly those that have it.
Task<bool> holds_keys(Runtime& runtime, RemoteBucket& remote, const std::string& prefix,
                      const std::vector<std::string>& keys) {
  std::vector<std::string> version_ids;
  for (const std::string& key : keys) {
    const HttpResponse response = co_await put_probe(runtime, remote, key);
    if (is_invalid_key_error(response) || (!response.is_success() && !version_ids.empty())) break;
    remote.require_success(remote.make_request("PUT", key), response);
    version_ids.emplace_back(response.headers.get_value("x-amz-version-id"));
  }
  const std::string no_token;
  const RemotePage page = co_await remote.list_keys(no_token, keys.size() + 1, prefix);
  for (size_t index = version_ids.size(); index-- > 0;) {
    co_await delete_probe(remote, keys[index], version_ids[index]);
  }
  co_return version_ids.size() == keys.size() &&
      (keys.front().starts_with(prefix) ? page.keys == keys : page.keys.empty());
}

Task<> probe_limit(Runtime& runtime, RemoteBucket& remote, std::string prefix,
                   std::vector<std::string> keys, KeyLimits limit, KeyLimits& limits) {
  const bool is_held = co_await holds_keys(runtime, remote, prefix, keys);
  if (!is_held) limits |= limit;
}

// Returns the response to the completion.
Task<HttpResponse> upload_probe(RemoteBucket& remote, const std::string& key,
                                const std::string& upload_id) {
  HttpRequest part = remote.make_part_request(key, upload_id, 1);
  part.body = {Buffer::from_string("probe")};
  const HttpResponse response = co_await remote.send_request(part);
  if (!response.is_success()) co_return response;
  const std::vector<std::string> etags{std::string(response.headers.get_value("etag"))};
  HttpRequest completion = remote.make_completion_request(key, upload_id, etags);
  co_return co_await remote.send_request(completion);
}

// A body is sent as a multipart upload. SeaweedFS stores that of "a/" as "a/a".
Task<> probe_directory_body(RemoteBucket& remote, std::string prefix, KeyLimits& limits) {
  const std::string key = prefix + "/a/";
  const FieldList no_headers;
  std::string upload_id;
  try {
    upload_id = co_await remote.create_upload(key, no_headers);
  } catch (const ResponseError&) {
    co_return;
  }
  const HttpResponse response = co_await upload_probe(remote, key, upload_id);
  if (!response.is_success()) co_await remote.abort_upload(key, upload_id);
  const std::string no_token;
  const RemotePage page = co_await remote.list_keys(no_token, 2, prefix);
  if (response.is_success() && page.keys == std::vector{key}) limits |= kDirectoryBodySupport;
  const std::string version_id(response.headers.get_value("x-amz-version-id"));
  for (const std::string& stored_key : page.keys) {
    co_await delete_probe(remote, stored_key, version_id);
  }
}

}  // namespace

Task<KeyLimits> probe_key_limits(Runtime& runtime, RemoteBucket& remote) {
  if (remote.is_picket() || PICKET_WEAKENED("replica_key_renamed")) co_return 0;
  const std::string name = fmt::format("{}-{:016x}", kReplicationCheckKey, runtime.get_random());
  std::map<KeyLimits, std::vector<std::string>> probes{
      {kNestedKeyLimit, {fmt::format("{}-1-/a", name), fmt::format("{}-1-/a/b", name)}},
      {kLeadingSlashLimit, {fmt::format("/{}-2-", name)}}};
  for (const KeyPattern& pattern : kPatterns) {
    probes[pattern.limit] = {fmt::format("{}-{}-{}", name, pattern.limit, pattern.example)};
  }
  KeyLimits limits = kHiddenNameProbe;
  std::vector<Task<>> tasks;
  for (const auto& [limit, keys] : probes) {
    tasks.push_back(
        probe_limit(runtime, remote, fmt::format("{}-{}-", name, limit), keys, limit, limits));
  }
  tasks.push_back(probe_directory_body(remote, name + "-0-", limits));
  co_await wait_for_all(tasks);
  co_return limits;
}

bool is_key_renamed(const std::string& key, KeyLimits limits) {
  const std::string path = "/" + key + "/";
  return ((limits & kLeadingSlashLimit) != 0 && key.starts_with('/')) ||
         std::ranges::any_of(kPatterns, [&](const KeyPattern& pattern) {
           return (limits & pattern.limit) != 0 &&
                  (pattern.limit == kEmptySegmentLimit ? key : path).find(pattern.text) !=
                      std::string::npos;
         });
}

bool is_key_unprobed(const std::string& key, KeyLimits limits) {
  return (limits & kHiddenNameProbe) == 0 &&
         is_key_renamed(key, kUploadsNameLimit | kVersionsNameLimit);
}

}  // namespace picket::gateway
