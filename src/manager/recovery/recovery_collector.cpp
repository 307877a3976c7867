#include "manager/recovery/recovery_collector.h"

#include <absl/strings/str_join.h>

#include "common/log.h"
#include "manager/recovery/history_guard.h"
#include "protocol/admin_messages.h"
#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRequestTimeout = 10s;
// The first servers to answer may not know of all others. Within this time, all have made an offer.
constexpr Duration kMinQuietTime = 2s;
// Between two polls of the event loop. A server closes a connection that is silent for 2 s.
constexpr size_t kMaxMergedFileCount = 16384;

Task<Status> store_on_shard(std::shared_ptr<Connection> connection, const ManagerHistory& history,
                            const RecoveryRecord& record) {
  LDFS_CO_RETURN_IF_ERROR(
      (co_await connection->call(AcceptHistoryRequest{history}, kRequestTimeout)).status());
  co_return (co_await connection->call(AddRecoveryRecordRequest{record}, kRequestTimeout)).status();
}

}  // namespace

Task<StatusOr<CollectedState>> RecoveryCollector::collect_state() {
  auto acceptor = Acceptor::listen(
      runtime_, {options_.listen_address, options_.cluster_key},
      [this](std::shared_ptr<Connection> connection) { accept_connection(std::move(connection)); });
  LDFS_CO_RETURN_IF_ERROR(acceptor.status());
  acceptor_ = *std::move(acceptor);

  Clock& clock = runtime_.clock;
  for (progress_time_ = clock.now();; co_await sleep_for(clock, kPollInterval)) {
    Status status;
    for (Source& source : sources_) {
      if (!source.offer || source.is_read || source.connection->is_closed()) continue;
      const Status result = add_context(co_await read_report(source), source.offer->server_name);
      if (get_errno(result) == EEXIST) co_return result;
      if (result.ok()) progress_time_ = clock.now();
      status.Update(result);
    }
    const Duration quiet_time = clock.now() - progress_time_;
    if (quiet_time < kMinQuietTime) continue;
    if (!state_.record.is_migrated) status.Update(co_await read_newest_copy());
    status.Update(check_servers());
    // Empty disks name no server, so they do not show that all have answered.
    if (state_.journals.servers.empty()) {
      status.Update(make_error(ENODATA, "only servers with empty disks have answered"));
    }
    if (status.ok()) break;
    if (clock.now() - progress_time_ >= options_.timeout) co_return status;
  }
  LDFS_CO_RETURN_IF_ERROR(choose_history());
  state_.record.servers = get_recorded_servers();
  if (NamespaceImage* image = find_image(); image != nullptr && !state_.record.is_migrated) {
    state_.image = std::move(*image);
  }
  copies_.clear();
  co_return std::move(state_);
}

Task<Status> RecoveryCollector::store_record(ManagerHistory history, RecoveryRecord record) {
  Clock& clock = runtime_.clock;
  std::set<DiskId> pending_stores;
  for (const auto& [shard, store_id] : store_ids_) pending_stores.insert(store_id);
  Status status = make_error(ETIMEDOUT, "no server has reconnected");
  for (const TimePoint deadline = clock.now() + options_.timeout;;) {
    std::vector<const Source*> recipients;
    std::vector<Task<Status>> calls;
    for (const Source& source : sources_) {
      if (!source.offer || !pending_stores.contains(source.offer->store_id)) continue;
      if (source.connection->is_closed()) continue;
      recipients.push_back(&source);
      calls.push_back(store_on_shard(source.connection, history, record));
    }
    const auto replies = co_await wait_for_all(clock, std::move(calls));
    for (size_t index = 0; index < replies.size(); ++index) {
      // One success suffices, because a full disk must not prevent the recovery.
      if (!status.ok()) status = replies[index];
      if (replies[index].ok() || !recipients[index]->connection->is_closed()) {
        pending_stores.erase(recipients[index]->offer.value().store_id);
      }
    }
    if (pending_stores.empty() || clock.now() >= deadline) break;
    co_await sleep_for(clock, kPollInterval);
  }
  co_return add_context(status, "no server recorded the recovery");
}

void RecoveryCollector::accept_connection(std::shared_ptr<Connection> connection) {
  Source& source = sources_.emplace_back(Source{std::move(connection)});
  source.connection->set_handlers({[this, &source](const Frame& frame) {
    Connection& peer = *source.connection;
    const auto offer = decode<OfferRecoveryDataRequest>(frame.body);
    if (frame.type != OfferRecoveryDataRequest::kType || !offer.ok() ||
        peer.get_peer_identity().role != Role::kServer ||
        options_.omitted_servers.contains(offer->server_name)) {
      peer.send_error(frame.request_id, make_outcome_error(RequestOutcome::kUnknown,
                                                           "`ldfs manager recover` is running"));
      return;
    }
    source.offer = *offer;
    peer.send_reply(frame.request_id, EmptyReply{});
  }});
}

Task<Status> RecoveryCollector::read_report(Source& source) {
  std::string bytes;
  while (true) {
    const StatusOr<Buffer> page = co_await read_page(source, {std::nullopt, bytes.size()});
    LDFS_CO_RETURN_IF_ERROR(page.status());
    if (page->empty()) break;
    bytes += page->view();
  }
  StatusOr<RecoveryReport> report = decode<RecoveryReport>(MessageBody(Buffer::copy_from(bytes)));
  LDFS_CO_RETURN_IF_ERROR(report.status());

  const auto& [name, shard_index, shard_count, store_id, location] = source.offer.value();
  if (store_ids_.try_emplace({name, shard_index}, store_id).first->second != store_id) {
    co_return make_error(EEXIST, "two disks answer under this name; stop the obsolete server");
  }
  CollectedDisk& disk = state_.disks[name];
  disk.shard_count = shard_count;
  disk.location = location;
  if (disk.reported_shards.insert(shard_index).second) disk.disk_id ^= store_id;
  std::ranges::move(report->groups, std::back_inserter(disk.groups));
  const std::vector<StoredFile> files = std::exchange(report->journal.files, {});
  state_.journals.merge_record(std::move(report->journal));
  for (std::span remainder(files); !remainder.empty();) {
    const auto batch = remainder.first(std::min(remainder.size(), kMaxMergedFileCount));
    state_.journals.merge_record({.files = {batch.begin(), batch.end()}});
    remainder = remainder.subspan(batch.size());
    co_await sleep_for(runtime_.clock, 0s);
  }
  state_.map_revision = std::max(state_.map_revision, report->position.revisions.map_revision);
  // On a full file system, only the history shows the revision of a previous recovery.
  for (const ManagerRun& run : report->history.runs) {
    if (run.end == ManagerRun().end) continue;
    state_.map_revision = std::max(state_.map_revision, run.end.map_revision);
  }
  state_.feature_level = std::max(state_.feature_level, report->feature_level);
  if (report->manager_record.store_revision > state_.record.store_revision) {
    state_.record = std::move(report->manager_record);
  }
  disk.positions.push_back(report->position);
  histories_.try_emplace(report->history.ballot, report->history);
  // The shard has reconnected or restarted, and the new report replaces its list of copies.
  for (Source& other : sources_) {
    if (other.offer && other.offer->store_id == store_id) other.copies.clear();
  }
  source.copies = std::move(report->copies);
  source.is_read = true;
  co_return OkStatus();
}

// Reads each holder's file of the newest copy, since they may end at different commits.
Task<Status> RecoveryCollector::read_newest_copy() {
  std::multimap<NamespaceCopyId, Source*, std::greater<>> candidates;
  for (Source& source : sources_) {
    for (const NamespaceCopyId id : source.copies) candidates.emplace(id, &source);
  }
  // A damaged file is read again once another has supplied the damaged frame.
  for (bool has_advanced = true; std::exchange(has_advanced, false);) {
    for (const auto& [id, source] : std::exchange(candidates, {})) {
      if (find_image() != nullptr && id < copies_.rbegin()->first) break;
      const std::string& name = source->offer.value().server_name;
      const uint64_t decoded_size = copies_[id].get_decoded_size();
      const Status status = co_await read_copy(*source, id);
      has_advanced |= copies_[id].get_decoded_size() > decoded_size;
      if (get_errno(status) == EIO) {
        log_warning("the copy of the namespace on server {:?} is damaged: {}", name,
                    get_message(status));
        candidates.emplace(id, source);
      } else {
        LDFS_CO_RETURN_IF_ERROR(add_context(status, name));
      }
      std::erase(source->copies, id);
    }
  }
  co_return OkStatus();
}

Task<Status> RecoveryCollector::read_copy(Source& source, NamespaceCopyId id) {
  NamespaceCopyDecoder& decoder = copies_[id];
  for (decoder.start_file();;) {
    const StatusOr<Buffer> page = co_await read_page(source, {id, decoder.get_offset()});
    LDFS_CO_RETURN_IF_ERROR(page.status());
    if (page->empty() && decoder.has_image() && !decoder.has_incomplete_frame()) {
      co_return OkStatus();
    }
    if (page->empty() || !decoder.add_page(page->view())) {
      co_return make_error(EIO, "the frame at offset {} is not intact", decoder.get_decoded_size());
    }
    progress_time_ = runtime_.clock.now();
  }
}

Task<StatusOr<Buffer>> RecoveryCollector::read_page(Source& source,
                                                    ReadRecoveryDataRequest request) {
  const StatusOr<Payload> page = co_await source.connection->call(request, kRequestTimeout);
  LDFS_CO_RETURN_IF_ERROR(page.status());
  if (page->data.empty() || page->has_valid_checksum()) co_return page->data;
  co_return make_error(EBADMSG, "the page at offset {} fails its checksum", request.offset);
}

// Drops the copies that are older than the result.
NamespaceImage* RecoveryCollector::find_image() {
  const auto newest =
      std::ranges::find_if(copies_, [](const auto& copy) { return copy.second.has_image(); });
  if (newest == copies_.end()) return nullptr;
  copies_.erase(std::next(newest), copies_.end());
  return &newest->second.get_image();
}

const std::vector<StoredServer>& RecoveryCollector::get_recorded_servers() {
  const NamespaceImage* image = find_image();
  const bool has_record = state_.record.store_revision != 0;
  return has_record || image == nullptr ? state_.record.servers : image->commit.servers;
}

Status RecoveryCollector::check_servers() {
  if (state_.disks.empty()) {
    return make_error(ETIMEDOUT,
                      "no server has connected to {}; stop all managers, and start the servers",
                      options_.listen_address);
  }
  std::set<std::string> missing_names;
  for (const auto& [id, server] : state_.journals.servers) missing_names.insert(server.name);
  for (const std::string& name : options_.omitted_servers) {
    if (missing_names.erase(name) == 0) return make_error(ENOENT, "no server is named {:?}", name);
  }
  for (const auto& [name, disk] : state_.disks) {
    if (disk.is_complete()) missing_names.erase(name);
  }
  std::set<std::string> removed_names;
  for (const StoredServer& server : get_recorded_servers()) {
    // A server that has been resumed or replaced since may have a newer record.
    const auto entry = state_.journals.servers.find(server.id);
    if (entry == state_.journals.servers.end() || entry->second.revision > server.revision)
      continue;
    if (static_cast<ServerMode>(server.mode) == ServerMode::kRemoved) {
      missing_names.erase(entry->second.name);
      removed_names.insert(entry->second.name);
    }
  }
  if (missing_names.empty()) return check_disks(removed_names);
  return make_error(ETIMEDOUT,
                    "these servers do not answer: {}; stop all managers and start the servers, or "
                    "pass --without-server NAME for each that is lost",
                    absl::StrJoin(missing_names, ", "));
}

// A server that answers from an empty directory, as with an unmounted disk, or from a superseded
// one, is as absent as one that is down.
Status RecoveryCollector::check_disks(const std::set<std::string>& removed_names) {
  const std::vector<StoredServer>& recorded_servers = get_recorded_servers();
  std::map<ServerId, std::set<DiskId>> member_disks;
  for (const auto& [id, group] : state_.journals.groups) {
    for (const StoredMember& member : group.write_members) {
      member_disks[member.server].insert(member.disk_id);
    }
  }
  std::set<std::string> absent_domains;
  std::set<std::string> replaced_names;
  for (const auto& [id, server] : state_.journals.servers) {
    if (removed_names.contains(server.name)) continue;
    if (const auto found = state_.disks.find(server.name); found != state_.disks.end()) {
      const CollectedDisk& disk = found->second;
      // The last registered disk may have the newest record, even without a group.
      if (server.disk_id != 0) member_disks[id].insert(server.disk_id);
      member_disks[id].erase(disk.disk_id);
      // A server may lose power between its registration and its first map.
      const bool is_expected =
          id >= recorded_servers.size() || recorded_servers[id].disk_id == disk.disk_id;
      if ((has_been_registered(disk.positions) || is_expected) && member_disks[id].empty())
        continue;
      replaced_names.insert(server.name);
    }
    absent_domains.insert(server.failure_domain);
  }
  if (replaced_names.empty() || absent_domains.size() < options_.replicas) return OkStatus();
  return make_error(ENODATA,
                    "these servers answer without their original disks: {}; mount the disks and "
                    "restart the servers, or pass --without-server NAME for each disk that is lost",
                    absl::StrJoin(replaced_names, ", "));
}

Status RecoveryCollector::choose_history() {
  std::set<std::string> diverging_names;  // From the newest history.
  for (const auto& [ballot, history] : histories_) {
    std::set<std::string> names;
    for (const auto& [name, disk] : state_.disks) {
      for (const HistoryPosition& position : disk.positions) {
        if (!history.contains_position(position)) names.insert(name);
      }
    }
    if (names.empty()) {
      state_.history = {histories_.begin()->first, history.runs};
      return OkStatus();
    }
    if (diverging_names.empty()) diverging_names = std::move(names);
  }
  return make_error(EEXIST,
                    "these servers have changes from other managers' data than the newest: {}; "
                    "pass --without-server NAME for each to give those changes up",
                    absl::StrJoin(diverging_names, ", "));
}

}  // namespace ldfs
