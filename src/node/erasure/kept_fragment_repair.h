// E5: sends a group's holders the kept fragments that they lack.
//
// Only an absent copy has the rows of those bodies, so the holders' own lists take their place. A
// missing fragment is computed from k others, and stored with their mark. Its id has the checksum
// of the computed bytes, and a reader asks for the checksum in the row. So a wrong result would
// never be read (E1).
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "node/erasure/coding_scan.h"
#include "node/erasure/job_pipeline.h"

namespace picket {

// Whether the rounds of `group` check and repair kept fragments.
bool may_repair_kept_fragments(const ClusterMap& map, GroupId group);

class KeptFragmentRepair {
 public:
  struct SourceList {
    FragmentAddress address;
    bool is_holder = false;  // Otherwise it is a former holder.
    KeptList list;
  };
  // One body with at least k fragments, of which a holder lacks one.
  struct Task {
    Version mark;                                                 // The highest of `sources`.
    std::vector<std::pair<FragmentAddress, FragmentId>> sources;  // One for each of their indexes.
    std::vector<uint32_t> missing_indexes;
  };
  struct Plan {
    std::vector<Task> tasks;               // At most kMaxRoundBodyCount.
    std::vector<uint64_t> missing_counts;  // By fragment index, for all bodies.
    bool has_kept_fragments = false;
  };

  // Asks the holders, which have just answered the list of `rows`, and the former holders. Updates
  // `state`, and calls `on_listed` in a later event.
  KeptFragmentRepair(CodingContext& context, GroupCoding& state,
                     std::shared_ptr<const ListedRows> rows, std::function<void()> on_listed);

  // Call after `on_listed`. `done` runs in a later event.
  void store_fragments(std::function<void()> done);

  [[nodiscard]] bool has_tasks() const { return !tasks_.empty(); }
  [[nodiscard]] uint64_t get_stored_count() const { return stored_count_; }

 private:
  // Its callbacks share it, and the last one to end finishes the task.
  struct Job {
    const Task& task;
    std::function<void()> done;
    std::vector<Buffer> fragments;  // By index.
    size_t step_count = 0;
  };
  using JobPointer = std::shared_ptr<Job>;

  void request_list(FragmentAddress address, bool is_holder);
  void finish_request();
  void adopt_plan(Plan plan);
  void start_job(size_t task_index, std::function<void()> done);
  void compute_fragments(const JobPointer& job);
  void store_fragment(const JobPointer& job, uint32_t index, const Buffer& bytes);

  CodingContext& context_;
  const ClusterMap& map_ = context_.node.map;
  GroupCoding& state_;
  std::shared_ptr<const ListedRows> rows_;
  std::function<void()> on_listed_;
  std::vector<SourceList> lists_;
  std::set<uint32_t> listed_indexes_;  // Their holders have answered.
  size_t pending_request_count_ = 1;
  uint32_t silent_count_ = 0;  // Of the sources that are down, or have not answered.
  bool has_failed_request_ = false;
  std::vector<Task> tasks_;
  std::set<NodeId> failed_sources_;    // They have not answered a read.
  std::set<uint32_t> failed_indexes_;  // Their holders get no more fragments in this round.
  uint64_t stored_count_ = 0;
  std::optional<JobPipeline> pipeline_;
  Lifetime lifetime_;
};

}  // namespace picket
