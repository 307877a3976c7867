// Replaces the encoded extents of a group with their bytes, for a server's own use.
#pragma once

#include "parity/cell_network.h"
#include "server/transactions/file_state.h"

namespace ldfs {

// Fails with Refusal::kBusy if an encoded extent may belong to a later shadow than the one that
// the register had at `shadow_version`.
Status check_encoded_extents(std::span<const Extent> extents, Version shadow_version);

// Makes the encoded ones of `extents` kData. They are from a read of one piece, and `state` is from
// before that read.
Task<Status> decode_extents(CellNetwork& network, FileLayout layout, FileState state,
                            std::vector<Extent>& extents);

// As Store::read() from `start_offset` on, but no extent is kEncoded.
Task<StatusOr<RangeContents>> read_decoded_extents(Store& store, CellNetwork& network,
                                                   GroupId group, FileLayout layout,
                                                   RangeList ranges, uint64_t start_offset);

}  // namespace ldfs
