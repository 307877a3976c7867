// The servers' copy of the namespace that releases up to 0.4.0 wrote; see
// docs/internals/disk-format.md. Its block frames hold a scan of etcd's keys, and then their
// changes.
#pragma once

#include <absl/container/btree_map.h>

#include "common/codec.h"
#include "protocol/stored_structs.h"

namespace ldfs {

struct StoredChange {
  std::string key;
  std::optional<std::string> value;  // Empty for a removal.
};

struct CopiedChange {
  Revision revision = 0;
  StoredChange change;
};

// The frames so far have every change up to `revision`.
struct CopyCommit {
  Revision revision = 0;
  Duration time{};                    // Since the Unix epoch.
  std::vector<StoredServer> servers;  // Empty if they are those of the previous commit.
};

struct CopyFrame {
  std::vector<CopiedChange> changes;
  std::optional<CopyCommit> commit;
};

struct CopiedValue {
  Revision revision = 0;
  std::optional<std::string> value;  // Empty for a removed key.
};
using CopiedValues = absl::btree_map<std::string, CopiedValue>;

// The copied keys at one revision.
struct NamespaceImage {
  CopyCommit commit;
  CopiedValues values;
};

// Decodes one copy in pages, so that no step takes long. All files of a copy have the same frames
// at the same offsets, so one file can continue where another ends or is damaged.
class NamespaceCopyDecoder {
 public:
  // Discards an incomplete frame. Call it before the first page of each file.
  void start_file() { undecoded_bytes_.clear(); }
  uint64_t get_decoded_size() const { return decoded_size_; }
  // The file offset of the next page.
  uint64_t get_offset() const { return decoded_size_ + undecoded_bytes_.size(); }
  // Returns false if a frame is damaged.
  bool add_page(std::string_view page);
  bool has_incomplete_frame() const { return !undecoded_bytes_.empty(); }

  // Whether a commit has been decoded. The image is that of the last one.
  bool has_image() const { return has_image_; }
  NamespaceImage& get_image() { return image_; }

 private:
  void add_frame(CopyFrame frame);

  uint64_t decoded_size_ = 0;
  std::string undecoded_bytes_;
  std::vector<CopiedChange> uncommitted_changes_;
  bool has_image_ = false;
  NamespaceImage image_;
};

}  // namespace ldfs
