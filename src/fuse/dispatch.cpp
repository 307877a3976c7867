#include "fuse/dispatch.h"

#include <linux/fuse.h>

#include <cstring>

#include "fuse/operations/attribute_operations.h"
#include "fuse/operations/directory_operations.h"
#include "fuse/operations/extended_attribute_operations.h"
#include "fuse/operations/file_operations.h"
#include "fuse/operations/ioctl_operations.h"
#include "fuse/operations/lock_operations.h"
#include "fuse/operations/page_operations.h"
#include "fuse/operations/write_operations.h"
#include "preload/mapping_protocol.h"

namespace ldfs {
namespace {

SessionState& get_session_state(fuse_req_t request) {
  return *static_cast<SessionState*>(fuse_req_userdata(request));
}

FileSystem& get_file_system(fuse_req_t request) { return *get_session_state(request).file_system; }

// A transfer never lowers a cached size, adds a page or a mapping, or changes a mode.
enum class OperationKind : uint8_t { kTransfer, kOther };

template <auto kOperation, typename... Arguments>
Task<> run_operation(OperationKind kind, fuse_req_t raw_request, Arguments... arguments) {
  FileSystem& file_system = get_file_system(raw_request);
  const IoThreads::Suspension suspension(
      kind == OperationKind::kTransfer ? nullptr : &file_system.get_clients().get_threads());
  FuseRequest request(raw_request, get_session_state(raw_request).reply_address,
                      file_system.get_clock(), file_system.get_kernel_cache(),
                      file_system.get_clients());
  if (KernelCache& cache = file_system.get_kernel_cache();
      !cache.get_probe().has_probed_replies() && !cache.is_own_thread(request.get_thread_id())) {
    co_await cache.get_probe().probe_replies();
  }
  const pid_t thread_id = request.get_thread_id();
  const Status status =
      co_await request.run_interruptibly(kOperation(file_system, request, std::move(arguments)...));
  if (!status.ok()) file_system.get_recent_replies().record_failure(thread_id, get_errno(status));
  file_system.log_unknown_groups(request, status);
  request.reply_status(status);
}

// `arguments` must own their data, because the request's buffer is freed.
template <auto kOperation, typename... Arguments>
void start_operation(fuse_req_t request, Arguments... arguments) {
  get_file_system(request).spawn_operation(
      run_operation<kOperation>(OperationKind::kOther, request, std::move(arguments)...));
}

// The same for an operation that lets the I/O threads send early replies meanwhile.
template <auto kOperation, typename... Arguments>
void start_transfer(fuse_req_t request, Arguments... arguments) {
  get_file_system(request).spawn_operation(
      run_operation<kOperation>(OperationKind::kTransfer, request, std::move(arguments)...));
}

template <auto kOperation, typename... Arguments>
Task<Status> serve_query(FileSystem& file_system, FuseRequest& request, Arguments... arguments) {
  const Status status = co_await kOperation(file_system, request, std::move(arguments)...);
  if (!status.ok())
    co_await file_system.get_fortran_guard().handle_query_failure(request.get_thread_id(), status);
  co_return status;
}

// For the requests behind the calls that Fortran runtimes make on a path.
template <auto kOperation, typename... Arguments>
void start_query(fuse_req_t request, Arguments... arguments) {
  start_operation<serve_query<kOperation, Arguments...>>(request, std::move(arguments)...);
}

// FileSystem does not know the handle of the mount's own threads.
std::optional<uint64_t> find_handle(const fuse_file_info* file) {
  return file != nullptr && file->fh != SpliceGuard::kOwnHandle ? std::optional(file->fh)
                                                                : std::nullopt;
}

bool is_from_kernel_cache(fuse_req_t request) {
  return get_file_system(request).get_kernel_cache().is_own_thread(fuse_req_ctx(request)->pid);
}

// Answers an OPEN or OPENDIR request if the SpliceGuard or the KernelCache made it.
bool try_open_for_own_thread(fuse_req_t request) {
  if (!get_file_system(request).get_splice_guard().is_own_thread(fuse_req_ctx(request)->pid) &&
      !is_from_kernel_cache(request)) {
    return false;
  }
  fuse_file_info file{};
  file.fh = SpliceGuard::kOwnHandle;
  file.direct_io = 1;
  fuse_reply_open(request, &file);
  return true;
}

// answer_init_request() negotiates with the kernel. This turns off libfuse's own features.
void clear_capabilities(void* /*user_data*/, fuse_conn_info* connection) { connection->want = 0; }

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    if (is_from_kernel_cache(request)) {
      start_operation<serve_own_lookup>(request, Location{name, parent});
    } else {
      start_query<serve_lookup>(request, Location{name, parent});
    }
  };
  operations.forget = [](fuse_req_t request, fuse_ino_t inode, uint64_t count) {
    FileSystem& file_system = get_file_system(request);
    KernelCache& cache = file_system.get_kernel_cache();
    cache.remove_references(inode, count);
    if (!cache.has_reference(inode) && !cache.find_directory(inode)) {
      file_system.get_node_aliases().remove_inode(inode);
      cache.get_removals().remove_inode(inode);
    }
    fuse_reply_none(request);
  };
  operations.getattr = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
    KernelCache& cache = get_file_system(request).get_kernel_cache();
    if (inode == kRootInode && cache.get_own_calls().is_probing(fuse_req_ctx(request)->pid)) {
      const struct stat status = cache.get_probe().answer_reply_probe();
      fuse_reply_attr(request, &status, /*attr_timeout=*/0);
      return;
    }
    start_query<serve_getattr>(request, inode, find_handle(file));
  };
  operations.setattr = [](fuse_req_t request, fuse_ino_t inode, struct stat* values, int field_mask,
                          fuse_file_info* file) {
    if (is_from_kernel_cache(request)) {
      start_operation<serve_own_setattr>(request, inode);
      return;
    }
    start_operation<serve_setattr>(request, inode, *values, field_mask, find_handle(file));
  };
  operations.getxattr = [](fuse_req_t request, fuse_ino_t inode, const char* name,
                           size_t max_size) {
    start_operation<serve_getxattr>(request, inode, std::string(name), max_size);
  };
  operations.listxattr = start_operation<serve_listxattr>;
  operations.setxattr = [](fuse_req_t request, fuse_ino_t inode, const char* name,
                           const char* value, size_t size, int flags) {
    start_operation<serve_setxattr>(request, inode, std::string(name), std::string(value, size),
                                    flags);
  };
  operations.removexattr = [](fuse_req_t request, fuse_ino_t inode, const char* name) {
    start_operation<serve_setxattr>(request, inode, std::string(name), std::nullopt, 0);
  };
  operations.access = start_query<serve_access>;
  operations.readlink = start_query<serve_readlink>;
  operations.statfs = [](fuse_req_t request, fuse_ino_t) {
    start_operation<serve_statfs>(request);
  };
}

void add_directory_operations(fuse_lowlevel_ops& operations) {
  operations.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    start_operation<serve_mkdir>(request, Location{name, parent}, mode);
  };
  operations.mknod = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                        dev_t) {
    start_operation<serve_mknod>(request, Location{name, parent}, mode);
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent,
                          const char* name) {
    start_operation<serve_symlink>(request, Location{name, parent}, std::string(target));
  };
  operations.link = [](fuse_req_t request, fuse_ino_t inode, fuse_ino_t parent, const char* name) {
    start_operation<serve_link>(request, inode & ~NodeAliases::kAliasMask, Location{name, parent});
  };
  operations.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    start_query<serve_unlink>(request, Location{name, parent});
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    start_operation<serve_rmdir>(request, Location{name, parent});
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t parent, const char* name,
                         fuse_ino_t new_parent, const char* new_name, unsigned flags) {
    start_operation<serve_rename>(request, Location{name, parent},
                                  Location{new_name, new_parent & ~NodeAliases::kAliasMask}, flags);
  };
  operations.opendir = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info*) {
    if (!try_open_for_own_thread(request)) start_operation<serve_opendir>(request, inode);
  };
  operations.readdir = [](fuse_req_t request, fuse_ino_t, size_t max_size, off_t offset,
                          fuse_file_info* directory) {
    start_operation<serve_readdir>(request, directory->fh, offset, max_size);
  };
  operations.releasedir = [](fuse_req_t request, fuse_ino_t, fuse_file_info* directory) {
    get_file_system(request).remove_directory(directory->fh);
    fuse_reply_err(request, 0);
  };
}

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
    if (!try_open_for_own_thread(request)) start_query<serve_open>(request, inode, file->flags);
  };
  operations.create = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                         fuse_file_info* file) {
    start_query<serve_create>(request, Location{name, parent}, file->flags, mode);
  };
  // Only a direct read has a lock owner.
  operations.read = [](fuse_req_t request, fuse_ino_t, size_t length, off_t offset,
                       fuse_file_info* file) {
    const FilePosition position{file->fh, offset};
    if (file->fh == SpliceGuard::kOwnHandle) {
      // Only OwnCalls::kProbeInode is read.
      const char byte = KernelProbe::get_probe_byte(/*is_page_read=*/file->lock_owner == 0);
      fuse_reply_buf(request, &byte, 1);
    } else if (file->lock_owner == 0) {
      start_operation<serve_page_read>(request, position, length, file->flags);
    } else {
      start_transfer<serve_read>(request, position, length, file->flags);
    }
  };
  operations.write = [](fuse_req_t request, fuse_ino_t, const char* data, size_t length,
                        off_t offset, fuse_file_info* file) {
    const FilePosition position{file->fh, offset};
    const Buffer& bytes = get_session_state(request).request;
    start_transfer<serve_write>(request, position, bytes.slice(data - bytes.data(), length),
                                file->flags);
  };
  operations.fallocate = [](fuse_req_t request, fuse_ino_t, int mode, off_t offset, off_t length,
                            fuse_file_info* file) {
    start_operation<serve_fallocate>(request, FilePosition{file->fh, offset}, length, mode);
  };
  operations.lseek = [](fuse_req_t request, fuse_ino_t, off_t offset, int whence,
                        fuse_file_info* file) {
    start_operation<serve_seek>(request, FilePosition{file->fh, offset}, whence);
  };
  operations.copy_file_range = [](fuse_req_t request, fuse_ino_t, off_t source_offset,
                                  fuse_file_info* source, fuse_ino_t, off_t target_offset,
                                  fuse_file_info* target, size_t length, int) {
    start_operation<serve_copy_file_range>(request, FilePosition{source->fh, source_offset},
                                           FilePosition{target->fh, target_offset}, length);
  };
  // libfuse refuses ioctls on directories, since FUSE_CAP_IOCTL_DIR is not selected.
  operations.ioctl = [](fuse_req_t request, fuse_ino_t, unsigned command, void*,
                        fuse_file_info* file, unsigned, const void* input, size_t input_size,
                        size_t) {
    // If this process has inherited the preload library, that takes the mount for another file
    // system, and leaves its calls alone.
    if (file->fh == SpliceGuard::kOwnHandle) {
      fuse_reply_err(request, ENOTTY);
      return;
    }
    if (command == preload::kAnnounceMapping || command == preload::kAnnouncePrivateMapping) {
      start_operation<serve_mapping_announcement>(request, file->fh,
                                                  command == preload::kAnnounceMapping);
      return;
    }
    std::string argument(static_cast<const char*>(input), input_size);
    if (is_queue_step(command)) {
      start_transfer<serve_queue_step>(request, file->fh, command, std::move(argument));
    } else {
      start_operation<serve_ioctl>(request, file->fh, command, std::move(argument));
    }
  };
  operations.flush = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    if (file->fh == SpliceGuard::kOwnHandle || FileSystem::is_mapping_handle(file->fh)) {
      fuse_reply_err(request, 0);
    } else {
      start_operation<serve_close>(request, *file);
    }
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t, int, fuse_file_info* file) {
    start_operation<serve_fsync>(request, file->fh);
  };
  operations.release = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    if (file->fh != SpliceGuard::kOwnHandle) get_file_system(request).remove_file(file->fh);
    fuse_reply_err(request, 0);
  };
}

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file, struct flock* lock) {
    start_operation<serve_getlk>(request, *file, *lock);
  };
  operations.setlk = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file, struct flock* lock,
                        int waits) {
    start_operation<serve_setlk>(request, *file, *lock, waits != 0);
  };
  operations.flock = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file, int operation) {
    start_operation<serve_flock>(request, file->fh, operation);
  };
}

// libfuse keeps the INTERRUPT of an answered request until the next request, even past the end of
// the session. This one is empty and has no reply.
void release_unmatched_interrupt(fuse_session* session) {
  struct {
    fuse_in_header header;
    fuse_batch_forget_in body;
  } request{.header = {.len = sizeof(request), .opcode = FUSE_BATCH_FORGET}};
  const fuse_buf buffer{.size = sizeof(request), .mem = &request};
  fuse_session_process_buf(session, &buffer);
}

}  // namespace

void process_request(fuse_session* session, SessionState& state, Buffer request) {
  fuse_in_header header{};
  std::memcpy(&header, request.data(), sizeof(header));
  IoThreads& threads = state.file_system->get_clients().get_threads();
  threads.finish_jobs();
  if (header.opcode == FUSE_INTERRUPT) threads.revoke_early_replies();
  // The threads of other pid namespaces, and requests such as FORGET, share the id 0.
  if (header.opcode != FUSE_LOOKUP && (header.pid != 0 || header.opcode == FUSE_RENAME)) {
    state.file_system->get_node_aliases().remove_lookups(static_cast<pid_t>(header.pid));
  }
  // A security module can send GETXATTR between two lookups.
  if (header.opcode != FUSE_LOOKUP && header.opcode != FUSE_READLINK &&
      header.opcode != FUSE_GETXATTR && header.opcode != FUSE_CREATE) {
    state.file_system->get_path_walks().finish_walk(static_cast<pid_t>(header.pid));
  }
  state.file_system->get_kernel_cache().record_request(static_cast<pid_t>(header.pid));
  // The references to an alias are not counted, so its FORGET request keeps the node id.
  if (header.opcode != FUSE_FORGET) {
    header.nodeid &= ~NodeAliases::kAliasMask;
    std::memcpy(request.data(), &header, sizeof(header));
  }
  state.request = std::move(request);
  state.reply_address = {fuse_session_fd(session), header.unique};
  const fuse_buf buffer{.size = state.request.size(), .mem = state.request.data()};
  fuse_session_process_buf(session, &buffer);
  if (header.opcode == FUSE_INTERRUPT) release_unmatched_interrupt(session);
}

fuse_lowlevel_ops make_fuse_operations() {
  fuse_lowlevel_ops operations{.init = clear_capabilities};
  add_attribute_operations(operations);
  add_directory_operations(operations);
  add_file_operations(operations);
  add_lock_operations(operations);
  return operations;
}

}  // namespace ldfs
