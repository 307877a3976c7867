#pragma once

#include <functional>
#include <string>
#include <vector>

#include "protocol/credential.h"
#include "protocol/data_location.h"
#include "server/host_time.h"
#include "storage/store_options.h"

namespace ldfs {

// The limits are those of one disk, whose shards divide them.
struct ServerOptions {
  ClusterKey cluster_key;
  std::string name;
  std::string failure_domain;
  std::string listen_address;
  std::string advertised_address;
  std::vector<std::string> manager_addresses;
  // The server sets `cluster_id`, `server_name` and `clock_id`.
  StoreOptions store;
  // The limit on the payload of client requests in progress. Past it, connections are not read.
  uint64_t request_memory_bytes = 128 * kMiB;
  // The limit on the reads in progress and their unsent replies.
  uint64_t read_memory_bytes = 128 * kMiB;
  // The ReadLimits::max_cost of each slice of a read of many extents.
  uint64_t read_slice_cost = 2 * kMiB;
  // The limit on the records that all primaries together may have in flight to this server.
  uint64_t replication_window_bytes = 128 * kMiB;
  // The lower limit on the window of grants, for a disk that is slow or not yet measured.
  uint64_t min_grant_window_bytes = 512 * kKiB;
  // The same for the uncommitted bulk bytes of each group.
  uint64_t min_replication_window_bytes = 256 * kKiB;
  // The size of one page of a backfill, scrub or tail copy.
  uint64_t copy_page_bytes = 4 * kMiB;
  // A backfill shrinks its pages down to this size if they arrive slowly.
  uint64_t min_backfill_page_bytes = 128 * kKiB;
  // The time in which the background scrub visits every group once.
  Duration scrub_interval = 24h;
  // How long a stopping server waits for the handover of its groups.
  Duration handover_timeout = 3s;
  std::function<HostTime()> read_host_time = read_boot_time;
  // Of the whole process. Further clients are refused with EMFILE.
  uint64_t max_client_connections = UINT64_MAX;
  DataLocation location;  // The server sets it for each disk.
};

}  // namespace ldfs
