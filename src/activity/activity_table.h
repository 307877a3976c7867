#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/activity_messages.h"

namespace ldfs {

struct ServedRequest {
  InodeId inode = 0;
  uint64_t session = 0;
  uint32_t uid = 0;
  std::string_view client_name;
  bool is_write = false;
  uint64_t byte_count = 0;
  TimePoint arrival_time;
  uint32_t opener_pid = 0;
  std::string_view job_name;
};

// One shard's recent I/O by file and client. A request costs two hash lookups.
class ActivityTable {
 public:
  static constexpr size_t kMaxFileCount = 1024;
  static constexpr size_t kMaxClientCount = 16384;  // Over all files.
  static constexpr size_t kMaxEndedBurstCount = 64;

  void add_request(const ServedRequest& request, TimePoint now);
  void add_backup_latency(InodeId inode, ServerId backup, Duration latency, TimePoint now);
  std::vector<Burst> list_bursts(TimePoint now);

 private:
  struct Window {
    int64_t number = 0;
    RequestTotals writes;
    RequestTotals reads;
  };
  // Times in this class are since the clock's epoch.
  struct Client {
    std::string name;
    WriteSpan writes;
    std::array<Window, 2> windows;  // By the parity of their numbers.
    uint32_t writer_pid = 0;
    std::string job_name;
  };
  struct File {
    TimePoint last_time;
    absl::flat_hash_map<std::pair<uint64_t, uint32_t>, Client> clients;  // By session and uid.
    absl::flat_hash_map<ServerId, RequestTotals> backups;
  };

  File& touch_file(InodeId inode, TimePoint now);
  void end_idle_bursts(TimePoint now);
  static Burst describe_file(InodeId inode, const File& file, TimePoint now);

  absl::flat_hash_map<InodeId, File> files_;
  size_t client_count_ = 0;
  std::vector<Burst> ended_bursts_;
  TimePoint next_expiry_time_ = TimePoint::min();
};

}  // namespace ldfs
