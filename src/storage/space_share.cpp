#include "storage/space_share.h"

namespace ldfs {

std::vector<SpaceShare> SpaceShare::divide_disk(size_t store_count) {
  const auto stores = std::make_shared<std::vector<StoreState>>(store_count);
  std::vector<SpaceShare> shares(store_count);
  for (size_t index = 0; index < store_count; ++index) {
    shares[index].stores_ = stores;
    shares[index].index_ = index;
  }
  return shares;
}

uint64_t SpaceShare::divide_bytes(uint64_t bytes) const {
  if (!stores_) return bytes;
  return (bytes / stores_->size()) + (index_ < bytes % stores_->size() ? 1 : 0);
}

void SpaceShare::publish_state(uint64_t file_bytes, bool is_reclaiming) const {
  if (!stores_) return;
  // The other threads read this cache line for each record, so it is written only on a change.
  StoreState& state = (*stores_)[index_];
  if (state.file_bytes != file_bytes) state.file_bytes = file_bytes;
  if (state.is_reclaiming != is_reclaiming) state.is_reclaiming = is_reclaiming;
}

uint64_t SpaceShare::get_other_file_bytes() const {
  uint64_t bytes = 0;
  for (size_t index = 0; stores_ && index < stores_->size(); ++index) {
    if (index != index_) bytes += (*stores_)[index].file_bytes;
  }
  return bytes;
}

bool SpaceShare::is_other_reclaiming() const {
  for (size_t index = 0; stores_ && index < stores_->size(); ++index) {
    if (index != index_ && (*stores_)[index].is_reclaiming) return true;
  }
  return false;
}

}  // namespace ldfs
