#pragma once

#include "fuse/open_file.h"

namespace ldfs {

// Returns the bytes for a READ request of `call`, which may be unidentified so far.
//
// The kernel splits a call with many vectors or pages into several requests. So this reads on to
// the end of the request's last stripe, or of the call, and keeps those bytes for its next request.
Task<StatusOr<Buffer>> read_whole_pieces(CallerReader& callers, OpenFile& file, IoRequest request,
                                         SystemCall call,
                                         absl::FunctionRef<EarlyReply*(Buffer)> prepare_reply);

}  // namespace ldfs
