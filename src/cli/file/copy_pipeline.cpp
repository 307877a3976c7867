#include "cli/file/copy_pipeline.h"

#include <deque>

#include "cli/progress_line.h"
#include "runtime/semaphore.h"

namespace ldfs::cli {
namespace {

constexpr size_t kChunksInFlight = 16;  // Of reads, and of writes.

struct WriteProgress {
  uint64_t byte_count = 0;
  Status first_error;
};

Task<> write_and_count(const ChunkWriter& write_chunk, uint64_t offset, Buffer data,
                       Semaphore::Permit permit, WriteProgress& progress) {
  progress.first_error.Update(co_await write_chunk(offset, data));
  progress.byte_count += data.size();
  permit.reset();
}

}  // namespace

Task<Status> copy_chunks(Clock& clock, ChunkReader read_chunk, ChunkWriter write_chunk,
                         std::string label, uint64_t expected_size, size_t chunk_size) {
  ProgressLine progress(std::move(label));
  std::deque<Future<StatusOr<Buffer>>> reads;
  Semaphore write_slots(clock, kChunksInFlight);
  WriteProgress written;
  TaskGroup tasks;
  for (uint64_t offset = 0;; offset += chunk_size) {
    while (reads.size() < kChunksInFlight) {
      const uint64_t read_offset = offset + reads.size() * chunk_size;
      tasks.spawn(forward_result(read_chunk(read_offset, chunk_size), reads.emplace_back(clock)));
    }
    const StatusOr<Buffer> chunk = co_await reads.front();
    reads.pop_front();
    if (!chunk.ok()) {
      written.first_error.Update(chunk.status());
      break;
    }
    if (!chunk->empty()) {
      Semaphore::Permit permit = co_await write_slots.acquire(1);
      LDFS_CO_RETURN_IF_ERROR(written.first_error);
      tasks.spawn(write_and_count(write_chunk, offset, *chunk, std::move(permit), written));
      progress.show_bytes(written.byte_count, expected_size);
    }
    if (chunk->size() < chunk_size) break;
  }
  co_await write_slots.acquire(kChunksInFlight);
  co_return written.first_error;
}

}  // namespace ldfs::cli
