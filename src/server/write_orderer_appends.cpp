// WriteOrderer's rules for the requests with a SizeCondition: appends, and removals of overhangs.
//
// The client repeats a refused append under a new write id. So a refusal rests only on committed
// state that never reverts, and a delayed attempt with the old id is refused too.

#include "common/probe.h"
#include "server/write_orderer.h"

namespace ldfs {

WriteOrderer::Outcome WriteOrderer::try_order_at_end(WriteAttempt& attempt,
                                                     SizeCondition condition) {
  const WriteRequest& request = attempt.request;
  const Store& store = context_.store;
  attempt.append_offset.reset();
  const std::optional<FileSize> file = context_.store.find_file_size(group_, attempt.target.inode);
  if (!file) {
    tasks_.spawn(load_index(std::move(attempt)));
    return Outcome::kDone;
  }
  uint64_t end = file->size;  // Also kMaxFileSize during a truncate.
  for (const UncommittedWrite& write : log_->get_uncommitted()) {
    if (write.record.write_id == attempt.write_id) return Outcome::kDeferred;
    const Extent& extent = write.record.extent;
    if (extent.inode == attempt.target.inode) end = std::max(end, extent.range.end);
  }

  bool is_refused =
      file->size > condition.max_size || file->newest_tombstone > condition.newest_tombstone;
  if (!request.is_truncate) {
    const std::optional<Version> version = store.find_applied(group_, attempt.write_id);
    if (version && !locate_appended_record(attempt, *version)) {
      tasks_.spawn(load_index(std::move(attempt)));
      return Outcome::kDone;
    }
    if (answer_resend(attempt)) return Outcome::kDone;
    if (may_have_expired(request)) {
      ++context_.metrics.refused_stale_write_count;
      attempt.send_error(
          make_error(ESTALE, "the outcome of an earlier attempt is no longer known"));
      return Outcome::kDone;
    }
    // Unlike a write, an append does not conflict with its own record once its id is forgotten.
    is_refused = is_refused || request.fence < store.get_expired_version(group_) ||
                 store.has_later_applied(group_, attempt.write_id);
  }
  if (is_refused) {
    if (!request.is_truncate) hit_probe<"server.append_refused">();
    owner_.send_reply(attempt, Conflict{});
    return Outcome::kDone;
  }
  if (end > condition.max_size) return Outcome::kDeferred;

  if (!request.is_truncate) {
    const uint64_t offset = attempt.append_offset.emplace(std::max(end, request.range.begin));
    attempt.target.range = {offset, offset + request.range.size()};
  }
  return try_append_conditionally(attempt);
}

// A binary search for the first byte with `version`, among the offsets that the request allows.
bool WriteOrderer::locate_appended_record(WriteAttempt& attempt, Version version) {
  const WriteRequest& request = attempt.request;
  ByteRange offsets{request.range.begin, request.size_condition.value().max_size + 1};
  while (!offsets.empty()) {
    const uint64_t middle = offsets.begin + (offsets.size() / 2);
    const auto versions = context_.store.find_newer_versions(group_, attempt.target.inode,
                                                             {offsets.begin, middle + 1},
                                                             {version.epoch, version.index - 1});
    if (!versions) return false;
    if (std::ranges::count(*versions, version) > 0) {
      attempt.append_offset = offsets.end = middle;
    } else {
      offsets.begin = middle + 1;
    }
  }
  return true;
}

}  // namespace ldfs
