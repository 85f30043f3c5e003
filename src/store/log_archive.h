// Reads the archived entries of a group, and removes those that are no longer needed.
//
// GroupTable writes the rows, in the batches that apply their entries. Rows may overlap after an
// archive was stopped and started again, and damage may leave a gap. A read checks for both.
#pragma once

#include "store/group_table.h"
#include "store/store_context.h"

namespace picket {

class LogArchive {
 public:
  LogArchive(StoreContext& context, SegmentPool& pool, IndexWriter& writer, GroupTable& groups)
      : context_(context), pool_(pool), writer_(writer), groups_(groups) {}

  // As Store::read_archive().
  void read_page(GroupId group, uint64_t sequence, Store::Done<ArchivePage> done);
  // Starts a pass that removes unneeded rows, if there may be any.
  void on_tick();

 private:
  [[nodiscard]] bool can_remove_rows() const;
  void remove_rows(std::string begin);

  StoreContext& context_;
  SegmentPool& pool_;
  IndexWriter& writer_;
  GroupTable& groups_;
  std::optional<uint64_t> stop_count_;  // Of the groups, when the last complete pass began.
  bool is_removing_ = false;
  bool has_removed_rows_ = false;  // Since this class last requested a checkpoint.
};

}  // namespace picket
