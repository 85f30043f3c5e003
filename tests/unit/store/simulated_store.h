// A store on a simulated host, with blocking wrappers for its calls.
#pragma once

#include <cstring>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "base/storage_key.h"
#include "store/index/memory_index.h"
#include "store/startup/open_store.h"
#include "support/world.h"

namespace picket::test {

using namespace std::chrono_literals;

inline std::string make_key(std::string_view name) {
  return make_storage_key(KeySpace::kObject, BucketId{1}, name);
}

// The body of an object depends only on its version and size.
inline Buffer make_body(const proto::ObjectRecord& object) {
  sim::Random random((object.epoch() << 32) + object.sequence() + compute_checksum(object.key()));
  std::string body(object.size(), '\0');
  for (size_t offset = 0; offset < body.size(); offset += sizeof(uint64_t)) {
    const uint64_t bits = random.draw_bits();
    std::memcpy(&body[offset], &bits, std::min(sizeof(bits), body.size() - offset));
  }
  return Buffer::from_string(std::move(body));
}

inline proto::LogEntry make_entry(proto::EntryType type, const std::string& key, Version version,
                                  uint32_t size = 0) {
  proto::LogEntry entry;
  entry.set_type(type);
  entry.set_map_epoch(to_number(version.epoch) + 1);
  entry.set_client_id(type == proto::ENTRY_NO_OP ? 0 : 7);
  entry.set_request_sequence(version.sequence + 100);
  proto::ObjectRecord& object = *entry.mutable_object();
  object.set_key(key);
  set_version(object, version);
  if (type == proto::ENTRY_PUT) {
    object.set_size(size);
    object.set_checksum(compute_checksum(make_body(object).view()));
  }
  return entry;
}

inline std::optional<Buffer> make_entry_body(const proto::LogEntry& entry) {
  if (entry.type() != proto::ENTRY_PUT) return std::nullopt;
  return make_body(entry.object());
}

class SimulatedStore : public MetricSink {
 public:
  explicit SimulatedStore(uint64_t seed = 1) : world(seed), host(world.add_host("node:1")) {
    settings.min_segment_bytes = settings.max_segment_bytes = 64 << 10;
    settings.burst_garbage_bytes = 0;
    host.on_exit = [this](const std::string& error) { exit_error = error; };
  }
  ~SimulatedStore() override { stop_process(); }

  Status try_open() {
    stop_process();
    exit_error.clear();
    sim::Process& process = host.start_process({Role::kNode, 0});
    process.background_latency = background_latency;
    auto opened = open_store(process, disk, create_index(), settings,
                             {has_body_directory ? &body_disk : nullptr, node});
    if (!opened.ok()) return opened.status();
    store = &process.adopt(std::move(*opened));
    recovered = store->start(listener);
    return {};
  }

  // Cuts the power if the store is running, and then opens it.
  const RecoveredState& restart() {
    const Status status = try_open();
    if (!status.ok()) throw std::runtime_error(status.message());
    return recovered;
  }

  void stop_process() {
    if (host.get_process() != nullptr) host.cut_power();
  }

  void wait_until(const std::function<bool()>& condition) {
    if (!world.run_until([&] { return !exit_error.empty() || condition(); }, 300s)) {
      throw std::runtime_error("the condition was not met within 300 s");
    }
    if (!exit_error.empty()) throw std::runtime_error(exit_error);
  }

  void wait_for_position(StorePosition position) {
    wait_until([&] { return store->get_durable_position() >= position; });
  }

  // `start` gets a callback.
  template <class Start>
  void wait_for_call(Start start) {
    bool is_done = false;
    start([&] { is_done = true; });
    wait_until([&] { return is_done; });
  }

  template <class T, class Start>
  T wait_for_result(Start start) {
    std::optional<Result<T>> result;
    start([&](Result<T> value) { result.emplace(std::move(value)); });
    wait_until([&] { return result.has_value(); });
    if (!result->ok()) throw std::runtime_error(result->status().message());
    return std::move(**result);
  }

  ReadResult read_object(GroupId group, const std::string& key) {
    return wait_for_result<ReadResult>([&](auto done) { store->read(group, key, true, {}, done); });
  }

  ReadResult read_range(GroupId group, const std::string& key, BodyRange range) {
    return wait_for_result<ReadResult>(
        [&](auto done) { store->read_range(group, key, range, {}, {}, done); });
  }

  BucketTotals read_bucket_totals(const std::vector<GroupId>& groups, BucketId bucket) {
    return wait_for_result<BucketTotals>(
        [&](auto done) { store->read_bucket_totals(groups, bucket, done); });
  }

  void write_checkpoint() {
    wait_for_call([&](auto done) { store->write_checkpoint(done); });
  }

  // Collects all pages. `request_page` gets a start key and a callback.
  template <class RequestPage>
  std::vector<proto::ObjectRecord> read_pages(RequestPage request_page) {
    std::vector<proto::ObjectRecord> records;
    for (bool is_truncated = true; is_truncated;) {
      const std::string start_after = records.empty() ? "" : records.back().key();
      const auto page =
          wait_for_result<RecordPage>([&](auto done) { request_page(start_after, done); });
      records.insert(records.end(), page.records.begin(), page.records.end());
      is_truncated = page.truncated;
    }
    return records;
  }

  // Returns the number of bodies that are now missing.
  uint64_t run_verifier(BodyVerifier& verifier, size_t step_limit = SIZE_MAX) {
    uint64_t damaged_count = 0;
    for (; step_limit != 0 && verifier.get_resume_location(); --step_limit) {
      const auto run_step = [&](auto done) { verifier.run_step(20'000, done); };
      damaged_count += wait_for_result<VerifyStep>(run_step).damaged_group ? 1 : 0;
    }
    return damaged_count;
  }

  uint64_t verify_bodies(GroupId group) {
    return run_verifier(*store->create_body_verifier({.groups = {group}, .min_round_size = 7}));
  }

  uint64_t get_metric(const std::string& name) {
    store->collect_metrics(*this);
    return static_cast<uint64_t>(metrics_.at(name));
  }

  sim::World world;
  sim::Host& host;
  sim::SimulatedDisk& disk = host.get_disk();
  sim::SimulatedDisk& body_disk = host.get_body_disk();
  bool has_body_directory = false;
  std::optional<NodeId> node;
  StoreSettings settings;
  sim::DurationRange background_latency{10us, 300us};
  MemoryIndexState index_state;
  std::function<std::unique_ptr<KeyValueIndex>()> create_index = [this] {
    return create_memory_index(index_state);
  };
  Store::Listener listener;
  Store* store = nullptr;
  RecoveredState recovered;
  std::string exit_error;

 private:
  void add_counter(std::string_view name, std::string_view, double value,
                   std::string_view) override {
    metrics_[std::string(name)] = value;
  }
  void add_gauge(std::string_view name, std::string_view help, double value,
                 std::string_view labels) override {
    add_counter(name, help, value, labels);
  }

  std::map<std::string, double> metrics_;
};

}  // namespace picket::test
