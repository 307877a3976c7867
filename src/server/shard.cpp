#include "server/shard.h"

#include "protocol/message_rules.h"
#include "server/dispatcher.h"

namespace ldfs {

Status make_unavailable_error(MessageType type) {
  const bool is_client_request = type < MessageType::kOpenReplication;
  return make_refusal(is_client_request ? Refusal::kNotPrimary : Refusal::kBusy,
                      "the server is waiting for a manager, or its disk is out of service");
}

Shard::Shard(LoopGroup& loops, size_t loop_index, uint32_t shard_index, Disk& disk,
             ProcessLinks& links, ServerOptions options,
             std::shared_ptr<GrantScheduler> grant_scheduler,
             absl::AnyInvocable<void(Status)> on_failure)
    : loops_(loops),
      loop_index_(loop_index),
      shard_index_(shard_index),
      runtime_(loops.get_runtime(loop_index)),
      disk_(disk),
      links_(links),
      options_(std::move(options)),
      grant_scheduler_(std::move(grant_scheduler)),
      credential_(issue_credential(options_.cluster_key, {.role = Role::kServer})),
      on_failure_(std::move(on_failure)) {}

Shard::~Shard() = default;

Task<StatusOr<Shard::StoredState>> Shard::open_store(uint32_t shard_count) {
  Store::Handlers handlers{
      .on_durable =
          [this](uint64_t sequence) {
            if (dispatcher_) dispatcher_->handle_durable(sequence);
          },
      .on_failure = std::move(on_failure_),
      .on_snapshot =
          [this] {
            const Future<bool> result(runtime_.clock);
            write_reporter_ ? write_reporter_->start_save(result) : result.set_value(true);
            return result;
          },
  };
  auto store = co_await Store::open(runtime_, disk_, options_.store, std::move(handlers));
  if (!store.ok()) co_return store.status();
  store_ = *std::move(store);
  write_reporter_ = std::make_unique<WriteReporter>(runtime_, store_->get_disk(),
                                                    store_->get_disk_id(), options_, credential_);
  co_await write_reporter_->load_file(store_->take_replayed_writes(),
                                      [this] { return store_->get_last_sequence(); });
  recovery_ = std::make_unique<RecoveryService>(runtime_, store_->get_disk(), *store_, options_,
                                                credential_, shard_index_, shard_count);
  recovery_->set_manager_observer(
      [this](const std::string& address) { write_reporter_->add_manager(address); });
  LDFS_CO_RETURN_IF_ERROR(co_await recovery_->start());
  open_time_ = runtime_.clock.now();
  co_return StoredState{store_->get_disk_id(), recovery_->get_position()};
}

Task<Status> Shard::accept_history(AcceptHistoryRequest request) {
  co_return (co_await recovery_->handle(std::move(request))).status();
}

Task<HistoryPosition> Shard::get_position() { co_return recovery_->get_position(); }

void Shard::start_serving(Member self, const MapDelta& map) {
  dispatcher_ = std::make_unique<Dispatcher>(
      ServerContext{runtime_, options_, credential_, self, *store_, *recovery_, open_time_,
                    *write_reporter_, metrics_, *grant_scheduler_,
                    CreditPool{options_.replication_window_bytes}, shard_index_},
      map, links_, loop_index_);
}

Task<Status> Shard::hand_over() {
  co_await dispatcher_->hand_over();
  co_await write_reporter_->save_file();
  co_return co_await store_->try_sync();
}

void Shard::shut_down() {
  calls_.cancel_all();
  dispatcher_.reset();
  write_reporter_.reset();
  recovery_.reset();
  store_.reset();
  for (const auto& [id, session] : std::map(sessions_.begin(), sessions_.end())) {
    const Role role = session->connection->get_peer_identity().role;
    // A client's connection also leads to the other disks of the process.
    if (role == Role::kServer) {
      session->connection->close();
    } else {
      session->connection->fail_requests(
          make_refusal(Refusal::kInterrupted, "the disk is out of service"));
    }
  }
}

void Shard::handle_frame(const std::shared_ptr<SharedConnection>& connection, Frame frame) {
  std::shared_ptr<Session>& session = sessions_[connection->id];
  if (!session) {
    session = std::make_shared<Session>(Session{
        connection->id, std::make_shared<SessionConnection>(loops_, loop_index_, connection),
        capabilities_, frame.arrival_time});
  }
  SessionConnection& peer = *session->connection;
  // P5: the connection may have ended while the frame was queued for this loop.
  if (peer.is_closed()) return;
  const uint64_t request_id = frame.request_id;
  if (request_id != 0) peer.add_request(request_id);
  const Role role = peer.get_peer_identity().role;
  const Status status =
      dispatcher_ ? serve_frame(session, std::move(frame)) : make_unavailable_error(frame.type);
  if (status.ok()) return;
  if (request_id != 0) {
    peer.send_error(request_id, status);
  } else if (dispatcher_ || role == Role::kServer) {
    peer.close();
  }
}

Status Shard::serve_frame(const std::shared_ptr<Session>& session, Frame frame) {
  LDFS_RETURN_IF_ERROR(
      check_message_level(frame.type, recovery_->get_feature_level_file().get_level()));
  if (recovery_->try_serve(*session, frame)) return OkStatus();
  return dispatcher_->dispatch(session, std::move(frame));
}

void Shard::close_session(uint64_t connection_id) {
  const auto session = sessions_.extract(connection_id);
  if (session && dispatcher_) dispatcher_->handle_close(*session.mapped());
}

void Shard::release_memory() {
  if (dispatcher_) dispatcher_->release_memory();
}

ServerMetrics Shard::get_metrics() const {
  ServerMetrics metrics = metrics_;
  const StoreSpace space = store_ ? store_->get_space() : StoreSpace{};
  metrics.capacity_bytes = space.capacity_bytes;
  metrics.used_bytes = space.used_bytes;
  metrics.available_bytes = space.available_bytes;
  // The shards of a disk share one backlog.
  if (shard_index_ == 0) {
    metrics.backlog_bytes = grant_scheduler_->get_backlog(runtime_.clock.now()).waiting_bytes;
  }
  return metrics;
}

}  // namespace ldfs
