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
  Task<Status> write_piece(const WriteCall& call, WriteRequestView request, const PieceList& pieces,
                           size_t index, TimePoint deadline);
  // Writes an overtaken piece, and returns true, if that changes no byte above its fence.
  // If there are `parts`, it writes only those, and moves any that differ to the refused ranges.
  Task<StatusOr<bool>> write_if_equal(const WriteCall& call, WriteRequestView request,
                                      std::vector<IoRange>& parts, TimePoint deadline);

  Router& router_;
  StripeBounds& bounds_;
  RequestNumbers& numbers_;
};

}  // namespace ldfs
