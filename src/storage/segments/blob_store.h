#pragma once

#include <array>
#include <string_view>

#include "storage/segments/chunk_reader.h"
#include "storage/segments/chunk_writer.h"

namespace ldfs::storage {

// An immutable piece of metadata, stored twice in different files.
struct Blob {
  std::array<std::vector<Chunk>, 2> copies;

  bool operator==(const Blob&) const = default;
  // Only a blob that is not empty is ever stored.
  bool is_valid() const { return !copies[0].empty() && !copies[1].empty(); }
  bool empty() const { return copies[0].empty(); }
  // Identifies a blob that is not empty.
  SegmentPosition get_position() const { return {copies[0][0].segment, copies[0][0].offset}; }
  bool uses_any(const SegmentSet& segments) const;
};

struct BlobContents {
  std::optional<Buffer> bytes;  // Empty if no copy is valid.
  bool has_damaged_copy = false;
};

enum class BlobCheck : uint8_t { kFirstValidCopy, kAllCopies };

class BlobStore {
 public:
  BlobStore(Clock& clock, SegmentFiles& files, SegmentTable& segments, ChunkReader& reader);

  // The result is referenced, and can be read after the next flush().
  Blob write_blob(std::string_view bytes);
  // At most one flush is in progress.
  Task<Status> flush();
  // The total size of the blobs passed to write_blob(), and of those among them that are durable.
  uint64_t get_written_bytes() const { return written_bytes_; }
  uint64_t get_flushed_bytes() const { return flushed_bytes_; }
  bool is_flushed(const Blob& blob) const;
  Task<StatusOr<BlobContents>> read_blob(Blob blob, BlobCheck check);
  // References a blob that recovery found.
  void retain_blob(const Blob& blob);
  // Drops the reference and empties `blob`.
  void release_blob(Blob& blob);

  // A restarted store continues in these, so that it can write a snapshot without free space.
  std::array<SegmentId, 2> get_open_segments() const {
    return {writers_[0].get_open_segment(), writers_[1].get_open_segment()};
  }
  void resume_segments(const std::array<SegmentId, 2>& ids) {
    writers_[0].resume_segment(ids[0]);
    writers_[1].resume_segment(ids[1]);
  }

 private:
  Task<StatusOr<BlobContents>> read_copies(Blob blob, BlobCheck check);
  // Sets `result` only if the read of the first copy stalls and the second copy is valid.
  Task<> bypass_stalled_copy(Blob blob, Future<StatusOr<BlobContents>> result);
  Task<StatusOr<std::optional<Buffer>>> read_copy(std::vector<Chunk> chunks);

  Clock& clock_;
  SegmentTable& segments_;
  ChunkReader& reader_;
  std::array<ChunkWriter, 2> writers_;
  uint64_t written_bytes_ = 0;
  uint64_t flushed_bytes_ = 0;
  // The position of each blob that is not durable yet, in ascending order.
  std::deque<SegmentPosition> unflushed_positions_;
};

}  // namespace ldfs::storage
