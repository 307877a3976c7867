#include "storage/segments/blob_store.h"

#include "common/probe.h"

namespace ldfs::storage {

bool Blob::uses_any(const SegmentSet& segments) const {
  return std::ranges::any_of(copies, [&](const std::vector<Chunk>& chunks) {
    return std::ranges::any_of(
        chunks, [&](const Chunk& chunk) { return segments.contains(chunk.segment); });
  });
}

BlobStore::BlobStore(Clock& clock, SegmentFiles& files, SegmentTable& segments, ChunkReader& reader)
    : clock_(clock),
      segments_(segments),
      reader_(reader),
      writers_{ChunkWriter(clock, files, segments, SegmentKind::kIndex, RetainedSpares::kNone),
               ChunkWriter(clock, files, segments, SegmentKind::kIndex, RetainedSpares::kNone)} {}

Blob BlobStore::write_blob(std::string_view bytes) {
  const Buffer data = Buffer::copy_from(bytes);
  Blob blob{{writers_[0].append(data), writers_[1].append(data)}};
  written_bytes_ += bytes.size();
  unflushed_positions_.push_back(blob.get_position());
  retain_blob(blob);
  for (const std::vector<Chunk>& chunks : blob.copies) {
    for (const Chunk& chunk : chunks) segments_.remove_write_pin(chunk.segment);
  }
  return blob;
}

Task<Status> BlobStore::flush() {
  const uint64_t written_bytes = written_bytes_;
  const ptrdiff_t blob_count = std::ssize(unflushed_positions_);
  std::vector<Task<Status>> flushes;
  flushes.reserve(writers_.size());
  for (ChunkWriter& writer : writers_) flushes.push_back(writer.flush());
  LDFS_CO_RETURN_IF_ERROR(co_await run_concurrently(clock_, std::move(flushes)));
  unflushed_positions_.erase(unflushed_positions_.begin(),
                             unflushed_positions_.begin() + blob_count);
  flushed_bytes_ = written_bytes;
  co_return OkStatus();
}

bool BlobStore::is_flushed(const Blob& blob) const {
  return unflushed_positions_.empty() || blob.get_position() < unflushed_positions_.front();
}

Task<StatusOr<BlobContents>> BlobStore::read_blob(Blob blob, BlobCheck check) {
  BlobContents contents;
  for (std::vector<Chunk>& chunks : blob.copies) {
    auto bytes = co_await read_copy(std::move(chunks));
    if (!bytes.ok()) co_return bytes.status();
    if (bytes->has_value()) {
      contents.bytes = *std::move(bytes);
      if (check == BlobCheck::kFirstValidCopy) break;
    } else {
      hit_probe<"storage.blob_copy_damaged">();
      contents.has_damaged_copy = true;
    }
  }
  co_return contents;
}

void BlobStore::retain_blob(const Blob& blob) {
  for (const std::vector<Chunk>& chunks : blob.copies) {
    for (const Chunk& chunk : chunks) segments_.add_live_bytes(chunk.segment, chunk.size);
  }
}

void BlobStore::release_blob(Blob& blob) {
  for (const std::vector<Chunk>& chunks : std::exchange(blob.copies, {})) {
    for (const Chunk& chunk : chunks) segments_.remove_live_bytes(chunk.segment, chunk.size);
  }
}

Task<StatusOr<std::optional<Buffer>>> BlobStore::read_copy(std::vector<Chunk> chunks) {
  const auto parts = co_await reader_.read_chunks(std::move(chunks));
  if (!parts.ok()) co_return parts.status();
  if (parts->size() == 1) co_return parts->front();
  std::string bytes;
  for (const ChunkBytes& part : *parts) {
    if (!part) co_return std::nullopt;
    bytes += part->view();
  }
  co_return Buffer::copy_from(bytes);
}

}  // namespace ldfs::storage
