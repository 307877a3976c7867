#pragma once

#include <span>
#include <vector>

#include "ldfs/ldfs.h"

namespace ldfs::capi {

bool has_overlapping_writes(std::span<const ldfs_io> list, std::span<const size_t> indexes);

// Partitions the operations of a list into batches that each become one call of the client. A batch
// of several has ascending writes, or reads, of one open file that do not overlap.
class ListBatches {
 public:
  // `indexes` selects operations of `list` whose files are valid.
  ListBatches(std::span<const ldfs_io> list, std::span<const size_t> indexes);

  size_t size() const { return ends_.size(); }
  // Returns the indexes in the list of the batch's operations.
  std::span<const size_t> get_indexes(size_t batch_index) const;

 private:
  std::vector<size_t> indexes_;
  std::vector<size_t> ends_;  // Of each batch in `indexes_`.
};

}  // namespace ldfs::capi
