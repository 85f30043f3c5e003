// A reference model of the versions in one bucket. Each key has a stack of versions, as in S3.
//
// A search for a linearization would be exponential in the writes with unknown outcomes. So the
// model takes only the order of the writes, and the bucket's state at each, from the request tables
// that nodes write to their indexes. It executes the clients' requests in that order, and checks
// every reply to a write and every read against the result.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "picket/client.h"
#include "simulation/cluster/write_recorder.h"

namespace picket::sim {

// A read of one key that had an answer.
struct VersionRead {
  enum class Type : uint8_t { kGet, kStat, kList };
  Type type = Type::kGet;
  std::string key;
  std::string version_id;  // If empty, of the current object.
  Duration start_time{};
  Duration end_time{};
  std::vector<ObjectInfo> versions;  // Newest first. Empty if nothing was found.
};

struct VersioningCall {
  Versioning versioning = Versioning::kOff;
  Duration start_time{};
  Duration end_time = Duration::max();
  bool is_ok = false;
};

class VersionModel {
 public:
  explicit VersionModel(WriteRecorder& recorder) : recorder_(recorder) {}

  void watch_bucket(BucketId bucket) { recorder_.watch_bucket(bucket_.emplace(bucket)); }
  void add_read(VersionRead read) { reads_[read.key].push_back(std::move(read)); }
  // The reference stays valid.
  VersioningCall& add_versioning_call(VersioningCall call) {
    return versioning_calls_.emplace_back(call);
  }

  // Every acknowledged write must have reached an index.
  [[nodiscard]] std::vector<std::string> find_violations() const;

 private:
  using Write = RecordedWrite;

  [[nodiscard]] bool may_have_state(Versioning versioning, const Write& write) const;
  // Returns the first violation. `writes` are the key's committed ones, in the order of the log.
  [[nodiscard]] std::optional<std::string> check_key(const std::string& key,
                                                     const std::vector<const Write*>& writes) const;

  std::optional<BucketId> bucket_;
  WriteRecorder& recorder_;
  std::map<std::string, std::vector<VersionRead>> reads_;
  // A new bucket has no versioning.
  std::deque<VersioningCall> versioning_calls_{{Versioning::kOff, {}, {}, true}};
};

}  // namespace picket::sim
