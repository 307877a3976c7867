#include "manager/recovery/allocation_check.h"

#include "namespace/etcd_format.h"
#include "protocol/recovery_messages.h"

namespace ldfs {
namespace {

// Of the numbers above the counter. It excludes the one that an abandoned recovery has reserved.
constexpr InodeId kCheckedInodeCount = InodeId{1} << 24;

Task<StatusOr<InodeSet>> read_unallocated_inodes(KeyValueStore& store) {
  const auto result = co_await store.execute(
      {.reads = {{std::string(kInodeCounterKey)},
                 {make_inode_block_key(0), make_inode_block_key(kInodeBlockCount)}}});
  LDFS_CO_RETURN_IF_ERROR(result.status());
  StatusOr<InodeId> counter = 0;
  for (const auto& [key, value, revision] : result->reads[0]) {
    counter = decode_stored_value<InodeId>(key, value);
  }
  LDFS_CO_RETURN_IF_ERROR(counter.status());
  InodeSet inodes{{{*counter, *counter + kCheckedInodeCount}}};
  for (const auto& [key, value, revision] : result->reads[1]) {
    const auto block = decode_stored_value<StoredInodeRange>(key, value);
    LDFS_CO_RETURN_IF_ERROR(block.status());
    inodes.insert({block->begin, block->end});
  }
  co_return inodes;
}

}  // namespace

Task<Status> verify_inode_allocation(Clock& clock, KeyValueStore& store, PlacementStore& placement,
                                     ServerMonitor& monitor) {
  StatusOr<InodeSet> unallocated = co_await read_unallocated_inodes(store);
  LDFS_CO_RETURN_IF_ERROR(unallocated.status());
  std::vector<Task<StatusOr<FindKnownInodeReply>>> calls;
  for (ServerId server = 0; server < monitor.get_view().size(); ++server) {
    if (!monitor.get_view()[server].is_answering()) continue;
    calls.push_back(monitor.call(server, FindKnownInodeRequest{*unallocated}));
  }
  const auto replies = co_await wait_for_all(clock, std::move(calls));
  // Another manager may have allocated some of them meanwhile.
  unallocated = co_await read_unallocated_inodes(store);
  LDFS_CO_RETURN_IF_ERROR(unallocated.status());
  for (const StatusOr<FindKnownInodeReply>& reply : replies) {
    if (!reply.ok() || reply->inode == 0 || !unallocated->contains_value(reply->inode)) continue;
    placement.record_rollback(
        fmt::format("a server knows inode {}, which etcd has not allocated", reply->inode));
  }
  co_return co_await placement.verify_revision(monitor.get_highest_revision());
}

}  // namespace ldfs
