#pragma once

#include <deque>

#include "common/record.h"
#include "protocol/cluster_map.h"
#include "server/recovery/deletion_reserve.h"
#include "server/recovery/feature_level_file.h"
#include "server/recovery/file_recorder.h"
#include "server/recovery/history_file.h"
#include "server/recovery/legacy_copies.h"
#include "server/recovery/manager_record_file.h"
#include "server/server_options.h"
#include "server/session.h"
#include "transport/channel.h"

namespace ldfs {

class Store;

// Keeps what `ldfs manager recover` needs from one shard, and hands it over. It works whether or
// not the server has registered.
class RecoveryService {
 public:
  RecoveryService(Runtime runtime, Disk& disk, Store& store, const ServerOptions& options,
                  const Credential& credential, uint32_t shard_index, uint32_t shard_count);

  // Loads the journal. Call it before any other method.
  Task<Status> start();
  // `observer` gets each manager's address that is learned after the start.
  void set_manager_observer(std::function<void(const std::string&)> observer) {
    manager_observer_ = std::move(observer);
  }
  // Call it for every frame. Returns whether it serves the frame.
  bool try_serve(Session& session, const Frame& frame);
  // Call it when a manager has sent all deleted inodes.
  void end_recovery() { files_.set_frozen(false); }

  void record_servers(const std::vector<ServerEntry>& servers);
  void record_group(const GroupEntry& group);
  // For backfill. As with a write, a full journal stores the records later.
  std::vector<StoredFile> find_files(const std::vector<Extent>& extents) const;
  Task<> record_files(std::vector<StoredFile> files);
  // Records the deletion, and then deletes the data from the store.
  Task<> delete_inodes(InodeSet inodes);

  // Reads the recovery files, repairs the damaged ones, and returns the damaged size.
  Task<StatusOr<uint64_t>> verify_files();

  Ballot get_ballot() const { return history_.get_history().ballot; }
  HistoryPosition get_position() const { return history_.get_position(get_map_revision()); }
  // Returns whether `entry`, which a peer may have sent, belongs to the accepted history.
  bool is_in_history(const GroupEntry& entry) const;
  Task<StatusOr<EmptyReply>> handle(AcceptHistoryRequest request);
  FeatureLevelFile& get_feature_level_file() { return feature_level_file_; }
  FileRecorder& get_files() { return files_; }

 private:
  // The highest revision on the disk. The store's own may be a second old, the journal's is not.
  Revision get_map_revision() const;
  Task<StatusOr<EmptyReply>> handle(RaiseStoreRevisionRequest request);
  Task<> watch_managers();
  Task<bool> send_offer(Channel& channel);
  template <typename Request>
  bool start_request(auto& service, const auto& connection, const Frame& frame);
  Task<StatusOr<EmptyReply>> handle(AddRecoveryRecordRequest request);
  Task<StatusOr<Payload>> handle(ReadRecoveryDataRequest request);
  RecoveryReport make_report(std::vector<NamespaceCopyId> copies) const;

  Runtime runtime_;
  Disk& disk_;
  Store& store_;
  const Credential& credential_;
  OfferRecoveryDataRequest offer_;
  RecoveryJournal journal_;
  DeletionReserve deletion_reserve_;
  HistoryFile history_;
  FeatureLevelFile feature_level_file_;
  ManagerRecordFile manager_record_;  // Only shard 0 has one.
  FileRecorder files_;
  std::deque<Channel> manager_channels_;
  std::function<void(const std::string&)> manager_observer_;
  uint32_t silent_interval_count_ = 0;
  bool has_removed_copies_ = false;
  Buffer report_;  // While it is being read.
  TaskGroup tasks_;
};

}  // namespace ldfs
