// WriteOrderer's rules for appends.
//
// The client repeats a refused append in another way. So a refusal rests only on committed state
// that never reverts, and a delayed attempt with the same write id is refused too.

#include "common/probe.h"
#include "server/transactions/file_state.h"
#include "server/write/write_orderer.h"

namespace ldfs {

WriteOrderer::Outcome WriteOrderer::try_order_at_end(WriteAttempt& attempt) {
  const WriteRequest& request = attempt.request;
  const AppendCondition condition = attempt.append_condition.value();
  const InodeId inode = attempt.target.inode;
  Store& store = context_.store;
  attempt.target.range = request.range;
  const std::optional<FileState> file = find_file_state(store, group_, request.capability.layout);
  if (!file) return start_index_load(attempt);
  if (has_uncommitted_record(attempt.write_id)) return Outcome::kDeferred;
  if (const std::optional<Version> version = store.find_applied(group_, attempt.write_id)) {
    if (!locate_appended_record(attempt, *version)) return start_index_load(attempt);
    answer_resend(attempt);
    return Outcome::kDone;
  }
  if (may_have_expired(request)) {
    ++context_.metrics.refused_stale_write_count;
    attempt.send_error(make_error(ESTALE, "the outcome of an earlier attempt is no longer known"));
    return Outcome::kDone;
  }

  AppendRuns& runs = groups_.get_state(group_).append_runs;
  const AppendRuns::Period period{log_->get_epoch(), file->generation};
  const ByteRange run = runs.find_run(inode, period);
  const auto can_follow = [&](uint64_t end) {
    return end <= request.range.begin ||
           (end <= condition.max_offset && run.contains({request.range.begin, end}));
  };
  // Unlike a write, an append does not conflict with its own record once its id is forgotten.
  if (file->generation > condition.generation || !can_follow(file->size.size) ||
      request.fence < store.get_expired_version(group_) ||
      store.has_later_applied(group_, attempt.write_id)) {
    hit_probe<"server.append_refused">();
    attempt.send_error(make_refusal(Refusal::kConditionFailed, "the end of the file has moved"));
    return Outcome::kDone;
  }
  const uint64_t end = std::max(file->size.size, log_->find_uncommitted_end(inode));
  if (!can_follow(end)) return Outcome::kDeferred;

  const uint64_t offset = std::max(end, request.range.begin);
  const ByteRange range = attempt.target.range = {offset, offset + request.range.size()};
  if (wait_for_priority(attempt.target, nullptr)) return Outcome::kDeferred;
  const Version last_version = log_->get_last_version();
  const Outcome outcome = try_append(attempt, nullptr);
  if (log_->get_last_version() != last_version) runs.add_record(inode, period, range);
  return outcome;
}

// The range is past the end of the file, and no other request changes the file meanwhile. So a
// repeated piece only writes the same bytes again.
WriteOrderer::Outcome WriteOrderer::try_stage_append(WriteAttempt& attempt) {
  const auto file = find_file_state(context_.store, group_, attempt.request.capability.layout);
  if (!file) return start_index_load(attempt);
  if (file->is_prepared && file->transaction == attempt.staging_transaction &&
      !log_->has_uncommitted_register(attempt.target.inode)) {
    hit_probe<"server.append_staged">();
    return try_append(attempt, nullptr);
  }
  attempt.send_error(make_refusal(Refusal::kConditionFailed, "transaction {} has ended",
                                  attempt.staging_transaction));
  return Outcome::kDone;
}

// A binary search for the first byte with `version`, among the offsets that the request allows.
bool WriteOrderer::locate_appended_record(WriteAttempt& attempt, Version version) {
  const ByteRange range = attempt.request.range;
  ByteRange offsets{range.begin, attempt.append_condition.value().max_offset + 1};
  while (!offsets.empty()) {
    const uint64_t middle = offsets.begin + (offsets.size() / 2);
    const auto versions = context_.store.find_newer_versions(group_, attempt.target.inode,
                                                             {offsets.begin, middle + 1},
                                                             {version.epoch, version.index - 1});
    if (!versions) return false;
    if (std::ranges::count(*versions, version) > 0) {
      attempt.target.range = {middle, middle + range.size()};
      offsets.end = middle;
    } else {
      offsets.begin = middle + 1;
    }
  }
  return true;
}

}  // namespace ldfs
