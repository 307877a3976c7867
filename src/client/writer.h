#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include "client/piece_writer.h"
#include "client/pieces.h"

namespace ldfs {

// Runs a session's modifying calls, as described in client.h, and numbers their pieces.
class Writer {
 public:
  // The state at the start of a truncate that first waits for another request.
  struct TruncateStart {
    TimePoint time;
    std::vector<Version> fences;  // By group.
  };

  explicit Writer(Router& router) : router_(router) {}

  // `ranges` are ascending and not empty. If `is_ordered`, each piece waits for the previous one.
  Task<Status> write(const Capability& capability, std::span<const IoRange> ranges,
                     IoOptions options, bool is_ordered = false);
  TruncateStart record_truncate_start(const FileLayout& layout) const;
  Task<Status> truncate(const Capability& capability, uint64_t size, IoOptions options,
                        const TruncateStart* start = nullptr);
  // Sends one piece or one group's truncate, for which a conflict is Refusal::kConditionFailed.
  Task<StatusOr<WriteResult>> write_conditionally(WriteRequestView request, IoOptions options);

 private:
  // A write has a piece for each stripe. A truncate has no ranges, and a piece for each group.
  struct Modification {
    const Capability& capability;
    std::span<const IoRange> ranges;
    uint64_t truncated_size = 0;
    bool is_ordered = false;
    const TruncateStart* start = nullptr;
  };

  // Returns the first of `count` request numbers, which hold back the low-water mark until
  // released.
  uint64_t reserve_numbers(size_t count);
  void release_numbers(uint64_t first_number);
  Task<Status> apply_modification(Modification modification, IoOptions options);
  // Sends TruncateSignal::kFinish, and does not wait. The end of a connection has the same effect.
  void finish_truncate(const Capability& capability, uint64_t first_number);
  Task<Status> write_piece(const WriteCall& call, WriteRequestView request, const PieceList& pieces,
                           size_t index, TimePoint deadline, bool is_held_back);

  Router& router_;
  uint64_t next_request_number_ = 1;
  uint64_t low_water_mark_ = 1;
  absl::btree_set<uint64_t> first_request_numbers_;  // Of the running calls.
};

}  // namespace ldfs
