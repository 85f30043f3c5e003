#include "unit/client/fake/fake_cluster.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/storage_key.h"
#include "map/map_codec.h"

namespace picket {

FakeResponse make_refusal(proto::ReplyStatus status) {
  FakeResponse response;
  response.reply.set_status(status);
  return response;
}

class FakeCluster::Node final : public MessageHandler {
 public:
  Node(FakeCluster& cluster, sim::Process& process, uint32_t id)
      : cluster_(cluster), process_(process), id_(id) {
    process.set_handler(this);
  }

  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override {
    if (!envelope.has_client_request()) return;
    const FakeRequest request{id_, envelope.client_request(),
                              bodies.empty() ? Buffer() : bodies.front(),
                              cluster_.world.get_time()};
    // No answer of these nodes names a witness, so the tests do not count those queries.
    if (!envelope.client_request().is_witness_query()) cluster_.requests.push_back(request);
    std::optional<FakeResponse> response = cluster_.handler(request);
    if (!response) return;
    response->reply.set_tag(envelope.client_request().tag());
    response->reply.set_map_epoch(to_number(cluster_.map.epoch));
    response->reply.set_boot_id(to_number(cluster_.map.nodes[id_].boot_id));
    response->reply.set_clock_ns(process_.get_time().time_since_epoch().count());
    const Duration delay = response->delay;
    process_.schedule(delay, [this, sender, response = *std::move(response)] {
      proto::Envelope reply;
      *reply.mutable_client_reply() = response.reply;
      process_.send(sender, Lane::kData, reply,
                    std::span(&response.body, response.reply.has_body() ? 1 : 0));
    });
  }
  void on_connection_lost(const Endpoint&, bool) override {}

 private:
  FakeCluster& cluster_;
  sim::Process& process_;
  uint32_t id_;
};

// Leads, serves the last published map, and answers every command with success.
class FakeCluster::Monitor final : public MessageHandler {
 public:
  explicit Monitor(sim::Process& process) : process_(process) { process.set_handler(this); }

  void publish_map(const ClusterMap& map) {
    snapshot_ = Buffer::from_string(encode_map_snapshot(map));
    epoch_ = to_number(map.epoch);
    if (client_) send_map();
  }

  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer>) override {
    if (!std::exchange(client_, sender)) send_map();
    proto::Envelope reply;
    if (envelope.monitor().has_command_request()) {
      proto::CommandReply& command = *reply.mutable_monitor()->mutable_command_reply();
      command.set_command_id(envelope.monitor().command_request().command_id());
      command.set_epoch(epoch_);
    } else {
      reply.mutable_monitor()->mutable_notice()->set_leader(0);
      reply.mutable_monitor()->mutable_notice()->set_term(1);
      reply.mutable_monitor()->mutable_notice()->set_epoch(epoch_);
    }
    process_.send(sender, Lane::kControl, reply, {});
  }
  void on_connection_lost(const Endpoint&, bool) override {}

 private:
  void send_map() {
    proto::Envelope envelope;
    envelope.mutable_monitor()->mutable_map_update()->set_epoch(epoch_);
    process_.send(*client_, Lane::kControl, envelope, std::span(&snapshot_, 1));
  }

  sim::Process& process_;
  std::optional<Endpoint> client_;
  Buffer snapshot_;
  uint64_t epoch_ = 0;
};

FakeCluster::FakeCluster(const FakeClusterOptions& options)
    : handler([this](const FakeRequest& request) { return serve(request); }),
      records_(options.group_count) {
  map.cluster_id = 1;
  map.feature_version = kFeatureVersion;
  map.epoch = Epoch{1};
  map.buckets[kBucketId] = {.name = kBucket};
  map.last_bucket_id = kBucketId;
  for (uint32_t node = 0; node < options.node_count; ++node) {
    const std::string address = fmt::format("node{}:7000", node);
    map.nodes.push_back(
        {.incarnation = 1, .boot_id = BootId{1}, .address = address, .up = true, .in = true});
    node_hosts_.push_back(&world.add_host(address));
    start_node(node);
  }
  for (uint32_t group = 0; group < options.group_count; ++group) {
    GroupRecord& record = map.groups.emplace_back();
    for (uint32_t index = 0; index < kReplicaCount; ++index) {
      record.members.push_back({NodeId{(group + index) % options.node_count}, 1});
    }
    record.primary = record.members.front().node;
    record.interval_epoch = map.epoch;
  }
  sim::Process& monitor = world.add_host("monitor:7000").start_process({Role::kMonitor, 0});
  monitor_ = &monitor.adopt(std::make_unique<Monitor>(monitor));
  publish_map();
  client_host = &world.add_host("client");
  sim::Process& process = client_host->start_process({});
  client = &process.adopt(ClientCore::create(process, options.settings, {"monitor:7000"}));
  PICKET_CHECK(world.run_until([&] { return client->get_map().epoch == map.epoch; },
                               std::chrono::seconds(1)));
}

FakeCluster::~FakeCluster() = default;

void FakeCluster::start_node(uint32_t node) {
  sim::Process& process = get_host(node).start_process({Role::kNode, node});
  process.adopt(std::make_unique<Node>(*this, process, node));
}

void FakeCluster::restart_node(uint32_t node) {
  get_host(node).cut_power();
  start_node(node);
  change_primary(to_number(map.groups[0].primary));
  map.nodes[node].boot_id = BootId{to_number(map.epoch)};
}

void FakeCluster::change_primary(uint32_t node) {
  map.epoch = Epoch{to_number(map.epoch) + 1};
  map.groups[0].primary = NodeId{node};
  map.groups[0].interval_epoch = map.epoch;
}

void FakeCluster::split_groups(uint32_t count) {
  map.epoch = Epoch{to_number(map.epoch) + 1};
  for (; count > 0; --count) {
    const GroupId parent{map.split_count};
    GroupRecord& record = map.groups[map.get_layout().get_index(parent)];
    record.interval_epoch = map.epoch;
    GroupRecord second_record = record;
    second_record.primary = record.members[(to_number(parent) + 1) % kReplicaCount].node;
    map.groups.push_back(second_record);
    ++map.split_count;
    records_.resize(map.get_layout().get_end_id());
    for (auto& [key, stored] : std::exchange(records_[to_number(parent)], {})) {
      records_[to_number(map.find_group(get_placement_hash(key)))][key] = std::move(stored);
    }
  }
}

void FakeCluster::publish_map() { monitor_->publish_map(map); }

size_t FakeCluster::count_requests(const std::function<bool(const FakeRequest&)>& filter) const {
  return std::ranges::count_if(requests, filter);
}

Version FakeCluster::store_record(proto::ObjectRecord record, Buffer body) {
  const Version version{map.epoch, ++last_sequence_};
  set_version(record, version);
  const std::string key = record.key();
  records_[to_number(map.find_group(get_placement_hash(key)))][key] = {std::move(record),
                                                                       std::move(body)};
  return version;
}

void FakeCluster::store_object(const std::string& key, const std::string& body) {
  proto::ObjectRecord record;
  record.set_key(make_storage_key(KeySpace::kObject, kBucketId, key));
  record.set_size(body.size());
  record.set_checksum(compute_checksum(body));
  store_record(std::move(record), Buffer::copy_from(body));
}

FakeResponse FakeCluster::serve(const FakeRequest& request) {
  const proto::ClientRequest& message = request.message;
  std::vector<GroupId> groups;
  for (const uint32_t group : message.list().groups()) groups.push_back(GroupId{group});
  if (message.has_read() || message.has_write()) {
    groups.push_back(map.find_group(get_placement_hash(
        message.has_read() ? message.read().key() : message.write().object().key())));
  }
  for (const GroupId group : groups) {
    if (Epoch{message.map_epoch()} < map.get_group(group).interval_epoch) {
      FakeResponse response = make_refusal(proto::REPLY_STALE_EPOCH);
      encode_group_record(group, map.get_group(group), *response.reply.mutable_record());
      return response;
    }
  }
  if (groups.empty()) return {};
  if (message.has_list()) return serve_list(message.list());
  FakeResponse response = message.has_read() ? serve_read(message.read()) : serve_write(request);
  response.reply.set_interval_epoch(to_number(map.get_group(groups[0]).interval_epoch));
  return response;
}

FakeResponse FakeCluster::serve_read(const proto::ReadRequest& request) {
  const auto& records = records_[to_number(map.find_group(get_placement_hash(request.key())))];
  const auto found = records.find(request.key());
  const bool is_same_version =
      found != records.end() && get_version(found->second.record) == get_version(request);
  const bool is_body_read = request.kind() == proto::READ_BODY;
  if (is_body_read && !is_same_version) return make_refusal(proto::REPLY_BODY_MISSING);
  if (found == records.end()) return make_refusal(proto::REPLY_NOT_FOUND);
  FakeResponse response;
  *response.reply.mutable_object() = found->second.record;
  if (!request.include_body() || (is_same_version && !is_body_read)) return response;
  response.reply.set_has_body(true);
  response.body = found->second.body;
  if (request.has_range()) {
    response.body = response.body.slice(request.range_offset(), request.range_length());
    response.reply.set_range_checksum(compute_checksum(response.body.view()));
  }
  if (request.large_body() == proto::LARGE_BODY_OMIT && response.body.size() >= kMinBulkBodyBytes) {
    response.reply.set_has_body(false);
    response.body = {};
  }
  return response;
}

FakeResponse FakeCluster::serve_write(const FakeRequest& request) {
  const proto::WriteRequest& write = request.message.write();
  if (write_results_.contains(write.request_sequence())) {
    return write_results_[write.request_sequence()];
  }
  if (BootId{write.boot_id()} != map.nodes[request.node].boot_id ||
      get_host(request.node).get_time() > TimePoint(Duration(write.deadline_ns()))) {
    return make_refusal(proto::REPLY_DEADLINE_EXCEEDED);
  }
  const std::string& key = write.object().key();
  auto& records = records_[to_number(map.find_group(get_placement_hash(key)))];
  FakeResponse& response = write_results_[write.request_sequence()];
  if (write.condition() == proto::CONDITION_ABSENT && records.contains(key)) {
    response.reply.set_status(proto::REPLY_CONDITION_FAILED);
  } else if (write.is_delete()) {
    records.erase(key);
  } else {
    set_version(*response.reply.mutable_object(), store_record(write.object(), request.body));
  }
  return response;
}

FakeResponse FakeCluster::serve_list(const proto::ListRequest& request) {
  std::map<std::string_view, const proto::ObjectRecord*> matches;
  for (const uint32_t group : request.groups()) {
    for (const auto& [key, stored] : records_[group]) {
      if (key.starts_with(request.prefix()) && key > request.start_after()) {
        matches[key] = &stored.record;
      }
    }
  }
  FakeResponse response;
  if (request.asks_usage()) {
    response.reply.mutable_usage()->set_object_count(matches.size());
    return response;
  }
  std::string_view common_prefix;
  for (const auto& [key, record] : matches) {
    if (!common_prefix.empty() && key.starts_with(common_prefix)) continue;
    const size_t index = key.find(request.delimiter(), request.prefix().size());
    if (!request.delimiter().empty() && index != std::string_view::npos) {
      common_prefix = key.substr(0, index + request.delimiter().size());
    }
    if (static_cast<uint32_t>(response.reply.objects_size()) == request.limit()) {
      response.reply.set_truncated(true);
      break;
    }
    *response.reply.add_objects() = *record;
  }
  return response;
}

}  // namespace picket
