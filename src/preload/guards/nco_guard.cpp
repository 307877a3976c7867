// NCO's tools copy a file with system("/bin/cp ..."), and ignore the exit status. They then edit
// the incomplete copy, and an append moves it over the original.
#include <array>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "preload/guards/loaded_objects.h"
#include "preload/messages.h"
#include "preload/next_function.h"

namespace ldfs::preload {
namespace {

constexpr std::string_view kCopyPrefix = "/bin/cp ";

// An executable is not read, because on a mount that raises SIGBUS during an outage.
bool is_in_nco(const void* return_address) {
  const void* const caller = skip_interposers("system", return_address);
  return is_in_shared_library(caller) && contains_constant(caller, "nco_fl_cp");
}

// cp also fails for two paths of one file, which NCO then rightly edits in place. Not inlined, so
// that other commands need no stack for the buffer.
[[gnu::noinline]] bool is_same_file(const char* arguments, int (*run_command)(const char*)) {
  std::array<char, size_t{4} * PATH_MAX> command{};
  const size_t length =
      std::snprintf(command.data(), command.size(), R"(set -- %s; test "$1" -ef "$2")", arguments);
  return length < command.size() && run_command(command.data()) == 0;
}

}  // namespace
}  // namespace ldfs::preload

extern "C" [[gnu::visibility("default")]] int system(const char* command) {
  namespace preload = ldfs::preload;
  const auto run_command = preload::get_next_function<system>("system");
  const int status = run_command(command);
  if (status != 0 && command != nullptr &&
      std::string_view(command).starts_with(preload::kCopyPrefix) &&
      preload::is_in_nco(__builtin_return_address(0)) &&
      !preload::is_same_file(command + preload::kCopyPrefix.size(), run_command)) {
    preload::exit_with_error("NCO would ignore the failure of `%s`", command);
  }
  return status;
}
