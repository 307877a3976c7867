#include "fuse/recent_replies.h"

#include <cerrno>

namespace ldfs {
namespace {

template <typename Key>
void raise_time(absl::flat_hash_map<Key, TimePoint>& times, const Key& key, TimePoint time) {
  TimePoint& stored_time = times.try_emplace(key, time).first->second;
  stored_time = std::max(stored_time, time);
}

template <typename Key>
bool has_time_since(const absl::flat_hash_map<Key, TimePoint>& times, const Key& key,
                    TimePoint min_time) {
  const auto found = times.find(key);
  return found != times.end() && found->second >= min_time;
}

}  // namespace

std::optional<LookupReply> RecentReplies::share_lookup(const LookupRequest& request,
                                                       pid_t thread_id, TimePoint call_start_time) {
  const Location& location = request.location;
  const Entry<LookupReply>* found = find_reply(request, thread_id, call_start_time);
  if (found == nullptr || has_time_since(estale_times_, thread_id, call_start_time) ||
      has_time_since(invalidation_times_, {location.base, location.path}, found->request_time)) {
    return std::nullopt;
  }
  raise_time(reply_times_, thread_id, found->reply_time);
  shared_lookups_[thread_id] = {location, found->reply.attributes, found->request_time};
  return found->reply;
}

std::optional<RecentReplies::SharedLookup> RecentReplies::take_shared_lookup(pid_t thread_id) {
  auto node = shared_lookups_.extract(thread_id);
  if (!node) return std::nullopt;
  return std::move(node.mapped());
}

void RecentReplies::record_reply_time(pid_t thread_id, TimePoint reply_time) {
  remove_expired_entries();
  raise_time(reply_times_, thread_id, reply_time);
  shared_lookups_.erase(thread_id);
}

void RecentReplies::record_failure(pid_t thread_id, int error_number) {
  remove_expired_entries();
  if (error_number == ESTALE) {
    estale_times_[thread_id] = clock_.now();
    if (const std::optional<SharedLookup> lookup = take_shared_lookup(thread_id))
      invalidate_lookups(lookup->location, lookup->request_time);
  }
  // After some errors the kernel resolves the path again, and must not get the same replies.
  // The shared lookup stays: a truncate follows a failed GETXATTR request.
  raise_time(reply_times_, thread_id, clock_.now());
}

void RecentReplies::invalidate_lookups(const Location& location, TimePoint max_request_time) {
  remove_expired_entries();
  raise_time(invalidation_times_, {location.base, location.path}, max_request_time);
}

TimePoint RecentReplies::get_min_request_time(pid_t thread_id) const {
  const TimePoint min_time = clock_.now() - max_age_;
  const auto found = reply_times_.find(thread_id);
  return found == reply_times_.end() ? min_time : std::max(min_time, found->second);
}

void RecentReplies::remove_expired_entries() {
  const TimePoint now = clock_.now();
  if (now < next_removal_time_) return;
  next_removal_time_ = now + max_age_;
  const TimePoint min_time = now - max_age_;
  const auto is_expired = [&](const auto& entry) { return entry.second.request_time < min_time; };
  std::apply([&](auto&... entries) { (absl::erase_if(entries, is_expired), ...); }, entries_);
  absl::erase_if(reply_times_, [&](const auto& entry) { return entry.second < min_time; });
  absl::erase_if(invalidation_times_, [&](const auto& entry) { return entry.second < min_time; });
  const TimePoint min_call_time = now - kMaxCallDuration;
  absl::erase_if(estale_times_, [&](const auto& entry) { return entry.second < min_call_time; });
  absl::erase_if(shared_lookups_,
                 [&](const auto& entry) { return entry.second.request_time < min_call_time; });
}

}  // namespace ldfs
