#pragma once

#include <memory>

#include "ordering/ticket_table.h"
#include "protocol/data_map_messages.h"
#include "server/read/epoch_confirmer.h"
#include "server/read/read_assembler.h"
#include "server/read/read_memory.h"
#include "server/session.h"
#include "server/transactions/transaction_participant.h"

namespace ldfs {

// Moves the fragments into the reply's data, if `request` accepts that and they leave no gap.
ReplyWithData<ReadReply> detach_reply_data(const ReadRequest& request, ReadReply reply);

// Serves reads and size queries on a primary, and reads on a backup. Each returns committed data of
// a confirmed epoch.
class ReadService {
 public:
  ReadService(ServerContext& context, GroupTable& groups, EpochConfirmer& confirmer,
              Repairer& repairer, TransactionParticipant& participant);

  // Leaves ReadReply::fence to the caller.
  Task<StatusOr<ReadReply>> read(Session& session, ReadRequest request);
  Task<StatusOr<GetSizeReply>> get_size(Session& session, GetSizeRequest request);
  Task<StatusOr<MapDataReply>> map_data(Session& session, MapDataRequest request);
  ReadMemory& get_memory() { return memory_; }

 private:
  struct ReservedReply {
    ReadReply reply;
    std::unique_ptr<ReadMemory::Reservation> reservation;
  };

  // Repeats `query`, which reads the store, until its result is confirmed. Refusal::kBusy means
  // that the query should be repeated.
  template <typename Result, typename Query>
  Task<StatusOr<Result>> run_confirmed(Session& session, GroupId group, InodeId inode,
                                       Duration timeout, Query query,
                                       EpochConfirmer::Options confirm_options = {});
  // One attempt. Empty if it was not confirmed. After EAGAIN, `confirmation` stays for the next.
  template <typename Result, typename Query>
  Task<std::optional<StatusOr<Result>>> try_confirmed(
      GroupId group, InodeId inode, Query& query, EpochConfirmer::Options confirm_options,
      std::optional<EpochConfirmer::Confirmation>& confirmation);
  // Leaves every error, and every wait for the group, to the primary.
  Task<StatusOr<ReservedReply>> read_on_backup(Session& session, GroupId group,
                                               const FileLayout& layout, const FileRange& target,
                                               ReadOptions options,
                                               EpochConfirmer::Options confirm_options);
  Task<StatusOr<ReservedReply>> read_store(Session& session, GroupId group,
                                           const FileLayout& layout, const FileRange& target,
                                           ReadOptions options, bool fills_holes);
  Status fence_appends(GroupId group, const FileRange& target, uint64_t size);
  Task<StatusOr<DataMap>> map_stored_data(GroupId group, const MapDataRequest& request);
  Task<StatusOr<GroupSize>> get_stored_size(GroupId group, FileLayout layout, bool counts_bytes);
  GroupSize get_unconfirmed_size(GroupId group, const FileLayout& layout, bool counts_bytes);
  StatusOr<GroupSize> make_group_size(GroupId group, const FileLayout& layout, FileState state);
  Status check_not_prepared(GroupId group, const FileLayout& layout, FileState& state);
  Status check_undecided_records(GroupId group, const FileRange& target) const;

  ServerContext& context_;
  GroupTable& groups_;
  EpochConfirmer& confirmer_;
  TransactionParticipant& participant_;
  ReadAssembler assembler_;
  ReadMemory memory_;
};

}  // namespace ldfs
