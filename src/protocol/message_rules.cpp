#include "protocol/message_rules.h"

#include <optional>

#include "protocol/refusal.h"

namespace ldfs {
namespace {

enum class Senders : uint8_t { kAnyRole, kAdmin, kAdminOrServer, kServer };

struct MessageRule {
  Senders senders = Senders::kServer;
  FeatureLevel min_feature_level = kBaseFeatureLevel;
};

// The switch has no default, so the compiler reports a type without a rule.
std::optional<MessageRule> find_message_rule(MessageType type) {
  using enum MessageType;
  switch (type) {
    case kHello:
    case kChallenge:
    case kProof:
    case kReply:
    case kError:
    case kKeepaliveRequest:
    case kKeepalive:
    case kReplyData:
    case kReceiptRequest:
    case kGetFences:
    case kGetRoutes:
    case kWrite:
    case kRead:
    case kGetSize:
    case kMapData:
    case kReserveResend:
    case kAppendRecord:
    case kStageAppend:
    case kResize:
    case kConfirmResize:
    case kRaiseStripeBound:
    case kRequestGrant:
    case kReadCells:
    case kHandoverNotice:
    case kShareNotice:
    case kOpenRelay:
    case kWriteRelay:
    case kReadRelay:
    case kHeartbeat:
    case kGetStatus:
    case kGetPath:
    case kLookup:
    case kReadDirectory:
    case kOpen:
    case kCreateEntry:
    case kRemoveEntry:
    case kRename:
    case kSetAttributes:
    case kLinkEntry:
    case kReadExtendedAttributes:
    case kSetExtendedAttribute:
    case kMarkModified:
    case kMarkAccessed:
    case kReadManagerClock:
    case kGetUsage:
    case kListQuotas:
    case kSyncUsage:
    case kEncodeFile:
    case kGetEncoding:
    case kRenewCapability:
    case kUpdateLease:
    case kEndLease:
    case kWatchLocks:
    case kTestLock:
      return MessageRule{Senders::kAnyRole};
    case kUpgradeCluster:
    case kSetServerMode:
    case kAcceptDataLoss:
    case kSetQuota:
    case kRevokeCredential:
      return MessageRule{Senders::kAdmin};
    case kScrub:
    case kScrubShardFiles:
    case kGetActivity:
      return MessageRule{Senders::kAdminOrServer};
    case kOpenReplication:
    case kAppend:
    case kAcknowledge:
    case kCommit:
    case kConfirmEpochs:
    case kFetchTail:
    case kStoreCell:
    case kCommitCells:
    case kSetShadows:
    case kMoveCells:
    case kScan:
    case kFetchRange:
    case kAnnounceEpoch:
    case kRequestCredit:
    case kReportClock:
    case kCompareExtents:
    case kFetchAges:
    case kPrepareFile:
    case kFinishFile:
    case kGetOutcome:
    case kGetDataAge:
    case kGetFileUse:
    case kMarkTruncate:
    case kRegisterServer:
    case kReportWrites:
    case kUpdateMap:
    case kSeal:
    case kPrepare:
    case kDeleteInodes:
    case kPollUsage:
    case kRaiseStoreRevision:
    case kAddRecoveryRecord:
    case kOfferRecoveryData:
    case kReadRecoveryData:
    case kAcceptHistory:
    case kGetPositions:
    case kAdmitServer:
    case kGetRelease:
    case kForwardChange:
    case kLeaderHint:
    case kFenceVoter:
    case kVote:
    case kReadVoterFrames:
    case kReadVoterCache:
    case kWriteVoterCache:
    case kReadSystemFile:
    case kGetEncodingFence:
    case kEncodeStripes:
    case kCommitStripes:
    case kReleaseCopies:
    case kGetShadowUse:
    case kSyncRevocations:
    case kGetLauncherReport:
    case kRemoveManager:
      return MessageRule{Senders::kServer};
  }
  return std::nullopt;
}

bool is_role_permitted(Senders senders, Role role) {
  if (role == Role::kServer) return senders != Senders::kAdmin;
  if (role == Role::kAdmin) return senders != Senders::kServer;
  return senders == Senders::kAnyRole;
}

}  // namespace

Status make_unknown_message_error(MessageType type) {
  return make_error(ENOSYS, "this node, which runs ldfs {}, does not serve message type {}",
                    get_release().version, static_cast<int>(type));
}

Status check_message_sender(MessageType type, Role role) {
  const std::optional<MessageRule> rule = find_message_rule(type);
  if (!rule) return make_unknown_message_error(type);
  if (is_role_permitted(rule->senders, role)) return OkStatus();
  return make_error(EPERM, "message type {} needs {} credential, but the role is {:?}",
                    static_cast<int>(type),
                    rule->senders == Senders::kServer ? "a server" : "an admin",
                    kRoleNames[static_cast<size_t>(role)]);
}

Status check_message_level(MessageType type, FeatureLevel feature_level) {
  const std::optional<MessageRule> rule = find_message_rule(type);
  if (!rule || rule->min_feature_level <= feature_level) return OkStatus();
  return make_refusal(Refusal::kBusy,
                      "message type {} needs feature level {}, but the cluster has level {}; see "
                      "`ldfs cluster upgrade`",
                      static_cast<int>(type), rule->min_feature_level, feature_level);
}

}  // namespace ldfs
