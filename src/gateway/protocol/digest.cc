#include "gateway/protocol/digest.h"

#include <isa-l/crc.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>

#include <boost/endian/conversion.hpp>
#include <utility>

#include "base/check.h"

namespace picket::gateway {
namespace {

struct AlgorithmFacts {
  size_t digest_size;
  uint64_t reflected_polynomial;
  const char* openssl_name;
};

// Indexed by Algorithm.
constexpr std::array<AlgorithmFacts, 6> kFacts{{{4, 0xedb88320, nullptr},
                                                {4, 0x82f63b78, nullptr},
                                                {8, 0x9a6c9329ac4bc9b5, nullptr},
                                                {20, 0, "SHA1"},
                                                {32, 0, "SHA256"},
                                                {16, 0, "MD5"}}};

constexpr const AlgorithmFacts& get_facts(Algorithm algorithm) {
  return kFacts[static_cast<size_t>(algorithm)];
}

// A fetch takes a global lock, so each thread fetches once.
const EVP_MD* get_hash(Algorithm algorithm) {
  thread_local std::array<OpenSslPointer<EVP_MD, EVP_MD_free>, kFacts.size()> hashes;
  auto& hash = hashes[static_cast<size_t>(algorithm)];
  if (!hash) hash.reset(EVP_MD_fetch(nullptr, get_facts(algorithm).openssl_name, nullptr));
  return hash.get();
}

constexpr uint64_t multiply_by_x(uint64_t value, uint64_t polynomial) {
  return (value >> 1) ^ ((value & 1) != 0 ? polynomial : 0);
}

// ISA-L 2.30 lacks CRC-64/NVME. Table k holds the CRC of a byte that k zero bytes follow.
constexpr auto kCrc64Tables = [] {
  std::array<std::array<uint64_t, 256>, 16> tables{};
  for (size_t byte = 0; byte < 256; ++byte) {
    uint64_t crc = byte;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit) {
        crc = multiply_by_x(crc, get_facts(Algorithm::kCrc64Nvme).reflected_polynomial);
      }
      table[byte] = crc;
    }
  }
  return tables;
}();

uint64_t update_crc64(uint64_t crc, std::string_view bytes) {
  crc = ~crc;
  for (; bytes.size() >= 16; bytes.remove_prefix(16)) {
    const uint64_t low = boost::endian::load_little_u64(get_unsigned_data(bytes)) ^ crc;
    const uint64_t high = boost::endian::load_little_u64(get_unsigned_data(bytes) + 8);
    crc = 0;
#pragma GCC unroll 8
    for (size_t index = 0; index < 8; ++index) {
      crc ^= kCrc64Tables[15 - index][low >> (8 * index) & 255] ^
             kCrc64Tables[7 - index][high >> (8 * index) & 255];
    }
  }
  for (const char byte : bytes) crc = kCrc64Tables[0][(crc ^ byte) & 255] ^ (crc >> 8);
  return ~crc;
}

std::string encode_crc(Algorithm algorithm, uint64_t crc) {
  std::string bytes(sizeof(crc), '\0');
  boost::endian::store_big_u64(get_writable_data(bytes), crc);
  return bytes.substr(sizeof(crc) - get_digest_size(algorithm));
}

uint64_t decode_crc(std::string_view bytes) {
  uint64_t crc = 0;
  for (const char byte : bytes) crc = crc << 8 | static_cast<uint8_t>(byte);
  return crc;
}

}  // namespace

Digest::Digest(Algorithm algorithm) : algorithm_(algorithm) {
  if (!is_crc(algorithm)) context_.reset(EVP_MD_CTX_new());
}

void Digest::add_bytes(std::string_view bytes) {
  auto* data = const_cast<unsigned char*>(get_unsigned_data(bytes));
  if (algorithm_ == Algorithm::kCrc32) {
    crc_ = crc32_gzip_refl(static_cast<uint32_t>(crc_), data, bytes.size());
  } else if (algorithm_ == Algorithm::kCrc32c) {
    crc_ = ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~static_cast<uint32_t>(crc_));
  } else if (algorithm_ == Algorithm::kCrc64Nvme) {
    crc_ = update_crc64(crc_, bytes);
  } else {
    if (!std::exchange(is_started_, true)) {
      const int result = EVP_DigestInit_ex2(context_.get(), get_hash(algorithm_), nullptr);
      PICKET_CHECK(result == 1);
    }
    EVP_DigestUpdate(context_.get(), data, bytes.size());
  }
}

std::string Digest::finish_digest() {
  if (is_crc(algorithm_)) return encode_crc(algorithm_, std::exchange(crc_, 0));
  if (!is_started_) add_bytes("");
  is_started_ = false;
  std::string digest(get_digest_size(algorithm_), '\0');
  EVP_DigestFinal_ex(context_.get(), get_writable_data(digest), nullptr);
  return digest;
}

std::string compute_digest(Algorithm algorithm, std::string_view bytes) {
  Digest digest(algorithm);
  digest.add_bytes(bytes);
  return digest.finish_digest();
}

size_t get_digest_size(Algorithm algorithm) { return get_facts(algorithm).digest_size; }

// Appending n bytes multiplies the first CRC by x^(8n), modulo the polynomial.
std::string combine_crcs(Algorithm algorithm, std::string_view first_crc,
                         std::string_view second_crc, uint64_t second_size) {
  const uint64_t one = uint64_t{1} << (8 * get_digest_size(algorithm) - 1);
  const auto multiply = [&](uint64_t left, uint64_t right) {
    uint64_t product = 0;
    for (uint64_t term = one; term != 0; term >>= 1) {
      if ((left & term) != 0) product ^= right;
      right = multiply_by_x(right, get_facts(algorithm).reflected_polynomial);
    }
    return product;
  };
  uint64_t crc = decode_crc(first_crc);
  for (uint64_t power = one >> 8; second_size != 0; second_size >>= 1) {
    if ((second_size & 1) != 0) crc = multiply(power, crc);
    power = multiply(power, power);
  }
  return encode_crc(algorithm, crc ^ decode_crc(second_crc));
}

Hmac::Hmac(Algorithm algorithm, std::string_view key) {
  const OpenSslPointer<EVP_MAC, EVP_MAC_free> hmac(EVP_MAC_fetch(nullptr, "HMAC", nullptr));
  context_.reset(EVP_MAC_CTX_new(hmac.get()));
  std::string name = get_facts(algorithm).openssl_name;
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, name.data(), 0),
      OSSL_PARAM_construct_end()};
  const int result =
      EVP_MAC_init(context_.get(), get_unsigned_data(key), key.size(), parameters.data());
  PICKET_CHECK(result == 1);
}

std::string Hmac::sign_message(std::string_view message) {
  std::string signature(EVP_MAX_MD_SIZE, '\0');
  size_t size = 0;
  const bool is_signed =
      EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1 &&
      EVP_MAC_update(context_.get(), get_unsigned_data(message), message.size()) == 1 &&
      EVP_MAC_final(context_.get(), get_writable_data(signature), &size, signature.size()) == 1;
  PICKET_CHECK(is_signed);
  signature.resize(size);
  return signature;
}

bool is_same_signature(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace picket::gateway
