// The namespace that releases up to 0.4.0 kept in etcd; see docs/internals/etcd-format.md. This
// release only converts and removes it.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "namespace/etcd_format.h"

namespace ldfs::legacy {

// Followed by the parent in 16 hexadecimal digits, a slash and the name. Holds StoredAttributes.
inline constexpr std::string_view kEntryKeyPrefix = "namespace/entry/";
// These two are followed by a directory's inode. They hold two Durations, and a vector of numbers.
inline constexpr std::string_view kTimesKeyPrefix = "namespace/times/";
inline constexpr std::string_view kRemovedLogsKeyPrefix = "namespace/removed_logs/";
// Holds the lowest InodeId that has not been reserved.
inline constexpr std::string_view kInodeCounterKey = "namespace/inode_counter";
inline constexpr std::string_view kSessionKeyPrefix = "namespace/session/";
// All other keys are temporary, or can be derived from these four.
inline constexpr std::array kConvertedKeyPrefixes{kEntryKeyPrefix, kTimesKeyPrefix,
                                                  kRemovedLogsKeyPrefix, kInodeCounterKey};

// It exists from the start of the removal of the keys above.
inline constexpr std::string_view kMigratedKey = "namespace/migrated";

inline constexpr char kTimedEntryVersion = 2;
inline constexpr uint32_t kPendingRemovalFlag = 1U << 16U;  // In StoredAttributes::mode.

struct StoredAttributes {
  StoredFileLayout layout;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  Duration access_time{};
  Duration modification_time{};
  Duration change_time{};
  std::string link_target;
  Duration modification_update_time{};  // Only in kTimedEntryVersion.
};

}  // namespace ldfs::legacy
