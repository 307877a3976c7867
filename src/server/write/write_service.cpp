#include "server/write/write_service.h"

#include "protocol/layout.h"
#include "server/write/write_age_file.h"

namespace ldfs {
namespace {

constexpr Duration kFenceInterval = 250ms;
// Two calls count as concurrent if the other started at most this long before the attempt's call.
constexpr Duration kConcurrencyMargin = 500ms;
constexpr Duration kConflictRetentionTime = 5s;

Status check_append(const WriteRequest& request, uint64_t max_size) {
  const FileLayout& layout = request.capability.layout;
  const ByteRange range = request.range;
  if (!range.empty() && range.size() <= layout.stripe_size && range.begin <= kMaxAppendOffset &&
      max_size < get_stripe(layout, range.begin).end && request.range_table.empty()) {
    return OkStatus();
  }
  return make_error(EINVAL, "invalid append of [{}, {}) with max_size {}", range.begin, range.end,
                    max_size);
}

Status check_compared_ranges(const WriteRequest& request) {
  uint64_t offset = request.range.begin;
  for (const ByteRange& range : request.compared_ranges) {
    if (range.empty() || range.begin < offset || range.end > request.range.end ||
        request.compared_ranges.size() > kMaxListRanges) {
      return make_error(EINVAL, "invalid compared range [{}, {}) among {}", range.begin, range.end,
                        request.compared_ranges.size());
    }
    offset = range.end;
  }
  return OkStatus();
}

}  // namespace

WriteService::WriteService(ServerContext& context, GroupTable& groups)
    : context_(context),
      groups_(groups),
      link_handlers_{
          .on_connect = [this](BackupLink& link) { handle_connect(link); },
          .on_acknowledge = [this](BackupLink& link,
                                   const auto& versions) { handle_acknowledge(link, versions); },
      },
      advancing_(context.runtime.clock, [this] { advance_orderers(); }) {
  context.age_file.attach_groups(groups);
}

// The first orderers get scarce space and credit first, so the start rotates.
void WriteService::advance_orderers() {
  auto position = orderers_.upper_bound(first_advanced_group_);
  for (size_t count = 0; count < orderers_.size(); ++count, ++position) {
    if (position == orderers_.end()) position = orderers_.begin();
    if (count == 0) first_advanced_group_ = position->first;
    position->second.advance(durable_sequence_);
  }
}

Status WriteService::validate_request(Session& session, const WriteRequest& request) const {
  LDFS_RETURN_IF_ERROR(
      check_access(context_.options.cluster_key, session, request.capability, Access::kWrite));
  const FileLayout& layout = request.capability.layout;
  const ByteRange range = request.range;
  LDFS_RETURN_IF_ERROR(check_compared_ranges(request));
  if (request.timing.own_pieces.size() > kMaxOwnPieces) {
    return make_error(EINVAL, "own_pieces has {} elements, expected at most {}",
                      request.timing.own_pieces.size(), kMaxOwnPieces);
  }
  if (request.accepts_equal_bytes) {
    if (!request.capability.can_compare)
      return make_error(EACCES, "accepts_equal_bytes needs read permission");
    if (!request.is_conditional || request.is_truncate || request.size_condition || request.seal)
      return make_error(EINVAL, "accepts_equal_bytes needs a conditional, positional write");
  }
  if (request.is_truncate) {
    if (range.empty() || range.end != kMaxFileSize || request.group >= layout.group_count ||
        !request.range_table.empty()) {
      return make_error(EINVAL, "invalid truncate of [{}, {}) in group {}", range.begin, range.end,
                        request.group);
    }
    return OkStatus();
  }
  const RangeList ranges(range, request.range_table);
  const bool is_renewal = request.size_condition && request.seal;
  LDFS_RETURN_IF_ERROR(request.size_condition && !is_renewal
                           ? check_append(request, request.size_condition->max_size)
                           : check_piece_ranges(layout, ranges));
  if (request.group != locate_group(layout, is_renewal ? range.begin - 1 : range.begin)) {
    return make_error(EINVAL, "offset {} is not in group {}", range.begin, request.group);
  }
  if (request.payload_source == PayloadSource::kTicket) {
    if (!request.is_conditional && !request.size_condition && !request.seal) return OkStatus();
    return make_error(EINVAL, "a conditional or sealed write needs its payload");
  }
  if (request.payload.data.size() != ranges.count_bytes()) {
    return make_error(EINVAL, "the payload has {} bytes, expected {}", request.payload.data.size(),
                      ranges.count_bytes());
  }
  if (!request.payload.has_valid_checksum()) {
    return make_refusal(Refusal::kCorruptPayload, "the payload does not match its checksum");
  }
  return OkStatus();
}

Status WriteService::handle_write(const std::shared_ptr<Session>& session, Frame frame,
                                  WriteRequest request) {
  LDFS_RETURN_IF_ERROR(validate_request(*session, request));
  const bool is_resend_reservation = frame.type == MessageType::kReserveResend;
  if (is_resend_reservation && (request.is_conditional || request.size_condition || request.seal)) {
    return make_error(EINVAL, "a conditional or sealed write cannot reserve its resend");
  }
  const InodeId inode = request.capability.layout.inode;
  if (!groups_.is_primary(request.group)) return groups_.can_serve(request.group, inode).status();
  if (request.is_truncate) {
    request.payload = {};
    request.payload_source = PayloadSource::kRequest;
  } else if (request.seal) {
    if (!request.range_table.empty()) return make_error(EINVAL, "an overhang cannot be a list");
    LDFS_RETURN_IF_ERROR(unseal_overhang(context_.options.cluster_key, inode, request.range.begin,
                                         *request.seal, request.payload));
    request.payload_source = PayloadSource::kRequest;
  }
  LDFS_RETURN_IF_ERROR(
      context_.recovery.get_files().record_file(request.capability, request.group));
  const std::optional<ServerTime> start = request.timing.max_start_time;
  const TimePoint max_start_time = start && start->boot_id == context_.self.boot_id
                                       ? TimePoint(std::max(start->time, Duration::zero()))
                                       : TimePoint::max();
  WriteOrderer& orderer = orderers_.at(request.group);
  orderer.submit({
      .target = {inode, request.range, request.range_table},
      .write_id = {session->connection->get_session(), request.request_number},
      .request = std::move(request),
      .session = session,
      .request_id = frame.request_id,
      .reservation = std::move(frame.reservation),
      .arrival_time = frame.arrival_time,
      .max_start_time = max_start_time,
      .is_resend_reservation = is_resend_reservation,
  });
  return OkStatus();
}

void WriteService::handle_close(const Session& session) {
  for (auto& [group, orderer] : orderers_) orderer.handle_close(session);
}

void WriteService::send_reply(const WriteAttempt& attempt, std::optional<Conflict> conflict,
                              TimePoint now) {
  Session& session = *attempt.session;
  WriteReply reply{.map_revision = groups_.get_map().get_revision(),
                   .conflict = conflict,
                   .append_offset = attempt.append_offset,
                   .record_version = attempt.record_version,
                   .server_time = context_.get_server_time(now),
                   .hidden_overhang = attempt.hidden_overhang};
  if (now - session.fence_time >= kFenceInterval) {
    session.fence_time = now;
    reply.fences = list_fences();
  } else if (groups_.is_primary(attempt.request.group)) {
    reply.fences = {{attempt.request.group, get_fence(attempt.request.group)}};
  }
  if (const auto time = attempt.request.timing.min_start_time;
      attempt.request.timing.requests_fences && time && time->boot_id == context_.self.boot_id) {
    reply.requested_fences = list_fences();
    for (auto& [group, fence] : reply.requested_fences) {
      if (TimePoint(time->time) >= now) break;
      fence = std::min(fence, groups_.get_state(group).ages.find_version_at(TimePoint(time->time)));
    }
  }
  context_.recovery.get_files().send_reply(attempt.request.capability.layout.inode,
                                           session.connection, attempt.request_id, reply);
  const auto is_concurrent = [&](std::optional<Duration> age) {
    return age && *age < now - attempt.get_start_time() + kConcurrencyMargin;
  };
  if (conflict && (is_concurrent(conflict->ages.age) || is_concurrent(conflict->ticket_age))) {
    groups_.get_state(attempt.request.group).conflict_expiry_time = now + kConflictRetentionTime;
  }
  if (!conflict && attempt.request.truncate_signal == TruncateSignal::kNone) {
    context_.count_request(session, attempt.request.capability, Access::kWrite,
                           attempt.request.payload.data.size(), {attempt.arrival_time, now});
  }
}

void WriteService::handle_group_change(GroupId group) {
  if (groups_.is_primary(group)) {
    orderers_.try_emplace(group, context_, groups_, static_cast<Owner&>(*this), group);
  }
  if (const auto found = orderers_.find(group); found != orderers_.end()) {
    found->second.handle_group_change();
  }
}

void WriteService::handle_durable(uint64_t sequence) {
  durable_sequence_ = sequence;
  advancing_.schedule();
}

void WriteService::release_memory() {
  for (auto& [group, orderer] : orderers_) orderer.release_memory();
}

Version WriteService::get_fence(GroupId group) const {
  if (groups_.is_primary(group)) return orderers_.at(group).get_fence();
  const Epoch epoch = groups_.get_entry(group).write_epoch;
  return {epoch, context_.store.get_commit_index(group, epoch)};
}

std::vector<GroupVersion> WriteService::list_fences() const {
  std::vector<GroupVersion> fences;
  for (const auto& [group, orderer] : orderers_) {
    // An unrecoverable group is listed so that clients send their writes and get EIO.
    if (groups_.is_primary(group) &&
        (groups_.is_complete(group) || groups_.get_state(group).is_unrecoverable)) {
      fences.push_back({group, orderer.get_fence()});
    }
  }
  return fences;
}

PeerReports WriteService::get_peer_reports() const {
  PeerReports reports = peer_reports_;
  for (const auto& [group, orderer] : orderers_) {
    if (const ReplicatedLog* log = orderer.get_active_log()) log->report_stalls(reports);
  }
  return reports;
}

std::shared_ptr<BackupLink> WriteService::get_link(const Member& backup, GroupId group) {
  const std::pair key(backup.server, locate_shard(group, backup.get_shard_count()));
  std::shared_ptr<BackupLink> link = links_[key].lock();
  if (!link) {
    link = std::make_shared<BackupLink>(context_, groups_, key.first, key.second, link_handlers_);
    links_[key] = link;
  }
  return link;
}

ReplicatedLog* WriteService::find_active_log(GroupId group, Epoch epoch) {
  const auto found = orderers_.find(group);
  ReplicatedLog* log = found == orderers_.end() ? nullptr : found->second.get_active_log();
  return log != nullptr && log->get_epoch() == epoch ? log : nullptr;
}

void WriteService::handle_connect(BackupLink& link) {
  for (auto& [group, orderer] : orderers_) {
    if (ReplicatedLog* log = orderer.get_active_log()) log->resend_unacknowledged(link);
  }
}

void WriteService::handle_acknowledge(BackupLink& link, const std::vector<GroupVersion>& versions) {
  for (const auto& [group, version] : versions) {
    if (ReplicatedLog* log = find_active_log(group, version.epoch)) {
      log->acknowledge(link, version.index, peer_reports_[link.get_server()]);
    }
  }
  advancing_.schedule();
}

}  // namespace ldfs
