#include "cli/failover_point.h"

#include <filesystem>
#include <map>
#include <thread>

#include "base/storage_key.h"
#include "cli/arguments.h"
#include "cli/output.h"
#include "client/records/dispatcher.h"
#include "config/small_file.h"

namespace picket {
namespace {

constexpr std::chrono::seconds kQueryTimeout{60};
constexpr std::chrono::milliseconds kRetryDelay{250};

using Sequences = std::vector<uint64_t>;

// Asks a primary where the logs of `groups` end. It answers only if each group is active, and still
// in the interval of the map of `epoch`.
class LastSequenceQuery final : public Operation {
 public:
  LastSequenceQuery(Dispatcher& dispatcher, NodeId node, Epoch epoch, std::vector<GroupId> groups,
                    Callback<Sequences> done)
      : Operation(dispatcher, dispatcher.make_deadline()),
        node_(node),
        epoch_(epoch),
        groups_(std::move(groups)),
        done_(std::move(done)) {}

 private:
  void start() override {
    proto::Envelope& envelope = dispatcher_.get_envelope(proto::ClientRequest::kList);
    proto::ListRequest& request = *envelope.mutable_client_request()->mutable_list();
    for (const GroupId group : groups_) request.add_groups(to_number(group));
    request.set_limit(1);
    request.set_asks_positions(true);
    send(node_, epoch_, envelope, 0);
    set_timer(deadline_);
  }

  void on_reply(const Attempt& /*attempt*/, const proto::ClientReply& reply,
                const Buffer& /*body*/) override {
    if (std::cmp_not_equal(reply.last_sequences_size(), groups_.size())) return report_failure();
    finish(done_, Sequences(reply.last_sequences().begin(), reply.last_sequences().end()));
  }
  void on_timer() override { report_failure(); }
  void on_map() override {}
  void on_connection_lost(NodeId node) override {
    if (node == node_) set_timer(dispatcher_.get_time());
  }

  void report_failure() {
    finish(done_, Status(StatusCode::kUnavailable,
                         fmt::format("node {} has not reported the last versions of its {} groups",
                                     to_number(node_), groups_.size())));
  }

  NodeId node_;
  Epoch epoch_;
  std::vector<GroupId> groups_;
  Callback<Sequences> done_;
};

Result<std::vector<Version>> fetch_last_versions(ThreadedClient& client, const ClusterMap& map) {
  std::map<NodeId, std::vector<GroupId>> groups_by_primary;
  for (const GroupId group : map.get_group_ids()) {
    groups_by_primary[map.get_group(group).primary].push_back(group);
  }
  std::vector<Version> versions(map.groups.size());
  for (const auto& [node, groups] : groups_by_primary) {
    const auto sequences = wait_for_result<Result<Sequences>>([&](Callback<Sequences> done) {
      client.post([&, done](ClientCore& core) {
        core.get_dispatcher().start_operation<LastSequenceQuery>(done, node, map.epoch, groups);
      });
    });
    if (!sequences.ok()) return sequences.status();
    for (size_t index = 0; index < groups.size(); ++index) {
      versions[map.get_layout().get_index(groups[index])] = {
          map.get_group(groups[index]).interval_epoch, (*sequences)[index]};
    }
  }
  return versions;
}

}  // namespace

BucketId require_bucket_id(const ClusterMap& map, const std::string& bucket) {
  const auto id = map.bucket_ids.find(bucket);
  if (id != map.bucket_ids.end()) return id->second;
  throw_error(StatusCode::kNoBucket, "bucket {:?} does not exist", bucket);
}

FailoverPoint fetch_failover_point(Session& session, const std::string& bucket) {
  const auto deadline = std::chrono::steady_clock::now() + kQueryTimeout;
  while (true) {
    const ClusterMap map = session.fetch_map();
    const BucketId id = require_bucket_id(map, bucket);
    Result<std::vector<Version>> versions = fetch_last_versions(session.get_threaded_client(), map);
    if (versions.ok() || std::chrono::steady_clock::now() >= deadline) {
      return {map.cluster_id,
              id,
              map.epoch,
              map.feature_version,
              map.buckets.at(id).versioning != Versioning::kOff,
              map.get_layout(),
              get_or_throw(std::move(versions))};
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

void save_failover_point(const FailoverPoint& point, const std::string& path) {
  if (std::filesystem::exists(path)) {
    throw_error(StatusCode::kAlreadyExists,
                "{:?} exists: keep it if it is from this failover, and otherwise remove it", path);
  }
  Json versions = Json::array();
  for (const Version version : point.last_versions) versions.push_back(format_version(version));
  const Json document{{"cluster_id", point.cluster_id},
                      {"bucket_id", to_number(point.bucket)},
                      {"map_epoch", to_number(point.map_epoch)},
                      {"feature_version", point.feature_version},
                      {"is_versioned", point.is_versioned},
                      {"split_count", point.layout.split_count},
                      {"last_versions", versions}};
  // This mode also syncs the file.
  throw_if_failed(write_small_file(path, document.dump() + "\n", kSecretFileMode));
}

FailoverPoint load_failover_point(const std::string& path) {
  const std::string text = get_or_throw(read_small_file(path));
  FailoverPoint point;
  try {
    const Json document = Json::parse(text);
    document.at("cluster_id").get_to(point.cluster_id);
    point.bucket = BucketId{document.at("bucket_id").get<uint64_t>()};
    point.map_epoch = Epoch{document.at("map_epoch").get<uint64_t>()};
    document.at("feature_version").get_to(point.feature_version);
    document.at("is_versioned").get_to(point.is_versioned);
    document.at("split_count").get_to(point.layout.split_count);
    for (const Json& version : document.at("last_versions")) {
      point.last_versions.push_back(parse_version(version.get<std::string>()));
    }
  } catch (const Json::exception&) {
    point.last_versions.clear();
  }
  if (point.last_versions.size() <= point.layout.split_count) {
    throw_error(StatusCode::kInvalidArgument,
                "--failover-point {:?} is not a file of `replication mark-failover`", path);
  }
  point.layout.initial_count =
      static_cast<uint32_t>(point.last_versions.size()) - point.layout.split_count;
  return point;
}

WriteOrder get_write_order(const Failover& failover, const std::string& key, Version version,
                           std::chrono::system_clock::time_point time) {
  if (const auto* point = std::get_if<FailoverPoint>(&failover)) {
    const GroupId group = point->layout.find_group(
        get_placement_hash(make_storage_key(KeySpace::kObject, point->bucket, key)));
    return version > point->last_versions[point->layout.get_index(group)] ? WriteOrder::kAfter
                                                                          : WriteOrder::kBefore;
  }
  const auto delay = time - std::get<std::chrono::system_clock::time_point>(failover);
  if (std::chrono::abs(delay) <= kMaxFailoverTimeError) return WriteOrder::kUnknown;
  return delay.count() > 0 ? WriteOrder::kAfter : WriteOrder::kBefore;
}

}  // namespace picket
