// Random operations on the versions and tags of a few keys, in a bucket whose versioning changes.
// The cluster's VersionModel checks them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulation/cluster/cluster.h"
#include "simulation/random/seed_plan.h"

namespace picket::sim {

class VersionWorkload {
 public:
  using ReadCallback = std::function<void(const Status&, std::vector<ObjectInfo>)>;

  // Creates the bucket, adds the plan's clients to `cluster` again, and starts.
  VersionWorkload(Cluster& cluster, const SeedPlan& plan);

  // Returns once no call is pending, or else false.
  [[nodiscard]] bool stop();
  // On a repaired cluster, reads every version, and returns the violations of the whole run.
  std::vector<std::string> check_versions();

 private:
  void start_burst();
  void change_versioning();
  ClientCore* draw_ready_client();
  void start_operation(const std::string& key);
  void start_write(ClientCore& client, const std::string& key);
  void start_put(ClientCore& client, const std::string& key, const ObjectInfo& known);
  void start_read(ClientCore& client, const std::string& key, const std::string& version_id,
                  VersionRead::Type type);
  void start_listing(ClientCore& client, const std::string& key);
  // Returns a version of `key` that a client has seen, which may have been removed since.
  ObjectInfo draw_known_version(const std::string& key);
  VersionCondition draw_condition(const ObjectInfo& known);
  Tags draw_tags();
  // These count a pending call.
  Callback<WriteInfo> make_write_callback(const std::string& key, bool adds_version);
  ReadCallback make_read_callback(VersionRead read);

  Cluster& cluster_;
  const SeedPlan& plan_;
  World& world_ = cluster_.get_world();
  Random& random_ = world_.get_random();
  VersionModel& model_ = cluster_.get_version_model();
  std::vector<SimulatedClient*> clients_;
  std::map<std::string, std::vector<ObjectInfo>> known_versions_;  // Oldest first.
  std::vector<std::string> failed_reads_;
  size_t pending_count_ = 0;
  uint64_t tag_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace picket::sim
