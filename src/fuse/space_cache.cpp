#include "fuse/space_cache.h"

#include "protocol/admin_messages.h"
#include "protocol/namespace_messages.h"

namespace ldfs {
namespace {

constexpr Duration kSpaceLifetime = 2s;
constexpr Duration kStatusTimeout = 5s;
constexpr Duration kCheckTimeout = 3s;
// The metadata of a file whose name has 15 bytes. The managers limit bytes, not files.
constexpr uint64_t kMetadataBytesPerFile = 160;

// Writes wait for the compaction of garbage, and a server that is down may return.
uint64_t compute_expected_free_bytes(const ClusterStatus& status) {
  uint64_t byte_count = 0;
  for (const ServerStatus& server : status.servers) {
    if (server.mode != ServerMode::kActive) continue;
    byte_count +=
        server.available_bytes + server.used_bytes - std::min(server.used_bytes, server.live_bytes);
  }
  return byte_count / status.replicas;
}

}  // namespace

SpaceCache::SpaceCache(Clock& clock, ManagerChannel& channel)
    : clock_(clock), channel_(channel), refreshed_(clock) {
  space_.f_bsize = space_.f_frsize = kBlockSize;
  space_.f_namemax = kMaxNameLength;
}

Task<struct statvfs> SpaceCache::query_space() {
  if (clock_.now() >= expiration_time_) {
    if (refresh_task_.empty()) refresh_task_.spawn(refresh_space());
    co_await refreshed_.wait();
  }
  co_return space_;
}

Task<Status> SpaceCache::check_space(uint64_t new_bytes, uint64_t total_bytes) {
  const auto has_space = [&] {
    return new_bytes <= expected_free_bytes_ && total_bytes <= space_.f_blocks * kBlockSize;
  };
  // A removal may just have freed space, so a refusal needs current values.
  if (clock_.now() >= expiration_time_ || (has_answer_ && !has_space())) {
    if (refresh_task_.empty()) refresh_task_.spawn(refresh_space());
    if (!co_await refreshed_.wait_for(kCheckTimeout)) co_return OkStatus();
  }
  if (!has_answer_ || has_space()) co_return OkStatus();
  co_return make_error(ENOSPC, "cannot allocate {} bytes: {} of {} bytes are free", total_bytes,
                       expected_free_bytes_, space_.f_blocks * kBlockSize);
}

Task<> SpaceCache::refresh_space() {
  const StatusOr<ClusterStatus> status = co_await channel_.call(GetStatusRequest{}, kStatusTimeout);
  has_answer_ = status.ok() && status->replicas > 0;
  if (has_answer_) {
    space_.f_blocks = status->capacity_bytes / status->replicas / kBlockSize;
    space_.f_bfree = space_.f_bavail = status->writable_bytes / kBlockSize;
    const uint64_t limit_bytes = status->metadata_limit_bytes;
    space_.f_ffree = space_.f_favail =
        (limit_bytes - std::min(limit_bytes, status->metadata_bytes)) / kMetadataBytesPerFile;
    space_.f_files = status->inode_count + space_.f_ffree;
    expected_free_bytes_ = compute_expected_free_bytes(*status);
  }
  expiration_time_ = clock_.now() + kSpaceLifetime;
  refreshed_.notify_all();
}

}  // namespace ldfs
