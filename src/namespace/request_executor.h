#pragma once

#include "namespace/encoding_hooks.h"
#include "namespace/modification_times.h"
#include "namespace/path_resolver.h"
#include "protocol/activity_messages.h"

namespace ldfs {

// The inputs of a request other than its message and the store.
struct RequestEnvironment {
  const ClusterKey& cluster_key;
  const Identity& identity;
  const User& user;
  Duration now{};  // Since the Unix epoch.
  uint32_t group_count = 0;
  uint64_t max_bytes = UINT64_MAX;  // Of the namespace.
  // If set, a request is deferred instead of invalidating a pending removal or rename.
  bool yields_to_removals = false;
  // These two are for a close and a report.
  TimePoint monotonic_time;
  RecentTimeChanges* time_changes = nullptr;
  const EncodingHooks* encodings = nullptr;  // Set on the main loop.
};

// Runs one request against a view. The caller discards the view's writes after an error.
class RequestExecutor {
 public:
  RequestExecutor(NamespaceView& view, const RequestEnvironment& environment);

  StatusOr<LookupReply> execute(const LookupRequest& request);
  StatusOr<ReadDirectoryReply> execute(const ReadDirectoryRequest& request);
  StatusOr<OpenReply> execute(const OpenRequest& request);
  StatusOr<Attributes> execute(const CreateEntryRequest& request);
  StatusOr<ConditionalReply> execute(const RemoveEntryRequest& request);
  StatusOr<ConditionalReply> execute(const RenameRequest& request);
  StatusOr<Attributes> execute(const SetAttributesRequest& request);
  StatusOr<Attributes> execute(const MarkModifiedRequest& request);
  StatusOr<Attributes> execute(const MarkAccessedRequest& request);
  StatusOr<LookupReply> execute(const LinkEntryRequest& request);
  StatusOr<ReadExtendedAttributesReply> execute(const ReadExtendedAttributesRequest& request);
  StatusOr<EmptyReply> execute(const SetExtendedAttributeRequest& request);
  StatusOr<GetPathReply> execute(const GetPathRequest& request);
  // These three are in usage/quotas.cpp.
  StatusOr<Usage> execute(const GetUsageRequest& request);
  StatusOr<EmptyReply> execute(const SetQuotaRequest& request);
  StatusOr<ListQuotasReply> execute(const ListQuotasRequest& request);
  // These three are in file_encodings.cpp.
  StatusOr<EncodeFileReply> execute(const EncodeFileRequest& request);
  StatusOr<GetEncodingReply> execute(const GetEncodingRequest& request);
  StatusOr<RenewCapabilityReply> execute(const RenewCapabilityRequest& request);
  // For a ReportWritesRequest.
  Status record_write(InodeId inode, const LastWrite& write);
  const std::vector<EntryName>& get_resolved_names() const {
    return resolver_.get_resolved_names();
  }
  Revision get_max_name_revision() const { return resolver_.get_max_name_revision(); }

 private:
  // Returns the attributes of `entry`, with the current times if it is a directory.
  StatusOr<Attributes> read_attributes(const NamespaceEntry& entry);
  StatusOr<LookupReply> make_lookup_reply(const NamespaceEntry& entry);
  InodeToken compute_token(InodeId inode) const;
  StatusOr<Attributes> create_file(const ResolvedPath& path, const OpenRequest& request);
  StatusOr<Attributes> open_existing_file(const NamespaceEntry& entry,
                                          const OpenParameters& parameters);
  // Returns the encoding generation of a new capability for writing.
  StatusOr<uint32_t> record_writer(const FileLayout& layout, bool is_refused);
  // Takes the mode, layout and link target from `prototype`.
  StatusOr<Attributes> create_entry(const ResolvedPath& path, const Attributes& prototype,
                                    uint32_t umask);
  Status check_new_entry(const ResolvedPath& path, bool is_directory) const;
  Status check_space() const;
  Status check_no_pending_removal(const NamespaceEntry& entry) const;
  // Returns whether `entry` has the version `expected`, and otherwise applies `has_priority`.
  bool verify_version(const NamespaceEntry& entry, EntryVersion expected, bool has_priority);
  Status check_removal_permission(const ResolvedPath& path) const;
  Status check_rename(const ResolvedPath& source, const ResolvedPath& target);
  // Checks the move, and updates the heights of both parents.
  Status move_directory(const NamespaceEntry& directory, const NamespaceEntry& target);
  // After the last link, deletes all keys of the inode or makes it an unlinked file. A directory
  // must be empty.
  Status unlink_entry(NamespaceEntry entry);
  // Also writes `record`.
  Status link_entry(const EntryName& name, InodeRecord& record);
  // Ends a pending removal.
  void write_inode(InodeRecord record);
  // Keeps the EntryVersion, so that an update of the times fails no removal or rename.
  void write_inode_times(const NamespaceEntry& entry);
  void write_directory_times(InodeId directory, Duration modification_time);

  NamespaceView& view_;
  RequestEnvironment environment_;
  PathResolver resolver_;
};

}  // namespace ldfs
