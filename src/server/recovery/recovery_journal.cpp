#include "server/recovery/recovery_journal.h"

#include "common/block_frame.h"
#include "common/codec.h"
#include "common/log.h"
#include "common/probe.h"

namespace ldfs {
namespace {

constexpr const char* kFileName = "recovery.journal";
constexpr const char* kTemporaryFileName = "recovery.journal.new";
// Records fit into this space even if the file system is full.
constexpr uint64_t kPreallocatedBytes = 32 * kKiB;
constexpr uint64_t kGrowthDivisor = 64;
constexpr uint64_t kMinCompactionBytes = 128 * kKiB;
constexpr Duration kRetryDelay = 1s;

}  // namespace

Task<Status> RecoveryJournal::load_file() {
  const StatusOr<std::vector<FileEntry>> listing = co_await disk_.list_files();
  LDFS_CO_RETURN_IF_ERROR(listing.status());
  const auto entry = std::ranges::find(*listing, kFileName, &FileEntry::name);
  if (entry == listing->end() || entry->size < kBlockSize) co_return OkStatus();
  const auto file = co_await disk_.open_file(kFileName, OpenMode::kExisting);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  file_ = *file;
  allocated_bytes_ = entry->size / kBlockSize * kBlockSize;
  const StatusOr<Buffer> contents = co_await file_->read(0, allocated_bytes_);
  LDFS_CO_RETURN_IF_ERROR(contents.status());
  for (const BlockFrame& frame : find_block_frames(*contents)) {
    StatusOr<RecoveryRecord> record = decode<RecoveryRecord>(frame.body);
    LDFS_CO_RETURN_IF_ERROR(add_context(record.status(), kFileName));
    state_.merge_record(*std::move(record));
    if (frame.range.begin == 0) compacted_bytes_ = frame.range.end;
    end_offset_ = frame.range.end;
  }
  // A process crash leaves writes that are visible but not durable.
  co_return co_await file_->sync();
}

RecoveryRecord RecoveryJournal::add_record(RecoveryRecord record) {
  record = state_.merge_record(std::move(record));
  unwritten_.merge_record(record);
  for (const auto& [begin, end] : record.deleted_inodes) unsynced_deletions_.insert({begin, end});
  if (writer_.empty() && !unwritten_.empty()) writer_.spawn(write_records());
  return record;
}

Task<Status> RecoveryJournal::sync() {
  const uint64_t required_count = finished_write_count_ + (unwritten_.empty() ? 1 : 2);
  while (!writer_.empty() && finished_write_count_ < required_count && write_status_.ok()) {
    co_await write_finished_.wait();
  }
  co_return write_status_;
}

Task<StatusOr<uint64_t>> RecoveryJournal::verify_file() {
  const Semaphore::Permit lock = co_await file_mutex_.acquire(1);
  if (end_offset_ == 0) co_return 0;
  const auto file = co_await disk_.open_file(kFileName, OpenMode::kCreateIfMissing);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  const StatusOr<Buffer> contents = co_await (*file)->read(0, end_offset_);
  LDFS_CO_RETURN_IF_ERROR(contents.status());
  uint64_t damaged_bytes = end_offset_;
  for (const BlockFrame& frame : find_block_frames(*contents)) damaged_bytes -= frame.range.size();
  if (damaged_bytes == 0) {
    file_ = *file;
    co_return 0;
  }
  log_warning("{} is damaged; rewriting it", kFileName);
  LDFS_CO_RETURN_IF_ERROR(co_await compact_file());
  LDFS_CO_RETURN_IF_ERROR(co_await disk_.sync_directory());
  co_return damaged_bytes;
}

Task<> RecoveryJournal::write_records() {
  while (!unwritten_.empty()) {
    const RecoveryRecord record = std::exchange(unwritten_, {}).make_record();
    Semaphore::Permit lock = co_await file_mutex_.acquire(1);
    const bool is_compacted =
        end_offset_ > 2 * compacted_bytes_ + kMinCompactionBytes && (co_await compact_file()).ok();
    const Status status = co_await append_record(is_compacted ? RecoveryRecord{} : record);
    lock.reset();
    if (std::exchange(write_status_, status).ok() && !status.ok()) {
      log_warning("cannot write {}: {}", kFileName, get_message(status));
    }
    if (status.ok()) unsynced_deletions_ = unwritten_.deleted_inodes;
    ++finished_write_count_;
    write_finished_.notify_all();
    if (status.ok()) continue;
    hit_probe<"server.recovery_journal_write_failed">();
    unwritten_.merge_record(record);
    co_await sleep_for(clock_, kRetryDelay);
  }
}

Task<Status> RecoveryJournal::append_record(RecoveryRecord record) {
  if (!file_) {
    const auto file = co_await disk_.open_file(kFileName, OpenMode::kCreateIfMissing);
    LDFS_CO_RETURN_IF_ERROR(file.status());
    file_ = *file;
  }
  const Buffer frame = encode_block_frame(encode(record), end_offset_);
  const uint64_t frame_end = end_offset_ + frame.size();
  // An allocation visits the whole file, so a large file grows in proportion.
  const uint64_t allocation_end =
      frame_end + kPreallocatedBytes + (frame_end / kGrowthDivisor / kBlockSize * kBlockSize);
  if (allocated_bytes_ < frame_end + kPreallocatedBytes / 2 &&
      (co_await file_->allocate(allocation_end)).ok()) {
    allocated_bytes_ = allocation_end;
  }
  LDFS_CO_RETURN_IF_ERROR(co_await file_->write(end_offset_, frame, Durability::kSynced));
  end_offset_ = frame_end;
  if (!is_name_durable_) LDFS_CO_RETURN_IF_ERROR(co_await disk_.sync_directory());
  is_name_durable_ = true;
  co_return OkStatus();
}

Task<Status> RecoveryJournal::compact_file() {
  hit_probe<"server.recovery_journal_compacted">();
  const Buffer frame = encode_block_frame(encode(state_.make_record()), 0);
  const auto file = co_await disk_.open_file(kTemporaryFileName, OpenMode::kCreateIfMissing);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  LDFS_CO_RETURN_IF_ERROR(co_await (*file)->write(0, frame, Durability::kSynced));
  LDFS_CO_RETURN_IF_ERROR(co_await disk_.rename_file(kTemporaryFileName, kFileName));
  file_ = *file;
  end_offset_ = allocated_bytes_ = compacted_bytes_ = frame.size();
  is_name_durable_ = false;
  co_return OkStatus();
}

}  // namespace ldfs
