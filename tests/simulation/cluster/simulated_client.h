// The production client core on a simulated host. Every call is recorded in a History, and every
// returned byte is verified.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/client_core.h"
#include "proto/admin.pb.h"
#include "simulation/cluster/history.h"
#include "support/world.h"

namespace picket::sim {

inline constexpr const char* kBucket = "photos";

struct PutOptions {
  size_t size = 100;
  std::optional<Value> expected_value;  // As in Call. The version of that put must be known.
};

class SimulatedClient {
 public:
  SimulatedClient(Host& host, uint32_t index, History& history, ClientSettings settings,
                  std::vector<std::string> monitor_addresses);

  // These return at once. The Call is updated when it finishes.
  const Call& start_put(const std::string& key, PutOptions options = {});
  const Call& start_remove(const std::string& key, std::optional<Value> expected_value = {});
  const Call& start_get(const std::string& key, std::optional<ByteRange> range = {});
  const Call& start_stat(const std::string& key);
  const Call& start_list(ListOptions options = {});
  // Runs `done` when `call`, which this client has just started, finishes.
  void set_callback(const Call& call, std::function<void(const Call&)> done) {
    callbacks_[&call] = std::move(done);
  }

  // These run the simulation until the call has finished.
  const Call& wait_for(const Call& call);
  const Call& put(const std::string& key, PutOptions options = {}) {
    return wait_for(start_put(key, options));
  }
  const Call& remove(const std::string& key) { return wait_for(start_remove(key)); }
  const Call& get(const std::string& key) { return wait_for(start_get(key)); }
  const Call& list(ListOptions options = {}) { return wait_for(start_list(std::move(options))); }
  Result<proto::AdminResult> run_command(const proto::AdminRequest& request);

  // For calls that the history does not record.
  ClientCore& get_core() { return core_; }
  Host& get_host() { return host_; }
  Process& get_process() { return process_; }
  [[nodiscard]] size_t get_pending_count() const { return pending_count_; }

  bool is_idle = false;  // The random workload starts no call on it.

 private:
  Call& begin_call(Call call);
  void finish_call(Call& call, const Status& status);
  [[nodiscard]] WriteOptions make_write_options(const Call& call) const;
  void record_body(Call& call, const Object& object, ByteRange range);
  void record_page(Call& call, const ListPage& page);

  Host& host_;
  uint32_t index_;
  History& history_;
  ClientSettings settings_;
  Process& process_;
  ClientCore& core_;
  size_t pending_count_ = 0;
  std::unordered_map<const Call*, std::function<void(const Call&)>> callbacks_;
};

}  // namespace picket::sim
