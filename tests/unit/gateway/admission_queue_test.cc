// AdmissionQueue in front of a model of one thread, which works on at most 8 requests at once.
#include "gateway/server/admission_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <list>
#include <random>

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 1ms;
constexpr Duration kRequestCost = 1ms;
constexpr double kCapacityPerS = 1000;

class AdmissionQueueTest : public testing::Test {
 protected:
  struct Request {
    TimePoint arrival_time;
    TimePoint node_reply_time;
    AdmissionQueue::Slot slot;
    Duration remaining_cost = kRequestCost;
  };

  void send_request(Duration node_latency) {
    ++load.demand;
    const auto on_decision = [this, node_latency, arrival_time = load.time](const auto& slot) {
      if (slot) return requests.push_back({arrival_time, load.time + node_latency, *slot});
      --load.demand;
      ++refused_count;
    };
    const std::optional<AdmissionQueue::Slot> slot = queue.try_admit();
    slot ? on_decision(slot) : queue.add_waiter(on_decision);
  }

  void run_cpu() {
    std::vector<Request*> running;
    for (Request& request : requests) {
      if (running.size() < 8 && request.node_reply_time <= load.time) running.push_back(&request);
    }
    if (running.empty()) load.idle_time += kStep;
    for (Request* request : running) request->remaining_cost -= kStep / std::ssize(running);
    std::erase_if(requests, [&](const Request& request) {
      if (request.remaining_cost > Duration()) return false;
      queue.release_slot(request.slot);
      --load.demand;
      latencies.push_back(load.time - request.arrival_time);
      return true;
    });
  }

  // Starts the counts again, and calls `generate` in every step.
  void run_for(Duration duration, const std::function<void()>& generate) {
    latencies.clear();
    refused_count = 0;
    for (const TimePoint end_time = load.time + duration; load.time < end_time;) {
      load.time += kStep;
      if (queue.advance_time(load.time)) queue.start_period(load);
      generate();
      while (queue.admit_next()) {
      }
      while (queue.can_refuse()) queue.refuse_next();
      run_cpu();
    }
    std::ranges::sort(latencies);
  }

  void run_open_loop(Duration duration, double load_factor, Duration node_latency = 2ms) {
    std::poisson_distribution<int> arrival_count(load_factor * kCapacityPerS * kStep / 1s);
    run_for(duration, [&] {
      for (int count = arrival_count(random); count > 0; --count) send_request(node_latency);
    });
  }

  void run_closed_loop(Duration duration, size_t concurrency) {
    run_for(duration, [&] {
      while (load.demand < concurrency) send_request(2ms);
    });
  }

  [[nodiscard]] Duration get_p99() const { return latencies.at(latencies.size() * 99 / 100); }

  AdmissionQueue queue;
  AdmissionQueue::Load load;
  std::list<Request> requests;
  std::vector<Duration> latencies;
  size_t refused_count = 0;
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the runs must repeat.
};

TEST_F(AdmissionQueueTest, OverloadKeepsTheGoodputAndTheLatency) {
  for (const double load_factor : {1.1, 2.0, 8.0}) {
    for (const Duration node_latency : {2ms, 80ms}) {
      SCOPED_TRACE(testing::Message() << load_factor << " times, " << node_latency / 1ms << " ms");
      run_open_loop(3s, load_factor, node_latency);
      run_open_loop(10s, load_factor, node_latency);
      EXPECT_GE(latencies.size(), 0.9 * 10 * kCapacityPerS);
      EXPECT_LE(get_p99(), 300ms);
      run_open_loop(1s, 0.5);
      run_open_loop(3s, 0.5);
      EXPECT_EQ(refused_count, 0);
      EXPECT_LE(get_p99(), 20ms);
    }
  }
}

TEST_F(AdmissionQueueTest, ClosedLoopIsNeverRefusedOrStarved) {
  for (const size_t concurrency : {4000, 100, 400, 4000}) {
    run_closed_loop(15s, concurrency);
    EXPECT_EQ(refused_count, 0) << concurrency;
    EXPECT_GE(latencies.size(), 0.95 * 15 * kCapacityPerS) << concurrency;
    EXPECT_LE(latencies.back(), 4500ms) << concurrency;
  }
}

TEST_F(AdmissionQueueTest, ClosedLoopMayTakeHalfASecondToStart) {
  size_t concurrency = 0;
  run_for(5s, [&] {
    concurrency = std::min<size_t>(concurrency + 2, 1000);
    while (load.demand < concurrency) send_request(2ms);
  });
  EXPECT_EQ(refused_count, 0);
  EXPECT_LE(latencies.back(), 2500ms);
}

TEST_F(AdmissionQueueTest, RefusalsEndWhenOnlyAClosedLoopIsLeft) {
  run_open_loop(3s, 2);
  run_closed_loop(2s, 1000);
  run_closed_loop(5s, 1000);
  EXPECT_EQ(refused_count, 0);
}

TEST_F(AdmissionQueueTest, PauseOfAllNodesBelowCapacityCausesNoRefusal) {
  run_open_loop(3s, 0.7);
  const TimePoint resume_time = load.time + 1s;
  std::poisson_distribution<int> arrival_count(0.7);
  run_for(6s, [&] {
    for (int count = arrival_count(random); count > 0; --count) {
      send_request(std::max<Duration>(2ms, resume_time - load.time));
    }
  });
  EXPECT_EQ(refused_count, 0);
}

TEST_F(AdmissionQueueTest, RequestsThatWaitForNodesDelayNoOthers) {
  run_for(5s, [&] {
    send_request(1h);
    if (load.time.time_since_epoch() % 2ms == 0ms) send_request(2ms);
  });
  EXPECT_EQ(refused_count, 0);
  EXPECT_LE(get_p99(), 10ms);
}

}  // namespace
}  // namespace picket::gateway
