// Process-wide logging. It is off until a sink is set, so the client library prints nothing.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string_view>

namespace ldfs {

enum class LogLevel : uint8_t { kInfo, kWarning, kError };

using LogSink = void (*)(LogLevel level, std::string_view message);

// A null `sink` turns logging off.
void set_log_sink(LogSink sink);
// A sink that writes timestamped lines, and limits warnings with a RepeatFilter.
void write_to_stderr(LogLevel level, std::string_view message);

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

// Format text from users, such as paths, with {:?}, which quotes and escapes it.
template <typename... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kError, format, fmt::make_format_args(arguments...));
}

}  // namespace ldfs
