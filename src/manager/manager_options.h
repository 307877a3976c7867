#pragma once

#include <map>
#include <string>

#include "control/control_options.h"
#include "lease/lease_limits.h"
#include "namespace/namespace_service.h"
#include "protocol/credential.h"
#include "protocol/lease_messages.h"

namespace ldfs {

struct JournalOptions {
  // A snapshot is due when the frames since the last one exceed its size, and this.
  uint64_t min_bytes_per_snapshot = kMiB;
  // A manager that lags by more than this gets a copy of the leader's cache instead of frames.
  uint64_t max_retained_bytes = 256 * kMiB;
};

// The leader encodes each file that has at least `min_file_bytes` and has not been written for
// `idle_time`. That saves 3/8 of its space, and it then survives two lost disks. It is off by
// default, because parity is new in this release, and adds 63% to the disks' wear. Turn it on if
// many checkpoints are retained. See journal/parity-files.md.
struct IdleEncodingOptions {
  Duration idle_time{};  // 0 turns it off.
  uint64_t min_file_bytes = kGiB;
};

struct ManagerOptions {
  ClusterKey cluster_key;
  std::string name;  // Unique among the managers.
  std::string listen_address;
  // By name. Lease and namespace requests go to the leader's, which needs the votes of a majority.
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
  // The same for the cells of a code set that lacks only one.
  Duration cell_grace_period = 10min;
  // Servers that register within this time of each other cause one rebalancing.
  Duration rebalance_delay = 2s;
  // A client that is silent for this long loses its locks and its unlinked files.
  Duration lease_duration = kDefaultLeaseDuration;
  ControlOptions control;
  LeaseLimits lease_limits;
  uint64_t max_client_connections = UINT64_MAX;
  NamespaceOptions namespace_service;
  JournalOptions journal;
  IdleEncodingOptions idle_encoding;
};

}  // namespace ldfs
