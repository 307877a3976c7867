#include "server/server.h"

#include <deque>
#include <functional>

#include "common/log.h"
#include "server/disk_server.h"
#include "server/frontend.h"
#include "server/transactions/process_links.h"
#include "transport/stream_distributor.h"

namespace ldfs {
namespace {

constexpr size_t kMaxPreferredClientCount = 4;  // For each loop without a shard.
// A frontend counts a client only after its handshake, which normally takes less than this.
constexpr Duration kHandshakeDuration = 20ms;
// The exit's reset would discard a close reason that waits in a queue, so it waits for the clients.
constexpr Duration kClosePollInterval = 50ms;
constexpr Duration kCloseTimeout = 3s;
// Each new cluster time makes the frontends check all connections, so they get no smaller change.
constexpr Duration kMinTimeChange = 100ms;
// The cluster time of a request that has waited for longer, as in a pause, is ignored.
constexpr Duration kMaxTimeDelay = 1s;

// Adds each number in `part` to the same one in `total`.
template <typename T>
void add_fields(T& total, const T& part) {
  if constexpr (FixedWidth<T>) {
    total += part;
  } else if constexpr (std::ranges::range<T>) {
    for (size_t index = 0; index < total.size(); ++index) add_fields(total[index], part[index]);
  } else {
    boost::pfr::for_each_field(
        total, [&](auto& field, auto index) { add_fields(field, boost::pfr::get<index>(part)); });
  }
}

}  // namespace

class Server::Implementation final : private DiskServer::Host {
 public:
  Implementation(LoopGroup& loops, const std::vector<DiskDirectories>& disks,
                 const ServerOptions& options)
      : loops_(loops),
        listen_address_(options.listen_address),
        links_(loops, issue_credential(options.cluster_key, {.role = Role::kServer})),
        connection_quota_(options.max_client_connections),
        distributor_(loops.get_runtime(0), AcceptorOptions().handshake_timeout,
                     [this](std::unique_ptr<Stream> stream, const FrameHeader& header) {
                       assign_stream(std::move(stream), header);
                     }) {
    for (size_t index = 0; index < loops.size(); ++index)
      frontends_.emplace_back(loops, index, options, disks.size(), connection_quota_,
                              std::bind_front(&Implementation::sync_revocations, this, index));
    // No credential expires before a manager has sent the time. No disk serves until then.
    set_cluster_time(Duration::zero());
    for (size_t index = 0; index < loops.size(); ++index)
      shardless_loops_[index] = TimePoint::min();
    for (const DiskDirectories& directories : disks) {
      for (const ShardDirectory& shard : directories.value_or(std::vector<ShardDirectory>())) {
        shardless_loops_.erase(shard.loop_index);
      }
      ServerOptions disk_options = options;
      disk_options.name = get_disk_server_name(options.name, disks_.size());
      disks_.emplace_back(loops, static_cast<Host&>(*this), links_, directories,
                          std::move(disk_options));
    }
  }

  Task<Status> run() {
    std::vector<Task<Status>> tasks;
    tasks.reserve(disks_.size());
    for (DiskServer& disk : disks_) tasks.push_back(run_disk(disk));
    const std::vector<Status> results =
        co_await wait_for_all(loops_.get_runtime(0).clock, std::move(tasks));
    if (std::ranges::none_of(results, &Status::ok)) co_return results.front();
    // Otherwise the clients would take the end of their connections for a failure.
    notify_frontends([](Frontend& frontend) {
      frontend.send_close_reason_to_clients(
          make_refusal(Refusal::kServerStopped, "the server has stopped"));
    });
    Clock& clock = loops_.get_runtime(0).clock;
    const TimePoint deadline = clock.now() + kCloseTimeout;
    do {
      co_await sleep_for(clock, kClosePollInterval);
    } while (clock.now() < deadline && has_lingering_client());
    co_return OkStatus();
  }

  void request_stop() {
    for (DiskServer& disk : disks_) disk.request_stop();
  }

  ServerMetrics get_metrics() const {
    ServerMetrics total{.failed_disk_count = failed_disk_count_};
    for (size_t index = 0; index < loops_.size(); ++index) {
      loops_.run_and_wait(index, [&] {
        total.connection_count += frontends_[index].get_connection_count();
        for (const DiskServer& disk : disks_) {
          for (const Shard* shard : disk.get_shards()) {
            if (shard->get_loop_index() == index) add_fields(total, shard->get_metrics());
          }
        }
      });
    }
    return total;
  }

 private:
  bool has_lingering_client() const {
    bool has_client = false;
    for (size_t index = 0; index < loops_.size(); ++index) {
      loops_.run_and_wait(index, [&] { has_client |= frontends_[index].has_lingering_client(); });
    }
    return has_client;
  }

  Task<Status> run_disk(DiskServer& disk) {
    const Status status = co_await disk.run();
    if (status.ok() || disks_.size() == 1) co_return status;
    log_error("server {:?} stops: {}", disk.get_name(), get_message(status));
    ++failed_disk_count_;
    disk.shut_down();
    if (const std::optional<ServerId> server = disk.get_id()) {
      notify_frontends([server](Frontend& frontend) { frontend.remove_server(*server); });
    }
    co_return status;
  }

  Status start_listening() override { return distributor_.listen(listen_address_); }

  void add_server(ServerId server, const std::vector<Shard*>& shards) override {
    notify_frontends([=](Frontend& frontend) { frontend.add_server(server, shards); });
  }

  void revoke_credentials(const std::vector<uint64_t>& ids) override {
    if (!revoked_.insert_all(ids)) return;
    for (size_t index = 0; index < loops_.size(); ++index) {
      loops_.run_and_wait(index, [&] { frontends_[index].revoke_credentials(ids); });
    }
  }

  void set_cluster_time(Duration time) override {
    const Duration offset = time - loops_.get_runtime(0).clock.now().time_since_epoch();
    if (time_offset_ && std::chrono::abs(offset - *time_offset_) < kMinTimeChange) return;
    time_offset_ = offset;
    notify_frontends([offset](Frontend& frontend) { frontend.set_time_offset(offset); });
  }

  // Called on the loop `loop_index`.
  void sync_revocations(size_t loop_index, SyncRevocationsRequest request,
                        absl::AnyInvocable<void(const SyncRevocationsReply&)> send_reply) {
    auto serve_request = [this, loop_index, request = std::move(request),
                          send_reply = std::move(send_reply)]() mutable {
      revoke_credentials(request.credential_ids);
      const Duration wall_time = loops_.get_runtime(0).clock.get_wall_time().time_since_epoch();
      const auto& [expected_time, cluster_time] = request.times;
      if (cluster_time && expected_time &&
          std::chrono::abs(wall_time - *expected_time) <= kMaxTimeDelay) {
        set_cluster_time(*cluster_time);
      }
      const WallTimes times{wall_time};
      loops_.send(0, loop_index,
                  std::bind_front(std::move(send_reply), request.make_reply(revoked_, times)));
    };
    loops_.send(loop_index, 0, std::move(serve_request));
  }

  void notify_frontends(const auto& function) {
    for (size_t index = 0; index < loops_.size(); ++index) {
      loops_.send(0, index, [function, &frontend = frontends_[index]] { function(frontend); });
    }
  }

  // A connection to one shard goes to that shard's loop, so that its frames cross no queue. A
  // few clients may each send a large part of the load, so they prefer the loops without a shard.
  // The others go to each loop in turn, from the last, since the first loops have the most shards.
  size_t choose_loop(Destination destination) {
    for (const DiskServer& disk : disks_) {
      if (destination.shard_number != 0 && disk.get_id() == destination.server_number - 1U) {
        const std::vector<Shard*>& shards = disk.get_shards();
        return shards[(destination.shard_number - 1) % shards.size()]->get_loop_index();
      }
    }
    const TimePoint now = loops_.get_runtime(0).clock.now();
    for (size_t client_count = 0; client_count < kMaxPreferredClientCount; ++client_count) {
      for (auto& [index, ready_time] : shardless_loops_) {
        if (now < ready_time || frontends_[index].get_own_client_count() != client_count) continue;
        ready_time = now + kHandshakeDuration;
        return index;
      }
    }
    return loops_.size() - 1 - (assigned_stream_count_++ % loops_.size());
  }

  void assign_stream(std::unique_ptr<Stream> stream, const FrameHeader& header) {
    const size_t index = choose_loop(header.destination);
    loops_.send(0, index,
                [&frontend = frontends_[index], stream = std::move(stream), header]() mutable {
                  frontend.add_stream(std::move(stream), header);
                });
  }

  LoopGroup& loops_;
  std::string listen_address_;
  ProcessLinks links_;
  ConnectionQuota connection_quota_;
  std::deque<Frontend> frontends_;               // By loop.
  std::map<size_t, TimePoint> shardless_loops_;  // By index: when it may be preferred again.
  std::deque<DiskServer> disks_;
  StreamDistributor distributor_;
  RevocationList revoked_;
  std::optional<Duration> time_offset_;  // The cluster time minus the monotonic time.
  uint64_t assigned_stream_count_ = 0;
  uint64_t failed_disk_count_ = 0;
};

Server::Server(LoopGroup& loops, const std::vector<DiskDirectories>& disks,
               const ServerOptions& options)
    : implementation_(std::make_unique<Implementation>(loops, disks, options)) {}

Server::~Server() = default;

Task<Status> Server::run() { return implementation_->run(); }

void Server::request_stop() { implementation_->request_stop(); }

ServerMetrics Server::get_metrics() const { return implementation_->get_metrics(); }

std::string get_disk_server_name(const std::string& process_name, size_t disk_index) {
  return disk_index == 0 ? process_name : fmt::format("{}.{}", process_name, disk_index);
}

std::string get_shard_name(uint32_t shard_index, uint32_t shard_count) {
  return fmt::format("shard-{}-of-{}", shard_index, shard_count);
}

}  // namespace ldfs
