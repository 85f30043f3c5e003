#include "base/log.h"

#include <spdlog/spdlog.h>

namespace picket {
namespace {

spdlog::level::level_enum convert_level(LogLevel level) {
  return static_cast<spdlog::level::level_enum>(spdlog::level::debug + static_cast<int>(level));
}

}  // namespace

bool is_log_enabled(LogLevel level) { return spdlog::should_log(convert_level(level)); }

void write_log(LogLevel level, std::string_view line) { spdlog::log(convert_level(level), line); }

}  // namespace picket
