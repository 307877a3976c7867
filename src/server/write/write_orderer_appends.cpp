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
  const std::optional<FileState> file = find_file_state(store, group_, request.capability.layout);
  if (!file) return start_index_load(attempt);
  // The record's write id tells by how much it has been moved, whatever has replaced it since.
  const WriteId first_id{attempt.write_id.session, request.request_number};
  const auto is_own_number = [&](uint64_t number) {
    return number - request.request_number <= condition.max_offset - request.range.begin;
  };
  const auto move_record = [&](uint64_t distance) {
    attempt.write_id.request_number = request.request_number + distance;
    attempt.target.range = {request.range.begin + distance, request.range.end + distance};
  };
  if (std::ranges::any_of(log_->get_uncommitted(), [&](const UncommittedWrite& write) {
        const auto& [session, number] = write.record.write_id;
        return session == first_id.session && is_own_number(number);
      })) {
    return Outcome::kDeferred;
  }
  const std::optional<uint64_t> applied_number = store.find_next_applied(group_, first_id);
  if (applied_number && is_own_number(*applied_number)) {
    move_record(*applied_number - request.request_number);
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
      runs.may_precede_hole_read(request.fence, log_->get_epoch()) ||
      request.fence < store.get_expired_version(group_) || applied_number) {
    hit_probe<"server.append_refused">();
    attempt.send_error(make_refusal(Refusal::kConditionFailed, "the end of the file has moved"));
    return Outcome::kDone;
  }
  const uint64_t end = std::max(file->size.size, log_->find_uncommitted_end(inode));
  if (!can_follow(end)) return Outcome::kDeferred;

  move_record(subtract_saturating(end, request.range.begin));
  const ByteRange range = attempt.target.range;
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

}  // namespace ldfs
