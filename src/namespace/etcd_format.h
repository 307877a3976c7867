// The keys and values of the namespace; see docs/internals/etcd-format.md. A value is the format
// version followed by the encoding of one struct. No struct here is part of the wire format, and
// changing one needs a new format version and a migration.
#pragma once

#include <string>
#include <string_view>

#include "common/codec.h"
#include "namespace/store_view.h"
#include "protocol/stored_structs.h"

namespace ldfs {

inline constexpr char kNamespaceFormatVersion = 1;
inline constexpr char kTimedEntryFormatVersion = 2;  // Only for StoredAttributes.
// Only block 0 is used, but data of releases up to 0.4.0 can have all.
inline constexpr uint32_t kInodeBlockCount = 8;

// The only name of an inode. That of the root directory is {0, "/"}.
struct EntryName {
  InodeId parent = 0;
  std::string name;
};

// In StoredAttributes::mode, from the refusal of a removal or rename with priority until the next
// change of the entry.
inline constexpr uint32_t kPendingRemovalFlag = 1U << 16U;

struct StoredAttributes {
  StoredFileLayout layout;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  Duration access_time{};
  Duration modification_time{};
  Duration change_time{};
  std::string link_target;
  Duration modification_update_time{};  // Only in kTimedEntryFormatVersion.
};

struct DirectoryTimes {
  Duration modification_time{};
  Duration change_time{};
};

struct StoredResult {
  uint64_t request_number = 0;
  int32_t error_number = 0;
  // A digest of the request, and the reply or the error message. These bytes are in the wire
  // format: no session outlives a wire version.
  std::string body;
};

struct SessionRecord {
  uint64_t low_water_mark = 0;
  std::vector<StoredResult> results;
};

inline constexpr std::string_view kEntryKeyPrefix = "namespace/entry/";
inline constexpr std::string_view kTimesKeyPrefix = "namespace/times/";
inline constexpr std::string_view kRemovedLogsKeyPrefix = "namespace/removed_logs/";

// Holds StoredAttributes.
inline std::string make_entry_key(const EntryName& entry) {
  return fmt::format("{}{:016x}/{}", kEntryKeyPrefix, entry.parent, entry.name);
}

// Holds EntryName.
inline std::string make_name_key(InodeId inode) {
  return fmt::format("namespace/name/{:016x}", inode);
}

// Holds DirectoryTimes. Every change of the directory's entries writes it without reading it.
inline std::string make_times_key(InodeId directory) {
  return fmt::format("{}{:016x}", kTimesKeyPrefix, directory);
}

// Holds the lowest InodeId that no block has contained.
inline constexpr std::string_view kInodeCounterKey = "namespace/inode_counter";

// Holds a StoredInodeRange of unused numbers.
inline std::string make_inode_block_key(uint32_t block_index) {
  return fmt::format("namespace/inode_block/{}", block_index);
}

inline constexpr std::string_view kSessionKeyPrefix = "namespace/session/";
inline constexpr std::string_view kSessionKeyEnd = "namespace/session0";

// Holds SessionRecord.
inline std::string make_session_key(const SessionId& session) {
  return fmt::format("{}{:016x}{:016x}", kSessionKeyPrefix, session[0], session[1]);
}

template <typename T>
std::string encode_stored_value(const T& value) {
  return kNamespaceFormatVersion + encode(value);
}

// An entry keeps kNamespaceFormatVersion while it has no `modification_update_time`.
inline std::string encode_stored_value(const StoredAttributes& attributes) {
  std::string bytes = encode(attributes);
  if (attributes.modification_update_time != Duration{}) return kTimedEntryFormatVersion + bytes;
  bytes.resize(bytes.size() - encode(Duration{}).size());
  return kNamespaceFormatVersion + bytes;
}

template <typename T>
StatusOr<T> decode_stored_value(const std::string& key, std::string_view bytes) {
  if constexpr (std::is_same_v<T, StoredAttributes>) {
    const bool has_time = bytes.starts_with(kTimedEntryFormatVersion);
    if (has_time || bytes.starts_with(kNamespaceFormatVersion)) {
      const std::string fields =
          std::string(bytes.substr(1)) + (has_time ? "" : encode(Duration{}));
      if (StatusOr<T> value = decode<T>(fields); value.ok()) return value;
    }
  } else if (bytes.starts_with(kNamespaceFormatVersion)) {
    if (StatusOr<T> value = decode<T>(bytes.substr(1)); value.ok()) return value;
  }
  return make_error(EIO, "the value of etcd key {:?} is not in namespace format version {:d}", key,
                    kNamespaceFormatVersion);
}

template <typename T>
struct StoredValue {
  T value{};
  Revision revision = 0;

  bool exists() const { return revision != 0; }
};

template <typename T>
StatusOr<StoredValue<T>> read_stored_value(StoreView& view, const std::string& key) {
  const StatusOr<VersionedValue> contents = view.read_key(key);
  LDFS_RETURN_IF_ERROR(contents.status());
  if (contents->revision == 0) return StoredValue<T>{};
  StatusOr<T> value = decode_stored_value<T>(key, contents->value);
  LDFS_RETURN_IF_ERROR(value.status());
  return StoredValue<T>{*std::move(value), contents->revision};
}

}  // namespace ldfs
