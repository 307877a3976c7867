// The job of a process. Servers give each job an equal share, and `ldfs top` lists them.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "protocol/credential.h"

namespace ldfs {

inline constexpr const char* kJobVariable = "LDFS_JOB";  // Set by `ldfs run --job`.

// `get_variable` returns an empty string for an unset variable. All processes of a user for which
// the result is empty form one job.
inline std::string find_job_name(absl::FunctionRef<std::string_view(const char*)> get_variable) {
  for (const char* variable_name : {kJobVariable, "SLURM_JOB_ID", "PBS_JOBID"}) {
    const std::string_view value = get_variable(variable_name);
    if (!value.empty()) return std::string(value.substr(0, kMaxJobNameLength));
  }
  return "";
}

}  // namespace ldfs
