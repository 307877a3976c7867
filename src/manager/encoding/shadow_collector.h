#pragma once

#include <map>
#include <set>

#include "manager/encoding/encoding_context.h"
#include "manager/parity/cell_controller.h"

namespace ldfs {

// Scans the namespace's shadows, gives the complete ones to the CellController, and deletes those
// that no group needs or can come to need.
class ShadowCollector {
 public:
  ShadowCollector(EncodingContext& context, CellController& cells);

  // Keeps the collector from the file until unlock_file(), after waiting for its work on it.
  Task<> lock_file(InodeId inode);
  void unlock_file(InodeId inode);
  // For a locked file.
  void add_complete_shadow(const Shadow& shadow);

 private:
  using ShadowsByFile = std::map<InodeId, std::vector<Shadow>>;
  struct KnownFile {
    std::vector<Shadow> complete_shadows;
    Revision checked_revision = 0;  // Of its record, when its groups were last asked.
    Duration check_interval{};
    TimePoint next_check_time;
  };

  Task<> run();
  // Returns the files that may have an unused shadow.
  Task<StatusOr<std::vector<EncodedFile>>> scan_files();
  bool is_check_due(const EncodedFile& file) const;
  void replace_shadows(const ShadowsByFile& scanned_shadows);
  void publish_shadows();
  Task<Status> collect_file(const EncodedFile& file);
  Task<Status> delete_unused_shadows(EncodedFile file);
  // Removes those of `shadows`, which are complete, that a group needs. With `cancels_releases`, no
  // group can come to need the others.
  Task<Status> remove_used_shadows(FileLayout layout, std::vector<FileShadow>& shadows,
                                   bool cancels_releases);
  Task<Status> query_group(GroupTarget target, std::vector<FileShadow>& shadows,
                           bool cancels_releases);

  EncodingContext& context_;
  Clock& clock_ = context_.get_clock();
  CellController& cells_;
  std::map<InodeId, KnownFile> files_;
  bool has_scanned_ = false;
  std::set<InodeId> locked_files_;
  // The scan may have read these files before the end of their encoding.
  std::set<InodeId> recently_locked_files_;
  Condition file_unlocked_{clock_};
  TaskGroup task_;
};

}  // namespace ldfs
