#pragma once

#include <absl/container/inlined_vector.h>

#include "parity/shadow_reader.h"

namespace ldfs {

// Ascending ranges of one position, with their memory. The offsets are those of the shadow's inode.
using CellParts = absl::InlinedVector<ShadowRange, 1>;

struct CellFetch {
  uint32_t cell_index = 0;
  ServerId server = 0;
  CellParts parts;
  std::optional<Status> result;
};

// Reads verified bytes from the positions of one code set. Its arguments outlive it.
class CellFetcher {
 public:
  CellFetcher(CellNetwork& network, const Shadow& shadow, const ShadowReadOptions& options)
      : network_(network), shadow_(shadow), options_(options) {}

  // Runs `fetches` concurrently, and sets each result. Gives up on a server once it is suspected,
  // and on all after `timeout`. `position` names the set.
  Task<> run_fetches(CellPosition position, std::span<CellFetch> fetches, Duration timeout);

 private:
  Task<> run_fetch(GroupId group, CellFetch& fetch);
  Task<Status> call_server(GroupId group, const CellFetch& fetch, bool is_optimistic);

  CellNetwork& network_;
  const Shadow& shadow_;
  const ShadowReadOptions& options_;
  size_t running_count_ = 0;
  Condition finished_{network_.get_clock()};
};

}  // namespace ldfs
