// F9: the protection of a sync after a loss covers long backlogs and gateways of release 0.5.0.
#include "base/checksum.h"
#include "unit/gateway_cluster/replication_fixture.h"

namespace picket::gateway {
namespace {

void lose_object(Sites& sites) {
  sites.put("kept", "body");
  sites.create_replication();
  EXPECT_TRUE(sites.wait_until_delivered());
  sites.lose_writes([&] { sites.put("lost", "body"); });
}

// Such a gateway neither delivers nor syncs unless this holds.
bool is_usable_by_old_gateway(Sites& sites) {
  return sites.get_state().destination_checksum() ==
         compute_checksum(sites.record.SerializeAsString());
}

bool fences_old_gateways_until_the_sync_ends() {
  Sites sites;
  lose_object(sites);
  const bool is_usable_after_loss = is_usable_by_old_gateway(sites);
  sites.start_sync(true);
  EXPECT_FALSE(sites.wait_until_delivered(1min));
  const bool is_usable_in_sync = is_usable_by_old_gateway(sites);
  sites.store.bodies.erase("lost");
  EXPECT_TRUE(sites.wait_until_delivered());
  EXPECT_TRUE(is_usable_by_old_gateway(sites));
  return !is_usable_after_loss && !is_usable_in_sync;
}

// The operator resolves the first page of keys. Their trims move the other keys into that page.
bool protects_copies_beyond_the_first_page() {
  constexpr size_t kRemainingCount = 50;
  Sites sites(1, {{"feed_trim_delay_ms", "100"}});
  lose_object(sites);
  for (size_t index = 1; index < kMaxListLimit + kRemainingCount; ++index) {
    sites.store.bodies[fmt::format("lost{}", index)] = "body";
  }
  sites.start_sync(true);
  EXPECT_FALSE(sites.wait_until_delivered(1min));
  EXPECT_EQ(sites.get_state().phase(), proto::SYNC_DELIVERY);
  const auto page = run_call<Result<PendingPage>>(sites.world, [&](auto done) {
    list_pending_events(sites.cluster.get_admin().get_core(), sites.subscription.id, "", done);
  });
  for (const PendingEvent& pending : page->events) sites.store.bodies.erase(pending.event.key());
  const Bodies remaining = sites.store.bodies;
  EXPECT_GE(remaining.size(), kRemainingCount);
  sites.wait_until_delivered(30s);
  return sites.store.bodies == remaining;
}

class SyncProtection : public ReplicationRule {};

TEST_P(SyncProtection, HoldsOnlyWithItsRule) {
  EXPECT_TRUE(GetParam().run());
  test_hooks.weakened_rule = GetParam().rule;
  EXPECT_FALSE(GetParam().run());
}

INSTANTIATE_TEST_SUITE_P(Rules, SyncProtection,
                         testing::Values(RuleScenario{"old_gateway_replicates_after_loss",
                                                      fences_old_gateways_until_the_sync_ends},
                                         RuleScenario{"page_wait_skips_events",
                                                      protects_copies_beyond_the_first_page}),
                         [](const auto& test) { return test.param.rule; });

}  // namespace
}  // namespace picket::gateway
