#include "gateway/auth/access_keys.h"

#include <algorithm>

#include "gateway/configuration/bucket_document.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

constexpr size_t kMaxSigningKeyCount = 16;

}  // namespace

AccessKey::AccessKey(const proto::AccessKey& key)
    : id_(key.id()), secret_(key.secret()), expiry_time_s_(key.expiry_time_s()) {
  for (const proto::Grant& grant : list_grants(key)) {
    grants_.push_back({make_rights(grant.right()), grant.bucket(), grant.prefix()});
  }
}

bool AccessKey::Grant::applies_to(Rights expected_rights, std::string_view bucket_name) const {
  return (rights & expected_rights) != 0 && (bucket == kEveryBucket || bucket == bucket_name) &&
         bucket_name != kConfigurationBucket;
}

bool AccessKey::has_rights(Rights rights, std::string_view bucket, std::string_view key) const {
  return std::ranges::any_of(grants_, [&](const Grant& grant) {
    return grant.applies_to(rights, bucket) && key.starts_with(grant.prefix);
  });
}

bool AccessKey::has_rights_for_some_prefix(Rights rights, std::string_view bucket) const {
  return std::ranges::any_of(grants_,
                             [&](const Grant& grant) { return grant.applies_to(rights, bucket); });
}

bool AccessKey::is_expired(WallSeconds now) const {
  return expiry_time_s_ != 0 &&
         std::cmp_greater_equal(now.time_since_epoch().count(), expiry_time_s_);
}

bool AccessKey::is_equivalent(const AccessKey& other) const {
  return this == &other || (secret_ == other.secret_ && grants_ == other.grants_ &&
                            expiry_time_s_ == other.expiry_time_s_);
}

void AccessKey::check_expiry(WallSeconds now) const {
  if (is_expired(now)) throw_s3_error(kAccessDenied, "access key {} has expired", id_);
}

std::shared_ptr<Hmac> AccessKey::get_signing_key(std::string_view scope) {
  if (const auto found = signing_keys_.find(scope); found != signing_keys_.end()) {
    return found->second;
  }
  auto key = std::make_shared<Hmac>(Algorithm::kSha256, "AWS4" + secret_);
  for (std::string_view rest = scope; !rest.empty();) {
    *key = Hmac(Algorithm::kSha256, key->sign_message(take_until(rest, '/')));
  }
  if (signing_keys_.size() == kMaxSigningKeyCount) signing_keys_.erase(signing_keys_.begin());
  signing_keys_.emplace(scope, key);
  return key;
}

std::string AccessKey::sign_v2(std::string_view message) const {
  return encode_base64(Hmac(Algorithm::kSha1, secret_).sign_message(message));
}

}  // namespace picket::gateway
