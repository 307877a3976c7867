#pragma once

#include <map>
#include <string>

#include "control/control_options.h"
#include "lease/lease_limits.h"
#include "namespace/namespace_service.h"
#include "protocol/credential.h"
#include "protocol/lease_messages.h"

namespace ldfs {

struct ManagerOptions {
  ClusterKey cluster_key;
  std::string name;  // Unique among the managers.
  std::string listen_address;
  // By name. Lease requests and changes of the namespace go to the leader's; all else is shared
  // through the store.
  std::map<std::string, std::string> manager_addresses;
  uint32_t replicas = 2;
  // The first groups are created once this many servers have registered.
  uint32_t initial_server_count = 1;
  uint32_t groups_per_server = 16;

  Duration heartbeat_interval = 100ms;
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
  ControlOptions control;
  LeaseLimits lease_limits;
  uint64_t max_client_connections = UINT64_MAX;
  NamespaceOptions namespace_service;
  // Between two updates of the servers' copy of the namespace.
  Duration namespace_copy_interval = 15s;
};

}  // namespace ldfs
