#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "base/test_hooks.h"
#include "unit/client/fake/fake_cluster.h"
#include "unit/client/simulated_calls.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using Names = std::vector<std::string>;

// Follows every page, and returns the keys and common prefixes in order.
Names list_all(BucketCalls& calls, ListOptions options) {
  Names names;
  while (true) {
    const Result<ListPage> page = calls.list(options);
    Names page_names = page->common_prefixes;
    for (const ObjectInfo& object : page->objects) page_names.push_back(object.key);
    EXPECT_LE(page_names.size(), options.limit);
    EXPECT_TRUE(std::ranges::is_sorted(page->objects, {}, &ObjectInfo::key));
    std::ranges::sort(page_names);
    names.insert(names.end(), page_names.begin(), page_names.end());
    if (!page->next_start_after) return names;
    options.start_after = *page->next_start_after;
  }
}

Names compute_expected_names(const std::set<std::string>& keys, const ListOptions& options) {
  std::set<std::string> names;
  for (const std::string& key : keys) {
    if (!key.starts_with(options.prefix)) continue;
    const size_t index = options.delimiter.empty()
                             ? std::string::npos
                             : key.find(options.delimiter, options.prefix.size());
    const std::string name =
        index == std::string::npos ? key : key.substr(0, index + options.delimiter.size());
    if (name > options.start_after) names.insert(name);
  }
  return {names.begin(), names.end()};
}

TEST(ListingTest, PacesItsRequestsToManyPrimaries) {
  FakeCluster cluster({.node_count = 600, .group_count = 1200});
  BucketCalls calls{cluster.world, *cluster.client, FakeCluster::kBucket};
  cluster.store_object("a", "a");
  ASSERT_EQ(list_all(calls, {}), Names{"a"});
  std::vector<Duration> times;
  cluster.handler = [&](const FakeRequest& request) -> std::optional<FakeResponse> {
    times.push_back(cluster.world.get_time());
    return cluster.serve(request);
  };
  EXPECT_EQ(list_all(calls, {}), Names{"a"});
  ASSERT_EQ(times.size(), 600);
  for (size_t index = 16; index < times.size(); ++index) {
    EXPECT_GE(times[index] - times[index - 16], 5ms) << index;
  }
  EXPECT_LE(times.back() - times.front(), 410ms);
}

TEST(ListingTest, RandomListingsMatchAModelWhileRepliesAreLostOrLate) {
  FakeCluster cluster({.node_count = 7, .group_count = 20});
  BucketCalls calls{cluster.world, *cluster.client, FakeCluster::kBucket};
  const auto draw = [&](uint64_t bound) { return cluster.world.get_random().draw_bits() % bound; };
  const auto draw_text = [&](uint64_t max_length) {
    const Names symbols = {"a", "b", "/", "\u00e9"};
    std::string text;
    for (uint64_t length = draw(max_length + 1); length > 0; --length) text += symbols[draw(4)];
    return text;
  };
  std::set<std::string> keys;
  while (keys.size() < 400) keys.insert(draw_text(6) + "a");
  for (const std::string& key : keys) cluster.store_object(key, key);
  cluster.handler = [&](const FakeRequest& request) -> std::optional<FakeResponse> {
    FakeResponse response = cluster.serve(request);
    if (draw(100) == 0) return std::nullopt;
    if (draw(100) == 0) response.delay = 400ms;
    return draw(30) == 0 ? make_refusal(proto::REPLY_UNAVAILABLE) : response;
  };
  for (int round = 0; round < 300; ++round) {
    const ListOptions options{draw_text(2), draw_text(3), draw_text(2),
                              static_cast<uint32_t>(draw(2) == 0 ? 1000 : 1 + draw(30))};
    ASSERT_EQ(list_all(calls, options), compute_expected_names(keys, options)) << round;
  }
}

TEST(ListingTest, PageOn600NodesTakesLittleMoreThanOneRequestForEach) {
  FakeCluster cluster({.node_count = 600, .group_count = 40'000});
  BucketCalls calls{cluster.world, *cluster.client, FakeCluster::kBucket};
  for (int index = 0; index < 20'000; ++index)
    cluster.store_object(fmt::format("{:05}", index), "");
  const Result<ListPage> page = calls.list({.start_after = "00999"});
  ASSERT_EQ(page->objects.size(), 1000);
  EXPECT_EQ(page->next_start_after, "01999");
  EXPECT_LT(cluster.requests.size(), 610);
  EXPECT_LE(cluster.requests.front().message.list().limit(), 10);
}

TEST(ListingTest, PageOn9000NodesAsksAllWithinAQuarterOfTheTimeout) {
  FakeCluster cluster({.node_count = 9000, .group_count = 9000});
  BucketCalls calls{cluster.world, *cluster.client, FakeCluster::kBucket};
  cluster.store_object("a", "a");
  ASSERT_EQ(list_all(calls, {}), Names{"a"});
  EXPECT_LE(cluster.requests.back().arrival_time - cluster.requests.front().arrival_time,
            ClientSettings().request_timeout / 4 + 10ms);
}

// S20i. The groups split while the n-th request of each scan is in flight.
class ScanAcrossSplits : public testing::TestWithParam<int> {
 protected:
  static constexpr size_t kObjectCount = 400;

  ScanAcrossSplits() {
    // One large common prefix makes a listing with a delimiter take several rounds.
    for (size_t index = 0; index < kObjectCount; ++index) {
      const std::string key = fmt::format("{:03}/{}", index < 300 ? index / 3 : 100, index);
      keys.insert(key);
      cluster.store_object(key, "");
    }
    cluster.handler = [this](const FakeRequest& request) {
      if (++request_count == GetParam()) {
        cluster.split_groups(cluster.map.groups.size() + 2);
        cluster.world.schedule(30ms, [this] { cluster.publish_map(); });
      }
      FakeResponse response = cluster.serve(request);
      // Short pages make every source continue from a cursor.
      auto& objects = *response.reply.mutable_objects();
      if (objects.size() > 20) {
        objects.DeleteSubrange(20, objects.size() - 20);
        response.reply.set_truncated(true);
      }
      return response;
    };
  }
  ~ScanAcrossSplits() override { test_hooks.weakened_rule.clear(); }

  FakeCluster cluster{{.node_count = 5, .group_count = 5}};
  BucketCalls calls{cluster.world, *cluster.client, FakeCluster::kBucket};
  std::set<std::string> keys;
  int request_count = 0;
};

INSTANTIATE_TEST_SUITE_P(AtRequest, ScanAcrossSplits, testing::Values(1, 3, 5, 6, 9, 14));

TEST_P(ScanAcrossSplits, ListsEachKeyOnce) {
  for (const ListOptions& options : {ListOptions{}, ListOptions{.delimiter = "/", .limit = 70}}) {
    request_count = 0;
    EXPECT_EQ(list_all(calls, options), compute_expected_names(keys, options));
  }
  EXPECT_GT(cluster.map.split_count, 0);
}

TEST_P(ScanAcrossSplits, CountsEachObjectOnce) {
  while (cluster.map.split_count == 0) EXPECT_EQ(calls.get_usage()->object_count, kObjectCount);
}

TEST_P(ScanAcrossSplits, LosesKeysIfItFollowsOnlyOneDescendant) {
  test_hooks.weakened_rule = "scan_only_first_descendant";
  EXPECT_LT(list_all(calls, {}).size(), kObjectCount);
}

TEST(ListingTest, FailsIfRebuiltMonitorsHaveFewerGroups) {
  FakeCluster cluster({.group_count = 3});
  BucketCalls calls{cluster.world, *cluster.client, FakeCluster::kBucket};
  ClusterMap unsplit_map = cluster.map;
  cluster.split_groups(3);
  cluster.publish_map();
  cluster.world.run_for(10ms);
  cluster.handler = [](const FakeRequest&) { return std::nullopt; };
  cluster.world.schedule(50ms, [&] {
    unsplit_map.epoch = Epoch{100};
    cluster.map = unsplit_map;
    cluster.publish_map();
  });
  const Status status = calls.list().status();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_THAT(status.message(), testing::HasSubstr("rebuilt"));
}

TEST(ListingTest, FullLastPageHasNoContinuation) {
  FakeCluster cluster;
  BucketCalls calls{cluster.world, *cluster.client, FakeCluster::kBucket};
  EXPECT_TRUE(calls.list()->objects.empty());
  for (const char* key : {"a", "b"}) cluster.store_object(key, "");
  EXPECT_EQ(calls.list({.limit = 2})->next_start_after, std::nullopt);
}

TEST(ListingTest, SilentPrimaryIsAnErrorUntilItsGroupHasMoved) {
  FakeCluster cluster({.group_count = 6});
  BucketCalls calls{cluster.world, *cluster.client, FakeCluster::kBucket};
  for (int index = 0; index < 50; ++index) cluster.store_object(std::to_string(index), "");
  cluster.handler = [&](const FakeRequest& request) -> std::optional<FakeResponse> {
    if (request.node == 0 && request.message.has_list() && request.message.list().groups(0) == 0)
      return std::nullopt;
    return cluster.serve(request);
  };
  const Status status = calls.list().status();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_THAT(status.message(), testing::HasSubstr("node 0"));
  cluster.world.schedule(50ms, [&] {
    cluster.change_primary(1);
    cluster.publish_map();
  });
  const Duration start_time = cluster.world.get_time();
  EXPECT_EQ(calls.list()->objects.size(), 50);
  EXPECT_LT(cluster.world.get_time() - start_time, 60ms);
}

TEST(ListingTest, UnorderedReplyIsNotTrusted) {
  FakeCluster cluster;
  BucketCalls calls{cluster.world, *cluster.client, FakeCluster::kBucket};
  for (const char* key : {"a", "b"}) cluster.store_object(key, "");
  cluster.handler = [&](const FakeRequest& request) {
    FakeResponse response = cluster.serve(request);
    response.reply.mutable_objects()->SwapElements(0, 1);
    return response;
  };
  EXPECT_EQ(calls.list().status().code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace picket
