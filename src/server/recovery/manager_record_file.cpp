#include "server/recovery/manager_record_file.h"

#include <vector>

#include "common/block_frame.h"
#include "common/codec.h"
#include "common/log.h"
#include "server/recovery/preallocated_file.h"

namespace ldfs {
namespace {

constexpr const char* kFileName = "recovery.managers";
constexpr uint64_t kSlotCount = 2;
// For kMaxRegisteredDiskCount servers, both code tables, and the released versions of all groups.
constexpr uint64_t kSlotSize = 256 * kKiB;

// A slot that is not intact gives the default record.
Task<StatusOr<std::vector<ManagerRecord>>> read_slots(File& file) {
  const StatusOr<Buffer> contents = co_await file.read(0, kSlotCount * kSlotSize);
  LDFS_CO_RETURN_IF_ERROR(contents.status());
  std::vector<ManagerRecord> records(kSlotCount);
  for (const BlockFrame& frame : find_block_frames(*contents)) {
    if (frame.range.begin % kSlotSize != 0) continue;
    StatusOr<ManagerRecord> record = decode<ManagerRecord>(frame.body);
    LDFS_CO_RETURN_IF_ERROR(add_context(record.status(), kFileName));
    records[frame.range.begin / kSlotSize] = *std::move(record);
  }
  co_return records;
}

}  // namespace

Task<Status> ManagerRecordFile::load_file() {
  const auto file = co_await disk_.open_file(kFileName, OpenMode::kExisting);
  (co_await allocate_file()).IgnoreError();  // Each write tries again.
  if (get_errno(file.status()) == ENOENT) co_return OkStatus();
  LDFS_CO_RETURN_IF_ERROR(file.status());
  auto records = co_await read_slots(**file);
  LDFS_CO_RETURN_IF_ERROR(records.status());
  const auto newest = std::ranges::max_element(*records, {}, &ManagerRecord::store_revision);
  next_slot_index_ = (newest - records->begin() + 1) % kSlotCount;
  record_ = std::move(*newest);
  durable_revision_ = record_.store_revision;
  co_return OkStatus();
}

Task<Status> ManagerRecordFile::store_record(ManagerRecord record) {
  if (record.store_revision > record_.store_revision) record_ = std::move(record);
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  if (durable_revision_ == record_.store_revision) co_return OkStatus();
  const Status status = co_await write_slots();
  co_return !file_ && get_errno(status) == ENOSPC ? OkStatus() : status;
}

Task<StatusOr<uint64_t>> ManagerRecordFile::verify_file() {
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  if (!file_ || durable_revision_ == 0) co_return 0;
  LDFS_CO_RETURN_IF_ERROR(co_await allocate_file());
  const auto records = co_await read_slots(*file_);
  LDFS_CO_RETURN_IF_ERROR(records.status());
  const auto oldest = std::ranges::min_element(*records, {}, &ManagerRecord::store_revision);
  if (oldest->store_revision != 0) co_return 0;
  log_warning("{} is damaged; rewriting it", kFileName);
  next_slot_index_ = oldest - records->begin();
  LDFS_CO_RETURN_IF_ERROR(co_await write_slots());
  co_return kSlotCount* kSlotSize;
}

Task<Status> ManagerRecordFile::allocate_file() {
  const auto file = co_await open_preallocated_file(disk_, kFileName, kSlotCount * kSlotSize);
  if (file.ok()) file_ = *file;
  co_return file.status();
}

// Writes one slot after the other. With the previous record in one, damage to the other would
// restore a root whose files are deleted.
Task<Status> ManagerRecordFile::write_slots() {
  if (!file_) LDFS_CO_RETURN_IF_ERROR(co_await allocate_file());
  const Revision revision = record_.store_revision;
  const std::string body = encode(record_);
  for (uint64_t count = 0; count < kSlotCount; ++count) {
    const uint64_t offset = next_slot_index_ * kSlotSize;
    const Buffer frame = encode_block_frame(body, offset);
    if (frame.size() > kSlotSize) {
      co_return make_error(E2BIG, "the managers' record has {} bytes; the limit is {}",
                           frame.size(), kSlotSize);
    }
    LDFS_CO_RETURN_IF_ERROR(co_await file_->write(offset, frame, Durability::kSynced));
    next_slot_index_ = (next_slot_index_ + 1) % kSlotCount;
  }
  durable_revision_ = revision;
  co_return OkStatus();
}

}  // namespace ldfs
