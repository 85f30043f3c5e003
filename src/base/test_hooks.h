// Hooks for the simulator. A build without PICKET_TEST_HOOKS contains neither them nor their names.
//
//   PICKET_COVER("name")     counts that a rare branch was reached.
//   PICKET_WEAKENED("name")  is true only while a test has disabled the safety rule of that name.
#pragma once

#ifdef PICKET_TEST_HOOKS

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace picket {

struct TestHooks {
  std::string weakened_rule;
  std::map<std::string_view, uint64_t> coverage_counts;
};

// One for each thread, so that simulations can run in parallel.
inline thread_local TestHooks test_hooks;

}  // namespace picket

#define PICKET_COVER(name) static_cast<void>(++::picket::test_hooks.coverage_counts[name])
#define PICKET_WEAKENED(name) (::picket::test_hooks.weakened_rule == std::string_view(name))

#else

#define PICKET_COVER(name) static_cast<void>(0)
#define PICKET_WEAKENED(name) false

#endif
