#pragma once

#include <algorithm>
#include <array>
#include <mutex>
#include <optional>

namespace ldfs::cli {

// Serializes the jobs that change the names of one file. In the cluster, each such change refuses
// the pending renames of the file's other names.
class InodeLocks {
 public:
  using Guard = std::array<std::unique_lock<std::mutex>, 2>;

  // Locks those of the two inodes that are set.
  Guard lock_inodes(std::optional<uint64_t> first, std::optional<uint64_t> second = std::nullopt) {
    const auto get_index = [](std::optional<uint64_t> inode) {
      return inode ? *inode % kMutexCount : kMutexCount;
    };
    const auto [low, high] = std::minmax({get_index(first), get_index(second)});
    Guard guard;
    if (low < kMutexCount) guard[0] = std::unique_lock(mutexes_[low]);
    if (high < kMutexCount && high != low) guard[1] = std::unique_lock(mutexes_[high]);
    return guard;
  }

 private:
  static constexpr uint64_t kMutexCount = 251;

  std::array<std::mutex, kMutexCount> mutexes_;
};

}  // namespace ldfs::cli
