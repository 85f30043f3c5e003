// A page of a version listing shows each key at one instant.
#include "simulation/scenarios/scenario.h"
#include "unit/client/version_calls.h"

namespace picket::sim {
namespace {

constexpr size_t kVersionCount = 60;

// The parameter is store_page_bytes.
using VersionListing = ScenarioWith<const char*>;
INSTANTIATE_TEST_SUITE_P(PageSizes, VersionListing, testing::Values("1048576", "2000"));

// The key always has kVersionCount versions or one more, which exceeds the share of one node.
TEST_P(VersionListing, TakesTheVersionsOfAKeyFromOnePageOfItsNode) {
  start_cluster({.node_racks = {0, 1, 2, 3, 4, 5},
                 .group_count = 12,
                 .settings = {{"store_page_bytes", GetParam()}}});
  World& world = cluster->get_world();
  VersionCalls calls{{world, client->get_core(), "videos"}};
  ASSERT_TRUE(
      run_call<Status>(world, [&](auto done) { calls.core.create_bucket("videos", done); }).ok());
  ASSERT_TRUE(calls.set_versioning(Versioning::kEnabled).ok());
  std::deque<std::string> version_ids;
  while (version_ids.size() < kVersionCount) version_ids.push_back(calls.put_version("key", "1"));

  hold_messages({.condition = [](const MessageView& message) {
    return !message.envelope.client_reply().objects().empty();
  }});
  const auto listing = start_call<Result<VersionPage>>(
      world, [&](auto done) { calls.core.list_versions("videos", {.limit = 100}, done); });
  while (!listing->outcome) {
    run_for(5ms);
    version_ids.push_back(calls.put_version("key", "1"));
    ASSERT_TRUE(calls.remove_version("key", version_ids.front()).ok());
    version_ids.pop_front();
    get_network().release_held_messages();
  }
  clear_message_rules();
  const VersionPage& page = **listing->outcome;
  EXPECT_EQ(page.truncated, GetParam() == std::string("2000"));
  EXPECT_TRUE(page.truncated || page.versions.size() == kVersionCount) << page.versions.size();
  EXPECT_EQ(calls.describe_versions({.limit = 100}).size(), kVersionCount);
}

}  // namespace
}  // namespace picket::sim
