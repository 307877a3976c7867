#include "server/recovery/history_file.h"

#include "common/block_frame.h"
#include "common/codec.h"
#include "common/log.h"
#include "server/recovery/preallocated_file.h"

namespace ldfs {
namespace {

constexpr const char* kFileName = "recovery.history";
constexpr uint64_t kSlotCount = 2;

}  // namespace

Task<Status> HistoryFile::load_file() {
  const auto file = co_await disk_.open_file(kFileName, OpenMode::kExisting);
  (co_await allocate_file()).IgnoreError();  // Each write tries again.
  if (get_errno(file.status()) == ENOENT) co_return OkStatus();
  LDFS_CO_RETURN_IF_ERROR(file.status());
  const StatusOr<Buffer> contents = co_await (*file)->read(0, kSlotCount * kBlockSize);
  LDFS_CO_RETURN_IF_ERROR(contents.status());
  for (const BlockFrame& frame : find_block_frames(*contents)) {
    StatusOr<Slot> slot = decode<Slot>(frame.body);
    LDFS_CO_RETURN_IF_ERROR(add_context(slot.status(), kFileName));
    if (slot->history.ballot < stored_.history.ballot || slot->store_revision < store_revision_) {
      continue;
    }
    stored_ = *std::move(slot);
    store_revision_ = stored_.store_revision;
    next_slot_index_ = (frame.range.begin / kBlockSize + 1) % kSlotCount;
  }
  co_return OkStatus();
}

HistoryPosition HistoryFile::get_position(Revision map_revision) const {
  const Revisions revisions{map_revision, store_revision_};
  return {stored_.history.ballot, stored_.history.find_run(revisions), revisions};
}

Task<Status> HistoryFile::accept_history(ManagerHistory history,
                                         std::function<Revision()> get_map_revision) {
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  if (history == stored_.history && !is_changing_) co_return OkStatus();
  if (history.ballot <= stored_.history.ballot ||
      !history.contains_position(get_position(get_map_revision()))) {
    co_return make_error(ESTALE, "the history of ballot {:x} is older than this disk",
                         history.ballot);
  }
  // It stays set after a failed write, which may have reached the disk.
  is_changing_ = true;
  Slot slot{std::move(history), store_revision_};
  // With the previous history in one slot, damage to the other would misattribute later changes.
  for (uint64_t count = 0; count < kSlotCount; ++count) {
    const Status status = co_await write_slot(slot);
    // A full disk of release 0.3.0 must permit deletions. After a restart its run is unknown again.
    if (!status.ok() && (file_ || get_errno(status) != ENOSPC)) co_return status;
  }
  stored_ = std::move(slot);
  is_changing_ = false;
  co_return OkStatus();
}

Task<Status> HistoryFile::raise_store_revision(Revision revision) {
  store_revision_ = std::max(store_revision_, revision);
  return sync_store_revision();
}

Task<Status> HistoryFile::sync_store_revision() {
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  if (stored_.store_revision == store_revision_) co_return OkStatus();
  const Slot slot{stored_.history, store_revision_};
  LDFS_CO_RETURN_IF_ERROR(co_await write_slot(slot));
  stored_.store_revision = slot.store_revision;
  co_return OkStatus();
}

Task<StatusOr<uint64_t>> HistoryFile::verify_file() {
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  if (!file_ || is_changing_ || stored_.history.ballot == 0) co_return 0;
  LDFS_CO_RETURN_IF_ERROR(co_await allocate_file());
  const StatusOr<Buffer> contents = co_await file_->read(0, kSlotCount * kBlockSize);
  LDFS_CO_RETURN_IF_ERROR(contents.status());
  const std::vector<BlockFrame> frames = find_block_frames(*contents);
  if (frames.size() == kSlotCount) co_return 0;
  log_warning("{} is damaged; rewriting it", kFileName);
  if (!frames.empty()) next_slot_index_ = (frames[0].range.begin / kBlockSize + 1) % kSlotCount;
  for (uint64_t count = 0; count < kSlotCount; ++count) {
    LDFS_CO_RETURN_IF_ERROR(co_await write_slot(stored_));
  }
  co_return kSlotCount* kBlockSize;
}

Task<Status> HistoryFile::allocate_file() {
  const auto file = co_await open_preallocated_file(disk_, kFileName, kSlotCount * kBlockSize);
  if (file.ok()) file_ = *file;
  co_return file.status();
}

Task<Status> HistoryFile::write_slot(const Slot& slot) {
  if (!file_) LDFS_CO_RETURN_IF_ERROR(co_await allocate_file());
  const uint64_t offset = next_slot_index_ * kBlockSize;
  const Buffer frame = encode_block_frame(encode(slot), offset);
  LDFS_CHECK(frame.size() == kBlockSize);
  LDFS_CO_RETURN_IF_ERROR(co_await file_->write(offset, frame, Durability::kSynced));
  next_slot_index_ = (next_slot_index_ + 1) % kSlotCount;
  co_return OkStatus();
}

}  // namespace ldfs
