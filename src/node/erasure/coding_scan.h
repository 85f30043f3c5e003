// Reads a group's index at a scrub point, for a round of erasure coding.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "node/erasure/coding_context.h"

namespace picket {

// The bodies that one round may encode or convert back, and the fragments that it may repair.
inline constexpr size_t kMaxRoundBodyCount = 4096;

// A pending or coded row. Its record has the key of a current object, and no metadata.
struct ListedRow {
  uint64_t placement_hash = 0;
  proto::ObjectRecord record;
};

// Sorted by placement hash and version.
using ListedRows = std::vector<ListedRow>;

struct CodingScanResult {
  std::shared_ptr<ListedRows> rows = std::make_shared<ListedRows>();
  // The oldest of the replicated bodies that are due for coding, oldest first.
  std::vector<proto::ObjectRecord> candidates;
  proto::CodingReport totals;  // Only the counts of bodies and bytes.
  IndexChecksum checksum;
  bool has_young_bodies = false;
};

class CodingScan {
 public:
  // The scan is of the index as it is now. `done` may destroy this object. It gets an error unless
  // the scan has passed its check (S21).
  CodingScan(CodingContext& context, GroupId group,
             std::function<void(Result<CodingScanResult>)> done);
  CodingScan(const CodingScan&) = delete;
  CodingScan& operator=(const CodingScan&) = delete;
  ~CodingScan() { node_.store.close_snapshot(snapshot_); }

 private:
  struct Candidate {
    int64_t time_us = 0;
    proto::ObjectRecord record;
  };

  void read_page(std::string start_after);
  void on_page(const Result<RecordPage>& page);
  void add_record(const proto::ObjectRecord& record, int64_t now_us);
  void keep_oldest_candidates();
  void finish_scan();

  NodeContext& node_;
  const NodeSettings& settings_;
  GroupId group_;
  std::function<void(Result<CodingScanResult>)> done_;
  SnapshotId snapshot_;
  CodingScanResult result_;
  std::vector<Candidate> candidates_;
  std::map<ErasureCode, uint64_t> coded_bytes_;
  Lifetime lifetime_;
};

// Returns the encoded list of the fragments that `table` must hold. Any thread may call it.
Buffer make_fragment_list(const ListedRows& rows, FragmentTableId table);
// Returns the index of the row of `fragment`, if there is one.
std::optional<size_t> find_listed_row(const ListedRows& rows, const FragmentId& fragment);

}  // namespace picket
