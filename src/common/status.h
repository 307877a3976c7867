// Errors are absl::Status values that carry an errno, which crosses the wire and the C API intact.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/core.h>

#include <cerrno>
#include <string>
#include <utility>

namespace ldfs {

using absl::OkStatus;
using absl::Status;
using absl::StatusOr;

Status make_status(int error_number, const std::string& message);

template <typename... Arguments>
Status make_error(int error_number, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  return make_status(error_number, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Returns 0 for success, and EIO for an error that carries no errno.
int get_errno(const Status& status);
std::string get_message(const Status& status);
// Returns `status` with its message prefixed by "`context`: ". Success stays success.
Status add_context(const Status& status, const std::string& context);
// Returns the current errno as an error with the message "`context`: strerror".
Status make_system_error(const std::string& context);

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        const std::string& message = {});

}  // namespace ldfs

// Asserts an invariant in every build type. Optional arguments are a format string and its values.
#define LDFS_CHECK(condition, ...)              \
  ((condition) ? static_cast<void>(0)           \
               : ::ldfs::abort_on_failed_check( \
                     __FILE__, __LINE__, #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))))

#define LDFS_RETURN_IF_ERROR(expression) \
  if (::ldfs::Status propagated = (expression); !propagated.ok()) return propagated

#define LDFS_CO_RETURN_IF_ERROR(expression) \
  if (::ldfs::Status propagated = (expression); !propagated.ok()) co_return propagated
