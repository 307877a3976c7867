#pragma once

#include <sys/types.h>

#include "etcd/launcher_options.h"

namespace ldfs::etcd {

// Fails unless the etcd in PATH has a version that the launcher was tested with.
Status check_etcd_version();

// The etcd process of a manager. It is killed on destruction, and when the calling thread ends.
class MemberProcess {
 public:
  MemberProcess() = default;
  MemberProcess(const MemberProcess&) = delete;
  MemberProcess& operator=(const MemberProcess&) = delete;
  ~MemberProcess() { kill(); }

  // Without `extra_flags`, etcd resumes from `member_directory` or starts a cluster of one member.
  Status start(const LauncherOptions& options, const std::filesystem::path& member_directory,
               int lock_descriptor, const std::vector<std::string>& extra_flags = {});
  bool is_running();
  // Returns false if a signal ended the process. Call it after is_running() has returned false.
  bool has_exited_with_error() const;
  // Sends SIGTERM, on which a leader first transfers its leadership.
  void request_stop() const;
  // Sends SIGSTOP or SIGCONT.
  void set_paused(bool is_paused) const;
  // Returns once the process has exited.
  void kill();

 private:
  pid_t pid_ = 0;
  int wait_status_ = 0;
};

}  // namespace ldfs::etcd
