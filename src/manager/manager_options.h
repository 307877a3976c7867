#pragma once

#include <map>
#include <string>

#include "namespace/namespace_service.h"
#include "protocol/credential.h"
#include "protocol/lease_messages.h"

namespace ldfs {

// When to take the groups of a server that answers heartbeats but delays its peers.
struct EvictionOptions {
  // How long a primary may wait for a backup without any answer.
  Duration stall_timeout = 2s;
  // A server is slow if its replication latency exceeds the median of the other servers by both
  // `slow_latency_ratio` and `slow_latency_margin` in `slow_window_count` consecutive windows.
  Duration latency_window = 1s;
  uint32_t slow_window_count = 4;
  uint32_t slow_latency_ratio = 3;
  Duration slow_latency_margin = 3ms;
  // A slow server is evicted if the throughput has fallen. Otherwise it is evicted on trial, once
  // its mean latency over at least `trial_window_count` windows is this many times the median.
  uint32_t trial_window_count = 6;
  uint32_t trial_latency_ratio = 20;
  // How long a server has no trial after an eviction that did not raise the throughput.
  Duration trial_backoff = 24h;
  // The length of a first eviction. It doubles with each repetition, up to `max_duration`.
  Duration stall_duration = 5s;
  Duration slow_duration = 25s;
  Duration max_duration = 10min;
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
  EvictionOptions eviction;
  NamespaceOptions namespace_service;
  // Between two updates of the servers' copy of the namespace.
  Duration namespace_copy_interval = 15s;
};

}  // namespace ldfs
