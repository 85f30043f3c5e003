#include "net/credential.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>

#include "base/check.h"
#include "base/types.h"
#include "net/openssl.h"

namespace picket {
namespace {

constexpr size_t kKeyBytes = 32;
constexpr std::array<std::string_view, kCredentialRoleCount> kRoleNames = {"monitor", "node",
                                                                           "admin", "client"};

using DigestContext = OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;

std::string get_prefix(size_t role_index) {
  return fmt::format("picket1-{}-", kRoleNames.at(role_index));
}

std::string derive_private_key(std::string_view cluster_secret, size_t role_index) {
  const std::string label = get_prefix(role_index) + "key";
  std::string key(kKeyBytes, '\0');
  const auto* result =
      HMAC(EVP_sha256(), cluster_secret.data(), static_cast<int>(cluster_secret.size()),
           get_unsigned_data(label), label.size(), get_writable_data(key), nullptr);
  PICKET_CHECK(result != nullptr);
  return key;
}

// `create_key` is EVP_PKEY_new_raw_private_key or EVP_PKEY_new_raw_public_key. Both accept any
// kKeyBytes bytes.
std::shared_ptr<EVP_PKEY> load_key(decltype(EVP_PKEY_new_raw_public_key)* create_key,
                                   std::string_view bytes) {
  EVP_PKEY* key = create_key(EVP_PKEY_ED25519, nullptr, get_unsigned_data(bytes), bytes.size());
  PICKET_CHECK(key != nullptr);
  return {key, EVP_PKEY_free};
}

std::string get_public_key(const EVP_PKEY& key) {
  std::string bytes(kKeyBytes, '\0');
  size_t size = bytes.size();
  PICKET_CHECK(EVP_PKEY_get_raw_public_key(&key, get_writable_data(bytes), &size) == 1);
  return bytes;
}

}  // namespace

std::string_view get_role_name(CredentialRole role) { return kRoleNames.at(to_number(role)); }

std::string generate_random_bytes(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  PICKET_CHECK(RAND_bytes(get_writable_data(bytes), static_cast<int>(byte_count)) == 1);
  return bytes;
}

std::string generate_cluster_secret() {
  return boost::algorithm::hex_lower(generate_random_bytes(kKeyBytes));
}

std::string derive_credential(std::string_view cluster_secret, CredentialRole role) {
  std::string keys = derive_private_key(cluster_secret, to_number(role));
  for (size_t index = 0; index < kCredentialRoleCount; ++index) {
    keys += get_public_key(
        *load_key(EVP_PKEY_new_raw_private_key, derive_private_key(cluster_secret, index)));
  }
  return get_prefix(to_number(role)) + boost::algorithm::hex_lower(keys);
}

Result<Credential> Credential::parse(std::string_view text) {
  constexpr size_t kDigitCount = 2 * kKeyBytes * (1 + kCredentialRoleCount);
  size_t role_index = 0;
  while (role_index < kCredentialRoleCount && !text.starts_with(get_prefix(role_index))) {
    ++role_index;
  }
  if (role_index == kCredentialRoleCount) {
    return Status(StatusCode::kInvalidArgument,
                  "the credential must start with picket1-monitor-, picket1-node-, "
                  "picket1-admin- or picket1-client-");
  }
  const std::string digits(text.substr(get_prefix(role_index).size()));
  if (digits.size() != kDigitCount ||
      digits.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("the credential must end with {} hexadecimal digits", kDigitCount));
  }
  const std::string keys = boost::algorithm::unhex(digits);
  Credential credential;
  credential.role_ = static_cast<CredentialRole>(role_index);
  credential.private_key_ = load_key(EVP_PKEY_new_raw_private_key, keys.substr(0, kKeyBytes));
  for (size_t index = 0; index < kCredentialRoleCount; ++index) {
    credential.public_keys_.at(index) =
        load_key(EVP_PKEY_new_raw_public_key, keys.substr((1 + index) * kKeyBytes, kKeyBytes));
  }
  if (get_public_key(*credential.private_key_) !=
      get_public_key(*credential.public_keys_.at(role_index))) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("the credential is damaged: its key is not that of the role {}",
                              kRoleNames.at(role_index)));
  }
  return credential;
}

std::string Credential::sign_message(std::string_view message) const {
  const DigestContext context(EVP_MD_CTX_new());
  std::string signature(kSignatureBytes, '\0');
  size_t size = signature.size();
  const bool is_signed =
      EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, private_key_.get()) == 1 &&
      EVP_DigestSign(context.get(), get_writable_data(signature), &size, get_unsigned_data(message),
                     message.size()) == 1;
  PICKET_CHECK(is_signed);
  return signature;
}

bool Credential::verify_signature(CredentialRole signer, std::string_view message,
                                  std::string_view signature) const {
  const DigestContext context(EVP_MD_CTX_new());
  EVP_PKEY* key = public_keys_.at(to_number(signer)).get();
  const bool is_valid =
      EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key) == 1 &&
      EVP_DigestVerify(context.get(), get_unsigned_data(signature), signature.size(),
                       get_unsigned_data(message), message.size()) == 1;
  ERR_clear_error();
  return is_valid;
}

}  // namespace picket
