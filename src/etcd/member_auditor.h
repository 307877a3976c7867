#pragma once

#include "etcd/data_directory.h"
#include "etcd/membership.h"
#include "etcd/store_contents.h"

namespace ldfs::etcd {

// Finds damage to the files of the running local member. Damage has the errno kDamageErrno.
//
// A running member finds keys through an index in memory. So a record can go missing unnoticed
// only when the member loads a database: at its start, and when it gets the leader's snapshot.
class MemberAuditor {
 public:
  MemberAuditor(EventLoop& loop, const LauncherOptions& options, StoreContents& contents,
                Membership& membership);

  // Verifies every record of a voting member, and returns the revision of the head.
  Task<StatusOr<Revision>> verify_database(std::filesystem::path member_directory);
  // Fails with EAGAIN unless the member still uses the database that was last verified.
  Status check_database() const;
  // Call it when the member has stopped.
  void reset_state();

  // Verifies the current member's files periodically, and returns the first damage.
  Task<Status> watch_member(DataDirectory& directory);
  // Ignores success and other errors.
  void report_damage(const Status& damage);

 private:
  Task<Status> verify_log(std::filesystem::path member_directory);

  Clock& clock_;
  std::string url_;
  StoreContents& contents_;
  Membership& membership_;
  std::optional<FileDescriptor> verified_database_;
  Status damage_;
  Condition damage_reported_{clock_};
  WorkerPool file_reader_;
};

}  // namespace ldfs::etcd
