#include "http/units.h"

#include <fmt/format.h>

#include <array>

namespace picket {

std::string format_bytes(double bytes) {
  constexpr std::array kUnits{"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
  size_t unit = 0;
  for (; bytes >= 1024 && unit + 1 < kUnits.size(); ++unit) bytes /= 1024;
  return fmt::format("{:.{}f} {}", bytes, unit == 0 ? 0 : 1, kUnits[unit]);
}

std::string format_duration(double duration_s) {
  if (duration_s < 120) return fmt::format("{:.0f} s", duration_s);
  if (duration_s < 7200) return fmt::format("{:.0f} min", duration_s / 60);
  return fmt::format("{:.1f} h", duration_s / 3600);
}

}  // namespace picket
