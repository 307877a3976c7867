// The keys of the namespace; see docs/internals/namespace-format.md. A key is one letter,
// big-endian numbers and a raw name, so key order is numeric order.
#pragma once

#include <string>
#include <string_view>

#include "namespace/store_view.h"

namespace ldfs {

enum class KeyKind : char {
  kUserAccount = 'A',
  kInodeAccount = 'C',
  kEntry = 'D',
  kEncoding = 'E',
  kGroupProgress = 'G',
  kHeights = 'H',
  kInode = 'I',
  kRemovedLogs = 'L',
  kMetadata = 'M',
  kFullAccount = 'O',
  kLink = 'P',
  kQuota = 'Q',
  kDeletionRecord = 'R',
  kSession = 'S',
  kTimes = 'T',
  kUnlinkedFile = 'U',
  kResult = 'V',
  kExtendedAttribute = 'X',
};

// A name in a directory. That of the root directory is {0, "/"}, and an unlinked file has {0, ""}.
struct EntryName {
  InodeId parent = 0;
  std::string name;

  bool operator==(const EntryName&) const = default;
};

// The size of a key that consists of a letter and one number.
inline constexpr size_t kInodeKeySize = 1 + sizeof(InodeId);

void append_key_number(std::string& key, uint64_t number);
std::string make_key(KeyKind kind, uint64_t number, std::string_view suffix = {});
// Returns the number after the letter, or 0 if `key` is too short.
uint64_t parse_key_number(std::string_view key);

inline std::string make_entry_key(const EntryName& entry) {
  return make_key(KeyKind::kEntry, entry.parent, entry.name);
}

// The first `limit` keys of `kind` that are above `start_after`, which may be empty.
KeyRange make_kind_range(KeyKind kind, uint32_t limit, std::string_view start_after = {});
// The first `limit` keys of `kind` for `inode` whose suffixes are above `start_after`.
KeyRange make_inode_range(KeyKind kind, InodeId inode, uint32_t limit,
                          std::string_view start_after = {});

}  // namespace ldfs
