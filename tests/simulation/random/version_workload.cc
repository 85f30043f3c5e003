#include "simulation/random/version_workload.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr const char* kVersionedBucket = "versions";
constexpr uint64_t kMaxBurstSize = 6;
constexpr int kBurstCount = 250;
constexpr size_t kMaxPendingCallCount = 60;
// Beyond this, most writes are removals, so that keys become empty and small disks last.
constexpr size_t kUsualVersionCount = 5;

void list_pages(ClientCore& client, const VersionListOptions& first_options,
                const std::vector<ObjectInfo>& listed, const VersionWorkload::ReadCallback& done) {
  client.list_versions(kVersionedBucket, first_options,
                       [&client, options = first_options, versions = listed,
                        done](const Result<VersionPage>& page) mutable {
                         if (!page.ok()) return done(page.status(), {});
                         versions.insert(versions.end(), page->versions.begin(),
                                         page->versions.end());
                         if (!page->truncated) return done({}, versions);
                         options.start_after_key = page->next_key;
                         options.start_after_version_id = page->next_version_id;
                         list_pages(client, options, versions, done);
                       });
}

}  // namespace

VersionWorkload::VersionWorkload(Cluster& cluster, const SeedPlan& plan)
    : cluster_(cluster), plan_(plan) {
  proto::AdminRequest request;
  request.mutable_create_bucket()->set_name(kVersionedBucket);
  const Result<proto::AdminResult> result = cluster.get_admin().run_command(request);
  PICKET_CHECK(result.ok());
  model_.watch_bucket(BucketId{result->bucket().bucket_id()});
  for (const SettingValues& settings : plan.client_settings)
    clients_.push_back(&cluster.add_client(settings));
  start_burst();
  world_.schedule(random_.draw_duration({1ms, 500ms}), [this] { change_versioning(); });
}

bool VersionWorkload::stop() {
  is_stopped_ = true;
  return cluster_.wait_until([this] { return pending_count_ == 0; }, 5min);
}

void VersionWorkload::start_burst() {
  if (is_stopped_) return;
  const std::string key = fmt::format("key/{}", random_.draw_index(plan_.hot_key_count + 1));
  const Duration spread = random_.draw_choice<Duration>({0ms, 1ms, 4ms, 30ms});
  for (uint64_t count = random_.draw_integer(1, kMaxBurstSize); count > 0; --count) {
    world_.schedule(random_.draw_duration({0ms, spread}), [this, key] { start_operation(key); });
  }
  world_.schedule(random_.draw_duration({0ms, 2 * plan_.duration / kBurstCount}),
                  [this] { start_burst(); });
}

void VersionWorkload::change_versioning() {
  const auto schedule_next = [this](Duration max_delay) {
    world_.schedule(random_.draw_duration({1ms, max_delay}), [this] { change_versioning(); });
  };
  if (is_stopped_) return;
  ClientCore* client = draw_ready_client();
  if (client == nullptr) return schedule_next(100ms);
  VersioningCall& call = model_.add_versioning_call(
      {random_.draw_bool(0.65) ? Versioning::kEnabled : Versioning::kSuspended, world_.get_time()});
  ++pending_count_;
  client->set_versioning(kVersionedBucket, call.versioning, [=, this, &call](const Status& status) {
    --pending_count_;
    call.end_time = world_.get_time();
    call.is_ok = status.ok();
    schedule_next(status.ok() ? 2s : 200ms);
  });
}

// Returns null if the drawn client cannot start a call now.
ClientCore* VersionWorkload::draw_ready_client() {
  SimulatedClient* client = random_.draw_element(clients_);
  const bool is_ready =
      !is_stopped_ && !client->get_process().is_paused() && pending_count_ < kMaxPendingCallCount;
  return is_ready ? &client->get_core() : nullptr;
}

ObjectInfo VersionWorkload::draw_known_version(const std::string& key) {
  const std::vector<ObjectInfo>& known = known_versions_[key];
  if (known.empty() || random_.draw_bool(0.05)) return {};
  return random_.draw_bool(0.6) ? known.back() : random_.draw_element(known);
}

VersionCondition VersionWorkload::draw_condition(const ObjectInfo& known) {
  if (random_.draw_bool(0.7)) return {};
  return {
      .change_version = random_.draw_bool(0.6) ? std::optional(known.change_version) : std::nullopt,
      .is_noncurrent = random_.draw_bool(0.3),
      .is_only_version = random_.draw_bool(0.1),
      .min_newer_count = random_.draw_choice<uint32_t>({0, 0, 0, 1, 2})};
}

Tags VersionWorkload::draw_tags() {
  return random_.draw_bool(0.2) ? Tags() : Tags{{"n", std::to_string(++tag_count_)}};
}

void VersionWorkload::start_operation(const std::string& key) {
  ClientCore* client = draw_ready_client();
  if (client == nullptr) return;
  if (random_.draw_bool(0.45)) return start_write(*client, key);
  if (random_.draw_bool(0.15)) return start_listing(*client, key);
  start_read(*client, key, random_.draw_bool(0.6) ? "" : draw_known_version(key).version_id,
             random_.draw_choice({VersionRead::Type::kGet, VersionRead::Type::kStat}));
}

Callback<WriteInfo> VersionWorkload::make_write_callback(const std::string& key,
                                                         bool adds_version) {
  ++pending_count_;
  return [this, key, adds_version](const Result<WriteInfo>& info) {
    --pending_count_;
    if (!info.ok() || !adds_version) return;
    const Version version{info->epoch, info->sequence};
    known_versions_[key].push_back(
        {.version = version, .version_id = info->version_id, .change_version = version});
  };
}

void VersionWorkload::start_write(ClientCore& client, const std::string& key) {
  const ObjectInfo known = draw_known_version(key);
  if (random_.draw_bool(known_versions_[key].size() > kUsualVersionCount ? 0.7 : 0.3)) {
    client.remove_version(kVersionedBucket, key, known.version_id, {draw_condition(known)},
                          make_write_callback(key, false));
    if (random_.draw_bool(0.8)) {
      std::erase_if(known_versions_[key],
                    [&](const ObjectInfo& info) { return info.version == known.version; });
    }
  } else if (random_.draw_bool(0.25)) {
    client.set_tags(kVersionedBucket, key, random_.draw_bool(0.5) ? "" : known.version_id,
                    draw_tags(), {draw_condition(known)}, make_write_callback(key, false));
  } else if (random_.draw_bool(0.25)) {
    client.remove_current(
        kVersionedBucket, key,
        {.if_version = random_.draw_bool(0.2) ? std::optional(known.version) : std::nullopt},
        make_write_callback(key, true));
  } else {
    start_put(client, key, known);
  }
}

void VersionWorkload::start_put(ClientCore& client, const std::string& key,
                                const ObjectInfo& known) {
  size_t size =
      random_.draw_bool(0.03) ? 0 : random_.draw_integer(kTokenBytes, plan_.max_body_bytes);
  if (random_.draw_bool(plan_.equal_body_probability)) size = kEqualBodyBytes;
  const Value value = cluster_.get_history().add_put(key, size);
  WriteOptions options{.if_absent = random_.draw_bool(0.1),
                       .etag = make_etag(value),
                       .tags = random_.draw_bool(0.2) ? draw_tags() : Tags()};
  if (!options.if_absent && random_.draw_bool(0.15)) {
    if (known.version.sequence % 2 == 0) {
      options.if_version = known.version;
    } else {
      options.if_change_version = known.change_version;
    }
  }
  client.put(kVersionedBucket, key, Buffer::from_string(make_body(value, size)), std::move(options),
             make_write_callback(key, true));
}

VersionWorkload::ReadCallback VersionWorkload::make_read_callback(VersionRead read) {
  ++pending_count_;
  read.start_time = world_.get_time();
  return [this, read](const Status& status, std::vector<ObjectInfo> versions) mutable {
    --pending_count_;
    if (!status.ok() && status.code() != StatusCode::kNotFound) {
      failed_reads_.push_back(fmt::format("P5: a read of version {:?} of key {} failed: {}",
                                          read.version_id, read.key, status.message()));
      return;
    }
    if (read.type == VersionRead::Type::kList)
      known_versions_[read.key].assign(versions.rbegin(), versions.rend());
    read.end_time = world_.get_time();
    read.versions = std::move(versions);
    model_.add_read(read);
  };
}

void VersionWorkload::start_read(ClientCore& client, const std::string& key,
                                 const std::string& version_id, VersionRead::Type type) {
  const auto done = make_read_callback({type, key, version_id});
  if (type == VersionRead::Type::kStat) {
    const auto on_info = [done](const Result<ObjectInfo>& info) {
      info.ok() ? done({}, {*info}) : done(info.status(), {});
    };
    return version_id.empty() ? client.stat(kVersionedBucket, key, on_info)
                              : client.stat_version(kVersionedBucket, key, version_id, on_info);
  }
  client.get(kVersionedBucket, key, {.version_id = version_id},
             [this, key, done](const Result<Object>& object) {
               if (!object.ok()) return done(object.status(), {});
               History& history = cluster_.get_history();
               if (object->body.view() !=
                   make_body(history.record_object(key, object->info), object->info.size)) {
                 history.report_violation(fmt::format("P2: wrong bytes for version {} of key {}",
                                                      object->info.version_id, key));
               }
               done({}, {object->info});
             });
}

void VersionWorkload::start_listing(ClientCore& client, const std::string& key) {
  list_pages(client,
             {.prefix = key,
              .is_whole_key = random_.draw_bool(0.5),
              .limit = random_.draw_choice<uint32_t>({2, 1000})},
             {}, make_read_callback({VersionRead::Type::kList, key}));
}

std::vector<std::string> VersionWorkload::check_versions() {
  failed_reads_.clear();
  proto::AdminRequest request;
  request.mutable_sync_map();
  PICKET_CHECK(cluster_.get_admin().run_command(request).ok());
  ClientCore& client = cluster_.get_admin().get_core();
  for (const auto& [key, known] : known_versions_) {
    if (client.get_map().feature_version < kVersioningFeatureVersion) break;
    start_listing(client, key);
    PICKET_CHECK(stop());
    for (const ObjectInfo& info : known) {
      start_read(client, key, info.version_id, VersionRead::Type::kGet);
      PICKET_CHECK(stop());
    }
  }
  // This is longer than any store_index_batch_delay_ms.
  world_.run_for(1s);
  std::vector<std::string> violations = model_.find_violations();
  std::ranges::move(failed_reads_, std::back_inserter(violations));
  return violations;
}

}  // namespace picket::sim
