#include "client/routing/router.h"

#include <absl/algorithm/container.h>

#include "common/probe.h"

namespace ldfs {
namespace {

// A session contacts all primaries once it has used this many.
constexpr size_t kMinServersOfLargeWriter = 3;
// A bulk piece counts as stalled after this many times the usual duration, within the limit. On
// saturated servers a fixed threshold would add keepalives and polls to a large part of the pieces.
constexpr int kStallDurationRatio = 3;
constexpr Duration kMaxBulkStallThreshold = 500ms;
// No failover follows if a server fails after its last handover, or never gets the new map.
constexpr Duration kMaxHandoverWait = 5s;
// The same if leaving the former primary would make a write late.
constexpr Duration kMaxContendedHandoverWait = 20s;

}  // namespace

Router::Router(Runtime runtime, const ClientOptions& options, ManagerChannel& managers,
               KnownUpdateTimes& update_times)
    : clock_(runtime.clock),
      options_(options),
      pool_(runtime, options,
            {.on_disconnect = std::bind_front(&Router::handle_disconnect, this),
             .reserve_resends = std::bind_front(&Router::reserve_resends, this),
             .on_primary_change = [this] { abandon_misrouted_attempts(); }}),
      poller_(runtime, options, pool_, managers),
      renewer_(clock_, managers),
      update_times_(update_times),
      replica_selector_(runtime.random.generate_uint64()),
      check_timer_(clock_),
      replacing_(clock_, [this] { continue_replacements(); }) {}

Task<Status> Router::load_routes(uint32_t group_count, TimePoint deadline) {
  const TimePoint start_time = clock_.now();
  while (get_routes().get_group_count() < group_count) {
    const TimePoint now = clock_.now();
    LDFS_CO_RETURN_IF_ERROR(poller_.check_credential(start_time));
    if (now >= deadline) co_return make_error(ETIMEDOUT, "timed out loading the cluster map");
    poller_.request_polling(now - start_time);
    co_await pool_.get_change_condition().wait_for(
        std::min(deadline - now, pool_.get_check_interval()));
  }
  co_return OkStatus();
}

Task<> Router::refresh_file_fences(FileLayout layout, uint32_t stripe_bound, TimePoint start_time,
                                   TimePoint deadline) {
  const bool contacts_all = is_small_cluster();
  absl::btree_set<ServerId> servers;
  for (uint64_t stripe = 0; stripe < stripe_bound; ++stripe) {
    const GroupId group = locate_group(layout, stripe * layout.stripe_size);
    const std::optional<ServerId> primary = get_routes().find_primary(group);
    if (primary && (contacts_all || pool_.get_fence_query_time(*primary) != TimePoint::min()))
      servers.insert(*primary);
  }
  deadline = std::min(deadline, clock_.now() + options_.fence_refresh_timeout);
  // The first round only waits for a query that was already unanswered at `start_time`.
  for (int round = 0; round < 2 && (round == 0 || clock_.now() < deadline); ++round) {
    for (const ServerId server : servers) {
      if (pool_.get_fence_query_time(server) < start_time) start_fence_query(server);
    }
    co_await wait_for_fences(servers, deadline);
  }
}

Task<> Router::refresh_fences(const std::vector<GroupId>& groups, TimePoint deadline) {
  absl::btree_set<ServerId> servers;
  for (const GroupId group : groups) {
    const std::optional<ServerId> primary = get_routes().find_primary(group);
    if (primary && get_routes().is_active(group) && servers.insert(*primary).second)
      start_fence_query(*primary);
  }
  return wait_for_fences(std::move(servers), deadline);
}

bool Router::lacks_fence(GroupId group) {
  const std::optional<ServerId> server = get_routes().find_primary(group);
  if (!server || get_routes().is_active(group)) return false;
  const auto found = fence_deadlines_.find(*server);
  return found == fence_deadlines_.end() ||
         (pool_.has_fence_query(*server) && clock_.now() < found->second);
}

Task<> Router::load_fences(std::vector<GroupId> groups, TimePoint deadline) {
  absl::btree_set<ServerId> servers;
  const auto contact_server = [this](ServerId server) {
    if (!fence_deadlines_.contains(server)) start_fence_query(server);
  };
  for (const GroupId group : groups) {
    if (const auto primary = get_routes().find_primary(group)) servers.insert(*primary);
  }
  std::ranges::for_each(servers, contact_server);
  if (fence_deadlines_.size() >= kMinServersOfLargeWriter && !avoids_connections()) {
    std::ranges::for_each(get_routes().list_primaries(), contact_server);
  }
  co_await wait_for_fences(std::move(servers), deadline);
}

void Router::start_fence_query(ServerId server) {
  fence_deadlines_[server] = clock_.now() + options_.fence_refresh_timeout;
  pool_.query_fences(server);
}

Task<> Router::wait_for_fences(absl::btree_set<ServerId> servers, TimePoint deadline) {
  deadline = std::min(deadline, clock_.now() + options_.fence_refresh_timeout);
  for (const ServerId server : servers) {
    while (pool_.has_fence_query(server) && clock_.now() < deadline) {
      co_await pool_.get_change_condition().wait_for(deadline - clock_.now());
    }
    if (pool_.has_fence_query(server)) pool_.record_outage(server);
  }
}

std::optional<ServerId> Router::select_backup(GroupId group) {
  const std::optional<ServerId> primary = get_routes().find_primary(group);
  if (!primary) return std::nullopt;
  return replica_selector_.select_backup(*primary, get_routes().get_backups(group), clock_.now());
}

bool Router::prepare_backup(GroupId group, ServerId backup) {
  // One refusal suspends the reads from the backups of all groups.
  if (replica_selector_.has_recent_refusal(clock_.now()) || get_routes().has_holders(group) ||
      !absl::c_linear_search(get_routes().get_backups(group), backup)) {
    return false;
  }
  const std::shared_ptr<Connection>& connection = pool_.get_connection(backup);
  if (!connection && avoids_connections()) return false;
  if (connection && (!connection->is_established() || pool_.is_silent(backup))) return false;
  if (connection && pool_.is_connection_fresh(backup)) return true;
  pool_.poll_fences(backup);
  return false;
}

std::shared_ptr<ClientJob> Router::get_job(const Capability& capability) {
  const JobId id = capability.compute_job_id();
  if (const auto found = jobs_.find(id); found != jobs_.end()) return found->second;
  absl::erase_if(jobs_, [&](const auto& entry) {
    return entry.second.use_count() == 1 && entry.second->has_ended();
  });
  return jobs_[id] = std::make_shared<ClientJob>(clock_, pool_, *this, id);
}

void Router::record_bulk_duration(Duration duration) {
  const Duration sample = std::min(duration, kMaxBulkStallThreshold / kStallDurationRatio);
  mean_bulk_duration_ += (sample - mean_bulk_duration_) / 64;
}

void Router::add_request(PendingRequest& request) {
  requests_.push_back(request);
  if (!check_timer_.is_pending()) schedule_check();
}

void Router::schedule_check() {
  check_timer_.start(pool_.get_check_interval(), [this] { check_requests(); });
}

// The wait for a grant is no sign of a stall.
GroupStall Router::find_longest_stall() const {
  GroupStall longest;
  for (const PendingRequest& request : requests_) {
    const Duration wait_time = clock_.now() - request.start_time;
    if (!request.grant && wait_time > longest.wait_time)
      longest = {request.groups.front(), wait_time};
  }
  return longest;
}

void Router::check_requests() {
  pool_.set_longest_stall(find_longest_stall());
  if (requests_.empty()) return;
  const TimePoint now = clock_.now();
  const Duration bulk_threshold =
      std::max(options_.stall_threshold, kStallDurationRatio * mean_bulk_duration_);
  for (const auto& [id, job] : jobs_) {
    for (const GrantQueue& queue : job->get_grant_queues()) {
      if (!queue.is_grant_overdue(options_.stall_threshold + bulk_threshold)) continue;
      // A server that answers the keepalive is only busy.
      if (pool_.is_silent(queue.get_server())) poller_.request_polling(0s);
      pool_.check_liveness(queue.get_server());
    }
  }
  for (const PendingRequest& request : requests_) {
    if (request.grant) continue;
    const Duration wait_time = now - request.start_time;
    const Duration threshold = request.is_bulk ? bulk_threshold : options_.stall_threshold;
    if (wait_time < threshold && !request.needs_routes) continue;
    if (request.server) pool_.check_liveness(*request.server);
    // Thousands of clients wait for one busy server, so each connects only to as many others as its
    // request has had polls.
    const bool is_only_slow = request.is_in_flight && !request.needs_routes;
    poller_.request_polling(wait_time,
                            is_only_slow ? wait_time / options_.stall_threshold : SIZE_MAX);
  }
  abandon_misrouted_attempts();
  schedule_check();
}

void Router::handle_disconnect(ServerId server, bool is_lost) {
  for (const auto& [id, job] : jobs_) {
    job->handle_disconnect(server);
  }
  if (find_refusal(pool_.get_last_failure(server)) == Refusal::kServerStopped) return;
  for (PendingRequest& request : requests_) {
    if (request.server != server) continue;
    if (is_lost) {
      request.disconnected_server = server;
    } else if (request.is_in_flight && request.resend_reservation != nullptr) {
      request.resend_reservation->handle_replacement();
    }
  }
}

bool Router::is_write_on_connection(const PendingRequest& request, ServerId server) const {
  return request.is_in_flight && request.is_write &&
         pool_.get_connection(*request.server) == pool_.get_connection(server);
}

ServerPool::Reservations Router::reserve_resends(ServerId server,
                                                 const std::shared_ptr<Connection>& successor) {
  using enum ServerPool::Reservations;
  ServerPool::Reservations result = kGranted;
  for (const PendingRequest& request : requests_) {
    ResendReservation* const reservation = request.resend_reservation;
    if (reservation == nullptr || !reservation->is_needed() ||
        !is_write_on_connection(request, server)) {
      continue;
    }
    // The resend goes to the present primary.
    const std::optional<ServerId> primary = get_routes().find_primary(request.groups.front());
    if (!primary) return kRefused;
    if (!pool_.get_connection(*primary)) pool_.poll_fences(*primary);
    std::shared_ptr<Connection> connection = pool_.get_connection(*primary);
    if (connection == pool_.get_connection(server)) connection = successor;
    const std::optional<bool> is_granted =
        connection ? reservation->poll_reservation(connection, *primary, replacing_) : std::nullopt;
    if (is_granted == false) return kRefused;
    if (!is_granted) result = kPending;
  }
  return result;
}

void Router::continue_replacements() {
  for (ServerId server = 0; server < pool_.get_server_count(); ++server) {
    pool_.try_replace_connection(server);
  }
}

// A live former primary gets time to answer. After a handover its silence means only a long queue,
// until one of its other groups fails over.
void Router::check_misrouted_attempt(const PendingRequest& request, Duration misrouted_duration) {
  const ServerId server = *request.server;
  const std::shared_ptr<Connection> connection = pool_.get_connection(server);
  if (!connection) return;
  const auto make_reason = [] { return make_error(ECONNRESET, "no longer the primary"); };
  const auto is_write = [&](const PendingRequest& other) {
    return is_write_on_connection(other, server);
  };
  const bool has_failed_over = get_routes().get_failover_count(server) != request.failover_count;
  if (has_failed_over ? pool_.is_silent(server) || misrouted_duration >= options_.stall_threshold
                      : misrouted_duration >= kMaxContendedHandoverWait) {
    pool_.reset_connection(server, make_reason());
  } else if (misrouted_duration >= kMaxHandoverWait ||
             // A read may also wait for a backup that has failed and was no primary.
             (!request.is_write && pool_.get_silent_time(server) >= options_.stall_threshold &&
              std::ranges::none_of(requests_, is_write))) {
    pool_.try_reset_connection(server, make_reason());
  }
  if (connection != pool_.get_connection(server)) hit_probe<"client.former_primary_abandoned">();
}

bool Router::has_moved(const PendingRequest& request) {
  return std::ranges::any_of(request.groups, [&](GroupId group) {
    return get_routes().find_primary(group) != request.server &&
           (!request.may_use_backup ||
            !absl::c_linear_search(get_routes().get_backups(group), request.server));
  });
}

void Router::abandon_misrouted_attempts() {
  const TimePoint now = clock_.now();
  for (PendingRequest& request : requests_) {
    if (request.grant && has_moved(request)) request.grant->set_value(false);
    if (!request.is_in_flight || !has_moved(request)) continue;
    if (!request.misrouted_time) request.misrouted_time = now;
    // Younger writes would overtake the resend during its own fence query.
    const GroupId group = request.groups.front();
    if (const std::optional<ServerId> primary = get_routes().find_primary(group);
        primary && request.is_write && !get_routes().is_active(group)) {
      pool_.poll_fences(*primary);
    }
    check_misrouted_attempt(request, now - *request.misrouted_time);
  }
}

}  // namespace ldfs
