// Operations on all records of the local member.
#pragma once

#include "etcd/member_client.h"
#include "etcd/record_format.h"

namespace ldfs::etcd {

class StoreContents {
 public:
  StoreContents(MemberClient& client, ClusterId cluster_id) : client_(client), codec_(cluster_id) {}

  // Returns the revision of the head. Fails with kDamageErrno if any record is damaged, missing,
  // obsolete or surplus.
  Task<StatusOr<Revision>> verify_records();

  // The next two need a member that no other manager uses.

  // Converts an empty store or one of format 1 to format 2, or resumes that conversion.
  Task<Status> migrate_format();
  // Fills an empty store. Its revisions start at `revision`.
  Task<Status> import_records(std::vector<Transaction::Put> puts, Revision revision);

 private:
  Task<StatusOr<std::vector<KeyValue>>> read_records(Transaction::Read read,
                                                     Revision etcd_revision);
  Task<StatusOr<Head>> read_head(Revision etcd_revision);
  Task<Status> create_head_if_unused();
  Task<Status> add_records(std::vector<Transaction::Put> puts, bool removes_version_1_keys);

  MemberClient& client_;
  RecordCodec codec_;
};

}  // namespace ldfs::etcd
