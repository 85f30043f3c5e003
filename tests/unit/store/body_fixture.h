// The fixture of a store with a body directory.
#pragma once

#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "unit/store/store_fixture.h"

namespace picket::test {

inline constexpr uint32_t kPhotoBytes = 70'000;

class BodyStoreTest : public StoreTest {
 protected:
  BodyStoreTest() {
    stop_process();
    disk.wipe();
    index_state = {};
    has_body_directory = true;
    node = NodeId{3};
    settings.max_segment_bytes = 1 << 20;
    settings.cache_bytes = 0;
    settings.reserve_bytes = 0;
    restart();
    wait_for_position(store->write_boot_record({7, NodeId{3}, 1, BootId{5}}));
  }
  ~BodyStoreTest() override { test_hooks.weakened_rule.clear(); }

  // The result's index is the object's name.
  std::vector<proto::LogEntry> put_photos(int count, const std::string& prefix = "") {
    std::vector<proto::LogEntry> entries;
    entries.reserve(count);
    for (int index = 0; index < count; ++index) {
      entries.push_back(put_object(kGroup, prefix + std::to_string(index), kPhotoBytes));
    }
    return entries;
  }

  // Restarts with `body_files`, and returns the count of missing bodies without reading any.
  uint64_t restart_with(sim::DiskImage body_files) {
    stop_process();
    body_disk.restore_image(std::move(body_files));
    restart();
    apply_recovered_entries();
    wait_until([&] { return store->is_missing_body_count_exact(kGroup); });
    return store->get_missing_body_count(kGroup);
  }

  [[nodiscard]] bool is_on_body_disk(const proto::LogEntry& entry) {
    const Buffer part = make_body(entry.object()).slice(0, 16);
    return std::ranges::any_of(body_disk.get_image(), [&](const auto& file) {
      return body_disk.read_blocking(file.first, 0, SIZE_MAX)->view().find(part.view()) !=
             std::string_view::npos;
    });
  }
};

}  // namespace picket::test
