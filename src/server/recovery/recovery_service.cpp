#include "server/recovery/recovery_service.h"

#include "common/log.h"
#include "common/probe.h"
#include "protocol/control_messages.h"
#include "storage/store.h"
#include "transport/serve_request.h"

namespace ldfs {
namespace {

constexpr Duration kOfferInterval = 1s;
// Silence is counted in intervals, so that a pause of this process adds only one.
constexpr uint32_t kSilentIntervalsBeforeOffer = 3;
constexpr Duration kRequestTimeout = 2s;
constexpr size_t kPageBytes = kMiB;
constexpr Duration kSyncRetryDelay = 100ms;

bool needs_current_ballot(MessageType type) {
  using enum MessageType;
  return type == kUpdateMap || type == kSeal || type == kPrepare || type == kDeleteInodes ||
         type == kSetShadows || type == kMoveCells || type == kRaiseStoreRevision;
}

}  // namespace

RecoveryService::RecoveryService(Runtime runtime, Disk& disk, Store& store,
                                 const ServerOptions& options, const Credential& credential,
                                 uint32_t shard_index, uint32_t shard_count)
    : runtime_(runtime),
      disk_(disk),
      store_(store),
      credential_(credential),
      offer_{options.name, shard_index, shard_count, store.get_disk_id(), options.location},
      journal_(runtime.clock, disk),
      deletion_reserve_(runtime.clock, disk, journal_),
      history_(runtime.clock, disk),
      feature_level_file_(runtime.clock, disk),
      manager_record_(runtime.clock, disk),
      files_(runtime, journal_, credential, options.name) {
  for (const std::string& address : options.manager_addresses) {
    manager_channels_.emplace_back(runtime, address, credential);
  }
}

Task<Status> RecoveryService::start() {
  LDFS_CO_RETURN_IF_ERROR(co_await feature_level_file_.load_file());
  LDFS_CO_RETURN_IF_ERROR(check_feature_level(runtime_.release, feature_level_file_.get_level()));
  LDFS_CO_RETURN_IF_ERROR(co_await journal_.load_file());
  LDFS_CO_RETURN_IF_ERROR(co_await deletion_reserve_.load_file());
  LDFS_CO_RETURN_IF_ERROR(co_await history_.load_file());
  if (offer_.shard_index == 0) LDFS_CO_RETURN_IF_ERROR(co_await manager_record_.load_file());
  store_.delete_inodes(journal_.get_state().deleted_inodes);
  tasks_.spawn(watch_managers());
  co_return OkStatus();
}

template <typename Request>
bool RecoveryService::start_request(auto& service, const auto& connection, const Frame& frame) {
  if (frame.type != Request::kType) return false;
  tasks_.spawn(serve_request<Request>(connection, frame, [&service](Request request) {
    return service.handle(std::move(request));
  }));
  return true;
}

bool RecoveryService::try_serve(Session& session, const Frame& frame) {
  if (session.connection->get_peer_identity().role != Role::kServer) return false;
  if (frame.type == MessageType::kHeartbeat) silent_interval_count_ = 0;
  if (frame.type == MessageType::kGetPositions) {
    const auto request = decode<GetPositionsRequest>(frame.body);
    session.manager_ballot = request.ok() ? request->ballot : 0;
    session.connection->send_reply(frame.request_id, DiskReport{offer_.store_id, {get_position()}});
    return true;
  }
  if (needs_current_ballot(frame.type) &&
      (history_.is_changing() || session.manager_ballot != history_.get_history().ballot)) {
    hit_probe<"server.manager_ballot_refused">();
    session.connection->send_error(
        frame.request_id,
        make_error(EAGAIN, "the server has not accepted the manager's ballot {:x}",
                   session.manager_ballot));
    return true;
  }
  return start_request<AcceptHistoryRequest>(*this, session.connection, frame) ||
         start_request<AddRecoveryRecordRequest>(*this, session.connection, frame) ||
         start_request<RaiseStoreRevisionRequest>(*this, session.connection, frame);
}

void RecoveryService::record_servers(const std::vector<ServerEntry>& servers) {
  RecoveryRecord record;
  for (const ServerEntry& server : servers) record.servers.push_back(convert_to_stored(server));
  journal_.add_record(std::move(record));
}

void RecoveryService::record_group(const GroupEntry& group) {
  journal_.add_record({.groups = {convert_to_stored(group)}});
  files_.handle_group_change(group.id);
}

std::vector<StoredFile> RecoveryService::find_files(const std::vector<Extent>& extents) const {
  const auto& known_files = journal_.get_state().files;
  std::vector<StoredFile> files;
  for (const Extent& extent : extents) {
    if (!files.empty() && files.back().layout.inode == extent.inode) continue;
    const auto file = known_files.find(extent.inode);
    if (file != known_files.end()) files.push_back(file->second);
  }
  return files;
}

Task<> RecoveryService::record_files(std::vector<StoredFile> files) {
  if (journal_.add_record({.files = std::move(files)}).files.empty()) co_return;
  (co_await journal_.sync()).IgnoreError();
}

Revision RecoveryService::get_map_revision() const {
  return std::max(store_.get_map_revision(), journal_.get_state().map_revision);
}

bool RecoveryService::is_in_history(const GroupEntry& entry) const {
  return !history_.is_changing() &&
         history_.get_history().find_run({.map_revision = entry.revision}) == entry.run_id;
}

Task<StatusOr<EmptyReply>> RecoveryService::handle(AcceptHistoryRequest request) {
  LDFS_CO_RETURN_IF_ERROR(co_await history_.accept_history(std::move(request.history),
                                                           [this] { return get_map_revision(); }));
  for (const std::string& address : request.manager_addresses) {
    if (std::ranges::count(manager_channels_, address, &Channel::get_address) == 0) {
      manager_channels_.emplace_back(runtime_, address, credential_);
      if (manager_observer_) manager_observer_(address);
    }
  }
  co_return EmptyReply{};
}

Task<StatusOr<EmptyReply>> RecoveryService::handle(RaiseStoreRevisionRequest request) {
  std::vector<Task<Status>> writes;
  writes.push_back(history_.raise_store_revision(request.store_revision));
  writes.push_back(manager_record_.store_record(std::move(request.record)));
  for (const Status& status : co_await wait_for_all(runtime_.clock, std::move(writes))) {
    LDFS_CO_RETURN_IF_ERROR(status);
  }
  if (manager_record_.get_record().is_migrated && !has_removed_copies_) {
    has_removed_copies_ = (co_await remove_legacy_copies(disk_)).ok();
  }
  co_return EmptyReply{};
}

Task<> RecoveryService::delete_inodes(InodeSet inodes) {
  inodes = inodes.subtract(store_.get_deleted_inodes());
  while (!inodes.empty()) {
    const InodeSet recorded_inodes = co_await deletion_reserve_.record_deletions(inodes);
    store_.delete_inodes(recorded_inodes);
    inodes = inodes.subtract(recorded_inodes);
    if (!inodes.empty()) co_await sleep_for(runtime_.clock, kSyncRetryDelay);
  }
}

Task<StatusOr<EmptyReply>> RecoveryService::handle(AddRecoveryRecordRequest request) {
  InodeSet inodes;
  for (const auto& [begin, end] : request.record.deleted_inodes) inodes.insert({begin, end});
  journal_.add_record(std::move(request.record));
  const Status status = co_await journal_.sync();
  if (status.ok()) co_return EmptyReply{};
  if (inodes.empty()) co_return status;
  const InodeSet recorded_inodes = co_await deletion_reserve_.record_deletions(inodes);
  if (!inodes.subtract(recorded_inodes).empty()) co_return status;
  co_return EmptyReply{};
}

Task<StatusOr<uint64_t>> RecoveryService::verify_files() {
  std::vector<Task<StatusOr<uint64_t>>> steps;
  steps.push_back(journal_.verify_file());
  steps.push_back(deletion_reserve_.verify_file());
  steps.push_back(history_.verify_file());
  steps.push_back(manager_record_.verify_file());
  uint64_t damaged_bytes = 0;
  for (const StatusOr<uint64_t>& size : co_await wait_for_all(runtime_.clock, std::move(steps))) {
    LDFS_CO_RETURN_IF_ERROR(size.status());
    damaged_bytes += *size;
  }
  co_return damaged_bytes;
}

Task<> RecoveryService::watch_managers() {
  while (true) {
    co_await sleep_for(runtime_.clock, kOfferInterval);
    ++silent_interval_count_;
    std::vector<Task<bool>> offers;
    for (Channel& channel : manager_channels_) {
      if (silent_interval_count_ >= kSilentIntervalsBeforeOffer) {
        offers.push_back(send_offer(channel));
      } else {
        channel.close();
      }
    }
    co_await wait_for_all(runtime_.clock, std::move(offers));
  }
}

Task<bool> RecoveryService::send_offer(Channel& channel) {
  const std::shared_ptr<Connection> connection = channel.get_connection();
  connection->set_handlers({[this, &connection = *connection](const Frame& frame) {
    const std::shared_ptr<Connection> peer = connection.shared_from_this();
    if (!start_request<AcceptHistoryRequest>(*this, peer, frame) &&
        !start_request<ReadRecoveryDataRequest>(*this, peer, frame) &&
        !start_request<AddRecoveryRecordRequest>(*this, peer, frame)) {
      peer->reject_message(frame);
    }
  }});
  co_return (co_await channel.call(offer_, kRequestTimeout)).ok();
}

Task<StatusOr<Payload>> RecoveryService::handle(ReadRecoveryDataRequest request) {
  if (request.copy) {
    const auto page = co_await read_legacy_copy(disk_, *request.copy, request.offset, kPageBytes);
    LDFS_CO_RETURN_IF_ERROR(page.status());
    co_return make_payload(*page);
  }
  if (request.offset == 0) {
    const auto copies = co_await list_legacy_copies(disk_);
    LDFS_CO_RETURN_IF_ERROR(copies.status());
    files_.set_frozen(true);
    report_ = encode_message(make_report(*copies));
  }
  if (request.offset >= report_.size()) {
    report_ = {};
    co_return Payload{};
  }
  co_return make_payload(
      report_.slice(request.offset, std::min(kPageBytes, report_.size() - request.offset)));
}

RecoveryReport RecoveryService::make_report(std::vector<NamespaceCopyId> copies) const {
  RecoveryReport report{.journal = journal_.get_state().make_record(),
                        .history = history_.get_history(),
                        .position = get_position(),
                        .copies = std::move(copies)};
  for (const GroupId group : store_.list_groups()) {
    if (is_cell_group(group)) continue;
    report.groups.push_back({group, store_.get_coverage(group)});
    for (const Record* record : store_.list_pending(group)) {
      report.groups.back().pending_versions.push_back(record->extent.version);
    }
  }
  report.feature_level = feature_level_file_.get_level();
  report.manager_record = manager_record_.get_record();
  return report;
}

}  // namespace ldfs
