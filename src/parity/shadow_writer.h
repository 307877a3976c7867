// Writes the cells of a shadow. Both functions need Role::kServer, and all servers of the code set.
// They can be repeated with the same bytes. They fail with ENOSPC, with ENOENT if the shadow or its
// file is deleted, and with another error if a server has not answered or has moved.
#pragma once

#include "parity/cell_network.h"
#include "protocol/shadow.h"

namespace ldfs {

// Encodes `stripe`, which has the bytes of Shadow::get_stripe_range(), and stores its cells. It
// verifies the data cells against `stripe.checksum`, the parity by decoding, and each cell by
// reading it back from its disk. The cells are not durable yet.
Task<Status> store_stripe(CellNetwork& network, Shadow shadow, uint64_t stripe_index,
                          Payload stripe);

// Succeeds if each server of the code set durably has its cell of every stripe in the file's
// `group`. Fails with ENODATA if one lacks a cell, for example after a restart.
Task<Status> commit_cells(CellNetwork& network, Shadow shadow, GroupId group);

}  // namespace ldfs
