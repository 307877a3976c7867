#include "etcd/cluster_creation.h"

#include "common/log.h"
#include "etcd/local_member.h"
#include "etcd/raft_log.h"

namespace ldfs::etcd {

Task<Status> create_cluster(EventLoop& loop, const LauncherOptions& options,
                            DataDirectory& directory, std::vector<Transaction::Put> contents,
                            uint32_t generation, uint64_t ballot) {
  LDFS_CO_RETURN_IF_ERROR(check_etcd_version());
  const uint64_t first_number = uint64_t{generation} << 32U;  // Of revisions and of raft terms.
  const StatusOr<std::filesystem::path> path = directory.prepare_next_member();
  if (!path.ok()) co_return path.status();
  LocalMember member(loop, options, directory, [] { return true; });
  // The token determines etcd's cluster id. With the default one, the members of managers that run
  // without answering would take this member for one of theirs.
  const uint64_t token = loop.get_runtime().random.generate_uint64();
  LDFS_CO_RETURN_IF_ERROR(
      member.start_process(*path, {fmt::format("--initial-cluster-token={:016x}", token)}));
  LDFS_CO_RETURN_IF_ERROR((co_await member.wait_until_serving()).status());
  log_info("writing {} records to etcd", contents.size());
  LDFS_CO_RETURN_IF_ERROR(
      co_await member.get_contents().import_records(std::move(contents), first_number + 1));
  log_info("verifying the records");
  LDFS_CO_RETURN_IF_ERROR((co_await member.get_contents().verify_records()).status());
  member.kill_process();
  LDFS_CO_RETURN_IF_ERROR(prepare_forced_start(*path, first_number));
  co_return directory.commit_next_member({loop.get_runtime().random.generate_uint64(), ballot});
}

}  // namespace ldfs::etcd
