// Builds and sends a node's replies to clients.
#pragma once

#include <array>
#include <cstdint>

#include "base/metrics.h"
#include "base/runtime.h"
#include "client/records/hot_key_table.h"
#include "group/echo_table.h"
#include "group/output.h"
#include "map/cluster_map.h"
#include "proto/envelope.pb.h"

namespace picket {

class ClientOutbox {
 public:
  ClientOutbox(Runtime& runtime, const ClusterMap& map, EchoTable& echoes, HotKeyTable& hot_keys,
               BootId boot_id, bool has_body_directory)
      : runtime_(runtime),
        map_(map),
        echoes_(echoes),
        hot_keys_(hot_keys),
        boot_id_(boot_id),
        has_body_directory_(has_body_directory) {}

  // Returns the reply to fill; send_reply() must follow at once.
  proto::ClientReply& begin_reply(proto::ReplyStatus status, Epoch interval_epoch = {});
  void send_reply(const ClientCall& call, const Buffer* body = nullptr);

  void send_status(const ClientCall& call, proto::ReplyStatus status, std::string_view error = {});
  // S2: rejects a request and tells the client the group's current record.
  void send_feed_full(const ClientCall& call);
  void send_stale_epoch(const ClientCall& call, GroupId group);

  // Returns the share of the recent reads and writes whose clients' windows were closed.
  uint32_t measure_throttled_percent();

  [[nodiscard]] uint64_t get_reply_count(proto::ReplyStatus status) const {
    return reply_counts_.at(status);
  }
  // From a request's arrival to its reply.
  [[nodiscard]] const DurationHistogram& get_latencies(
      proto::ClientRequest::OperationCase operation) const {
    return latencies_.at(operation);
  }

 private:
  struct ThrottleSample {
    TimePoint start_time;
    uint64_t call_count = 0;
    uint64_t throttled_count = 0;
  };

  Runtime& runtime_;
  const ClusterMap& map_;
  EchoTable& echoes_;
  HotKeyTable& hot_keys_;
  BootId boot_id_;
  bool has_body_directory_;
  proto::Envelope envelope_;
  std::array<uint64_t, proto::ReplyStatus_ARRAYSIZE> reply_counts_{};
  uint64_t throttled_reply_count_ = 1;  // A client takes 0 for no count.
  ThrottleSample throttle_sample_;
  uint32_t throttled_percent_ = 0;  // Of the previous sample.
  std::array<DurationHistogram, proto::ClientRequest::kList + 1> latencies_;
};

}  // namespace picket
