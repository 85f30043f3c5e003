// Ties a body directory to the index, so that a start knows which bodies it really holds (S30).
//
// Its files only grow by appends, and the index has the salt and the end of each. A file that is
// absent, shorter or another one has therefore lost known bodies. Only an erasure in place changes
// a file without that evidence. So it first replaces a random *token*, which both directories hold.
// If their tokens differ, no body counts until it has been read again.
//
// Such bodies are missing but keep their locations, because the right directory may return. If a
// repair has replaced a location by then, BodyRelinker finds the body.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "store/group_table.h"
#include "store/startup/state_file.h"

namespace picket {

// The error for a body directory that still holds `name`, which belongs in the data directory.
Status make_unfinished_move_error(std::string_view name);

class BodyDirectory {
 public:
  using FileRows = std::map<uint64_t, disk_format::FileRow>;

  BodyDirectory(StoreContext& context, SegmentPool& pool, IndexWriter& writer, GroupTable& groups)
      : context_(context), pool_(pool), writer_(writer), groups_(groups) {}

  // These four block, and are called in this order.

  // Adds its files to `segments`, which are those of the data directory with `boot`. Fails if it
  // belongs to another cluster, or to another than `node`, which defaults to that of `boot`.
  Status load(std::optional<NodeId> node, const disk_format::Boot& boot, FoundSegments& segments);
  // Directly after a move, neither directory names the other. Fails if a file then contradicts
  // `rows` or `log`, which must be current, and none has a salt that they name. A file that they do
  // not name proves nothing: it may be dead, or an orphan of a lost index.
  Status check_moved_files(const disk_format::Checkpoint& checkpoint, const FileRows& rows,
                           const std::vector<ScannedItem>& log, const FoundSegments& segments);
  // Keeps the extent segments that `rows` or `log` name, and adds those that are absent.
  void match_files(const disk_format::Checkpoint& checkpoint, FileRows& rows,
                   const std::vector<ScannedItem>& log, FoundSegments& segments);
  // After the replay: marks the bodies that the directory may lack as missing, durably.
  Status mark_lost_bodies();

  // Whether the directory may lack the body, by its files and its token at the start.
  [[nodiscard]] bool may_lack_body(BodyLocation location, uint64_t size) const;
  [[nodiscard]] uint64_t get_cluster_id() { return state_file_.get_state().boot().cluster_id(); }
  // Writes the directory's token and owner, if they have changed. Stops the store once the device
  // has failed to read the state file for a while, although that was written anew.
  void on_tick();
  // Takes a checkpoint under a new token, and stores that token. `done` learns whether it has.
  void replace_token(std::function<void(bool)> done);

  // Adds the orphan `name` to the pool, durably. `done` gets its new name, or nothing on failure.
  void adopt_orphan(SegmentName name, std::function<void(std::optional<SegmentName>)> done);

  SegmentFiles& get_files() { return files_; }

 private:
  struct StoredBody {
    uint32_t offset = 0;
    uint32_t size = 0;
    uint64_t checksum = 0;
  };
  using FileBodies = std::map<uint64_t, std::vector<StoredBody>>;  // By file id.

  // Returns the bodies to verify in the next few files, from `first_id` on.
  Result<FileBodies> list_moved_bodies(uint64_t first_id);
  Result<bool> are_moved_bodies_intact();
  Status mark_rows(uint64_t& marked_count);
  void probe_device();
  void write_state(std::function<void(bool)> done);

  StoreContext& context_;
  SegmentPool& pool_;
  IndexWriter& writer_;
  GroupTable& groups_;
  StateFile state_file_{context_, context_.body_queue->get_disk(), kBodyStateFileName};
  SegmentFiles files_{context_, context_.body_queue.get()};
  std::multimap<uint64_t, Segment> duplicate_files_;  // By id, until match_files().
  std::set<uint64_t> used_ids_;  // Of the files that the start has matched, and of adopted ones.
  NodeId node_{};
  bool has_other_token_ = false;  // Or has none, and is an older copy of moved files.
  // It has no state file, not even the empty one that a move gives a directory that stays in place.
  bool has_copied_files_ = false;
  bool is_writing_state_ = false;
  bool is_probing_ = false;
  uint32_t failed_probe_count_ = 0;  // Consecutive ones.
};

}  // namespace picket
