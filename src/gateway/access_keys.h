// One thread's copy of the monitors' access keys.
//
// It is refreshed every kRefreshInterval, which bounds how long a revoked key works, and sooner for
// an unknown id, so that a new key works at once. While the monitors are unreachable, the last copy
// stays in use.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/client_core.h"
#include "gateway/digest.h"
#include "gateway/task.h"

namespace picket::gateway {

// The bucket that holds the other buckets' CORS rules. No access key reaches it.
inline constexpr std::string_view kConfigurationBucket = "picket.gateway";
inline constexpr std::string_view kEveryBucket = "*";

enum class Access : uint8_t { kRead, kWrite, kReadOrWrite };

class AccessKey {
 public:
  struct Permission {
    std::string bucket;
    bool read = false;
    bool write = false;
  };

  AccessKey(std::string id, std::string secret, std::vector<Permission> permissions)
      : id_(std::move(id)), secret_(std::move(secret)), permissions_(std::move(permissions)) {}

  [[nodiscard]] const std::string& get_id() const { return id_; }
  [[nodiscard]] bool allows_access(std::string_view bucket, Access access) const;
  // Throws S3Error.
  void require_access(std::string_view bucket, Access access) const;

  // Returns the SigV4 signing key for "DATE/REGION/s3/aws4_request".
  std::shared_ptr<Hmac> get_signing_key(std::string_view scope);
  // Returns the SigV2 signature, in base64.
  [[nodiscard]] std::string sign_v2(std::string_view message) const;

 private:
  std::string id_;
  std::string secret_;
  std::vector<Permission> permissions_;
  std::map<std::string, std::shared_ptr<Hmac>, std::less<>> signing_keys_;
};

class AccessKeyCache {
 public:
  static constexpr Duration kRefreshInterval = std::chrono::seconds(2);

  AccessKeyCache(Runtime& runtime, ClientCore& client);

  // Throws S3Error for an unknown id. `id` must stay valid.
  Task<std::shared_ptr<AccessKey>> find_key(std::string_view id);

  [[nodiscard]] bool is_loaded() const { return version_.has_value(); }
  [[nodiscard]] bool are_monitors_reachable() const { return last_status_.ok(); }
  [[nodiscard]] Duration get_age() const { return runtime_.get_time() - refresh_time_; }

 private:
  void schedule_refresh();
  void start_refresh();
  void load_keys();
  void finish_refresh(const Status& status);

  Runtime& runtime_;
  ClientCore& client_;
  std::map<std::string, std::shared_ptr<AccessKey>, std::less<>> keys_;
  std::optional<uint64_t> version_;
  Status last_status_;
  TimePoint start_time_;    // Of the latest attempt.
  TimePoint refresh_time_;  // The start of the latest attempt that succeeded.
  bool is_refreshing_ = false;
  TimerId timer_{};
  // At most one for each connection.
  std::vector<StatusCallback> current_waiters_;
  std::vector<StatusCallback> next_waiters_;
};

}  // namespace picket::gateway
