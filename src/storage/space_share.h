#pragma once

#include <atomic>
#include <memory>
#include <vector>

namespace ldfs {

// One store's part in the space of a disk, whose other stores may run on other threads. A store
// counts its own files and an equal share of the free space. So no byte is counted twice, and a
// store that gets all the data can still take all space but the reserves of the others.
class SpaceShare {
 public:
  // The share of a store that has a disk to itself.
  SpaceShare() = default;
  static std::vector<SpaceShare> divide_disk(size_t store_count);

  bool has_other_stores() const { return disk_ && disk_->stores.size() > 1; }
  // The results of all stores add up to `bytes`.
  uint64_t divide_bytes(uint64_t bytes) const;

  // Only the store's own thread calls these two.
  void publish_state(uint64_t file_bytes, bool is_reclaiming) const;
  uint64_t get_other_file_bytes() const;

  bool is_other_reclaiming() const;

 private:
  struct StoreState {
    std::atomic<uint64_t> file_bytes = 0;
    std::atomic<bool> is_reclaiming = false;
  };
  struct DiskState {
    std::vector<StoreState> stores;
    std::atomic<uint64_t> total_file_bytes = 0;
  };

  std::shared_ptr<DiskState> disk_;
  size_t index_ = 0;
};

}  // namespace ldfs
