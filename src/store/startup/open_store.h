// Opens the store of one data directory.
#pragma once

#include <memory>
#include <optional>

#include "base/disk.h"
#include "base/runtime.h"
#include "picket/result.h"
#include "store/index/key_value_index.h"
#include "store/store.h"
#include "store/store_settings.h"

namespace picket {

struct BodyDisk {
  Disk* disk = nullptr;                  // Null: the data directory holds the large bodies too.
  std::optional<NodeId> node;            // Its owner. If empty, that of the data directory.
  const char* option_name = "body_dir";  // How the user names the directory, for errors.
};

// Recovers the store, and blocks while it does. `index` is not yet open. It fails only for an I/O
// error or an unknown format version: damage is reported by Store::start(). After kUnavailable
// (see StoreSettings::skips_unreadable_blocks), the call may be repeated.
//
// `runtime`, the disks and `settings` must outlive the store. Destroy the store only once the
// runtime runs no more callbacks and no more background work.
Result<std::unique_ptr<Store>> open_store(Runtime& runtime, Disk& disk,
                                          std::unique_ptr<KeyValueIndex> index,
                                          const StoreSettings& settings, BodyDisk body_disk = {});

}  // namespace picket
