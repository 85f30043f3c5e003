// The distribution of many access keys to a gateway.
#include "gateway/protocol/s3_error.h"
#include "proto/envelope.pb.h"
#include "unit/gateway_cluster/gateway_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr size_t kKeyBytes = 30'000;

class AccessKeyTest : public GatewayTest {
 protected:
  // The key has about kKeyBytes.
  Status put_key(int index) {
    proto::AdminRequest request;
    request.mutable_put_access_key()->set_id(std::to_string(index));
    request.mutable_put_access_key()->set_secret("secret");
    proto::Grant& grant = *request.mutable_put_access_key()->add_grants();
    grant.set_bucket("*");
    grant.set_prefix(std::string(kKeyBytes, 'a'));
    return cluster.get_admin().run_command(request).status();
  }

  Status revoke_key(const std::string& id) {
    proto::AdminRequest request;
    request.mutable_revoke_access_key()->set_id(id);
    return cluster.get_admin().run_command(request).status();
  }

  bool has_key(int index) {
    const std::string id = std::to_string(index);
    try {
      return finish_task(writer->cache.find_key(id)) != nullptr;
    } catch (const S3Error& error) {
      EXPECT_EQ(error.get_kind().code, "InvalidAccessKeyId");
      return false;
    }
  }

  void put_keys(int count) {
    for (int index = 0; index < count; ++index) ASSERT_TRUE(put_key(index).ok());
    world.run_for(5s);
  }

  void record_reply_sizes() {
    cluster.on_message = [this](const sim::MessageView& message) {
      const proto::AdminResult& result = message.envelope.monitor().command_reply().result();
      if (!result.access_keys().empty()) reply_sizes.push_back(result.ByteSizeLong());
    };
  }

  std::vector<size_t> reply_sizes;
  std::optional<SimulatedGateway> second_gateway;
};

TEST_F(AccessKeyTest, GatewayLoadsOnlyTheKeyThatHasChanged) {
  put_keys(30);
  record_reply_sizes();
  ASSERT_TRUE(put_key(30).ok());
  world.run_for(5s);
  EXPECT_THAT(reply_sizes, testing::ElementsAre(testing::Lt(2 * kKeyBytes)));
  ASSERT_TRUE(revoke_key("7").ok());
  world.run_for(5s);
  for (int index = 0; index <= 30; ++index) EXPECT_EQ(has_key(index), index != 7) << index;
}

TEST_F(AccessKeyTest, GatewayLoadsEveryPageFromALeaderThatLacksTheChanges) {
  put_keys(30);
  writer->client.get_process().pause();
  for (int index = 0; index < 30; index += 3) ASSERT_TRUE(revoke_key(std::to_string(index)).ok());
  cluster.find_leader()->kill();
  world.run_for(5s);
  record_reply_sizes();
  writer->client.get_process().resume();
  world.run_for(15s);
  EXPECT_GT(reply_sizes.size(), 1);
  for (int index = 0; index < 30; ++index) EXPECT_EQ(has_key(index), index % 3 != 0) << index;
}

TEST_F(AccessKeyTest, GatewayThatIsCutOffDuringItsFirstLoadUsesNoKey) {
  put_keys(30);
  record_reply_sizes();
  SimulatedGateway& new_gateway = second_gateway.emplace(cluster.add_client());
  ASSERT_TRUE(world.run_until([&] { return reply_sizes.size() == 2; }, 10s));
  disconnect_from_monitors(new_gateway);
  ASSERT_TRUE(revoke_key("0").ok());
  world.run_for(ConfigurationCache::kLifetime);
  EXPECT_THROW(finish_task(new_gateway.cache.find_key("0")), S3Error);
}

TEST_F(AccessKeyTest, KeysWorkUpToTheLimitOfTheirTotalSize) {
  constexpr int kMaxKeyCount = (24 << 20) / kKeyBytes;
  put_keys(kMaxKeyCount);
  EXPECT_THAT(put_key(kMaxKeyCount).message(), HasSubstr("the limit is 25165824"));
  SimulatedGateway& new_gateway = second_gateway.emplace(cluster.add_client());
  EXPECT_EQ(finish_task(new_gateway.cache.find_key("99"))->get_id(), "99");
}

TEST_F(AccessKeyTest, CommandThatNoMonitorCouldReceiveFailsAtItsSender) {
  EXPECT_THAT(revoke_key(std::string(2 << 20, 'a')).message(), HasSubstr("and the limit is"));
  EXPECT_THAT(revoke_key("Z\xfcrich").message(), HasSubstr("not valid UTF-8"));
}

}  // namespace
}  // namespace picket::gateway
