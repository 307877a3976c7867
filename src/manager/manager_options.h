#pragma once

#include <map>
#include <string>

#include "namespace/namespace_service.h"
#include "protocol/credential.h"
#include "protocol/lease_messages.h"

namespace ldfs {

struct BalancerOptions {
  // A server's replication latency is compared with the others', both raised by this margin.
  Duration latency_margin = 4ms;
  // From these ratios on, the server gives up primaries, and then memberships.
  double primary_latency_ratio = 2.5;
  double membership_latency_ratio = 4;
  // It does so only once its overload has delayed records by this much in total.
  Duration min_total_latency = 2s;
  // The shortest time between two steps in which a server gets roles back.
  Duration return_interval = 500ms;
  // All roles return, and the copying starts, once the load has ended for this long.
  Duration idle_time = 1s;
  // Under a load that does not end, a server that has returned to a group copies after this long.
  Duration max_deferral = 90s;
};

struct ManagerOptions {
  ClusterKey cluster_key;
  std::string name;  // Unique among the managers.
  std::string listen_address;
  // By name. Lease requests go to the leader's; all else is shared through the store.
  std::map<std::string, std::string> manager_addresses;
  uint32_t replicas = 2;
  // The first groups are created once this many servers have registered.
  uint32_t initial_server_count = 1;
  uint32_t groups_per_server = 16;

  Duration heartbeat_interval = 100ms;
  // The leader's interval while clients are active.
  Duration active_heartbeat_interval = 20ms;
  // A server that is silent for this long is down. Up to twice as long while others answer late.
  Duration failure_timeout = 1s;
  // The timeout of the other requests to a server that keeps answering heartbeats.
  Duration request_timeout = 5s;
  // A manager takes over if the leader key, which is renewed six times as often, stays unchanged.
  Duration leader_timeout = 1500ms;
  // How long a spare defers its backfill, in case the absent server returns.
  Duration backfill_grace_period = 30s;
  // Servers that register within this time of each other cause one rebalancing.
  Duration rebalance_delay = 2s;
  // A client that is silent for this long loses its locks and its unlinked files.
  Duration lease_duration = kDefaultLeaseDuration;
  // How long a stalled disk or link is avoided. It doubles with each repetition.
  Duration min_exclusion_time = 2s;
  Duration max_exclusion_time = 1min;
  BalancerOptions balancer;
  NamespaceOptions namespace_service;
  // Between two updates of the servers' copy of the namespace.
  Duration namespace_copy_interval = 15s;

  // After these times, a silent server or a link without progress that holds up a request is
  // suspected.
  Duration get_min_silence_timeout() const { return failure_timeout / 8; }
  Duration get_min_link_timeout() const { return failure_timeout * 2 / 5; }
};

}  // namespace ldfs
