// The structs that both etcd and the servers' recovery journals store. Changing one needs a new
// version of both formats.
#pragma once

#include <string>
#include <vector>

#include "protocol/layout.h"

namespace ldfs {

struct StoredFileLayout {
  InodeId inode = 0;
  uint32_t stripe_size = kDefaultStripeSize;
  uint32_t group_count_and_flags = 0;
};

StoredFileLayout convert_layout(const FileLayout& layout);
FileLayout convert_layout(const StoredFileLayout& stored);

// The inode numbers in [begin, end).
struct StoredInodeRange {
  InodeId begin = 0;
  InodeId end = 0;
};

struct StoredServer {
  ServerId id = 0;
  Revision revision = 0;
  std::string name;
  std::string address;
  std::string failure_domain;
  uint8_t mode = 0;  // 0: active, 1: draining, 2: removed.
  DiskId disk_id = 0;

  bool is_valid() const { return mode <= 2; }
};

struct StoredMember {
  ServerId server = 0;
  BootId boot_id = 0;
  DiskId disk_id = 0;
};

struct StoredEpochEnd {
  Epoch epoch = 0;
  uint64_t end_index = 0;
};

struct StoredGroup {
  GroupId id = 0;
  Revision revision = 0;
  Epoch epoch = 0;
  std::vector<StoredMember> members;
  Epoch write_epoch = 0;
  std::vector<StoredMember> write_members;
  std::vector<StoredEpochEnd> epoch_ends;
  std::vector<ServerId> holders;
  bool is_backfill_deferred = false;
  bool is_lost = false;
  Epoch first_epoch = 1;
  InodeId first_inode = 0;
};

struct GroupEntry;
struct ServerEntry;

template <typename To, typename From>
std::vector<To> convert_members(const std::vector<From>& members) {
  std::vector<To> converted;
  converted.reserve(members.size());
  for (const From& member : members) {
    converted.push_back(
        {.server = member.server, .boot_id = member.boot_id, .disk_id = member.disk_id});
  }
  return converted;
}

StoredServer convert_to_stored(const ServerEntry& server);
StoredGroup convert_to_stored(const GroupEntry& group);
GroupEntry convert_from_stored(const StoredGroup& group);

}  // namespace ldfs
