#include "server/write_reporter.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <vector>

#include "client/metadata/manager_channel.h"
#include "common/block_frame.h"
#include "common/codec.h"
#include "common/file_register.h"
#include "common/probe.h"
#include "common/system_inode.h"

namespace ldfs {
namespace {

constexpr std::array kFileNames = {"unreported-writes", "unreported-writes-1"};
// Room for about 500 files, even if the file system is full.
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

// The records of one epoch and file whose commit the shard has not seen.
struct UncommittedWrite {
  GroupId group = 0;
  Epoch epoch = 0;
  StoredWrite base;
  Duration known_update_time{};
};

// Release 0.5.0 has stored only `base`.
struct StoredReports {
  StoredWrites base;
  std::vector<Duration> known_update_times;  // One for each of `base.writes`.
  // At the start of the save.
  uint64_t store_sequence = UINT64_MAX;
  ClockId clock_id = 0;
  Duration wall_offset{};  // The wall time minus that of `clock_id`.
  uint64_t save_number = 0;
  std::vector<UncommittedWrite> uncommitted_writes;
};

StatusOr<StoredReports> decode_reports(const Buffer& bytes) {
  if (auto base = decode<StoredWrites>(bytes); base.ok()) return StoredReports{*std::move(base)};
  return decode<StoredReports>(bytes);
}

}  // namespace

Task<Buffer> WriteReporter::open_file(size_t index) {
  const char* const name = kFileNames.at(index);
  const auto file = co_await disk_.open_file(name, OpenMode::kCreateIfMissing);
  if (!file.ok()) co_return Buffer();
  files_.at(index) = *file;
  (co_await (*file)->allocate(kPreallocatedBytes)).IgnoreError();
  const auto listing = (co_await disk_.list_files()).value_or(std::vector<FileEntry>());
  const auto entry = std::ranges::find(listing, name, &FileEntry::name);
  if (entry == listing.end() || entry->size < kBlockSize) co_return Buffer();
  const StatusOr<Buffer> bytes =
      co_await (*file)->read(0, std::min(entry->size / kBlockSize * kBlockSize, kMaxLoadedBytes));
  const std::vector<BlockFrame> frames = find_block_frames(bytes.value_or(Buffer()));
  co_return frames.empty() ? Buffer() : frames.front().body;
}

Task<> WriteReporter::load_file(std::vector<ReplayedWrite> replayed_writes,
                                std::function<uint64_t()> get_sequence) {
  const Semaphore::Permit lock = co_await file_mutex_.acquire(1);
  get_sequence_ = std::move(get_sequence);
  start_saving();  // The store may reuse the sequence numbers of records that it has lost.
  std::optional<StoredReports> stored;
  for (size_t index = 0; index < files_.size(); ++index) {
    StatusOr<StoredReports> candidate = decode_reports(co_await open_file(index));
    if (candidate.ok() && candidate->base.disk_id == disk_id_ &&
        (!stored || candidate->save_number > stored->save_number)) {
      stored = *std::move(candidate);
    }
  }
  (co_await disk_.sync_directory()).IgnoreError();
  if (!stored) co_return;
  last_save_number_ = stored->save_number;
  const auto restore_write = [](const StoredWrite& write, Duration known_update_time) {
    return PendingWrite{.open_change_time = write.open_change_time,
                        .known_update_time = known_update_time,
                        .restored_wall_time = write.wall_time,
                        .writer = write.writer};
  };
  stored->known_update_times.resize(stored->base.writes.size());
  for (size_t index = 0; const StoredWrite& write : stored->base.writes)
    writes_[write.inode] = restore_write(write, stored->known_update_times[index++]);
  for (const auto& [group, epoch, write, known_update_time] : stored->uncommitted_writes)
    restored_writes_[{group, epoch, write.inode}] = restore_write(write, known_update_time);
  for (const auto& [sequence, inode, times, group, epoch] : replayed_writes) {
    // A copy of another member's tail has that member's clock, and is in that member's reports.
    if (sequence <= stored->store_sequence || times.clock_id != stored->clock_id ||
        is_system_inode(inode)) {
      continue;
    }
    hit_probe<"server.unsaved_write_replayed">();
    restored_writes_[{group, epoch, inode}].merge_write(
        {.restored_wall_time = times.receive_time + stored->wall_offset});
  }
  start_sending();
}

void WriteReporter::add_manager(const std::string& address) {
  manager_addresses_.push_back(address);
  sender_.cancel_all();
  start_sending();
}

void WriteReporter::PendingWrite::merge_write(const PendingWrite& other) {
  open_change_time = std::max(open_change_time, other.open_change_time);
  known_update_time = std::max(known_update_time, other.known_update_time);
  order_time = std::max(order_time, other.order_time);
  commit_time = std::max(commit_time, other.commit_time);
  restored_wall_time =
      order_time ? Duration{} : std::max(restored_wall_time, other.restored_wall_time);
  writer = std::max(writer, other.writer);
}

WriteReporter::PendingWrite WriteReporter::describe_writer(const Capability& writer) {
  return {.open_change_time = writer.owner.change_time,
          .known_update_time = writer.known_update_time,
          .writer = writer.opener_uid == 0 ? WriterKind::kSuperuser : WriterKind::kUnprivileged};
}

void WriteReporter::add_record(const Record& record, const Capability* writer) {
  const InodeId inode = record.extent.inode;
  // Of the records of a transaction, only the decision and the markers have a write id. The others
  // may be invisible, or follow the return of its calls.
  if (record.write_id == WriteId{} || is_register_inode(inode) || is_system_inode(inode)) return;
  PendingWrite write = writer != nullptr ? describe_writer(*writer) : PendingWrite{};
  write.merge_write(
      {.known_update_time = find_update_time(inode), .order_time = runtime_.clock.now()});
  uncommitted_records_[{record.group, record.extent.version}] = {inode, write};
  start_saving();
}

void WriteReporter::commit_records(GroupId group, Version version) {
  const auto begin = uncommitted_records_.lower_bound({group, {}});
  const auto end = uncommitted_records_.upper_bound({group, version});
  if (begin == end) return;
  const TimePoint now = runtime_.clock.now();
  for (auto position = begin; position != end; ++position) {
    auto& [inode, write] = position->second;
    write.commit_time = now;
    writes_[inode].merge_write(write);
  }
  uncommitted_records_.erase(begin, end);
  start_saving();
  start_sending();
}

void WriteReporter::end_epochs(GroupId group, Epoch epoch, bool is_member) {
  const Version end{epoch, 0};
  if (is_member) {
    commit_records(group, end);
  } else {
    const size_t record_count = uncommitted_records_.size();
    uncommitted_records_.erase(uncommitted_records_.lower_bound({group, {}}),
                               uncommitted_records_.upper_bound({group, end}));
    if (uncommitted_records_.size() == record_count) return;
    is_saved_ = false;
  }
  // The map of a restart may no longer show how the epoch has ended.
  if (!is_saved_) requested_saves_.spawn(save_file());
}

void WriteReporter::resolve_restored_writes(const GroupEntry& entry, ServerId self) {
  const auto begin = restored_writes_.lower_bound({entry.id, 0, 0});
  const auto end = restored_writes_.lower_bound({entry.id + 1, 0, 0});
  if (begin == end) return;
  // Otherwise a member that has outlived the record's epoch reports it. While `awaits_copy` is set,
  // that member may have failed before its save, and a missed write is worse than a late update.
  const bool is_responsible =
      entry.awaits_copy || std::ranges::count(entry.write_members, self, &Member::server) != 0;
  for (const auto& [key, write] : std::ranges::subrange(begin, end)) {
    const auto& [group, epoch, inode] = key;
    if (is_responsible || epoch >= entry.write_epoch) {
      writes_[inode].merge_write(write);
      continue;
    }
    hit_probe<"server.restored_write_dropped">();
    // These two precede the call, and a backup's report lacks them.
    if (write.writer != WriterKind::kUnknown)
      writes_[inode].merge_write(
          {.open_change_time = write.open_change_time, .writer = write.writer});
  }
  restored_writes_.erase(begin, end);
  is_saved_ = false;
  requested_saves_.spawn(save_file());
  start_sending();
}

void WriteReporter::add_writer(const Capability& writer) {
  PendingWrite& write = writes_[writer.layout.inode];
  const PendingWrite old_write = write;
  write.merge_write(describe_writer(writer));
  if (write != old_write) start_saving();
  start_sending();
}

void WriteReporter::add_update_time(const Capability& capability) {
  if (capability.known_update_time > find_update_time(capability.layout.inode))
    update_times_.set_value(capability.layout.inode, capability.known_update_time);
}

Duration WriteReporter::find_update_time(InodeId inode) const {
  const Duration* update_time = update_times_.find_value(inode);
  return update_time != nullptr ? *update_time : Duration{};
}

void WriteReporter::start_sending() {
  if (sender_.empty() && !writes_.empty()) sender_.spawn(send_reports());
}

void WriteReporter::start_saving() {
  is_saved_ = false;
  if (saver_.empty()) saver_.spawn(save_periodically());
}

void WriteReporter::start_save(Future<bool> result) {
  requested_saves_.spawn(save_and_notify(std::move(result)));
}

Task<> WriteReporter::save_and_notify(Future<bool> result) {
  co_await save_file();
  result.set_value(true);
}

Task<> WriteReporter::save_periodically() {
  co_await sleep_for(runtime_.clock, 0s);  // The caller may add further records.
  while (!is_saved_) {
    co_await save_file();
    co_await sleep_for(runtime_.clock,
                       kSaveInterval * (1 + (writes_.size() / kFilesPerSaveInterval)));
  }
}

Task<> WriteReporter::save_file() {
  const Semaphore::Permit lock = co_await file_mutex_.acquire(1);
  uint64_t save_number = last_save_number_ + 1;
  if (!files_.at(save_number % files_.size())) ++save_number;  // It could not be opened.
  const std::shared_ptr<File>& file = files_.at(save_number % files_.size());
  if (std::exchange(is_saved_, true) || !file) co_return;
  const Duration wall_offset =
      runtime_.clock.get_wall_time().time_since_epoch() - runtime_.clock.now().time_since_epoch();
  const auto convert_write = [wall_offset](InodeId inode, const PendingWrite& write) {
    const Duration wall_time = write.order_time ? write.order_time->time_since_epoch() + wall_offset
                                                : write.restored_wall_time;
    return StoredWrite{inode, write.open_change_time, wall_time, write.writer};
  };
  StoredReports stored{.base = {disk_id_},
                       .store_sequence = get_sequence_(),
                       .clock_id = clock_id_,
                       .wall_offset = wall_offset,
                       .save_number = save_number};
  for (const auto& [inode, write] : writes_) {
    stored.base.writes.push_back(convert_write(inode, write));
    stored.known_update_times.push_back(write.known_update_time);
  }
  EpochWrites uncommitted_writes = restored_writes_;
  for (const auto& [key, record] : uncommitted_records_)
    uncommitted_writes[{key.first, key.second.epoch, record.inode}].merge_write(record.write);
  for (const auto& [key, write] : uncommitted_writes) {
    const auto& [group, epoch, inode] = key;
    stored.uncommitted_writes.push_back(
        {group, epoch, convert_write(inode, write), write.known_update_time});
  }
  if ((co_await file->write(0, encode_block_frame(encode(stored), 0), Durability::kSynced)).ok())
    last_save_number_ = save_number;
}

Task<> WriteReporter::send_reports() {
  Clock& clock = runtime_.clock;
  co_await sleep_for(clock, 0s);
  ManagerChannel channel(runtime_, {manager_addresses_, credential_});
  for (InodeId next_inode = 0; !writes_.empty();) {
    const TimePoint start_time = clock.now();
    const auto compute_age = [&](std::optional<TimePoint> time) {
      return time ? std::optional(start_time - *time) : std::nullopt;
    };
    ReportWritesRequest request;
    std::vector<std::pair<InodeId, PendingWrite>> sent_writes;
    auto position = writes_.lower_bound(next_inode);
    for (; position != writes_.end() && request.writes.size() < kMaxReportedWrites; ++position) {
      const auto& [inode, write] = sent_writes.emplace_back(*position);
      request.writes.push_back({inode, write.open_change_time, compute_age(write.order_time),
                                write.restored_wall_time, write.writer, write.known_update_time,
                                compute_age(write.commit_time)});
    }
    next_inode = position == writes_.end() ? 0 : position->first;
    if ((co_await channel.call_since(start_time, std::move(request), kReportTimeout)).ok()) {
      for (const auto& [inode, write] : sent_writes) {
        if (writes_.at(inode) == write) writes_.erase(inode);
      }
      start_saving();
    }
    co_await sleep_for(clock, start_time + kReportInterval - clock.now());
  }
}

}  // namespace ldfs
