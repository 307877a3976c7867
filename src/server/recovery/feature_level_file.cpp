#include "server/recovery/feature_level_file.h"

#include "common/block_frame.h"
#include "common/codec.h"
#include "runtime/future.h"
#include "server/recovery/preallocated_file.h"

namespace ldfs {
namespace {

constexpr const char* kFileName = "recovery.feature_level";
// The slots are written one after the other, so a crash damages at most one.
constexpr uint64_t kSlotCount = 2;
constexpr Duration kRetryDelay = 1s;

}  // namespace

Task<Status> FeatureLevelFile::load_file() {
  const auto file = co_await disk_.open_file(kFileName, OpenMode::kExisting);
  if (get_errno(file.status()) == ENOENT) co_return OkStatus();
  LDFS_CO_RETURN_IF_ERROR(file.status());
  const StatusOr<Buffer> contents = co_await (*file)->read(0, kSlotCount * kBlockSize);
  LDFS_CO_RETURN_IF_ERROR(contents.status());
  for (const BlockFrame& frame : find_block_frames(*contents)) {
    level_ = std::max(level_, decode<FeatureLevel>(frame.body).value_or(kBaseFeatureLevel));
  }
  co_return OkStatus();
}

void FeatureLevelFile::raise_level(FeatureLevel level) {
  if (level <= level_) return;
  level_ = level;
  if (writer_.empty()) writer_.spawn(store_level());
}

Task<> FeatureLevelFile::store_level() {
  for (FeatureLevel stored_level = kBaseFeatureLevel; stored_level != level_;) {
    const FeatureLevel level = level_;
    if ((co_await write_file(level)).ok()) {
      stored_level = level;
    } else {
      co_await sleep_for(clock_, kRetryDelay);
    }
  }
}

Task<Status> FeatureLevelFile::write_file(FeatureLevel level) {
  const auto file = co_await open_preallocated_file(disk_, kFileName, kSlotCount * kBlockSize);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  for (uint64_t offset = 0; offset < kSlotCount * kBlockSize; offset += kBlockSize) {
    LDFS_CO_RETURN_IF_ERROR(co_await (*file)->write(
        offset, encode_block_frame(encode(level), offset), Durability::kSynced));
  }
  co_return OkStatus();
}

}  // namespace ldfs
