// Messages that keep the managers' state recoverable from the servers. They need Role::kServer.
#pragma once

#include <optional>

#include "common/checksum.h"
#include "common/interval_set.h"
#include "common/release.h"
#include "protocol/data_location.h"
#include "protocol/manager_history.h"
#include "protocol/message_type.h"
#include "protocol/recovery_format.h"

namespace ldfs {

// From a manager. The server syncs `store_revision` as part of its HistoryPosition, and `record`
// unless it has a newer one.
struct RaiseStoreRevisionRequest {
  static constexpr MessageType kType = MessageType::kRaiseStoreRevision;
  using Reply = EmptyReply;

  Revision store_revision = 0;
  ManagerRecord record;
};

// Which servers must have a revision. The levels differ only while fewer than `replicas` failure
// domains store it.
enum class RecordLevel : uint8_t {
  kOneQuorum,    // Managers with older data can serve, but never reach this level.
  kEveryQuorum,  // Managers with older data cannot serve.
};

// Which servers must have a change of the namespace.
enum class FlushLevel : uint8_t {
  kAnyWritableGroup,      // For removals: draining servers count, and no space is required.
  kReplicatedUnlessFull,  // Only deletions can make space on full file systems.
  kReplicated,            // On `replicas` failure domains.
  kReplicatedOrRefused,   // The same, but without space the change fails instead of waiting.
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

// Durably adds `record` to the recovery journal. Only that of a recovery has deleted inodes; on a
// full file system, it suffices that those are durable.
struct AddRecoveryRecordRequest {
  static constexpr MessageType kType = MessageType::kAddRecoveryRecord;
  using Reply = EmptyReply;

  RecoveryRecord record;
  GroupId group = 0;  // Selects the shard. A backfill of the group reads only that one's journal.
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
  DataLocation location;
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
  ManagerRecord manager_record;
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
