// What a server stores so that the managers' state can be rebuilt; see
// docs/internals/disk-format.md. Changing one of these structs needs a new disk format version.
#pragma once

#include <string>
#include <vector>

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

struct RecordedKey {
  std::string key;
  std::string value;
};

// What a recovery needs from etcd besides the map. It has every change up to `store_revision`.
struct ManagerRecord {
  Revision store_revision = 0;
  std::vector<StoredServer> servers;  // By id, without their strings.
  // The root of the namespace journal, the longest lease, and the code tables.
  std::vector<RecordedKey> keys;
  // The namespace of an earlier release has a snapshot, so its copies are obsolete.
  bool is_migrated = false;
};

// Identifies one copy of the namespace that a release up to 0.4.0 has left. A newer copy has a
// higher id, also after a recovery.
struct NamespaceCopyId {
  Revision map_revision = 0;
  Revision store_revision = 0;

  auto operator<=>(const NamespaceCopyId&) const = default;
};

}  // namespace ldfs
