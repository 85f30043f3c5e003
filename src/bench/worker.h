// Drives one backend: sends a phase's requests when they are due, verifies the responses, and
// measures and records them. Everything runs on the backend's loop, without locks, except that
// another thread generates and verifies large bodies, which would delay the other requests.
#pragma once

#include <atomic>
#include <deque>
#include <limits>
#include <memory>
#include <unordered_map>
#include <vector>

#include "bench/backend.h"
#include "bench/history_recorder.h"
#include "bench/measurements.h"
#include "bench/random.h"
#include "bench/workload.h"

namespace picket::bench {

struct Phase {
  int64_t start_ns = 0;  // The origin of Request::time_ns.
  int64_t warmup_ns = 0;
  // Requests that complete later than this after the warm-up do not count toward the rate.
  int64_t duration_ns = std::numeric_limits<int64_t>::max();
  // For the preload and the read-back, which must not skip an object: a failed request is repeated,
  // and the phase ends if it keeps failing.
  bool repeats_failures = false;
};

struct WorkerOptions {
  uint32_t client = 0;  // Over all hosts.
  uint32_t run_id = 0;
  bool writes_tags = false;
  HistoryRecorder* recorder = nullptr;
  const std::atomic<bool>* is_interrupted = nullptr;  // Once set, no further request is sent.
};

class Worker {
 public:
  Worker(const BenchOptions& bench_options, const WorkerOptions& options,
         std::unique_ptr<Backend> backend);
  ~Worker();

  Status connect();
  // Returns when every request has completed.
  Measurements run_phase(const Phase& phase, ClientLoad load);

  // With --read-back: the key of every acknowledged put, and of every delete that was sent.
  std::deque<std::string> uploaded_keys;
  std::deque<std::string> deleted_keys;

 private:
  class WorkerCall;
  struct OpenLoopStream {
    RequestSource source;
    std::optional<Request> next_request;  // Empty once the source has ended.

    void generate_request() {
      if (!source(next_request.emplace())) next_request.reset();
    }
  };
  struct GroupWrites {
    uint32_t pending_count = 0;
    std::optional<int64_t> waiting_since_ns;
  };

  [[nodiscard]] int64_t get_phase_time_ns() const { return get_time_ns() - phase_.start_ns; }
  [[nodiscard]] bool is_stopping() const { return is_aborted_ || *options_.is_interrupted; }
  void wait_for_start();
  OpenLoopStream* find_earliest_stream();
  void send_due_requests();
  void send_closed_loop_request();
  void end_activity();
  WorkerCall& prepare_call(Request request, bool is_closed_loop);
  void send_call(WorkerCall& call);
  void start_call(WorkerCall& call);
  template <class Work, class Done>
  void process_body(uint64_t size_bytes, Work work, Done done);
  void on_response(WorkerCall& call, Response response);
  void finish_call(WorkerCall& call, int64_t end_ns);
  Status check_response(const WorkerCall& call, int64_t end_ns);
  void measure_call(const WorkerCall& call, bool succeeded, int64_t now_ns);
  void record_outage(uint32_t group, int64_t start_ns, int64_t end_ns);

  BenchOptions bench_options_;
  WorkerOptions options_;
  HistorySampler history_;
  std::vector<std::unique_ptr<WorkerCall>> calls_;
  std::vector<WorkerCall*> free_calls_;
  std::unique_ptr<Backend> backend_;
  uint32_t put_count_ = 0;
  uint64_t put_bytes_ = 0;  // Of the puts in flight.

  Phase phase_;
  RequestSource closed_loop_source_;
  uint32_t concurrency_ = 0;
  double think_time_s_ = 0;
  Random think_time_random_{options_.client};
  std::vector<OpenLoopStream> streams_;
  size_t activity_count_ = 0;  // The schedule, open-loop calls and closed-loop slots still running.
  bool is_aborted_ = false;
  Measurements measurements_;
  std::unordered_map<uint32_t, GroupWrites> group_writes_;
  uint64_t not_found_count_ = 0;
  int64_t max_send_delay_ns_ = 0;
  int64_t start_cpu_ns_ = 0;
};

}  // namespace picket::bench
