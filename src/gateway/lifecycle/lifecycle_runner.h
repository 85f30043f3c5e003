// Applies all buckets' lifecycle rules in the background. Every gateway has one.
//
// Each prefix with rules has an ExpiryProgress record, which a step replaces on the condition that
// it is unchanged. The step adds to the record's clock a lower bound for the time since the step of
// that version, from the monotonic clocks of this gateway and of some nodes. Those spans cannot
// overlap, so the clock never runs fast, whatever the number of gateways and their wall clocks. The
// gateway that wrote a record goes on with it, and the others take over only once it has stood
// still.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "gateway/lifecycle/expiry_step.h"

namespace picket::gateway {

class LifecycleRunner {
 public:
  // The runtime must run no callback after the runner is destroyed.
  LifecycleRunner(Runtime& runtime, ClientCore& client, const GatewaySettings& settings,
                  AccessLog& access_log, BucketConfiguration& configuration);

  [[nodiscard]] const ExpiryCounters& get_counters() const { return context_.counters; }
  void collect_metrics(MetricSink& sink) const;

 private:
  struct Observation {
    Version version;
    TimePoint time;  // Not before the progress got its `elapsed_ms`.
    bool is_own = false;
    // The successor of `version` whose put failed, as it does while the disks are full.
    std::optional<proto::ExpiryProgress> unsaved_progress;
  };

  Task<> run_rounds();
  Task<> run_round();
  // Returns the scopes by the keys of their records.
  Task<std::map<std::string, ExpiryScope>> list_scopes();
  Task<> advance_scope(const std::string& record_key, const ExpiryScope& scope);
  Task<> add_clock_samples(proto::ExpiryProgress& progress);
  // Returns a lower bound for the time since add_clock_samples(progress), by the nodes' clocks.
  Task<Duration> measure_progress_age(const proto::ExpiryProgress& progress);

  ExpiryContext context_;
  std::map<std::string, Observation> observations_;
  Task<> task_;
};

}  // namespace picket::gateway
