#include "client/client.h"

#include "client/range_reader.h"
#include "client/writer.h"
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

}  // namespace

struct Client::Components {
  Components(Runtime runtime, ClientOptions client_options)
      : clock(runtime.clock),
        options(std::move(client_options)),
        names(runtime, {options.config.manager_addresses, options.config.credential}),
        router(runtime, options, names.get_channel()) {}

  Clock& clock;
  ClientOptions options;
  NamespaceClient names;
  Router router;
  SizeQuerier sizes{router};
  Writer writer{router, sizes};
};

Client::Client(Runtime runtime, ClientOptions options)
    : components_(std::make_unique<Components>(runtime, std::move(options))) {}

Client::~Client() = default;

NamespaceClient& Client::get_namespace() { return components_->names; }

Task<StatusOr<FileHandle>> Client::open_file(CallContext context, Location location,
                                             OpenParameters parameters, bool truncates) {
  const TimePoint deadline = components_->clock.now() + context.timeout;
  const std::string error_context = fmt::format("cannot open {:?}", location.path);
  if (truncates && !parameters.can_write) {
    co_return make_error(EINVAL, "{}: O_TRUNC needs O_WRONLY or O_RDWR", error_context);
  }
  const auto reply = co_await get_namespace().open_file(std::move(context), location, parameters);
  LDFS_CO_RETURN_IF_ERROR(add_context(reply.status(), error_context));
  FileHandle file{reply->capability, std::move(location.path)};
  const Status status =
      co_await (reply->is_created
                    ? components_->router.load_routes(file.capability.layout.group_count, deadline)
                    : prepare_file(file, truncates, {deadline - components_->clock.now()}));
  LDFS_CO_RETURN_IF_ERROR(add_context(status, error_context));
  co_return file;
}

Task<Status> Client::prepare_file(const FileHandle& file, bool truncates, IoOptions options) {
  const TimePoint start_time = components_->clock.now();
  const TimePoint deadline = start_time + options.timeout;
  const uint32_t group_count = file.capability.layout.group_count;
  LDFS_CO_RETURN_IF_ERROR(co_await components_->router.load_routes(group_count, deadline));
  if (file.capability.can_write) {
    co_await components_->router.refresh_fences(group_count, start_time + options.timeout / 2);
  }
  if (!truncates) co_return OkStatus();
  options.timeout = deadline - components_->clock.now();
  co_return co_await truncate(file, 0, std::move(options));
}

Task<Status> Client::write(const FileHandle& file, std::string_view data, uint64_t offset,
                           IoOptions options) {
  Status status = check_modification(file, offset, data.size());
  if (status.ok() && !data.empty()) {
    status = co_await components_->writer.write(file.capability, data, offset, std::move(options));
  }
  co_return status.ok() ? status : describe_io_error(status, "write", file, data.size(), offset);
}

Task<StatusOr<size_t>> Client::read(const FileHandle& file, std::span<char> destination,
                                    uint64_t offset, IoOptions options) {
  Status status = check_length(destination.size());
  if (offset > kMaxFileSize) status = make_error(EINVAL, "the offset exceeds {}", kMaxFileSize);
  if (!file.capability.can_read) status = make_error(EBADF, "the file is not open for reading");
  if (status.ok()) {
    const size_t length = std::min(destination.size(), kMaxFileSize - offset);
    if (length == 0) co_return 0;
    RangeReader reader(components_->router, components_->sizes, file.capability,
                       destination.first(length), offset,
                       components_->clock.now() + options.timeout);
    const StatusOr<size_t> byte_count = co_await reader.read_range();
    if (byte_count.ok()) co_return byte_count;
    status = byte_count.status();
  }
  co_return describe_io_error(status, "read", file, destination.size(), offset);
}

Task<Status> Client::write_list(const FileHandle& file, std::span<const IoRange> ranges,
                                IoOptions options) {
  const auto is_descending = [](const IoRange& left, const IoRange& right) {
    return right.offset < left.get_range().end;
  };
  const bool is_sorted = std::ranges::adjacent_find(ranges, is_descending) == ranges.end();
  co_return co_await run_in_window(
      components_->clock, ranges.size(), is_sorted ? kMaxWindowSize : 1, [&](size_t index) {
        const auto& [offset, bytes] = ranges[index];
        return write(file, {bytes.data(), bytes.size()}, offset, options);
      });
}

Task<StatusOr<uint64_t>> Client::read_list(const FileHandle& file, std::span<const IoRange> ranges,
                                           IoOptions options) {
  uint64_t end_offset = kMaxFileSize;
  const auto read_range = [&](size_t index) -> Task<Status> {
    const auto& [offset, bytes] = ranges[index];
    const StatusOr<size_t> count = co_await read(file, bytes, offset, options);
    if (count.ok() && *count < bytes.size()) end_offset = std::min(end_offset, offset + *count);
    co_return count.status();
  };
  LDFS_CO_RETURN_IF_ERROR(
      co_await run_in_window(components_->clock, ranges.size(), kMaxWindowSize, read_range));
  co_return end_offset;
}

Task<Status> Client::truncate(const FileHandle& file, uint64_t size, IoOptions options) {
  Status status = check_modification(file, size, 0);
  if (status.ok()) {
    status = co_await components_->writer.truncate(file.capability, size, std::move(options));
  }
  co_return describe_resize_error(status, file, size);
}

Task<Status> Client::extend(const FileHandle& file, uint64_t size, IoOptions options) {
  Status status = check_modification(file, size, 0);
  if (status.ok()) {
    status = co_await components_->writer.extend(file.capability, size, std::move(options));
  }
  co_return describe_resize_error(status, file, size);
}

Task<StatusOr<uint64_t>> Client::get_size(const FileHandle& file, IoOptions options) {
  const auto snapshot = co_await components_->sizes.query_size(
      file.capability, components_->clock.now() + options.timeout);
  if (snapshot.ok()) co_return (*snapshot)->size;
  co_return add_context(snapshot.status(), "cannot get the size of " + describe_file(file));
}

}  // namespace ldfs
