#include "client/client.h"

#include <unistd.h>

#include "client/data/appender.h"
#include "client/data/clean_file_reader.h"
#include "client/data/data_mapper.h"
#include "client/data/overlapping_list.h"
#include "client/data/range_reader.h"
#include "client/data/range_runs.h"
#include "client/data/writer.h"
#include "client/metadata/name_check.h"
#include "ldfs/ldfs.h"

namespace ldfs {
namespace {

std::string describe_file(const FileHandle& file) {
  return file.path.empty() ? fmt::format("inode {}", file.capability.layout.inode)
                           : fmt::format("{:?}", file.path);
}

Status describe_io_error(const Status& error, std::string_view verb, const FileHandle& file,
                         size_t length, uint64_t offset) {
  return add_context(error, fmt::format("cannot {} {} bytes at offset {} of {}", verb, length,
                                        offset, describe_file(file)));
}

Status describe_list_error(const Status& error, std::string_view verb, const FileHandle& file,
                           std::span<const IoRange> run) {
  return add_context(
      error, fmt::format("cannot {} {} ranges in [{}, {}) of {}", verb, run.size(),
                         run.front().offset, run.back().get_range().end, describe_file(file)));
}

Status describe_resize_error(const Status& error, const FileHandle& file, uint64_t size) {
  return add_context(error, fmt::format("cannot resize {} to {} bytes", describe_file(file), size));
}

Status check_length(size_t length) {
  if (length <= LDFS_MAX_IO_SIZE) return OkStatus();
  return make_error(EINVAL, "the length exceeds the limit of {} bytes", LDFS_MAX_IO_SIZE);
}

// A size of kMaxFileSize is excluded, because its tombstone would be empty.
Status check_modification(const FileHandle& file, uint64_t offset, size_t length) {
  if (!file.capability.can_write) return make_error(EBADF, "the file is not open for writing");
  LDFS_RETURN_IF_ERROR(check_length(length));
  if (offset < kMaxFileSize - length) return OkStatus();
  return make_error(EFBIG, "a file must be smaller than {} bytes", kMaxFileSize);
}

Status check_read(const FileHandle& file, uint64_t offset, size_t length) {
  if (!file.capability.can_read) return make_error(EBADF, "the file is not open for reading");
  if (offset > kMaxFileSize) return make_error(EINVAL, "the offset exceeds {}", kMaxFileSize);
  return check_length(length);
}

Status check_list(Status (*check_range)(const FileHandle&, uint64_t, size_t), std::string_view verb,
                  const FileHandle& file, std::span<const IoRange> ranges) {
  for (const auto& [offset, bytes, checksum] : ranges) {
    const Status status = check_range(file, offset, bytes.size());
    if (!status.ok()) return describe_io_error(status, verb, file, bytes.size(), offset);
  }
  return OkStatus();
}

Status get_status(const Status& status) { return status; }

template <typename T>
Status get_status(const StatusOr<T>& result) {
  return result.status();
}

bool needs_lock_check(const FileHandle& file, const IoOptions& options) {
  return file.description && !file.description->lock_keys.empty() && !options.are_locks_checked;
}

// For a call that has started, since EACCES would promise that nothing was written.
Task<Status> reconfirm_locks(LockClient& locks, const LockKeySet& keys, TimePoint deadline) {
  co_return convert_error_after_change(co_await locks.confirm_locks(keys, deadline));
}

template <typename T>
Task<StatusOr<T>> make_ready_task(T value) {
  co_return value;
}

Task<StatusOr<uint64_t>> query_file_size(SizeQuerier& sizes, const Capability& capability,
                                         TimePoint deadline, uint64_t* allocated_bytes) {
  const auto snapshot = co_await sizes.query_size(capability, deadline, allocated_bytes != nullptr);
  LDFS_CO_RETURN_IF_ERROR(snapshot.status());
  if (allocated_bytes != nullptr) *allocated_bytes = (*snapshot)->count_allocated_bytes();
  co_return (*snapshot)->size;
}

}  // namespace

struct Client::Components {
  Components(Runtime runtime, ClientOptions client_options)
      : clock(runtime.clock),
        options(std::move(client_options)),
        names(runtime, {options.config.manager_addresses, options.config.credential}),
        router(runtime, options, names.get_channel(), names.get_update_times()) {}

  Clock& clock;
  ClientOptions options;
  NamespaceClient names;
  Router router;
  StripeBounds bounds{router};
  SizeQuerier sizes{router, bounds};
  LeaseClient leases{clock, names.get_channel(), sizes};
  SharedReads shared_reads{clock};
  CleanFileReader clean_files{router, sizes, names.get_channel()};
  RequestNumbers numbers;
  Writer writer{router, bounds, numbers};
  Resizer resizer{router, bounds};
  Appender appender{router, sizes, bounds, resizer, numbers};
};

Client::Client(Runtime runtime, ClientOptions options)
    : components_(std::make_unique<Components>(runtime, std::move(options))) {}

Client::~Client() = default;

NamespaceClient& Client::get_namespace() { return components_->names; }

Clock& Client::get_clock() { return components_->clock; }

LeaseClient& Client::get_leases() { return components_->leases; }

CallStart Client::record_call_start() { return components_->writer.record_call_start(); }

CallStart Client::record_call_start(std::span<const GroupId> groups) {
  return {get_routes(), groups, components_->clock.now(), components_->numbers.get_next_number()};
}

RouteTable& Client::get_routes() { return components_->router.get_routes(); }

ServerPool& Client::get_server_pool() { return components_->router.get_pool(); }

Task<Status> Client::load_routes(uint32_t group_count, TimePoint deadline) {
  return components_->router.load_routes(group_count, deadline);
}

uint32_t Client::get_stripe_bound(const FileLayout& layout) const {
  return components_->bounds.get_bound(layout);
}

// A caller without a valid lock counts as dead, so P5 keeps its writes from replacing those of the
// next holder.
template <typename Result, typename... Parameters, typename... Arguments>
Task<Result> Client::run_under_locks(Task<Result> (Client::*call)(Parameters...),
                                     const FileHandle& file, IoOptions options,
                                     Arguments... arguments) {
  LockClient& locks = get_leases().get_locks();
  const LockKeySet& keys = file.description->lock_keys;
  CallStart start = record_call_start();
  if (options.call_start == nullptr) options.call_start = &start;
  const TimePoint deadline = components_->clock.now() + options.timeout;
  LDFS_CO_RETURN_IF_ERROR(
      add_context(co_await locks.confirm_locks(keys, deadline), describe_file(file)));
  const auto is_caller_alive = [&] {
    return !options.is_caller_alive || options.is_caller_alive();
  };
  IoOptions locked_options = options;
  locked_options.timeout = deadline - components_->clock.now();
  locked_options.is_caller_alive = [&] { return locks.are_locks_valid(keys) && is_caller_alive(); };
  locked_options.confirm_locks = [&](TimePoint piece_deadline) {
    return reconfirm_locks(locks, keys, piece_deadline);
  };
  locked_options.are_locks_checked = true;
  Result result = co_await (this->*call)(file, arguments..., std::move(locked_options));
  LDFS_CO_RETURN_IF_ERROR(
      add_context(co_await reconfirm_locks(locks, keys, deadline), describe_file(file)));
  if (get_errno(get_status(result)) == ECANCELED && is_caller_alive()) {
    co_return make_error(ETIMEDOUT, "{}: no manager confirmed the lock in time",
                         describe_file(file));
  }
  co_return result;
}

Task<StatusOr<FileHandle>> Client::open_file(CallContext context, Location location,
                                             OpenParameters parameters, bool truncates) {
  return open_and_truncate(std::move(context), std::move(location), std::move(parameters),
                           truncates ? std::optional<uint64_t>(0) : std::nullopt, "open");
}

Task<StatusOr<FileHandle>> Client::truncate_path(CallContext context, Location location,
                                                 uint64_t size) {
  return open_and_truncate(std::move(context), std::move(location), {.can_write = true}, size,
                           "truncate");
}

Task<StatusOr<FileHandle>> Client::open_and_truncate(CallContext context, Location location,
                                                     OpenParameters parameters,
                                                     std::optional<uint64_t> size,
                                                     const char* call_name) {
  const TimePoint deadline = components_->clock.now() + context.timeout;
  const std::string error_context = fmt::format("cannot {} {:?}", call_name, location.path);
  if (size && !parameters.can_write) {
    co_return make_error(EINVAL, "{}: O_TRUNC needs O_WRONLY or O_RDWR", error_context);
  }
  if (parameters.creates) {
    LDFS_CO_RETURN_IF_ERROR(
        add_context(co_await get_leases().check_open_limits(deadline), error_context));
  }
  const auto truncate_file = [&](const FileHandle& file) {
    IoOptions options{deadline - components_->clock.now()};
    options.verify_name = [&](TimePoint verification_deadline) {
      context.timeout = verification_deadline - components_->clock.now();
      return verify_name(get_namespace(), context, location, file.capability.layout.inode);
    };
    return truncate(file, size.value(), std::move(options));
  };
  // ENOENT means that the file has lost its name since the reply.
  while (true) {
    const TimePoint start_time = components_->clock.now();
    context.timeout = deadline - start_time;
    const auto reply = co_await get_namespace().open_file(context, location, parameters);
    LDFS_CO_RETURN_IF_ERROR(add_context(reply.status(), error_context));
    StatusOr<FileHandle> file =
        co_await finish_open(*reply, start_time, context.timeout, /*truncates=*/size == 0);
    Status status = file.status();
    if (status.ok()) {
      file->path = location.path;
      file->capability.job_name = components_->options.config.job_name;
      if (size && !reply->is_created) status = co_await truncate_file(*file);
    }
    if (status.ok()) co_return file;
    if (get_errno(status) != ENOENT) co_return add_context(status, error_context);
  }
}

Task<StatusOr<FileHandle>> Client::finish_open(OpenReply opened, TimePoint start_time,
                                               Duration timeout, bool truncates) {
  const TimePoint deadline = start_time + timeout;
  const auto convert_error = [&](const Status& status) {
    return opened.is_created ? convert_error_after_change(status) : status;
  };
  const auto description = get_leases().add_description(opened.capability, opened.is_created);
  LDFS_CO_RETURN_IF_ERROR(convert_error(description.status()));
  LDFS_CO_RETURN_IF_ERROR(convert_error(
      co_await components_->router.load_routes(opened.capability.layout.group_count, deadline)));
  if (opened.capability.can_write && !opened.is_created)
    co_await prepare_writes(opened.capability, /*needs_fences=*/!truncates, start_time, deadline);
  get_namespace().add_token(opened.attributes);
  LDFS_CO_RETURN_IF_ERROR(convert_error(
      co_await get_leases().wait_until_registered(*(*description)->file, start_time, deadline)));
  co_return FileHandle{.capability = opened.capability,
                       .description = *description,
                       .attributes = std::move(opened.attributes)};
}

Task<Status> Client::prepare_file(const Capability& capability, bool is_created,
                                  TimePoint deadline) {
  const TimePoint start_time = components_->clock.now();
  LDFS_CO_RETURN_IF_ERROR(
      co_await components_->router.load_routes(capability.layout.group_count, deadline));
  if (capability.can_write && !is_created)
    co_await prepare_writes(capability, /*needs_fences=*/true, start_time, deadline);
  co_return OkStatus();
}

// Only the groups below the stripe bound have data that a write could replace.
Task<> Client::prepare_writes(const Capability& capability, bool needs_fences, TimePoint start_time,
                              TimePoint deadline) {
  Router& router = components_->router;
  const FileLayout& layout = capability.layout;
  const TimePoint now = components_->clock.now();
  deadline = now + (deadline - now) / 2;
  const Future<StatusOr<uint32_t>> reply(components_->clock);
  TaskGroup query;
  // Without fences to select, the bound only saves a raise, so an earlier one suffices.
  query.spawn(
      forward_result(components_->bounds.query_bound(
                         capability, needs_fences ? start_time : TimePoint::min(),
                         std::min(deadline, now + components_->options.fence_refresh_timeout)),
                     reply));
  const uint32_t first_bound =
      router.is_small_cluster() ? layout.group_count : components_->bounds.get_bound(layout);
  if (needs_fences) co_await router.refresh_file_fences(layout, first_bound, start_time, deadline);
  const uint32_t bound = (co_await reply).value_or(layout.group_count);
  if (needs_fences && bound > first_bound)
    co_await router.refresh_file_fences(layout, bound, start_time, deadline);
}

Task<Status> Client::write(const FileHandle& file, std::string_view data, uint64_t offset,
                           IoOptions options) {
  if (file.appends) co_return (co_await append(file, data, std::move(options))).status();
  if (needs_lock_check(file, options)) {
    co_return co_await run_under_locks(&Client::write, file, std::move(options), data, offset);
  }
  Status status = check_modification(file, offset, data.size());
  if (status.ok() && !data.empty()) {
    IoRange range = make_write_range(data, offset);
    range.checksum = options.checksum;
    // If the second piece of a log record arrived first, a reader would find zeros before it.
    const bool is_ordered = data.size() <= file.capability.layout.stripe_size;
    status = co_await components_->writer.write(file.capability, {&range, 1}, std::move(options),
                                                is_ordered);
  }
  co_return status.ok() ? status : describe_io_error(status, "write", file, data.size(), offset);
}

Task<StatusOr<uint64_t>> Client::append(const FileHandle& file, std::string_view data,
                                        IoOptions options) {
  if (needs_lock_check(file, options)) {
    co_return co_await run_under_locks(&Client::append, file, std::move(options), data);
  }
  Status status = check_modification(file, 0, data.size());
  if (status.ok()) {
    const StatusOr<uint64_t> end_offset =
        co_await components_->appender.append(file.capability, data, std::move(options));
    if (end_offset.ok()) co_return end_offset;
    status = end_offset.status();
  }
  co_return add_context(
      status, fmt::format("cannot append {} bytes to {}", data.size(), describe_file(file)));
}

Task<StatusOr<WriteAtEndResult>> Client::write_at_end(const FileHandle& file, std::string_view data,
                                                      uint64_t offset, IoOptions options) {
  if (needs_lock_check(file, options)) {
    co_return co_await run_under_locks(&Client::write_at_end, file, std::move(options), data,
                                       offset);
  }
  Status status = check_modification(file, offset, data.size());
  if (status.ok()) {
    const StatusOr<WriteAtEndResult> result = co_await components_->appender.write_at_end(
        file.capability, data, offset, std::move(options));
    if (result.ok()) co_return result;
    status = result.status();
  }
  co_return describe_io_error(status, "write", file, data.size(), offset);
}

Task<StatusOr<size_t>> Client::read(const FileHandle& file, std::span<char> destination,
                                    uint64_t offset, IoOptions options) {
  if (needs_lock_check(file, options)) {
    co_return co_await run_under_locks(&Client::read, file, std::move(options), destination,
                                       offset);
  }
  Status status = check_read(file, offset, destination.size());
  if (status.ok()) {
    if (destination.empty()) co_return 0;
    const IoRange range{offset, destination};
    const StatusOr<uint64_t> end_offset = co_await read_run(file.capability, {&range, 1}, options);
    if (end_offset.ok()) co_return range.count_bytes_below(*end_offset);
    status = end_offset.status();
  }
  co_return describe_io_error(status, "read", file, destination.size(), offset);
}

Task<StatusOr<uint64_t>> Client::read_run(const Capability& capability,
                                          std::span<const IoRange> run, const IoOptions& options) {
  const CleanFileReader::Call call{capability,           run,
                                   get_clock().now(),    options.timeout,
                                   options.range_errors, options.merged_call_count};
  return components_->clean_files.run_call(
      call,
      [this, call, &options](Duration timeout) {
        return read_from_groups(call.capability, call.ranges, options, timeout);
      },
      std::bind_front(&CleanFileReader::read_ranges, &components_->clean_files, call));
}

Task<StatusOr<uint64_t>> Client::read_from_groups(const Capability& capability,
                                                  std::span<const IoRange> run,
                                                  const IoOptions& options, Duration timeout) {
  RangeReader reader(components_->router, components_->shared_reads, components_->sizes, capability,
                     run, options, timeout);
  co_return co_await reader.read_ranges();
}

Task<Status> Client::write_list(const FileHandle& file, std::span<const IoRange> ranges,
                                IoOptions options) {
  if (needs_lock_check(file, options)) {
    co_return co_await run_under_locks(&Client::write_list, file, std::move(options), ranges);
  }
  LDFS_CO_RETURN_IF_ERROR(check_list(check_modification, "write", file, ranges));
  RangeRuns runs(ranges);
  if (runs.empty()) co_return OkStatus();
  const std::span<const IoRange> run = runs.take_run();
  const Status status =
      co_await (runs.empty() ? components_->writer.write(file.capability, run, options)
                             : write_overlapping_list(components_->router, components_->writer,
                                                      file.capability, ranges, options));
  co_return status.ok() ? status : describe_list_error(status, "write", file, run);
}

Task<StatusOr<uint64_t>> Client::read_list(const FileHandle& file, std::span<const IoRange> ranges,
                                           IoOptions options) {
  if (needs_lock_check(file, options)) {
    co_return co_await run_under_locks(&Client::read_list, file, std::move(options), ranges);
  }
  LDFS_CO_RETURN_IF_ERROR(check_list(check_read, "read", file, ranges));
  uint64_t min_end_offset = kMaxFileSize;
  RunDeadline deadline(components_->clock, options.timeout, components_->options.call_window_bytes);
  for (RangeRuns runs(ranges); !runs.empty();) {
    const std::span<const IoRange> run = runs.take_run();
    options.timeout = deadline.start_run(run);
    const StatusOr<uint64_t> end_offset = co_await read_run(file.capability, run, options);
    if (!end_offset.ok()) co_return describe_list_error(end_offset.status(), "read", file, run);
    min_end_offset = std::min(min_end_offset, *end_offset);
  }
  co_return min_end_offset;
}

Task<Status> Client::truncate(const FileHandle& file, uint64_t size, IoOptions options) {
  if (needs_lock_check(file, options)) {
    co_return co_await run_under_locks(&Client::truncate, file, std::move(options), size);
  }
  Status status = check_modification(file, size, 0);
  if (status.ok()) {
    const TimePoint deadline = components_->clock.now() + options.timeout;
    status = (co_await components_->resizer.resize_file(
                  {file.capability, ResizeKind::kTruncate, size}, options, deadline))
                 .status();
  }
  co_return describe_resize_error(status, file, size);
}

Task<Status> Client::extend(const FileHandle& file, uint64_t size, IoOptions options) {
  if (needs_lock_check(file, options)) {
    co_return co_await run_under_locks(&Client::extend, file, std::move(options), size);
  }
  Status status = check_modification(file, size, 0);
  if (status.ok()) {
    // All ranks of a job may ask for the same size, and a transaction would hold their writes.
    const TimePoint deadline = components_->clock.now() + options.timeout;
    const auto snapshot = co_await components_->sizes.query_size(file.capability, deadline);
    status = snapshot.status();
    if (snapshot.ok() && (*snapshot)->size < size) {
      status = (co_await components_->resizer.resize_file(
                    {file.capability, ResizeKind::kExtend, size}, options, deadline))
                   .status();
    }
  }
  co_return describe_resize_error(status, file, size);
}

Task<StatusOr<uint64_t>> Client::get_size(const FileHandle& file, IoOptions options) {
  if (needs_lock_check(file, options)) {
    co_return co_await run_under_locks(&Client::get_size, file, std::move(options));
  }
  const auto ask_groups = [&](Duration timeout) {
    return query_file_size(components_->sizes, file.capability, get_clock().now() + timeout,
                           options.allocated_bytes);
  };
  const auto use_shadow = [&](const GetEncodingReply& encoding) {
    if (options.allocated_bytes) *options.allocated_bytes = encoding.data_bytes;
    return make_ready_task(encoding.size);
  };
  const StatusOr<uint64_t> size = co_await components_->clean_files.run_call(
      {file.capability, {}, get_clock().now(), options.timeout}, ask_groups, use_shadow);
  if (size.ok()) co_return size;
  co_return add_context(size.status(), "cannot get the size of " + describe_file(file));
}

Task<StatusOr<uint64_t>> Client::seek(const FileHandle& file, uint64_t offset, int whence,
                                      IoOptions options) {
  if (needs_lock_check(file, options)) {
    co_return co_await run_under_locks(&Client::seek, file, std::move(options), offset, whence);
  }
  const StatusOr<uint64_t> size = co_await get_size(file, options);
  LDFS_CO_RETURN_IF_ERROR(size.status());
  const StatusOr<uint64_t> boundary = co_await components_->clean_files.run_call(
      {file.capability, {}, get_clock().now(), options.timeout},
      [&](Duration timeout) {
        return find_boundary(components_->router, file.capability, {offset, *size},
                             whence == SEEK_HOLE, timeout);
      },
      [&](const GetEncodingReply& /*encoding*/) {
        return make_ready_task(whence == SEEK_HOLE ? *size : offset);
      });
  if (!boundary.ok())
    co_return add_context(boundary.status(), "cannot seek in " + describe_file(file));
  if ((whence == SEEK_HOLE ? offset : *boundary) < *size) co_return boundary;
  co_return make_error(ENXIO, "{} has no data from offset {} on", describe_file(file), offset);
}

Task<StatusOr<DataMap>> Client::map_data(const FileHandle& file, ByteRange range,
                                         Duration timeout) {
  co_return co_await components_->clean_files.run_call(
      {file.capability, {}, get_clock().now(), timeout},
      [&](Duration remaining_time) {
        return query_data_map(components_->router, file.capability, range,
                              components_->clock.now() + remaining_time);
      },
      [&](const GetEncodingReply& encoding) {
        DataMap map{.end_offset = range.end};
        if (range.begin < encoding.size) map.append_range(range.intersect({0, encoding.size}));
        return make_ready_task(std::move(map));
      });
}

Task<StatusOr<uint64_t>> Client::get_min_size(const FileHandle& file, Duration timeout) {
  const SizeQuerier::Result snapshot = co_await components_->sizes.query_min_size(
      file.capability, components_->clock.now() + timeout);
  LDFS_CO_RETURN_IF_ERROR(snapshot.status());
  co_return (*snapshot)->size;
}

}  // namespace ldfs
