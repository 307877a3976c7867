#include "common/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <atomic>

namespace ldfs {
namespace {

std::atomic<LogSink> current_sink = nullptr;

}  // namespace

void set_log_sink(LogSink sink) { current_sink = sink; }

void write_to_stderr(LogLevel level, std::string_view message) {
  static constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  static spdlog::logger logger("ldfs", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger.log(kLevels.at(static_cast<size_t>(level)), message);
}

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (const LogSink sink = current_sink) sink(level, fmt::vformat(format, arguments));
}

}  // namespace ldfs
