// An S3 access key: its rights, and the signatures that it makes.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "gateway/auth/rights.h"
#include "gateway/protocol/digest.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {

inline constexpr std::string_view kEveryBucket = "*";

class AccessKey {
 public:
  explicit AccessKey(const proto::AccessKey& key);

  [[nodiscard]] const std::string& get_id() const { return id_; }
  // Whether it has one of `rights` for `key`, and so for every key that starts with it.
  [[nodiscard]] bool has_rights(Rights rights, std::string_view bucket, std::string_view key) const;
  [[nodiscard]] bool has_rights_for_some_prefix(Rights rights, std::string_view bucket) const;
  [[nodiscard]] bool is_expired(WallSeconds now) const;
  // Whether `other` has the same secret, rights and expiry.
  [[nodiscard]] bool is_equivalent(const AccessKey& other) const;
  // Throws S3Error.
  void check_expiry(WallSeconds now) const;

  // Returns the SigV4 signing key for "DATE/REGION/s3/aws4_request".
  std::shared_ptr<Hmac> get_signing_key(std::string_view scope);
  // Returns the SigV2 signature, in base64.
  [[nodiscard]] std::string sign_v2(std::string_view message) const;

 private:
  struct Grant {
    [[nodiscard]] bool applies_to(Rights expected_rights, std::string_view bucket_name) const;
    bool operator==(const Grant&) const = default;

    Rights rights = 0;
    std::string bucket;
    std::string prefix;
  };

  std::string id_;
  std::string secret_;
  std::vector<Grant> grants_;
  uint64_t expiry_time_s_;
  std::map<std::string, std::shared_ptr<Hmac>, std::less<>> signing_keys_;
};

}  // namespace picket::gateway
