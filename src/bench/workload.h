// A workload: the objects to preload, and the requests of each client.
#pragma once

#include <memory>
#include <vector>

#include "bench/options.h"
#include "bench/request.h"

namespace picket::bench {

// What one client does in one phase.
struct ClientLoad {
  std::vector<RequestSource> open_loop_sources;
  RequestSource closed_loop_source;  // May be empty.
  uint32_t concurrency = 0;
  double think_time_s = 0;
};

// The sources of different clients run on different threads, and must not outlive the workload.
class Workload {
 public:
  virtual ~Workload() = default;

  [[nodiscard]] virtual uint64_t get_preload_count() const = 0;
  [[nodiscard]] virtual Request make_preload_request(uint64_t index) const = 0;
  // `client` counts over all hosts.
  virtual ClientLoad make_load(uint32_t client) = 0;
  // Whether some read may need the put's tag to identify its value.
  [[nodiscard]] virtual bool needs_tags() const = 0;
  // Whether a client on another host may delete `key`.
  [[nodiscard]] virtual bool may_be_deleted_remotely(std::string_view key) const = 0;
};

// The `mix`, `cinderlane` and `cinderlane-media` workloads.
std::unique_ptr<Workload> create_synthetic_workload(const BenchOptions& options, uint32_t run_id);
Result<std::unique_ptr<Workload>> load_trace_workload(const BenchOptions& options);

}  // namespace picket::bench
