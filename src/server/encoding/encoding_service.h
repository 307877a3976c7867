#pragma once

#include "protocol/encoding_messages.h"
#include "server/read/epoch_confirmer.h"
#include "server/read/read_assembler.h"
#include "server/transactions/transaction_participant.h"

namespace ldfs {

// Serves the leader's requests of protocol/encoding_messages.h on a primary. On each server that
// has a copy of a group, it also frees the payload that a shadow has replaced.
class EncodingService {
 public:
  EncodingService(ServerContext& context, GroupTable& groups, TransactionParticipant& participant,
                  EpochConfirmer& confirmer, Repairer& repairer, CellNetwork& cell_network);

  Task<StatusOr<GetEncodingFenceReply>> handle(GetEncodingFenceRequest request);
  Task<StatusOr<EmptyReply>> handle(EncodeStripesRequest request);
  Task<StatusOr<EmptyReply>> handle(CommitStripesRequest request);
  Task<StatusOr<EmptyReply>> handle(ReleaseCopiesRequest request);
  Task<StatusOr<GetShadowUseReply>> handle(GetShadowUseRequest request);

 private:
  using WritableFile = TransactionParticipant::WritableFile;
  using Purpose = TransactionParticipant::Purpose;

  TimePoint compute_deadline(const GroupTarget& target) const {
    return context_.now() + clamp_duration(target.timeout);
  }
  // As TransactionParticipant::wait_for_file(), but fails with Refusal::kConditionFailed if the
  // file has a record above `fence`, committed or not.
  Task<StatusOr<WritableFile>> wait_for_unchanged_file(GroupTarget target, Version fence,
                                                       TimePoint deadline, Purpose purpose);
  Task<Status> encode_stripe(const EncodeStripesRequest& request, uint64_t stripe_index,
                             TimePoint deadline);
  // Returns the bytes of `range` at `fence`, with zeros for holes.
  Task<StatusOr<Payload>> read_stripe(GroupTarget target, Version fence, ByteRange range,
                                      TimePoint deadline);
  Task<> free_copies();

  ServerContext& context_;
  GroupTable& groups_;
  TransactionParticipant& participant_;
  EpochConfirmer& confirmer_;
  CellNetwork& cell_network_;
  ReadAssembler assembler_;
  Semaphore stripe_bytes_;
  TaskGroup task_;
};

}  // namespace ldfs
