// How one transaction merges the calls of one kind into a single new size. The calls are
// concurrent, so it may order them freely: truncates by descending size, and extensions by
// ascending size. Only the last then has an effect that anyone can observe.
#pragma once

#include <absl/container/btree_set.h>

#include <span>

#include "protocol/transaction_messages.h"

namespace ldfs {

// Whether a transaction that has set `new_size` includes the call with `proposed_size`.
constexpr bool includes_call(ResizeKind kind, uint64_t new_size, uint64_t proposed_size) {
  return kind == ResizeKind::kTruncate ? new_size <= proposed_size : new_size >= proposed_size;
}

// Returns the size that includes the most calls and changes the file only for confirmed ones, or
// nothing if there is none. For appends, `proposed_sizes` are in the order of their records.
std::optional<uint64_t> select_new_size(ResizeKind kind, uint64_t old_size,
                                        std::span<const uint64_t> proposed_sizes,
                                        const absl::btree_set<uint64_t>& confirmed_sizes);

}  // namespace ldfs
