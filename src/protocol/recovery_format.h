// What a server stores so that the managers' state can be rebuilt; see
// docs/internals/disk-format.md. Changing one of these structs needs a new disk format version.
#pragma once

#include "protocol/stored_structs.h"

namespace ldfs {

// From the capability of a write.
struct StoredFile {
  StoredFileLayout layout;
  uint32_t uid = 0;
  uint32_t gid = 0;
  Duration change_time{};
};

// One frame of a recovery journal. Records can be merged in any order, and more than once.
struct RecoveryRecord {
  std::vector<StoredServer> servers;  // Without modes and disk ids.
  std::vector<StoredGroup> groups;
  std::vector<StoredFile> files;
  std::vector<StoredInodeRange> deleted_inodes;  // Sorted.
  std::vector<uint64_t> revoked_credential_ids;
};

// Identifies one copy of the namespace. A newer copy has a higher id, also after a recovery.
struct NamespaceCopyId {
  Revision map_revision = 0;
  Revision store_revision = 0;

  auto operator<=>(const NamespaceCopyId&) const = default;
};

}  // namespace ldfs
