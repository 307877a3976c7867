#pragma once

#include "client/data/request_numbers.h"
#include "client/data/resizer.h"
#include "client/data/size_querier.h"
#include "client/data/write_at_end.h"

namespace ldfs {

// Appends without a lock. A size query finds the last stripe, whose primary chooses the offset. A
// record that does not fit there, or whose file has changed otherwise, joins a transaction instead.
class Appender {
 public:
  Appender(Router& router, SizeQuerier& sizes, StripeBounds& bounds, Resizer& resizer,
           RequestNumbers& numbers)
      : router_(router), sizes_(sizes), bounds_(bounds), resizer_(resizer), numbers_(numbers) {}

  // Appends `data` as records of up to one stripe. Returns the end offset of the last one, or 0.
  Task<StatusOr<uint64_t>> append(const Capability& capability, std::string_view data,
                                  IoOptions options);
  // See Client::write_at_end().
  Task<StatusOr<WriteAtEndResult>> write_at_end(const Capability& capability, std::string_view data,
                                                uint64_t offset, IoOptions options);

 private:
  struct Call {
    const Capability& capability;
    const IoOptions& options;
    TimePoint deadline;
    std::string_view remaining_data;  // Starts with the current record.
    std::optional<uint64_t> required_offset;
    uint64_t file_size = 0;  // As of the last query.

    std::string_view get_record() const {
      return remaining_data.substr(0, capability.layout.stripe_size);
    }
  };

  // These three return the record's end. Refusal::kConditionFailed means that they wrote nothing.
  // The first gives it only if the file does not end at `required_offset`.
  Task<StatusOr<uint64_t>> append_record(Call& call);
  Task<StatusOr<uint64_t>> append_to_last_stripe(Call& call, const SizeSnapshot& snapshot);
  Task<StatusOr<uint64_t>> append_in_transaction(Call& call);
  Task<Status> stage_record(const Call& call, ResizeProposal proposal);
  Task<Status> stage_piece(const Call& call, TransactionNumber transaction, uint64_t offset,
                           std::string_view bytes);

  Router& router_;
  SizeQuerier& sizes_;
  StripeBounds& bounds_;
  Resizer& resizer_;
  RequestNumbers& numbers_;
};

}  // namespace ldfs
