#include "fuse/duplicate_tracker.h"

#include "fuse/caller.h"

namespace ldfs {

void DuplicateTracker::add_duplicate(uint64_t handle, pid_t thread_id) {
  // A longjmp() can leave an earlier announcement of this thread without an end.
  end_duplicate(handle, thread_id, {.announcement_id = static_cast<uint32_t>(thread_id)});
  duplicates_.push_back({handle, thread_id});
}

std::optional<uint64_t> DuplicateTracker::end_duplicate(uint64_t handle, pid_t thread_id,
                                                        preload::DuplicateEnd end) {
  if (end.descriptor > 0) {
    ignored_closes_[{handle, thread_id, end.descriptor}] = end.announcement_id;
    return std::nullopt;
  }
  const auto found = std::ranges::find_if(duplicates_, [&](const Duplicate& duplicate) {
    return duplicate.handle == handle && std::cmp_equal(duplicate.thread_id, end.announcement_id);
  });
  if (found == duplicates_.end()) return std::nullopt;
  const Duplicate duplicate = *found;
  duplicates_.erase(found);
  return duplicate.has_deferred_unlock ? duplicate.lock_owner : std::nullopt;
}

void DuplicateTracker::record_lock(pid_t thread_id, uint64_t lock_owner) {
  if (duplicates_.empty()) return;
  const uint32_t process_id = read_process_id(thread_id);
  for (Duplicate& duplicate : duplicates_) {
    if (read_process_id(duplicate.thread_id) != process_id) continue;
    duplicate.lock_owner = lock_owner;
    duplicate.has_deferred_unlock = false;
  }
}

DuplicateTracker::CloseKind DuplicateTracker::record_close(uint64_t handle, pid_t thread_id,
                                                           uint64_t lock_owner) {
  const auto ignored = ignored_closes_.lower_bound({handle, thread_id, 0});
  if (ignored != ignored_closes_.lower_bound({handle, thread_id + 1, 0})) {
    const preload::DuplicateEnd end{.announcement_id = ignored_closes_.extract(ignored).mapped()};
    return end_duplicate(handle, thread_id, end) ? CloseKind::kOnlyUnlocks : CloseKind::kIgnored;
  }
  for (Duplicate& duplicate : duplicates_) {
    if (duplicate.handle == handle && duplicate.lock_owner == lock_owner &&
        !is_exiting(thread_id) && !std::exchange(duplicate.has_deferred_unlock, true)) {
      return CloseKind::kKeepsLock;
    }
  }
  // This may be the close of such a duplicate, whose announcement would then never end.
  std::erase_if(duplicates_, [&](const Duplicate& duplicate) {
    if (duplicate.handle != handle) return false;
    const uint32_t process_id = read_process_id(duplicate.thread_id);
    return process_id == 0 || process_id == read_process_id(thread_id);
  });
  return CloseKind::kNormal;
}

void DuplicateTracker::remove_handle(uint64_t handle) {
  std::erase_if(duplicates_,
                [&](const Duplicate& duplicate) { return duplicate.handle == handle; });
  std::erase_if(ignored_closes_,
                [&](const auto& close) { return std::get<0>(close.first) == handle; });
}

}  // namespace ldfs
