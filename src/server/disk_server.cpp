#include "server/disk_server.h"

#include "common/log.h"
#include "common/probe.h"
#include "protocol/revocation_messages.h"
#include "transport/channel.h"
#include "transport/outage_delay.h"

namespace ldfs {
namespace {

// Each reply has the whole map, so when all servers start at once, the last ones wait for long.
constexpr Duration kMinRegisterTimeout = 2s;
constexpr Duration kMaxRegisterTimeout = 16s;
constexpr Duration kRegisterRetryDelay = 50ms;

// Divides the limits of a disk among its shards.
ServerOptions divide_options(ServerOptions options, uint32_t shard_count) {
  options.replication_window_bytes /= shard_count;
  options.read_memory_bytes /= shard_count;
  options.store.memory_budget_bytes /= shard_count;
  options.store.cluster_id = options.cluster_key.cluster_id;
  return options;
}

// Copies of a running virtual machine share the kernel's boot id, so the server's name counts too.
ClockId make_clock_id(const ServerOptions& options, Random& random) {
  const std::string host_clock_id = options.read_host_time().clock_id;
  if (host_clock_id.empty()) return random.generate_uint64() | 1U;
  return (uint64_t{compute_crc32c(host_clock_id)} << 32U) | compute_crc32c(options.name) | 1U;
}

Task<bool> start_shard(Shard& shard, Member self, std::shared_ptr<const MapDelta> map) {
  shard.start_serving(self, *map);
  co_return true;
}

Task<Status> publish_file_bytes(Disk& disk, SpaceShare share) {
  const StatusOr<std::vector<FileEntry>> listing = co_await disk.list_files();
  LDFS_CO_RETURN_IF_ERROR(listing.status());
  uint64_t file_bytes = 0;
  for (const FileEntry& file : *listing) file_bytes += file.size;
  share.publish_state(file_bytes, /*is_reclaiming=*/false);
  co_return OkStatus();
}

}  // namespace

std::string format_store_name(const std::string& server_name, uint32_t shard_index,
                              uint32_t shard_count) {
  return shard_count == 1 ? server_name
                          : server_name + "/" + get_shard_name(shard_index, shard_count);
}

DiskServer::DiskServer(LoopGroup& loops, Host& host, ProcessLinks& links,
                       const DiskDirectories& directories, ServerOptions options)
    : loops_(loops),
      runtime_(loops.get_runtime(0)),
      host_(host),
      options_(std::move(options)),
      exit_status_(runtime_.clock) {
  if (!directories.ok()) {
    exit_status_.set_value(directories.status());
    return;
  }
  const uint32_t shard_count = directories->size();
  options_.location = directories->front().location;
  ServerOptions shard_options = divide_options(options_, shard_count);
  shard_options.store.clock_id = make_clock_id(options_, runtime_.random);
  const std::vector<SpaceShare> shares = SpaceShare::divide_disk(shard_count);
  const auto grant_scheduler = std::make_shared<GrantScheduler>(options_.min_grant_window_bytes);
  for (const auto& [loop_index, disk, location] : *directories) {
    shard_options.store.space_share = shares[shards_.size()];
    shard_spaces_.emplace_back(&*disk, shard_options.store.space_share);
    shard_options.store.server_name = format_store_name(options_.name, shards_.size(), shard_count);
    const auto on_failure = [this, loop_index](const Status& error) {
      loops_.send(loop_index, 0, [this, error] {
        exit_status_.set_value(add_context(error, "the disk is out of service"));
      });
    };
    shards_.push_back(&owned_shards_.emplace_back(loops, loop_index, shards_.size(), *disk, links,
                                                  shard_options, grant_scheduler, on_failure));
  }
}

auto DiskServer::call_shards(const auto& make_task) {
  std::vector<decltype(make_task(*shards_.front()))> tasks;
  tasks.reserve(shards_.size());
  for (Shard* shard : shards_) tasks.push_back(shard->call(make_task));
  return wait_for_all(runtime_.clock, std::move(tasks));
}

Task<Status> DiskServer::run() {
  if (!exit_status_.is_ready()) tasks_.spawn(report_start_failure());
  co_return co_await exit_status_;
}

Task<> DiskServer::report_start_failure() {
  if (const Status status = co_await start(); !status.ok()) exit_status_.set_value(status);
}

Task<Status> DiskServer::start() {
  RegisterServerRequest request{
      .name = options_.name,
      .address = options_.advertised_address,
      .failure_domain = options_.failure_domain,
      .boot_id = make_boot_id(runtime_.random.generate_uint64(), shards_.size()),
      .release = runtime_.release,
      .location = options_.location};
  // Each store derives its reserves from the total of the disk.
  auto next_space = shard_spaces_.begin();
  for (Shard* shard : shards_) {
    LDFS_CO_RETURN_IF_ERROR(co_await shard->call([space = *next_space++](Shard&) {
      return publish_file_bytes(*space.first, space.second);
    }));
  }
  const auto states = co_await call_shards(
      [count = shards_.size()](Shard& shard) { return shard.open_store(count); });
  for (const StatusOr<Shard::StoredState>& state : states) {
    if (!state.ok()) co_return state.status();
    // So the disk counts as lost if any of its shards had to be formatted.
    request.disk_id ^= state->disk_id;
    request.map_revision = std::max(request.map_revision, state->position.revisions.map_revision);
  }
  LDFS_CO_RETURN_IF_ERROR(host_.start_listening());

  StatusOr<RegisterServerReply> reply = co_await register_with_manager(request);
  if (!reply.ok()) co_return reply.status();
  const Member self{reply->server, request.boot_id, request.disk_id};
  const auto map = std::make_shared<const MapDelta>(std::move(reply->map));
  co_await call_shards([self, map](Shard& shard) { return start_shard(shard, self, map); });
  id_ = self.server;
  host_.add_server(self.server, shards_);
  log_info("server {:?} serves on {} with id {} at map revision {}", options_.name,
           options_.listen_address, self.server, map->revision);
  co_return OkStatus();
}

Task<StatusOr<RegisterServerReply>> DiskServer::register_with_manager(
    RegisterServerRequest request) {
  if (options_.manager_addresses.empty()) co_return make_error(EINVAL, "no manager is configured");
  const Credential credential = issue_credential(options_.cluster_key, {.role = Role::kServer});
  std::map<std::string, Status> last_errors;
  Duration timeout = kMinRegisterTimeout;
  // Grows only while consecutive managers are silent, so that a powered-off one costs little.
  Duration handshake_timeout = kMinRegisterTimeout;
  const TimePoint start_time = runtime_.clock.now();
  for (size_t attempt = 0;; ++attempt) {
    const std::string& address =
        options_.manager_addresses[attempt % options_.manager_addresses.size()];
    Channel channel(runtime_, address, credential);
    const std::shared_ptr<Connection> connection = channel.get_connection();
    const Future<StatusOr<RegisterServerReply>> result(runtime_.clock);
    Timer handshake_timer(runtime_.clock);
    handshake_timer.start(handshake_timeout, [&] {
      if (!connection->is_established())
        result.set_value(make_error(ETIMEDOUT, "no reply to the handshake"));
    });
    TaskGroup registration;
    registration.spawn(forward_result(send_registration(connection, request, timeout), result));
    StatusOr<RegisterServerReply> reply = co_await result;
    registration.cancel_all();
    const bool is_silent = !connection->is_established() && get_errno(reply.status()) == ETIMEDOUT;
    handshake_timeout =
        is_silent ? std::min(2 * handshake_timeout, kMaxRegisterTimeout) : kMinRegisterTimeout;
    if (reply.ok()) {
      const Duration wall_time = runtime_.clock.get_wall_time().time_since_epoch();
      const auto revoked = co_await channel.call(
          SyncRevocationsRequest{.times = {.server_time = wall_time}}, timeout);
      if (revoked.ok()) {
        host_.set_cluster_time(revoked->times.cluster_time.value_or(wall_time));
        host_.revoke_credentials(revoked->credential_ids);
      } else {
        reply = revoked.status();
      }
    }
    if (reply.ok() && reply->map.revision < request.map_revision) {
      hit_probe<"server.old_manager_refused">();
      reply = make_error(ESTALE, "it has map revision {}, but this disk has seen {}",
                         reply->map.revision, request.map_revision);
    }
    if (reply.ok() || get_errno(reply.status()) == EPERM) co_return reply;
    if (get_errno(reply.status()) == ETIMEDOUT) {
      timeout = std::min(2 * timeout, kMaxRegisterTimeout);
    }
    if (std::exchange(last_errors[address], reply.status()) != reply.status()) {
      log_warning("cannot register with manager {}: {}", address, get_message(reply.status()));
    }
    const Duration delay = compute_outage_delay(runtime_.clock.now() - start_time) /
                           std::ssize(options_.manager_addresses);
    co_await sleep_for(runtime_.clock, std::max(delay, kRegisterRetryDelay));
  }
}

Task<StatusOr<RegisterServerReply>> DiskServer::send_registration(
    std::shared_ptr<Connection> connection, RegisterServerRequest request, Duration timeout) {
  while (true) {
    // `ldfs manager recover` changes them while the server waits for a manager.
    const auto positions = co_await call_shards([](Shard& shard) { return shard.get_position(); });
    const auto admission = co_await connection->call(
        AdmitServerRequest{request.name, {request.disk_id, positions}}, timeout);
    LDFS_CO_RETURN_IF_ERROR(admission.status());
    const std::optional<AcceptHistoryRequest>& proposal = admission->proposal;
    if (!proposal) co_return co_await connection->call(request, timeout);
    const auto results = co_await call_shards(
        [history = *proposal](Shard& shard) { return shard.accept_history(history); });
    for (const Status& result : results) LDFS_CO_RETURN_IF_ERROR(result);
  }
}

Task<Status> DiskServer::hand_over() {
  if (!id_ || exit_status_.is_ready()) co_return OkStatus();
  log_info("handing over the groups of server {:?}", options_.name);
  const std::vector<Status> results =
      co_await call_shards([](Shard& shard) { return shard.hand_over(); });
  for (const Status& result : results) LDFS_CO_RETURN_IF_ERROR(result);
  co_return OkStatus();
}

void DiskServer::shut_down() {
  hit_probe<"server.disk_shut_down">();
  tasks_.cancel_all();
  for (Shard* shard : shards_)
    loops_.send(0, shard->get_loop_index(), [shard] { shard->shut_down(); });
}

}  // namespace ldfs
