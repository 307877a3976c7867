#include "server/recovery/deletion_reserve.h"

#include "common/block_frame.h"
#include "common/codec.h"
#include "common/log.h"
#include "server/recovery/preallocated_file.h"

namespace ldfs {
namespace {

constexpr const char* kFileName = "recovery.reserve";
constexpr uint64_t kCopyCount = 2;
constexpr uint64_t kCopyBytes = 32 * kKiB;
constexpr uint64_t kMaxFrameOverheadBytes = 64;
constexpr size_t kMaxIntervalCount =
    (kCopyBytes - kMaxFrameOverheadBytes) / sizeof(StoredInodeRange);

}  // namespace

Task<Status> DeletionReserve::load_file() {
  const auto file = co_await disk_.open_file(kFileName, OpenMode::kExisting);
  (co_await allocate_file()).IgnoreError();  // Each deletion tries again.
  if (get_errno(file.status()) == ENOENT) co_return OkStatus();
  LDFS_CO_RETURN_IF_ERROR(file.status());
  const StatusOr<Buffer> contents = co_await (*file)->read(0, kCopyCount * kCopyBytes);
  LDFS_CO_RETURN_IF_ERROR(contents.status());
  for (const BlockFrame& frame : find_block_frames(*contents)) {
    StatusOr<RecoveryRecord> record = decode<RecoveryRecord>(frame.body);
    LDFS_CO_RETURN_IF_ERROR(add_context(record.status(), kFileName));
    for (const auto& [begin, end] : record->deleted_inodes) stored_inodes_.insert({begin, end});
    journal_.add_record(*std::move(record));
    next_copy_index_ = (frame.range.begin / kCopyBytes + 1) % kCopyCount;
  }
  co_return OkStatus();
}

Task<InodeSet> DeletionReserve::record_deletions(InodeSet inodes) {
  journal_.add_record({.deleted_inodes = convert_to_stored(inodes)});
  const Status journal_status = co_await journal_.sync();
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  if (!file_) (co_await allocate_file()).IgnoreError();
  if (journal_status.ok()) co_return inodes;

  const InodeSet& unsynced_inodes = journal_.get_unsynced_deletions();
  InodeSet contents = stored_inodes_.intersect(unsynced_inodes);
  const InodeSet new_inodes = inodes.intersect(unsynced_inodes).subtract(contents);
  if (file_ && !new_inodes.empty() && contents.intervals.size() < kMaxIntervalCount) {
    for (const Interval<InodeId>& interval : new_inodes.intervals) {
      if (contents.intervals.size() < kMaxIntervalCount) contents.insert(interval);
    }
    if ((co_await write_copies(contents)).ok()) stored_inodes_ = std::move(contents);
  }
  co_return inodes.subtract(unsynced_inodes.subtract(stored_inodes_));
}

Task<StatusOr<uint64_t>> DeletionReserve::verify_file() {
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  if (!file_) co_return 0;
  LDFS_CO_RETURN_IF_ERROR(co_await allocate_file());
  if (stored_inodes_.empty()) co_return 0;
  const StatusOr<Buffer> contents = co_await file_->read(0, kCopyCount * kCopyBytes);
  LDFS_CO_RETURN_IF_ERROR(contents.status());
  const std::vector<BlockFrame> frames = find_block_frames(*contents);
  if (frames.size() == kCopyCount) co_return 0;
  log_warning("{} is damaged; rewriting it", kFileName);
  if (!frames.empty()) next_copy_index_ = (frames[0].range.begin / kCopyBytes + 1) % kCopyCount;
  LDFS_CO_RETURN_IF_ERROR(co_await write_copies(stored_inodes_));
  co_return kCopyCount* kCopyBytes;
}

Task<Status> DeletionReserve::allocate_file() {
  const auto file = co_await open_preallocated_file(disk_, kFileName, kCopyCount * kCopyBytes);
  if (file.ok()) file_ = *file;
  co_return file.status();
}

Task<Status> DeletionReserve::write_copies(InodeSet inodes) {
  const std::string body = encode(RecoveryRecord{.deleted_inodes = convert_to_stored(inodes)});
  for (uint64_t count = 0; count < kCopyCount; ++count) {
    const uint64_t offset = next_copy_index_ * kCopyBytes;
    const Buffer frame = encode_block_frame(body, offset);
    LDFS_CHECK(frame.size() <= kCopyBytes);
    LDFS_CO_RETURN_IF_ERROR(co_await file_->write(offset, frame, Durability::kSynced));
    next_copy_index_ = (next_copy_index_ + 1) % kCopyCount;
  }
  co_return OkStatus();
}

}  // namespace ldfs
