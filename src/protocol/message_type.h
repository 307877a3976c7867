// A message is an aggregate with a `kType` constant. A request also names its `Reply` type.
#pragma once

#include <cstdint>

namespace ldfs {

// Each type has a row in the table of message_rules.cpp.
enum class MessageType : uint16_t {
  // Values below 100 belong to the transport.
  kHello = 1,
  kChallenge = 2,
  kProof = 3,
  kReply = 4,
  kError = 5,
  kKeepaliveRequest = 6,
  kKeepalive = 7,
  kReplyData = 8,
  kReceiptRequest = 9,

  // Client to server: data_messages.h.
  kGetFences = 100,
  kGetRoutes = 101,
  kWrite = 102,
  kRead = 104,
  kGetSize = 105,
  kReserveResend = 106,
  kAppendRecord = 107,
  kStageAppend = 108,

  // Client to server, and between servers: transaction_messages.h.
  kResize = 120,
  kConfirmResize = 121,
  kRaiseStripeBound = 122,
  kPrepareFile = 220,
  kFinishFile = 221,
  kGetOutcome = 222,
  kGetDataAge = 223,
  kGetFileUse = 224,
  kMarkTruncate = 225,

  // Client to server: data_map_messages.h.
  kMapData = 109,

  // Client to server: grant_messages.h.
  kRequestGrant = 110,
  kHandoverNotice = 111,
  kShareNotice = 112,

  // Client to server: relay_messages.h.
  kOpenRelay = 130,
  kWriteRelay = 131,
  kReadRelay = 132,

  // To the servers that store cells: cell_messages.h.
  kReadCells = 140,
  kStoreCell = 230,
  kCommitCells = 231,
  kSetShadows = 360,
  kMoveCells = 361,

  // Server to server: peer_messages.h.
  kOpenReplication = 200,
  kAppend = 201,
  kAcknowledge = 202,
  kCommit = 203,
  kConfirmEpochs = 204,
  kFetchTail = 205,
  kScan = 206,
  kFetchRange = 208,
  kAnnounceEpoch = 209,
  kRequestCredit = 211,
  kCompareExtents = 212,
  kFetchAges = 213,
  kReportClock = 214,

  // Between managers and servers: control_messages.h.
  kRegisterServer = 300,
  kHeartbeat = 301,
  kUpdateMap = 302,
  kSeal = 303,
  kPrepare = 304,
  kDeleteInodes = 305,
  kScrub = 306,
  kScrubShardFiles = 307,
  kPollUsage = 308,  // In usage_messages.h.

  // Recovery of the managers' state: recovery_messages.h.
  kAddRecoveryRecord = 312,
  kOfferRecoveryData = 313,
  kReadRecoveryData = 314,
  kAcceptHistory = 316,
  kGetPositions = 318,
  kAdmitServer = 319,
  kRaiseStoreRevision = 320,

  // From the manager that leads the namespace: journal_messages.h.
  kFenceVoter = 350,
  kVote = 351,
  kReadVoterFrames = 352,
  kReadVoterCache = 353,
  kWriteVoterCache = 354,
  kReadSystemFile = 355,

  // Administrator to manager: admin_messages.h.
  kGetStatus = 400,
  kSetServerMode = 401,
  kAcceptDataLoss = 402,

  // Administrator to server and to manager: activity_messages.h.
  kGetActivity = 410,
  kGetPath = 510,

  // Client to manager: namespace_messages.h.
  kLookup = 500,
  kReadDirectory = 501,
  kOpen = 502,
  kCreateEntry = 503,
  kRemoveEntry = 504,
  kRename = 505,
  kSetAttributes = 506,
  kMarkModified = 507,
  kReadManagerClock = 508,
  kReportWrites = 509,   // From a server.
  kForwardChange = 511,  // From a manager.
  kLinkEntry = 512,
  kReadExtendedAttributes = 513,
  kSetExtendedAttribute = 514,
  kMarkAccessed = 515,

  // Client to manager: usage_messages.h.
  kGetUsage = 516,
  kSetQuota = 517,
  kListQuotas = 518,
  kSyncUsage = 519,

  // Client to manager, and manager to server: encoding_messages.h.
  kEncodeFile = 530,
  kGetEncoding = 531,
  kRenewCapability = 532,
  kGetEncodingFence = 370,
  kEncodeStripes = 371,
  kCommitStripes = 372,
  kReleaseCopies = 373,
  kGetShadowUse = 374,

  // Manager to client: namespace_messages.h.
  kLeaderHint = 529,

  // Client to manager, and between managers: lease_messages.h.
  kUpdateLease = 520,
  kEndLease = 521,
  kWatchLocks = 522,
  kTestLock = 523,

  // Revoked credentials: revocation_messages.h.
  kSyncRevocations = 330,
  kRevokeCredential = 420,

  // Feature levels: upgrade_messages.h.
  kGetRelease = 340,
  kUpgradeCluster = 430,

  // To the launchers of etcd members: etcd/launcher_messages.h.
  kGetLauncherReport = 600,
  kRemoveManager = 601,
};

struct EmptyReply {};

}  // namespace ldfs
