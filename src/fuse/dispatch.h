#pragma once

#include "fuse/file_system.h"

namespace ldfs {

// The user data of a libfuse session.
struct SessionState {
  std::string mount_point;
  std::optional<FileSystem> file_system;  // Has a value while requests are processed.
  Buffer request;                         // The one that libfuse is processing.
  ReplyAddress reply_address;             // Of `request`.
};

fuse_lowlevel_ops make_fuse_operations();
// Passes a request of the kernel to those operations.
void process_request(fuse_session* session, SessionState& state, Buffer request);

}  // namespace ldfs
