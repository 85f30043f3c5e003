// A simulated cluster of production servers with one reclaimer for each node, and chunks of 100
// bytes.
#pragma once

#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "base/test_hooks.h"
#include "jobs/reclaimer.h"
#include "simulation/cluster/cluster.h"
#include "unit/client/simulated_calls.h"

namespace picket {

// Returns `size` bytes that differ for each `seed`.
std::string make_body(size_t size, uint64_t seed);

// Blocking calls for streams and uploads.
struct UploadCalls : BucketCalls {
  Status write(ObjectWriter& writer, const std::string& bytes);
  Result<Version> commit(ObjectWriter& writer, const WriteOptions& options = {});
  Result<std::shared_ptr<ObjectReader>> open_reader(const std::string& key,
                                                    const ReadOptions& options = {});
  Result<Buffer> read(ObjectReader& reader);

  Result<UploadRef> create_upload(const std::string& key);
  Result<PartRef> put_part(const UploadRef& upload, uint32_t number, const std::string& body,
                           const WriteOptions& options = {});
  Result<PartPage> list_parts(const UploadRef& upload, uint32_t start_after, uint32_t limit);
  Result<UploadPage> list_uploads(const UploadListOptions& options = {});
  Result<Version> complete(const UploadRef& upload, const std::vector<PartRef>& parts,
                           const WriteOptions& options = {});
  Status abort(const UploadRef& upload);

  Status create_bucket();
  Status delete_bucket();
};

struct ClusterTestOptions {
  uint64_t seed = 1;
  Duration upload_expiry = std::chrono::seconds(60);
  std::vector<uint32_t> node_racks = {0, 1, 2, 0};
  uint64_t group_count = 8;
};

class ClusterTest : public testing::Test {
 protected:
  static constexpr size_t kChunkBytes = 100;

  explicit ClusterTest(const ClusterTestOptions& options = {});
  ~ClusterTest() override { test_hooks.weakened_rule.clear(); }
  void SetUp() override;

  UploadCalls make_calls(sim::SimulatedClient& client);
  void restart_reclaimer(size_t node);
  // Counts the records other than objects that the primaries hold. A writer record counts only if
  // its first chunk is gone.
  size_t count_internal_records();
  // Runs until every abandoned upload has expired, and every reclaim record has been due.
  void wait_for_reclaim();

  sim::Cluster cluster;
  sim::World& world = cluster.get_world();
  std::vector<sim::Host*> reclaimer_hosts;
  std::optional<UploadCalls> calls;
};

}  // namespace picket
