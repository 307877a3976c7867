// The contents of the servers' copy of the namespace; see docs/disk-format.md. Its block frames
// hold a scan of the copied keys, and then the change log from the start of that scan.
#pragma once

#include <map>

#include "namespace/change_log.h"
#include "protocol/stored_structs.h"

namespace ldfs {

struct CopiedChange {
  Revision revision = 0;
  StoredChange change;
};

// The frames so far have every change up to `revision`.
struct CopyCommit {
  Revision revision = 0;
  Duration time{};  // Since the Unix epoch.
  std::vector<StoredServer> servers;
};

struct CopyFrame {
  std::vector<CopiedChange> changes;
  std::optional<CopyCommit> commit;
};

// The copied keys at one revision.
struct NamespaceImage {
  CopyCommit commit;
  std::map<std::string, std::string> values;
};

// Returns the image at the last commit before the first damaged frame, if there is one.
std::optional<NamespaceImage> decode_namespace_copy(const Buffer& contents);

}  // namespace ldfs
