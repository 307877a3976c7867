#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "common/interval_set.h"
#include "protocol/recovery_format.h"

namespace ldfs {

// The union of RecoveryRecords: the newest version of each server, group and undeleted file.
struct RecoveryState {
  absl::btree_map<ServerId, StoredServer> servers;
  absl::btree_map<GroupId, StoredGroup> groups;
  absl::btree_map<InodeId, StoredFile> files;
  InodeSet deleted_inodes;
  std::set<uint64_t> revoked_credential_ids;
  Revision map_revision = 0;  // The highest of `servers` and `groups`.

  bool empty() const {
    return servers.empty() && groups.empty() && files.empty() && deleted_inodes.empty() &&
           revoked_credential_ids.empty();
  }
  // Returns the part of `record` that was new.
  RecoveryRecord merge_record(RecoveryRecord record);
  RecoveryRecord make_record() const;
};

std::vector<StoredInodeRange> convert_to_stored(const InodeSet& inodes);

}  // namespace ldfs
