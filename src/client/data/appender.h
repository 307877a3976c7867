#pragma once

#include "client/data/append_pacer.h"
#include "client/data/size_querier.h"
#include "client/data/write_at_end.h"
#include "client/data/writer.h"

namespace ldfs {

// Appends without a lock. A size query finds the last stripe, whose primary chooses the offset. See
// protocol/overhang.h for a record that does not fit in that stripe.
class Appender {
 public:
  Appender(Router& router, SizeQuerier& sizes, Writer& writer, Random& random)
      : router_(router), sizes_(sizes), writer_(writer), random_(random) {}

  // Appends `data` as records of up to one stripe. Returns the end offset of the last one, or 0.
  Task<StatusOr<uint64_t>> append(const Capability& capability, std::string_view data,
                                  IoOptions options);
  // See Client::write_at_end().
  Task<StatusOr<WriteAtEndResult>> write_at_end(const Capability& capability, std::string_view data,
                                                uint64_t offset, HolePolicy hole_policy,
                                                IoOptions options);
  // These two are those of Client. They keep the record of each concurrent or failed append whole.
  Task<Status> extend(const Capability& capability, uint64_t size, IoOptions options);
  Task<Status> truncate(const Capability& capability, uint64_t size, IoOptions options);
  // Writer::write(), which first moves any overhang that it would hide.
  Task<Status> write(const Capability& capability, std::span<const IoRange> ranges,
                     IoOptions options, bool is_ordered = false);

 private:
  using Snapshot = std::shared_ptr<const SizeSnapshot>;

  struct Call {
    const Capability& capability;
    IoOptions options;
    TimePoint deadline;
  };

  // Appends the first record of `data`, if the file has room for all of them.
  Task<StatusOr<uint64_t>> append_record(Call& call, std::string_view data);
  // These five fail with Refusal::kConditionFailed if the file has changed since `snapshot`.
  // Appends `record` at an offset from the size to `max_offset`, and returns its end.
  Task<StatusOr<uint64_t>> try_append(Call& call, SizeSnapshot snapshot, PayloadView record,
                                      uint64_t max_offset);
  Task<Status> close_previous_stripe(Call& call, SizeSnapshot& snapshot);
  Task<Status> confirm_size_source(Call& call, SizeSnapshot& snapshot);
  // Commits a tombstone that cuts nothing, with which all delayed requests to extend `group`
  // conflict. Updates `snapshot`.
  Task<Status> write_barrier(Call& call, SizeSnapshot& snapshot, GroupId group);
  Task<Status> fill_hole(Call& call, Snapshot snapshot, std::string_view piece, uint64_t offset);
  void refresh_fences(const FileLayout& layout);
  // Returns the size at which to append, once there is no overhang, or any from `sufficient_size`
  // on.
  Task<SizeQuerier::Result> find_end(Call& call, uint64_t sufficient_size = kMaxFileSize);
  // Waits until each truncate that `group` has applied has ended in all groups.
  Task<Status> wait_for_truncates(Call& call, GroupId group);
  // Moves the overhang at `offset`, if there is one, to its stripe. `fence` is a tombstone of
  // that stripe's group whose truncate, if any, has ended. `follows_fence` says that the record was
  // ordered after that. With `max_end`, it copies only the bytes below that, and removes none.
  Task<Status> move_overhang(Call& call, uint64_t offset, Version fence, bool follows_fence = false,
                             std::optional<uint64_t> max_end = std::nullopt);
  Task<> try_move_overhang(Call call, uint64_t offset,
                           std::optional<uint64_t> max_end = std::nullopt);
  Task<StatusOr<WriteResult>> send_tombstone(Call& call, GroupId group, uint64_t size,
                                             SizeCondition condition);
  Task<StatusOr<ReadOverhangReply>> read_overhang(Call& call, ReadOverhangRequest request);
  Task<StatusOr<WriteResult>> send_write(Call& call, WriteRequestView request);
  // Waits for a random time below `max_delay`.
  Task<> wait_randomly(const Call& call, Duration max_delay);
  Task<> wait_for(const Call& call, Duration delay);

  Router& router_;
  SizeQuerier& sizes_;
  Writer& writer_;
  Random& random_;
  // The inode, stripe offset and tombstone of the last close_previous_stripe() that wrote a
  // barrier.
  std::tuple<InodeId, uint64_t, Version> closed_stripe_;
  AppendPacer pacer_;
  TimePoint next_refresh_time_ = TimePoint::min();
};

}  // namespace ldfs
