#include "storage/segments/blob_store.h"

#include "common/probe.h"

namespace ldfs::storage {
namespace {

constexpr Duration kStallPollInterval = 500ms;

}  // namespace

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
  if (check == BlobCheck::kAllCopies) co_return co_await read_copies(std::move(blob), check);
  const Future<StatusOr<BlobContents>> result(clock_);
  TaskGroup reads;
  reads.spawn(forward_result(read_copies(blob, check), result));
  if (!result.is_ready()) reads.spawn(bypass_stalled_copy(std::move(blob), result));
  co_return co_await result;
}

Task<> BlobStore::bypass_stalled_copy(Blob blob, Future<StatusOr<BlobContents>> result) {
  const auto& [first_copy, second_copy] = blob.copies;
  if (first_copy.empty()) co_return;
  do {
    co_await sleep_for(clock_, kStallPollInterval);
  } while (!reader_.list_stalled_chunks().contains(first_copy.front()));
  StatusOr<std::optional<Buffer>> bytes = co_await read_copy(second_copy);
  if (!bytes.ok() || !bytes->has_value()) co_return;
  hit_probe<"storage.stalled_blob_copy_bypassed">();
  // The caller then stores the blob again, so it does not wait for that sector next time.
  result.set_value(BlobContents{.bytes = *std::move(bytes), .has_damaged_copy = true});
}

Task<StatusOr<BlobContents>> BlobStore::read_copies(Blob blob, BlobCheck check) {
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
