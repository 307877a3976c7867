#pragma once

#include "manager/journal/generation_context.h"

namespace ldfs {

// Adds to this manager's cache, which may be old or empty, every frame that the servers have
// acknowledged. Returns whether the files of the root lead to the resulting position. Fails with
// EAGAIN while too few servers answer, and with EIO if only `ldfs manager recover` can go on.
Task<StatusOr<bool>> replay_journal(GenerationContext& context);

}  // namespace ldfs
