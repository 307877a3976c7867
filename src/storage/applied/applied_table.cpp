#include "storage/applied/applied_table.h"

#include "common/codec.h"
#include "common/probe.h"

namespace ldfs::storage {
namespace {

constexpr size_t kMaxBlobCount = 16;

}  // namespace

void AppliedTable::insert_write(const AppliedWrite& write, uint64_t low_water_mark) {
  apply_insertion({write.write_id, write.version, low_water_mark});
  enforce_entry_limit();
  context_.schedule.mark_dirty();
  if (blobs_.empty()) return;
  new_insertions_.push_back({write.write_id, write.version, low_water_mark});
  if (new_insertions_.size() >= entries_.size()) {
    release_blobs();
  } else if (blobs_.size() >= kMaxBlobCount) {
    release_incremental_blobs();
  }
}

void AppliedTable::raise_expired_version(Version version) {
  if (version <= expired_version_) return;
  expired_version_ = version;
  context_.schedule.mark_dirty();
}

void AppliedTable::expire_old_entries() {
  const TimePoint max_time = context_.clock.now() - context_.options.applied_entry_lifetime;
  expire_entries([&](const Entry& entry) { return entry.insertion_time <= max_time; });
}

void AppliedTable::expire_entries_early() {
  const TimePoint max_time =
      last_insertion_time_ - context_.options.low_space_applied_entry_lifetime;
  if (max_time < epoch_start_time_) return;
  hit_probe<"storage.early_expiry_pass">();
  expire_entries([&](const Entry& entry) { return entry.insertion_time <= max_time; });
}

void AppliedTable::clear() {
  entries_.clear();
  expired_version_ = {};
  release_blobs();
}

std::optional<Version> AppliedTable::find_version(const WriteId& write_id) const {
  const auto found = entries_.find(write_id);
  return found == entries_.end() ? std::nullopt : std::optional(found->second.version);
}

std::vector<AppliedWrite> AppliedTable::list_writes() const {
  std::vector<AppliedWrite> writes;
  writes.reserve(entries_.size());
  for (const auto& [write_id, entry] : entries_) writes.push_back({write_id, entry.version});
  return writes;
}

uint64_t AppliedTable::get_snapshot_bytes() const {
  return entries_.size() * encode(Insertion{}).size() * Blob{}.copies.size();
}

AppliedSnapshot AppliedTable::take_snapshot() {
  std::vector<Insertion> insertions(
      new_insertions_.begin() + static_cast<ptrdiff_t>(stored_insertion_count_),
      new_insertions_.end());
  stored_insertion_count_ = new_insertions_.size();
  if (blobs_.empty()) {
    for (const AppliedWrite& write : list_writes())
      insertions.push_back({write.write_id, write.version});
  }
  if (!insertions.empty()) blobs_.push_back(context_.blobs.write_blob(encode(insertions)));
  return {expired_version_, blobs_};
}

Task<StatusOr<bool>> AppliedTable::restore(AppliedSnapshot snapshot) {
  expired_version_ = snapshot.expired_version;
  blobs_ = std::move(snapshot.blobs);
  std::vector<Task<StatusOr<BlobContents>>> reads;
  for (const Blob& blob : blobs_) {
    context_.blobs.retain_blob(blob);
    reads.push_back(context_.blobs.read_blob(blob, BlobCheck::kAllCopies));
  }
  bool is_complete = true;
  bool is_first_blob = true;
  for (const auto& stored : co_await wait_for_all(context_.clock, std::move(reads))) {
    if (!stored.ok()) co_return stored.status();
    const auto insertions = decode<std::vector<Insertion>>(stored->bytes.value_or(Buffer()));
    if (stored->has_damaged_copy || !insertions.ok()) release_blobs();
    if (insertions.ok()) {
      for (const Insertion& insertion : *insertions) apply_insertion(insertion);
      if (!is_first_blob && !blobs_.empty()) {
        new_insertions_.insert(new_insertions_.end(), insertions->begin(), insertions->end());
      }
    } else {
      is_complete = false;
    }
    is_first_blob = false;
  }
  stored_insertion_count_ = new_insertions_.size();
  enforce_entry_limit();
  co_return is_complete;
}

void AppliedTable::evacuate_segments(const SegmentSet& segments) {
  const auto found =
      std::ranges::find_if(blobs_, [&](const Blob& blob) { return blob.uses_any(segments); });
  if (found == blobs_.end()) return;
  if (found == blobs_.begin()) {
    release_blobs();
  } else {
    release_incremental_blobs();
  }
}

void AppliedTable::apply_insertion(const Insertion& insertion) {
  const WriteId& write_id = insertion.write_id;
  auto next = entries_.lower_bound({write_id.session, 0});
  while (next != entries_.end() &&
         next->first < WriteId{write_id.session, insertion.low_water_mark}) {
    next = entries_.erase(next);
  }
  last_insertion_time_ = context_.clock.now();
  entries_.try_emplace(next, write_id, Entry{insertion.version, last_insertion_time_});
  if (insertion.version.epoch > max_epoch_) {
    max_epoch_ = insertion.version.epoch;
    epoch_start_time_ = last_insertion_time_;
  }
}

void AppliedTable::enforce_entry_limit() {
  const size_t limit = context_.options.max_applied_entries;
  if (entries_.size() <= limit) return;
  // Expiring an eighth of the table at once amortizes the search for the lowest versions.
  std::vector<AppliedWrite> writes = list_writes();
  const auto last_expired = writes.end() - static_cast<ptrdiff_t>(limit - (limit / 8)) - 1;
  std::ranges::nth_element(writes, last_expired, {}, &AppliedWrite::version);
  expire_entries([&](const Entry& entry) { return entry.version <= last_expired->version; });
}

void AppliedTable::expire_entries(absl::FunctionRef<bool(const Entry&)> should_expire) {
  const auto expired_count = absl::erase_if(entries_, [&](const auto& item) {
    if (!should_expire(item.second)) return false;
    raise_expired_version(item.second.version);
    return true;
  });
  if (expired_count == 0) return;
  hit_probe<"storage.applied_entry_expired">();
  release_blobs();
}

void AppliedTable::release_blobs() {
  for (Blob& blob : std::exchange(blobs_, {})) context_.blobs.release_blob(blob);
  new_insertions_.clear();
  new_insertions_.shrink_to_fit();
  stored_insertion_count_ = 0;
  context_.schedule.mark_dirty();
}

void AppliedTable::release_incremental_blobs() {
  for (; blobs_.size() > 1; blobs_.pop_back()) context_.blobs.release_blob(blobs_.back());
  stored_insertion_count_ = 0;
  context_.schedule.mark_dirty();
}

}  // namespace ldfs::storage
