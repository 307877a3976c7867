#include "server/write_reporter.h"

#include <algorithm>
#include <vector>

#include "client/metadata/manager_channel.h"
#include "common/block_frame.h"
#include "common/codec.h"
#include "common/system_inode.h"

namespace ldfs {
namespace {

constexpr const char* kFileName = "unreported-writes";
// Room for 600 files, even if the file system is full.
constexpr uint64_t kPreallocatedBytes = 16 * kKiB;
constexpr uint64_t kMaxLoadedBytes = 64 * kMiB;
// After a save, the next waits this long for each kFilesPerSaveInterval files or part of them.
constexpr Duration kSaveInterval = 250ms;
constexpr size_t kFilesPerSaveInterval = 4096;
constexpr Duration kReportInterval = 2s;
constexpr Duration kReportTimeout = 5min;
constexpr size_t kMaxReportedWrites = 16384;

// The file's format; see docs/internals/disk-format.md.
struct StoredWrite {
  InodeId inode = 0;
  Duration open_change_time{};
  Duration wall_time{};
  WriterKind writer = WriterKind::kUnknown;
};

struct StoredWrites {
  DiskId disk_id = 0;
  std::vector<StoredWrite> writes;
};

}  // namespace

Task<> WriteReporter::load_file() {
  const auto file = co_await disk_.open_file(kFileName, OpenMode::kCreateIfMissing);
  if (!file.ok()) co_return;
  file_ = *file;
  (co_await file_->allocate(kPreallocatedBytes)).IgnoreError();
  (co_await disk_.sync_directory()).IgnoreError();
  const auto listing = (co_await disk_.list_files()).value_or(std::vector<FileEntry>());
  const auto entry = std::ranges::find(listing, kFileName, &FileEntry::name);
  if (entry == listing.end() || entry->size < kBlockSize) co_return;
  const StatusOr<Buffer> bytes =
      co_await file_->read(0, std::min(entry->size / kBlockSize * kBlockSize, kMaxLoadedBytes));
  const std::vector<BlockFrame> frames = find_block_frames(bytes.value_or(Buffer()));
  if (frames.empty()) co_return;
  const StatusOr<StoredWrites> stored = decode<StoredWrites>(frames.front().body);
  if (!stored.ok() || stored->disk_id != disk_id_) co_return;
  for (const auto& [inode, open_change_time, wall_time, writer] : stored->writes)
    writes_[inode] = {open_change_time, std::nullopt, wall_time, writer};
  if (!writes_.empty()) sender_.spawn(send_reports());
}

void WriteReporter::add_primary_write(const Capability& capability) {
  PendingWrite& write = add_write(capability.layout.inode);
  write.open_change_time = std::max(write.open_change_time, capability.owner.change_time);
  write.writer = std::max(write.writer, capability.opener_uid == 0 ? WriterKind::kSuperuser
                                                                   : WriterKind::kUnprivileged);
}

void WriteReporter::add_backup_write(InodeId inode) {
  if (!is_system_inode(inode)) add_write(inode);
}

WriteReporter::PendingWrite& WriteReporter::add_write(InodeId inode) {
  PendingWrite& write = writes_[inode];
  write.time = runtime_.clock.now();
  write.restored_wall_time = {};
  start_saving();
  if (sender_.empty()) sender_.spawn(send_reports());
  return write;
}

void WriteReporter::start_saving() {
  is_saved_ = false;
  if (saver_.empty()) saver_.spawn(save_periodically());
}

Task<> WriteReporter::save_periodically() {
  co_await sleep_for(runtime_.clock, 0s);  // The caller completes its entry first.
  while (!is_saved_) {
    co_await save_file();
    co_await sleep_for(runtime_.clock,
                       kSaveInterval * (1 + (writes_.size() / kFilesPerSaveInterval)));
  }
}

Task<> WriteReporter::save_file() {
  const Semaphore::Permit lock = co_await file_mutex_.acquire(1);
  if (std::exchange(is_saved_, true) || !file_) co_return;
  const Duration wall_offset =
      runtime_.clock.get_wall_time().time_since_epoch() - runtime_.clock.now().time_since_epoch();
  StoredWrites stored{disk_id_};
  for (const auto& [inode, write] : writes_) {
    const Duration wall_time =
        write.time ? write.time->time_since_epoch() + wall_offset : write.restored_wall_time;
    stored.writes.push_back({inode, write.open_change_time, wall_time, write.writer});
  }
  (co_await file_->write(0, encode_block_frame(encode(stored), 0), Durability::kSynced))
      .IgnoreError();
}

Task<> WriteReporter::send_reports() {
  Clock& clock = runtime_.clock;
  co_await sleep_for(clock, 0s);
  ManagerChannel channel(runtime_, {options_.manager_addresses, credential_});
  for (InodeId next_inode = 0; !writes_.empty();) {
    const TimePoint start_time = clock.now();
    ReportWritesRequest request;
    auto position = writes_.lower_bound(next_inode);
    for (; position != writes_.end() && request.writes.size() < kMaxReportedWrites; ++position) {
      const PendingWrite& write = position->second;
      request.writes.push_back({position->first, write.open_change_time,
                                write.time ? std::optional(start_time - *write.time) : std::nullopt,
                                write.restored_wall_time, write.writer});
    }
    next_inode = position == writes_.end() ? 0 : position->first;
    if ((co_await channel.call_since(start_time, request, kReportTimeout)).ok()) {
      for (const ReportedWrite& reported : request.writes) {
        if (writes_.at(reported.inode).time < start_time) writes_.erase(reported.inode);
      }
      start_saving();
    }
    co_await sleep_for(clock, start_time + kReportInterval - clock.now());
  }
}

}  // namespace ldfs
