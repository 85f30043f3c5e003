#include "server/logging.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <exception>

#include "base/exit_deadline.h"

namespace picket {
namespace {

constexpr size_t kMaxQueuedLineCount = 2048;

}  // namespace

AsyncLogging::AsyncLogging(const std::string& level) {
  spdlog::init_thread_pool(kMaxQueuedLineCount, 1);
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_st>("server"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  set_log_level(level);
}

AsyncLogging::~AsyncLogging() {
  // The deadline also covers the message that main() prints for an exception.
  if (std::uncaught_exceptions() > 0) {
    set_exit_deadline([](int) { std::_Exit(EXIT_FAILURE); });
  } else {
    set_exit_deadline([](int) { std::_Exit(EXIT_SUCCESS); });
  }
  // The logger outlives the thread that shutdown() joins, so that TSan sees the order of the two.
  const auto logger = spdlog::default_logger();
  spdlog::shutdown();
  configure_command_logging();
}

void set_log_level(const std::string& level) { spdlog::set_level(spdlog::level::from_str(level)); }

void configure_command_logging() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("command"));
  spdlog::set_pattern("picket: %l: %v");
  spdlog::set_level(spdlog::level::warn);
}

}  // namespace picket
