#include "fuse/recent_replies.h"

namespace ldfs {

void RecentReplies::record_reply_time(pid_t thread_id, TimePoint reply_time) {
  remove_expired_entries();
  TimePoint& last_time = reply_times_.try_emplace(thread_id, reply_time).first->second;
  last_time = std::max(last_time, reply_time);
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
}

}  // namespace ldfs
