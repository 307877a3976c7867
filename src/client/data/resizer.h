#pragma once

#include "client/data/stripe_bounds.h"
#include "client/file_handle.h"
#include "client/routing/router.h"

namespace ldfs {

// The caller's side of a file transaction, which the primary of the file's home group coordinates.
class Resizer {
 public:
  // Stages an append's record so that it ends at the proposal's size. Refusal::kConditionFailed
  // means that the transaction has ended.
  using Stager = std::function<Task<Status>(ResizeProposal)>;

  Resizer(Router& router, const StripeBounds& bounds) : router_(router), bounds_(bounds) {}

  // Repeats `request` until a transaction includes it. Returns the proposed size.
  Task<StatusOr<uint64_t>> resize_file(ResizeRequest request, const IoOptions& options,
                                       TimePoint deadline, Stager stage_record = {});

 private:
  struct Call {
    ResizeRequest request;
    TimePoint start_time;
    TimePoint deadline;
    bool is_late = false;  // A request has had no answer.
    // For ResizeRequest::fences. They can be many, so only a call that the clocks refuse sends
    // them.
    std::vector<GroupVersion> unsent_fences;
  };

  // Returns the fences at the start of the call, for the groups in which it may know some data.
  std::vector<GroupVersion> list_fences(const FileLayout& layout, CallStart* start) const;
  Task<StatusOr<ResizeReply>> request_proposal(Call& call);
  // `clock` is that of the server that has sent `reply`.
  bool may_cut_data(const Call& call, const ResizeReply& reply, const ServerClock& clock) const;

  Router& router_;
  const StripeBounds& bounds_;
};

}  // namespace ldfs
