#pragma once

#include <map>
#include <memory>

#include "server/write/write_orderer.h"

namespace ldfs {

// The primary's side of the write path: validates requests, and connects each group's orderer with
// the store and the links to its backups.
class WriteService final : private WriteOrderer::Owner {
 public:
  using PreparedFileHandler = absl::AnyInvocable<Status(GroupId, const FileLayout&)>;

  // See WriteOrderer::Owner::handle_prepared_file.
  WriteService(ServerContext& context, GroupTable& groups, CellNetwork& cell_network,
               Repairer& repairer, PreparedFileHandler on_prepared_file);

  // After an error the caller answers with it.
  Status handle_write(const std::shared_ptr<Session>& session, Frame frame, WriteRequest&& request);
  Status handle_write(const std::shared_ptr<Session>& session, Frame frame,
                      AppendRecordRequest request);
  Status handle_write(const std::shared_ptr<Session>& session, Frame frame,
                      StageAppendRequest request);
  void handle_close(const Session& session);
  void handle_group_change(GroupId group);
  void handle_durable(uint64_t sequence);
  // See WriteOrderer::release_memory.
  void release_memory();

  // Null unless this process is the primary of an unsealed, writable epoch.
  WriteOrderer* find_active_orderer(GroupId group);
  Version get_fence(GroupId group) const;
  // One for each group of which this process is a complete primary.
  std::vector<GroupVersion> list_fences() const;
  PeerReports get_peer_reports() const;

 private:
  std::shared_ptr<BackupLink> get_link(const Member& backup, GroupId group) override;
  CellNetwork& get_cell_network() override { return cell_network_; }
  Repairer& get_repairer() override { return repairer_; }
  void send_reply(const WriteAttempt& attempt, std::optional<Conflict> conflict,
                  TimePoint now) override;
  Status handle_prepared_file(GroupId group, const FileLayout& layout) override {
    return on_prepared_file_(group, layout);
  }

  Status check_write_access(Session& session, const Capability& capability) const;
  static Status validate_request(WriteAttempt& attempt);
  // Completes `attempt`, whose capability has been verified.
  Status submit_attempt(const std::shared_ptr<Session>& session, Frame frame,
                        WriteAttempt&& attempt);
  ReplicatedLog* find_active_log(GroupId group, Epoch epoch);
  void advance_orderers();
  void handle_connect(BackupLink& link);
  void handle_acknowledge(BackupLink& link, const std::vector<GroupVersion>& versions);

  ServerContext& context_;
  GroupTable& groups_;
  CellNetwork& cell_network_;
  Repairer& repairer_;
  PreparedFileHandler on_prepared_file_;
  BackupLink::Handlers link_handlers_;
  // By server and shard index. The logs own the links.
  std::map<std::pair<ServerId, uint32_t>, std::weak_ptr<BackupLink>> links_;
  std::map<GroupId, WriteOrderer> orderers_;
  PeerReports peer_reports_;
  uint64_t durable_sequence_ = 0;
  GroupId first_advanced_group_ = 0;
  DeferredCall advancing_;
};

}  // namespace ldfs
