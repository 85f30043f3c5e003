#include "node/host_marker.h"

#include <gtest/gtest.h>

#include "base/disk.h"

namespace picket {
namespace {

TEST(HostMarker, CarriesFlagsAndPositionToTheNextProcess) {
  std::vector<char> memory(Disk::kMarkerBytes);
  HostMarker marker(memory);
  EXPECT_FALSE(marker.read_contents());
  marker.reset({{.boot_id = BootId{4}}, 10}, {GroupId{3}, GroupId{119'999}});
  marker.set_position(11);
  marker.set_verified(GroupId{3}, false);

  const HostMarker next(memory);
  const HostMarker::Contents contents = next.read_contents().value_or(HostMarker::Contents());
  EXPECT_EQ(contents.boot.boot_id, BootId{4});
  EXPECT_EQ(contents.position, 11);
  EXPECT_FALSE(next.is_verified(GroupId{3}));
  EXPECT_TRUE(next.is_verified(GroupId{119'999}));
}

TEST(HostMarker, GroupBeyondItsCapacityIsUnverified) {
  std::vector<char> memory(Disk::kMarkerBytes);
  HostMarker marker(memory);
  marker.reset({}, {GroupId{1'000'000}});
  EXPECT_FALSE(marker.is_verified(GroupId{1'000'000}));
}

}  // namespace
}  // namespace picket
