// The network side of `ldfs manager recover`.
#pragma once

#include <list>
#include <map>
#include <set>

#include "manager/recovery/namespace_copy.h"
#include "protocol/cluster_map.h"
#include "protocol/recovery_messages.h"
#include "protocol/recovery_state.h"
#include "transport/acceptor.h"

namespace ldfs {

struct RecoveryOptions {
  ClusterKey cluster_key;
  std::string listen_address;  // Of a stopped manager.
  // The servers that need not answer, besides the removed ones.
  std::set<std::string> omitted_servers;
  Duration timeout = 30s;  // Without any progress.
  uint32_t replicas = 2;
};

struct CollectedDisk {
  DiskId disk_id = 0;
  uint32_t shard_count = 0;
  std::set<uint32_t> reported_shards;
  std::vector<GroupContents> groups;
  std::vector<HistoryPosition> positions;
  DataLocation location;

  bool is_complete() const { return reported_shards.size() == shard_count; }
};

struct CollectedState {
  RecoveryState journals;
  Revision map_revision = 0;                   // The highest of any shard.
  std::map<std::string, CollectedDisk> disks;  // By server name.
  ManagerRecord record;  // The newest. Before the first one, only the servers of `image` are set.
  std::optional<NamespaceImage> image;  // The newest copy of a namespace that has not migrated.
  ManagerHistory history;               // It contains all positions, and has the highest ballot.
  FeatureLevel feature_level = kBaseFeatureLevel;  // The highest of any shard.
};

// Listens in the place of a manager, where the servers' shards offer their data.
class RecoveryCollector {
 public:
  RecoveryCollector(Runtime runtime, RecoveryOptions options)
      : runtime_(runtime), options_(std::move(options)) {}

  Task<StatusOr<CollectedState>> collect_state();
  // Stores `history` and `record` on the shards that collect_state() has read. They may have
  // reconnected since, so the caller may block the event loop between the two calls.
  Task<Status> store_record(ManagerHistory history, RecoveryRecord record);

 private:
  struct Source {
    std::shared_ptr<Connection> connection;
    std::optional<OfferRecoveryDataRequest> offer;
    bool is_read = false;
    std::vector<NamespaceCopyId> copies;
  };

  void accept_connection(std::shared_ptr<Connection> connection);
  Task<Status> read_report(Source& source);
  Task<Status> read_newest_copy();
  Task<Status> read_copy(Source& source, NamespaceCopyId id);
  // The result is empty at the end.
  static Task<StatusOr<Buffer>> read_page(Source& source, ReadRecoveryDataRequest request);
  // Returns the newest so far, or null.
  NamespaceImage* find_image();
  const std::vector<StoredServer>& get_recorded_servers();
  Status check_servers();
  Status check_disks(const std::set<std::string>& removed_names);
  Status choose_history();

  Runtime runtime_;
  RecoveryOptions options_;
  std::list<Source> sources_;
  std::map<std::pair<std::string, uint32_t>, DiskId> store_ids_;  // By server name and shard index.
  CollectedState state_;
  std::map<NamespaceCopyId, NamespaceCopyDecoder, std::greater<>> copies_;
  std::map<Ballot, ManagerHistory, std::greater<>> histories_;
  TimePoint progress_time_;
  std::unique_ptr<Acceptor> acceptor_;
};

}  // namespace ldfs
