#include "etcd/member_process.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "runtime/child_process.h"
#include "runtime/key_value_store.h"

namespace ldfs::etcd {
namespace {

constexpr int kHeartbeatsPerElectionTimeout = 10;
// Without peers the timeout only delays the start.
constexpr Duration kSoleMemberElectionTimeout = 100ms;

std::vector<std::string> make_arguments(const LauncherOptions& options,
                                        const std::filesystem::path& member_directory) {
  const int64_t election_timeout_ms =
      (options.peers.empty() ? kSoleMemberElectionTimeout : options.election_timeout) / 1ms;
  std::vector<std::string> arguments = {
      "etcd",
      "--name=" + options.local.name,
      "--data-dir=" + member_directory.string(),
      "--listen-client-urls=" + options.listen.get_client_url(),
      "--listen-peer-urls=" + options.listen.get_peer_url(),
      "--advertise-client-urls=" + options.local.get_client_url(),
      "--initial-advertise-peer-urls=" + options.local.get_peer_url(),
      fmt::format("--initial-cluster-token={:016x}", options.cluster_key.cluster_id),
      fmt::format("--election-timeout={}", election_timeout_ms),
      fmt::format("--heartbeat-interval={}", election_timeout_ms / kHeartbeatsPerElectionTimeout),
      "--pre-vote",
      // The check refuses any change for 5 s after a member connects. The launcher removes only
      // stopped members and promotes only learners that have caught up.
      "--strict-reconfig-check=false",
      fmt::format("--max-txn-ops={}", kMaxTransactionOperations),
      fmt::format("--max-request-bytes={}", 2 * kMaxTransactionBytes),
      fmt::format("--quota-backend-bytes={}", 8 * kGiB),
      // Nothing reads old revisions.
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",
      "--snapshot-count=10000",
      "--logger=zap",
      "--log-level=error",
      // A host with several interfaces may connect from an address that its certificate lacks.
      "--experimental-peer-skip-client-san-verification",
  };
  const TlsFiles& files = options.tls_files;
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "trusted-ca-file=" + files.get_authority_path());
    arguments.push_back(prefix + "cert-file=" + files.get_certificate_path());
    arguments.push_back(prefix + "key-file=" + files.get_key_path());
  }
  return arguments;
}

}  // namespace

Status MemberProcess::start(const LauncherOptions& options,
                            const std::filesystem::path& member_directory, int lock_descriptor,
                            const std::vector<std::string>& extra_flags) {
  LDFS_CHECK(pid_ == 0);
  std::vector<std::string> arguments = make_arguments(options, member_directory);
  arguments.insert(arguments.end(), extra_flags.begin(), extra_flags.end());
  // etcd would take settings and proxies from an inherited environment.
  std::vector<std::string> environment;
#ifdef __aarch64__
  environment.emplace_back("ETCD_UNSUPPORTED_ARCH=arm64");
#endif
  const StatusOr<pid_t> pid = spawn_process({.arguments = std::move(arguments),
                                             .environment = environment,
                                             .inherited_descriptor = lock_descriptor,
                                             .dies_with_parent = true});
  if (!pid.ok()) return add_context(pid.status(), "a manager needs the etcd-server package");
  pid_ = *pid;
  return OkStatus();
}

bool MemberProcess::is_running() {
  if (pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;
  return pid_ != 0;
}

void MemberProcess::request_stop() const {
  if (pid_ != 0) ::kill(pid_, SIGTERM);
}

void MemberProcess::kill() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
  pid_ = 0;
}

}  // namespace ldfs::etcd
