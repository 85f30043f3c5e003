// The production Disk: a directory of files, written with O_DIRECT and RWF_DSYNC through io_uring.
//
// It keeps no unsynced data: a write is either not yet issued, or on its way to stable storage.
// A write for which the file system has no space takes it from the ballast, or waits for some.
// It confirms nothing in a file or directory that its path no longer leads to (identity_watcher.h).
// Names that start with '.' are reserved for it, and list_files() omits them and subdirectories.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/disk.h"
#include "base/metrics.h"
#include "base/settings.h"
#include "io/fault_source.h"
#include "io/io_loop.h"

namespace picket {

struct DiskSettings {
  std::string marker_file;  // If empty, get_default_marker_path().
  // Not configurable. The server's role and id, as in "node-3". If both this and `marker_file` are
  // empty, the marker does not outlive the disk object.
  std::string marker_owner;
  // Off, reads use the page cache, which serves a repeated read without the device. Turn it on to
  // keep a node's memory use fixed, or to measure cold reads (journal/disk-io.md).
  bool direct_reads = false;
  bool use_io_uring = true;  // A thread pool serves if this is off, or if the kernel refuses.
  uint64_t max_open_files = 4096;
  std::string kind = "auto";
  // Not configurable. It selects the injected faults and the names of the metrics.
  DiskDevice device = DiskDevice::kData;

  void register_settings(SettingRegistry& registry);
};

class FileDisk : public Disk {
 public:
  // Creates `directory` if needed, and locks it against other processes. `loop` must outlive the
  // disk, and supplies the injected faults. Destruction waits for the operations that the kernel
  // has, and runs no callback.
  static Result<std::unique_ptr<FileDisk>> open(IoLoop& loop, const std::string& directory,
                                                const DiskSettings& settings);

  // Also stops the loop if `name`, a file that another component keeps in a subdirectory, is
  // removed or replaced. Blocks.
  virtual Status watch_file(const std::string& name) = 0;
  virtual void collect_metrics(MetricSink& sink) const = 0;
};

// Leaves `directory` and its marker as a power loss would, after their process has been killed:
// removes the marker of any owner, and the files that were never synced. Also cleans up after a
// deleted cluster.
Status discard_volatile_state(const std::string& directory, const DiskSettings& settings);

}  // namespace picket
