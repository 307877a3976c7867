#pragma once

#include "cli/file/file_session.h"
#include "cli/tree/tree_copier.h"

namespace ldfs::cli {

struct TreeTransfer {
  bool is_upload = false;
  std::string local_path;
  std::string cluster_path;
  uint32_t stripe_size = kDefaultStripeSize;
  CopyOptions options;
};

// Runs `put -r` or `get -r`: shows the progress and the errors, and stops at a signal.
Task<Status> transfer_tree(const FileSession& session, TreeTransfer transfer);

}  // namespace ldfs::cli
