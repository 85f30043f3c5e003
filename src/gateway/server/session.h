// Serves the requests of one connection, one after another.
#pragma once

#include <functional>
#include <map>

#include "gateway/operations/router.h"
#include "gateway/server/admission_gate.h"
#include "gateway/server/exchange.h"

namespace picket::gateway {

// The counters of one thread's sessions.
class RequestCounters {
 public:
  // `route` is null if the request was refused before its operation was known.
  void count_request(const Route* route, const Exchange& exchange, Duration duration);
  void count_broken_request() { ++broken_count_; }
  void collect_metrics(MetricSink& sink) const;

 private:
  struct Total {
    uint64_t count = 0;
    Duration duration{};
  };

  std::map<std::pair<const Route*, unsigned>, Total> totals_;
  std::map<const Route*, DurationHistogram> latencies_;
  uint64_t broken_count_ = 0;
  uint64_t received_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
};

class Session {
 public:
  Session(const Services& services, RequestCounters& counters, Reactor& reactor, Descriptor socket,
          std::string remote_address, bool requires_https);

  // `on_end` must not destroy the session before it has returned to the loop.
  void start(std::function<void()> on_end);
  // Ends a wait that has timed out. When the gateway drains, it also ends an idle connection.
  void check_timeout(TimePoint now);

 private:
  Task<> serve_connection();
  // Returns whether the connection stays open.
  Task<bool> serve_request();
  Task<> answer_request(Exchange& exchange, const Route*& route);
  Task<> receive_header(Exchange& exchange);
  void set_demand(bool has_demand);
  // Leaves `slot_` empty for a refusal.
  Task<> acquire_slot();
  void release_slot();

  const Services& services_;
  AdmissionGate& admission_;
  RequestCounters& counters_;
  Connection connection_;
  std::string remote_address_;
  bool requires_https_;
  bool is_idle_ = false;
  bool has_demand_ = false;
  std::optional<AdmissionGate::Slot> slot_;
  std::function<void()> on_end_;
  std::optional<Task<>> task_;
};

}  // namespace picket::gateway
