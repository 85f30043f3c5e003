// Collects the state changes of one round into log entries, and keeps the group's totals in step.
#pragma once

#include <cstdint>
#include <optional>

#include "node/erasure/coding_context.h"

namespace picket {

// Returns nothing unless this node serves the group in the interval of `state`.
std::optional<CodingLog> find_coding_log(const CodingContext& context, const GroupCoding& state);

class ChangeLogger {
 public:
  ChangeLogger(CodingContext& context, GroupCoding& state) : context_(context), state_(state) {}

  // The change is logged when its entry is full, or by flush_rows(). Once an entry could not be
  // logged, no later one is.
  void add_row(const proto::ObjectRecord& record, proto::CodingState old_state,
               proto::CodingState new_state);
  void flush_rows();

  [[nodiscard]] bool has_logged() const { return last_sequence_ != 0; }
  [[nodiscard]] uint64_t get_last_sequence() const { return last_sequence_; }

 private:
  void adjust_totals(proto::CodingState state, bool is_added, uint64_t count);

  CodingContext& context_;
  GroupCoding& state_;
  proto::CodingChange change_;
  uint64_t entry_bytes_ = 0;
  uint64_t body_bytes_ = 0;
  uint64_t last_sequence_ = 0;
  bool has_failed_ = false;
};

}  // namespace picket
