#include "client/metadata/path_status.h"

namespace ldfs {

Task<StatusOr<PathStatus>> query_path_status(Client& client, CallContext context, std::string path,
                                             bool follows_last_link) {
  const Clock& clock = client.get_clock();
  const TimePoint deadline = clock.now() + context.timeout;
  for (InodeId deleted_inode = 0;;) {
    context.timeout = deadline - clock.now();
    const auto entry = co_await client.get_namespace().look_up(context, {path}, follows_last_link);
    LDFS_CO_RETURN_IF_ERROR(entry.status());
    PathStatus status{entry->attributes, entry->attributes.link_target.size(), entry->capability};
    if (status.attributes.is_regular_file()) {
      status.size = co_await client.get_size({entry->capability, path}, {deadline - clock.now()});
    }
    const InodeId inode = status.attributes.layout.inode;
    if (get_errno(status.size.status()) != ENOENT || inode == deleted_inode) co_return status;
    deleted_inode = inode;
  }
}

}  // namespace ldfs
