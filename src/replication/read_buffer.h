#pragma once

#include <span>

#include "common/interval_set.h"
#include "protocol/data_messages.h"

namespace ldfs {

// The bytes of one read, gathered from extents that may have been read at different times.
class ReadBuffer {
 public:
  explicit ReadBuffer(RangeList ranges);

  // `extents` are kData or kEncoded, ascending and within the ranges. Keeps the bytes that a commit
  // has set.
  void add_stored_extents(std::span<const Extent> extents);
  // Call it, in version order, for each record of the file that commits during the read.
  void apply_commit(const Extent& extent);
  // `file_size` is from any instant during the read. The fragment leaves out a final hole.
  ReadReply make_reply(FileSize file_size) const;

 private:
  // Calls `visit(position, range)` for the requested parts of `range`. `index` is at most that of
  // the first of them, and is advanced to it.
  template <typename Visitor>
  void visit_overlaps(ByteRange range, size_t& index, Visitor visit) const;
  std::vector<ByteRange> list_encoded_ranges() const;

  RangeList ranges_;
  std::vector<uint32_t> positions_;  // Of each range in `data_`.
  Buffer data_;
  size_t data_size_ = 0;  // The rest of `data_` is a hole.
  // Whether a commit has set each byte. Empty until one has.
  std::vector<bool> is_committed_;
  IntervalSet<uint64_t> encoded_positions_;  // In `data_`, including those of later commits.
  // The newest tombstone among the commits, and the size that they imply.
  FileSize committed_size_;
};

}  // namespace ldfs
