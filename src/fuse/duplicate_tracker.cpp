#include "fuse/duplicate_tracker.h"

#include "fuse/caller.h"

namespace ldfs {

void DuplicateTracker::add_duplicate(uint64_t handle, pid_t thread_id) {
  // A longjmp() can leave an earlier announcement of this thread without an end.
  if (find_duplicate(handle, thread_id) == duplicates_.end())
    duplicates_.push_back({handle, thread_id});
}

std::optional<uint64_t> DuplicateTracker::end_duplicate(uint64_t handle, pid_t thread_id,
                                                        preload::DuplicateEnd end) {
  if (end.descriptor > 0) {
    ignored_closes_[{handle, thread_id, end.descriptor}] = end.announcement_id;
    return std::nullopt;
  }
  const auto found = find_duplicate(handle, end.announcement_id);
  const bool is_lost = end.descriptor < 0;
  // The report of a loss can overtake the duplicate's FLUSH request.
  if (found == duplicates_.end() || (is_lost && found->close_count == 0)) return std::nullopt;
  const Duplicate duplicate = std::move(*found);
  duplicates_.erase(found);
  if (is_lost) {
    // It accounts for one close, which no other duplicate can claim.
    const uint32_t process_id = read_process_id(thread_id);
    for (Duplicate& other : duplicates_) {
      if (other.handle == handle && other.close_count >= duplicate.close_count &&
          read_process_id(other.thread_id) == process_id) {
        --other.close_count;
      }
    }
    for (const uint64_t owner : duplicate.lock_owners) deferred_closes_.extract({handle, owner});
    return std::nullopt;
  }
  for (const uint64_t owner : duplicate.lock_owners) {
    if (!has_excess_close(handle, owner)) continue;
    record_release(handle, owner);
    return owner;
  }
  return std::nullopt;
}

void DuplicateTracker::record_lock(pid_t thread_id, uint64_t lock_owner) {
  std::erase_if(deferred_closes_, [&](const auto& close) { return close.second == lock_owner; });
  if (duplicates_.empty()) return;
  const uint32_t caller_id = read_process_id(thread_id);
  for (auto duplicate = duplicates_.begin(); duplicate != duplicates_.end();) {
    const uint32_t process_id = read_process_id(duplicate->thread_id);
    // A thread that is gone has process_id 0. This call shows that its duplicate is closed too.
    const bool precedes_execve =
        process_id != caller_id && process_id == 0 && duplicate->lock_owners.contains(lock_owner);
    if (process_id == caller_id) duplicate->lock_owners.insert(lock_owner);
    duplicate = precedes_execve ? duplicates_.erase(duplicate) : duplicate + 1;
  }
}

DuplicateTracker::CloseKind DuplicateTracker::record_close(uint64_t handle, pid_t thread_id,
                                                           uint64_t lock_owner) {
  const auto ignored = ignored_closes_.lower_bound({handle, thread_id, 0});
  if (ignored != ignored_closes_.lower_bound({handle, thread_id + 1, 0})) {
    const preload::DuplicateEnd end{.announcement_id = ignored_closes_.extract(ignored).mapped()};
    return end_duplicate(handle, thread_id, end) ? CloseKind::kOnlyUnlocks : CloseKind::kIgnored;
  }
  if (std::ranges::find(duplicates_, handle, &Duplicate::handle) == duplicates_.end())
    return CloseKind::kNormal;
  const uint32_t caller_id = read_process_id(thread_id);
  for (Duplicate& duplicate : duplicates_) {
    if (duplicate.handle == handle && read_process_id(duplicate.thread_id) == caller_id)
      ++duplicate.close_count;
  }
  deferred_closes_.insert({handle, lock_owner});
  const bool is_exit = is_exiting(thread_id);
  if (!is_exit && !has_excess_close(handle, lock_owner)) return CloseKind::kKeepsLock;
  record_release(handle, lock_owner);
  std::erase_if(duplicates_, [&](const Duplicate& duplicate) {
    if (duplicate.handle != handle) return false;
    const uint32_t process_id = read_process_id(duplicate.thread_id);
    // Another owner's execve() ends its threads before it closes their duplicates.
    return process_id == 0 ? duplicate.lock_owners.empty() : is_exit && process_id == caller_id;
  });
  return CloseKind::kNormal;
}

void DuplicateTracker::remove_handle(uint64_t handle) {
  std::erase_if(duplicates_,
                [&](const Duplicate& duplicate) { return duplicate.handle == handle; });
  std::erase_if(ignored_closes_,
                [&](const auto& close) { return std::get<0>(close.first) == handle; });
  std::erase_if(deferred_closes_, [&](const auto& close) { return close.first == handle; });
}

std::vector<DuplicateTracker::Duplicate>::iterator DuplicateTracker::find_duplicate(
    uint64_t handle, uint32_t announcement_id) {
  return std::ranges::find_if(duplicates_, [&](const Duplicate& duplicate) {
    return duplicate.handle == handle && std::cmp_equal(duplicate.thread_id, announcement_id);
  });
}

bool DuplicateTracker::has_excess_close(uint64_t handle, uint64_t lock_owner) const {
  const auto duplicate_count = std::ranges::count_if(duplicates_, [&](const Duplicate& duplicate) {
    return duplicate.handle == handle && duplicate.lock_owners.contains(lock_owner);
  });
  return std::cmp_greater(deferred_closes_.count({handle, lock_owner}), duplicate_count);
}

void DuplicateTracker::record_release(uint64_t handle, uint64_t lock_owner) {
  deferred_closes_.erase({handle, lock_owner});
  for (Duplicate& duplicate : duplicates_) {
    if (duplicate.handle == handle) duplicate.lock_owners.erase(lock_owner);
  }
}

}  // namespace ldfs
