#pragma once

#include "client/append_pacer.h"
#include "client/write_at_end.h"
#include "client/writer.h"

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

 private:
  using Snapshot = std::shared_ptr<const SizeSnapshot>;

  struct Call {
    const Capability& capability;
    IoOptions options;
    TimePoint deadline;
  };

  Task<StatusOr<uint64_t>> append_record(Call& call, PayloadView record);
  // Appends `record` at an offset from the size in `snapshot` to `max_offset`, and returns that
  // offset, if it is known.
  Task<StatusOr<std::optional<uint64_t>>> send_record(Call& call, const SizeSnapshot& snapshot,
                                                      const PayloadView& record,
                                                      uint64_t max_offset);
  // These two fail with Refusal::kConditionFailed if the file has changed since `snapshot`.
  Task<Status> append_at_size(Call& call, Snapshot snapshot, std::string_view record);
  Task<Status> fill_hole(Call& call, Snapshot snapshot, std::string_view piece, uint64_t offset);
  // Returns the size at which to append, once there is no overhang.
  Task<SizeQuerier::Result> find_end(Call& call);
  // Moves the overhang at `offset`, if there is one, to its stripe.
  Task<Status> move_overhang(Call& call, uint64_t offset, Snapshot snapshot);
  Task<StatusOr<ReadOverhangReply>> read_overhang(Call& call, ReadOverhangRequest request);
  Task<StatusOr<std::optional<uint64_t>>> send_write(Call& call, WriteRequestView request);
  // Waits for a random time below `max_delay`.
  Task<> wait_randomly(const Call& call, Duration max_delay);
  Task<> wait_for(const Call& call, Duration delay);

  Router& router_;
  SizeQuerier& sizes_;
  Writer& writer_;
  Random& random_;
  std::pair<InodeId, uint64_t> last_record_end_;
  AppendPacer pacer_;
};

}  // namespace ldfs
