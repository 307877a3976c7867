#include "storage/space_share.h"

namespace ldfs {

std::vector<SpaceShare> SpaceShare::divide_disk(size_t store_count) {
  const auto disk = std::make_shared<DiskState>(std::vector<StoreState>(store_count));
  std::vector<SpaceShare> shares(store_count);
  for (size_t index = 0; index < store_count; ++index) {
    shares[index].disk_ = disk;
    shares[index].index_ = index;
  }
  return shares;
}

uint64_t SpaceShare::divide_bytes(uint64_t bytes) const {
  if (!disk_) return bytes;
  return (bytes / disk_->stores.size()) + (index_ < bytes % disk_->stores.size() ? 1 : 0);
}

void SpaceShare::publish_state(uint64_t file_bytes, bool is_reclaiming) const {
  if (!disk_) return;
  // The other threads read these cache lines for each record, so they are written only on a change.
  StoreState& state = disk_->stores[index_];
  if (state.file_bytes != file_bytes)
    disk_->total_file_bytes += file_bytes - state.file_bytes.exchange(file_bytes);
  if (state.is_reclaiming != is_reclaiming) state.is_reclaiming = is_reclaiming;
}

uint64_t SpaceShare::get_other_file_bytes() const {
  return disk_ ? disk_->total_file_bytes - disk_->stores[index_].file_bytes : 0;
}

bool SpaceShare::is_other_reclaiming() const {
  for (size_t index = 0; disk_ && index < disk_->stores.size(); ++index) {
    if (index != index_ && disk_->stores[index].is_reclaiming) return true;
  }
  return false;
}

}  // namespace ldfs
