// The values of the namespace; see docs/internals/namespace-format.md. Each is a protobuf message.
// An absent field has its default, so a new field needs no migration.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "namespace/keys.h"
#include "namespace/namespace_store.h"
#include "namespace/usage/account_record.h"
#include "protocol/namespace_messages.h"

namespace ldfs {

struct EntryRecord {
  InodeId inode = 0;
  uint32_t file_type = 0;  // The bits S_IFMT of the mode.
};

struct InodeRecord {
  // `layout.inode` is in the key. `is_unlinked`, `token` and `has_extended_attributes` are not
  // stored.
  Attributes attributes;
  EntryName first_link;
  // From the refusal of a removal or rename with priority until the next change of the inode.
  bool has_pending_removal = false;
  uint64_t extended_attribute_bytes = 0;  // See kMaxExtendedAttributeBytes.
  // If not 0, the revision of the last change other than an update of the times. It replaces that
  // of the key in the EntryVersion.
  Revision entry_revision = 0;
};

struct DirectoryTimes {
  Duration modification_time{};
  Duration change_time{};
};

struct SessionRecord {
  uint64_t low_water_mark = 0;
  uint64_t end_number = 0;  // Above the number of every request that has a stored result.
};

struct StoredResult {
  uint64_t request_number = 0;
  int32_t error_number = 0;
  // A digest of the request, and the reply or the error message. These bytes are in the wire
  // format: no session outlives a wire version.
  std::string body;
};

struct NamespaceCounters {
  InodeId next_inode = 0;  // The lowest number that has not been allocated.
  uint64_t entry_count = 0;
  uint64_t byte_count = 0;  // See compute_entry_size().
};

struct NumberRecord {
  uint64_t number = 0;
};

using NumberList = std::vector<uint64_t>;

// See FileEncoding, which has the same members.
struct EncodingRecord {
  uint32_t generation = 0;
  bool has_writer = false;
  bool is_clean = false;
  Duration open_time{};
  NumberList shadows;  // For each: the generation, the data cells, the size, and 1 if complete.
};

// These two exist for AccountRecord and the types above. The second fails with EIO.
template <typename Record>
std::string encode_record(const Record& record);
template <typename Record>
StatusOr<Record> decode_record(std::string_view key, std::string_view value);

template <typename Record>
struct VersionedRecord {
  Record value{};
  Revision revision = 0;

  bool exists() const { return revision != 0; }
};

// `reader` is a NamespaceView or a NamespaceReader. An absent key gives the default record.
template <typename Record, typename Reader>
StatusOr<VersionedRecord<Record>> read_record(const Reader& reader, const std::string& key) {
  const StatusOr<VersionedValue> contents = reader.read_key(key);
  LDFS_RETURN_IF_ERROR(contents.status());
  if (contents->revision == 0) return VersionedRecord<Record>{};
  StatusOr<Record> record = decode_record<Record>(key, contents->value);
  LDFS_RETURN_IF_ERROR(record.status());
  return VersionedRecord<Record>{*std::move(record), contents->revision};
}

}  // namespace ldfs
