#include "gateway/lifecycle/lifecycle_runner.h"

#include "gateway/configuration/configuration_bucket.h"
#include "gateway/protocol/digest.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

// One interval of work and one of rest may lie between two writes of a record.
constexpr int kTakeoverIntervalCount = 3;
constexpr size_t kClockSampleCount = 3;
constexpr std::string_view kRecordPrefix = "expiry/";

}  // namespace

LifecycleRunner::LifecycleRunner(Runtime& runtime, ClientCore& client,
                                 const GatewaySettings& settings, AccessLog& access_log,
                                 BucketConfiguration& configuration)
    : context_{runtime, client, settings, access_log, configuration}, task_(run_rounds()) {
  client.bind_deletes_to_configuration();
}

void LifecycleRunner::collect_metrics(MetricSink& sink) const {
  const ExpiryCounters& counters = context_.counters;
  sink.add_counter("gateway_expired_objects_total", "Objects that lifecycle rules deleted.",
                   static_cast<double>(counters.object_count), {});
  sink.add_counter("gateway_expired_uploads_total", "Uploads that lifecycle rules aborted.",
                   static_cast<double>(counters.upload_count), {});
  sink.add_counter("gateway_lifecycle_failures_total", "Lifecycle steps that will be repeated.",
                   static_cast<double>(counters.failure_count), {});
}

Task<> LifecycleRunner::run_rounds() {
  while (true) {
    co_await sleep_for(context_.runtime, context_.settings.lifecycle_interval);
    try {
      co_await run_round();
    } catch (const std::exception& error) {
      context_.count_failure(error.what());
    }
  }
}

Task<> LifecycleRunner::run_round() {
  // In this order, the record of a rule that is added meanwhile does not look unused.
  const std::vector<std::string> record_keys =
      co_await list_configuration_keys(context_.client, kRecordPrefix);
  std::map<std::string, ExpiryScope> scopes = co_await list_scopes();
  // A prefix whose rules are disabled keeps its progress, stored or unsaved, but gets no new one.
  std::erase_if(scopes, [&](const auto& entry) {
    const auto observation = observations_.find(entry.first);
    return entry.second.ages == ExpiryAges() &&
           (observation == observations_.end() || !observation->second.unsaved_progress) &&
           !std::ranges::binary_search(record_keys, entry.first);
  });
  if (!scopes.empty()) co_await create_configuration_bucket(context_.client);
  std::erase_if(observations_, [&](const auto& entry) { return !scopes.contains(entry.first); });
  for (const auto& entry : scopes) {
    try {
      co_await advance_scope(entry.first, entry.second);
    } catch (const S3Error& error) {
      context_.count_failure(error.what());
    }
  }
  for (const std::string& key : record_keys) {
    if (scopes.contains(key)) continue;
    Completion<Status> removal;
    context_.client.remove(std::string(kConfigurationBucket), key, {}, removal.get_callback());
    const Status status = co_await removal;
    check_status(status);
  }
}

Task<std::map<std::string, ExpiryScope>> LifecycleRunner::list_scopes() {
  const std::vector<BucketId> ids = co_await context_.configuration.list_lifecycle_buckets();
  std::map<std::string, ExpiryScope> scopes;
  for (const BucketId id : ids) {
    const DocumentPointer document =
        co_await context_.configuration.get_stored_document(id, proto::DOCUMENT_LIFECYCLE);
    const LifecycleRules& rules = document->lifecycle_rules;
    const auto& buckets = context_.client.get_map().buckets;
    const auto bucket = buckets.find(id);
    for (const LifecycleRule& rule : rules) {
      if (bucket == buckets.end()) continue;
      const std::string hash = encode_hex(compute_digest(Algorithm::kSha256, rule.prefix));
      ExpiryScope& scope = scopes[fmt::format("{}{}/{}", kRecordPrefix, to_number(id), hash)];
      scope = {id,
               bucket->second.name,
               rule.prefix,
               find_expiry_ages(rules, rule.prefix),
               scope.keeps_object_ages || rule.ages.object_days,
               scope.keeps_upload_ages || rule.ages.upload_days};
    }
  }
  co_return scopes;
}

Task<> LifecycleRunner::advance_scope(const std::string& record_key, const ExpiryScope& scope) {
  const std::string store(kConfigurationBucket);
  Completion<Result<Object>> read;
  context_.client.get(store, record_key, {}, read.get_callback());
  const Result<Object> record = co_await read;
  proto::ExpiryProgress progress;
  WriteOptions options;
  if (record.status().code() == StatusCode::kNotFound) {
    options.if_absent = true;
  } else {
    check_status(record.status());
    // Without its history, the rule starts again, which only delays it.
    if (!progress.ParseFromString(std::string(record->body.view()))) progress.Clear();
    options.if_version = record->info.version;
  }
  Observation& observation = observations_[record_key];
  if (!record.ok()) {
    if (observation.version != Version() || !observation.unsaved_progress) {
      observation = {.time = context_.runtime.get_time(), .is_own = true};
    }
  } else if (observation.version != record->info.version) {
    const Duration age = co_await measure_progress_age(progress);
    observation = {record->info.version, context_.runtime.get_time() - age};
  }
  const Duration takeover_delay = kTakeoverIntervalCount * context_.settings.lifecycle_interval;
  if (!observation.is_own && context_.runtime.get_time() < observation.time + takeover_delay) {
    co_return;
  }
  const bool resets_stored_ages = (!scope.keeps_object_ages && !progress.checkpoints().empty()) ||
                                  (!scope.keeps_upload_ages && !progress.upload_times_ms().empty());
  if (observation.unsaved_progress) progress = *observation.unsaved_progress;
  co_await run_expiry_step(context_, scope, progress, observation.time);
  observation = {observation.version, context_.runtime.get_time(), true, progress};
  co_await add_clock_samples(progress);
  Completion<Result<Version>> write;
  context_.client.put(store, record_key, Buffer::from_string(progress.SerializeAsString()), options,
                      write.get_callback());
  Result<Version> version = co_await write;
  if (version.status().code() == StatusCode::kConditionFailed) co_return;
  if (!version.ok() && resets_stored_ages) {
    // Another process would use the stored ages. A delete succeeds on full disks too.
    Completion<Status> removal;
    context_.client.remove(store, record_key, options, removal.get_callback());
    const Status status = co_await removal;
    check_status(status);
    observation.version = Version();
  }
  observation = {take_value(std::move(version)), observation.time, true};
}

Task<> LifecycleRunner::add_clock_samples(proto::ExpiryProgress& progress) {
  const ClusterMap& map = context_.client.get_map();
  std::vector<NodeId> nodes;
  for (uint32_t node = 0; node < map.nodes.size(); ++node) {
    if (map.nodes[node].up) nodes.push_back(NodeId{node});
  }
  while (nodes.size() > kClockSampleCount) {
    nodes[context_.runtime.get_random() % nodes.size()] = nodes.back();
    nodes.pop_back();
  }
  const auto samples = co_await context_.configuration.get_lease().sample_clocks(nodes);
  progress.mutable_clock_samples()->Assign(samples.begin(), samples.end());
  progress.set_sampled_elapsed_ms(progress.elapsed_ms());
}

Task<Duration> LifecycleRunner::measure_progress_age(const proto::ExpiryProgress& progress) {
  if (progress.sampled_elapsed_ms() != progress.elapsed_ms()) co_return Duration();
  const ClusterMap& map = context_.client.get_map();
  std::vector<NodeId> nodes;
  for (const proto::NodeClockSample& sample : progress.clock_samples()) {
    if (sample.node() < map.nodes.size() && map.nodes[sample.node()].up) {
      nodes.push_back(NodeId{sample.node()});
    }
  }
  const auto samples = co_await context_.configuration.get_lease().sample_clocks(nodes);
  std::optional<Duration> min_age;
  for (const proto::NodeClockSample& start : progress.clock_samples()) {
    const auto end = std::ranges::find(samples, start.node(), &proto::NodeClockSample::node);
    if (end == samples.end() || end->boot_id() != start.boot_id()) continue;
    const Duration age(end->time_ns() - start.time_ns());
    min_age = std::min(min_age.value_or(age), age);
  }
  co_return std::max(min_age.value_or(Duration()), Duration());
}

}  // namespace picket::gateway
