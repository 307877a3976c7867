#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/call_coalescer.h"
#include "client/data/size_querier.h"
#include "client/file_handle.h"
#include "client/routing/router.h"
#include "protocol/encoding_messages.h"

namespace ldfs {

// Serves the reads and size queries of a clean file while one of its groups is down or lost. If a
// manager finds the file clean during a call, the shadow is the file at that instant.
class CleanFileReader {
 public:
  struct Call {
    const Capability& capability;
    // Ascending. Without any, the call needs all groups of the file.
    std::span<const IoRange> ranges;
    TimePoint start_time;
    // These three are as in IoOptions.
    Duration timeout{};
    RangeErrors* range_errors = nullptr;
    uint64_t merged_call_count = 1;
  };

  CleanFileReader(Router& router, const SizeQuerier& sizes, ManagerChannel& managers)
      : router_(router), sizes_(sizes), managers_(managers) {}

  // Returns the result of `ask_groups(timeout)`, or else of `use_shadow(encoding)`. It cancels the
  // first before it starts the second.
  template <typename AskGroups, typename UseShadow>
  std::invoke_result_t<AskGroups, Duration> run_call(Call call, AskGroups ask_groups,
                                                     UseShadow use_shadow) {
    using Result = decltype(ask_groups(0s).await_resume());
    for (Duration timeout = call.timeout;; timeout = compute_deadline(call) - clock_.now()) {
      std::optional<GetEncodingReply> encoding;
      if (!last_lookups_.empty() && skips_groups(call)) {
        encoding = co_await find_clean_encoding(call);
        timeout = compute_deadline(call) - clock_.now();
      }
      std::optional<Result> result;
      if (!encoding) {
        const Future<bool> has_ended(clock_);
        TaskGroup tasks;
        tasks.spawn(store_result(ask_groups(std::max(timeout, 0ns)), result, has_ended));
        Timer timer(clock_);
        timer.start(kPollInterval,
                    [&] { tasks.spawn(store_result(wait_for_shadow(call), encoding, has_ended)); });
        co_await has_ended;
      }
      if (result && !has_lost_group(call, result->status())) co_return *std::move(result);
      if (!encoding) encoding = co_await find_clean_encoding(call);
      if (!encoding) co_return std::move(result).value();
      clear_errors(call);
      result = co_await use_shadow(*encoding);
      // After ENOENT, the file is deleted, or another encoding has replaced the shadow.
      if (get_errno(result->status()) != ENOENT) co_return *std::move(result);
      clear_errors(call);
      last_lookups_.erase(call.capability.layout.inode);
    }
  }

  // As Client::read_list().
  Task<StatusOr<uint64_t>> read_ranges(Call call, GetEncodingReply encoding);

 private:
  static constexpr Duration kPollInterval = 50ms;

  struct Lookup {
    bool is_clean = false;
    // Until then, a clean file's calls skip an unavailable group, and others make no lookup.
    TimePoint expiry_time;
  };

  template <typename T>
  static Task<> store_result(Task<T> task, std::optional<T>& result, Future<bool> has_ended) {
    result = co_await task;
    has_ended.set_value(true);
  }
  uint64_t get_window_bytes(const Call& call) const {
    return router_.get_options().call_window_bytes * call.merged_call_count;
  }
  // As in RangeReader, each step of a call that exceeds its window has its own timeout.
  bool fits_window(const Call& call) const;
  TimePoint compute_deadline(const Call& call) const {
    return (fits_window(call) ? call.start_time : clock_.now()) + call.timeout;
  }
  bool has_code_tables() { return !router_.get_cell_network().get_code_tables().empty(); }
  bool needs_unavailable_group(const Call& call);
  bool skips_groups(const Call& call);
  // Whether the groups have failed the call, or some of its ranges, with EIO.
  bool has_lost_group(const Call& call, const Status& status);
  static void clear_errors(const Call& call);
  Task<std::optional<GetEncodingReply>> find_clean_encoding(Call call);
  Task<Status> read_piece(const Call& call, ShadowReference shadow, std::span<const IoRange> parts,
                          TimePoint deadline);
  // Returns only once the call waits for a group and the file is clean.
  Task<GetEncodingReply> wait_for_shadow(Call call);

  Router& router_;
  Clock& clock_ = router_.get_clock();
  const SizeQuerier& sizes_;
  ManagerChannel& managers_;
  absl::flat_hash_map<InodeId, Lookup> last_lookups_;
  CallCoalescer<InodeId, GetEncodingReply> requests_{clock_};
};

}  // namespace ldfs
