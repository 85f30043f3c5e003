// A group's request-id table (S6): the result of every recent write in the log, committed or not.
//
// Records expire, so the table also knows which writes it may have forgotten. Every attempt of a
// write carries the same origin, and each record bounds the origins of all earlier ones. A write
// whose origin is after the oldest record's bound is therefore in the table, or was never logged.
// That holds whatever any clock does. The retention only ensures that a write whose client runs
// passes this test until its timeout. For a client that was frozen, a primary also knows whose ids
// it has removed itself.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/types.h"
#include "proto/object.pb.h"

namespace picket {

struct WriteResult {
  Version version;
  bool condition_failed = false;
  // As in proto::VersionResult.
  bool is_versioned = false;
  bool is_delete_marker = false;
  Version changed_version;
};

WriteResult make_write_result(const proto::LogEntry& entry);

// An interval, and a time on the deadline clock of its primary.
using WriteOrigin = std::pair<Epoch, int64_t>;

class RequestTable {
 public:
  using RequestId = std::pair<uint64_t, uint64_t>;  // Client id and request sequence.
  static constexpr Duration kRetention = kMaxRequestTimeout + std::chrono::seconds(5);
  static constexpr size_t kMaxExpiredClientCount = 1024;
  // In a smaller table, a record is old only kRetention after it was added.
  static constexpr size_t kMinDatedRecordCount = 512;

  // Records are added in the order of their sequences.
  void add_entry(const proto::LogEntry& entry, TimePoint now);
  void reset(const std::vector<proto::RequestRecord>& records, TimePoint now);
  void remove_after(uint64_t sequence);
  // Removes the records whose successor is old, and at most at `applied_sequence`. Returns the
  // highest sequence removed, or 0.
  uint64_t expire_records(uint64_t applied_sequence, TimePoint now);

  // Only a primary looks records up, so only it pays for the hash index.
  void set_indexed(bool is_indexed);
  [[nodiscard]] std::optional<WriteResult> find_result(RequestId id) const;
  [[nodiscard]] bool may_have_expired(RequestId id, WriteOrigin origin) const;

  [[nodiscard]] std::vector<proto::RequestRecord> export_records(uint64_t last_sequence) const;
  [[nodiscard]] size_t size() const { return records_.size(); }

 private:
  struct Record {
    RequestId id;
    WriteResult result;
    int64_t origin_bound_ns = 0;
    TimePoint time;
  };

  void add_record(const Record& record);
  // A replica that catches up adds a day's records within minutes. Returns the sequence of the last
  // record that the newest one's origin bound shows to be old, or 0.
  [[nodiscard]] uint64_t find_old_sequence() const;
  // Of the origins of all removed records.
  [[nodiscard]] WriteOrigin get_origin_bound() const;
  void forget_expired_sequences();

  std::deque<Record> records_;
  bool is_indexed_ = false;
  boost::unordered_flat_map<RequestId, WriteResult> index_;
  // While indexed: each client's highest removed request sequence, and get_origin_bound() from when
  // that map was last empty.
  boost::unordered_flat_map<uint64_t, uint64_t> expired_sequences_;
  WriteOrigin forgotten_bound_;
};

}  // namespace picket
