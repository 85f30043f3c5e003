// Reads of photos that need more than their primary's link use the links of the other replicas.
#include "unit/client_cluster/link_fixture.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// One node's link carries 10 photos a second, and each other one 21.
class NarrowNodeTest : public LinkTest {
 protected:
  // The narrow node is the primary for `narrow_percent` of the reads.
  LoadResult run_reads(double reads_per_s, uint64_t narrow_percent) {
    store_photos();
    sim::NodeServer& narrow_node = cluster.get_primary(cluster.find_group("0"));
    std::map<bool, std::vector<std::string>> keys;
    for (size_t index = 0; index < kPhotoCount; ++index) {
      const std::string key = std::to_string(index);
      keys[&cluster.get_primary(cluster.find_group(key)) == &narrow_node].push_back(key);
    }
    for (sim::NodeServer& node : cluster.get_nodes()) limit_link(node.get_host(), 200);
    limit_link(narrow_node.get_host(), 100);
    limit_link(client->get_host(), 1000);
    return run_load(reads_per_s, 20s, [&](size_t /*index*/, const StatusCallback& done) {
      const auto& candidates = keys[world.get_random().draw_bits() % 100 < narrow_percent];
      const std::string& key = candidates[world.get_random().draw_bits() % candidates.size()];
      client->get_core().get(sim::kBucket, key, {}, [this, done](const Result<Object>& object) {
        EXPECT_TRUE(!object.ok() || object->body.view() == photo.view());
        done(object.status());
      });
    });
  }
};

TEST_F(NarrowNodeTest, OtherReplicasServeItsExcessReads) {
  const LoadResult result = run_reads(45, 70);
  EXPECT_EQ(result.get_failure_count(), 0);
  EXPECT_LT(result.get_percentile(99), 1500ms);
}

TEST_F(NarrowNodeTest, IgnoredBacklogIsDetected) {
  test_hooks.weakened_rule = "client_ignores_node_backlog";
  EXPECT_GT(run_reads(45, 70).get_failure_count(), 0);
}

TEST_F(NarrowNodeTest, AdmittedReadsOfAnOverloadDoNotQueueOnItsLink) {
  LoadResult result = run_reads(120, 17);
  EXPECT_EQ(result.counts[StatusCode::kOverloaded], result.get_failure_count());
  EXPECT_LT(result.get_percentile(99), 3s);
}

}  // namespace
}  // namespace picket
