#include "bench/payload.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "base/checksum.h"
#include "bench/random.h"

namespace picket::bench {
namespace {

constexpr size_t kWordBytes = 8;
constexpr size_t kTagValueDigits = 16;

uint64_t hash_object(std::string_view key, uint64_t size) {
  return combine_seeds(compute_checksum(key), size);
}

// Writes `word_count` words of the payload, starting at `first_word`.
void generate_words(uint64_t object_hash, history::Value value, uint64_t first_word,
                    size_t word_count, uint64_t* output) {
  Random random(combine_seeds(object_hash, value), first_word);
  for (size_t index = 0; index < word_count; ++index) output[index] = random.draw_bits();
  if (first_word == 0 && word_count > 0) output[0] = value ^ object_hash;
}

bool is_payload_range(uint64_t object_hash, history::Value value, uint64_t offset,
                      std::string_view bytes) {
  std::array<uint64_t, 512> words;
  while (!bytes.empty()) {
    const size_t skipped = offset % kWordBytes;
    const size_t length = std::min(bytes.size(), sizeof(words) - skipped);
    generate_words(object_hash, value, offset / kWordBytes,
                   (skipped + length + kWordBytes - 1) / kWordBytes, words.data());
    if (std::memcmp(reinterpret_cast<const char*>(words.data()) + skipped, bytes.data(), length) !=
        0) {
      return false;
    }
    offset += length;
    bytes.remove_prefix(length);
  }
  return true;
}

Status make_wrong_result(std::string message) {
  return {StatusCode::kCorruption, std::move(message)};
}

}  // namespace

history::Value make_value(uint32_t run_id, uint32_t client, uint32_t sequence) {
  return uint64_t{run_id} << 44 | uint64_t{client} << 32 | sequence;
}

uint32_t get_run_id(history::Value value) { return value >> 44; }

std::string format_value(history::Value value) {
  return fmt::format("{:x}-{}-{}", get_run_id(value), value >> 32 & 0xfff, value & 0xffffffff);
}

Buffer make_payload(std::string_view key, uint64_t size, history::Value value) {
  const size_t word_count = (size + kWordBytes - 1) / kWordBytes;
  auto words = std::make_shared_for_overwrite<uint64_t[]>(word_count);
  generate_words(hash_object(key, size), value, 0, word_count, words.get());
  const std::string_view bytes(reinterpret_cast<const char*>(words.get()), size);
  return {std::move(words), bytes};
}

std::string make_tag(std::string_view key, uint64_t size, history::Value value) {
  return fmt::format("{:016x}{:08x}", value, combine_seeds(hash_object(key, size), value) >> 32);
}

Result<std::optional<history::Value>> verify_read(const Request& request,
                                                  const Response& response) {
  const uint64_t size = response.object_size;
  uint64_t expected_length = request.kind == RequestKind::kGet ? size : 0;
  if (request.kind == RequestKind::kGetRange && request.offset < size) {
    expected_length = std::min(request.size, size - request.offset);
  }
  if (response.body.size() != expected_length) {
    return make_wrong_result(
        fmt::format("the body has {} bytes, expected {}", response.body.size(), expected_length));
  }
  const uint64_t object_hash = hash_object(request.key, size);
  history::Value value = 0;
  if (!response.tag.empty()) {
    const std::string_view digits = std::string_view(response.tag).substr(0, kTagValueDigits);
    std::from_chars(digits.begin(), digits.end(), value, 16);
    if (response.tag != make_tag(request.key, size, value)) {
      return make_wrong_result(fmt::format("no put of {} bytes stored this metadata", size));
    }
  } else if (size < kMinUntaggedBytes) {
    return make_wrong_result(fmt::format("no put stored {} bytes without metadata", size));
  } else if (request.offset == 0 && expected_length >= kMinUntaggedBytes) {
    std::memcpy(&value, response.body.data(), kWordBytes);
    value ^= object_hash;
  } else {
    return std::optional<history::Value>();
  }
  if (!is_payload_range(object_hash, value, request.offset, response.body.view())) {
    return make_wrong_result("the body is not one that was put under this key");
  }
  return std::optional(value);
}

Status verify_listing(const Request& request, const Response& response) {
  const std::vector<std::string>& keys = response.listed_keys;
  if (keys.size() > request.size) {
    return make_wrong_result(fmt::format("{} keys exceed the limit {}", keys.size(), request.size));
  }
  if (std::ranges::adjacent_find(keys, std::greater_equal()) != keys.end()) {
    return make_wrong_result("the keys are not in increasing order");
  }
  for (const std::string& key : keys) {
    if (!key.starts_with(request.key)) {
      return make_wrong_result(fmt::format("key {:?} lacks the prefix", key));
    }
  }
  for (auto key = std::ranges::lower_bound(request.permanent_keys, request.key);
       key != request.permanent_keys.end() && key->starts_with(request.key); ++key) {
    if (!response.is_last_page && (keys.empty() || *key > keys.back())) break;
    if (!std::ranges::binary_search(keys, *key)) {
      return make_wrong_result(fmt::format("key {:?} is missing", *key));
    }
  }
  return {};
}

}  // namespace picket::bench
