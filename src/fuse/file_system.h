#pragma once

#include <absl/container/flat_hash_map.h>

#include "fuse/directory_stream.h"
#include "fuse/fuse_request.h"
#include "fuse/open_file.h"
#include "fuse/preload_service.h"
#include "fuse/space_cache.h"
#include "runtime/worker_pool.h"

namespace ldfs {

// The state of one mount. A FUSE node id is the inode number, so only open inodes have any state.
class FileSystem {
 public:
  FileSystem(EventLoop& loop, const ClientConfig& config, fuse_session* session);

  NamespaceClient& get_namespace() { return client_.get_namespace(); }
  SpaceCache& get_space_cache() { return space_cache_; }
  PreloadService& get_preload_service() { return preload_service_; }
  // Acts for the caller of `request`, unless the credential is a user's.
  CallContext make_context(const FuseRequest& request) const;
  void spawn_operation(Task<> operation) { operations_.spawn(std::move(operation)); }

  // The kernel passes only handles that it has not released.
  Task<StatusOr<uint64_t>> add_file(OpenReply opened);
  const std::shared_ptr<OpenFile>& get_file(uint64_t handle) const { return files_.at(handle); }
  void remove_file(uint64_t handle);
  // Returns null unless `inode` is open on this mount.
  std::shared_ptr<OpenInode> find_open_inode(InodeId inode) const;

  uint64_t add_directory(CallContext context, InodeId inode);
  DirectoryStream& get_directory(uint64_t handle) const { return *directories_.at(handle); }
  void remove_directory(uint64_t handle) { directories_.erase(handle); }

  // The kernel looks a name up just before it unlinks it, so the version saves a round trip.
  void remember_version(Location location, EntryVersion version);
  EntryVersion get_remembered_version(const Location& location) const;

  // These two keep an open file usable while the managers are down: they fail after a short time.
  Task<StatusOr<LookupReply>> try_look_up(CallContext context, InodeId inode);
  Task<> try_update_modification_time(std::shared_ptr<OpenFile> file);

  Task<StatusOr<uint64_t>> query_size(Capability capability,
                                      Duration max_timeout = Duration::max());
  // For replies other than that of getattr, whose size only updates the kernel's cache. Opening and
  // removing a file must work while its servers are down, so it falls back to the last known size.
  Task<uint64_t> query_size_for_cache(Capability capability);
  // Raises the size that the kernel has cached for `inode` to at least `size`, which is not 0.
  Task<> raise_cached_size(InodeId inode, uint64_t size);

  // Returns an error for an unsafe call, and logs `reason`, at most once per second.
  Status refuse_request(const FuseRequest& request, int error_number, const std::string& reason);

 private:
  Duration get_optional_call_timeout() const;
  void record_optional_call(const Status& status);

  Clock& clock_;
  Role role_;
  Duration timeout_;
  fuse_session* session_;
  WorkerPool notifier_;
  Client client_;
  SpaceCache space_cache_;
  PreloadService preload_service_;
  uint64_t next_handle_ = 1;
  absl::flat_hash_map<uint64_t, std::shared_ptr<OpenFile>> files_;
  absl::flat_hash_map<InodeId, std::shared_ptr<OpenInode>> open_inodes_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<DirectoryStream>> directories_;
  Location last_lookup_location_;
  EntryVersion last_lookup_version_;
  TimePoint managers_presumed_down_until_ = TimePoint::min();
  TimePoint next_refusal_log_time_ = TimePoint::min();
  TaskGroup operations_;
};

}  // namespace ldfs
