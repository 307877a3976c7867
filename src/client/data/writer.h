#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include "client/data/piece_writer.h"
#include "client/data/pieces.h"

namespace ldfs {

// Runs a session's modifying calls, as described in client.h, and numbers their pieces.
class Writer {
 public:
  explicit Writer(Router& router) : router_(router) {}

  // `ranges` are ascending and not empty. If `is_ordered`, each piece waits for the previous one.
  Task<Status> write(const Capability& capability, std::span<const IoRange> ranges,
                     IoOptions options, bool is_ordered = false);
  // For IoOptions::call_start.
  CallStart record_call_start() const;
  Task<Status> truncate(const Capability& capability, uint64_t size, IoOptions options);
  // Sends one piece or one group's truncate, for which a conflict is Refusal::kConditionFailed.
  Task<StatusOr<WriteResult>> write_conditionally(WriteRequestView request, IoOptions options);

 private:
  // A write has a piece for each stripe. A truncate has no ranges, and a piece for each group.
  struct Modification {
    const Capability& capability;
    std::span<const IoRange> ranges;
    uint64_t truncated_size = 0;
    bool is_ordered = false;
  };

  // Returns the first of `count` request numbers, which hold back the low-water mark until
  // released.
  uint64_t reserve_numbers(size_t count);
  void release_numbers(uint64_t first_number);
  Task<Status> apply_modification(Modification modification, IoOptions options);
  // Sends TruncateSignal::kFinish, and does not wait. The end of a connection has the same effect.
  void finish_truncate(const Capability& capability, uint64_t first_number);
  Task<Status> write_piece(const WriteCall& call, WriteRequestView request, const PieceList& pieces,
                           size_t index, TimePoint deadline);
  // Writes an overtaken piece, and returns true, if that changes no byte above its fence.
  // If there are `parts`, it writes only those, and moves any that differ to the refused ranges.
  Task<bool> write_if_equal(const WriteCall& call, WriteRequestView request,
                            std::vector<IoRange>& parts, TimePoint deadline);

  Router& router_;
  uint64_t next_request_number_ = 1;
  uint64_t low_water_mark_ = 1;
  absl::btree_set<uint64_t> first_request_numbers_;  // Of the running calls.
};

}  // namespace ldfs
