// A real ClientCore among one fake monitor and scripted fake nodes. By default the nodes answer
// from one shared table; a test replaces `handler` to drop, delay or change their replies.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/client_core.h"
#include "proto/envelope.pb.h"
#include "support/world.h"

namespace picket {

struct FakeRequest {
  uint32_t node = 0;
  proto::ClientRequest message;
  Buffer body;
  Duration arrival_time{};

  [[nodiscard]] bool is_read(proto::ReadKind kind) const {
    return message.has_read() && message.read().kind() == kind;
  }
};

struct FakeResponse {
  proto::ClientReply reply;  // Its tag, epoch, boot id and clock are filled in.
  Buffer body;
  Duration delay{};
};

FakeResponse make_refusal(proto::ReplyStatus status);

struct FakeClusterOptions {
  uint32_t node_count = 3;
  uint32_t group_count = 1;  // Group g has primary g and the next two nodes, modulo node_count.
  ClientSettings settings;
};

class FakeCluster {
 public:
  static constexpr const char* kBucket = "photos";
  static constexpr BucketId kBucketId{1};

  // Returns once the client has the map.
  explicit FakeCluster(const FakeClusterOptions& options = {});
  ~FakeCluster();

  // Answers as a correct node does.
  FakeResponse serve(const FakeRequest& request);
  // Writes an object of kBucket, as another client would.
  void store_object(const std::string& key, const std::string& body);
  // Starts a new interval of group 0 in the next epoch.
  void change_primary(uint32_t node);
  // Splits the next `count` groups in the next epoch. Each second child gets another primary.
  void split_groups(uint32_t count);
  // Sends `map` to the client. Without this call, only the nodes know of a change.
  void publish_map();
  void restart_node(uint32_t node);
  sim::Host& get_host(uint32_t node) { return *node_hosts_.at(node); }
  [[nodiscard]] size_t count_requests(const std::function<bool(const FakeRequest&)>& filter) const;

  sim::World world{1};
  ClusterMap map;
  ClientCore* client = nullptr;
  sim::Host* client_host = nullptr;
  std::deque<FakeRequest> requests;
  // No response means that the node stays silent.
  std::function<std::optional<FakeResponse>(const FakeRequest&)> handler;

 private:
  class Node;
  class Monitor;

  struct StoredRecord {
    proto::ObjectRecord record;
    Buffer body;
  };

  void start_node(uint32_t node);
  FakeResponse serve_read(const proto::ReadRequest& request);
  FakeResponse serve_write(const FakeRequest& request);
  FakeResponse serve_list(const proto::ListRequest& request);
  Version store_record(proto::ObjectRecord record, Buffer body);

  std::vector<sim::Host*> node_hosts_;
  Monitor* monitor_ = nullptr;
  std::vector<std::map<std::string, StoredRecord>> records_;  // By group.
  std::map<uint64_t, FakeResponse> write_results_;            // By request sequence.
  uint64_t last_sequence_ = 0;
};

}  // namespace picket
