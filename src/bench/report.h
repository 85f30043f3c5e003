// Turns measurements into the figures that `picket bench` and `picket bench-merge` print.
#pragma once

#include <cstdint>
#include <limits>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "bench/measurements.h"

namespace picket::bench {

// Selects the latencies, rates, errors and outages of seconds `from` to `to - 1`.
struct SecondRange {
  size_t from = 0;
  size_t to = std::numeric_limits<size_t>::max();
};

nlohmann::ordered_json make_report(const Measurements& measurements, SecondRange range = {});
std::string format_report(const nlohmann::ordered_json& report, bool as_json);

}  // namespace picket::bench
