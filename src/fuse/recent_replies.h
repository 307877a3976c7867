#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <tuple>

#include "protocol/namespace_messages.h"
#include "runtime/clock.h"

namespace ldfs {

// The managers' replies for the recent opens with O_CREAT. The kernel runs the lookups of those
// opens one at a time, so they cannot share a running request.
//
// A reply is valid for another call if its request was sent after that call had started, and after
// the call's previous reply had arrived. The call then sees all changes that preceded it, and sees
// the components of its path in order.
//
// The name can still change between a shared lookup and the rest of the call, for as long as the
// caller waits for the directory's lock. The kernel repeats a call only once after ESTALE, and a
// truncate would erase a renamed file. So a lookup is not shared after a known change of its name,
// or with a repeated call, and a truncate verifies it.
class RecentReplies {
 public:
  template <typename Reply>
  struct Entry {
    Reply reply;
    TimePoint request_time;  // Not after the request was sent.
    TimePoint reply_time;    // Not before the reply arrived.
  };

  struct SharedLookup {
    Location location;
    Attributes attributes;
    TimePoint request_time;
  };

  RecentReplies(Clock& clock, Duration max_age) : clock_(clock), max_age_(max_age) {}

  template <typename Request>
  void add_reply(const Request& request, const Entry<typename Request::Reply>& entry) {
    remove_expired_entries();
    auto& stored = std::get<Entries<typename Request::Reply>>(entries_)
                       .try_emplace(encode(request), entry)
                       .first->second;
    if (stored.request_time < entry.request_time) stored = entry;
  }

  // Returns null unless a reply to `request` is valid for a call of the thread that has started by
  // `call_start_time`. The result is valid until the next change of this object.
  template <typename Request>
  const Entry<typename Request::Reply>* find_reply(const Request& request, pid_t thread_id,
                                                   TimePoint call_start_time) const {
    const auto& entries = std::get<Entries<typename Request::Reply>>(entries_);
    const auto found = entries.empty() ? entries.end() : entries.find(encode(request));
    const bool is_valid =
        found != entries.end() &&
        found->second.request_time > std::max(call_start_time, get_min_request_time(thread_id));
    return is_valid ? &found->second : nullptr;
  }

  // Like find_reply(), but it also applies the rules for changed names, and records the use.
  std::optional<LookupReply> share_lookup(const LookupRequest& request, pid_t thread_id,
                                          TimePoint call_start_time);
  // Returns the thread's last lookup if that was shared, and removes the record of it.
  std::optional<SharedLookup> take_shared_lookup(pid_t thread_id);

  // Call it for each lookup of a thread that a manager has answered.
  void record_reply_time(pid_t thread_id, TimePoint reply_time);
  // Call it for each failed request of a thread.
  void record_failure(pid_t thread_id, int error_number);
  // Ends the sharing of the lookups of `location` whose request was sent by `max_request_time`.
  void invalidate_lookups(const Location& location, TimePoint max_request_time);

 private:
  // How long the state of a call is kept. It far exceeds the timeouts of the call's requests.
  static constexpr Duration kMaxCallDuration = std::chrono::minutes(10);

  template <typename Reply>
  using Entries = absl::flat_hash_map<std::string, Entry<Reply>>;  // By the encoded request.

  TimePoint get_min_request_time(pid_t thread_id) const;
  void remove_expired_entries();

  Clock& clock_;
  Duration max_age_;
  std::tuple<Entries<LookupReply>, Entries<OpenReply>> entries_;
  absl::flat_hash_map<pid_t, TimePoint> reply_times_;
  absl::flat_hash_map<pid_t, SharedLookup> shared_lookups_;
  absl::flat_hash_map<pid_t, TimePoint> estale_times_;
  absl::flat_hash_map<std::pair<InodeId, std::string>, TimePoint> invalidation_times_;
  TimePoint next_removal_time_;
};

}  // namespace ldfs
