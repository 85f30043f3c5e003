// A monitor that starts on the state of a release before 0.4.0.
#include "base/test_hooks.h"
#include "unit/monitor/monitor_harness.h"

namespace picket::test {
namespace {

using testing::HasSubstr;

class OldReleaseTest : public Harness, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    monitor_addresses.resize(1);
    test_hooks.weakened_rule = "import_in_new_cluster";
    start_cluster({0, 1, 2}, 4);
    test_hooks.weakened_rule.clear();
    store_state_of_feature_version(GetParam());
  }

  void restart_every_server() {
    for (ScriptedNode& node : nodes) {
      node.host.kill_process();
      node.start();
    }
    start_monitor(0);
  }
};

TEST_P(OldReleaseTest, StartsAfterAFullStop) {
  restart_every_server();
  ASSERT_TRUE(wait_until_clean());
  EXPECT_TRUE(wait_until([&] { return map.feature_version == kFeatureVersion; }, 5s));
  proto::AdminRequest request;
  request.mutable_list_access_keys()->set_includes_documents(true);
  // Only the releases before 0.3.0 wrote documents as objects.
  EXPECT_EQ(run_command(request)->suspends_document_objects(), GetParam() == 3);
}

TEST_P(OldReleaseTest, RefusesTheBootOfAnOldNode) {
  nodes[0].boot_request.set_feature_version(GetParam());
  restart_every_server();
  ASSERT_TRUE(wait_until([&] { return !nodes[0].process->boot_replies.empty(); }, 10s));
  EXPECT_THAT(nodes[0].process->boot_replies[0].error(), HasSubstr("upgrade it"));
}

TEST_P(OldReleaseTest, StopsWithoutAChangeWhileAnOldNodeRuns) {
  nodes[0].report_template.set_feature_version(GetParam());
  std::string error;
  monitor_hosts[0]->on_exit = [&](const std::string& exit_error) { error = exit_error; };
  start_monitor(0);
  world.run_for(10s);
  EXPECT_THAT(error, HasSubstr("release 0.4.0 first"));
  EXPECT_EQ(map.feature_version, GetParam());
}

INSTANTIATE_TEST_SUITE_P(FeatureVersion, OldReleaseTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace picket::test
