#include "storage/segments/chunk_writer.h"

#include "common/checksum.h"

namespace ldfs::storage {

std::vector<Chunk> ChunkWriter::append(const Buffer& data) {
  std::vector<Chunk> chunks;
  for (uint64_t position = 0; position < data.size();) {
    Write& write = get_open_write();
    const uint64_t offset = write.position.offset + write.size;
    const uint64_t size = std::min(
        {data.size() - position, kMaxChunkSize, segments_.get_segment(segment_).size - offset});
    const Buffer& part = write.parts.emplace_back(data.slice(position, size));
    chunks.push_back({segment_, static_cast<uint32_t>(offset), static_cast<uint32_t>(size),
                      compute_crc32c(part.view())});
    segments_.add_write_pin(segment_);
    segments_.advance_segment(segment_,
                              round_up_to_block(offset + size) - round_up_to_block(offset));
    write.size += size;
    position += size;
  }
  return chunks;
}

Task<Status> ChunkWriter::flush() {
  std::vector<Task<Status>> tasks;
  for (Write& write : std::exchange(writes_, {})) tasks.push_back(run_write(std::move(write)));
  return run_concurrently(clock_, std::move(tasks));
}

SegmentId ChunkWriter::get_open_segment() const {
  return segments_.is_writable(segment_) ? segment_ : 0;
}

void ChunkWriter::resume_segment(SegmentId id) {
  if (get_segment_kind(id) == kind_ && segments_.try_unseal_segment(id)) segment_ = id;
}

ChunkWriter::Write& ChunkWriter::get_open_write() {
  constexpr uint64_t kMaxWriteSize = 2 * kMiB;
  if (!writes_.empty() && writes_.back().size < kMaxWriteSize) {
    // The write's last block is already assigned to it, even if the segment is sealed.
    if (writes_.back().size % kBlockSize != 0 || !segments_.get_segment(segment_).is_sealed) {
      return writes_.back();
    }
  }
  if (get_open_segment() == 0) segment_ = segments_.allocate_segment(kind_, spares_);
  segments_.add_write_pin(segment_);
  return writes_.emplace_back(
      SegmentPosition{segment_, segments_.get_segment(segment_).written_bytes});
}

Task<Status> ChunkWriter::run_write(Write write) {
  write.parts.push_back(get_block_padding(write.size));
  const Status status =
      co_await files_.write(write.position.segment, write.position.offset, std::move(write.parts));
  segments_.remove_write_pin(write.position.segment);
  co_return status;
}

}  // namespace ldfs::storage
