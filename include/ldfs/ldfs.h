/* The ldfs C API.
 *
 * Results. Functions return 0 or a byte count, or a negative errno. After a failed write or
 * truncate, bytes outside its range are unchanged. Inside the range:
 *   EINVAL, EBADF, EFBIG, EACCES   Nothing was written.
 *   ETIMEDOUT                      The outcome is unknown; the range may be partly written.
 *   ESTALE                         A newer write overtook it; the range may be partly written.
 *   ENOSPC, EDQUOT, EIO, ENOLCK    The range may be partly written.
 *   ENOENT                         The file was unlinked, and the client's lease has expired.
 *
 * ldfs_rename(), ldfs_unlink() and ldfs_rmdir() fail with ESTALE if they had to resend a request,
 * and one of their entries was changed or opened for writing meanwhile. They then have no effect.
 *
 * Threads. Any threads may use a client and its files at once. A handle must not be in use while it
 * is closed, and a directory or request handle belongs to one thread at a time. Signals do not
 * interrupt calls.
 *
 * Leases. From its first open, a client has a thread that renews its lease, on which it holds its
 * open files and locks. They are released when it disconnects, or when it has been silent for 20 s.
 *
 * Ownership. The library uses no argument after a call returns, except those of ldfs_submit(). It
 * caches no file data. A process may exit without closing anything. After fork(), the child's calls
 * on inherited handles fail with EBADF; it may call ldfs_connect() itself.
 */
#ifndef LDFS_LDFS_H
#define LDFS_LDFS_H

/* NOLINTBEGIN(modernize-*,readability-identifier-naming,performance-enum-size): this is C. */
#include <fcntl.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/file.h>
#include <sys/types.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

#define LDFS_MAX_IO_SIZE ((size_t)1 << 31) /* The limit on the length of one read or write. */

typedef struct ldfs_client ldfs_client;
typedef struct ldfs_file ldfs_file;
typedef struct ldfs_directory ldfs_directory;
typedef struct ldfs_request ldfs_request;

/* Describes the calling thread's last failed call, with its path, range and server. The string is
 * valid until that thread's next call. */
const char* ldfs_get_last_error(void);

/* Clients */

/* A NULL `config_path` means $LDFS_CONFIG, else /etc/ldfs/client.toml. Connections are opened on
 * first use, so an unreachable cluster or a wrong credential fails the first call that needs it. */
int ldfs_connect(const char* config_path, ldfs_client** client);
/* Wait for the client's requests first. Its remaining handles can then only be closed. */
void ldfs_disconnect(ldfs_client* client);
/* Limits each later call; in a long read or write, each stripe's part from when it starts. It must
 * be positive. The default is 60 s, or the configuration's. */
int ldfs_set_timeout(ldfs_client* client, uint32_t timeout_ms);

/* Files */

/* `flags` is O_RDONLY, O_WRONLY or O_RDWR with any of O_CREAT, O_EXCL, O_TRUNC, O_APPEND,
 * O_NOATIME and O_NOFOLLOW. O_PATH, O_DIRECTORY and O_TMPFILE give EINVAL; other flags have no
 * effect. The directory's default ACL applies to `mode`, but no umask. */
int ldfs_open(ldfs_client* client, const char* path, int flags, mode_t mode, ldfs_file** file);
/* As ldfs_open(). A new file gets `stripe_size`, from 4 KiB to 4 MiB, instead of 1 MiB. */
int ldfs_open_striped(ldfs_client* client, const char* path, int flags, mode_t mode,
                      uint32_t stripe_size, ldfs_file** file);
/* Returns `length` once every byte is durable on all replicas. It is never short. With O_APPEND it
 * ignores `offset` and appends, and up to one stripe stays contiguous. */
ssize_t ldfs_pwrite(ldfs_file* file, const void* buffer, size_t length, uint64_t offset);
/* Short only at the end of the file. Holes read as zeros. */
ssize_t ldfs_pread(ldfs_file* file, void* buffer, size_t length, uint64_t offset);
int ldfs_ftruncate(ldfs_file* file, uint64_t size);
/* Queries every server, so keep it out of inner loops. */
int ldfs_get_size(ldfs_file* file, uint64_t* size);
/* As lseek(2) with SEEK_DATA and SEEK_HOLE, in units of 4 KiB. Data that was acknowledged before
 * the call is never in a hole. ENXIO means that `offset` is not below the size, or that no data
 * follows. */
int ldfs_seek_data(ldfs_file* file, uint64_t offset, uint64_t* data_offset);
int ldfs_seek_hole(ldfs_file* file, uint64_t offset, uint64_t* hole_offset);
/* As flock(2), across the cluster and its mounts. A conflict gives EAGAIN with LOCK_NB, and else
 * ETIMEDOUT after the timeout. If the lease expires, I/O on `file` fails with ENOLCK up to and
 * including the next LOCK_UN. */
int ldfs_flock(ldfs_file* file, int operation);
/* Frees `file` and its lock, and updates its modification time if it was written. There is nothing
 * to flush. */
int ldfs_close(ldfs_file* file);

/* List and asynchronous I/O */

enum { LDFS_READ = 1, LDFS_WRITE = 2 };

typedef struct ldfs_io {
  ldfs_file* file;
  int operation; /* LDFS_READ or LDFS_WRITE. */
  void* buffer;
  size_t length;
  uint64_t offset;
  ssize_t result; /* Set to what ldfs_pread() or ldfs_pwrite() would return. */
} ldfs_io;

/* Runs `count` operations on files of `client` concurrently, in no particular order, each with
 * its own timeout. Returns 0, or the first negative `result`. */
int ldfs_run_list(ldfs_client* client, ldfs_io* list, size_t count);
/* Starts ldfs_run_list() on a background thread. `list`, its buffers and its files belong to the
 * library until ldfs_wait() returns. */
int ldfs_submit(ldfs_client* client, ldfs_io* list, size_t count, ldfs_request** request);
/* Returns 1 if ldfs_wait() would not block, else 0. */
int ldfs_is_complete(ldfs_request* request);
/* Returns the result of the list, and frees `request`. */
int ldfs_wait(ldfs_request* request);

/* Names */

typedef struct ldfs_attributes {
  uint64_t inode;
  uint64_t size;
  uint32_t mode; /* As st_mode. */
  uint32_t uid;
  uint32_t gid;
  uint32_t stripe_size;   /* 0 unless it is a regular file. */
  int64_t access_time_ns; /* Since the Unix epoch. */
  int64_t modification_time_ns;
  int64_t change_time_ns;
} ldfs_attributes;

typedef struct ldfs_directory_entry {
  uint64_t inode;
  uint32_t mode;
  char name[256];
} ldfs_directory_entry;

int ldfs_stat(ldfs_client* client, const char* path, ldfs_attributes* attributes);
/* As ldfs_stat(), but describes a symbolic link itself. */
int ldfs_lstat(ldfs_client* client, const char* path, ldfs_attributes* attributes);
/* As ldfs_stat(). With a user credential, it finds an unlinked file only for its owner. */
int ldfs_fstat(ldfs_file* file, ldfs_attributes* attributes);
/* Does not follow a symbolic link at the end of `path`. */
int ldfs_chmod(ldfs_client* client, const char* path, mode_t mode);
/* The data stays until no client has the file open. */
int ldfs_unlink(ldfs_client* client, const char* path);
/* Atomic. Replaces `new_path`. */
int ldfs_rename(ldfs_client* client, const char* old_path, const char* new_path);
int ldfs_mkdir(ldfs_client* client, const char* path, mode_t mode);
int ldfs_rmdir(ldfs_client* client, const char* path);
int ldfs_opendir(ldfs_client* client, const char* path, ldfs_directory** directory);
/* Returns 1 with the next entry in byte order, or 0 at the end. Leaves out "." and "..". */
int ldfs_readdir(ldfs_directory* directory, ldfs_directory_entry* entry);
int ldfs_closedir(ldfs_directory* directory);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*,readability-identifier-naming,performance-enum-size) */

#endif
