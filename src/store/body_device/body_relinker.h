// Finds missing bodies in the files of the body directory, and gives them back to their rows (S33).
//
// A row has one location. A repair that ran beside another directory has replaced it, so the
// directory that returns holds bodies that no row names. But each extent starts with a header.
// A *pass* reads the headers of some files in batches, and looks for missing rows with the same
// size and checksum. It verifies each such body, and logs its location as that of a new copy.
//
// A pass follows each start that finds a loss, and until it has covered a file, that file is
// neither swept nor removed. A stalled repair also starts one, for the files with unknown bodies:
// their rows may be newer than the start. A pass ends early once no body is missing.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "store/body_device/body_directory.h"
#include "store/segments/segment_log.h"

namespace picket {

class BodyRelinker {
 public:
  BodyRelinker(StoreContext& context, BodyDirectory& directory, SegmentPool& pool, SegmentLog& log,
               IndexWriter& writer, GroupTable& groups)
      : context_(context),
        directory_(directory),
        pool_(pool),
        log_(log),
        writer_(writer),
        groups_(groups) {}

  void on_tick();
  // Whether a pass is running, or one is still to come for the rows that `table` lacks.
  [[nodiscard]] bool may_find_bodies(TableId table) const;

 private:
  struct File {
    SegmentName name;
    uint64_t size = 0;
    bool is_orphan = false;
    bool has_failed = false;  // It may hold a body that this pass has not seen.
  };
  struct FoundExtent {
    size_t file_index = 0;
    uint32_t body_offset = 0;

    bool operator==(const FoundExtent&) const = default;
  };
  // The checksum, size and version. A body that was written ahead of its entry has the version 0.
  using BodyId = std::tuple<uint64_t, uint32_t, Version>;
  struct Match {
    BodyReference body;
    BodyId id;
    FoundExtent extent;
  };

  // By table, without zeros. The unapplied entries count as table 0.
  using MissingCounts = std::map<TableId, uint64_t>;

  [[nodiscard]] MissingCounts count_missing_bodies() const;
  [[nodiscard]] bool has_unknown_files() const;
  void start_pass();
  void finish_pass();
  void read_next_file();
  void read_headers(uint64_t offset, uint64_t max_length);
  // Returns the offset at which the next header may start.
  uint64_t add_extents(uint64_t offset, std::string_view bytes);
  void start_matching();
  void match_rows(std::string first_row_key);
  void add_match(BodyReference body);
  void verify_next_match();
  void discard_extent(const Match& match);
  void link_body(const Match& match);
  void finish_batch();

  StoreContext& context_;
  BodyDirectory& directory_;
  SegmentPool& pool_;
  SegmentLog& log_;
  IndexWriter& writer_;
  GroupTable& groups_;

  MissingCounts missing_counts_;  // At the last tick.
  MissingCounts counts_after_pass_;
  TimePoint count_change_time_;
  TimePoint pass_start_time_;
  TimePoint retry_time_;
  uint64_t linked_count_ = 0;
  bool has_new_rows_ = false;  // Since the start of the pass, whose earlier batches lack them.

  std::vector<File> files_;      // Empty between two passes.
  size_t first_file_index_ = 0;  // Of the batch.
  size_t file_index_ = 0;        // The one being read, which is also the end of the batch.
  // While a background job matches rows, only that job uses these.
  std::multimap<BodyId, FoundExtent> extents_;
  std::vector<Match> matches_;
  std::string next_row_key_;  // Empty after the last missing row.
  bool has_discarded_extent_ = false;
};

}  // namespace picket
