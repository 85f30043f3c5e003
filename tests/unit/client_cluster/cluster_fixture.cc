#include "unit/client_cluster/cluster_fixture.h"

#include <random>

#include "base/numbers.h"
#include "base/removal_trace.h"
#include "base/storage_key.h"
#include "base/versioning_record.h"
#include "client/objects/upload.h"

namespace picket {

using namespace std::chrono_literals;

std::string make_body(size_t size, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string body(size, '\0');
  for (char& byte : body) byte = static_cast<char>('a' + random() % 26);
  return body;
}

Status UploadCalls::write(ObjectWriter& writer, const std::string& bytes) {
  return run_call<Status>(world, [&](auto done) { writer.write(Buffer::copy_from(bytes), done); });
}

Result<Version> UploadCalls::commit(ObjectWriter& writer, const WriteOptions& options) {
  return run_call<Result<Version>>(world, [&](auto done) { writer.commit(options, done); });
}

Result<std::shared_ptr<ObjectReader>> UploadCalls::open_reader(const std::string& key,
                                                               const ReadOptions& options) {
  return run_call<Result<std::shared_ptr<ObjectReader>>>(
      world, [&](auto done) { core.open_reader(bucket, key, options, done); });
}

Result<Buffer> UploadCalls::read(ObjectReader& reader) {
  return run_call<Result<Buffer>>(world, [&](auto done) { reader.read(done); });
}

Result<UploadRef> UploadCalls::create_upload(const std::string& key) {
  const auto info = run_call<Result<UploadInfo>>(
      world, [&](auto done) { core.create_upload(bucket, key, {{"key", key}}, done); });
  if (!info.ok()) return info.status();
  return UploadRef{bucket, key, info->upload_id};
}

Result<PartRef> UploadCalls::put_part(const UploadRef& upload, uint32_t number,
                                      const std::string& body, const WriteOptions& options) {
  const auto writer = core.open_part_writer(upload, number);
  if (Status status = write(*writer, body); !status.ok()) return status;
  const Result<Version> version = commit(*writer, options);
  if (!version.ok()) return version.status();
  return PartRef{number, *version};
}

Result<PartPage> UploadCalls::list_parts(const UploadRef& upload, uint32_t start_after,
                                         uint32_t limit) {
  return run_call<Result<PartPage>>(
      world, [&](auto done) { core.list_parts(upload, start_after, limit, done); });
}

Result<UploadPage> UploadCalls::list_uploads(const UploadListOptions& options) {
  return run_call<Result<UploadPage>>(world,
                                      [&](auto done) { core.list_uploads(bucket, options, done); });
}

Result<Version> UploadCalls::complete(const UploadRef& upload, const std::vector<PartRef>& parts,
                                      const WriteOptions& options) {
  return run_call<Result<Version>>(
      world, [&](auto done) { core.complete_upload(upload, parts, options, done); });
}

Status UploadCalls::abort(const UploadRef& upload) {
  return run_call<Status>(world, [&](auto done) { core.abort_upload(upload, done); });
}

Status UploadCalls::create_bucket() {
  return run_call<Status>(world, [&](auto done) { core.create_bucket(bucket, done); });
}

Status UploadCalls::delete_bucket() {
  return run_call<Status>(world, [&](auto done) { core.delete_bucket(bucket, done); });
}

ClusterTest::ClusterTest(const ClusterTestOptions& options)
    : cluster({.seed = options.seed,
               .node_racks = options.node_racks,
               .group_count = options.group_count,
               .settings = {
                   {"client_chunk_bytes", std::to_string(kChunkBytes)},
                   {"client_reclaim_interval_ms", "2000"},
                   {"client_stream_expiry_ms", "60000"},
                   {"client_upload_expiry_ms", std::to_string(options.upload_expiry / 1ms)}}}) {}

void ClusterTest::SetUp() {
  const Status status = cluster.start();
  ASSERT_TRUE(status.ok()) << status.message();
  for (size_t node = 0; node < cluster.get_nodes().size(); ++node) {
    reclaimer_hosts.push_back(&world.add_host("reclaimer" + std::to_string(node)));
    restart_reclaimer(node);
  }
  calls.emplace(make_calls(cluster.add_client()));
}

UploadCalls ClusterTest::make_calls(sim::SimulatedClient& client) {
  return {{world, client.get_core(), sim::kBucket}};
}

void ClusterTest::restart_reclaimer(size_t node) {
  sim::Host& host = *reclaimer_hosts[node];
  if (host.get_process() != nullptr) host.kill_process();
  sim::Process& process = host.start_process({});
  process.adopt(Reclaimer::start(process, cluster.get_settings().client,
                                 cluster.get_monitor_addresses(),
                                 NodeId{static_cast<uint32_t>(node)}));
}

size_t ClusterTest::count_internal_records() {
  world.run_for(1s);
  std::vector<std::string> keys;
  for (const GroupId group : cluster.get_map().get_group_ids()) {
    Store& store = cluster.get_primary(group).get_store();
    // Objects sort before the other key spaces.
    const auto page = run_call<Result<RecordPage>>(world, [&](auto done) {
      store.scan({.groups = {group}, .start_after = "p", .limit = kMaxListLimit}, done);
    });
    EXPECT_FALSE(page->truncated);
    for (const proto::ObjectRecord& record : page->records) keys.push_back(record.key());
  }
  return std::ranges::count_if(keys, [&](const std::string& key) {
    if (parse_versioning_record_key(key) || is_trace_key(key)) return false;
    if (get_key_space(key) != KeySpace::kPart) return true;
    if (key[kStorageKeyPrefixBytes] != kExplicitPlacementByte) return true;
    const std::string upload_id = key.substr(kStorageKeyPrefixBytes + 9, kUploadIdBytes);
    const std::string first_chunk =
        make_chunk_key(make_upload_prefix(get_bucket_id(key), upload_id),
                       read_number(key.substr(key.size() - 8)), 0);
    return std::ranges::count(keys, first_chunk) == 0;
  });
}

void ClusterTest::wait_for_reclaim() { world.run_for(200s); }

}  // namespace picket
