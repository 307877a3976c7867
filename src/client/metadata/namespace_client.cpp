#include "client/metadata/namespace_client.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

namespace ldfs {

StatusOr<OpenParameters> make_open_parameters(int flags, uint32_t mode) {
  const int access_mode = flags & O_ACCMODE;
  if (access_mode == O_ACCMODE) {
    return make_error(EINVAL, "open flags {:#o} combine O_WRONLY and O_RDWR", flags);
  }
  return OpenParameters{.can_read = access_mode != O_WRONLY,
                        .can_write = access_mode != O_RDONLY,
                        .creates = (flags & O_CREAT) != 0,
                        .is_exclusive = (flags & O_EXCL) != 0,
                        .follows_last_link = (flags & O_NOFOLLOW) == 0,
                        .mode = mode};
}

NamespaceClient::NamespaceClient(Runtime runtime, ManagerChannelOptions options)
    : clock_(runtime.clock), channel_(runtime, std::move(options)), window_advanced_(clock_) {}

template <typename Request>
Task<StatusOr<typename Request::Reply>> NamespaceClient::send_request(Request request,
                                                                      Duration timeout) {
  if constexpr (requires { request.location; }) tokens_.attach_token(request.location);
  if constexpr (requires { request.source; }) {
    tokens_.attach_token(request.source);
    tokens_.attach_token(request.target);
  }
  StatusOr<typename Request::Reply> reply = co_await channel_.call(std::move(request), timeout);
  if (!reply.ok()) co_return reply;
  if constexpr (requires { reply->token; }) tokens_.add_token(*reply);
  if constexpr (requires { reply->attributes; }) tokens_.add_token(reply->attributes);
  if constexpr (requires { reply->entries; }) {
    for (const DirectoryEntry& entry : reply->entries) tokens_.add_token(entry.attributes);
  }
  co_return reply;
}

template <typename Request>
Task<StatusOr<typename Request::Reply>> NamespaceClient::send_mutation(Request request,
                                                                       Duration timeout) {
  const TimePoint deadline = clock_.now() + timeout;
  const uint64_t request_number = next_request_number_++;
  pending_request_numbers_.insert(request_number);
  const absl::Cleanup release_number = [this, request_number] {
    if (request_number == *pending_request_numbers_.begin()) window_advanced_.notify_all();
    pending_request_numbers_.erase(request_number);
  };
  while (request_number - *pending_request_numbers_.begin() >= kMaxPendingMutations &&
         clock_.now() < deadline) {
    co_await window_advanced_.wait_for(deadline - clock_.now());
  }
  request.id = {request_number, *pending_request_numbers_.begin()};
  co_return co_await send_request(std::move(request), deadline - clock_.now());
}

template <typename Request>
Task<StatusOr<typename Request::Reply>> NamespaceClient::send_shared(
    Coalescer<typename Request::Reply>& coalescer, Request request, Duration timeout) {
  co_return co_await coalescer.run_call(encode(request), clock_.now() + timeout,
                                        [this, request](TimePoint deadline) {
                                          if constexpr (requires { request.id; }) {
                                            return send_mutation(request, deadline - clock_.now());
                                          } else {
                                            return send_request(request, deadline - clock_.now());
                                          }
                                        });
}

Task<StatusOr<LookupReply>> NamespaceClient::look_up(CallContext context, Location location,
                                                     bool follows_last_link) {
  return send_shared(lookups_,
                     LookupRequest{std::move(context.user), std::move(location), follows_last_link},
                     context.timeout);
}

Task<Status> NamespaceClient::check_access(CallContext context, Location location,
                                           uint32_t access_mask) {
  const LookupRequest request{
      .user = context.user, .location = location, .access_mask = access_mask};
  co_return (co_await send_request(request, context.timeout)).status();
}

Task<StatusOr<ReadDirectoryReply>> NamespaceClient::read_directory(CallContext context,
                                                                   Location location,
                                                                   std::string start_after) {
  return send_request(
      ReadDirectoryRequest{std::move(context.user), std::move(location), std::move(start_after)},
      context.timeout);
}

Task<StatusOr<OpenReply>> NamespaceClient::open_file(CallContext context, Location location,
                                                     OpenParameters parameters) {
  OpenRequest request{{}, std::move(context.user), std::move(location), parameters, context.umask};
  if (parameters.creates) return send_mutation(std::move(request), context.timeout);
  return send_shared(opens_, std::move(request), context.timeout);
}

Task<StatusOr<Attributes>> NamespaceClient::mark_modified(Capability capability, Duration timeout,
                                                          bool clears_set_id,
                                                          TimePoint write_time) {
  const MarkModifiedRequest request{capability.get_signed_part(), clears_set_id};
  const std::string key = encode(request);
  TimePoint& last_time = write_times_.try_emplace(key, write_time).first->second;
  last_time = std::max(last_time, write_time);
  co_return co_await record_update_time(modifications_.run_call(
      key, clock_.now() + timeout, [this, request, key](TimePoint deadline) {
        const TimePoint now = clock_.now();
        const TimePoint last_write_time = write_times_.extract(key).mapped();
        MarkModifiedRequest timed_request = request;
        timed_request.write_age = now - std::min(now, last_write_time);
        timed_request.known_update_time =
            update_times_.find_update_time(request.capability.layout.inode, last_write_time);
        return channel_.call_since(now, timed_request, deadline - now);
      }));
}

Task<StatusOr<Attributes>> NamespaceClient::record_update_time(Task<StatusOr<Attributes>> call) {
  StatusOr<Attributes> attributes = co_await std::move(call);
  if (attributes.ok() && attributes->is_regular_file()) {
    update_times_.add_update(attributes->layout.inode, attributes->modification_update_time,
                             clock_.now());
  }
  co_return attributes;
}

Task<StatusOr<Attributes>> NamespaceClient::make_directory(CallContext context, Location location,
                                                           uint32_t mode) {
  return send_mutation(CreateEntryRequest{.user = std::move(context.user),
                                          .location = std::move(location),
                                          .mode = mode,
                                          .umask = context.umask},
                       context.timeout);
}

Task<StatusOr<Attributes>> NamespaceClient::make_symbolic_link(CallContext context,
                                                               Location location,
                                                               std::string link_target) {
  return send_mutation(CreateEntryRequest{.user = std::move(context.user),
                                          .location = std::move(location),
                                          .link_target = std::move(link_target)},
                       context.timeout);
}

Task<StatusOr<Attributes>> NamespaceClient::set_attributes(CallContext context, Location location,
                                                           AttributeChanges changes) {
  return record_update_time(
      send_mutation(SetAttributesRequest{{}, std::move(context.user), std::move(location), changes},
                    context.timeout));
}

Task<StatusOr<LookupReply>> NamespaceClient::link_entry(CallContext context, Location source,
                                                        Location target) {
  return send_mutation(
      LinkEntryRequest{{}, std::move(context.user), std::move(source), std::move(target)},
      context.timeout);
}

Task<StatusOr<std::string>> NamespaceClient::read_extended_attributes(
    CallContext context, Location location, std::optional<std::string> name) {
  auto reply = co_await send_request(
      ReadExtendedAttributesRequest{std::move(context.user), std::move(location), std::move(name)},
      context.timeout);
  LDFS_CO_RETURN_IF_ERROR(reply.status());
  co_return std::move(reply->bytes);
}

Task<Status> NamespaceClient::set_extended_attribute(CallContext context,
                                                     SetExtendedAttributeRequest request) {
  request.user = std::move(context.user);
  co_return (co_await send_mutation(std::move(request), context.timeout)).status();
}

Task<StatusOr<Usage>> NamespaceClient::get_usage(CallContext context, Location location) {
  return send_request(GetUsageRequest{std::move(context.user), std::move(location)},
                      context.timeout);
}

Task<Status> NamespaceClient::set_quota(CallContext context, SetQuotaRequest request) {
  co_return (co_await send_mutation(std::move(request), context.timeout)).status();
}

Task<Status> NamespaceClient::unlink_file(CallContext context, Location location,
                                          EntryVersion known_version, InodeId expected_inode) {
  // An outdated version must not decide that the entry is another inode.
  if (expected_inode != 0 && known_version.inode != expected_inode) known_version = {};
  return remove_entry(std::move(context), std::move(location), /*is_directory=*/false,
                      known_version, expected_inode);
}

Task<Status> NamespaceClient::remove_directory(CallContext context, Location location,
                                               InodeId expected_inode) {
  return remove_entry(std::move(context), std::move(location), /*is_directory=*/true, {},
                      expected_inode);
}

Task<StatusOr<RenameVersions>> NamespaceClient::read_rename_versions(std::optional<User> user,
                                                                     Location source,
                                                                     Location target,
                                                                     TimePoint deadline) {
  std::vector<Task<StatusOr<EntryVersion>>> reads;
  reads.push_back(read_version(user, std::move(source), deadline));
  reads.push_back(read_version(user, std::move(target), deadline));
  const auto versions = co_await wait_for_all(clock_, std::move(reads));
  LDFS_CO_RETURN_IF_ERROR(versions[0].status());
  if (get_errno(versions[1].status()) != ENOENT) LDFS_CO_RETURN_IF_ERROR(versions[1].status());
  co_return RenameVersions{*versions[0], versions[1].value_or(EntryVersion{})};
}

Task<Status> NamespaceClient::rename_entry(CallContext context, Location source, Location target,
                                           bool replaces, InodeId expected_inode,
                                           std::optional<RenameVersions> known_versions) {
  const TimePoint deadline = clock_.now() + context.timeout;
  // An outdated version must not decide that the call fails.
  if (expected_inode != 0 || (!replaces && known_versions && known_versions->target.inode != 0)) {
    known_versions.reset();
  }
  for (bool has_priority = false;; has_priority = true, known_versions.reset()) {
    StatusOr<RenameVersions> versions = known_versions.value_or(RenameVersions{});
    if (!known_versions)
      versions = co_await read_rename_versions(context.user, source, target, deadline);
    LDFS_CO_RETURN_IF_ERROR(versions.status());
    if (!replaces && versions->target.inode != 0)
      co_return make_error(EEXIST, "{:?} already exists", target.path);
    LDFS_CO_RETURN_IF_ERROR(
        co_await check_not_moved(context.user, expected_inode, versions->target.inode, deadline));
    const RenameRequest request{
        {}, context.user, source, target, versions->source, versions->target, has_priority};
    const auto reply = co_await send_mutation(request, deadline - clock_.now());
    if (!reply.ok() || reply->is_applied) co_return reply.status();
  }
}

Task<StatusOr<EntryVersion>> NamespaceClient::read_version(std::optional<User> user,
                                                           Location location, TimePoint deadline) {
  const StatusOr<LookupReply> reply = co_await look_up(
      {deadline - clock_.now(), std::move(user)}, std::move(location), /*follows_last_link=*/false);
  LDFS_CO_RETURN_IF_ERROR(reply.status());
  co_return reply->get_version();
}

Task<Status> NamespaceClient::check_not_moved(std::optional<User> user, InodeId expected_inode,
                                              InodeId found_inode, TimePoint deadline) {
  if (expected_inode == 0 || expected_inode == found_inode) co_return OkStatus();
  const auto version = co_await read_version(std::move(user), {.base = expected_inode}, deadline);
  if (get_errno(version.status()) == ENOENT) co_return OkStatus();
  LDFS_CO_RETURN_IF_ERROR(version.status());
  co_return make_error(ESTALE, "inode {} has been renamed", expected_inode);
}

Task<Status> NamespaceClient::remove_entry(CallContext context, Location location,
                                           bool is_directory, EntryVersion known_version,
                                           InodeId expected_inode) {
  const TimePoint deadline = clock_.now() + context.timeout;
  for (bool has_priority = false;; has_priority = true) {
    StatusOr<EntryVersion> version = std::exchange(known_version, {});
    if (version->revision == 0) version = co_await read_version(context.user, location, deadline);
    LDFS_CO_RETURN_IF_ERROR(version.status());
    if (!is_directory && expected_inode != 0 && version->inode != expected_inode)
      co_return make_error(ENOENT, "{:?} is no longer inode {}", location.path, expected_inode);
    LDFS_CO_RETURN_IF_ERROR(
        co_await check_not_moved(context.user, expected_inode, version->inode, deadline));
    const RemoveEntryRequest request{{},       context.user, location,
                                     *version, is_directory, has_priority};
    const auto reply = co_await send_mutation(request, deadline - clock_.now());
    if (!reply.ok() || reply->is_applied) co_return reply.status();
  }
}

}  // namespace ldfs
