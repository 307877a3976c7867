// Decodes the input as every message and reply. The encoding of what decodes must be stable.
#include "common/codec.h"
#include "etcd/launcher_messages.h"
#include "protocol/activity_messages.h"
#include "protocol/admin_messages.h"
#include "protocol/cell_messages.h"
#include "protocol/control_messages.h"
#include "protocol/data_map_messages.h"
#include "protocol/data_messages.h"
#include "protocol/encoding_messages.h"
#include "protocol/grant_messages.h"
#include "protocol/journal_messages.h"
#include "protocol/lease_messages.h"
#include "protocol/namespace_messages.h"
#include "protocol/peer_messages.h"
#include "protocol/recovery_messages.h"
#include "protocol/relay_messages.h"
#include "protocol/revocation_messages.h"
#include "protocol/upgrade_messages.h"
#include "protocol/usage_messages.h"
#include "transport/frame.h"
#include "transport/handshake.h"

namespace ldfs {
namespace {

template <typename Message>
void check_round_trip(const MessageBody& input) {
  if (const StatusOr<Message> message = decode<Message>(input); message.ok()) {
    const MessageBody body = encode_message(*message);
    LDFS_CHECK(encode_message(decode<Message>(body).value()) == body);
    if constexpr (KeepsReceivedLayout<Message>) LDFS_CHECK(body == input);
  }
  if constexpr (requires { typename Message::Reply; }) {
    check_round_trip<typename Message::Reply>(input);
  }
}

template <typename... Messages>
void check_round_trips(const MessageBody& input) {
  (check_round_trip<Messages>(input), ...);
}

void run_input(const MessageBody& input) {
  check_round_trips<ErrorReply, HelloMessage, ChallengeMessage, ProofMessage, Capability>(input);
  check_round_trips<GetStatusRequest, SetServerModeRequest, AcceptDataLossRequest>(input);
  check_round_trips<RegisterServerRequest, HeartbeatRequest, UpdateMapRequest, SealRequest,
                    PrepareRequest, DeleteInodesRequest, ScrubRequest>(input);
  check_round_trips<AppendRecordRequest, StageAppendRequest, ResizeRequest, ConfirmResizeRequest,
                    RaiseStripeBoundRequest, PrepareFileRequest, FinishFileRequest,
                    GetOutcomeRequest, GetDataAgeRequest, GetFileUseRequest, MarkTruncateRequest>(
      input);
  check_round_trips<GetFencesRequest, GetRoutesRequest, WriteRequest, ReadRequest, GetSizeRequest>(
      input);
  check_round_trips<EncodeFileRequest, GetEncodingRequest, RenewCapabilityRequest,
                    GetEncodingFenceRequest, EncodeStripesRequest, CommitStripesRequest,
                    ReleaseCopiesRequest, GetShadowUseRequest>(input);
  check_round_trips<ReserveResendReply, MapDataRequest>(input);
  check_round_trips<UpdateLeaseRequest, EndLeaseRequest, WatchLocksRequest, TestLockRequest,
                    ForwardedChange<RenameRequest>>(input);
  check_round_trips<LookupRequest, ReadDirectoryRequest, OpenRequest, CreateEntryRequest,
                    RemoveEntryRequest, RenameRequest, SetAttributesRequest, LinkEntryRequest,
                    ReadExtendedAttributesRequest, SetExtendedAttributeRequest, MarkModifiedRequest,
                    MarkAccessedRequest, ReportWritesRequest>(input);
  check_round_trips<OpenReplication, AnnounceEpoch, Append, Commit, Acknowledge, RequestCredit,
                    ReportClock, ConfirmEpochsRequest, FetchTailRequest, ScanRequest,
                    FetchRangeRequest, CompareExtentsRequest, FetchAgesRequest>(input);
  check_round_trips<etcd::GetLauncherReportRequest, etcd::RemoveManagerRequest>(input);
  check_round_trips<GetActivityRequest, GetPathRequest, ScrubShardFilesRequest, HandoverNotice,
                    RequestGrant, ShareNotice, ReadManagerClockRequest, LeaderHint>(input);
  check_round_trips<RaiseStoreRevisionRequest, AcceptHistoryRequest, GetPositionsRequest,
                    AdmitServerRequest, AddRecoveryRecordRequest, OfferRecoveryDataRequest,
                    ReadRecoveryDataRequest, RecoveryReport>(input);
  check_round_trips<FenceVoterRequest, VoteRequest, ReadVoterFramesRequest, ReadVoterCacheRequest,
                    WriteVoterCacheRequest, ReadSystemFileRequest>(input);
  check_round_trips<GetUsageRequest, SetQuotaRequest, ListQuotasRequest, SyncUsageRequest,
                    PollUsageRequest>(input);
  check_round_trips<ReadCellsRequest, StoreCellRequest, CommitCellsRequest, SetShadowsRequest,
                    MoveCellsRequest>(input);
  check_round_trips<OpenRelayRequest, WriteRelayRequest, ReadRelayRequest>(input);
  check_round_trips<SyncRevocationsRequest, RevokeCredentialRequest, GetReleaseRequest,
                    UpgradeClusterRequest>(input);
}

}  // namespace
}  // namespace ldfs

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ldfs::run_input(
      ldfs::MessageBody(ldfs::Buffer::copy_from({reinterpret_cast<const char*>(data), size})));
  return 0;
}
