#include "manager/recovery/recovery_collector.h"

#include <absl/strings/str_join.h>

#include "common/log.h"
#include "protocol/admin_messages.h"

namespace ldfs {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRequestTimeout = 10s;
// The first servers to answer may not know of all others. Within this time, all have made an offer.
constexpr Duration kMinQuietTime = 2s;

}  // namespace

Task<StatusOr<CollectedState>> RecoveryCollector::collect_state() {
  auto acceptor = Acceptor::listen(
      runtime_, {options_.listen_address, options_.cluster_key},
      [this](std::shared_ptr<Connection> connection) { accept_connection(std::move(connection)); });
  LDFS_CO_RETURN_IF_ERROR(acceptor.status());
  acceptor_ = *std::move(acceptor);

  Clock& clock = runtime_.clock;
  for (TimePoint progress_time = clock.now();; co_await sleep_for(clock, kPollInterval)) {
    Status status;
    for (Source& source : sources_) {
      if (!source.offer || source.is_read || source.connection->is_closed()) continue;
      const Status result = add_context(co_await read_report(source), source.offer->server_name);
      if (get_errno(result) == EEXIST) co_return result;
      if (result.ok()) progress_time = clock.now();
      status.Update(result);
    }
    const Duration quiet_time = clock.now() - progress_time;
    if (quiet_time < kMinQuietTime) continue;
    status.Update(co_await read_newest_copy());
    status.Update(check_servers());
    // Empty disks name no server, so they do not show that all have answered.
    if (state_.journals.servers.empty()) {
      status.Update(make_error(ENODATA, "only servers with empty disks have answered"));
    }
    if (status.ok()) co_return std::move(state_);
    if (quiet_time >= options_.timeout) co_return status;
  }
}

Task<Status> RecoveryCollector::store_record(RecoveryRecord record) {
  std::vector<Task<StatusOr<EmptyReply>>> calls;
  for (const Source& source : sources_) {
    if (!source.is_read) continue;
    calls.push_back(source.connection->call(AddRecoveryRecordRequest{record}, kRequestTimeout));
  }
  const auto replies = co_await wait_for_all(runtime_.clock, std::move(calls));
  // A full disk must not prevent the recovery.
  if (std::ranges::any_of(replies, &StatusOr<EmptyReply>::ok)) co_return OkStatus();
  co_return add_context(replies.at(0).status(), "no server recorded the recovery");
}

void RecoveryCollector::accept_connection(std::shared_ptr<Connection> connection) {
  Source& source = sources_.emplace_back(Source{std::move(connection)});
  source.connection->set_handlers({[this, &source](const Frame& frame) {
    Connection& peer = *source.connection;
    const auto offer = decode<OfferRecoveryDataRequest>(frame.body);
    if (frame.type != OfferRecoveryDataRequest::kType || !offer.ok() ||
        peer.get_peer_identity().role != Role::kServer ||
        options_.omitted_servers.contains(offer->server_name)) {
      peer.send_error(frame.request_id, make_error(EAGAIN, "`ldfs manager recover` is running"));
      return;
    }
    source.offer = *offer;
    peer.send_reply(frame.request_id, EmptyReply{});
  }});
}

Task<Status> RecoveryCollector::read_report(Source& source) {
  const StatusOr<std::string> bytes = co_await read_data(source, std::nullopt);
  LDFS_CO_RETURN_IF_ERROR(bytes.status());
  StatusOr<RecoveryReport> report = decode<RecoveryReport>(*bytes);
  LDFS_CO_RETURN_IF_ERROR(report.status());

  const auto& [name, shard_index, shard_count, store_id] = source.offer.value();
  if (store_ids_.try_emplace({name, shard_index}, store_id).first->second != store_id) {
    co_return make_error(EEXIST, "two disks answer under this name; stop the obsolete server");
  }
  CollectedDisk& disk = state_.disks[name];
  disk.shard_count = shard_count;
  if (disk.reported_shards.insert(shard_index).second) disk.disk_id ^= store_id;
  std::ranges::move(report->groups, std::back_inserter(disk.groups));
  state_.journals.merge_record(std::move(report->journal));
  state_.map_revision = std::max(state_.map_revision, report->map_revision);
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
  for (const auto& [id, source] : candidates) {
    if (id < image_id_) break;
    const std::string& name = source->offer.value().server_name;
    const StatusOr<std::string> bytes = co_await read_data(*source, id);
    if (get_errno(bytes.status()) != EIO)
      LDFS_CO_RETURN_IF_ERROR(add_context(bytes.status(), name));
    std::erase(source->copies, id);
    auto image = bytes.ok() ? decode_namespace_copy(Buffer::copy_from(*bytes)) : std::nullopt;
    if (!image) {
      log_warning("the copy of the namespace on server {:?} is damaged", name);
    } else if (!state_.image || id > image_id_ ||
               image->commit.revision > state_.image->commit.revision) {
      image_id_ = id;
      state_.image = std::move(image);
    }
  }
  co_return OkStatus();
}

Task<StatusOr<std::string>> RecoveryCollector::read_data(Source& source,
                                                         std::optional<NamespaceCopyId> copy) {
  for (std::string bytes;;) {
    const StatusOr<Payload> page = co_await source.connection->call(
        ReadRecoveryDataRequest{copy, bytes.size()}, kRequestTimeout);
    LDFS_CO_RETURN_IF_ERROR(page.status());
    if (page->data.empty()) co_return bytes;
    if (!page->has_valid_checksum()) {
      co_return make_error(EBADMSG, "the page at offset {} fails its checksum", bytes.size());
    }
    bytes += page->data.view();
  }
}

Status RecoveryCollector::check_servers() const {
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
  for (const StoredServer& server :
       state_.image ? state_.image->commit.servers : std::vector<StoredServer>{}) {
    if (static_cast<ServerMode>(server.mode) == ServerMode::kRemoved) {
      missing_names.erase(server.name);
    }
  }
  if (missing_names.empty()) return OkStatus();
  return make_error(ETIMEDOUT,
                    "these servers do not answer: {}; stop all managers and start the servers, or "
                    "pass --without-server NAME for each that is lost",
                    absl::StrJoin(missing_names, ", "));
}

}  // namespace ldfs
