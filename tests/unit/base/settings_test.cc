#include "base/settings.h"

#include <gtest/gtest.h>

namespace picket {
namespace {

TEST(SettingRegistry, StoresAnAllowedValueAndKeepsTheOldOneOtherwise) {
  Duration timeout{};
  SettingRegistry registry;
  registry.add("timeout_ms", timeout, 10, 100, "A timeout.");
  ASSERT_TRUE(registry.set("timeout_ms", "20").ok());
  for (const char* value : {"9", "101", "20ms", "-20", "", "2e1"}) {
    EXPECT_FALSE(registry.set("timeout_ms", value).ok()) << value;
  }
  EXPECT_EQ(timeout, std::chrono::milliseconds(20));
}

TEST(SettingRegistry, ErrorsNameTheKeyAndTheAllowedValues) {
  std::string mode = "lease";
  double share = 0;
  SettingRegistry registry;
  registry.add("mode", mode, {"lease", "quorum"}, "A mode.");
  registry.add("share", share, 0.0, 1.0, "A share.");
  EXPECT_EQ(registry.set("mode", "fast\n").message(),
            R"(mode must be one of lease, quorum, not "fast\n")");
  EXPECT_EQ(registry.set("share", "nan").message(),
            R"(share must be a number from 0 to 1, not "nan")");
  EXPECT_EQ(registry.set("moed", "lease").message(), R"(unknown key "moed")");
}

}  // namespace
}  // namespace picket
