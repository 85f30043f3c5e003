// A hash table by segment id, for use on the loop. One table for the 200,000 segments of a full
// node would take 5 ms to rehash, so it is divided into shards.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

namespace picket {

template <class Value>
class SegmentIdMap {
 public:
  // Inserts a default value if there is none.
  Value& operator[](uint64_t id) { return shards_.at(id % kShardCount)[id]; }
  void erase(uint64_t id) { shards_.at(id % kShardCount).erase(id); }

  [[nodiscard]] const Value* find_value(uint64_t id) const {
    const auto& shard = shards_.at(id % kShardCount);
    const auto found = shard.find(id);
    return found == shard.end() ? nullptr : &found->second;
  }

 private:
  static constexpr size_t kShardCount = 64;

  std::array<boost::unordered_flat_map<uint64_t, Value>, kShardCount> shards_;
};

}  // namespace picket
