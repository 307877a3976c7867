#include "cli/tree/client_pool.h"

namespace ldfs::cli {

Status ClientPool::start_clients(const ClientConfig& config, size_t client_count) {
  while (members_.size() < client_count) {
    StatusOr<std::unique_ptr<EventLoop>> loop = EventLoop::create();
    LDFS_RETURN_IF_ERROR(loop.status());
    Member& member = members_.emplace_back();
    member.loop = *std::move(loop);
    member.client.emplace(member.loop->get_runtime(),
                          ClientOptions{.config = config, .accepts_unverified_reads = true});
    member.thread.emplace(*member.loop, "ldfs-client");
  }
  return OkStatus();
}

// Each thread keeps its client, so that the load stays even.
ClientPool::Member& ClientPool::select_member() {
  thread_local const size_t thread_index = next_thread_index_++;
  return members_[thread_index % members_.size()];
}

}  // namespace ldfs::cli
