// The file `store-state`, which the store rewrites on each probe of the disk.
//
// It is evidence about the other files. It names the last durable frame, which no later frame
// vouches for on an idle node, so that damage to it is not taken for a torn write. It also shows
// that an index was lost, and keeps the node's identity if that happens. Writes alternate between
// two slots, so a torn one loses nothing.
//
// A body directory has such a file too, `body-state`, with its owner and its token (S30).
#pragma once

#include <functional>
#include <vector>

#include "base/recovery_reader.h"
#include "proto/store.pb.h"
#include "store/store_context.h"

namespace picket {

inline constexpr const char* kStateFileName = "store-state";
inline constexpr const char* kBodyStateFileName = "body-state";

// Blocks. The state is empty if no slot is intact.
Result<disk_format::State> read_state_file(RecoveryReader& reader,
                                           const std::string& name = kStateFileName);

class StateFile {
 public:
  StateFile(StoreContext& context, Disk& disk, std::string name)
      : context_(context), disk_(disk), name_(std::move(name)) {}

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
  Disk& disk_;
  std::string name_;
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
