#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <boost/intrusive/list.hpp>
#include <deque>

#include "client/data/replica_selector.h"
#include "client/data/resend_reservation.h"
#include "client/metadata/known_update_times.h"
#include "client/routing/capability_renewer.h"
#include "client/routing/client_cell_network.h"
#include "client/routing/client_job.h"
#include "client/routing/route_poller.h"
#include "client/routing/server_pool.h"
#include "protocol/layout.h"

namespace ldfs {

class RoutedRequest;

// Keeps a client's routes and connections usable for its pending requests. It runs no timer while
// there are none.
class Router {
 public:
  Router(Runtime runtime, const ClientOptions& options, ManagerChannel& managers,
         KnownUpdateTimes& update_times);

  Clock& get_clock() { return clock_; }
  const ClientOptions& get_options() const { return options_; }
  ServerPool& get_pool() { return pool_; }
  CellNetwork& get_cell_network() { return cell_network_; }
  ReplicaSelector& get_replica_selector() { return replica_selector_; }
  std::shared_ptr<ClientJob> get_job(const Capability& capability);
  RouteTable& get_routes() { return pool_.get_routes(); }

  // Returns a backup of `group` that should serve the next small read.
  std::optional<ServerId> select_backup(GroupId group);
  // Returns whether `backup` can get a read of `group` now. Starts or tests the connection if
  // necessary.
  bool prepare_backup(GroupId group, ServerId backup);

  // Waits until the routes have `group_count` groups.
  Task<Status> load_routes(uint32_t group_count, TimePoint deadline);
  // Whether so few servers are primaries that every session connects to all of them.
  bool is_small_cluster() { return get_routes().list_primaries().size() <= kSmallClusterSize; }
  // See ClientOptions::serves_some_primaries.
  bool avoids_connections() {
    return options_.serves_some_primaries && get_routes().get_primary_count() > kSmallClusterSize;
  }
  // Waits briefly for fences that are no older than `start_time`, from the primaries of the file's
  // groups below `stripe_bound`. In a large cluster it leaves out those that the session has never
  // contacted, because a client that writes little must not connect to every server.
  Task<> refresh_file_fences(FileLayout layout, uint32_t stripe_bound, TimePoint start_time,
                             TimePoint deadline);
  // Asks the primaries of the active ones of `groups`, and waits briefly for their replies.
  Task<> refresh_fences(const std::vector<GroupId>& groups, TimePoint deadline);
  // Whether a call that writes to `group` should start with load_fences().
  bool lacks_fence(GroupId group);
  // The same for the primaries of `groups` that the session has never contacted.
  Task<> load_fences(std::vector<GroupId> groups, TimePoint deadline);

 private:
  friend class RoutedRequest;

  struct PendingRequest : boost::intrusive::list_base_hook<
                              boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    std::span<const GroupId> groups;
    TimePoint start_time;
    std::optional<ServerId> server;  // That it waits for, or was last sent to.
    bool is_in_flight = false;
    std::optional<Future<bool>> grant;  // Set while it waits in the GrantQueue of `server`.
    bool is_bulk = false;
    bool may_use_backup = false;
    bool needs_routes = false;
    bool is_write = false;
    ResendReservation* resend_reservation = nullptr;  // Set for a piece.
    // The last server whose connection failed while the request used it or waited for it.
    std::optional<ServerId> disconnected_server;
    uint32_t failover_count = 0;  // Of `server`, when the last attempt was sent.
    // When it was first found in flight to a former primary.
    std::optional<TimePoint> misrouted_time;
  };

  void start_fence_query(ServerId server);
  Task<> wait_for_fences(absl::btree_set<ServerId> servers, TimePoint deadline);
  // `duration` is the time from the transmission of a bulk piece to its reply.
  void record_bulk_duration(Duration duration);
  bool has_moved(const PendingRequest& request);
  void add_request(PendingRequest& request);
  void schedule_check();
  GroupStall find_longest_stall() const;
  void check_requests();
  void handle_disconnect(ServerId server, bool is_lost);
  bool is_write_on_connection(const PendingRequest& request, ServerId server) const;
  ServerPool::Reservations reserve_resends(ServerId server,
                                           const std::shared_ptr<Connection>& successor);
  void continue_replacements();
  void abandon_misrouted_attempts();
  void check_misrouted_attempt(const PendingRequest& request, Duration misrouted_duration);

  Clock& clock_;
  const ClientOptions& options_;
  boost::intrusive::list<PendingRequest, boost::intrusive::constant_time_size<false>> requests_;
  ServerPool pool_;
  absl::btree_map<JobId, std::shared_ptr<ClientJob>> jobs_;
  RoutePoller poller_;
  ClientCellNetwork cell_network_{clock_, pool_, poller_};
  CapabilityRenewer renewer_;
  KnownUpdateTimes& update_times_;
  ReplicaSelector replica_selector_;
  Timer check_timer_;
  DeferredCall replacing_;  // Follows the replies to reservations.
  Duration mean_bulk_duration_{};
  // For each server that has been asked for fences, when to stop waiting for the last query.
  absl::btree_map<ServerId, TimePoint> fence_deadlines_;
};

}  // namespace ldfs
