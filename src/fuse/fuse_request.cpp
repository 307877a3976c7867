#include "fuse/fuse_request.h"

#include <linux/fuse.h>

#include "common/buffer.h"
#include "fuse/compatibility/proc_files.h"
#include "fuse/connection.h"

namespace ldfs {
namespace {

// FOPEN_PARALLEL_DIRECT_WRITES of Linux 6.2. libfuse 3.14.0 cannot set it, so the replies here are
// built from the kernel's own structs.
constexpr uint32_t kParallelDirectWrites = 1U << 6U;
constexpr uint32_t kFileOpenFlags = FOPEN_DIRECT_IO | kParallelDirectWrites;
// The replies to such requests are too few to load the main loop, and a handover would delay the
// next request of their call.
constexpr size_t kMinLongWriteSize = 512 * kKiB;

void split_time(Duration time, uint64_t& seconds, uint32_t& nanoseconds) {
  const auto whole_seconds = std::chrono::floor<std::chrono::seconds>(time);
  seconds = whole_seconds.count();
  nanoseconds = ((time % 1s + 1s) % 1s).count();
}

fuse_attr convert_attributes(const Attributes& attributes, uint64_t size,
                             uint64_t allocated_bytes = kMaxFileSize) {
  fuse_attr converted{.ino = attributes.layout.inode,
                      .size = size,
                      .blocks = (std::min(size, allocated_bytes) + S_BLKSIZE - 1) / S_BLKSIZE,
                      .mode = attributes.mode,
                      .nlink = attributes.is_unlinked ? 0 : 1 + attributes.extra_link_count,
                      .uid = attributes.uid,
                      .gid = attributes.gid,
                      // Python's buffered files rewrite the gaps inside a buffer of this size.
                      .blksize = kBlockSize};
  split_time(attributes.access_time, converted.atime, converted.atimensec);
  split_time(attributes.modification_time, converted.mtime, converted.mtimensec);
  split_time(attributes.change_time, converted.ctime, converted.ctimensec);
  return converted;
}

// Adds the link that the kernel has yet to subtract from its cached count.
void add_unfinished_removal(KernelCache& cache, fuse_attr& attributes) {
  if (attributes.nlink > 0 && cache.get_removals().has_removal(attributes.ino)) ++attributes.nlink;
}

fuse_entry_out convert_entry(KernelCache& cache, const Attributes& attributes, uint64_t size) {
  fuse_entry_out entry{.nodeid = attributes.layout.inode,
                       .attr = convert_attributes(attributes, size)};
  add_unfinished_removal(cache, entry.attr);
  return entry;
}

template <typename Reply>
bool send_struct(fuse_req_t request, const Reply& reply) {
  return fuse_reply_buf(request, reinterpret_cast<const char*>(&reply), sizeof(reply)) == 0;
}

}  // namespace

FuseRequest::FuseRequest(fuse_req_t request, ReplyAddress address, Clock& clock, KernelCache& cache,
                         ClientPool& clients)
    : request_(request),
      address_(address),
      cache_(cache),
      clients_(clients),
      interruption_(clock, get_thread_id()) {}

FuseRequest::~FuseRequest() {
  if (request_) fuse_reply_err(take_request(), EIO);
}

Interruption::Awaiter FuseRequest::run_interruptibly(Task<Status> operation) {
  const auto handle_interrupt = [](fuse_req_t, void* interruption) {
    static_cast<Interruption*>(interruption)->check_signals();
  };
  fuse_req_interrupt_func(request_, handle_interrupt, &interruption_);
  return interruption_.run_operation(std::move(operation));
}

template <typename Reply>
bool FuseRequest::send_entry(const Attributes& attributes, const Reply& reply) {
  if (!send_struct(take_request(), reply)) return false;
  cache_.add_reference(attributes);
  return true;
}

// A cancellation must not follow an early reply.
EarlyReply* FuseRequest::prepare_reply(auto make_reply) {
  if (!clients_.uses_io_threads() || interruption_.is_polling()) return nullptr;
  early_reply_.send = [reply = make_reply()] { reply.send(); };
  return &early_reply_;
}

void FuseRequest::post_reply(auto make_reply) {
  fuse_reply_none(take_request());
  if (!has_early_reply()) clients_.post_work([reply = make_reply()] { reply.send(); });
}

EarlyReply* FuseRequest::prepare_data_reply(Buffer data) {
  return prepare_reply([&] { return FuseReply::make_data(address_, std::move(data)); });
}

EarlyReply* FuseRequest::prepare_written_reply(size_t byte_count) {
  return prepare_reply([&] { return FuseReply::make_written(address_, byte_count); });
}

EarlyReply* FuseRequest::prepare_ioctl_reply(size_t result, std::string_view output) {
  return prepare_reply([&] { return FuseReply::make_ioctl(address_, result, output); });
}

User FuseRequest::read_user() const {
  const fuse_ctx& caller = *fuse_req_ctx(request_);
  User user{caller.uid, {caller.gid}};
  if (caller.uid == 0) return user;  // No permission of the superuser depends on its groups.
  const auto gids = read_supplementary_gids(caller.pid, caller.uid);
  groups_status_ = gids.status();
  user.has_unknown_gids = !gids.ok();
  if (gids.ok()) user.gids.insert(user.gids.end(), gids->begin(), gids->end());
  return user;
}

bool FuseRequest::append_directory_entry(std::string& buffer, size_t max_size,
                                         const ListedEntry& entry, off_t next_offset) const {
  struct stat status{};
  status.st_ino = entry.inode;
  status.st_mode = entry.mode;
  const size_t offset = buffer.size();
  const size_t entry_size = fuse_add_direntry(request_, nullptr, 0, entry.name.c_str(), nullptr, 0);
  if (offset + entry_size > max_size) return false;
  buffer.resize(offset + entry_size);
  fuse_add_direntry(request_, &buffer[offset], entry_size, entry.name.c_str(), &status,
                    next_offset);
  return true;
}

void FuseRequest::reply_entry(const Attributes& attributes, uint64_t size) {
  const std::optional<uint64_t> sentinel =
      cache_.try_keep_sentinel(attributes, size, get_thread_id(), /*is_lookup=*/true);
  if (send_entry(attributes, convert_entry(cache_, attributes, sentinel.value_or(size))) &&
      !sentinel) {
    cache_.record_reported_mode(attributes);
    cache_.record_reported_size(attributes.layout.inode, size);
  }
}

void FuseRequest::reply_alias(const Attributes& attributes, uint64_t alias) {
  fuse_entry_out entry = convert_entry(cache_, attributes, attributes.link_target.size());
  entry.nodeid |= alias;
  send_struct(take_request(), entry);
}

void FuseRequest::reply_attributes(const Attributes& attributes, uint64_t size,
                                   uint64_t allocated_bytes) {
  const InodeId inode = attributes.layout.inode;
  if (Attributes* directory = cache_.find_directory(inode)) *directory = attributes;
  if (is_setattr_) size = cache_.choose_changed_size(inode, size, get_thread_id());
  fuse_attr_out reply{.attr = convert_attributes(attributes, size, allocated_bytes)};
  // stat() returns the link count of a GETATTR reply, even if the kernel does not cache it.
  const bool is_visible = !is_setattr_ && !cache_.is_own_thread(get_thread_id());
  if (!is_visible) add_unfinished_removal(cache_, reply.attr);
  if (is_setattr_ ||
      !cache_.try_keep_sentinel(attributes, size, get_thread_id(), /*is_lookup=*/false)) {
    if (!is_visible || !cache_.try_discard_link_count(inode))
      cache_.record_reported_mode(attributes);
    cache_.record_reported_size(inode, size);
  }
  send_struct(take_request(), reply);
}

bool FuseRequest::reply_open(uint64_t handle, bool has_direct_io) {
  return send_struct(take_request(), fuse_open_out{handle, has_direct_io ? kFileOpenFlags : 0});
}

bool FuseRequest::reply_create(const Attributes& attributes, uint64_t size, uint64_t handle) {
  struct CreateReply {
    fuse_entry_out entry;
    fuse_open_out open;
  };
  const uint64_t cached_size = cache_.choose_created_size(attributes.layout.inode, size);
  const CreateReply reply{convert_entry(cache_, attributes, cached_size), {handle, kFileOpenFlags}};
  if (!send_entry(attributes, reply)) return false;
  cache_.record_reported_size(attributes.layout.inode, cached_size);
  cache_.record_min_file_size(attributes.layout.inode, size);
  return true;
}

void FuseRequest::reply_data(Buffer data) {
  post_reply([&] { return FuseReply::make_data(address_, std::move(data)); });
}

void FuseRequest::reply_written(size_t byte_count) {
  if (byte_count >= kMinLongWriteSize && !has_early_reply()) {
    fuse_reply_write(take_request(), byte_count);
    return;
  }
  post_reply([&] { return FuseReply::make_written(address_, byte_count); });
}

void FuseRequest::reply_ioctl(size_t result, std::string_view output) {
  post_reply([&] { return FuseReply::make_ioctl(address_, result, output); });
}

void FuseRequest::reply_lock(const struct flock& lock) { fuse_reply_lock(take_request(), &lock); }

void FuseRequest::reply_space(const struct statvfs& space) {
  fuse_reply_statfs(take_request(), &space);
}

void FuseRequest::reply_status(const Status& status) {
  if (request_) fuse_reply_err(take_request(), get_reply_errno(status));
}

}  // namespace ldfs
