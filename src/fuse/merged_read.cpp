#include "fuse/merged_read.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

namespace ldfs {

Task<std::optional<uint64_t>> MergedRead::read_ranges(std::span<const IoRange> ranges,
                                                      EarlyReply* early_reply,
                                                      ReadFunction read_list) {
  Member member{ranges, early_reply, std::move(read_list)};
  members_.push_back(&member);
  starting_.schedule();
  const absl::Cleanup remove_member = [&] {
    if (!member.waiter) return;
    members_.remove(&member);
    if (!std::exchange(is_running_, false)) return;
    task_.cancel_all();
    clock_.post([self = shared_from_this()] { self->resume_members(); });
  };
  co_await HandleAwaiter{.waiter = member.waiter};
  if (early_reply != nullptr) early_reply->send_time = reply_time_;
  const auto is_complete = [&](const IoRange& range) {
    return range.get_range().end <= end_offset_;
  };
  co_return std::ranges::all_of(ranges, is_complete) ? kMaxFileSize : end_offset_;
}

Task<> MergedRead::run_read() {
  if (members_.empty()) co_return;
  std::vector<IoRange> ranges;
  std::vector<Callback> replies;
  for (const Member* member : members_) {
    ranges.insert(ranges.end(), member->ranges.begin(), member->ranges.end());
    if (member->early_reply != nullptr) replies.push_back(std::move(member->early_reply->send));
  }
  std::ranges::sort(ranges, {}, &IoRange::offset);
  const bool is_early = replies.size() == members_.size();
  EarlyReply early_reply{[replies = std::move(replies)]() mutable {
    for (Callback& send_reply : replies) send_reply();
  }};
  is_running_ = true;
  const StatusOr<uint64_t> result =
      co_await members_.front()->read_list(ranges, is_early ? &early_reply : nullptr);
  is_running_ = false;
  // Overlapping ranges are read one after the other, and can find different ends of the file.
  const auto overlap = [](const IoRange& left, const IoRange& right) {
    return left.get_range().end > right.offset;
  };
  if (result.ok() &&
      (*result == kMaxFileSize || std::ranges::adjacent_find(ranges, overlap) == ranges.end())) {
    end_offset_ = *result;
  }
  reply_time_ = early_reply.send_time;
  clock_.post([self = shared_from_this()] {});  // A task must not destroy its own group.
  resume_members();
}

// After an early reply, they must continue before the main loop reads another request.
void MergedRead::resume_members() {
  while (!members_.empty()) {
    Member& member = *members_.front();
    members_.pop_front();
    std::exchange(member.waiter, {}).resume();
  }
}

}  // namespace ldfs
