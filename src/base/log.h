// Diagnostic logging through spdlog's default logger, which servers make asynchronous.
// Quote users' text with the `{:?}` format, so that it cannot forge a line.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string_view>

namespace picket {

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning, kError };

bool is_log_enabled(LogLevel level);
void write_log(LogLevel level, std::string_view line);

template <class... Arguments>
void log(LogLevel level, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (is_log_enabled(level)) {
    write_log(level, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

}  // namespace picket
