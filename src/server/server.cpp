#include "server/server.h"

#include <map>

#include "common/log.h"
#include "common/probe.h"
#include "server/dispatcher.h"
#include "transport/acceptor.h"

namespace ldfs {
namespace {

constexpr Duration kRegisterTimeout = 2s;
constexpr Duration kRegisterRetryDelay = 50ms;
constexpr Duration kMemoryPollInterval = 250ms;

// The error for a request that arrives before the server has registered.
Status make_starting_error(MessageType type) {
  const bool is_client_request = type < MessageType::kOpenReplication;
  return make_error(is_client_request ? EREMOTE : EAGAIN, "the server is waiting for a manager");
}

}  // namespace

class Server::Implementation {
 public:
  Implementation(Runtime runtime, Disk& disk, ServerOptions options)
      : runtime_(runtime),
        disk_(disk),
        options_(std::move(options)),
        credential_(issue_credential(options_.cluster_key, {.role = Role::kServer})),
        exit_status_(runtime.clock) {
    options_.store.cluster_id = options_.cluster_key.cluster_id;
    options_.store.server_name = options_.name;
  }

  Task<Status> run() {
    tasks_.spawn(forward_result(serve(), exit_status_));
    co_return co_await exit_status_;
  }

  void request_stop() { tasks_.spawn(forward_result(stop(), exit_status_)); }

  ServerMetrics get_metrics() const {
    ServerMetrics metrics = metrics_;
    const StoreSpace space = store_ ? store_->get_space() : StoreSpace{};
    metrics.connection_count = sessions_.size();
    metrics.capacity_bytes = space.capacity_bytes;
    metrics.used_bytes = space.used_bytes;
    metrics.available_bytes = space.available_bytes;
    return metrics;
  }

 private:
  // Returns only if the server cannot start.
  Task<Status> serve() {
    LDFS_CO_RETURN_IF_ERROR(co_await open_store());
    auto acceptor = Acceptor::listen(
        runtime_, {options_.listen_address, options_.cluster_key, options_.request_memory_bytes},
        [this](std::shared_ptr<Connection> connection) { add_session(std::move(connection)); });
    if (!acceptor.ok()) co_return acceptor.status();
    acceptor_ = *std::move(acceptor);

    const BootId boot_id = runtime_.random.generate_uint64();
    const StatusOr<RegisterServerReply> reply = co_await register_with_manager(boot_id);
    if (!reply.ok()) co_return reply.status();
    const Member self{reply->server, boot_id, store_->get_disk_id()};
    dispatcher_ = std::make_unique<Dispatcher>(
        ServerContext{runtime_, options_, credential_, self, *store_, metrics_,
                      CreditPool{options_.replication_window_bytes}},
        reply->map);
    log_info("server {:?} serves on {} with id {} at map revision {}", options_.name,
             options_.listen_address, self.server, reply->map.revision);
    while (true) {
      co_await sleep_for(runtime_.clock, kMemoryPollInterval);
      if (acceptor_->is_memory_exhausted()) dispatcher_->release_memory();
    }
  }

  Task<Status> stop() {
    if (!dispatcher_) co_return OkStatus();
    log_info("handing over the groups of server {:?}", options_.name);
    co_await dispatcher_->hand_over();
    co_return co_await store_->sync();
  }

  Task<Status> open_store() {
    Store::Handlers handlers{
        .on_durable =
            [this](uint64_t sequence) {
              if (dispatcher_) dispatcher_->handle_durable(sequence);
            },
        .on_failure =
            [this](const Status& error) {
              exit_status_.set_value(add_context(error, "the disk is out of service"));
            },
    };
    auto store = co_await Store::open(runtime_, disk_, options_.store, std::move(handlers));
    if (!store.ok()) co_return store.status();
    store_ = *std::move(store);
    co_return OkStatus();
  }

  Task<StatusOr<RegisterServerReply>> register_with_manager(BootId boot_id) {
    const RegisterServerRequest request{.name = options_.name,
                                        .address = options_.advertised_address,
                                        .failure_domain = options_.failure_domain,
                                        .boot_id = boot_id,
                                        .disk_id = store_->get_disk_id(),
                                        .map_revision = store_->get_map_revision()};
    if (options_.manager_addresses.empty())
      co_return make_error(EINVAL, "no manager is configured");
    std::map<std::string, Status> last_errors;
    for (size_t attempt = 0;; ++attempt) {
      const std::string& address =
          options_.manager_addresses[attempt % options_.manager_addresses.size()];
      Channel channel(runtime_, address, credential_);
      StatusOr<RegisterServerReply> reply = co_await channel.call(request, kRegisterTimeout);
      if (reply.ok() && reply->map.revision < request.map_revision) {
        hit_probe<"server.old_manager_refused">();
        co_return make_error(ESTALE, "manager {} has map revision {}, but this disk has seen {}",
                             address, reply->map.revision, request.map_revision);
      }
      if (reply.ok() || get_errno(reply.status()) == EPERM) co_return reply;
      if (std::exchange(last_errors[address], reply.status()) != reply.status()) {
        log_warning("cannot register with manager {}: {}", address, get_message(reply.status()));
      }
      co_await sleep_for(runtime_.clock, kRegisterRetryDelay);
    }
  }

  void add_session(std::shared_ptr<Connection> connection) {
    const uint64_t id = ++last_session_id_;
    connection->set_handlers({
        .on_message = [this, id](Frame frame) { handle_frame(id, std::move(frame)); },
        .on_close = [this, id](const Status&) { close_session(id); },
    });
    sessions_[id] =
        std::make_shared<Session>(Session{id, std::move(connection), runtime_.clock.now()});
  }

  void close_session(uint64_t id) {
    const std::shared_ptr<Session> session = std::move(sessions_.extract(id).mapped());
    session->connection->close();
    if (dispatcher_) dispatcher_->handle_close(*session);
  }

  void handle_frame(uint64_t session_id, Frame frame) {
    const std::shared_ptr<Session>& session = sessions_.at(session_id);
    const uint64_t request_id = frame.request_id;
    const Status status = dispatcher_ ? dispatcher_->dispatch(session, std::move(frame))
                                      : make_starting_error(frame.type);
    if (status.ok()) return;
    if (request_id != 0) {
      session->connection->send_error(request_id, status);
    } else {
      close_session(session_id);
    }
  }

  Runtime runtime_;
  Disk& disk_;
  ServerOptions options_;
  Credential credential_;
  ServerMetrics metrics_;
  Future<Status> exit_status_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<Acceptor> acceptor_;
  uint64_t last_session_id_ = 0;
  std::map<uint64_t, std::shared_ptr<Session>> sessions_;
  std::unique_ptr<Dispatcher> dispatcher_;  // Null until the server has registered.
  TaskGroup tasks_;
};

Server::Server(Runtime runtime, Disk& disk, ServerOptions options)
    : implementation_(std::make_unique<Implementation>(runtime, disk, std::move(options))) {}

Server::~Server() = default;

Task<Status> Server::run() { return implementation_->run(); }

void Server::request_stop() { implementation_->request_stop(); }

ServerMetrics Server::get_metrics() const { return implementation_->get_metrics(); }

}  // namespace ldfs
