#include "namespace/concurrent_reads.h"

#include "namespace/permissions.h"
#include "namespace/request_executor.h"
#include "namespace/usage/accounts.h"
#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

template <typename Request>
bool is_read(const Request& /*request*/) {
  return std::is_same_v<Request, LookupRequest> || std::is_same_v<Request, ReadDirectoryRequest> ||
         std::is_same_v<Request, ReadExtendedAttributesRequest>;
}

// The main loop stores the result of a resend with O_CREAT, and flushes the creation of a file that
// O_CREAT finds. An open that would create its file fails with kUnknown, for lack of a group count.
bool is_read(const OpenRequest& request) {
  return !request.parameters.creates || (request.parameters.can_write && !request.id.is_resend);
}

// Returns nothing unless `writes` is the inode record of a file with one link. So the main loop
// opens a file that has an encoding record, and flushes that.
std::optional<OpenedFile> find_opened_file(const WriteSet& writes) {
  const auto& [key, value] = *writes.begin();
  if (writes.size() != 1 || !value) return std::nullopt;
  StatusOr<InodeRecord> record = decode_record<InodeRecord>(key, *value);
  if (!record.ok() || record->attributes.extra_link_count != 0) return std::nullopt;
  return OpenedFile{record->attributes.layout.inode, std::move(record->first_link)};
}

class ReadExecutor {
 public:
  ReadExecutor(const NamespaceCache& cache, const ClusterKey& cluster_key, const Clock& clock,
               const Identity& identity)
      : cache_(cache), cluster_key_(cluster_key), clock_(clock), identity_(identity) {}

  template <typename Request>
  std::optional<ConcurrentResult> execute_frame(const Frame& frame) const {
    const StatusOr<Request> request = decode<Request>(frame.body);
    if (!request.ok() || frame.request_id == 0) return std::nullopt;
    const StatusOr<User> user = authorize_user(identity_, request->user);
    if (!user.ok()) return std::nullopt;
    std::optional<ConcurrentResult> reply;
    const bool is_valid = cache_.try_read_concurrently([&](const NamespaceReader& reader) {
      NamespaceView view(reader, /*last_revision=*/0);
      if (is_read(*request)) {
        reply = execute_request(view, *user, *request, frame.request_id);
      } else {
        load_paths(view, *user, *request);
      }
    });
    return is_valid ? std::move(reply) : std::nullopt;
  }

 private:
  template <typename Request>
  std::optional<ConcurrentResult> execute_request(NamespaceView& view, const User& user,
                                                  const Request& request,
                                                  uint64_t request_id) const {
    const auto reply = RequestExecutor(view, {.cluster_key = cluster_key_,
                                              .identity = identity_,
                                              .user = user,
                                              .now = clock_.get_wall_time().time_since_epoch(),
                                              .yields_to_removals = true})
                           .execute(request);
    if (get_outcome(reply.status()) != RequestOutcome::kFinal) return std::nullopt;
    ConcurrentResult result;
    if (!view.get_writes().empty()) {
      if (std::is_same_v<Request, OpenRequest> && reply.ok())
        result.opened_file = find_opened_file(view.get_writes());
      if (!result.opened_file) return std::nullopt;
    }
    if (reply.ok()) {
      result.reply.append_frame(MessageType::kReply, request_id, *reply);
    } else {
      result.reply.append_frame(MessageType::kError, request_id, ErrorReply::make(reply.status()));
    }
    return result;
  }

  template <typename Request>
  void load_paths(NamespaceView& view, const User& user, const Request& request) const {
    PathResolver resolver(view, user, cluster_key_, identity_);
    const auto load_path = [&](const Location& location) {
      resolver.resolve_path(location, /*follows_last_link=*/false).IgnoreError();
    };
    if constexpr (requires { request.location; }) {
      load_path(request.location);
    } else {
      load_path(request.source);
      load_path(request.target);
    }
  }

  const NamespaceCache& cache_;
  const ClusterKey& cluster_key_;
  const Clock& clock_;
  const Identity& identity_;
};

}  // namespace

std::optional<ConcurrentResult> try_execute_read(const NamespaceCache& cache,
                                                 const ClusterKey& cluster_key, const Clock& clock,
                                                 const Identity& identity, const Frame& frame) {
  const ReadExecutor executor(cache, cluster_key, clock, identity);
  switch (frame.type) {
    case LookupRequest::kType:
      return executor.execute_frame<LookupRequest>(frame);
    case ReadDirectoryRequest::kType:
      return executor.execute_frame<ReadDirectoryRequest>(frame);
    case ReadExtendedAttributesRequest::kType:
      return executor.execute_frame<ReadExtendedAttributesRequest>(frame);
    case OpenRequest::kType:
      return executor.execute_frame<OpenRequest>(frame);
    case CreateEntryRequest::kType:
      return executor.execute_frame<CreateEntryRequest>(frame);
    case RenameRequest::kType:
      return executor.execute_frame<RenameRequest>(frame);
    default:
      return std::nullopt;
  }
}

Status raise_revisions(NamespaceView& view, std::span<const OpenedFile> files) {
  for (const OpenedFile& file : files) {
    std::string key = make_key(KeyKind::kInode, file.inode);
    auto stored = read_record<InodeRecord>(view, key);
    LDFS_RETURN_IF_ERROR(stored.status());
    InodeRecord& record = stored->value;
    if (!stored->exists() || record.first_link != file.link ||
        record.attributes.extra_link_count != 0 || record.has_pending_removal) {
      return make_error(EAGAIN, "the links of inode {} have changed during an open", file.inode);
    }
    record.entry_revision = 0;
    view.put_key(std::move(key), encode_record(record));
  }
  return charge_written_inodes(view);
}

}  // namespace ldfs
