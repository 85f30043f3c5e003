// Records the clients' writes of objects in some buckets, and the log position of each. It takes
// the positions from the request tables that nodes write to their indexes, so it also knows the
// writes whose outcome no client has learned.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/group_layout.h"
#include "proto/client.pb.h"
#include "store/index/key_value_index.h"
#include "support/network.h"

namespace picket::sim {

struct RecordedWrite {
  proto::WriteRequest request;
  Duration send_time{};
  Duration commit_time = Duration::max();  // It was committed by then.
  std::optional<proto::RequestRecord> record;
  std::vector<proto::ClientReply> replies;  // Those with a logged result.
};

class WriteRecorder {
 public:
  using RequestId = std::pair<uint64_t, uint64_t>;

  // Until this call, it ignores all events of `bucket`.
  void watch_bucket(BucketId bucket) { buckets_.insert(bucket); }
  void on_message(const MessageView& message, Duration now);
  void on_index_write(std::span<const IndexChange> changes, GroupLayout layout, Duration now);

  [[nodiscard]] const std::map<RequestId, RecordedWrite>& get_writes() const { return writes_; }

 private:
  std::set<BucketId> buckets_;
  std::map<RequestId, RecordedWrite> writes_;
  std::map<std::pair<Endpoint, uint64_t>, RequestId> attempts_;  // By sender and tag.
};

}  // namespace picket::sim
