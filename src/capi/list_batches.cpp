#include "capi/list_batches.h"

#include "capi/handles.h"
#include "client/data/pieces.h"

namespace ldfs::capi {
namespace {

// An invalid operation would fail its whole batch.
bool can_batch(const ldfs_io& io) {
  return io.length > 0 && io.length <= LDFS_MAX_IO_SIZE && io.offset < kMaxFileSize - io.length;
}

// Within one call, ranges that overlap would wait for each other, and younger writes would overtake
// them meanwhile.
bool can_follow(const ldfs_io& previous, const ldfs_io& io) {
  return io.file == previous.file && io.operation == previous.operation &&
         io.offset >= previous.offset + previous.length;
}

}  // namespace

bool has_overlapping_writes(std::span<const ldfs_io> list, std::span<const size_t> indexes) {
  std::vector<std::tuple<InodeId, uint64_t, size_t>> writes;
  for (const size_t index : indexes) {
    const ldfs_io& io = list[index];
    if (io.operation == LDFS_WRITE)
      writes.emplace_back(io.file->file.capability.layout.inode, io.offset, io.length);
  }
  if (!std::ranges::is_sorted(writes)) std::ranges::sort(writes);
  const auto has_overlap = [](const auto& write, const auto& next) {
    const auto& [inode, offset, length] = write;
    return inode == std::get<0>(next) && std::get<1>(next) - offset < length;
  };
  return std::ranges::adjacent_find(writes, has_overlap) != writes.end();
}

ListBatches::ListBatches(std::span<const ldfs_io> list, std::span<const size_t> indexes) {
  std::vector<size_t> batched;
  for (const size_t index : indexes) (can_batch(list[index]) ? batched : indexes_).push_back(index);
  const auto get_key = [&](size_t index) {
    const ldfs_io& io = list[index];
    return std::tuple(io.file->file.capability.layout.inode, io.file, io.operation, io.offset);
  };
  if (!std::ranges::is_sorted(batched, {}, get_key)) std::ranges::sort(batched, {}, get_key);

  size_t end = 0;
  while (end < indexes_.size()) ends_.push_back(++end);
  indexes_.insert(indexes_.end(), batched.begin(), batched.end());
  while (end < indexes_.size()) {
    ++end;
    while (end < indexes_.size() && can_follow(list[indexes_[end - 1]], list[indexes_[end]])) ++end;
    ends_.push_back(end);
  }
}

std::span<const size_t> ListBatches::get_indexes(size_t batch_index) const {
  const size_t begin = batch_index == 0 ? 0 : ends_[batch_index - 1];
  return std::span(indexes_).subspan(begin, ends_[batch_index] - begin);
}

}  // namespace ldfs::capi
