#include "namespace/request_executor.h"

#include <unistd.h>

#include "common/checksum.h"
#include "common/pointer_log_name.h"
#include "common/probe.h"
#include "namespace/deletion_record.h"
#include "namespace/directory_heights.h"
#include "namespace/entries.h"
#include "namespace/extended_attributes.h"
#include "namespace/inode_allocator.h"
#include "namespace/links.h"
#include "namespace/permissions.h"
#include "namespace/removed_logs.h"
#include "namespace/unlinked_files.h"
#include "namespace/usage/accounts.h"
#include "namespace/usage/quotas.h"
#include "protocol/acl.h"
#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

Status make_exists_error(const NamespaceEntry& entry) {
  return make_error(EEXIST, "{} already exists", entry.describe());
}

// Returns the revision of an EntryVersion. The links of one inode have different ones, because a
// delayed request's path may lead to another link by then.
Revision compute_link_revision(const NamespaceEntry& entry) {
  if (entry.attributes.extra_link_count == 0) return entry.revision;
  return entry.revision ^ (Revision{compute_crc32c(make_entry_key(entry.name))} << 31U);
}

// A first attempt lets the client read the entries again. A resend may be much older than the
// change, so it fails like a stale write.
StatusOr<ConditionalReply> refuse_changed_entry(const MutationId& id) {
  hit_probe<"namespace.entry_changed">();
  if (!id.is_resend) return ConditionalReply{.is_applied = false};
  return make_error(ESTALE, "the entry was opened for writing or changed during a retry");
}

}  // namespace

RequestExecutor::RequestExecutor(NamespaceView& view, const RequestEnvironment& environment)
    : view_(view),
      environment_(environment),
      resolver_(view, environment.user, environment.cluster_key, environment.identity) {}

StatusOr<LookupReply> RequestExecutor::execute(const LookupRequest& request) {
  const auto entry = resolver_.find_entry(request.location, request.follows_last_link);
  if (get_errno(entry.status()) == ENOENT && request.location.path.starts_with(kPointerLogPrefix)) {
    const auto path = resolver_.resolve_path(request.location, /*follows_last_link=*/false);
    LDFS_RETURN_IF_ERROR(path.status());
    LDFS_RETURN_IF_ERROR(answer_log_query(view_, path->entry.name));
  }
  LDFS_RETURN_IF_ERROR(entry.status());
  LDFS_RETURN_IF_ERROR(resolver_.check_access(*entry, request.access_mask));
  return make_lookup_reply(*entry);
}

StatusOr<LookupReply> RequestExecutor::make_lookup_reply(const NamespaceEntry& entry) {
  const StatusOr<Attributes> attributes = read_attributes(entry);
  LDFS_RETURN_IF_ERROR(attributes.status());
  LookupReply reply{*attributes, compute_link_revision(entry)};
  if (attributes->is_regular_file()) {
    reply.capability =
        sign_capability(environment_.cluster_key, environment_.identity, {attributes->layout});
  }
  return reply;
}

StatusOr<ReadDirectoryReply> RequestExecutor::execute(const ReadDirectoryRequest& request) {
  LDFS_RETURN_IF_ERROR(validate_path(request.start_after));
  const auto directory = resolver_.find_entry(request.location, /*follows_last_link=*/true);
  LDFS_RETURN_IF_ERROR(directory.status());
  LDFS_RETURN_IF_ERROR(check_entry_type(*directory, /*is_directory=*/true));
  LDFS_RETURN_IF_ERROR(resolver_.check_access(*directory, R_OK));

  const InodeId inode = directory->get_inode();
  auto page = view_.read_range(
      make_inode_range(KeyKind::kEntry, inode, kDirectoryPageSize + 1, request.start_after));
  LDFS_RETURN_IF_ERROR(page.status());
  ReadDirectoryReply reply{.parent = std::max(directory->name.parent, kRootInode),
                           .has_more = page->size() > kDirectoryPageSize};
  if (reply.has_more) page->pop_back();
  const bool can_search = has_access(environment_.user, directory->attributes, X_OK);
  for (const KeyValue& stored : *page) {
    const StatusOr<EntryRecord> record = decode_record<EntryRecord>(stored.key, stored.value);
    LDFS_RETURN_IF_ERROR(record.status());
    DirectoryEntry& entry = reply.entries.emplace_back(DirectoryEntry{
        stored.key.substr(kInodeKeySize), {.layout = {record->inode}, .mode = record->file_type}});
    if (can_search) {
      auto child = resolver_.read_linked_inode({inode, entry.name}, record->inode);
      LDFS_RETURN_IF_ERROR(child.status());
      entry.attributes = std::move(child->attributes);
    }
    if (entry.attributes.is_directory()) entry.attributes.token = compute_token(record->inode);
  }
  return reply;
}

StatusOr<OpenReply> RequestExecutor::execute(const OpenRequest& request) {
  const OpenParameters& parameters = request.parameters;
  const bool is_exclusive = parameters.creates && parameters.is_exclusive;
  const auto path =
      resolver_.resolve_path(request.location, parameters.follows_last_link && !is_exclusive);
  LDFS_RETURN_IF_ERROR(path.status());
  if (is_exclusive && path->entry.exists()) return make_exists_error(path->entry);

  // It has no directories left whose permissions could be checked.
  if (path->entry.attributes.is_unlinked && environment_.identity.role == Role::kUser) {
    return make_error(ENOENT, "inode {} is unlinked", path->entry.get_inode());
  }

  const bool is_created = parameters.creates && !path->entry.exists();
  const StatusOr<Attributes> attributes =
      is_created ? create_file(*path, request) : open_existing_file(path->entry, parameters);
  LDFS_RETURN_IF_ERROR(attributes.status());
  Capability capability{attributes->layout,
                        parameters.can_read,
                        parameters.can_write,
                        {attributes->uid, attributes->gid, attributes->change_time},
                        environment_.user.uid,
                        parameters.can_read || has_access(environment_.user, *attributes, R_OK)};
  if (parameters.can_write) {
    const EntryName& link = is_created ? path->entry.name : path->entry.first_link;
    StatusOr<std::vector<InodeId>> directories = list_quota_directories(view_, link.parent);
    LDFS_RETURN_IF_ERROR(directories.status());
    capability.quota_directories = *std::move(directories);
  }
  if (parameters.can_write && !is_created) {
    const StatusOr<uint32_t> generation = record_writer(capability.layout, /*is_refused=*/false);
    LDFS_RETURN_IF_ERROR(generation.status());
    capability.encoding_generation = *generation;
  }
  return OpenReply{*attributes,
                   sign_capability(environment_.cluster_key, environment_.identity, capability),
                   is_created};
}

StatusOr<Attributes> RequestExecutor::execute(const CreateEntryRequest& request) {
  const auto path = resolver_.resolve_path(request.location, /*follows_last_link=*/false);
  LDFS_RETURN_IF_ERROR(path.status());
  if (path->entry.exists()) return make_exists_error(path->entry);
  if (!request.link_target) {
    LDFS_RETURN_IF_ERROR(resolver_.read_ancestors(path->entry).status());  // Checks the depth.
    LDFS_RETURN_IF_ERROR(update_heights(view_, path->entry.name.parent, std::nullopt, 0));
    return create_entry(*path, {.mode = S_IFDIR | (request.mode & (S_ISVTX | ACCESSPERMS))},
                        request.umask);
  }
  const std::string& link_target = *request.link_target;
  LDFS_RETURN_IF_ERROR(validate_path(link_target));
  if (link_target.empty()) return make_error(ENOENT, "the link target is empty");
  return create_entry(*path, {.mode = S_IFLNK | ACCESSPERMS, .link_target = link_target},
                      /*umask=*/0);
}

StatusOr<ConditionalReply> RequestExecutor::execute(const RemoveEntryRequest& request) {
  const auto path = resolver_.resolve_path(request.location, /*follows_last_link=*/false);
  LDFS_RETURN_IF_ERROR(path.status());
  LDFS_RETURN_IF_ERROR(check_removal_permission(*path));
  LDFS_RETURN_IF_ERROR(check_entry_type(path->entry, request.is_directory));
  if (!verify_version(path->entry, request.expected, request.has_priority)) {
    return refuse_changed_entry(request.id);
  }
  LDFS_RETURN_IF_ERROR(unlink_entry(path->entry));
  write_directory_times(path->parent.get_inode(), environment_.now);
  return ConditionalReply{.is_applied = true};
}

StatusOr<ConditionalReply> RequestExecutor::execute(const RenameRequest& request) {
  const auto source = resolver_.resolve_path(request.source, /*follows_last_link=*/false);
  const auto target = resolver_.resolve_path(request.target, /*follows_last_link=*/false);
  LDFS_RETURN_IF_ERROR(source.status());
  LDFS_RETURN_IF_ERROR(target.status());
  LDFS_RETURN_IF_ERROR(check_removal_permission(*source));
  const Status rename_status = check_rename(*source, *target);
  // Only a user who may make the change can delay the opens of its files.
  const bool has_priority = request.has_priority && rename_status.ok();
  if (!verify_version(source->entry, request.expected_source, has_priority) ||
      !verify_version(target->entry, request.expected_target, has_priority)) {
    return refuse_changed_entry(request.id);
  }
  if (source->entry.get_inode() == target->entry.get_inode()) {
    return ConditionalReply{.is_applied = true};
  }
  LDFS_RETURN_IF_ERROR(rename_status);
  if (source->entry.attributes.is_directory() &&
      source->parent.get_inode() != target->parent.get_inode()) {
    LDFS_RETURN_IF_ERROR(move_directory(source->entry, target->entry));
  }
  if (target->entry.exists()) LDFS_RETURN_IF_ERROR(unlink_entry(target->entry));
  for (const NamespaceEntry* entry : {&source->entry, &target->entry}) {
    if (target->entry.exists() && entry->attributes.is_regular_file())
      view_.put_key(make_replacement_key(entry->get_inode()), "");
  }
  // As in an unlink, no limit applies if the replaced file now counts at another of its links.
  if (target->entry.attributes.extra_link_count != 0)
    LDFS_RETURN_IF_ERROR(charge_written_inodes(view_));

  InodeRecord record = source->entry.get_record();
  record.attributes.change_time = environment_.now;
  LDFS_RETURN_IF_ERROR(record_log_removal(view_, source->entry.name, record.attributes.mode));
  LDFS_RETURN_IF_ERROR(rename_link(view_, source->entry.name, target->entry.name, record));
  write_inode(record);
  write_directory_times(source->parent.get_inode(), environment_.now);
  write_directory_times(target->entry.name.parent, environment_.now);
  return ConditionalReply{.is_applied = true};
}

StatusOr<Attributes> RequestExecutor::execute(const SetAttributesRequest& request) {
  auto entry = resolver_.find_entry(request.location, /*follows_last_link=*/false);
  LDFS_RETURN_IF_ERROR(entry.status());
  const StatusOr<Attributes> current = read_attributes(*entry);
  LDFS_RETURN_IF_ERROR(current.status());
  StatusOr<Attributes> changed =
      apply_attribute_changes(environment_.user, *current, request.changes, environment_.now);
  LDFS_RETURN_IF_ERROR(changed.status());
  entry->attributes = *changed;
  write_inode(entry->get_record());
  if (changed->is_directory())
    write_directory_times(entry->get_inode(), changed->modification_time);
  return changed;
}

StatusOr<Attributes> RequestExecutor::execute(const MarkModifiedRequest& request) {
  const Capability& capability = request.capability;
  if (!capability.can_write ||
      !verify_capability(environment_.cluster_key, environment_.identity, capability)) {
    return make_error(EACCES, "no valid write capability for inode {}", capability.layout.inode);
  }
  StatusOr<NamespaceEntry> entry = resolver_.read_inode(capability.layout.inode);
  LDFS_RETURN_IF_ERROR(entry.status());
  const bool is_unprivileged =
      environment_.identity.role == Role::kUser && environment_.user.uid != 0;
  if (apply_close(request, is_unprivileged, *environment_.time_changes,
                  {environment_.monotonic_time, environment_.now}, entry->attributes)) {
    write_inode_times(*entry);
  }
  return entry->attributes;
}

StatusOr<Attributes> RequestExecutor::execute(const MarkAccessedRequest& request) {
  const Capability& capability = request.capability;
  if (!capability.can_read ||
      !verify_capability(environment_.cluster_key, environment_.identity, capability)) {
    return make_error(EACCES, "no valid read capability for inode {}", capability.layout.inode);
  }
  StatusOr<NamespaceEntry> entry = resolver_.read_inode(capability.layout.inode);
  LDFS_RETURN_IF_ERROR(entry.status());
  Attributes& attributes = entry->attributes;
  if (attributes.access_time == request.known_access_time && !attributes.is_unlinked &&
      environment_.now >= attributes.compute_access_update_time()) {
    attributes.access_time = environment_.now;
    write_inode_times(*entry);
  }
  return attributes;
}

Status RequestExecutor::record_write(InodeId inode, const LastWrite& write) {
  StatusOr<NamespaceEntry> entry = resolver_.read_inode(inode);
  LDFS_RETURN_IF_ERROR(entry.status());
  if (entry->attributes.is_regular_file() &&
      apply_reported_write(write, *environment_.time_changes,
                           {environment_.monotonic_time, environment_.now}, entry->attributes)) {
    write_inode_times(*entry);
  }
  return OkStatus();
}

StatusOr<LookupReply> RequestExecutor::execute(const LinkEntryRequest& request) {
  auto source = resolver_.find_entry(request.source, /*follows_last_link=*/false);
  LDFS_RETURN_IF_ERROR(source.status());
  const auto target = resolver_.resolve_path(request.target, /*follows_last_link=*/false);
  LDFS_RETURN_IF_ERROR(target.status());
  if (target->entry.exists()) return make_exists_error(target->entry);
  LDFS_RETURN_IF_ERROR(check_link_permission(environment_.user, source->attributes));
  LDFS_RETURN_IF_ERROR(check_new_entry(*target, /*is_directory=*/false));
  if (source->attributes.is_unlinked) {
    return make_error(ENOENT, "inode {} is unlinked", source->get_inode());
  }
  if (source->attributes.extra_link_count + 1 >= kMaxLinkCount) {
    return make_error(EMLINK, "{} has the limit of {} links", source->describe(), kMaxLinkCount);
  }
  LDFS_RETURN_IF_ERROR(check_no_pending_removal(*source));
  source->attributes.change_time = environment_.now;
  source->revision = view_.get_revision();
  LDFS_RETURN_IF_ERROR(link_entry(target->entry.name, *source));
  return make_lookup_reply(*source);
}

StatusOr<ReadExtendedAttributesReply> RequestExecutor::execute(
    const ReadExtendedAttributesRequest& request) {
  const auto entry = resolver_.find_entry(request.location, /*follows_last_link=*/false);
  LDFS_RETURN_IF_ERROR(entry.status());
  StatusOr<std::string> bytes;
  if (!request.name) {
    bytes = list_extended_attributes(view_, *entry);
  } else if (is_acl_name(*request.name)) {
    bytes = read_acl(entry->attributes, *request.name);
  } else {
    LDFS_RETURN_IF_ERROR(validate_attribute_name(*request.name));
    LDFS_RETURN_IF_ERROR(resolver_.check_access(*entry, R_OK));
    bytes = read_extended_attribute(view_, entry->get_inode(), *request.name);
  }
  LDFS_RETURN_IF_ERROR(bytes.status());
  return ReadExtendedAttributesReply{*std::move(bytes)};
}

StatusOr<EmptyReply> RequestExecutor::execute(const SetExtendedAttributeRequest& request) {
  auto entry = resolver_.find_entry(request.location, /*follows_last_link=*/false);
  LDFS_RETURN_IF_ERROR(entry.status());
  const uint64_t old_size = entry->extended_attribute_bytes;
  if (is_acl_name(request.name)) {
    LDFS_RETURN_IF_ERROR(change_acl(view_, environment_.user, request, *entry));
    if (entry->extended_attribute_bytes > old_size) LDFS_RETURN_IF_ERROR(check_space());
  } else {
    LDFS_RETURN_IF_ERROR(validate_attribute_name(request.name));
    LDFS_RETURN_IF_ERROR(check_extended_attribute_owner(environment_.user, entry->attributes));
    LDFS_RETURN_IF_ERROR(resolver_.check_access(*entry, W_OK));
    if (request.value) LDFS_RETURN_IF_ERROR(check_space());
    LDFS_RETURN_IF_ERROR(change_extended_attribute(view_, request, *entry));
  }
  LDFS_RETURN_IF_ERROR(check_no_pending_removal(*entry));
  entry->attributes.change_time = environment_.now;
  write_inode(entry->get_record());
  return EmptyReply{};
}

StatusOr<GetPathReply> RequestExecutor::execute(const GetPathRequest& request) {
  if (environment_.identity.role != Role::kAdmin) {
    return make_error(EACCES, "only an admin credential may ask for the path of an inode");
  }
  const auto entry = resolver_.find_entry({.base = request.inode}, /*follows_last_link=*/false);
  LDFS_RETURN_IF_ERROR(entry.status());
  const auto ancestors = resolver_.read_ancestors(*entry);
  LDFS_RETURN_IF_ERROR(ancestors.status());
  if (ancestors->empty()) return make_error(ENOENT, "inode {} is in no directory", request.inode);
  std::string path = "/" + entry->name.name;
  for (const NamespaceEntry& ancestor : *ancestors) {
    if (ancestor.get_inode() != kRootInode) path.insert(0, "/" + ancestor.name.name);
  }
  return GetPathReply{path};
}

StatusOr<Attributes> RequestExecutor::read_attributes(const NamespaceEntry& entry) {
  Attributes attributes = entry.attributes;
  attributes.token = compute_token(entry.get_inode());
  if (!attributes.is_directory()) return attributes;
  const auto times =
      read_record<DirectoryTimes>(view_, make_key(KeyKind::kTimes, entry.get_inode()));
  LDFS_RETURN_IF_ERROR(times.status());
  if (times->exists()) {
    attributes.modification_time = times->value.modification_time;
    attributes.change_time = std::max(attributes.change_time, times->value.change_time);
  }
  return attributes;
}

InodeToken RequestExecutor::compute_token(InodeId inode) const {
  return compute_inode_token(environment_.cluster_key, environment_.identity, inode);
}

StatusOr<Attributes> RequestExecutor::create_file(const ResolvedPath& path,
                                                  const OpenRequest& request) {
  const OpenParameters& parameters = request.parameters;
  if (parameters.stripe_size < kMinStripeSize || parameters.stripe_size > kMaxStripeSize) {
    return make_error(EINVAL, "stripe size {} is not between {} and {}", parameters.stripe_size,
                      kMinStripeSize, kMaxStripeSize);
  }
  if (environment_.group_count == 0) {
    return make_outcome_error(RequestOutcome::kUnknown, "the cluster has no placement groups yet");
  }
  return create_entry(path,
                      {.layout = {0, parameters.stripe_size, environment_.group_count,
                                  /*has_stripe_bound=*/true},
                       .mode = S_IFREG | (parameters.mode & ALLPERMS)},
                      request.umask);
}

StatusOr<Attributes> RequestExecutor::open_existing_file(const NamespaceEntry& entry,
                                                         const OpenParameters& parameters) {
  LDFS_RETURN_IF_ERROR(check_existence(entry));
  LDFS_RETURN_IF_ERROR(check_entry_type(entry, /*is_directory=*/false));
  if (entry.attributes.is_symbolic_link()) {
    return make_error(ELOOP, "{} is a symbolic link", entry.describe());
  }
  LDFS_RETURN_IF_ERROR(resolver_.check_access(
      entry, (parameters.can_read ? R_OK : 0) | (parameters.can_write ? W_OK : 0)));
  if (parameters.can_write) {
    LDFS_RETURN_IF_ERROR(check_no_pending_removal(entry));
    // The new revision invalidates every delayed removal or rename of this entry.
    write_inode(entry.get_record());
  }
  return read_attributes(entry);
}

StatusOr<Attributes> RequestExecutor::create_entry(const ResolvedPath& path,
                                                   const Attributes& prototype, uint32_t umask) {
  LDFS_RETURN_IF_ERROR(check_new_entry(path, prototype.is_directory()));
  const StatusOr<InodeId> inode = allocate_inode(view_);
  LDFS_RETURN_IF_ERROR(inode.status());
  StatusOr<Attributes> attributes = make_initial_attributes(
      environment_.user, path.parent.attributes, prototype.mode, umask, environment_.now);
  LDFS_RETURN_IF_ERROR(attributes.status());
  attributes->layout = prototype.layout;
  attributes->layout.inode = *inode;
  attributes->link_target = prototype.link_target;
  attributes->token = compute_token(*inode);
  InodeRecord record{*attributes};
  LDFS_RETURN_IF_ERROR(count_inherited_acls(view_, record));
  attributes->has_extended_attributes = record.extended_attribute_bytes != 0;
  LDFS_RETURN_IF_ERROR(link_entry(path.entry.name, record));
  return attributes;
}

Status RequestExecutor::check_new_entry(const ResolvedPath& path, bool is_directory) const {
  if (path.has_trailing_slash && !is_directory) {
    return make_error(EISDIR, "only the path of a directory may end in a slash");
  }
  LDFS_RETURN_IF_ERROR(resolver_.check_access(path.parent, W_OK));
  return check_space();
}

Status RequestExecutor::check_space() const {
  const StatusOr<NamespaceCounters> counters = read_counters(view_);
  LDFS_RETURN_IF_ERROR(counters.status());
  if (counters->byte_count < environment_.max_bytes) return OkStatus();
  return make_error(ENOSPC, "the managers have reached their metadata_limit");
}

Status RequestExecutor::check_no_pending_removal(const NamespaceEntry& entry) const {
  if (!entry.has_pending_removal || !environment_.yields_to_removals) return OkStatus();
  return make_outcome_error(RequestOutcome::kDeferred, "{} is being removed or renamed",
                            entry.describe());
}

// Without the flag, a file that is reopened in each round trip of the client could not be removed.
bool RequestExecutor::verify_version(const NamespaceEntry& entry, EntryVersion expected,
                                     bool has_priority) {
  if (EntryVersion{entry.get_inode(), compute_link_revision(entry)} == expected) return true;
  if (has_priority && entry.exists() && entry.get_inode() == expected.inode &&
      entry.attributes.is_regular_file() && !entry.has_pending_removal) {
    InodeRecord record = entry.get_record();
    record.has_pending_removal = true;
    view_.put_key(make_key(KeyKind::kInode, entry.get_inode()), encode_record(record));
  }
  return false;
}

Status RequestExecutor::check_removal_permission(const ResolvedPath& path) const {
  LDFS_RETURN_IF_ERROR(check_existence(path.entry));
  if (!path.parent.exists()) {
    return make_error(EINVAL, R"(cannot remove or rename "/", "." or "..")");
  }
  LDFS_RETURN_IF_ERROR(resolver_.check_access(path.parent, W_OK));
  if (is_protected_by_sticky_bit(environment_.user, path.parent.attributes,
                                 path.entry.attributes)) {
    return make_error(EPERM, "{:?} belongs to uid {} and its directory has the sticky bit",
                      path.entry.name.name, path.entry.attributes.uid);
  }
  return OkStatus();
}

Status RequestExecutor::check_rename(const ResolvedPath& source, const ResolvedPath& target) {
  const bool is_directory = source.entry.attributes.is_directory();
  if (target.entry.exists()) {
    LDFS_RETURN_IF_ERROR(check_removal_permission(target));
    LDFS_RETURN_IF_ERROR(check_entry_type(target.entry, is_directory));
  }
  LDFS_RETURN_IF_ERROR(resolver_.check_access(target.parent, W_OK));
  if (target.has_trailing_slash) {
    LDFS_RETURN_IF_ERROR(check_entry_type(source.entry, /*is_directory=*/true));
  }
  return OkStatus();
}

Status RequestExecutor::move_directory(const NamespaceEntry& directory,
                                       const NamespaceEntry& target) {
  const auto ancestors = resolver_.read_ancestors(target);
  LDFS_RETURN_IF_ERROR(ancestors.status());
  if (std::ranges::count(*ancestors, directory.get_inode(), &NamespaceEntry::get_inode) != 0) {
    return make_error(EINVAL, "cannot move directory {:?} into itself", directory.name.name);
  }
  LDFS_RETURN_IF_ERROR(resolver_.check_access(directory, W_OK));
  const StatusOr<size_t> height = read_height(view_, directory.get_inode());
  LDFS_RETURN_IF_ERROR(height.status());
  if (const size_t depth = ancestors->size() + *height; depth > kMaxDirectoryDepth) {
    return make_error(ENAMETOOLONG, "a directory in {:?} would have depth {}; the limit is {}",
                      directory.name.name, depth, kMaxDirectoryDepth);
  }
  LDFS_RETURN_IF_ERROR(update_heights(view_, directory.name.parent, *height, std::nullopt));
  return update_heights(view_, target.name.parent, std::nullopt, *height);
}

Status RequestExecutor::unlink_entry(NamespaceEntry entry) {
  const InodeId inode = entry.get_inode();
  if (entry.attributes.is_directory()) {
    const auto children = view_.read_range(make_inode_range(KeyKind::kEntry, inode, 1));
    LDFS_RETURN_IF_ERROR(children.status());
    if (!children->empty()) {
      return make_error(ENOTEMPTY, "directory {:?} is not empty", entry.name.name);
    }
    view_.remove_key(make_key(KeyKind::kTimes, inode));
    view_.remove_key(make_key(KeyKind::kRemovedLogs, inode));
    LDFS_RETURN_IF_ERROR(update_heights(view_, entry.name.parent, 0, std::nullopt));
  }
  LDFS_RETURN_IF_ERROR(record_log_removal(view_, entry.name, entry.attributes.mode));
  LDFS_RETURN_IF_ERROR(remove_link(view_, entry.name, entry));
  entry.attributes.change_time = environment_.now;
  if (entry.first_link.name.empty()) {
    if (!entry.attributes.is_regular_file()) {
      add_deletion_record(view_, inode);
      return remove_inode_record(view_, entry);
    }
    auto [key, value] = encode_unlinked_file({inode, entry.attributes.access_time});
    view_.put_key(std::move(key), std::move(value));
  }
  write_inode(entry.get_record());
  return OkStatus();
}

Status RequestExecutor::link_entry(const EntryName& name, InodeRecord& record) {
  LDFS_RETURN_IF_ERROR(add_link(view_, name, record));
  write_inode(record);
  write_directory_times(name.parent, environment_.now);
  return OkStatus();
}

void RequestExecutor::write_inode(InodeRecord record) {
  record.has_pending_removal = false;
  record.entry_revision = 0;
  view_.put_key(make_key(KeyKind::kInode, record.attributes.layout.inode), encode_record(record));
}

void RequestExecutor::write_inode_times(const NamespaceEntry& entry) {
  InodeRecord record = entry.get_record();
  record.entry_revision = entry.revision;
  view_.put_key(make_key(KeyKind::kInode, entry.get_inode()), encode_record(record));
}

void RequestExecutor::write_directory_times(InodeId directory, Duration modification_time) {
  view_.put_key(make_key(KeyKind::kTimes, directory),
                encode_record(DirectoryTimes{modification_time, environment_.now}));
}

}  // namespace ldfs
