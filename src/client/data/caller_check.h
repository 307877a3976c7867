#pragma once

#include "client/file_handle.h"
#include "common/probe.h"

namespace ldfs {

// Fails with ECANCELED if the caller has died.
inline Status check_caller(const IoOptions& options) {
  if (!options.is_caller_alive || options.is_caller_alive()) return OkStatus();
  hit_probe<"client.caller_died">();
  return make_error(ECANCELED, "the calling process has exited");
}

// The same, after waiting for the locks without which the caller counts as dead.
inline Task<Status> confirm_caller(const IoOptions& options, TimePoint deadline) {
  if (options.confirm_locks) LDFS_CO_RETURN_IF_ERROR(co_await options.confirm_locks(deadline));
  co_return check_caller(options);
}

}  // namespace ldfs
