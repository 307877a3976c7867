#pragma once

#include "client/metadata/namespace_client.h"
#include "protocol/encoding_messages.h"

namespace ldfs {

// Returns once the file at `location` is clean, so that it survives the loss of any two disks.
// After `context.timeout`, it no longer repeats an interrupted encoding. It fails with EBUSY if the
// file is written or opened for writing meanwhile, and with EOPNOTSUPP if the cluster is too small.
Task<Status> encode_file(Clock& clock, NamespaceClient& names, CallContext context,
                         Location location,
                         std::function<void(const EncodeFileReply&)> on_progress = nullptr);

// Returns "2 copies", "8+2", or "2 copies and 8+2" for an encoded file that may have been written.
std::string format_redundancy(const GetEncodingReply& encoding);

}  // namespace ldfs
