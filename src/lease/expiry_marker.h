#pragma once

#include "client/client.h"

namespace ldfs {

// A number that the servers store, as the size of a file without data. The leader changes it before
// it takes locks from a silent client. So a client that reaches no manager, but finds the number
// unchanged, still has its locks.
class ExpiryMarker {
 public:
  // The root directory has no data of its own, and is never deleted.
  static constexpr FileLayout kLayout{.inode = kRootInode, .group_count = 1};

  // `is_discarded` returns whether an administrator has accepted the loss of the marker's group.
  ExpiryMarker(Runtime runtime, const ClusterKey& cluster_key,
               std::vector<std::string> manager_addresses, std::function<bool()> is_discarded);

  // Empty until it has been read, and during a change.
  std::optional<uint64_t> get_value() const { return value_; }
  // Retries until it succeeds, or until the marker's group has lost its data.
  Task<> read_value();
  // Retries until it succeeds or the marker is discarded. A lost group's disks may return before.
  Task<> change_value();

 private:
  // Stores `new_value` if it is set, and returns the stored value.
  Task<StatusOr<uint64_t>> access_file(std::optional<uint64_t> new_value);
  Task<> update_value(bool is_change);

  Runtime runtime_;
  ClientOptions client_options_;
  FileHandle file_;
  std::function<bool()> is_discarded_;
  std::optional<uint64_t> value_;
};

}  // namespace ldfs
