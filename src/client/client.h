#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "client/client_options.h"
#include "client/data/call_start.h"
#include "client/data/write_at_end.h"
#include "client/file_handle.h"
#include "client/leases/lease_client.h"
#include "client/metadata/namespace_client.h"
#include "common/data_map.h"

namespace ldfs {

class ServerPool;

// One session with a cluster, on one thread. It connects on first use, and runs any number of calls
// at once.
//
// The client, `file` and the buffer must outlive a task. Buffers are not copied, and are not
// accessed once the task has completed or been destroyed. Errors are those of ldfs/ldfs.h.
class Client {
 public:
  Client(Runtime runtime, ClientOptions options);
  ~Client();

  Clock& get_clock();
  CallStart record_call_start();  // For IoOptions::call_start.
  // The same for a call that modifies only `groups`.
  CallStart record_call_start(std::span<const GroupId> groups);
  NamespaceClient& get_namespace();
  LeaseClient& get_leases();

  // The next four are for a process that divides its transfers among several clients.
  RouteTable& get_routes();
  ServerPool& get_server_pool();
  // Waits until the routes have `group_count` groups.
  Task<Status> load_routes(uint32_t group_count, TimePoint deadline);
  // The highest stripe bound of the file that this client has seen.
  uint32_t get_stripe_bound(const FileLayout& layout) const;

  // NamespaceClient::open_file(), finish_open() and O_TRUNC.
  Task<StatusOr<FileHandle>> open_file(CallContext context, Location location,
                                       OpenParameters parameters, bool truncates = false);
  // Truncates a file only while `location` leads to it, and returns it open for writing.
  Task<StatusOr<FileHandle>> truncate_path(CallContext context, Location location, uint64_t size);
  // Completes an open that started at `start_time`: adds the file to the lease, and prepares it.
  // Fails with ENOENT if the file was unlinked and deleted meanwhile. With `truncates`, the caller
  // must truncate the file to 0 bytes before it writes.
  Task<StatusOr<FileHandle>> finish_open(OpenReply opened, TimePoint start_time, Duration timeout,
                                         bool truncates = false);
  // Loads a file's routes, so that its I/O needs no manager. For a writer, it also loads the stripe
  // bound, and the fences for overwriting the file.
  Task<Status> prepare_file(const Capability& capability, bool is_created, TimePoint deadline);

  // If `file` has a lock, the calls below succeed only if the lock was held throughout.
  Task<Status> write(const FileHandle& file, std::string_view data, uint64_t offset,
                     IoOptions options);
  // Up to one stripe of `data` stays contiguous, whatever other clients append. Returns the offset
  // after its last byte, or 0 if it is empty.
  Task<StatusOr<uint64_t>> append(const FileHandle& file, std::string_view data, IoOptions options);
  // A write that is also a valid append: it stops where `offset` plus the bytes written so far is
  // not the end of the file. It replaces no data.
  Task<StatusOr<WriteAtEndResult>> write_at_end(const FileHandle& file, std::string_view data,
                                                uint64_t offset, IoOptions options);
  // Returns the byte count, which is short only at the end of the file.
  Task<StatusOr<size_t>> read(const FileHandle& file, std::span<char> destination, uint64_t offset,
                              IoOptions options);
  // Sends the ranges of each group together. They may be in any order; those that overlap apply in
  // list order.
  Task<Status> write_list(const FileHandle& file, std::span<const IoRange> ranges,
                          IoOptions options);
  // Returns an offset: the bytes below it have been read, and the others are past the end of the
  // file.
  Task<StatusOr<uint64_t>> read_list(const FileHandle& file, std::span<const IoRange> ranges,
                                     IoOptions options);
  // Takes effect in all stripes at one instant, or not at all.
  Task<Status> truncate(const FileHandle& file, uint64_t size, IoOptions options);
  // Makes the size at least `size`, and never cuts or replaces the bytes of a concurrent write.
  Task<Status> extend(const FileHandle& file, uint64_t size, IoOptions options);
  Task<StatusOr<uint64_t>> get_size(const FileHandle& file, IoOptions options);
  // As lseek(2) with SEEK_DATA or SEEK_HOLE in `whence`. Data that was acknowledged before the call
  // is never in a hole.
  Task<StatusOr<uint64_t>> seek(const FileHandle& file, uint64_t offset, int whence,
                                IoOptions options);
  // Returns the map of a first part of `range`, which is not empty. It ignores locks.
  Task<StatusOr<DataMap>> map_data(const FileHandle& file, ByteRange range, Duration timeout);
  // The size according to the groups that have not lost the file's data. It ignores locks.
  Task<StatusOr<uint64_t>> get_min_size(const FileHandle& file, Duration timeout);

 private:
  struct Components;

  Task<> prepare_writes(const Capability& capability, bool needs_fences, TimePoint start_time,
                        TimePoint deadline);
  // As read_list(), for ascending ranges that do not overlap.
  Task<StatusOr<uint64_t>> read_run(const Capability& capability, std::span<const IoRange> run,
                                    const IoOptions& options);
  Task<StatusOr<uint64_t>> read_from_groups(const Capability& capability,
                                            std::span<const IoRange> run, const IoOptions& options,
                                            Duration timeout);

  // Truncates an existing file to `size`, if that is set. Errors start with `call_name`.
  Task<StatusOr<FileHandle>> open_and_truncate(CallContext context, Location location,
                                               OpenParameters parameters,
                                               std::optional<uint64_t> size, const char* call_name);
  template <typename Result, typename... Parameters, typename... Arguments>
  Task<Result> run_under_locks(Task<Result> (Client::*call)(Parameters...), const FileHandle& file,
                               IoOptions options, Arguments... arguments);

  std::unique_ptr<Components> components_;
};

}  // namespace ldfs
