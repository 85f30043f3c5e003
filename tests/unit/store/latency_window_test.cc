#include "store/latency_window.h"

#include <gtest/gtest.h>

#include "support/world.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

class LatencyWindowTest : public testing::Test {
 protected:
  void stall_process(Duration duration) {
    process.pause();
    world.run_for(duration);
    process.resume();
  }
  LatencyWindow::Operation begin_operation() { return window.begin_operation(process.get_time()); }
  void end_operation(LatencyWindow::Operation operation) {
    window.end_operation(operation, process.get_time());
  }
  double get_max_ms() { return window.summarize(process.get_time()).max_us / 1000.0; }

  sim::World world{1};
  sim::Process& process = world.add_host("node:1").start_process(make_endpoint(NodeId{0}));
  LatencyWindow window{process};
};

TEST_F(LatencyWindowTest, CountsAllOfASlowOperation) {
  const auto operation = begin_operation();
  world.run_for(200ms);
  EXPECT_NEAR(get_max_ms(), 200, 1);
  world.run_for(100ms);
  end_operation(operation);
  EXPECT_NEAR(get_max_ms(), 300, 1);
  world.run_for(1100ms);
  EXPECT_EQ(window.summarize(process.get_time()).count, 0);
}

TEST_F(LatencyWindowTest, OmitsAStallThatEndsWithTheOperation) {
  const auto operation = begin_operation();
  stall_process(300ms);
  EXPECT_LE(get_max_ms(), 6);
  end_operation(operation);
  EXPECT_LE(get_max_ms(), 6);
}

TEST_F(LatencyWindowTest, KeepsTheTimeBetweenStalls) {
  const auto operation = begin_operation();
  for (int period = 0; period < 3; ++period) {
    world.run_for(60ms);
    stall_process(40ms);
  }
  end_operation(operation);
  EXPECT_NEAR(get_max_ms(), 184, 5);
}

TEST_F(LatencyWindowTest, SubtractsNoStallFromBeforeAnOperation) {
  const auto first_operation = begin_operation();
  stall_process(500ms);
  const auto second_operation = begin_operation();
  end_operation(first_operation);
  world.run_for(150ms);
  end_operation(second_operation);
  EXPECT_NEAR(get_max_ms(), 150, 1);

  world.run_for(2s);
  const auto third_operation = begin_operation();
  world.run_for(120ms);
  end_operation(third_operation);
  EXPECT_NEAR(get_max_ms(), 120, 1);
}

}  // namespace
}  // namespace picket
