// Combines the bursts that shards and servers report.
#pragma once

#include <map>

#include "protocol/activity_messages.h"

namespace ldfs {

inline constexpr const char* kOverflowName = "(other)";

struct IoRates {
  RequestRates writes;
  RequestRates reads;
};

struct CheckpointSummary {
  InodeId inode = 0;
  WriteSpan writes;
  bool is_running = false;
  // While it runs, the writer with the lowest mean rate; afterwards, the last writer.
  std::string slowest_client;
  // The server with the highest sum of its mean latencies as primary and as backup.
  ServerId slowest_server = 0;
  Duration slowest_server_latency{};  // The higher of the two.
};

struct ActivitySummary {
  std::map<InodeId, IoRates> files;
  std::map<std::string, IoRates> jobs;
  std::map<std::string, IoRates> users;
  std::map<std::string, IoRates> client_nodes;
  std::map<ServerId, IoRates> servers;
  std::vector<CheckpointSummary> checkpoints;  // The bursts that wrote 1 MiB, the newest first.
};

// Joins the bursts of a file that are less than kBurstTimeout apart.
std::vector<Burst> merge_bursts(std::vector<Burst> bursts);

struct ServerActivity {
  ServerId server = 0;
  Duration reply_age{};
  std::vector<Burst> bursts;
};

ActivitySummary summarize_activity(std::vector<ServerActivity> servers);

}  // namespace ldfs
