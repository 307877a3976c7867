// A register is a number that one group stores for one file, and that never decreases. It is stored
// as the only tombstone of a reserved inode number. So it is replicated, backfilled and kept in the
// index as any tombstone, and can be written on a full disk. This is part of the disk format.
#pragma once

#include "common/record.h"

namespace ldfs {

enum class FileRegister : uint8_t {
  // Twice the number of the last transaction that the group has prepared, plus 1 if that aborted.
  kTransaction = 0,
  kGeneration = 1,   // The number of the last transaction that the group has committed.
  kStripeBound = 2,  // Only in the file's home group.
  // A ShadowReference. That shadow has the bytes of all extents of the file in this group whose
  // versions are below that of the register.
  kShadow = 3,
};

inline constexpr InodeId kMaxFileInode = (InodeId{1} << 60U) - 1;
inline constexpr InodeId kFirstRegisterInode = InodeId{1} << 63U;
inline constexpr InodeId kRegistersPerFile = 4;

// The registers of a file are adjacent in the index, and so are those of consecutive files.
constexpr InodeId make_register_inode(InodeId file, FileRegister file_register = {}) {
  return kFirstRegisterInode + (file * kRegistersPerFile) + static_cast<InodeId>(file_register);
}

constexpr bool is_register_inode(InodeId inode) { return inode >= kFirstRegisterInode; }

// Returns the file to which an extent with `inode` belongs.
constexpr InodeId get_file_inode(InodeId inode) {
  return is_register_inode(inode) ? (inode - kFirstRegisterInode) / kRegistersPerFile : inode;
}

constexpr bool is_shadow_register(InodeId inode) {
  return inode == make_register_inode(get_file_inode(inode), FileRegister::kShadow);
}

constexpr Interval<InodeId> get_register_inodes(Interval<InodeId> files) {
  return {make_register_inode(std::min(files.begin, kMaxFileInode + 1)),
          make_register_inode(std::min(files.end, kMaxFileInode + 1))};
}

// Returns the offset of the tombstone for `value`. It falls as the value rises, so that each
// tombstone replaces the previous one entirely.
constexpr uint64_t encode_register_value(uint64_t value) { return kMaxFileSize - 1 - value; }

// A register that has never been written is 0.
constexpr uint64_t decode_register_value(const FileSize& stored) {
  return stored.newest_tombstone == Version{} ? 0 : kMaxFileSize - 1 - stored.truncated_size;
}

}  // namespace ldfs
