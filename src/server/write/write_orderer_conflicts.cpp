// Tickets, conflicts and resend reservations: the primary's half of the conflict rule.
#include "common/probe.h"
#include "server/write/write_orderer.h"

namespace ldfs {
namespace {

constexpr Duration kMinPriorityTime = 2ms;
constexpr Duration kMaxPriorityTime = kTicketLifetime * 4 / 5;

// A few round trips, doubled for each conflict that the caller has already had.
Duration compute_priority_time(Duration round_trip, uint32_t conflict_count) {
  const int64_t factor = int64_t{1} << std::min(conflict_count, 8U);
  return std::min(std::max(3 * round_trip, kMinPriorityTime) * factor, kMaxPriorityTime);
}

}  // namespace

WriteOrderer::Outcome WriteOrderer::resolve_tickets(WriteAttempt& attempt,
                                                    const std::vector<Version>& newer_versions) {
  WriteRequest& request = attempt.request;
  const Ticket* ticket = find_ticket(attempt);
  if (request.payload_source == PayloadSource::kTicket && ticket != nullptr && ticket->payload) {
    request.payload = *ticket->payload;
    request.payload_source = PayloadSource::kRequest;
  }
  const bool lacks_ticket =
      request.requires_fence
          ? !newer_versions.empty()
          : ticket == nullptr &&
                (!newer_versions.empty() ||
                 tickets_.find_priority_deadline(attempt.target, nullptr, context_.now()));
  if (request.payload_source == PayloadSource::kTicket || lacks_ticket) {
    if (request.piece_count > 1) {
      hit_probe<"server.combined_request_refused">();
      attempt.send_error(
          make_refusal(Refusal::kConditionFailed, "a combined piece has a conflict"));
      return Outcome::kDone;
    }
    // Until the ages have been copied, older records may look younger than the call.
    if (!newer_versions.empty() && groups_.find_age_source(group_)) return Outcome::kDeferred;
    send_conflict(attempt, newer_versions);
    return Outcome::kDone;
  }
  LDFS_CHECK(newer_versions.empty() || (ticket != nullptr && !request.requires_fence),
             "group {} replaces a record above the fence without a ticket", group_);
  return try_append(attempt, ticket);
}

void WriteOrderer::reserve_resend(const WriteAttempt& attempt, const NewerRecords& newer) {
  const auto failover_age = groups_.find_failover_age(group_, attempt.request.fence);
  ReserveResendReply reply{.is_late =
                               failover_age && *failover_age <= attempt.request.timing.elapsed};
  if (!reply.is_late && !newer.has_own_uncommitted && !find_applied_version(attempt)) {
    const ConflictAges ages =
        find_record_ages(attempt, attempt.target, newer.versions, context_.now());
    for (const auto& age : {ages.age, ages.recovered_age, ages.expired_age}) {
      if (age) merge_age(reply.age, *age);
    }
    reply.is_overtaken = reply.age && *reply.age <= attempt.request.timing.elapsed;
    if (reply.is_overtaken) {
      hit_probe<"server.resend_reservation_refused">();
    } else if (!reservations_.try_reserve(attempt.session->id, attempt.write_id, attempt.target,
                                          context_.now(), attempt.get_start_time())) {
      hit_probe<"server.resend_reservation_refused">();
      attempt.send_error(
          make_refusal(Refusal::kConditionFailed, "another call overlaps the piece"));
      return;
    } else {
      hit_probe<"server.resend_reserved">();
    }
  }
  attempt.session->connection->send_reply(attempt.request_id, reply);
}

ConflictAges WriteOrderer::find_record_ages(const WriteAttempt& attempt, const FileRange& target,
                                            const std::vector<Version>& newer_versions,
                                            TimePoint now) const {
  const WriteAges& ages = groups_.get_state(group_).ages;
  const WriteTiming& timing = attempt.request.timing;
  std::vector<Version> tombstones = context_.store.list_newer_tombstones(
      group_, target.inode, target.get_ranges(), attempt.request.fence);
  for (const UncommittedWrite& write : log_->get_uncommitted()) {
    if (write.attempt.is_tombstone()) tombstones.push_back(write.record.extent.version);
  }
  const Version marker = markers_ ? markers_->get_version(target.inode) : Version{};
  ConflictAges result;
  for (const Version version : newer_versions) {
    const std::optional<RecordAge> record = ages.find_record_age(version, now);
    const auto is_record_of = [&](const OwnPiece& piece) {
      return piece.version == version ||
             (record &&
              record->write_id == WriteId{attempt.write_id.session, piece.request_number});
    };
    if (std::ranges::any_of(timing.own_pieces, is_record_of)) continue;
    if (version == marker) {
      ages.merge_markers_into(result, make_marker_id(target.inode), attempt.request.fence, marker,
                              groups_.get_entry(group_).epoch_ends, now);
    } else if (std::ranges::binary_search(tombstones, version)) {
      ages.merge_tombstone_into(result, version, now);
    } else {
      ages.merge_into(result, version, {attempt.write_id.session, timing.first_request_number}, now,
                      target.get_ranges());
    }
  }
  // A marker has replaced no record, so it hides none of the piece's earlier attempts.
  if (std::ranges::count(newer_versions, marker) < std::ssize(newer_versions) &&
      may_have_expired(attempt.request))
    result.expired_age = ages.get_order_age(context_.store.get_expired_version(group_), now);
  return result;
}

void WriteOrderer::send_conflict(const WriteAttempt& attempt,
                                 const std::vector<Version>& newer_versions) {
  hit_probe<"server.conflict">();
  ++context_.metrics.conflict_count;
  const WriteRequest& request = attempt.request;
  // These lower bounds must not be measured after `now`.
  const std::optional<Duration> failover_age = groups_.find_failover_age(group_, request.fence);
  std::vector<ConflictAges> range_ages;
  for (const ByteRange range : request.compared_ranges) {
    const FileRange part{attempt.target.inode, range};
    const auto newer = find_records_above_fence(attempt, part);
    range_ages.push_back(newer ? find_record_ages(attempt, part, newer->versions, context_.now())
                               : ConflictAges{.age = 0s});
  }
  const TimePoint now = context_.now();
  Conflict conflict{.ticket = ++last_ticket_number_,
                    .ages = find_record_ages(attempt, attempt.target, newer_versions, now),
                    .failover_age = failover_age,
                    .fence = get_fence(),
                    .range_ages = std::move(range_ages)};
  if (const auto start = request.timing.min_start_time;
      start && start->clock_id == context_.get_clock_id()) {
    conflict.start_fence = std::min(
        conflict.fence, groups_.get_state(group_).ages.find_version_at(TimePoint(start->time)));
  }
  tickets_.merge_into(conflict, attempt.target, attempt.write_id, now,
                      request.timing.first_request_number);

  const bool has_payload = request.payload_source != PayloadSource::kTicket;
  conflict.is_payload_retained = tickets_.issue({
      .number = conflict.ticket,
      .connection_id = attempt.session->id,
      .write_id = attempt.write_id,
      .target = attempt.target,
      .start_time = attempt.get_start_time(),
      .issue_time = now,
      .priority_deadline = now + compute_priority_time(ticket_round_trip_, request.conflict_count),
      .payload = has_payload ? std::optional(request.payload) : std::nullopt,
  });
  schedule_timer(now + kTicketLifetime);
  owner_.send_reply(attempt, conflict, now);
}

}  // namespace ldfs
