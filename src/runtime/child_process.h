#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "common/status.h"

namespace ldfs {

struct SpawnOptions {
  std::vector<std::string> arguments;  // The first is the program, which is looked up in PATH.
  std::optional<std::vector<std::string>> environment;  // Inherited if not set.
  int output_descriptor = 2;                            // For standard output and error.
  int inherited_descriptor = -1;                        // The only other one that stays open.
  // Whether the child gets SIGKILL when the calling thread ends.
  bool dies_with_parent = false;
};

// Starts a program in a new session, with no blocked signals and /dev/null as its input. Returns
// once it is executing.
StatusOr<pid_t> spawn_process(SpawnOptions options);

// Forks a child that exits with the result of `run_child`, or gets SIGKILL when the calling thread
// ends.
StatusOr<pid_t> fork_process(absl::FunctionRef<int()> run_child);

}  // namespace ldfs
