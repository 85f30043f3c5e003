// The file `store-state`, which the store rewrites on each probe of the disk.
//
// It is evidence about the other files. It names the last durable frame, which no later frame
// vouches for on an idle node, so that damage to it is not taken for a torn write. It also shows
// that an index was lost, and keeps the node's identity if that happens. Writes alternate between
// two slots, so a torn one loses nothing.
#pragma once

#include <functional>
#include <vector>

#include "base/recovery_reader.h"
#include "proto/store.pb.h"
#include "store/store_context.h"

namespace picket {

// Blocks. The state is empty if no slot is intact.
Result<disk_format::State> read_state_file(RecoveryReader& reader);

class StateFile {
 public:
  explicit StateFile(StoreContext& context) : context_(context) {}

  // Blocks.
  Status load(RecoveryReader& reader, const std::vector<FileInfo>& files);
  disk_format::State& get_state() { return state_; }
  [[nodiscard]] bool has_file() const { return has_file_; }
  // `done`, which may be empty, also runs if the disk has no space for the file.
  void write_state(std::function<void()> done);
  // Writes the state, and measures a read unless others have been measured since the last probe.
  void probe_disk();

 private:
  void start_write();
  void create_file();
  void finish_write();

  StoreContext& context_;
  disk_format::State state_;
  bool has_file_ = false;
  bool is_writing_ = false;
  bool is_reading_ = false;
  bool needs_write_ = false;
  uint64_t probed_read_count_ = 0;
  std::vector<std::function<void()>> next_callbacks_;
  std::vector<std::function<void()>> current_callbacks_;
};

}  // namespace picket
