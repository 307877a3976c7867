#include "server/write/write_service.h"

#include "common/probe.h"
#include "protocol/layout.h"

namespace ldfs {
namespace {

constexpr Duration kFenceInterval = 250ms;
// Two calls count as concurrent if the other started at most this long before the attempt's call.
constexpr Duration kConcurrencyMargin = 500ms;
constexpr Duration kConflictRetentionTime = 5s;

// Sets the chunks of `attempt`, unless the frontend has verified the payload.
Status verify_payload(WriteAttempt& attempt, const RangeList& ranges) {
  if (!attempt.chunks.empty()) return OkStatus();
  const Payload& payload = attempt.request.payload;
  const uint64_t expected_size = ranges.count_bytes();
  if (payload.data.size() != expected_size) {
    return make_error(EINVAL, "the payload has {} bytes, expected {}", payload.data.size(),
                      expected_size);
  }
  auto chunks = verify_chunks(ranges, payload);
  if (!chunks)
    return make_refusal(Refusal::kCorruptPayload, "the payload does not match its checksum");
  attempt.chunks = *std::move(chunks);
  return OkStatus();
}

// Returns the piece that an append would write at its lowest offset.
WriteRequest make_append_piece(auto& append) {
  return {.capability = append.capability,
          .group = locate_group(append.capability.layout, append.offset),
          .range = {append.offset, append.offset + append.payload.data.size()},
          .timeout = append.timeout,
          .payload = std::move(append.payload)};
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

WriteService::WriteService(ServerContext& context, GroupTable& groups, CellNetwork& cell_network,
                           Repairer& repairer, PreparedFileHandler on_prepared_file)
    : context_(context),
      groups_(groups),
      cell_network_(cell_network),
      repairer_(repairer),
      on_prepared_file_(std::move(on_prepared_file)),
      link_handlers_{
          .on_connect = [this](BackupLink& link) { handle_connect(link); },
          .on_acknowledge = [this](BackupLink& link,
                                   const auto& versions) { handle_acknowledge(link, versions); },
      },
      advancing_(context.runtime.clock, [this] { advance_orderers(); }) {}

// The first orderers get scarce space and credit first, so the start rotates.
void WriteService::advance_orderers() {
  auto position = orderers_.upper_bound(first_advanced_group_);
  for (size_t count = 0; count < orderers_.size(); ++count, ++position) {
    if (position == orderers_.end()) position = orderers_.begin();
    if (count == 0) first_advanced_group_ = position->first;
    position->second.advance(durable_sequence_);
  }
}

Status WriteService::validate_request(WriteAttempt& attempt) {
  const WriteRequest& request = attempt.request;
  const FileLayout& layout = request.capability.layout;
  const ByteRange range = request.range;
  LDFS_RETURN_IF_ERROR(check_compared_ranges(request));
  if (request.timing.own_pieces.size() > kMaxOwnPieces) {
    return make_error(EINVAL, "own_pieces has {} elements, expected at most {}",
                      request.timing.own_pieces.size(), kMaxOwnPieces);
  }
  if (request.timing.piece_starts.size() > kMaxCombinedPieces) {
    return make_error(EINVAL, "piece_starts has {} elements, expected at most {}",
                      request.timing.piece_starts.size(), kMaxCombinedPieces);
  }
  if (request.accepts_equal_bytes && !request.capability.can_compare)
    return make_error(EACCES, "accepts_equal_bytes needs read permission");
  const RangeList ranges(range, request.range_table);
  LDFS_RETURN_IF_ERROR(check_piece_ranges(layout, ranges));
  if (request.group != locate_group(layout, range.begin))
    return make_error(EINVAL, "offset {} is not in group {}", range.begin, request.group);
  if (request.payload_source != PayloadSource::kTicket) return verify_payload(attempt, ranges);
  // The chunks of such bytes would be stored with the ticket's payload.
  if (!request.payload.data.empty()) {
    return make_error(EINVAL, "a request for the payload of its ticket has {} bytes, expected 0",
                      request.payload.data.size());
  }
  if (!request.accepts_equal_bytes) return OkStatus();
  return make_error(EINVAL, "accepts_equal_bytes needs the payload");
}

Status WriteService::check_write_access(Session& session, const Capability& capability) const {
  // The successors of these managers would replay a change that fails.
  if (is_system_inode(capability.layout.inode) &&
      capability.manager_ballot < context_.recovery.get_ballot()) {
    hit_probe<"server.superseded_system_write">();
    return make_error(EIO, "the server has accepted a ballot above the manager's, {:x}",
                      capability.manager_ballot);
  }
  return check_access(context_.options.cluster_key, session, capability, Access::kWrite);
}

Status WriteService::handle_write(const std::shared_ptr<Session>& session, Frame frame,
                                  WriteRequest&& request) {
  LDFS_RETURN_IF_ERROR(check_write_access(*session, request.capability));
  const bool is_resend_reservation = frame.type == MessageType::kReserveResend;
  if (is_resend_reservation && request.accepts_equal_bytes)
    return make_error(EINVAL, "a piece with accepts_equal_bytes cannot reserve its resend");
  const std::optional<ServerTime> start = request.timing.max_start_time;
  const TimePoint max_start_time = start && start->clock_id == context_.get_clock_id()
                                       ? TimePoint(std::max(start->time, Duration::zero()))
                                       : TimePoint::max();
  if (max_start_time == TimePoint::max() || request.accepts_equal_bytes)
    request.timing.piece_starts.clear();
  return submit_attempt(session, std::move(frame),
                        {.request = std::move(request),
                         .max_start_time = max_start_time,
                         .is_resend_reservation = is_resend_reservation});
}

Status WriteService::handle_write(const std::shared_ptr<Session>& session, Frame frame,
                                  AppendRecordRequest request) {
  LDFS_RETURN_IF_ERROR(check_write_access(*session, request.capability));
  const uint64_t max_offset = request.condition.max_offset;
  if (request.offset > kMaxAppendOffset || max_offset < request.offset ||
      request.payload.data.size() >
          subtract_saturating(get_stripe(request.capability.layout, request.offset).end,
                              max_offset)) {
    return make_error(EINVAL, "invalid append of {} bytes at an offset from {} to {}",
                      request.payload.data.size(), request.offset, max_offset);
  }
  WriteRequest piece = make_append_piece(request);
  piece.request_number = request.request_number;
  piece.low_water_mark = request.low_water_mark;
  piece.fence = request.fence;
  piece.has_unanswered_attempt = request.has_unanswered_attempt;
  return submit_attempt(session, std::move(frame),
                        {.request = std::move(piece), .append_condition = request.condition});
}

Status WriteService::handle_write(const std::shared_ptr<Session>& session, Frame frame,
                                  StageAppendRequest request) {
  LDFS_RETURN_IF_ERROR(check_write_access(*session, request.capability));
  if (request.transaction == 0) return make_error(EINVAL, "a staged piece needs a transaction");
  return submit_attempt(
      session, std::move(frame),
      {.request = make_append_piece(request), .staging_transaction = request.transaction});
}

Status WriteService::submit_attempt(const std::shared_ptr<Session>& session, Frame frame,
                                    WriteAttempt&& attempt) {
  const WriteRequest& request = attempt.request;
  context_.metrics.submitted_bytes += request.payload.data.size();
  attempt.chunks = std::move(frame.verified_chunks);
  LDFS_RETURN_IF_ERROR(validate_request(attempt));
  const GroupId group = request.group;
  const InodeId inode = request.capability.layout.inode;
  if (!groups_.is_primary(group)) return groups_.can_serve(group, inode).status();
  LDFS_RETURN_IF_ERROR(context_.recovery.get_files().record_file(request.capability, group));
  attempt.target = {inode, request.range, request.range_table};
  if (attempt.staging_transaction == 0)
    attempt.write_id = {session->connection->get_session(), request.request_number};
  attempt.session = session;
  attempt.request_id = frame.request_id;
  attempt.reservation = std::move(frame.reservation);
  attempt.arrival_time = frame.arrival_time;
  orderers_.at(group).submit(std::move(attempt));
  return OkStatus();
}

void WriteService::handle_close(const Session& session) {
  for (auto& [group, orderer] : orderers_) orderer.handle_close(session);
}

void WriteService::send_reply(const WriteAttempt& attempt, std::optional<Conflict> conflict,
                              TimePoint now) {
  Session& session = *attempt.session;
  const Capability& capability = attempt.request.capability;
  FileRecorder& files = context_.recovery.get_files();
  if (!conflict) {
    context_.count_request(session, capability, Access::kWrite, attempt.request.payload.data.size(),
                           {attempt.arrival_time, now});
  }
  if (attempt.is_append()) {
    files.send_reply(capability.layout.inode, session.connection, attempt.request_id,
                     AppendRecordReply{attempt.target.range.begin});
    return;
  }
  WriteReply reply{.map_revision = groups_.get_map().get_revision(),
                   .conflict = conflict,
                   .record_version = attempt.record_version,
                   .server_time = context_.get_server_time(now)};
  if (!conflict)
    reply.known_update_time = context_.write_reporter.find_update_time(capability.layout.inode);
  if (now - session.fence_time >= kFenceInterval) {
    session.fence_time = now;
    reply.fences = list_fences();
  } else if (groups_.is_primary(attempt.request.group)) {
    reply.fences = {{attempt.request.group, get_fence(attempt.request.group)}};
  }
  // All pieces that a call sends before its first reply ask for the same fences.
  const WriteTiming& timing = attempt.request.timing;
  if (const auto time = timing.min_start_time;
      timing.requests_fences && time && time->clock_id == context_.get_clock_id() &&
      session.fenced_call != std::pair(timing.first_request_number, time->time)) {
    session.fenced_call = {timing.first_request_number, time->time};
    reply.requested_fences = list_fences();
    for (auto& [group, fence] : reply.requested_fences) {
      if (TimePoint(time->time) >= now) break;
      fence = std::min(fence, groups_.get_state(group).ages.find_version_at(TimePoint(time->time)));
    }
  }
  files.send_reply(capability.layout.inode, session.connection, attempt.request_id, reply);
  const auto is_concurrent = [&](std::optional<Duration> age) {
    return age && *age < now - attempt.get_start_time() + kConcurrencyMargin;
  };
  if (conflict && (is_concurrent(conflict->ages.age) || is_concurrent(conflict->ticket_age))) {
    groups_.get_state(attempt.request.group).conflict_expiry_time = now + kConflictRetentionTime;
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

WriteOrderer* WriteService::find_active_orderer(GroupId group) {
  const auto found = orderers_.find(group);
  const bool is_active = found != orderers_.end() && found->second.get_active_log() != nullptr;
  return is_active ? &found->second : nullptr;
}

ReplicatedLog* WriteService::find_active_log(GroupId group, Epoch epoch) {
  WriteOrderer* const orderer = find_active_orderer(group);
  ReplicatedLog* log = orderer == nullptr ? nullptr : orderer->get_active_log();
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
