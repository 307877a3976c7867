#include "fuse/compatibility/size_reporter.h"

#include <absl/cleanup/cleanup.h>

#include "common/log.h"
#include "common/units.h"

namespace ldfs {
namespace {

constexpr Duration kOptionalSizeTimeout = 500ms;
constexpr Duration kOutageDuration = 5s;

}  // namespace

Task<StatusOr<uint64_t>> SizeReporter::query_size(Capability capability, Duration max_timeout,
                                                  uint64_t* allocated_bytes) {
  const Duration timeout = std::min(timeout_, max_timeout);
  const StatusOr<uint64_t> size =
      co_await query_servers(capability, {.timeout = timeout, .allocated_bytes = allocated_bytes});
  const auto found = seeks_.find(capability.layout.inode);
  if (!size.ok() || found == seeks_.end()) co_return size;
  // This reply would displace that of a later seek, so it must carry the same size.
  const std::shared_ptr<Seek> seek = found->second;
  co_await seek->finished.wait_for(timeout);
  const uint64_t later_size = seek->size.value_or(*size);
  if (allocated_bytes && later_size != *size) *allocated_bytes = later_size;
  co_return later_size;
}

Task<StatusOr<uint64_t>> SizeReporter::query_size_for_cache(Capability capability) {
  const StatusOr<uint64_t> size = co_await query_size(capability, kOptionalSizeTimeout);
  if (get_errno(size.status()) == ETIMEDOUT)
    servers_presumed_down_until_ = clock_.now() + kOutageDuration;
  LDFS_CO_RETURN_IF_ERROR(size.status());
  co_return std::max(*size, cache_.get_last_size(capability.layout.inode));
}

Task<StatusOr<uint64_t>> SizeReporter::query_size_for_lookup(Capability capability) {
  if (clock_.now() < servers_presumed_down_until_)
    co_return make_error(ETIMEDOUT, "a recent size query has timed out");
  const StatusOr<uint64_t> size = co_await query_size_for_cache(capability);
  if (get_errno(size.status()) == ETIMEDOUT) {
    log_warning("inode {}: the size query of a lookup timed out after {}", capability.layout.inode,
                format_duration(std::min(timeout_, kOptionalSizeTimeout)));
  }
  co_return size;
}

Task<StatusOr<uint64_t>> SizeReporter::query_servers(Capability capability, IoOptions options) {
  co_return co_await cache_.run_size_query(capability.layout.inode,
                                           client_.get_size({capability}, std::move(options)));
}

Task<StatusOr<uint64_t>> SizeReporter::query_size_for_seek(Capability capability, pid_t thread_id) {
  const StatusOr<uint64_t> size = co_await run_seek_query(capability);
  // The kernel may not have taken an earlier reply yet, if its thread is waiting for a core.
  if (size.ok())
    LDFS_CO_RETURN_IF_ERROR(co_await cache_.set_size(capability.layout.inode, *size, thread_id));
  co_return size;
}

Task<StatusOr<uint64_t>> SizeReporter::run_seek_query(Capability capability) {
  const auto seek = std::make_shared<Seek>(Condition(clock_));
  seeks_[capability.layout.inode] = seek;
  const absl::Cleanup finish_seek = [&] {
    seeks_.erase(capability.layout.inode);
    seek->finished.notify_all();
  };
  const StatusOr<uint64_t> size = co_await query_servers(capability, {timeout_});
  if (size.ok()) seek->size = *size;
  co_return size;
}

}  // namespace ldfs
