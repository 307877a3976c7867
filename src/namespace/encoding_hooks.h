#pragma once

#include <functional>

#include "protocol/encoding_messages.h"

namespace ldfs {

// What the requests about encodings need from the leading manager. Each may be null.
struct EncodingHooks {
  // Serves an EncodeFileRequest.
  std::function<EncodeFileReply(const FileLayout&, uint64_t job_id)> poll_job;
  // Fails with EIO if a group has lost the file, and with kDeferred while one is unavailable.
  std::function<Status(const FileLayout&)> check_groups;
  std::function<uint32_t()> get_replicas;
};

}  // namespace ldfs
