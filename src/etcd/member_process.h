#pragma once

#include <sys/types.h>

#include "etcd/launcher_options.h"

namespace ldfs::etcd {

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
  // Sends SIGTERM, on which a leader first transfers its leadership.
  void request_stop() const;
  // Returns once the process has exited.
  void kill();

 private:
  pid_t pid_ = 0;
};

}  // namespace ldfs::etcd
