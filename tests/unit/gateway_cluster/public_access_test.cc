// The monitors' enforcement of public-access blocks.
#include "gateway/protocol/s3_error.h"
#include "unit/gateway_cluster/gateway_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

class PublicAccessTest : public GatewayTest {
 protected:
  void SetUp() override {
    GatewayTest::SetUp();
    reader.emplace(cluster.add_client());
  }

  void write_block(const PublicAccessBlock& block) {
    write_document(proto::DOCUMENT_PUBLIC_ACCESS_BLOCK, format_public_access_block(block));
  }

  // Returns "allowed", "blocked", "absent", or the code of the reader's error.
  std::string read_policy_state() {
    try {
      const DocumentPointer policy =
          finish_task(reader->configuration.get_document(bucket_id, proto::DOCUMENT_POLICY));
      // A gateway of release 0.4.0 knows only the suspension.
      EXPECT_EQ(policy->is_suspended, policy->is_blocked);
      if (policy->text.empty()) return "absent";
      return policy->is_blocked ? "blocked" : "allowed";
    } catch (const S3Error& error) {
      return std::string(error.get_kind().code);
    }
  }

  std::string block_cached_policy() {
    write_document(proto::DOCUMENT_POLICY, make_policy(""));
    EXPECT_EQ(read_policy_state(), "allowed");
    write_block({.restricts_public_buckets = true});
    return read_policy_state();
  }

  std::optional<SimulatedGateway> reader;
};

TEST_F(PublicAccessTest, RestrictionDisablesEveryPublicPolicyUntilItIsLifted) {
  EXPECT_EQ(block_cached_policy(), "blocked");
  write_document(proto::DOCUMENT_POLICY, make_policy("other"));
  EXPECT_EQ(read_policy_state(), "blocked");
  for (sim::MonitorServer& monitor : cluster.get_monitors()) monitor.kill();
  for (sim::MonitorServer& monitor : cluster.get_monitors()) monitor.start();
  world.run_for(20s);
  write_document(proto::DOCUMENT_POLICY, make_policy("third"));
  EXPECT_EQ(read_policy_state(), "blocked");
  write_block({.blocks_public_acls = true, .blocks_public_policy = true});
  EXPECT_EQ(read_policy_state(), "allowed");
}

TEST_F(PublicAccessTest, DetectsABlockThatKeepsThePolicysEpoch) {
  test_hooks.weakened_rule = "block_keeps_policy_epoch";
  EXPECT_EQ(block_cached_policy(), "allowed");
}

TEST_F(PublicAccessTest, GatewayThatIsCutOffFromTheMonitorsUsesNoBlockedPolicy) {
  write_document(proto::DOCUMENT_POLICY, make_policy(""));
  EXPECT_EQ(read_policy_state(), "allowed");
  disconnect_from_monitors(*reader);
  write_block({.restricts_public_buckets = true});
  EXPECT_EQ(read_policy_state(), "ServiceUnavailable");
}

// Such a policy comes from a gateway of release 0.4.0, or was checked before the block was put.
TEST_F(PublicAccessTest, MonitorsRefuseAPublicPolicy) {
  write_block({.blocks_public_policy = true});
  EXPECT_THROW(write_document(proto::DOCUMENT_POLICY, make_policy("")), S3Error);
  write_document(proto::DOCUMENT_TAGS, "tags");
  EXPECT_EQ(read_policy_state(), "absent");
  write_document(proto::DOCUMENT_POLICY, "");
}

}  // namespace
}  // namespace picket::gateway
