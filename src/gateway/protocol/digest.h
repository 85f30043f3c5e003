// The hashes, checksums and HMACs that S3 uses. Every result is in raw bytes, CRCs big-endian.
#pragma once

#include <openssl/evp.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "net/openssl.h"

namespace picket::gateway {

enum class Algorithm : uint8_t { kCrc32, kCrc32c, kCrc64Nvme, kSha1, kSha256, kMd5 };

inline bool is_crc(Algorithm algorithm) { return algorithm <= Algorithm::kCrc64Nvme; }

class Digest {
 public:
  explicit Digest(Algorithm algorithm);

  void add_bytes(std::string_view bytes);
  // Starts again afterwards.
  std::string finish_digest();

 private:
  Algorithm algorithm_;
  uint64_t crc_ = 0;
  OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context_;
  bool is_started_ = false;
};

std::string compute_digest(Algorithm algorithm, std::string_view bytes);
size_t get_digest_size(Algorithm algorithm);

// Returns the CRC of two concatenated byte strings from their own CRCs.
std::string combine_crcs(Algorithm algorithm, std::string_view first_crc,
                         std::string_view second_crc, uint64_t second_size);

// Not thread-safe. Keeping one saves the key schedule.
class Hmac {
 public:
  // `algorithm` is kSha1 or kSha256.
  Hmac(Algorithm algorithm, std::string_view key);

  std::string sign_message(std::string_view message);

 private:
  OpenSslPointer<EVP_MAC_CTX, EVP_MAC_CTX_free> context_;
};

// The time does not depend on the content.
bool is_same_signature(std::string_view left, std::string_view right);

}  // namespace picket::gateway
