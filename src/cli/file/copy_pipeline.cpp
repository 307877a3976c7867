#include "cli/file/copy_pipeline.h"

#include <deque>

#include "cli/progress_line.h"
#include "runtime/future.h"
#include "runtime/signal_watch.h"

namespace ldfs::cli {
namespace {

constexpr size_t kChunkSize = kMaxStripeSize;
constexpr size_t kChunksInFlight = 16;  // Of reads, and of writes.

struct PendingWrite {
  Buffer data;
  Future<Status> status;
};

}  // namespace

Task<Status> copy_chunks(Clock& clock, ChunkReader read_chunk, ChunkWriter write_chunk,
                         std::string label, uint64_t expected_size) {
  ProgressLine progress(std::move(label));
  std::deque<Future<StatusOr<Buffer>>> reads;
  std::deque<PendingWrite> writes;
  TaskGroup tasks;
  uint64_t written_size = 0;
  for (uint64_t offset = 0;; offset += kChunkSize) {
    while (reads.size() < kChunksInFlight) {
      const uint64_t read_offset = offset + reads.size() * kChunkSize;
      tasks.spawn(forward_result(read_chunk(read_offset, kChunkSize), reads.emplace_back(clock)));
    }
    const StatusOr<Buffer> chunk = co_await reads.front();
    reads.pop_front();
    if (!chunk.ok()) co_return chunk.status();
    if (!chunk->empty()) {
      const PendingWrite& write = writes.emplace_back(*chunk, Future<Status>(clock));
      tasks.spawn(forward_result(write_chunk(offset, write.data), write.status));
    }
    const bool is_last = chunk->size() < kChunkSize;
    while (writes.size() > (is_last ? 0 : kChunksInFlight)) {
      LDFS_CO_RETURN_IF_ERROR(co_await writes.front().status);
      written_size += writes.front().data.size();
      writes.pop_front();
      progress.show_bytes(written_size, expected_size);
    }
    if (is_last) co_return OkStatus();
  }
}

Task<Status> run_until_interrupted(EventLoop& loop, Task<Status> task) {
  const Future<Status> result(loop.get_runtime().clock);
  std::vector<std::unique_ptr<SignalWatch>> watches;
  for (const int signal_number : {SIGINT, SIGTERM}) {
    auto watch = SignalWatch::create(loop, signal_number, [=] {
      result.set_value(make_error(EINTR, "interrupted by signal {}", signal_number));
    });
    if (!watch.ok()) co_return watch.status();
    watches.push_back(*std::move(watch));
  }
  TaskGroup group;
  group.spawn(forward_result(std::move(task), result));
  co_return co_await result;
}

}  // namespace ldfs::cli
