// What `ldfs top` asks of the servers and managers. It needs Role::kAdmin.
#pragma once

#include <string>
#include <vector>

#include "common/types.h"
#include "protocol/message_type.h"

namespace ldfs {

// A burst is the I/O on one file up to a pause of this length.
inline constexpr Duration kBurstTimeout = 10s;

struct RequestTotals {
  uint64_t request_count = 0;
  uint64_t byte_count = 0;
  Duration total_latency{};
  Duration max_latency{};

  void add_totals(const RequestTotals& other) {
    request_count += other.request_count;
    byte_count += other.byte_count;
    total_latency += other.total_latency;
    max_latency = std::max(max_latency, other.max_latency);
  }
  Duration get_mean_latency() const { return total_latency / std::max<uint64_t>(request_count, 1); }
};

// Per second.
struct RequestRates {
  float request_count = 0;
  float byte_count = 0;
  float total_latency_ms = 0;
  float max_latency_ms = 0;  // Not a rate.

  void add_rates(const RequestRates& other) {
    request_count += other.request_count;
    byte_count += other.byte_count;
    total_latency_ms += other.total_latency_ms;
    max_latency_ms = std::max(max_latency_ms, other.max_latency_ms);
  }
};

// The times are relative to the reply, and so negative.
struct WriteSpan {
  RequestTotals totals;
  Duration start_time = Duration::max();
  Duration end_time = Duration::min();

  void add_span(const WriteSpan& other) {
    totals.add_totals(other.totals);
    start_time = std::min(start_time, other.start_time);
    end_time = std::max(end_time, other.end_time);
  }
  void shift_times(Duration offset) {
    if (totals.request_count == 0) return;
    start_time += offset;
    end_time += offset;
  }
};

// One user's part in a burst, through one session. Session 0 stands for those past a limit.
struct ClientActivity {
  uint64_t session = 0;
  uint32_t uid = 0;
  std::string client_name;
  WriteSpan writes;
  RequestRates write_rates;  // These two cover the last few seconds.
  RequestRates read_rates;
  uint32_t writer_pid = 0;  // On a mount, the opener of the descriptor of the last write.
  std::string job_name;     // Of the last request.
};

struct BackupActivity {
  ServerId server = 0;
  RequestTotals records;  // With the times from send to acknowledgement.
};

struct Burst {
  InodeId inode = 0;  // 0 stands for the files past a limit.
  WriteSpan writes;
  std::vector<ClientActivity> clients;  // Of an ended burst, only the last to write.
  std::vector<BackupActivity> backups;
};

struct GetActivityReply {
  std::vector<Burst> bursts;
};

// To a server.
struct GetActivityRequest {
  static constexpr MessageType kType = MessageType::kGetActivity;
  using Reply = GetActivityReply;
};

struct GetPathReply {
  std::string path;
};

// To a manager. Fails with ENOENT if `inode` has no name.
struct GetPathRequest {
  static constexpr MessageType kType = MessageType::kGetPath;
  using Reply = GetPathReply;

  InodeId inode = 0;
};

}  // namespace ldfs
