#pragma once

#include "storage/extent_writer.h"
#include "storage/group_state.h"

namespace ldfs::storage {

// Implements Store::install().
class Installer {
 public:
  explicit Installer(StoreContext& context) : context_(context), writer_(context) {}

  // Runs to completion even if the caller is cancelled, since it holds write pins.
  Task<Status> install_extents(GroupState& group, std::vector<Extent> extents);

 private:
  Task<Status> run_install(GroupState& group, std::vector<Extent> extents);

  StoreContext& context_;
  ExtentWriter writer_;
  TaskGroup tasks_;
};

}  // namespace ldfs::storage
