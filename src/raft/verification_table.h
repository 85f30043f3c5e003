// The latest verification of each monitor that this monitor knows of (S16).
//
// A marker shows that a directory has lost nothing, but not that its monitor has run nowhere else
// since. A run on another directory began unverified, so it has raised that monitor's position
// here. The table is in every message and record, so it is durable wherever the verification's
// entry is, and every later majority has a monitor that knows of it.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "proto/raft.pb.h"

namespace picket::raft {

class VerificationTable {
 public:
  using Encoded = google::protobuf::RepeatedPtrField<proto::RaftVerification>;

  // Returns whether this is later than the known verification of monitor `id`.
  bool raise_position(uint32_t id, uint64_t term, uint64_t index);
  // Returns the monitors whose positions rose. Positions after `max_term` are invalid.
  std::vector<uint32_t> merge_positions(const Encoded& encoded, uint64_t max_term);
  // Whether `encoded` lacks the latest verification of monitor `id`.
  [[nodiscard]] bool is_ahead_of(const Encoded& encoded, uint32_t id) const;
  void encode_positions(Encoded& output) const;

 private:
  std::map<uint32_t, std::pair<uint64_t, uint64_t>> positions_;  // Term and index.
};

}  // namespace picket::raft
