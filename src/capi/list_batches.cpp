#include "capi/list_batches.h"

#include <queue>

#include "capi/handles.h"
#include "client/pieces.h"

namespace ldfs::capi {
namespace {

// Copying a longer operation costs about as much as a request of its own.
constexpr size_t kMaxBatchedLength = 32 * kKiB;

template <typename T>
using MinHeap = std::priority_queue<T, std::vector<T>, std::greater<>>;

bool can_batch(const ldfs_io& io) {
  const uint32_t stripe_size = io.file->file.capability.layout.stripe_size;
  return io.length > 0 && io.length <= kMaxBatchedLength && io.offset < kMaxFileSize - io.length &&
         (io.offset % stripe_size) + io.length <= stripe_size;
}

bool can_follow(const ldfs_io& previous, const ldfs_io& io) {
  const uint32_t stripe_size = io.file->file.capability.layout.stripe_size;
  return io.file == previous.file && io.operation == previous.operation &&
         io.offset >= previous.offset + previous.length &&
         io.offset / stripe_size == previous.offset / stripe_size;
}

}  // namespace

std::vector<std::vector<size_t>> split_into_rounds(std::span<const ldfs_io> list,
                                                   std::span<const size_t> indexes) {
  using Position = std::pair<InodeId, uint64_t>;
  const auto get_begin = [&](size_t index) {
    return Position(list[index].file->file.capability.layout.inode, list[index].offset);
  };
  std::vector<size_t> writes;
  std::ranges::copy_if(indexes, std::back_inserter(writes), [&](size_t index) {
    return list[index].operation == LDFS_WRITE && list[index].length > 0;
  });
  const auto get_key = [&](size_t index) { return std::pair(get_begin(index), index); };
  if (!std::ranges::is_sorted(writes, {}, get_key)) std::ranges::sort(writes, {}, get_key);

  // Each write gets the first round whose last write ends before it.
  MinHeap<std::pair<Position, size_t>> round_ends;
  MinHeap<size_t> free_rounds;
  std::vector<size_t> round_indexes(list.size());
  for (const size_t index : writes) {
    const Position begin = get_begin(index);
    for (; !round_ends.empty() && round_ends.top().first <= begin; round_ends.pop())
      free_rounds.push(round_ends.top().second);
    if (free_rounds.empty()) free_rounds.push(round_ends.size());
    round_indexes[index] = free_rounds.top();
    free_rounds.pop();
    round_ends.emplace(Position(begin.first, begin.second + list[index].length),
                       round_indexes[index]);
  }
  std::vector<std::vector<size_t>> rounds(
      std::max<size_t>(round_ends.size() + free_rounds.size(), 1));
  for (const size_t index : indexes) rounds[round_indexes[index]].push_back(index);
  return rounds;
}

ListBatches::ListBatches(std::span<const ldfs_io> list, std::span<const size_t> indexes) {
  std::vector<size_t> batched;
  for (const size_t index : indexes) (can_batch(list[index]) ? batched : indexes_).push_back(index);
  const auto get_key = [&](size_t index) {
    const ldfs_io& io = list[index];
    return std::tuple(io.file->file.capability.layout.inode, io.operation, io.offset);
  };
  if (!std::ranges::is_sorted(batched, {}, get_key)) std::ranges::sort(batched, {}, get_key);

  size_t end = 0;
  while (end < indexes_.size()) ends_.push_back(++end);
  indexes_.insert(indexes_.end(), batched.begin(), batched.end());
  while (end < indexes_.size()) {
    const size_t max_end = std::min(indexes_.size(), end + kMaxListRanges);
    ++end;
    while (end < max_end && can_follow(list[indexes_[end - 1]], list[indexes_[end]])) ++end;
    ends_.push_back(end);
  }
}

std::span<const size_t> ListBatches::get_indexes(size_t batch_index) const {
  const size_t begin = batch_index == 0 ? 0 : ends_[batch_index - 1];
  return std::span(indexes_).subspan(begin, ends_[batch_index] - begin);
}

}  // namespace ldfs::capi
