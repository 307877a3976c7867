#include "common/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <atomic>
#include <mutex>

#include "common/repeat_filter.h"

namespace ldfs {
namespace {

std::atomic<LogSink> current_sink = nullptr;

bool should_log_warning(std::string_view message) {
  static std::mutex mutex;
  static RepeatFilter& filter = *new RepeatFilter;  // Exit handlers may log.
  const std::scoped_lock lock(mutex);
  return filter.should_log(message, std::chrono::steady_clock::now());
}

}  // namespace

void set_log_sink(LogSink sink) { current_sink = sink; }

void write_to_stderr(LogLevel level, std::string_view message) {
  if (level == LogLevel::kWarning && !should_log_warning(message)) return;
  static constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  static spdlog::logger& logger =
      *new spdlog::logger("ldfs", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger.log(kLevels.at(static_cast<size_t>(level)), message);
}

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (const LogSink sink = current_sink) sink(level, fmt::vformat(format, arguments));
}

}  // namespace ldfs
