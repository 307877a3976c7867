// Messages that keep the managers' state recoverable from the servers. They need Role::kServer.
#pragma once

#include <optional>

#include "common/checksum.h"
#include "common/interval_set.h"
#include "common/release.h"
#include "protocol/manager_history.h"
#include "protocol/message_type.h"
#include "protocol/recovery_format.h"

namespace ldfs {

// From the leading manager. Offset 0 starts a copy, and removes any other incomplete one. Fails
// with ESTALE unless this process has stored the copy up to `offset`.
struct AppendNamespaceCopyRequest {
  static constexpr MessageType kType = MessageType::kAppendNamespaceCopy;
  using Reply = EmptyReply;

  NamespaceCopyId id;
  uint64_t offset = 0;
  Payload frames;               // Whole blocks.
  bool is_complete = false;     // With `frames`, the copy has a whole namespace.
  Revision store_revision = 0;  // No change in the copy is later.
};

// From the leading manager. The server syncs `store_revision` as part of its HistoryPosition.
struct RaiseStoreRevisionRequest {
  static constexpr MessageType kType = MessageType::kRaiseStoreRevision;
  using Reply = EmptyReply;

  Revision store_revision = 0;
};

// Which servers must have a revision. The levels differ only while fewer than `replicas` failure
// domains store it.
enum class RecordLevel : uint8_t {
  kOneQuorum,    // Managers with older data can serve, but never reach this level.
  kEveryQuorum,  // Managers with older data cannot serve.
};

enum class FlushLevel : uint8_t {
  kRunningServers,        // As many failure domains as run and have space, even none.
  kReplicatedUnlessFull,  // Only deletions can make space on full file systems.
  kReplicated,            // On `replicas` failure domains.
};

struct FlushNamespaceCopyReply {
  std::vector<ServerId> needed_servers;  // The draining ones whose copy a recovery may need.
};

// From a manager to the leading one. Waits until the servers' copy of the namespace has every
// change that was committed before the request.
struct FlushNamespaceCopyRequest {
  static constexpr MessageType kType = MessageType::kFlushNamespaceCopy;
  using Reply = FlushNamespaceCopyReply;

  FlushLevel level = FlushLevel::kReplicated;
  bool includes_server_modes = false;
  // From a server whose scrub has found this copy damaged. The leader then writes a new one.
  std::optional<NamespaceCopyId> damaged_copy;

  bool is_valid() const { return level <= FlushLevel::kReplicated; }
};

// Each shard durably stores `history`, and then obeys only the managers that have its ballot. Fails
// with ESTALE if the shard has a higher ballot, or a change that `history` lacks.
struct AcceptHistoryRequest {
  static constexpr MessageType kType = MessageType::kAcceptHistory;
  using Reply = EmptyReply;

  ManagerHistory history;
  std::vector<std::string> manager_addresses;  // Further recipients of OfferRecoveryDataRequest.
};

struct DiskReport {
  DiskId disk_id = 0;
  std::vector<HistoryPosition> positions;  // Of its shards.
};

// From a manager, first on each connection and then with some of the heartbeats.
struct GetPositionsRequest {
  static constexpr MessageType kType = MessageType::kGetPositions;
  using Reply = DiskReport;

  // For the later requests on the connection; 0 until a server quorum has accepted it.
  Ballot ballot = 0;
};

struct AdmitServerReply {
  // If set, the server must serve it and ask again.
  std::optional<AcceptHistoryRequest> proposal;
};

// Precedes each RegisterServerRequest, on the same connection.
struct AdmitServerRequest {
  static constexpr MessageType kType = MessageType::kAdmitServer;
  using Reply = AdmitServerReply;

  std::string name;
  DiskReport report;
};

// From the leading manager, once enough servers have the complete copy `first_retained_id`.
struct RemoveNamespaceCopiesRequest {
  static constexpr MessageType kType = MessageType::kRemoveNamespaceCopies;
  using Reply = EmptyReply;

  NamespaceCopyId first_retained_id;
};

// Durably adds `record` to the recovery journal. Only that of a recovery has deleted inodes; on a
// full file system, it suffices that those are durable.
struct AddRecoveryRecordRequest {
  static constexpr MessageType kType = MessageType::kAddRecoveryRecord;
  using Reply = EmptyReply;

  RecoveryRecord record;
  GroupId group = 0;  // Selects the shard. A backfill of the group reads only that one's journal.
};

struct FindKnownInodeReply {
  InodeId inode = 0;  // 0 if there is none.
};

// From a manager. Returns the highest of `inodes` that the recovery journal has as a file or as
// deleted.
struct FindKnownInodeRequest {
  static constexpr MessageType kType = MessageType::kFindKnownInode;
  using Reply = FindKnownInodeReply;

  InodeSet inodes;
};

// A shard that no manager polls sends this to each manager's address once a second. Only `ldfs
// manager recover` accepts it, and then sends its own requests over the same connection.
struct OfferRecoveryDataRequest {
  static constexpr MessageType kType = MessageType::kOfferRecoveryData;
  using Reply = EmptyReply;

  std::string server_name;
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  DiskId store_id = 0;  // The disk's id is the XOR of those of its shards.
};

struct GroupContents {
  GroupId group = 0;
  VersionSet coverage;
  std::vector<Version> pending_versions;
};

struct RecoveryReport {
  RecoveryRecord journal;
  ManagerHistory history;
  HistoryPosition position;
  std::vector<GroupContents> groups;
  std::vector<NamespaceCopyId> copies;  // The complete ones.
  FeatureLevel feature_level = kBaseFeatureLevel;
};

// Returns the next bytes of a namespace copy or, without `copy`, of the encoded RecoveryReport.
// They are empty at the end. From the start of a report until a manager has sent the deleted
// inodes, the shard delays writes to files that the report lacks.
struct ReadRecoveryDataRequest {
  static constexpr MessageType kType = MessageType::kReadRecoveryData;
  using Reply = Payload;

  std::optional<NamespaceCopyId> copy;
  uint64_t offset = 0;
};

}  // namespace ldfs
