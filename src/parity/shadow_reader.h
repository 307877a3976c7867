#pragma once

#include "parity/cell_network.h"
#include "protocol/credential.h"
#include "protocol/shadow.h"

namespace ldfs {

struct ShadowRange {
  uint64_t offset = 0;  // In the file.
  std::span<char> bytes;

  ByteRange get_range() const { return {offset, offset + bytes.size()}; }
};

struct ShadowReadOptions {
  // Of the shadow's file, with `can_read`. A server needs none.
  const Capability* capability = nullptr;
  TimePoint deadline;
  bool accepts_unverified_data = false;  // As in ReadRequest. The reader verifies all bytes.
};

// Fills `ranges` with the shadow's bytes, and decodes those of missing, damaged or slow cells. The
// ranges are as those of one piece: ascending, each inside one stripe, all in one group, and at
// most kMaxStripeSize bytes together. They end at or below `shadow.size`. It fails with:
//   ENOENT     The shadow or its file is deleted.
//   EIO        More than kParityCellCount servers have answered that they lack a cell of a stripe.
//   ETIMEDOUT  Too few servers have answered until the deadline.
//   EACCES, EINVAL, or the error of a rejected credential.
// The memory is not accessed after the task has ended or is destroyed.
Task<Status> read_shadow(CellNetwork& network, Shadow shadow, std::vector<ShadowRange> ranges,
                         ShadowReadOptions options);

// As read_shadow(), for the cell with `cell_index` of one stripe. It asks `source` in place of that
// cell's owner. Without one, it decodes the cell from the others.
Task<StatusOr<Buffer>> read_cell(CellNetwork& network, Shadow shadow, uint64_t stripe_index,
                                 uint32_t cell_index, std::optional<ServerId> source,
                                 TimePoint deadline);

}  // namespace ldfs
