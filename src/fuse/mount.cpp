#include "fuse/mount.h"

#include <absl/cleanup/cleanup.h>
#include <sys/epoll.h>
#include <syslog.h>
#include <unistd.h>

#include <filesystem>

#include "common/log.h"
#include "fuse/dispatch.h"
#include "fuse/file_system.h"
#include "fuse/negotiation.h"
#include "runtime/signal_watch.h"

namespace ldfs {
namespace {

constexpr Duration kConnectTimeout = 10s;
// Bounds how long requests from the kernel delay sending and the servers' replies.
constexpr int kMaxRequestsPerIteration = 16;

// Passes the kernel's requests to libfuse from an event loop, and stops the loop on unmount.
class RequestReader {
 public:
  RequestReader(EventLoop& loop, fuse_session* session) : loop_(loop), session_(session) {}
  RequestReader(const RequestReader&) = delete;
  RequestReader& operator=(const RequestReader&) = delete;
  ~RequestReader() { std::free(buffer_.mem); }

  Status run_until_stopped() {
    const int descriptor = fuse_session_fd(session_);
    if (fcntl(descriptor, F_SETFL, O_NONBLOCK) != 0) return make_system_error("fcntl /dev/fuse");
    const auto watch =
        loop_.watch_descriptor(descriptor, EPOLLIN, [this](uint32_t) { read_requests(); });
    LDFS_RETURN_IF_ERROR(watch.status());
    loop_.run();
    return status_;
  }

 private:
  void read_requests() {
    for (int count = 0; count < kMaxRequestsPerIteration; ++count) {
      const int result = fuse_session_receive_buf(session_, &buffer_);
      if (result == -EAGAIN || result == -EINTR) return;
      if (result < 0) status_ = make_error(-result, "read /dev/fuse: {}", std::strerror(-result));
      if (result > 0 && !std::exchange(is_initialized_, true)) {
        status_ = answer_init_request(fuse_session_fd(session_), {static_cast<char*>(buffer_.mem),
                                                                  static_cast<size_t>(result)});
      }
      if (result == 0 || !status_.ok()) {
        loop_.stop();
        return;
      }
      fuse_session_process_buf(session_, &buffer_);
    }
  }

  EventLoop& loop_;
  fuse_session* session_;
  fuse_buf buffer_{};  // libfuse allocates its memory.
  bool is_initialized_ = false;
  Status status_;
};

void write_to_syslog(LogLevel level, std::string_view message) {
  syslog(level == LogLevel::kInfo ? LOG_INFO : LOG_WARNING, "%.*s",
         static_cast<int>(message.size()), message.data());
}

// Reports a wrong address or credential before the process detaches.
Status check_cluster_access(const ClientConfig& config) {
  const auto loop = EventLoop::create();
  LDFS_RETURN_IF_ERROR(loop.status());
  NamespaceClient client((*loop)->get_runtime(), {config.manager_addresses, config.credential});
  return (*loop)->run_task(
      client.check_access({std::min(config.timeout, kConnectTimeout)}, {"/"}, F_OK));
}

fuse_session* create_session(bool allows_other_users, std::optional<FileSystem>& file_system) {
  std::string program = "ldfs";
  std::string mount_flags = "-ofsname=ldfs,subtype=ldfs,nosuid,nodev,noatime";
  if (allows_other_users) mount_flags += ",allow_other";
  std::array arguments = {program.data(), mount_flags.data()};
  fuse_args parsed = FUSE_ARGS_INIT(arguments.size(), arguments.data());
  const fuse_lowlevel_ops operations = make_fuse_operations();
  fuse_session* session = fuse_session_new(&parsed, &operations, sizeof(operations), &file_system);
  fuse_opt_free_args(&parsed);
  return session;
}

Status serve_session(fuse_session* session, const ClientConfig& config,
                     std::optional<FileSystem>& file_system) {
  const auto created_loop = EventLoop::create();
  LDFS_RETURN_IF_ERROR(created_loop.status());
  EventLoop& loop = **created_loop;
  std::vector<std::unique_ptr<SignalWatch>> signal_watches;
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) {
    auto watch = SignalWatch::create(loop, signal_number, [&loop] { loop.stop(); });
    LDFS_RETURN_IF_ERROR(watch.status());
    signal_watches.push_back(*std::move(watch));
  }
  file_system.emplace(loop, config, session);
  const absl::Cleanup destroy_file_system = [&] {
    // This releases the threads of the file system that wait for the kernel.
    fuse_session_unmount(session);
    loop.run_task(file_system->get_leases().end_lease());
    file_system.reset();
  };
  return RequestReader(loop, session).run_until_stopped();
}

}  // namespace

Status run_mount(const ClientConfig& config, const MountOptions& options) {
  const bool acts_for_local_users = config.credential.identity.role != Role::kUser;
  if (options.allows_other_users && !acts_for_local_users) {
    return make_error(EINVAL, "a mount for other users needs a node or admin credential");
  }
  // The trailing slash rejects anything but a directory.
  std::error_code error;
  const std::string mount_point =
      std::filesystem::canonical(std::filesystem::path(options.mount_point) / "", error);
  if (error == std::errc::not_connected) {
    return make_error(
        ENOTCONN,
        "mount point {:?} has a mount whose process has died; run `fusermount3 -uz` on it",
        options.mount_point);
  }
  if (error) {
    return make_error(error.value(), "mount point {:?}: {}", options.mount_point, error.message());
  }
  LDFS_RETURN_IF_ERROR(check_cluster_access(config));

  std::optional<FileSystem> file_system;
  const std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)> session(
      create_session(options.allows_other_users || (acts_for_local_users && geteuid() == 0),
                     file_system),
      fuse_session_destroy);
  // libfuse prints the cause of a failure.
  if (!session || fuse_session_mount(session.get(), mount_point.c_str()) != 0) {
    return make_error(EIO, "cannot mount on {:?}", mount_point);
  }
  const absl::Cleanup unmount = [&session] { fuse_session_unmount(session.get()); };
  if (fuse_daemonize(options.is_foreground ? 1 : 0) != 0) return make_system_error("detach");
  set_log_sink(options.is_foreground ? write_to_stderr : write_to_syslog);
  return serve_session(session.get(), config, file_system);
}

}  // namespace ldfs
