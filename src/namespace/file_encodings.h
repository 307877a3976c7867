// What the namespace knows about the shadows of a file; see docs/internals/parity.md. A file has a
// record from its first encoding until its deletion. None of these functions writes after an error.
#pragma once

#include "namespace/records.h"
#include "protocol/encoding_messages.h"

namespace ldfs {

struct FileShadow {
  ShadowReference reference;
  uint64_t file_size = 0;
  bool is_complete = false;  // Only then can a group refer to it.
};

struct FileEncoding {
  uint32_t generation = 0;  // No shadow or capability of the file has had a higher one.
  bool has_writer = false;  // A capability with `generation` may exist.
  // All groups refer to the only shadow, and no capability can change the file.
  bool is_clean = false;
  Duration open_time{};             // Of the last writer, since the Unix epoch.
  std::vector<FileShadow> shadows;  // By generation.
  Revision revision = 0;
};

struct EncodedFile {
  FileLayout layout;
  FileEncoding encoding;
};

// A file without a record has the default value.
StatusOr<FileEncoding> read_file_encoding(const NamespaceView& view, InodeId inode);
// Returns the lowest `limit` files with a record above the inode `start_after`.
StatusOr<std::vector<EncodedFile>> list_encoded_files(const NamespaceView& view,
                                                      InodeId start_after, uint32_t limit);

// Returns the bytes that the file counts at least in the accounts: half of its shadows' padded
// sizes. So dense files count only their data, also while a second shadow replaces the first.
StatusOr<uint64_t> read_min_usage_bytes(const NamespaceView& view, InodeId inode);

// Adds an incomplete shadow whose generation exceeds `min_generation` and that of each capability,
// and deletes the other incomplete ones. Fails with EALREADY if the file is clean, and with EDQUOT
// if the shadow would raise a usage past its limit.
StatusOr<ShadowReference> begin_shadow(NamespaceView& view, InodeId inode, uint32_t min_generation,
                                       uint32_t data_cell_count, uint64_t file_size);
// These two fail with EBUSY if a writer has followed begin_shadow(), and with EAGAIN if another
// encoding or a deletion of the shadow has. The second is for a shadow that all groups refer to,
// and deletes the earlier ones.
Status complete_shadow(NamespaceView& view, InodeId inode, uint32_t generation);
Status mark_file_clean(NamespaceView& view, InodeId inode, uint32_t generation);
// Deletes those of `shadows` that are still in the same state, unless the file is clean.
Status delete_shadows(NamespaceView& view, InodeId inode, std::span<const FileShadow> shadows);

// Records that a capability for writing is issued, and returns its encoding generation. A clean
// file needs the success of `check_groups`, because only its groups serve it afterwards.
StatusOr<uint32_t> record_writer(NamespaceView& view, InodeId inode, Duration now,
                                 absl::FunctionRef<Status()> check_groups);
// The same for a capability that a group has refused. The record may lack that group's shadow.
StatusOr<uint32_t> record_refused_writer(NamespaceView& view, InodeId inode, Duration now,
                                         absl::FunctionRef<Status()> check_groups);
// For the deletion of the file, which deletes its shadows on the servers.
Status remove_file_encoding(NamespaceView& view, InodeId inode);

// For a namespace that lacks acknowledged changes, and so perhaps writers and shadows. It clears
// the clean flag, and skips some generations.
void repair_file_encoding(NamespaceView& view, EncodedFile file);
// Skips generations for the files without a record. `recovery_number` is higher in each recovery.
void skip_encoding_generations(NamespaceView& view, uint64_t recovery_number);

}  // namespace ldfs
