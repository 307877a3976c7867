#include "server/replication/backup_service.h"

#include "common/file_register.h"
#include "common/probe.h"
#include "server/write/write_delay.h"

namespace ldfs {
namespace {

constexpr Duration kTimerInterval = 50ms;
// How long a silent primary keeps its credit, without and with an active group on this server.
constexpr Duration kFormerPrimaryCreditTimeout = 200ms;
constexpr Duration kActivePrimaryCreditTimeout = 5s;

}  // namespace

BackupService::BackupService(ServerContext& context, GroupTable& groups)
    : context_(context), groups_(groups), timer_(context.runtime.clock) {
  handle_timer();
}

StatusOr<BackupService::PrimaryLink*> BackupService::find_link(uint64_t session_id) {
  const auto found = links_.find(session_id);
  if (found == links_.end()) return make_error(EPROTO, "expected OpenReplication");
  return &found->second;
}

Status BackupService::handle(Session& session, const OpenReplication& message) {
  uint64_t inherited_bytes = 0;
  const auto predecessor = std::ranges::find(
      links_, message.link_id, [](const auto& entry) { return entry.second.origin.link_id; });
  if (predecessor != links_.end()) {
    if (predecessor->second.origin.connection_number >= message.connection_number) {
      return make_error(ESTALE, "the primary has opened a newer connection");
    }
    hit_probe<"server.credit_inherited">();
    inherited_bytes = predecessor->second.credit.get_reserved_bytes();
    links_.erase(predecessor);
  }
  PrimaryLink& link = links_.try_emplace(session.id, context_.credit_pool).first->second;
  link.origin = message;
  link.clock.record_message(message.send_time, context_.now());
  link.connection = session.connection;
  link.needed_bytes = inherited_bytes;
  send_acknowledge(link);
  return OkStatus();
}

Status BackupService::handle(Session& /*session*/, const AnnounceEpoch& message) {
  groups_.apply_entry(message.group);
  return OkStatus();
}

Status BackupService::handle(Session& session, Append message) {
  const StatusOr<PrimaryLink*> found = find_link(session.id);
  if (!found.ok()) return found.status();
  PrimaryLink& link = **found;
  const Record& record = message.record;
  const GroupVersion position{record.group, record.extent.version};
  const uint64_t cost = get_record_cost(record.extent);
  link.credit.note_spent(cost);

  if (!message.record.extent.verify_payload()) {
    return make_error(EBADMSG, "a record of group {} does not match its checksum", record.group);
  }
  HeldRecord& held = link.held[position.group][position.version];
  link.credit.release_space(held.cost);  // Nonzero for a duplicate.
  link.credit.hold_space(cost);
  const TimePoint max_send_time = link.clock.record_message(message.send_time, context_.now());
  held = {std::move(message), cost, max_send_time};
  store_held_records(link, position.group);
  return OkStatus();
}

void BackupService::store_held_records(PrimaryLink& link, GroupId group) {
  std::map<Version, HeldRecord>& held = link.held[group];
  while (!held.empty()) {
    auto& [version, first] = *held.begin();
    const bool is_active = groups_.is_active(group, version.epoch);
    // A record that is stored is acknowledged, so it would add to the deferred commits.
    if (is_active && !deferred_commits_.empty()) return;
    link.credit.release_space(first.cost);
    if (is_active) store_record(link, std::move(first.message), first.max_send_time);
    held.erase(held.begin());
  }
}

void BackupService::store_record(PrimaryLink& link, Append message, TimePoint max_send_time) {
  const GroupId group = message.record.group;
  const Version version = message.record.extent.version;
  const uint64_t data_size = message.record.extent.get_data_size();
  const uint64_t cost = get_record_cost(message.record.extent);
  Version& last_version = last_versions_[group];
  if (version > last_version) {
    const uint64_t last_index = last_version.epoch == version.epoch ? last_version.index : 0;
    // Credit covers the space, unless another user of the file system has taken it.
    if (version.index != last_index + 1 || !context_.has_space(cost)) {
      groups_.seal(group);
      return;
    }
    last_version = version;
    const TimePoint now = context_.now();
    WriteAges& ages = groups_.get_state(group).ages;
    TimePoint start_time = max_send_time - message.age;
    if (message.start_origin) {
      start_time =
          std::min(start_time, ages.find_min_start_time(*message.start_origin, now).value_or(now));
    }
    ages.add_record(version, message.record.write_id, start_time, now, message.record.extent);
    context_.write_reporter.add_record(message.record);
    context_.metrics.replicated_bytes += data_size;
    last_sequence_ = context_.store.append(std::move(message.record),
                                           get_max_write_delay(message.is_bulk, message.age),
                                           context_.make_record_times(start_time, now));
  }
  link.credit.start_write(cost);
  link.unsynced.push_back({{group, version}, last_sequence_, cost});
  if (last_sequence_ <= durable_sequence_) handle_durable(durable_sequence_);
}

Status BackupService::handle(Session& /*session*/, const Commit& message) {
  if (deferred_commits_.empty() && commit_budget_.can_commit()) {
    apply_commit(message);
  } else {
    deferred_commits_.push_back(message);
  }
  return OkStatus();
}

void BackupService::apply_commit(const Commit& message) {
  if (message.version.index != 0 && groups_.is_active(message.group, message.version.epoch)) {
    context_.store.commit(message.group, message.version);
    context_.write_reporter.commit_records(message.group, message.version);
  }
}

void BackupService::apply_deferred_commits() {
  for (; !deferred_commits_.empty(); deferred_commits_.pop_front()) {
    if (!commit_budget_.can_commit()) return;
    apply_commit(deferred_commits_.front());
  }
  for (auto& [session_id, link] : links_) {
    for (const auto& [group, records] : link.held) store_held_records(link, group);
  }
}

Status BackupService::handle(Session& session, const RequestCredit& message) {
  const StatusOr<PrimaryLink*> found = find_link(session.id);
  if (!found.ok()) return found.status();
  PrimaryLink& link = **found;
  link.credit.note_spent(message.returned_bytes);
  link.needed_bytes = message.needed_bytes;
  link.silent_since.reset();
  if (link.unsynced.empty()) send_acknowledge(link);
  return OkStatus();
}

Status BackupService::handle(Session& session, const ReportClock& message) {
  const StatusOr<PrimaryLink*> found = find_link(session.id);
  if (!found.ok()) return found.status();
  PrimaryLink& link = **found;
  link.clock.record_message(message.send_time, context_.now());
  if (link.unsynced.empty()) send_acknowledge(link);
  return OkStatus();
}

void BackupService::handle_close(const Session& session) {
  const auto found = links_.find(session.id);
  if (found == links_.end()) return;
  PrimaryLink& link = found->second;
  link.connection.reset();
  link.silent_since = link.silent_since.value_or(context_.now());
  link.held.clear();
  link.unsynced.clear();
}

void BackupService::handle_durable(uint64_t sequence) {
  durable_sequence_ = sequence;
  for (auto& [session_id, link] : links_) {
    std::vector<GroupVersion> versions;
    while (!link.unsynced.empty() && link.unsynced.front().store_sequence <= sequence) {
      const UnsyncedRecord& record = link.unsynced.front();
      if (!versions.empty() && versions.back().group == record.position.group &&
          versions.back().version < record.position.version) {
        versions.pop_back();
      }
      versions.push_back(record.position);
      link.credit.finish_write(record.cost);
      link.unsynced.pop_front();
    }
    if (!versions.empty()) send_acknowledge(link, std::move(versions));
  }
}

CreditGrant BackupService::grant_credit(PrimaryLink& link) const {
  const StoreSpace space = context_.store.get_space();
  const uint64_t needed_bytes = link.unsynced.empty() ? std::exchange(link.needed_bytes, 0) : 0;
  CreditGrant grant =
      link.credit.grant(space.available_bytes, context_.expects_space(space), needed_bytes);
  grant.is_reserve_exhausted = !context_.has_space(kTransactionReserveBytes);
  grant.is_log_full = !context_.has_space(kTombstonesPerAdmission * get_record_cost(0));
  grant.is_reserve_low = space.transaction_bytes == 0;
  // The limit keeps it constant, and idle connections silent, while space is plentiful.
  grant.system_bytes = std::min(context_.credit_pool.get_ungranted_bytes(space.system_bytes), kMiB);
  return grant;
}

void BackupService::send_acknowledge(PrimaryLink& link, std::vector<GroupVersion> versions) {
  link.last_grant = grant_credit(link);
  link.connection->send(
      Acknowledge{std::move(versions), link.last_grant, context_.now().time_since_epoch()});
}

void BackupService::update_credit(PrimaryLink& link) const {
  const uint64_t available_bytes = context_.store.get_space().available_bytes;
  if (link.credit.has_excess(available_bytes) && has_credit_expired(link)) {
    hit_probe<"server.credit_revoked">();
    link.credit.revoke_unused();
  }
  CreditGrant grant = grant_credit(link);
  grant.is_recalled = link.credit.has_excess(available_bytes);
  if (grant.is_recalled && !link.silent_since) link.silent_since = context_.now();
  if (std::exchange(link.last_grant, grant) != grant) {
    link.connection->send(
        Acknowledge{.credit = grant, .backup_time = context_.now().time_since_epoch()});
  }
}

bool BackupService::has_credit_expired(const PrimaryLink& link) const {
  if (!link.silent_since) return false;
  const bool has_active_group = std::ranges::any_of(groups_.get_held_groups(), [&](GroupId group) {
    const GroupEntry& entry = groups_.get_entry(group);
    return groups_.is_active(group, entry.epoch) && entry.members.front() == link.origin.primary;
  });
  return context_.now() - *link.silent_since >=
         (has_active_group ? kActivePrimaryCreditTimeout : kFormerPrimaryCreditTimeout);
}

void BackupService::handle_timer() {
  std::erase_if(links_, [this](const auto& entry) {
    return !entry.second.connection && has_credit_expired(entry.second);
  });
  for (auto& [session_id, link] : links_) {
    if (link.connection) update_credit(link);
  }
  timer_.start(kTimerInterval, [this] { handle_timer(); });
}

}  // namespace ldfs
