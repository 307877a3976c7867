#pragma once

#include "storage/extents/extent_writer.h"
#include "storage/group_store.h"

namespace ldfs::storage {

// Implements Store::install().
class Installer {
 public:
  explicit Installer(StoreContext& context) : context_(context), writer_(context) {}

  // Runs to completion even if the caller is cancelled, since it holds write pins.
  Task<Status> install_extents(GroupStore& group, std::vector<Extent> extents,
                               uint64_t retained_bytes);

 private:
  Task<Status> run_install(GroupStore& group, std::vector<Extent> extents, uint64_t retained_bytes);

  StoreContext& context_;
  ExtentWriter writer_;
  TaskGroup tasks_;
};

}  // namespace ldfs::storage
