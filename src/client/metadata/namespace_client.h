#pragma once

#include <map>
#include <set>

#include "client/call_coalescer.h"
#include "client/metadata/access_times.h"
#include "client/metadata/inode_token_cache.h"
#include "client/metadata/known_update_times.h"
#include "client/metadata/manager_channel.h"
#include "protocol/usage_messages.h"

namespace ldfs {

struct CallContext {
  Duration timeout = 60s;
  // A node or admin credential may act for any user. Empty means the credential's own user.
  std::optional<User> user;
  uint32_t umask = 0;  // For a new file or directory; see OpenRequest.
};

struct RenameVersions {
  EntryVersion source;
  EntryVersion target;
};

// Converts the O_* `flags` of open(2). O_TRUNC is left to the caller. Fails with EINVAL on an
// invalid access mode.
StatusOr<OpenParameters> make_open_parameters(int flags, uint32_t mode);

// The client side of the namespace. A Location is `{path}`, `{name, parent}` or `{.base = inode}`.
// Errors are those of the corresponding system call. After ETIMEDOUT a modification may have been
// applied, or may be applied later. It then replaces no change of a call that started afterwards,
// and removes, links or moves no file that has been opened for writing since. The object must
// outlive the tasks that it returns.
//
// Equal concurrent calls of look_up(), mark_modified() and open_file() without `creates` share
// requests.
class NamespaceClient {
 public:
  NamespaceClient(Runtime runtime, ManagerChannelOptions options);

  // For other requests to the managers, such as GetRoutesRequest.
  ManagerChannel& get_channel() { return channel_; }
  AccessTimes& get_access_times() { return access_times_; }
  KnownUpdateTimes& get_update_times() { return update_times_; }
  // Allows requests by the inode of `attributes`, which another client of this credential received.
  void add_token(const Attributes& attributes) { tokens_.add_token(attributes); }
  // Keeps the tokens of these inodes. Any other long-term user of an inode sets `base_token`
  // itself.
  void retain_tokens(std::function<bool(InodeId)> is_in_use) {
    tokens_.set_use_predicate(std::move(is_in_use));
  }

  // As stat(2), or as lstat(2) without `follows_last_link`.
  Task<StatusOr<LookupReply>> look_up(CallContext context, Location location,
                                      bool follows_last_link = true);
  Task<Status> check_access(CallContext context, Location location, uint32_t access_mask);
  // Returns the page of entries after the name `start_after`, which is empty for the first page.
  Task<StatusOr<ReadDirectoryReply>> read_directory(CallContext context, Location location,
                                                    std::string start_after);

  // The file survives an unlink only after Client::finish_open().
  Task<StatusOr<OpenReply>> open_file(CallContext context, Location location,
                                      OpenParameters parameters);
  // Updates the modification time. Call it when closing a file that was written or truncated, with
  // a short timeout, and ignore a failure: closing must work while the managers are down.
  // The servers then report the writes. A time that was set after `write_time`, the end of the last
  // write, stays.
  Task<StatusOr<Attributes>> mark_modified(Capability capability, Duration timeout,
                                           bool clears_set_id = false,
                                           TimePoint write_time = TimePoint::max());

  Task<StatusOr<Attributes>> make_directory(CallContext context, Location location, uint32_t mode);
  Task<StatusOr<Attributes>> make_symbolic_link(CallContext context, Location location,
                                                std::string link_target);
  Task<StatusOr<Attributes>> set_attributes(CallContext context, Location location,
                                            AttributeChanges changes);
  // As link(2). Returns the new entry.
  Task<StatusOr<LookupReply>> link_entry(CallContext context, Location source, Location target);
  // See ReadExtendedAttributesRequest.
  Task<StatusOr<std::string>> read_extended_attributes(CallContext context, Location location,
                                                       std::optional<std::string> name);
  // Sets the `id`, `user` and `timing` of `request`.
  Task<Status> set_extended_attribute(CallContext context, SetExtendedAttributeRequest request);

  // The bytes may lag the writes; see SyncUsageRequest.
  Task<StatusOr<Usage>> get_usage(CallContext context, Location location);
  // Sets the `id` of `request`.
  Task<Status> set_quota(CallContext context, SetQuotaRequest request);

  // A `known_version` from a recent look_up() saves a round trip. Fails with ENOENT if the entry is
  // not a nonzero `expected_inode` at the time of its removal.
  Task<Status> unlink_file(CallContext context, Location location, EntryVersion known_version = {},
                           InodeId expected_inode = 0);
  // These two fail with ESTALE if `expected_inode`, the entry to remove, now has another name.
  Task<Status> remove_directory(CallContext context, Location location, InodeId expected_inode = 0);
  // Atomic. Without `replaces`, fails with EEXIST if `target` exists. `known_versions` from recent
  // calls of look_up() save a round trip.
  Task<Status> rename_entry(CallContext context, Location source, Location target,
                            bool replaces = true, InodeId expected_inode = 0,
                            std::optional<RenameVersions> known_versions = std::nullopt);

 private:
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> send_request(Request request, Duration timeout);
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> send_mutation(Request request, Duration timeout);
  // The key is the encoded request.
  template <typename Reply>
  using Coalescer = CallCoalescer<std::string, Reply>;
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> send_shared(Coalescer<typename Request::Reply>& coalescer,
                                                      Request request, Duration timeout);
  Task<StatusOr<Attributes>> record_update_time(Task<StatusOr<Attributes>> call);
  Task<StatusOr<EntryVersion>> read_version(std::optional<User> user, Location location,
                                            TimePoint deadline);
  Task<StatusOr<RenameVersions>> read_rename_versions(std::optional<User> user, Location source,
                                                      Location target, TimePoint deadline);
  Task<Status> remove_entry(CallContext context, Location location, bool is_directory,
                            EntryVersion known_version, InodeId expected_inode);
  Task<Status> check_not_moved(std::optional<User> user, InodeId expected_inode,
                               InodeId found_inode, TimePoint deadline);

  Clock& clock_;
  ManagerChannel channel_;
  AccessTimes access_times_{clock_, channel_};
  InodeTokenCache tokens_;
  KnownUpdateTimes update_times_;
  uint64_t next_request_number_ = 1;
  std::set<uint64_t> pending_request_numbers_;
  Condition window_advanced_;
  Coalescer<LookupReply> lookups_{clock_};
  Coalescer<OpenReply> opens_{clock_};
  Coalescer<Attributes> modifications_{clock_};
  std::map<std::string, TimePoint> write_times_;  // Of the next request for each of its keys.
};

}  // namespace ldfs
