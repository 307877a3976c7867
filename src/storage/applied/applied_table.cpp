#include "storage/applied/applied_table.h"

#include "common/codec.h"
#include "common/probe.h"

namespace ldfs::storage {
namespace {

constexpr size_t kBlockEntryCount = 512;

// The stored form of an entry.
struct Insertion {
  WriteId write_id;
  Version version;
  uint64_t low_water_mark = 0;
};

// Disk format 1 has insertions in any order.
bool is_block_after(const std::vector<Insertion>& insertions, Version version) {
  return !insertions.empty() && insertions.size() <= kBlockEntryCount &&
         insertions.front().version > version &&
         std::ranges::is_sorted(insertions, {}, &Insertion::version);
}

}  // namespace

void AppliedTable::insert_write(const AppliedWrite& write, uint64_t low_water_mark) {
  last_insertion_time_ = context_.clock.now();
  if (write.version.epoch > max_epoch_) {
    max_epoch_ = write.version.epoch;
    epoch_start_time_ = last_insertion_time_;
  }
  const auto& [session, request_number] = write.write_id;
  auto& writes = sessions_[session];
  const auto find_write = [&](uint64_t number) {
    return std::ranges::lower_bound(writes, number, {}, &SessionWrite::request_number);
  };
  auto* const first_kept = find_write(low_water_mark);
  for (const SessionWrite& dropped : std::span(writes.begin(), first_kept)) {
    erase_entry(entries_.find(dropped.version));
  }
  writes.erase(writes.begin(), first_kept);

  auto* const position = find_write(request_number);
  const bool is_newest = entries_.empty() || entries_.rbegin()->first < write.version;
  const auto next = is_newest ? entries_.end() : entries_.lower_bound(write.version);
  if ((position == writes.end() || position->request_number != request_number) &&
      (is_newest || next->first != write.version)) {
    // A backfilled entry is at least as old as those with higher versions.
    const TimePoint time = is_newest ? last_insertion_time_ : next->second.insertion_time;
    entries_.try_emplace(next, write.version, Entry{write.write_id, low_water_mark, time});
    writes.insert(position, {request_number, write.version});
    ++context_.applied_entry_count;
    context_.schedule.mark_dirty();
    mark_dirty(find_block(write.version));
  }
  if (writes.capacity() > 8 * writes.size()) writes.shrink_to_fit();
  if (writes.empty()) sessions_.erase(session);
  const size_t limit = context_.options.max_applied_entries;
  if (entries_.size() > limit) expire_entries(TimePoint::max(), (limit / 128) + 1);
}

void AppliedTable::raise_expired_version(Version version) {
  if (version <= expired_version_) return;
  expired_version_ = version;
  context_.schedule.mark_dirty();
}

size_t AppliedTable::expire_entries(TimePoint max_time, size_t max_count) {
  std::vector<SessionId> sessions;
  Version last_version;
  while (sessions.size() < max_count && !entries_.empty() &&
         entries_.begin()->second.insertion_time <= max_time) {
    last_version = entries_.begin()->first;
    sessions.push_back(entries_.begin()->second.write_id.session);
    mark_dirty(find_block(last_version));
    erase_entry(entries_.begin());
  }
  const size_t count = sessions.size();
  if (count == 0) return 0;
  hit_probe<"storage.applied_entry_expired">();
  raise_expired_version(last_version);
  std::ranges::sort(sessions);
  sessions.erase(std::ranges::unique(sessions).begin(), sessions.end());
  for (const SessionId& session : sessions) {
    auto& writes = sessions_.at(session);
    const auto is_expired = [&](const SessionWrite& write) {
      return write.version <= last_version;
    };
    writes.erase(std::ranges::remove_if(writes, is_expired).begin(), writes.end());
    if (writes.empty()) sessions_.erase(session);
  }
  if (sessions_.capacity() > 4 * sessions_.size()) sessions_.rehash(0);
  return count;
}

TimePoint AppliedTable::get_early_expiry_time() const {
  const TimePoint max_time =
      last_insertion_time_ - context_.options.low_space_applied_entry_lifetime;
  if (max_time < epoch_start_time_) return TimePoint::min();
  hit_probe<"storage.early_expiry_pass">();
  return max_time;
}

void AppliedTable::clear() {
  context_.applied_entry_count -= entries_.size();
  entries_.clear();
  sessions_.clear();
  expired_version_ = {};
  for (auto& [version, block] : blocks_) mark_dirty(block);
}

std::optional<Version> AppliedTable::find_version(const WriteId& write_id) const {
  const auto session = sessions_.find(write_id.session);
  if (session == sessions_.end()) return std::nullopt;
  const auto found = std::ranges::equal_range(session->second, write_id.request_number, {},
                                              &SessionWrite::request_number);
  return found.empty() ? std::nullopt : std::optional(found.front().version);
}

std::optional<uint64_t> AppliedTable::find_next_number(const WriteId& write_id) const {
  const auto session = sessions_.find(write_id.session);
  if (session == sessions_.end()) return std::nullopt;
  const auto* const next = std::ranges::lower_bound(session->second, write_id.request_number, {},
                                                    &SessionWrite::request_number);
  return next == session->second.end() ? std::nullopt : std::optional(next->request_number);
}

std::vector<AppliedWrite> AppliedTable::list_writes() const {
  std::vector<AppliedWrite> writes;
  writes.reserve(entries_.size());
  for (const auto& [version, entry] : entries_) writes.push_back({entry.write_id, version});
  return writes;
}

size_t AppliedTable::write_dirty_blocks(size_t max_count) {
  return entries_.size() < max_count * kBlockEntryCount ? 0
                                                        : write_blocks(max_count, kBlockEntryCount);
}

AppliedSnapshot AppliedTable::take_snapshot() {
  write_blocks(SIZE_MAX, 1);
  return {expired_version_, list_blobs()};
}

std::vector<Blob> AppliedTable::list_blobs() const {
  std::vector<Blob> blobs;
  for (const auto& [version, block] : blocks_) {
    if (!block.blob.empty()) blobs.push_back(block.blob);
  }
  return blobs;
}

Task<StatusOr<bool>> AppliedTable::restore(AppliedSnapshot snapshot) {
  expired_version_ = snapshot.expired_version;
  std::vector<Task<StatusOr<BlobContents>>> reads;
  for (const Blob& blob : snapshot.blobs) {
    context_.blobs.retain_blob(blob);
    reads.push_back(context_.blobs.read_blob(blob, BlobCheck::kAllCopies));
  }
  bool is_complete = true;
  Version max_version;
  auto blob = snapshot.blobs.begin();
  for (const auto& stored : co_await wait_for_all(context_.clock, std::move(reads))) {
    if (!stored.ok()) co_return stored.status();
    const auto insertions = decode<std::vector<Insertion>>(stored->bytes.value_or(Buffer()))
                                .value_or(std::vector<Insertion>());
    is_complete = is_complete && !insertions.empty();
    Block block{std::move(*blob++), insertions.size() / 4};
    const bool is_kept = !stored->has_damaged_copy && is_block_after(insertions, max_version);
    if (is_kept) blocks_.try_emplace(insertions.front().version);
    for (const auto& [write_id, version, low_water_mark] : insertions) {
      insert_write({write_id, version}, low_water_mark);
      max_version = std::max(max_version, version);
    }
    if (is_kept) {
      blocks_[insertions.front().version] = std::move(block);
    } else {
      mark_dirty(block);
    }
  }
  co_return is_complete;
}

void AppliedTable::evacuate_segments(const SegmentSet& segments) {
  for (auto& [version, block] : blocks_) {
    if (block.blob.uses_any(segments)) mark_dirty(block);
  }
}

void AppliedTable::erase_entry(EntryMap::iterator position) {
  Block& block = find_block(position->first);
  if (block.remaining_drop_count == 0) {
    mark_dirty(block);
  } else {
    --block.remaining_drop_count;
  }
  entries_.erase(position);
  --context_.applied_entry_count;
}

void AppliedTable::mark_dirty(Block& block) {
  if (block.blob.empty()) return;
  context_.blobs.release_blob(block.blob);
  context_.schedule.mark_dirty();
}

size_t AppliedTable::write_blocks(size_t max_count, size_t min_entry_count) {
  size_t count = 0;
  for (auto block = blocks_.begin(); block != blocks_.end() && count < max_count; ++block) {
    if (!block->second.blob.empty()) continue;
    auto next = std::next(block);
    while (next != blocks_.end() && next->second.blob.empty()) next = blocks_.erase(next);
    const auto end = next == blocks_.end() ? entries_.end() : entries_.lower_bound(next->first);
    auto entry = entries_.lower_bound(block->first);
    std::vector<Insertion> insertions;
    for (; entry != end && insertions.size() < kBlockEntryCount; ++entry) {
      insertions.push_back({entry->second.write_id, entry->first, entry->second.low_water_mark});
    }
    if (insertions.empty() && block != blocks_.begin()) block = std::prev(blocks_.erase(block));
    if (insertions.size() < min_entry_count) continue;
    block->second = {context_.blobs.write_blob(encode(insertions)), insertions.size() / 4};
    if (entry != end) blocks_.try_emplace(entry->first);
    ++count;
  }
  return count;
}

}  // namespace ldfs::storage
