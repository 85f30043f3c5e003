#include "gateway/replication/key_probe.h"

#include "base/test_hooks.h"
#include "config/status_error.h"
#include "gateway/operations/replica_requests.h"

namespace picket::gateway {
namespace {

constexpr std::string_view kLeadingSlash = "/";
constexpr auto kPatterns =
    std::to_array<std::string_view>({kLeadingSlash, "//", "/./", "/../", "\\"});

bool has_pattern(const std::string& key, std::string_view pattern) {
  if (pattern == kLeadingSlash) return key.starts_with(pattern);
  return (pattern == "//" ? key : "/" + key + "/").find(pattern) != std::string::npos;
}

}  // namespace

bool is_invalid_key_error(const HttpResponse& response) {
  const std::string code = find_response_text(response, "Code").value_or("");
  return code == "KeyTooLongError" || code.ends_with("InvalidObjectName") ||
         code.ends_with("InvalidResourceName");
}

Task<bool> KeyProbe::is_key_preserved(const std::string& key) {
  if (remote_.is_picket() || PICKET_WEAKENED("replica_key_renamed")) co_return true;
  for (const std::string_view pattern : kPatterns) {
    if (!has_pattern(key, pattern)) continue;
    if (!results_.contains(pattern)) {
      const bool is_preserved = co_await probe_pattern(pattern);
      results_[pattern] = is_preserved;
    }
    if (!results_[pattern]) co_return false;
  }
  co_return true;
}

Task<bool> KeyProbe::probe_pattern(std::string_view pattern) {
  const std::string prefix = fmt::format("{}-{:016x}", kReplicationCheckKey, runtime_.get_random());
  const std::string key =
      pattern == kLeadingSlash ? "/" + prefix : fmt::format("{}/a{}b", prefix, pattern);
  HttpRequest put = remote_.make_request("PUT", key);
  const HttpResponse response = co_await remote_.send_request(put);
  if (is_invalid_key_error(response)) co_return false;
  remote_.require_success(put, response);
  const bool is_preserved = co_await find_under_own_name(prefix, key);
  HttpRequest removal = remote_.make_request("DELETE", key);
  co_await remote_.send_request(removal);
  co_return is_preserved;
}

// A sync may delete the temporary object, so its absence proves nothing.
Task<bool> KeyProbe::find_under_own_name(const std::string& prefix, const std::string& key) {
  const std::string no_token;
  const RemotePage page = co_await remote_.list_keys(no_token, 1, prefix);
  if (!page.keys.empty()) co_return page.keys.front() == key;
  HttpRequest request = remote_.make_request("HEAD", key);
  const HttpResponse response = co_await remote_.send_request(request);
  remote_.require_success(request, response);
  // Only a key with a leading slash is outside the listing.
  co_return key.starts_with(kLeadingSlash);
}

}  // namespace picket::gateway
