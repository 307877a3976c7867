#include "etcd/member_process.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "common/file_descriptor.h"
#include "runtime/child_process.h"
#include "runtime/key_value_store.h"

namespace ldfs::etcd {
namespace {

// The launcher depends on the log format, on error messages and on how etcd evaluates comparisons.
constexpr std::string_view kTestedVersion = "3.4.23";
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
      // EtcdStore reads every compared and written key, and adds keys of its own.
      fmt::format("--max-txn-ops={}", 3 * kMaxTransactionOperations),
      fmt::format("--max-request-bytes={}", 2 * kMaxTransactionBytes),
      // A quota applies to the file's size, which only a sole member can reduce; see
      // SpaceReclaimer.
      "--quota-backend-bytes=-1",
      // Until the first snapshot, a learner replays the whole log instead of copying the database.
      "--snapshot-count=1000",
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

StatusOr<pid_t> spawn_etcd(SpawnOptions options) {
  // etcd would take settings and proxies from an inherited environment.
  options.environment.emplace();
  // etcd looks up a peer within its dial timeout of 1 s plus the election timeout, but glibc by
  // default waits 5 s for a name server before it asks the next. A later attempt takes a late
  // answer.
  options.environment->emplace_back("RES_OPTIONS=timeout:1 attempts:5");
#ifdef __aarch64__
  options.environment->emplace_back("ETCD_UNSUPPORTED_ARCH=arm64");
#endif
  options.dies_with_parent = true;
  StatusOr<pid_t> pid = spawn_process(std::move(options));
  if (!pid.ok()) return add_context(pid.status(), "a manager needs the etcd-server package");
  return pid;
}

}  // namespace

Status check_etcd_version() {
  const FileDescriptor output(memfd_create("etcd-version", MFD_CLOEXEC));
  if (output.get() < 0) return make_system_error("create a file for `etcd --version`");
  const StatusOr<pid_t> pid =
      spawn_etcd({.arguments = {"etcd", "--version"}, .output_descriptor = output.get()});
  if (!pid.ok()) return pid.status();
  TEMP_FAILURE_RETRY(waitpid(*pid, nullptr, 0));
  std::string line(kKiB, '\0');
  line.resize(std::max<ssize_t>(pread(output.get(), line.data(), line.size(), 0), 0));
  line = line.substr(0, line.find('\n'));
  if (line == fmt::format("etcd Version: {}", kTestedVersion)) return OkStatus();
  return make_error(ENOTSUP,
                    "`etcd --version` prints {:?}, but ldfs is tested only with etcd {}; put that "
                    "version first in PATH",
                    line, kTestedVersion);
}

Status MemberProcess::start(const LauncherOptions& options,
                            const std::filesystem::path& member_directory, int lock_descriptor,
                            const std::vector<std::string>& extra_flags) {
  LDFS_CHECK(pid_ == 0);
  std::vector<std::string> arguments = make_arguments(options, member_directory);
  arguments.insert(arguments.end(), extra_flags.begin(), extra_flags.end());
  const StatusOr<pid_t> pid =
      spawn_etcd({.arguments = std::move(arguments), .inherited_descriptor = lock_descriptor});
  if (!pid.ok()) return pid.status();
  wait_status_ = 0;
  pid_ = *pid;
  return OkStatus();
}

bool MemberProcess::is_running() {
  if (pid_ != 0 && waitpid(pid_, &wait_status_, WNOHANG) != 0) pid_ = 0;
  return pid_ != 0;
}

bool MemberProcess::has_exited_with_error() const {
  return WIFEXITED(wait_status_) && WEXITSTATUS(wait_status_) != 0;
}

void MemberProcess::request_stop() const {
  if (pid_ != 0) ::kill(pid_, SIGTERM);
}

void MemberProcess::set_paused(bool is_paused) const {
  if (pid_ != 0) ::kill(pid_, is_paused ? SIGSTOP : SIGCONT);
}

void MemberProcess::kill() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
  pid_ = 0;
}

}  // namespace ldfs::etcd
