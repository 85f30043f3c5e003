// Implements FragmentStore on the other parts of the store.
#pragma once

#include "store/fragments/list_merger.h"
#include "store/read/cached_object_reader.h"
#include "store/segments/record_sequencer.h"

namespace picket {

class FragmentTables final : public FragmentStore {
 public:
  FragmentTables(StoreContext& context, SegmentPool& pool, RecordSequencer& sequencer,
                 IndexWriter& writer, GroupTable& groups, CachedObjectReader& reader)
      : context_(context),
        pool_(pool),
        sequencer_(sequencer),
        writer_(writer),
        groups_(groups),
        reader_(reader) {}

  // Recovery. Takes the fragment tables out of `groups`, and reads their bases. It blocks.
  Status load(std::vector<RecoveredGroup>& groups);

  [[nodiscard]] const std::map<FragmentTableId, FragmentTable>& get_tables() const override {
    return tables_;
  }
  void set_loss_listener(std::function<void(uint64_t)> on_loss) override;
  void set_rolled_back(FragmentTableId table, bool is_rolled_back) override;
  void write_base(FragmentTableId table, GroupId group,
                  const std::optional<FragmentBase>& base) override;
  void write_fragment(FragmentTableId table, const FragmentId& fragment, Buffer bytes,
                      std::optional<Version> mark, std::function<void()> done) override;
  void read_fragment(FragmentTableId table, const FragmentId& fragment, BodyRange range,
                     bool is_background, BodyDelayCallback on_body_delay,
                     Store::Done<Buffer> done) override;
  void merge_list(FragmentTableId table, FragmentMerge merge,
                  std::function<void(FragmentMergeResult)> done) override;
  void count_missing_fragments(FragmentTableId table, HashRange range,
                               Store::Done<FragmentCounts> done) override;
  void list_marked_fragments(FragmentTableId table, HashRange range,
                             Store::Done<KeptList> done) override;
  [[nodiscard]] bool are_missing_fragments_known() const override {
    return pool_.get_lost_ids().empty();
  }
  void sync_changes(std::function<void()> done) override {
    writer_.request_checkpoint(std::move(done));
  }

 private:
  TableId open_table(FragmentTableId table);
  void run_merge_step(const std::shared_ptr<ListMerger>& merger,
                      std::function<void(FragmentMergeResult)> done);

  StoreContext& context_;
  SegmentPool& pool_;
  RecordSequencer& sequencer_;
  IndexWriter& writer_;
  GroupTable& groups_;
  CachedObjectReader& reader_;
  std::map<FragmentTableId, FragmentTable> tables_;
};

}  // namespace picket
