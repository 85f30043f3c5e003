#include "bench/payload.h"

#include <gtest/gtest.h>

#include <set>

namespace picket::bench {
namespace {

constexpr history::Value kValue = 0x123456789;

Response make_get_response(std::string body) {
  const size_t size = body.size();
  return {.body = Buffer::from_string(std::move(body)), .object_size = size};
}

TEST(PayloadTest, AWholeBodyNamesItsValue) {
  for (const uint64_t size : {16, 17, 4095, 4096, 4097, 100'000}) {
    const auto value =
        verify_read({.key = "a"}, {.body = make_payload("a", size, kValue), .object_size = size});
    ASSERT_TRUE(value.ok());
    EXPECT_EQ(*value, kValue);
  }
}

TEST(PayloadTest, DetectsAnyChangedByteTruncationAndTheWrongKey) {
  const std::string body(make_payload("a", 4100, kValue).view());
  for (size_t index = 0; index < body.size(); ++index) {
    std::string changed = body;
    changed[index] ^= 1;
    EXPECT_FALSE(verify_read({.key = "a"}, make_get_response(changed)).ok()) << index;
  }
  for (const size_t size : {0, 15, 16, 4096}) {
    EXPECT_FALSE(verify_read({.key = "a"}, make_get_response(body.substr(0, size))).ok()) << size;
  }
  EXPECT_FALSE(verify_read({.key = "b"}, make_get_response(body)).ok());
}

TEST(PayloadTest, NoWordRepeatsWithinOrBetweenVersions) {
  std::set<std::string> words;
  for (history::Value value = 1; value <= 20; ++value) {
    const Buffer body = make_payload("a", 8000, value);
    for (size_t offset = 0; offset < body.size(); offset += 8) {
      words.emplace(body.view().substr(offset, 8));
    }
  }
  EXPECT_EQ(words.size(), 20'000);
}

TEST(PayloadTest, TheTagIdentifiesRangesHeadsAndEmptyObjects) {
  const Buffer body = make_payload("a", 10'000, kValue);
  const std::string tag = make_tag("a", 10'000, kValue);
  const Request range{RequestKind::kGetRange, "a", 20'000, 4099};
  EXPECT_EQ(*verify_read(range, {{}, body.slice(4099), 10'000, tag}), kValue);
  EXPECT_FALSE(verify_read(range, {{}, body.slice(4098, 5901), 10'000, tag}).ok());
  EXPECT_EQ(*verify_read({RequestKind::kHead, "a"}, {{}, {}, 10'000, tag}), kValue);
  EXPECT_FALSE(verify_read({RequestKind::kHead, "a"}, {{}, {}, 9'999, tag}).ok());
  EXPECT_EQ(*verify_read({.key = "a"}, {.tag = make_tag("a", 0, kValue)}), kValue);
}

TEST(PayloadTest, AListingIsOrderedAndHasEveryPermanentKeyInItsRange) {
  const std::vector<std::string> permanent_keys{"a/1", "b/1", "b/3", "c/1"};
  const auto is_valid = [&](std::vector<std::string> keys, bool is_last_page) {
    return verify_listing({.key = "b/", .size = 3, .permanent_keys = permanent_keys},
                          {.listed_keys = std::move(keys), .is_last_page = is_last_page})
        .ok();
  };
  EXPECT_TRUE(is_valid({"b/1", "b/2", "b/3"}, true));
  EXPECT_TRUE(is_valid({"b/1", "b/2"}, false));
  EXPECT_FALSE(is_valid({"b/1", "b/2"}, true));
  EXPECT_FALSE(is_valid({"b/2", "b/3"}, false));
  EXPECT_FALSE(is_valid({"b/3", "b/1"}, false));
  EXPECT_FALSE(is_valid({"b/1", "b/3", "c/1"}, false));
  EXPECT_FALSE(is_valid({"b/0", "b/1", "b/2", "b/3"}, true));
}

}  // namespace
}  // namespace picket::bench
