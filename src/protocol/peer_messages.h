// Messages between storage servers. They need Role::kServer.
//
// A primary has one replication connection to each of its backups, which carries the one-way
// messages from OpenReplication to ReportClock. The requests use other connections.
#pragma once

#include <optional>
#include <vector>

#include "common/interval_set.h"
#include "common/record.h"
#include "protocol/cluster_map.h"
#include "protocol/data_messages.h"
#include "protocol/message_type.h"
#include "protocol/packet_size.h"
#include "protocol/recovery_format.h"

namespace ldfs {

// When a primary has sent a message to a backup.
struct SendTime {
  static constexpr bool kHasFixedLayout = true;

  Duration primary_time{};
  Duration min_backup_time{};  // A lower bound from the last Acknowledge, or 0 before the first.
};

// The first message of a replication connection. The backup answers with Acknowledge.
struct OpenReplication {
  static constexpr MessageType kType = MessageType::kOpenReplication;

  Member primary;
  // Random, and the same on a reconnection, which takes over the old connection's credit.
  uint64_t link_id = 0;
  uint64_t connection_number = 0;  // Increases with each reconnection.
  SendTime send_time;
};

// Precedes an epoch's first record on a connection, since the backup's map may be older.
struct AnnounceEpoch {
  static constexpr MessageType kType = MessageType::kAnnounceEpoch;

  GroupEntry group;
};

// A record's call has started `delay` after that of the earlier record `version`.
struct StartOrigin {
  Version version;
  Duration delay{};
};

// A new connection repeats the unacknowledged records, so a backup sees duplicates but no gaps.
struct Append {
  static constexpr MessageType kType = MessageType::kAppend;

  // A lower bound on the time since the writer's call started.
  Duration age{};
  bool is_bulk = false;  // As in WriteRequest.
  Record record;
  std::optional<StartOrigin> start_origin;  // Of a tombstone, which may follow its call's return.
  SendTime send_time;                       // At which `age` holds.
};

struct Commit {
  static constexpr MessageType kType = MessageType::kCommit;

  GroupId group = 0;
  Version version;
};

// Credit is disk space and memory that a backup has set aside for one connection. It is counted in
// units of get_record_cost(), cumulatively since the connection opened.
struct CreditGrant {
  // The total cost of the records that the primary may send. It falls if a recall stays unanswered.
  uint64_t limit = 0;
  // The most that a RequestCredit could obtain now.
  uint64_t obtainable_bytes = 0;
  // Whether `obtainable_bytes` will rise without a further deletion.
  bool is_reclaiming = false;
  // Space is short, so the primary should return its unused credit.
  bool is_recalled = false;
  // The backup's reserve is too small to start a transaction, although that needs no credit.
  bool is_reserve_exhausted = false;
  // What a record of a system inode may cost if it gets no credit for lack of space.
  uint64_t system_bytes = 0;
  // It cannot even store the tombstones that end a transaction.
  bool is_log_full = false;
  // The rest of its reserve is for the transactions that free space.
  bool is_reserve_low = false;

  bool operator==(const CreditGrant&) const = default;
};

struct Acknowledge {
  static constexpr MessageType kType = MessageType::kAcknowledge;

  // Each group's records of that epoch are durable up to this version.
  std::vector<GroupVersion> versions;
  CreditGrant credit;
  Duration backup_time{};  // When it was sent.
};

// Returns unused credit and asks for at least `needed_bytes`. The backup answers with Acknowledge.
struct RequestCredit {
  static constexpr MessageType kType = MessageType::kRequestCredit;

  uint64_t returned_bytes = 0;
  uint64_t needed_bytes = 0;
};

// Bounds the drift in a backup's PrimaryClock while no records are sent. The backup answers with
// Acknowledge.
struct ReportClock {
  static constexpr MessageType kType = MessageType::kReportClock;

  SendTime send_time;
};

struct EpochConfirmation {
  GroupId group = 0;
  Epoch epoch = 0;
  BootId boot_id = 0;  // Of the member that is asked.

  bool operator==(const EpochConfirmation&) const = default;
};

struct ConfirmEpochsReply {
  std::vector<GroupId> refused_groups;
  std::string padding;
};

// A member confirms an epoch unless it has restarted, sealed it, or learned of a later one. A
// request without epochs probes the link.
struct ConfirmEpochsRequest {
  static constexpr MessageType kType = MessageType::kConfirmEpochs;
  using Reply = ConfirmEpochsReply;

  std::vector<EpochConfirmation> epochs;
  std::string padding;  // The reply repeats it.
};

inline ConfirmEpochsRequest make_large_probe() {
  return {.padding = std::string(kLargeProbeSize, '\0')};
}

struct RecordAge {
  Version version;
  WriteId write_id;
  Duration call_age{};
  Duration receive_age{};
  Duration error{};  // By how much earlier copies may have lowered the two ages.
  MeasuredTimes measured;
  InodeId inode = 0;
};

// The records from `first` to `last` were received between these ages.
struct RecordAgeRange {
  Version first;
  Version last;
  Duration first_receive_age{};
  Duration last_receive_age{};
  ServerTime last_measured_time;  // The MeasuredTimes::receive_time of `last`.
};

// The entries of a WriteAges, each list sorted by version.
struct FetchAgesReply {
  std::vector<RecordAge> records;
  std::vector<RecordAge> tombstones;
  std::vector<RecordAgeRange> ranges;
  BootId boot_id = 0;                   // Of the sender.
  std::vector<Member> pending_sources;  // The sender has yet to copy the entries of one of these.
};

struct FetchAgesRequest {
  static constexpr MessageType kType = MessageType::kFetchAges;
  using Reply = FetchAgesReply;

  GroupId group = 0;
};

struct FetchTailReply {
  std::vector<Record> records;  // Consecutive from the first requested one; at least one.
  std::vector<RecordAge> ages;
};

struct FetchTailRequest {
  static constexpr MessageType kType = MessageType::kFetchTail;
  using Reply = FetchTailReply;

  GroupId group = 0;
  Version first;
  uint64_t last_index = 0;
};

struct ScanReply {
  // The requested versions that the source covered throughout this page.
  VersionSet versions;
  std::vector<Extent> extents;
  std::optional<ScanCursor> next_cursor;
  // The deleted inodes in the page's key range. The requester may not have heard of them yet, and
  // would take their missing extents for holes.
  InodeSet deleted_inodes;
  // The applied table, on the last page only.
  std::vector<AppliedWrite> applied_writes;
  Version expired_version;
  std::vector<StoredFile> files;  // The recovery journal's records of the inodes of `extents`.
  // Of the source's shard.
  uint64_t capacity_bytes = 0;
  uint64_t live_bytes = 0;
};

struct ScanRequest {
  static constexpr MessageType kType = MessageType::kScan;
  using Reply = ScanReply;

  GroupEntry group;
  VersionSet versions;
  ScanCursor cursor;
  uint64_t page_bytes = UINT64_MAX;  // The source's `copy_page_bytes` also limits the page.
};

struct FetchRangeReply {
  std::vector<Extent> extents;  // The valid parts at the requested versions, sorted.
  InodeSet deleted_inodes;
  // The requested parts that a committed write or truncate has replaced, sorted.
  std::vector<Extent> superseded_parts;
};

struct FetchRangeRequest {
  static constexpr MessageType kType = MessageType::kFetchRange;
  using Reply = FetchRangeReply;

  GroupId group = 0;
  std::vector<Extent> damaged;  // Sorted.
};

struct CompareExtentsReply {
  uint64_t mismatched_bytes = 0;
};

struct CompareExtentsRequest {
  static constexpr MessageType kType = MessageType::kCompareExtents;
  using Reply = CompareExtentsReply;

  GroupId group = 0;
  std::vector<Extent> extents;  // With checksums and without data.
};

}  // namespace ldfs
