// Decides what a node's fragment tables store and erase (E2 to E6, E12).
//
// The merges and releases of one table run one after the other, and each checks the map and the
// stored base when its turn comes. So no list takes effect after a later one. A table has a base
// for each group of which it may have rows, or for that group's ancestor, and its bases never
// overlap.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/runtime.h"
#include "map/cluster_map.h"
#include "proto/fragment.pb.h"
#include "proto/monitor.pb.h"
#include "store/fragment_store.h"

namespace picket {

struct HolderContext {
  Runtime& runtime;
  Store& store;
  const ClusterMap& map;
  Member self;
  BootId boot_id{};
};

// E12, for a disk with damage: marks the tables that the map assigns to `self` and the disk lacks,
// and with `includes_stored` all others too.
void mark_tables_rolled_back(FragmentStore& store, const ClusterMap& map, Member self,
                             bool includes_stored);

class FragmentHolder {
 public:
  struct Answer {
    proto::FragmentRangeState state;
    Buffer missing_list;  // Only after a merge. After list_kept(), the lists of `marks`.
    std::vector<proto::FragmentMark> marks;
  };
  using Done = std::function<void(Result<Answer>)>;

  explicit FragmentHolder(const HolderContext& context)
      : context_(context), store_(context.store.get_fragments()) {
    clear_rollbacks();
  }

  // The node's map is at least the sender's. `done` may run at once.
  void store_fragment(FragmentTableId table, const FragmentId& fragment, const Buffer& bytes,
                      std::optional<Version> mark, std::function<void(Status)> done);
  void merge_list(FragmentTableId table, const proto::FragmentRequest::Merge& request,
                  const Buffer& list, Done done);
  void query_state(FragmentTableId table, GroupId group, Done done);
  void list_kept(FragmentTableId table, GroupId group, Done done);

  void on_release(const proto::FragmentRelease& release);
  // E12: call after each map.
  void clear_rollbacks();
  void fill_report(proto::NodeReport& report) const;

 private:
  // What this process has last answered for a group.
  struct AnsweredRange {
    uint64_t missing_count = 0;
    bool is_merged = false;
  };

  struct TableState {
    std::deque<std::function<void()>> jobs;  // The first one runs.
    std::set<GroupId> releasing_groups;      // Those with a job that releases or discards.
    std::map<GroupId, AnsweredRange> answered_ranges;
    uint64_t unsynced_merge_count = 0;
  };

  [[nodiscard]] bool is_holder(FragmentTableId table, GroupId group) const;
  // Returns the group's base, which may be that of an ancestor.
  [[nodiscard]] std::optional<std::pair<GroupId, FragmentBase>> find_base(FragmentTableId table,
                                                                          GroupId group) const;
  // Gives the group a base of its own, and returns it.
  FragmentBase open_base(FragmentTableId table, GroupId group);
  void add_job(FragmentTableId table, std::function<void()> job);
  void finish_job(FragmentTableId table);

  [[nodiscard]] Status check_merge(FragmentTableId table, GroupId group, Version base) const;
  void start_merge(FragmentTableId table, const proto::FragmentRequest::Merge& request,
                   Result<std::vector<FragmentId>> list, const Done& done);
  void answer_merge(FragmentTableId table, GroupId group, const FragmentBase& base,
                    FragmentMergeResult result, const Done& done);
  proto::FragmentRangeState record_answer(FragmentTableId table, GroupId group,
                                          const FragmentBase& base, FragmentCounts missing);
  // Whether this node loses more bytes of full copies than it gains in fragments. If so, coding
  // may take it beyond kMaxFill meanwhile.
  bool does_coding_free_space();
  [[nodiscard]] bool may_release(const proto::FragmentRelease::Range& range) const;
  void release_group(const proto::FragmentRelease::Range& range, GroupId group);
  void discard_marks(FragmentTableId table, GroupId group, Version highest_mark);
  void finish_release(FragmentTableId table, GroupId group);
  // Whether the range has been released, and the map still protects what remains of it.
  [[nodiscard]] bool is_kept(GroupId group, const FragmentBase& base) const;
  [[nodiscard]] bool is_complete(FragmentTableId table) const;

  const HolderContext context_;
  FragmentStore& store_;
  std::map<FragmentTableId, TableState> states_;
  TimePoint discard_time_ = TimePoint::min();  // Of the last request to discard marks.
  std::optional<Epoch> coding_effect_epoch_;   // Of the map from which the next value is computed.
  bool coding_frees_space_ = false;
};

}  // namespace picket
