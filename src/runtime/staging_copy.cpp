#include "runtime/staging_copy.h"

#include <algorithm>
#include <atomic>
#include <climits>
#include <cstring>

namespace ldfs {
namespace {

// A smaller buffer from the pool is probably still in the cache.
constexpr size_t kMinStreamedTotalSize = 256 * kKiB;
constexpr size_t kMinStreamedPartSize = kKiB;
constexpr size_t kCacheLineSize = 64;

using CacheLine = char __attribute__((vector_size(kCacheLineSize), may_alias));

// Writes whole cache lines without first reading them. Returns the end of the output.
char* stream_bytes(std::string_view bytes, char* output) {
  if (bytes.size() >= kMinStreamedPartSize) {
    const size_t head_size = -reinterpret_cast<uintptr_t>(output) % kCacheLineSize;
    output += bytes.copy(output, head_size);
    bytes.remove_prefix(head_size);
    for (; bytes.size() >= kCacheLineSize; bytes.remove_prefix(kCacheLineSize)) {
      CacheLine line;
      std::memcpy(&line, bytes.data(), sizeof(line));
      __builtin_nontemporal_store(line, reinterpret_cast<CacheLine*>(output));
      output += kCacheLineSize;
    }
  }
  return output + bytes.copy(output, bytes.size());
}

// Bytes of the part with the index `part_index`.
struct AlignedRun {
  size_t part_index = 0;
  size_t offset = 0;
  size_t size = 0;
};

std::vector<AlignedRun> find_aligned_runs(std::span<const Buffer> parts, ZeroCopyRule rule) {
  // A buffer of copied bytes may precede each run, and follow the last.
  constexpr size_t kMaxRunCount = (IOV_MAX - 1) / 2;
  std::vector<AlignedRun> runs;
  size_t position = 0;
  for (size_t index = 0; index < parts.size() && runs.size() < kMaxRunCount; ++index) {
    const Buffer& part = parts[index];
    if (part.size() >= rule.min_part_size && rule.get_gap_size(part, position) == 0) {
      const size_t offset = -position % rule.alignment;
      runs.push_back({index, offset, (part.size() - offset) / rule.alignment * rule.alignment});
    }
    position += part.size();
  }
  return runs;
}

}  // namespace

size_t ZeroCopyRule::get_gap_size(const Buffer& part, uint64_t offset) const {
  return (reinterpret_cast<uintptr_t>(part.data()) - offset) % alignment;
}

Buffer copy_for_device(std::span<const Buffer> parts) {
  Buffer data = Buffer::allocate_aligned(get_total_size(parts));
  if (data.size() < kMinStreamedTotalSize) {
    concatenate_buffers(parts, data.data());
    return data;
  }
  char* output = data.data();
  for (const Buffer& part : parts) output = stream_bytes(part.view(), output);
  // Weaker orders do not cover nontemporal stores.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return data;
}

std::vector<Buffer> gather_aligned(std::span<const Buffer> parts, ZeroCopyRule rule) {
  const std::vector<AlignedRun> runs = find_aligned_runs(parts, rule);
  if (runs.empty()) return {copy_for_device(parts)};
  size_t copied_size = get_total_size(parts);
  for (const AlignedRun& run : runs) copied_size -= run.size;
  Buffer copy = Buffer::allocate_aligned(copied_size);
  std::vector<Buffer> buffers;
  buffers.reserve((2 * runs.size()) + 1);
  // The bytes of `copy` that are filled, but not yet in `buffers`.
  size_t begin = 0;
  size_t end = 0;
  const auto finish_copied_buffer = [&] {
    if (end > begin) buffers.push_back(copy.slice(begin, end - begin));
    begin = end;
  };
  auto run = runs.begin();
  for (size_t index = 0; index < parts.size(); ++index) {
    std::string_view rest = parts[index].view();
    if (run != runs.end() && run->part_index == index) {
      end += rest.copy(copy.data() + end, run->offset);
      finish_copied_buffer();
      buffers.push_back(parts[index].slice(run->offset, run->size));
      rest.remove_prefix(run->offset + run->size);
      ++run;
    }
    end += rest.copy(copy.data() + end, rest.size());
  }
  finish_copied_buffer();
  return buffers;
}

}  // namespace ldfs
