#include "manager/recovery/allocation_check.h"

#include "namespace/etcd_format.h"
#include "namespace/inode_allocator.h"
#include "protocol/recovery_messages.h"

namespace ldfs {
namespace {

// Of the numbers above the counter. It excludes the one that an abandoned recovery has reserved.
constexpr InodeId kCheckedInodeCount = InodeId{1} << 26;
// Exceeds the numbers that are allocated between two updates of the namespace copy.
constexpr InodeId kMinSkippedInodeCount = InodeId{1} << 21;
constexpr Duration kPollInterval = 100ms;
constexpr size_t kMaxCachedKeys = 64;

Task<StatusOr<InodeSet>> read_unallocated_inodes(KeyValueStore& store) {
  const auto result = co_await store.execute(
      {.reads = {{std::string(kInodeCounterKey)},
                 {make_inode_block_key(0), make_inode_block_key(kInodeBlockCount)},
                 {std::string(kSkippedInodesKey)}}});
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
  for (const auto& [key, value, revision] : result->reads[2]) {
    const auto ranges = decode_stored_value<std::vector<StoredInodeRange>>(key, value);
    LDFS_CO_RETURN_IF_ERROR(ranges.status());
    for (const auto& [begin, end] : *ranges) inodes.insert({begin, end});
  }
  co_return inodes;
}

}  // namespace

Task<StatusOr<std::set<ServerId>>> verify_inode_allocation(Clock& clock, KeyValueStore& store,
                                                           PlacementStore& placement,
                                                           ServerMonitor& monitor) {
  StatusOr<InodeSet> unallocated = co_await read_unallocated_inodes(store);
  LDFS_CO_RETURN_IF_ERROR(unallocated.status());
  std::vector<Task<StatusOr<FindKnownInodeReply>>> calls;
  std::vector<ServerId> called_servers;
  std::set<ServerId> unverified_servers;
  for (ServerId server = 0; server < monitor.get_view().size(); ++server) {
    if (monitor.get_view()[server].mode != ServerMode::kRemoved) unverified_servers.insert(server);
    if (!monitor.get_view()[server].is_answering()) continue;
    called_servers.push_back(server);
    calls.push_back(monitor.call(server, FindKnownInodeRequest{*unallocated}));
  }
  const auto replies = co_await wait_for_all(clock, std::move(calls));
  // Another manager may have allocated some of them meanwhile.
  unallocated = co_await read_unallocated_inodes(store);
  LDFS_CO_RETURN_IF_ERROR(unallocated.status());
  for (size_t index = 0; index < replies.size(); ++index) {
    const StatusOr<FindKnownInodeReply>& reply = replies[index];
    if (reply.ok()) unverified_servers.erase(called_servers[index]);
    if (!reply.ok() || reply->inode == 0 || !unallocated->contains_value(reply->inode)) continue;
    placement.record_rollback(
        fmt::format("a server knows inode {}, which etcd has not allocated", reply->inode));
  }
  LDFS_CO_RETURN_IF_ERROR(co_await placement.verify_revision(monitor.get_highest_revision()));
  co_return unverified_servers;
}

AllocationGuard::AllocationGuard(Runtime runtime, KeyValueStore& store, PlacementStore& placement,
                                 ServerMonitor& monitor)
    : runtime_(runtime),
      store_(store),
      placement_(placement),
      monitor_(monitor),
      batcher_(runtime.clock, store, kMaxCachedKeys) {}

Task<Status> AllocationGuard::start() {
  if (is_started_) co_return OkStatus();
  const auto servers =
      co_await verify_inode_allocation(runtime_.clock, store_, placement_, monitor_);
  LDFS_CO_RETURN_IF_ERROR(servers.status());
  if (!monitor_.get_view().empty()) {
    // The random part separates two starts from the same backup.
    const uint64_t count =
        kMinSkippedInodeCount + (runtime_.random.generate_uint64() % kMinSkippedInodeCount);
    LDFS_CO_RETURN_IF_ERROR(
        co_await batcher_.execute([count](StoreView& view) { return skip_inodes(view, count); }));
  }
  is_started_ = true;
  tasks_.spawn(verify_late_servers(*servers));
  co_return OkStatus();
}

Task<> AllocationGuard::verify_late_servers(std::set<ServerId> servers) {
  const auto is_answering = [this](ServerId id) { return monitor_.get_view()[id].is_answering(); };
  while (!servers.empty() && !placement_.get_state().is_rolled_back) {
    co_await sleep_for(runtime_.clock, kPollInterval);
    if (std::ranges::none_of(servers, is_answering)) continue;
    const auto unverified =
        co_await verify_inode_allocation(runtime_.clock, store_, placement_, monitor_);
    if (unverified.ok())
      std::erase_if(servers, [&](ServerId id) { return !unverified->contains(id); });
  }
}

}  // namespace ldfs
