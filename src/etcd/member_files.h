// The files of an etcd member other than its log.
#pragma once

#include "etcd/raft_log.h"

namespace ldfs::etcd {

std::filesystem::path get_database_path(const std::filesystem::path& member_directory);

// The database files of a member, including one that it is receiving.
struct DatabaseActivity {
  std::filesystem::file_time_type change_time = std::filesystem::file_time_type::min();
  uint64_t byte_count = 0;

  bool operator==(const DatabaseActivity&) const = default;
};

DatabaseActivity read_database_activity(const std::filesystem::path& member_directory);

// Verifies the checksum of the raft snapshot at `position`. Index 0 needs no snapshot.
Status verify_snapshot_file(const std::filesystem::path& member_directory, LogPosition position);

// Fails with ENOSPC or EDQUOT if etcd may have exited for lack of space in `member_directory`. Its
// exit status does not tell that from damage.
Status check_free_space(const std::filesystem::path& member_directory);

// Copies the files of a stopped member to the new directory `destination`.
Status copy_member_files(const std::filesystem::path& source,
                         const std::filesystem::path& destination);

}  // namespace ldfs::etcd
