#pragma once

#include <map>
#include <set>

#include "protocol/peer_messages.h"
#include "runtime/semaphore.h"
#include "server/replication/peer_channels.h"

namespace ldfs {

// Makes this server complete in the groups of which it is a member: fetches the extents of the
// versions that it lacks from members and holders. It needs no active primary.
class Backfiller {
 public:
  Backfiller(ServerContext& context, GroupTable& groups, PeerChannels& channels);

  void handle_group_change() { starting_.schedule(); }

 private:
  // The progress of a copy from one source. After a failure it continues with the next page, if the
  // first two fields still hold.
  struct Scan {
    uint64_t loss_count = 0;
    VersionSet missing_versions;
    ScanRequest request;
    // False once the source has answered without the first of the missing versions.
    bool may_have_oldest_version = true;
  };
  using Scans = std::map<ServerId, Scan>;  // By source.

  std::vector<ServerId> list_sources(const GroupEntry& entry) const;
  bool is_catching_up(GroupId group) const;
  void start_backfills();
  void start_age_copy(GroupId group);
  Task<> copy_ages(GroupId group, Member source);
  Task<> backfill_group(GroupId group);
  uint64_t compute_retained_bytes(GroupId group, const ScanReply& page, const Scans& scans) const;
  Task<Semaphore::Permit> acquire_page_slot(GroupId group);
  // Takes the extents and files out of `page`.
  Task<Status> install_page(GroupId group, ScanReply& page, const Scans& scans);
  Task<Status> copy_from(GroupId group, ServerId source, Scans& scans);
  void adjust_page_size(uint64_t requested_bytes, Duration page_time);

  ServerContext& context_;
  GroupTable& groups_;
  PeerChannels& channels_;
  std::set<GroupId> running_groups_;
  std::map<GroupId, ServerId> copying_age_sources_;
  Semaphore page_slots_;
  uint64_t page_bytes_;
  DeferredCall starting_;
  Timer timer_;
  TaskGroup tasks_;
};

}  // namespace ldfs
