#pragma once

#include "storage/extents/extent_writer.h"
#include "storage/group_store.h"

namespace ldfs::storage {

// Implements Store::install().
class Installer {
 public:
  // `start_compaction` returns whether a compaction is then under way.
  Installer(StoreContext& context, absl::AnyInvocable<bool() const> start_compaction)
      : context_(context), start_compaction_(std::move(start_compaction)), writer_(context) {}

  // Runs to completion even if the caller is cancelled, since it holds write pins.
  Task<Status> install_extents(GroupStore& group, std::vector<Extent> extents,
                               uint64_t retained_bytes);

 private:
  Task<Status> run_install(GroupStore& group, std::vector<Extent> extents, uint64_t retained_bytes);

  StoreContext& context_;
  absl::AnyInvocable<bool() const> start_compaction_;
  ExtentWriter writer_;
  TaskGroup tasks_;
};

}  // namespace ldfs::storage
