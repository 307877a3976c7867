#pragma once

#include "client/client.h"
#include "fuse/compatibility/kernel_cache.h"

namespace ldfs {

// Finds the size of a regular file for a reply to the kernel.
class SizeReporter {
 public:
  SizeReporter(Clock& clock, Client& client, KernelCache& cache, Duration timeout)
      : clock_(clock), client_(client), cache_(cache), timeout_(timeout) {}

  // `allocated_bytes` is as in IoOptions.
  Task<StatusOr<uint64_t>> query_size(Capability capability, Duration max_timeout = Duration::max(),
                                      uint64_t* allocated_bytes = nullptr);
  // For replies other than that of getattr, whose size only updates the kernel's cache. Opening and
  // removing a file must work while its servers are down, so it fails after a short time.
  Task<StatusOr<uint64_t>> query_size_for_cache(Capability capability);
  // The same for a lookup, during which the kernel may lock the directory. So that such waits do
  // not add up, it fails at once shortly after a timeout.
  Task<StatusOr<uint64_t>> query_size_for_lookup(Capability capability);
  // For lseek(SEEK_END), which returns the cached size even if the kernel discards the reply.
  Task<StatusOr<uint64_t>> query_size_for_seek(Capability capability, pid_t thread_id);

 private:
  struct Seek {
    Condition finished;
    std::optional<uint64_t> size;
  };

  Task<StatusOr<uint64_t>> query_servers(Capability capability, IoOptions options);
  Task<StatusOr<uint64_t>> run_seek_query(Capability capability);

  Clock& clock_;
  Client& client_;
  KernelCache& cache_;
  Duration timeout_;
  TimePoint servers_presumed_down_until_ = TimePoint::min();
  // The kernel runs one at a time for each inode.
  absl::flat_hash_map<InodeId, std::shared_ptr<Seek>> seeks_;
};

}  // namespace ldfs
