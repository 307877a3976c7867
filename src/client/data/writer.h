#pragma once

#include "client/data/piece_writer.h"
#include "client/data/pieces.h"
#include "client/data/request_numbers.h"
#include "client/data/stripe_bounds.h"

namespace ldfs {

// Runs a session's positional writes, as described in client.h.
class Writer {
 public:
  Writer(Router& router, StripeBounds& bounds, RequestNumbers& numbers)
      : router_(router), bounds_(bounds), numbers_(numbers) {}

  // `ranges` are ascending and not empty. If `is_ordered`, each piece waits for the previous one.
  Task<Status> write(const Capability& capability, std::span<const IoRange> ranges,
                     IoOptions options, bool is_ordered = false);
  // For IoOptions::call_start.
  CallStart record_call_start() const;

 private:
  // Returns the request of the piece at an index, without its payload.
  using RequestFactory = absl::FunctionRef<WriteRequestView(size_t)>;

  // Sets `renewed_deadline` to the piece's deadline at its end.
  Task<Status> write_piece(const WriteCall& call, RequestFactory make_request, size_t index,
                           std::span<const IoRange> parts, TimePoint deadline,
                           TimePoint& renewed_deadline);
  // Writes those of the overtaken `parts` of `request` that change no byte above its fence, and
  // leaves the others in `parts`.
  Task<Status> write_equal_parts(const WriteCall& call, WriteRequestView request,
                                 std::vector<IoRange>& parts, TimePoint deadline);
  // One such request. Removes all of `parts` if it succeeds, and otherwise moves those that are
  // known to differ to `differing_parts`.
  Task<Status> write_if_equal(const WriteCall& call, WriteRequestView request,
                              std::vector<IoRange>& parts, std::vector<IoRange>& differing_parts,
                              TimePoint deadline);

  Router& router_;
  StripeBounds& bounds_;
  RequestNumbers& numbers_;
};

}  // namespace ldfs
