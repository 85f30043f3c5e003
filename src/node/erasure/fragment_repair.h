// Sends the holders of one group the fragments that they lack.
//
// A fragment comes from a former holder if one has it, so a move decodes nothing. The others are
// computed from one copy of the body: this node's, else a decode, else that of another replica,
// which may be a former member (E11).
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "node/erasure/coding_scan.h"
#include "node/erasure/job_pipeline.h"

namespace picket {

// For the index of a ListedRow, the indexes of its missing fragments.
using MissingFragments = std::map<size_t, std::vector<uint32_t>>;

class FragmentRepair {
 public:
  // `done` may destroy this object.
  FragmentRepair(CodingContext& context, GroupCoding& state, std::shared_ptr<const ListedRows> rows,
                 const MissingFragments& missing, std::function<void()> done);

  [[nodiscard]] uint64_t get_stored_count() const { return stored_count_; }
  // E9: the indexes of the rows whose body no source could supply.
  [[nodiscard]] const std::set<size_t>& get_unavailable_rows() const { return unavailable_rows_; }
  // Whether that holds for the row although every source has answered.
  [[nodiscard]] bool is_lost(size_t row_index) const { return lost_rows_.contains(row_index); }

 private:
  struct Task {
    size_t row_index = 0;
    std::vector<uint32_t> fragment_indexes;
  };
  // Its callbacks share it, and the last one to end finishes the task.
  struct Job {
    size_t row_index = 0;
    const proto::ObjectRecord& record;
    std::function<void()> done;
    std::vector<uint32_t> uncopied_indexes;  // No former holder has these.
    size_t copy_count = 0;                   // Reads from former holders in progress.
    size_t step_count = 0;                   // All steps in progress.
  };
  using JobPointer = std::shared_ptr<Job>;

  static std::vector<Task> list_tasks(const MissingFragments& missing);
  [[nodiscard]] std::vector<NodeId> list_former_holders(uint32_t fragment_index) const;
  [[nodiscard]] uint64_t get_cost_bytes(size_t task_index) const;
  void start_job(size_t task_index, std::function<void()> done);
  void copy_fragment(const JobPointer& job, uint32_t index, std::vector<NodeId> sources);
  void finish_copy(const JobPointer& job);
  void read_local_body(const JobPointer& job);
  void decode_body(const JobPointer& job);
  void fetch_body(const JobPointer& job, bool are_fragments_lost);
  void compute_fragments(const JobPointer& job, const Buffer& body);
  void store_fragment(const JobPointer& job, uint32_t index, Buffer bytes);
  static void finish_step(const JobPointer& job);

  CodingContext& context_;
  const ClusterMap& map_ = context_.node.map;
  GroupCoding& state_;
  std::shared_ptr<const ListedRows> rows_;
  std::vector<Task> tasks_;
  std::set<uint32_t> failed_indexes_;  // Their holders get no more fragments in this round.
  std::set<NodeId> failed_sources_;    // Former holders that have not answered.
  std::set<size_t> unavailable_rows_;
  std::set<size_t> lost_rows_;
  uint64_t stored_count_ = 0;
  JobPipeline pipeline_;
  Lifetime lifetime_;
};

}  // namespace picket
