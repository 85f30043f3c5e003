// Credentials: what a process proves when it connects or accepts a connection.
//
// The cluster secret yields one Ed25519 key pair for each role. A credential holds the private key
// of its own role and the public keys of all roles, so it can verify everyone but can prove only
// its own role. No running process needs the cluster secret itself.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "picket/result.h"

struct evp_pkey_st;

namespace picket {

// The values are part of the wire format. Gateways and operators use kAdmin.
enum class CredentialRole : uint8_t { kMonitor, kNode, kAdmin, kClient };
inline constexpr size_t kCredentialRoleCount = 4;

std::string_view get_role_name(CredentialRole role);

// Returns `byte_count` bytes from OpenSSL's random generator.
std::string generate_random_bytes(size_t byte_count);
// Returns 256 random bits in hexadecimal.
std::string generate_cluster_secret();
// Returns the credential as one line of text, `picket1-ROLE-HEX`. Equal inputs give equal results.
std::string derive_credential(std::string_view cluster_secret, CredentialRole role);

class Credential {
 public:
  static constexpr size_t kSignatureBytes = 64;

  // Parses the result of derive_credential(). An error never quotes `text`.
  static Result<Credential> parse(std::string_view text);

  [[nodiscard]] CredentialRole get_role() const { return role_; }
  [[nodiscard]] std::string sign_message(std::string_view message) const;
  [[nodiscard]] bool verify_signature(CredentialRole signer, std::string_view message,
                                      std::string_view signature) const;

 private:
  CredentialRole role_ = CredentialRole::kClient;
  std::shared_ptr<evp_pkey_st> private_key_;
  std::array<std::shared_ptr<evp_pkey_st>, kCredentialRoleCount> public_keys_;
};

}  // namespace picket
