#include "cli/tree/client_pool.h"

namespace ldfs::cli {
namespace {

Task<Status> end_client_lease(Client& client) {
  co_await client.get_leases().end_lease();
  co_return OkStatus();
}

}  // namespace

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

// One client holds all files, so that their registrations share requests.
StatusOr<std::shared_ptr<const FileHandle>> ClientPool::open_file(CallContext context,
                                                                  Location location,
                                                                  OpenParameters parameters) {
  Member& member = members_.front();
  StatusOr<FileHandle> file = run_call_on(
      member, [&](Client& client) { return client.open_file(context, location, parameters); });
  LDFS_RETURN_IF_ERROR(file.status());
  return std::shared_ptr<const FileHandle>(
      new FileHandle(*std::move(file)), [&member](const FileHandle* handle) {
        member.loop->submit([owner = std::unique_ptr<const FileHandle>(handle)] {});
      });
}

void ClientPool::cancel_calls() {
  for (Member& member : members_) {
    member.loop->submit([&member] {
      member.is_cancelled = true;
      member.tasks.cancel_all();
    });
  }
}

void ClientPool::end_lease() {
  run_call_on(members_.front(), end_client_lease, /*is_cancellable=*/false).IgnoreError();
}

// Each thread keeps its client, so that the load stays even.
ClientPool::Member& ClientPool::select_member() {
  thread_local const size_t thread_index = next_thread_index_++;
  return members_[thread_index % members_.size()];
}

}  // namespace ldfs::cli
