#pragma once

#include "client/file_handle.h"
#include "client/routing/router.h"

namespace ldfs {

// The caller's side of a file transaction, which the primary of the file's home group coordinates.
class Resizer {
 public:
  // Stages an append's record so that it ends at the proposal's size. Refusal::kConditionFailed
  // means that the transaction has ended.
  using Stager = std::function<Task<Status>(ResizeProposal)>;

  explicit Resizer(Router& router) : router_(router) {}

  // Repeats `request` until a transaction includes it. Returns the proposed size.
  Task<StatusOr<uint64_t>> resize_file(ResizeRequest request, const IoOptions& options,
                                       TimePoint deadline, Stager stage_record = {});

 private:
  struct Call {
    ResizeRequest request;
    TimePoint start_time;
    TimePoint deadline;
    bool is_late = false;  // A request has had no answer.
  };

  Task<StatusOr<ResizeReply>> request_proposal(Call& call);
  // `clock` is that of the server that has sent `reply`.
  bool may_cut_data(const Call& call, const ResizeReply& reply, const ServerClock& clock) const;

  Router& router_;
};

}  // namespace ldfs
