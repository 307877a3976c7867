#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <map>
#include <set>

#include "fuse/compatibility/cached_size.h"
#include "fuse/compatibility/caller.h"
#include "fuse/compatibility/kernel_probe.h"
#include "fuse/compatibility/own_calls.h"
#include "fuse/compatibility/unfinished_removals.h"
#include "protocol/namespace_messages.h"

namespace ldfs {

// Tracks and corrects what the kernel caches about files: their pages, and their CachedSize.
//
// The replies to stat and lookups carry the real size, but while the sentinel is in use, the kernel
// is made to discard it. lseek(SEEK_END) lowers the cached size. It is raised again only under the
// inode's lock, which that call holds too.
class KernelCache {
 public:
  // `device` is the descriptor of /dev/fuse.
  KernelCache(EventLoop& loop, CallerReader& callers, int device, const std::string& mount_point);

  // Each reply with an entry adds a reference to its inode, until a FORGET request removes it.
  void add_reference(const Attributes& attributes);
  void remove_references(InodeId inode, uint64_t count);
  // The last reported attributes of a directory, or null unless the kernel has a reference to it.
  Attributes* find_directory(InodeId inode);

  // Call it before the kernel gets a handle.
  void record_open(InodeId inode, uint64_t handle, HandleUse use);
  // Gives a reader the sentinel too, so that the kernel finds no end of the file without a request.
  void request_sentinel(InodeId inode);
  // Makes that do nothing from now on, since the sentinel would fail such a program's next open.
  void record_32_bit_opener(InodeId inode);
  // Ends the sentinel before the reply to that program's lookup. On ESTALE, the kernel repeats it.
  Task<Status> prepare_32_bit_open(InodeId inode);
  // Call it after record_open(). It adjusts the cached size for the new handle, unless a reply with
  // an entry follows.
  Task<> prepare_handle(InodeId inode, uint64_t handle, bool is_only_handle);
  void record_release(InodeId inode, uint64_t handle);
  void record_last_release(InodeId inode);
  // Ends the use of the sentinel until the last release: an append would leave it as the file
  // offset, and a mapping would have no end.
  void require_exact_size(InodeId inode);

  bool has_writer(InodeId inode) const { return get_use(inode).has_writer(); }
  bool can_discard_replies() const { return probe_.get_features().can_discard_replies; }
  bool has_reference(InodeId inode) const { return entries_.contains(inode); }

  // Returns the size for the reply to a CREATE request, given the real `size`.
  uint64_t choose_created_size(InodeId inode, uint64_t size);
  // The same for a SETATTR request, whose size the kernel always takes, under the inode's lock.
  uint64_t choose_changed_size(InodeId inode, uint64_t size, pid_t thread_id);
  // Whether the size in the reply to a LOOKUP request, if sent now, can reach a program that has
  // the file open, or an overlayfs.
  bool needs_size_for_lookup(const Attributes& attributes);
  // An overlayfs above this mount copies a file's size at its lookup, and never refreshes it.
  void record_possible_overlay() { may_have_overlay_ = true; }
  // To be called before a reply with an entry, or to a GETATTR request. Returns the sentinel if the
  // cached size will stay that. An entry must then carry it, since the kernel takes that of a LINK
  // request, and one with a new link count. Each other reply needs the next two.
  std::optional<uint64_t> try_keep_sentinel(const Attributes& attributes, uint64_t size,
                                            pid_t thread_id, bool is_lookup);
  void record_reported_mode(const Attributes& attributes);
  void record_reported_size(InodeId inode, uint64_t size);
  // For a reply whose link count an application sees. Returns true if the kernel will not cache it,
  // because it has yet to decrement its count.
  bool try_discard_link_count(InodeId inode);
  void record_min_file_size(InodeId inode, uint64_t size);
  // Records and returns the result of `query`, which asks the servers for the file's size.
  Task<StatusOr<uint64_t>> run_size_query(InodeId inode, Task<StatusOr<uint64_t>> query);
  // For an open whose size query has failed or was left out.
  void record_unknown_size(InodeId inode);
  // Whether no query has succeeded since.
  bool is_size_unknown(InodeId inode);
  // For the result of such a query, which no reply carries. Call it before prepare_handle().
  void record_unreported_size(InodeId inode, uint64_t size);
  // The file's size as of the last query or local change.
  uint64_t get_last_size(InodeId inode);
  bool should_use_sentinel(InodeId inode);
  // Whether the cached size may be above `size`.
  bool may_exceed(InodeId inode, uint64_t size);
  // Whether the cached size is certainly the sentinel.
  bool has_sentinel(InodeId inode);
  // Whether `offset` is or was the sentinel.
  bool is_sentinel(InodeId inode, uint64_t offset);

  // Whether a positional write has nothing to tell the kernel or to wait for before its reply. Only
  // another kind of request can end that.
  bool has_stable_sentinel(InodeId inode);

  WriteKind classify_write(InodeId inode, uint64_t offset);
  // For a successful write of the kernel, before the reply. `end` is that of the request's range.
  // If the call `may_append`, its next request must not pass for a positional one.
  Task<> finish_write(InodeId inode, uint64_t end, size_t length, bool may_append);
  // For a write of kind kUnknown that is refused because the file has `size`, before the reply.
  // Returns whether the cached size will change, so that the call can be repeated.
  Task<bool> correct_size(InodeId inode, uint64_t size, uint64_t offset);
  // For a successful call that makes the kernel raise the cached size to `end`, under the inode's
  // lock.
  void record_extension(InodeId inode, uint64_t end);
  // For anything else that can raise the cached size to `end`.
  void record_possible_extension(InodeId inode, uint64_t end);

  // Makes the cached size at least `size`.
  Task<> raise_size(InodeId inode, uint64_t size);
  // The caller has the inode's lock, and no append is in progress.
  Task<> raise_under_lock(InodeId inode, uint64_t size);
  // Makes the cached size of an open file at least get_last_size(), whichever replies the kernel
  // takes.
  Task<> refresh_size(InodeId inode);
  // Makes the cached size at most get_last_size(), while a page read waits for its reply.
  Task<Status> lower_size_for_page_read(InodeId inode);
  // Makes the cached size `size`, or that of a later reply, while `thread_id` waits in lseek.
  Task<Status> set_size(InodeId inode, uint64_t size, pid_t thread_id);

  // After the kernel has lowered the cached size, it zeroes or drops the pages past that size, also
  // private ones. So no program may learn of a larger size until then.
  Task<> wait_for_lowering(InodeId inode);
  // A lookup lowers the sentinel of a closed file. That has ended by its thread's next request.
  void record_request(pid_t thread_id) {
    lowering_lookups_.erase(thread_id);
    removals_.record_request(thread_id);
  }

  UnfinishedRemovals& get_removals() { return removals_; }
  OwnCalls& get_own_calls() { return own_calls_; }
  KernelProbe& get_probe() { return probe_; }
  // Whether this object has sent a request. Answer it at once with get_last_size().
  bool is_own_thread(pid_t thread_id) const { return own_calls_.is_own_thread(thread_id); }
  // Returns the inode that the `name` of such a LOOKUP stands for.
  std::optional<InodeId> resolve_own_name(pid_t thread_id, const char* name);

  // `file_size` is set if the read has reached the end of the file.
  void record_page_read(InodeId inode, std::optional<uint64_t> file_size);
  // Before a short reply to a page read, which the kernel pads with zeros from `offset`.
  void record_padding(InodeId inode, uint64_t offset);
  // Removes those pages if the file has grown. Call it before anything raises the cached size.
  Task<> drop_padding(InodeId inode);
  // Removes the pages that overlap `range`, also from mappings, except their private changes.
  Task<> drop_page_range(InodeId inode, ByteRange range);
  // Removes the pages that mappings have read from the page cache, where sendfile could find them.
  Task<> drop_pages(InodeId inode);

  // Waits for the running notifications, each of which keeps the connection open.
  Task<> stop_notifications();

 private:
  struct Entry {
    CachedSize size;
    uint64_t reference_count = 0;
    uint64_t adjustment_count = 0;
    bool is_adjusting = false;  // True while adjust_size() runs.
    // True if the last adjust_size() left the kernel's cached size incorrect.
    bool has_failed_adjustment = false;
    bool is_lowering = false;  // The kernel may have yet to apply the size from an adjustment.
    // The same for another program's SETATTR request. The next adjustment shows that it has ended.
    bool has_foreign_change = false;
    bool is_size_unknown = false;
    // The kernel may lack the link count of a reply that kept the sentinel. An adjustment stores
    // it.
    bool has_new_link_count = false;
    bool has_pages = false;
    bool has_32_bit_opener = false;
    // These two are from the last reply that the kernel may have taken.
    bool is_executable = false;
    uint32_t extra_link_count = 0;
  };

  struct SizeQuery {
    uint64_t write_end = 0;    // The highest end of the local writes that have finished meanwhile.
    bool is_outdated = false;  // A query that started later has succeeded.
  };

  struct LoweringLookup {
    InodeId inode = 0;
    uint64_t size = 0;
    TimePoint deadline;
  };

  struct Directory {
    uint64_t reference_count = 0;
    Attributes attributes;
  };

  struct OpenState {
    FileUse use;
    bool has_read_pages = false;
    uint64_t padding_offset = UINT64_MAX;  // The lowest of record_padding().
    uint64_t padding_number = 0;           // `padding_count_` after its last call.
  };

  // Returns null unless the kernel has a reference to `inode`.
  Entry* find_entry(InodeId inode);
  const FileUse& get_use(InodeId inode) const;
  bool has_read_pages(InodeId inode) const;
  bool can_discard_reply(const Entry& entry, const Attributes& attributes, uint64_t size);
  bool needs_adjustment(InodeId inode);
  // Whether the size or the link count needs the mount's own SETATTR request.
  bool needs_own_change(InodeId inode);
  void start_adjustment(InodeId inode);
  Task<> adjust_size(InodeId inode);
  Task<> raise_to_sentinel(InodeId inode);
  Task<> notify_size(InodeId inode, uint64_t size);
  // For a notification that can wait for a page.
  Task<> run_notification(std::function<void()> send);
  // Keeps `inode` in `lowerings_` while the result exists.
  auto start_lowering(InodeId inode);
  Task<> wait_for_lowering_lookups(InodeId inode);
  Task<Status> lower_size(OwnCalls::Target target);

  Clock& clock_;
  CallerReader& callers_;
  int device_;
  uint64_t first_sentinel_;
  absl::flat_hash_map<InodeId, Entry> entries_;
  absl::flat_hash_map<InodeId, Directory> directories_;
  absl::flat_hash_map<InodeId, OpenState> open_states_;
  FileUse closed_use_;
  std::multimap<InodeId, SizeQuery> size_queries_;  // The running ones, the oldest first.
  std::multiset<InodeId> lowerings_;
  absl::flat_hash_map<pid_t, LoweringLookup> lowering_lookups_;
  UnfinishedRemovals removals_{clock_};
  uint64_t padding_count_ = 0;
  bool may_have_overlay_ = false;
  Condition size_adjusted_;
  std::atomic<size_t> running_notification_count_ = 0;
  WorkerPool notifier_;
  OwnCalls own_calls_;
  KernelProbe probe_;
  TaskGroup tasks_;
};

}  // namespace ldfs
