// The fragments that a node holds of erasure-coded bodies: the part of the Store below a holder.
//
// Each table is a store group with a reserved id, so its fragments are compacted, verified and
// counted like any body. No log record creates or removes a row, so those changes survive a power
// loss only after sync_changes(). A crash keeps a prefix of the calls. No `done` runs at once,
// except that of a read.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/group_layout.h"
#include "erasure/fragment.h"
#include "store/store.h"

namespace picket {

GroupId get_store_group(FragmentTableId table);
[[nodiscard]] bool is_fragment_group(GroupId group);

// What a table stores for the range of one group.
struct FragmentBase {
  Version version;             // Of the last merged list. 0 before the first.
  uint64_t list_checksum = 0;  // 0 unless each listed fragment has a row.
  bool is_released = false;    // E6: the rows no longer reflect that list.
  // As of the last merge.
  uint64_t stored_bytes = 0;
  uint64_t kept_count = 0;
  Version kept_base;  // E5: the highest mark of a kept fragment.

  bool operator==(const FragmentBase&) const = default;
};

struct FragmentTable {
  bool is_rolled_back = false;  // E12
  std::map<GroupId, FragmentBase> bases;
};

// Compares the rows of `range` with `list`. A listed row loses its mark. An unlisted one is removed
// if it has no fragment, and otherwise gets the mark `previous_base` unless it has one (E5).
struct FragmentMerge {
  HashRange range;
  std::vector<FragmentId> list;  // Sorted, and within `range`.
  Version previous_base;
  bool adds_rows = false;  // For the listed fragments that have none.
  bool may_erase = false;  // Unlisted fragments that are not kept.
  // Instead of a list: the marks up to this one become 0, and no other row changes.
  std::optional<Version> discarded_mark;
  // Whether a fragment with this mark is kept. It runs on another thread.
  std::function<bool(Version)> is_kept;
};

struct FragmentCounts {
  uint64_t count = 0;
  uint64_t bytes = 0;
  uint64_t absent_count = 0;  // Of `count`: the rows without a location.
  uint64_t marked_count = 0;  // The other fields omit the rows with a mark.
};

struct FragmentMergeResult {
  std::vector<FragmentId> missing_fragments;  // Of the list.
  uint64_t stored_bytes = 0;
  uint64_t kept_count = 0;
  Version kept_base;
  uint64_t damaged_marked_count = 0;  // Of the unlisted rows that remain.
};

class FragmentStore {
 public:
  virtual ~FragmentStore() = default;

  [[nodiscard]] virtual const std::map<FragmentTableId, FragmentTable>& get_tables() const = 0;
  // `on_loss` learns the placement hash of each stored fragment that becomes missing.
  virtual void set_loss_listener(std::function<void(uint64_t)> on_loss) = 0;
  // Is durable as Store::set_rolled_back() is. Any change creates the table.
  virtual void set_rolled_back(FragmentTableId table, bool is_rolled_back) = 0;
  // Without `base`, removes it. Consecutive calls are atomic together.
  virtual void write_base(FragmentTableId table, GroupId group,
                          const std::optional<FragmentBase>& base) = 0;

  // The caller has verified `bytes`. `mark` also replaces that of an existing row, if it has one.
  virtual void write_fragment(FragmentTableId table, const FragmentId& fragment, Buffer bytes,
                              std::optional<Version> mark, std::function<void()> done) = 0;
  // The result is verified. Fails with kNotFound if the fragment is absent or unreadable.
  // `on_body_delay` is as in Store::read_range().
  virtual void read_fragment(FragmentTableId table, const FragmentId& fragment, BodyRange range,
                             bool is_background, BodyDelayCallback on_body_delay,
                             Store::Done<Buffer> done) = 0;
  // Works in steps, each of which is atomic. A failure stops the node.
  virtual void merge_list(FragmentTableId table, FragmentMerge merge,
                          std::function<void(FragmentMergeResult)> done) = 0;
  // It reads nothing if the whole table lacks no fragment.
  virtual void count_missing_fragments(FragmentTableId table, HashRange range,
                                       Store::Done<FragmentCounts> done) = 0;
  // The rows that have a mark, and a fragment that is not known to be damaged.
  virtual void list_marked_fragments(FragmentTableId table, HashRange range,
                                     Store::Done<KeptList> done) = 0;
  // False while the store still looks for the rows whose segment is gone.
  [[nodiscard]] virtual bool are_missing_fragments_known() const = 0;
  // Calls `done` when all earlier changes are durable.
  virtual void sync_changes(std::function<void()> done) = 0;
};

}  // namespace picket
