#include "fuse/space_cache.h"

#include "protocol/admin_messages.h"
#include "protocol/namespace_messages.h"

namespace ldfs {
namespace {

constexpr Duration kSpaceLifetime = 2s;
constexpr Duration kStatusTimeout = 5s;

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

Task<> SpaceCache::refresh_space() {
  const StatusOr<ClusterStatus> status = co_await channel_.call(GetStatusRequest{}, kStatusTimeout);
  if (status.ok() && status->replicas > 0) {
    space_.f_blocks = status->capacity_bytes / status->replicas / kBlockSize;
    space_.f_bfree = space_.f_bavail = status->writable_bytes / kBlockSize;
  }
  expiration_time_ = clock_.now() + kSpaceLifetime;
  refreshed_.notify_all();
}

}  // namespace ldfs
