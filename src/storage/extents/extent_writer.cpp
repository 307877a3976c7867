#include "storage/extents/extent_writer.h"

namespace ldfs::storage {
namespace {

// A read of one small extent reads and verifies up to this much.
constexpr uint64_t kMaxSharedChunkSize = 32 * kKiB;

}  // namespace

std::vector<IndexEntry> ExtentWriter::append_extents(std::span<const Extent> extents) {
  std::vector<IndexEntry> entries;
  entries.reserve(extents.size());
  for (auto next = extents.begin(); next != extents.end();) {
    const auto first = next++;
    if (first->kind != ExtentKind::kData) {
      entries.push_back(first->kind == ExtentKind::kEncoded ? make_encoded_entry(*first)
                                                            : make_damaged_entry(*first));
      continue;
    }
    uint64_t size = first->range.size();
    for (; next != extents.end() && next->kind == ExtentKind::kData &&
           next->inode == first->inode && size + next->range.size() <= kMaxSharedChunkSize;
         ++next) {
      size += next->range.size();
    }
    append_run({first, next}, size, entries);
  }
  return entries;
}

void ExtentWriter::append_run(std::span<const Extent> extents, uint64_t size,
                              std::vector<IndexEntry>& entries) {
  Buffer data = extents.front().payload.data;
  // The copy also releases the larger buffers of which small payloads are slices.
  if (size <= kMaxSharedChunkSize) {
    data = Buffer::allocate(size);
    char* output = data.data();
    for (const Extent& extent : extents) {
      output = std::copy_n(extent.payload.data.data(), extent.range.size(), output);
    }
  }
  const std::vector<Chunk> chunks = writer_.append(data);
  auto chunk = chunks.begin();
  uint32_t chunk_offset = 0;
  for (const Extent& extent : extents) {
    for (uint64_t offset = extent.range.begin; offset < extent.range.end;) {
      if (chunk_offset == chunk->size) {
        ++chunk;
        chunk_offset = 0;
      }
      const uint64_t end = std::min(extent.range.end, offset + (chunk->size - chunk_offset));
      entries.push_back({extent.inode, {offset, end}, extent.version, *chunk, chunk_offset});
      segments_.add_write_pin(chunk->segment);
      chunk_offset += static_cast<uint32_t>(end - std::exchange(offset, end));
    }
  }
  for (const Chunk& each_chunk : chunks) segments_.remove_write_pin(each_chunk.segment);
}

void ExtentWriter::unpin_entries(std::span<const IndexEntry> entries) {
  for (const IndexEntry& entry : entries) segments_.remove_write_pin(entry.chunk.segment);
}

}  // namespace ldfs::storage
