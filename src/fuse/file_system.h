#pragma once

#include <absl/container/flat_hash_map.h>

#include "agent/preload_regions.h"
#include "fuse/compatibility/mpi_rank_guard.h"
#include "fuse/compatibility/node_aliases.h"
#include "fuse/compatibility/recent_lookups.h"
#include "fuse/compatibility/size_reporter.h"
#include "fuse/compatibility/splice_guard.h"
#include "fuse/compatibility/static_fortran_guard.h"
#include "fuse/fuse_request.h"
#include "fuse/open_file.h"
#include "fuse/open_grants.h"
#include "fuse/operations/directory_stream.h"
#include "fuse/path_walks.h"
#include "fuse/recent_replies.h"
#include "fuse/space_cache.h"

namespace ldfs {

struct OpenResult : OpenReply {
  uint64_t handle = 0;
  bool is_granted = false;  // See OpenGrants.
  // Without a grant, it precedes the request to a manager, and follows the caller's last lookup.
  TimePoint request_time = TimePoint::max();
};

// The state of one mount. A FUSE node id is the inode number, except for NodeAliases.
class FileSystem {
 public:
  // `device` is the descriptor of /dev/fuse.
  FileSystem(EventLoop& loop, ClientPool& clients, const ClientConfig& config, int device,
             std::string mount_point);

  NamespaceClient& get_namespace() { return client_.get_namespace(); }
  LeaseClient& get_leases() { return client_.get_leases(); }
  Duration get_timeout() const { return timeout_; }
  Clock& get_clock() { return clock_; }
  ClientPool& get_clients() { return clients_; }
  KernelCache& get_kernel_cache() { return kernel_cache_; }
  CallerReader& get_callers() { return callers_; }
  StaticFortranGuard& get_fortran_guard() { return fortran_guard_; }
  SizeReporter& get_sizes() { return sizes_; }
  const std::string& get_mount_point() const { return splice_guard_.get_mount_point(); }
  OpenGrants& get_open_grants() { return open_grants_; }
  RecentLookups& get_recent_lookups() { return recent_lookups_; }
  RecentReplies& get_recent_replies() { return recent_replies_; }
  PathWalks& get_path_walks() { return path_walks_; }
  NodeAliases& get_node_aliases() { return node_aliases_; }
  SpliceGuard& get_splice_guard() { return splice_guard_; }
  SpaceCache& get_space_cache() { return space_cache_; }
  PreloadRegions& get_preload_regions() { return preload_regions_; }
  // Acts for the caller of `request`, unless the credential is a user's.
  CallContext make_context(const FuseRequest& request) const;
  void spawn_operation(Task<> operation) { operations_.spawn(std::move(operation)); }
  // Fails all operations, and then ends the lease. The caller rejects new requests meanwhile.
  Task<> shut_down();

  // Fails with EPERM if the caller must not open files with `flags`; see MpiRankGuard.
  Task<Status> check_opener(const FuseRequest& request, int flags);
  // Of `flags`, it uses O_APPEND, O_NOATIME, and O_TRUNC as in Client::finish_open(). With the
  // `call` of an OPEN request, it may use one of the RecentReplies.
  Task<StatusOr<OpenResult>> open_file(const FuseRequest& request, Location location,
                                       OpenParameters parameters, int flags, SystemCall call = {});
  // The kernel passes only handles that it has not released.
  std::shared_ptr<OpenFile> get_file(uint64_t handle) const { return files_.at(handle); }
  void remove_file(uint64_t handle);
  // Fails with ETXTBSY if this mount has `inode` open both for writing and for execution. The
  // kernel omits that check while the SpliceGuard watches the mount.
  Task<Status> check_write_exclusion(const OpenInode& inode);
  // Returns another handle of the same file, which serves only page reads.
  uint64_t add_mapping_handle(uint64_t handle);
  static bool is_mapping_handle(uint64_t handle) { return handle >= kMappingHandleBase; }
  // Returns null unless `inode` is open on this mount.
  std::shared_ptr<OpenInode> find_open_inode(InodeId inode) const;
  // Call it before anything that can release the lock of `fcntl_owner`, or else the flock lock.
  void prepare_unlock(uint64_t handle, std::optional<uint64_t> fcntl_owner);
  std::vector<std::shared_ptr<OpenFile>> find_locked_files(InodeId inode) const;

  uint64_t add_directory(CallContext context, InodeId inode);
  DirectoryStream& get_directory(uint64_t handle) const { return *directories_.at(handle); }
  void remove_directory(uint64_t handle) { directories_.erase(handle); }

  // These two keep an open file usable while the managers are down: they fail after a short time.
  Task<StatusOr<LookupReply>> try_look_up(CallContext context, InodeId inode);
  Task<> try_update_modification_time(std::shared_ptr<OpenFile> file);
  // Whether a request that began at `start_time` has already waited for that time in an outage.
  bool has_waited_for_managers(TimePoint start_time) const;

  // Returns an error for an unsafe call, and logs `reason`, at most once per second.
  Status refuse_request(const FuseRequest& request, int error_number, const std::string& reason);
  // Logs the remedy if `status` may deny `request` only because its caller's groups are unknown.
  void log_unknown_groups(const FuseRequest& request, const Status& status);

 private:
  // An `execve` can change the environment.
  static constexpr Duration kJobNameLifetime = 10ms;

  struct ProcessJob {
    uint32_t process_id = 0;
    TimePoint expiry_time;
    std::string name;
  };

  Task<StatusOr<RecentReplies::Entry<OpenReply>>> request_open(const FuseRequest& request,
                                                               Location location,
                                                               OpenParameters parameters,
                                                               SystemCall call);
  Task<std::string> read_job_name(pid_t thread_id, uint32_t process_id);
  static constexpr uint64_t kMappingHandleBase = uint64_t{1} << 63U;

  // `start_time` precedes the request that `opened` answers.
  Task<StatusOr<OpenResult>> add_file(OpenReply opened, TimePoint start_time, bool truncates);
  // Returns true at most once per second for each `error_number`.
  bool should_log_refusal(int error_number);
  Duration get_optional_call_timeout() const;
  void record_optional_call(const Status& status);

  Clock& clock_;
  ClientPool& clients_;
  int device_;
  Role role_;
  Duration timeout_;
  CallerReader callers_;
  ProcessJob last_job_;
  KernelCache kernel_cache_;
  StaticFortranGuard fortran_guard_;
  MpiRankGuard mpi_rank_guard_;
  SpliceGuard splice_guard_;
  Client& client_;
  SizeReporter sizes_;
  SpaceCache space_cache_;
  PreloadRegions preload_regions_;
  OpenGrants open_grants_;
  uint64_t next_handle_ = 1;
  absl::flat_hash_map<uint64_t, std::shared_ptr<OpenFile>> files_;
  absl::flat_hash_set<uint64_t> mapped_handles_;  // The arguments of add_mapping_handle().
  absl::flat_hash_map<InodeId, std::shared_ptr<OpenInode>> open_inodes_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<DirectoryStream>> directories_;
  RecentLookups recent_lookups_;
  // The timeout of an open counts from the request whose reply it uses.
  RecentReplies recent_replies_{clock_, std::min<Duration>(1s, timeout_ / 2)};
  PathWalks path_walks_{clock_};
  NodeAliases node_aliases_{callers_};
  TimePoint managers_presumed_down_until_ = TimePoint::min();
  absl::flat_hash_map<int, TimePoint> next_refusal_log_times_;  // By error number.
  TaskGroup operations_;
};

}  // namespace ldfs
