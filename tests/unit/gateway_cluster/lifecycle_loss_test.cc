// A lifecycle rule aborts no upload whose completion may be in an absent copy.
#include "simulation/cluster/accepted_loss.h"
#include "unit/gateway_cluster/lifecycle_fixture.h"

namespace picket::gateway {
namespace {

using LifecycleLossTest = LifecycleTest;

TEST_F(LifecycleLossTest, UploadFromBeforeALossExpiresOnlyAfterTheDiscard) {
  const UploadRef upload = *calls->create_upload("tmp/video");
  const PartRef part = *calls->put_part(upload, 1, make_body(5 * kChunkBytes, 1));
  const sim::NodeServer& absent = sim::lose_writes(cluster, cluster.find_group("tmp/video"), [&] {
    EXPECT_TRUE(calls->complete(upload, {part}).ok());
  });
  store_rule({.upload_days = 1});
  world.run_for(2 * kDay);
  EXPECT_EQ(calls->list_uploads()->uploads.size(), 1);
  sim::declare_lost(cluster, absent);
  ASSERT_TRUE(sim::discard_copies(cluster).ok());
  world.run_for(kDay);
  EXPECT_EQ(calls->list_uploads()->uploads.size(), 0);
}

}  // namespace
}  // namespace picket::gateway
