#pragma once

#include <fuse_lowlevel.h>

#include <string_view>
#include <utility>

#include "fuse/client_pool.h"
#include "fuse/compatibility/kernel_cache.h"
#include "fuse/fuse_reply.h"
#include "fuse/interruption.h"
#include "fuse/operations/directory_stream.h"
#include "protocol/namespace_messages.h"

namespace ldfs {

// A request from the kernel. It gets exactly one reply: EIO on destruction if it has none.
class FuseRequest {
 public:
  // Replies record in `cache` what they tell the kernel.
  FuseRequest(fuse_req_t request, ReplyAddress address, Clock& clock, KernelCache& cache,
              ClientPool& clients);
  FuseRequest(const FuseRequest&) = delete;
  FuseRequest& operator=(const FuseRequest&) = delete;
  ~FuseRequest();

  // Returns the result of `operation`, unless a signal cancels it; see Interruption.
  Interruption::Awaiter run_interruptibly(Task<Status> operation);
  // For an operation that must finish even for a killed caller.
  void ignore_signals() { interruption_.disable(); }
  // For a wait that POSIX lets any signal interrupt.
  void interrupt_on_any_signal() { interruption_.enable_for_any_signal(); }
  // For `signals` that only the preload library has blocked.
  void watch_blocked_signals(uint64_t signals) { interruption_.watch_blocked_signals(signals); }
  // For an append. A cancellation then gives EIO, because runtimes repeat a call after EINTR.
  void mark_as_unrepeatable() { interruption_.set_error_number(EIO); }
  // For a SETATTR request, before reply_attributes().
  void mark_as_setattr() { is_setattr_ = true; }
  // A thread cannot exit before the reply, so this only reports a fatal signal early.
  bool is_caller_alive() const { return !interruption_.is_caller_killed(); }

  // Of the calling thread; 0 if it is outside this process's pid namespace.
  pid_t get_thread_id() const { return fuse_req_ctx(request_)->pid; }
  uid_t get_uid() const { return fuse_req_ctx(request_)->uid; }
  // 0 unless the request creates a file or directory.
  mode_t get_umask() const { return fuse_req_ctx(request_)->umask; }
  // The caller, with its supplementary groups if /proc shows them.
  User read_user() const;
  // Why the last read_user() has not found those groups, or OK.
  const Status& get_groups_status() const { return groups_status_; }
  // Appends an entry to `buffer`, unless it would then exceed `max_size`.
  bool append_directory_entry(std::string& buffer, size_t max_size, const ListedEntry& entry,
                              off_t next_offset) const;

  // These three return the EarlyReply that equals the reply_*() of the same arguments, or null.
  // Pass it to a transfer at once. That later call does nothing if the early reply has been sent.
  EarlyReply* prepare_data_reply(Buffer data);
  EarlyReply* prepare_written_reply(size_t byte_count);
  EarlyReply* prepare_ioctl_reply(size_t result, std::string_view output);
  bool has_early_reply() const { return early_reply_.send_time.has_value(); }

  // The kernel may cache nothing from these replies.
  void reply_entry(const Attributes& attributes, uint64_t size);
  // `alias` is a result of NodeAliases::choose_alias().
  void reply_alias(const Attributes& attributes, uint64_t alias);
  // Without `allocated_bytes`, the file appears to have no holes.
  void reply_attributes(const Attributes& attributes, uint64_t size,
                        uint64_t allocated_bytes = kMaxFileSize);
  // These two return false if the kernel did not take `handle`, and so will never release it.
  [[nodiscard]] bool reply_open(uint64_t handle, bool has_direct_io);
  [[nodiscard]] bool reply_create(const Attributes& attributes, uint64_t size, uint64_t handle);
  void reply_data(Buffer data);
  void reply_extended_attribute_size(size_t size) { fuse_reply_xattr(take_request(), size); }
  void reply_offset(off_t offset) { fuse_reply_lseek(take_request(), offset); }
  void reply_written(size_t byte_count);
  void reply_ioctl(size_t result, std::string_view output = {});
  void reply_lock(const struct flock& lock);
  void reply_space(const struct statvfs& space);
  // Does nothing if the request has a reply.
  void reply_status(const Status& status);

 private:
  fuse_req_t take_request() { return std::exchange(request_, nullptr); }
  // `make_reply` returns a FuseReply.
  EarlyReply* prepare_reply(auto make_reply);
  // Sends that reply on any loop.
  void post_reply(auto make_reply);
  // Sends `reply`, which starts with the entry of `attributes`.
  template <typename Reply>
  bool send_entry(const Attributes& attributes, const Reply& reply);

  fuse_req_t request_;
  ReplyAddress address_;
  EarlyReply early_reply_;
  KernelCache& cache_;
  ClientPool& clients_;
  Interruption interruption_;
  mutable Status groups_status_;
  bool is_setattr_ = false;
};

}  // namespace ldfs
