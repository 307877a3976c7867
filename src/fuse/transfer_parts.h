#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <span>

#include "client/file_handle.h"
#include "protocol/data_messages.h"
#include "protocol/layout.h"

namespace ldfs {

// The bytes of a read or write that one loop transfers.
struct TransferPart {
  size_t loop_index = 0;
  absl::InlinedVector<IoRange, 1> ranges;       // In the order of the transfer.
  absl::InlinedVector<GroupVersion, 1> fences;  // For each run of `ranges` in one stripe.
};

using TransferParts = absl::InlinedVector<TransferPart, 1>;

// Divides `ranges` among the loops `get_loop_index(group)`, in the order of their first ranges. A
// range is cut only where its loop changes. The ranges are not empty, and end below kMaxFileSize.
// Only the groups of the fences are set.
TransferParts divide_transfer(const FileLayout& layout, std::span<const IoRange> ranges,
                              absl::FunctionRef<size_t(GroupId)> get_loop_index);

}  // namespace ldfs
