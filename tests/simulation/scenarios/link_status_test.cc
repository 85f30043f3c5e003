// What the status says about nodes that are up, and do not reach each other.
#include "simulation/scenarios/operator_scenario.h"

namespace picket::sim {
namespace {

using testing::HasSubstr;

class LinkStatus : public OperatorScenario {
 protected:
  void cut_link(const NodeServer& first, const NodeServer& second) {
    get_network().partition({&first.get_host()}, {&second.get_host()});
  }
};

TEST_F(LinkStatus, CutLinkOfAnIdleGroupIsAProblemUntilItWorksAgain) {
  start_cluster();
  run_for(15s);
  cut_link(get_node(1), get_node(2));
  run_for(10s);
  EXPECT_EQ(get_status().health(), "warning");
  EXPECT_THAT(get_problems(), HasSubstr("nodes 1 and 2 do not reach each other"));
  get_network().heal();
  run_for(1s);
  EXPECT_THAT(get_problems(), testing::Not(HasSubstr("reach each other")));
}

// Its last report shows three complete members, and it logs no write that could stall.
TEST_F(LinkStatus, GroupWhoseMembersDoNotReachEachOtherIsBlocked) {
  start_cluster();
  run_for(15s);
  cut_link(*p, *b);
  cut_link(*p, *c);
  cut_link(*b, *c);
  for (int second = 0; second < 40; ++second) {
    run_for(1s);
    ASSERT_TRUE(second < 8 || get_status().health() == "error") << second << get_problems();
  }
  EXPECT_THAT(get_problems(), HasSubstr("3 pairs of nodes do not reach each other"));
}

}  // namespace
}  // namespace picket::sim
