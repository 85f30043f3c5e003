// Applies the lifecycle rules of one bucket and prefix for a limited time.
#pragma once

#include <string>

#include "gateway/configuration/bucket_configuration.h"
#include "gateway/gateway_settings.h"
#include "gateway/lifecycle/version_history.h"
#include "gateway/server/access_log.h"

namespace picket::gateway {

struct ExpiryCounters {
  uint64_t object_count = 0;
  uint64_t upload_count = 0;
  uint64_t failure_count = 0;
};

struct ExpiryContext {
  Runtime& runtime;
  ClientCore& client;
  const GatewaySettings& settings;
  AccessLog& access_log;
  BucketConfiguration& configuration;
  ExpiryCounters counters;

  void count_failure(std::string_view message);
};

struct ExpiryScope {
  BucketId bucket_id{};
  std::string bucket;
  std::string prefix;
  ExpiryAges ages;
  // Whether a rule for `prefix` has that action, even a disabled one.
  bool keeps_object_ages = false;
  bool keeps_upload_ages = false;
};

// Deletes what `progress` proves to be expired, and adds what it has seen. `progress` must have
// been stored by `store_time`. A failure ends the step early, and leaves `progress` valid.
Task<> run_expiry_step(ExpiryContext& context, const ExpiryScope& scope,
                       proto::ExpiryProgress& progress, TimePoint store_time);

}  // namespace picket::gateway
