#pragma once

#include "storage/extents/extent_writer.h"
#include "storage/group_store.h"

namespace ldfs::storage {

// Implements Store::install().
class Installer {
 public:
  Installer(StoreContext& context, absl::AnyInvocable<bool() const> is_compacting)
      : context_(context), is_compacting_(std::move(is_compacting)), writer_(context) {}

  // Runs to completion even if the caller is cancelled, since it holds write pins.
  Task<Status> install_extents(GroupStore& group, std::vector<Extent> extents,
                               uint64_t retained_bytes);

 private:
  Task<Status> run_install(GroupStore& group, std::vector<Extent> extents, uint64_t retained_bytes);

  StoreContext& context_;
  absl::AnyInvocable<bool() const> is_compacting_;
  ExtentWriter writer_;
  TaskGroup tasks_;
};

}  // namespace ldfs::storage
