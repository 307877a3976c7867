#include "fuse/mount.h"

#include <absl/cleanup/cleanup.h>
#include <syslog.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <system_error>

#include "common/log.h"
#include "fuse/compatibility/proc_files.h"
#include "fuse/connection.h"
#include "fuse/dispatch.h"
#include "fuse/file_system.h"
#include "fuse/mount_process.h"
#include "fuse/negotiation.h"
#include "fuse/request_reader.h"
#include "runtime/page_sender.h"
#include "runtime/signal_watch.h"

namespace ldfs {
namespace {

constexpr Duration kConnectTimeout = 10s;
constexpr size_t kMaxIoThreadCount = 64;
constexpr size_t kCoresPerIoThread = 2;
constexpr size_t kMaxAdaptiveThreadCount = 8;

void write_to_syslog(LogLevel level, std::string_view message) {
  syslog(level == LogLevel::kInfo ? LOG_INFO : LOG_WARNING, "%.*s",
         static_cast<int>(message.size()), message.data());
}

// A single I/O thread would do the main loop's work with more wakeups.
size_t get_max_adaptive_thread_count() {
  const size_t count = std::min(get_core_count() / kCoresPerIoThread, kMaxAdaptiveThreadCount);
  return count > 1 ? count : 0;
}

// Reports a wrong address or credential before the process detaches.
Status check_cluster_access(const ClientConfig& config) {
  const auto loop = EventLoop::create();
  LDFS_RETURN_IF_ERROR(loop.status());
  NamespaceClient client((*loop)->get_runtime(), {config.manager_addresses, config.credential});
  return (*loop)->run_task(
      client.check_access({std::min(config.timeout, kConnectTimeout)}, {"/"}, F_OK));
}

fuse_session* create_session(bool allows_other_users, SessionState& state) {
  std::string program = "ldfs";
  std::string mount_flags = "-ofsname=ldfs,subtype=ldfs,nosuid,nodev";
  if (allows_other_users) mount_flags += ",allow_other";
  std::array arguments = {program.data(), mount_flags.data()};
  fuse_args parsed = FUSE_ARGS_INIT(arguments.size(), arguments.data());
  const fuse_lowlevel_ops operations = make_fuse_operations();
  fuse_session* session = fuse_session_new(&parsed, &operations, sizeof(operations), &state);
  fuse_opt_free_args(&parsed);
  return session;
}

bool is_signal_ignored(int signal_number) {
  struct sigaction action{};
  return sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

// Returns after an unmount, or when the main loop of `group` is stopped.
Status serve_requests(ThreadedLoopGroup& group, fuse_session* session, const ClientConfig& config,
                      SessionState& state, size_t io_thread_count, bool is_adaptive,
                      const StartHandler& on_start) {
  EventLoop& loop = group.get_loop(ClientPool::kMainLoop);
  const int device = fuse_session_fd(session);
  if (fcntl(device, F_SETFL, O_NONBLOCK) != 0) return make_system_error("fcntl /dev/fuse");
  std::optional<ClientPool> clients(std::in_place, group, config, io_thread_count, is_adaptive);
  try {
    state.file_system.emplace(loop, *clients, config, device, state.mount_point);
  } catch (const std::system_error& error) {
    clients.reset();
    group.stop();
    return make_error(EAGAIN, "cannot start the threads of the mount: {}; check `ulimit -u`",
                      error.what());
  }
  Status status;
  bool is_initialized = false;
  bool is_stopping = false;
  RequestReader reader(group, *clients, device, [&](StatusOr<Buffer> request) {
    if (is_stopping || !status.ok()) {
      if (request.ok()) reject_request(device, request->view(), ENOTCONN);
      return;
    }
    status = request.status();
    if (status.ok() && !std::exchange(is_initialized, true)) {
      status = answer_init_request(device, request->view());
    }
    if (!status.ok()) {
      loop.stop();
      return;
    }
    process_request(session, state, *std::move(request));
  });
  on_start();
  loop.run();

  is_stopping = true;
  loop.run_task(state.file_system->shut_down());
  reader.stop();
  clients->wait_for_work();
  // This releases the threads of the file system that wait for the kernel.
  fuse_session_unmount(session);
  state.file_system.reset();
  clients.reset();
  group.stop();
  // An unmount during a read of /dev/fuse can give the second error.
  return get_errno(status) == ENODEV || get_errno(status) == ECONNABORTED ? OkStatus() : status;
}

Status serve_session(fuse_session* session, const ClientConfig& config, SessionState& state,
                     std::optional<size_t> io_thread_count, const StartHandler& on_start) {
  PageSender::enable_for_process(PageSender::Owner::kMount);
  const auto created_loop = EventLoop::create();
  LDFS_RETURN_IF_ERROR(created_loop.status());
  EventLoop& loop = **created_loop;
  std::vector<std::unique_ptr<SignalWatch>> signal_watches;
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) {
    if (signal_number == SIGHUP && is_signal_ignored(SIGHUP)) continue;  // As under nohup(1).
    auto watch = SignalWatch::create(loop, signal_number, [&loop] { loop.stop(); });
    LDFS_RETURN_IF_ERROR(watch.status());
    signal_watches.push_back(*std::move(watch));
  }
  const size_t thread_count = io_thread_count.value_or(get_max_adaptive_thread_count());
  // The last loops are those of the RequestReader.
  const auto group = ThreadedLoopGroup::create(
      loop, thread_count == 0 ? 1 : 1 + thread_count + RequestReader::kLoopCount);
  LDFS_RETURN_IF_ERROR(group.status());
  return serve_requests(**group, session, config, state, thread_count,
                        /*is_adaptive=*/!io_thread_count, on_start);
}

}  // namespace

Status run_mount(const ClientConfig& config, const MountOptions& options) {
  const bool acts_for_local_users = config.credential.identity.role != Role::kUser;
  if (options.allows_other_users && !acts_for_local_users) {
    return make_error(EINVAL, "a mount for other users needs a node or admin credential");
  }
  if (options.io_thread_count > kMaxIoThreadCount) {
    return make_error(EINVAL, "the number of I/O threads exceeds {}", kMaxIoThreadCount);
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
  ignore_job_signals();
  if (!options.is_foreground) close_inherited_descriptors();
  LDFS_RETURN_IF_ERROR(check_cluster_access(config));

  set_log_sink(write_to_stderr);
  const bool serves_other_users =
      options.allows_other_users || (acts_for_local_users && geteuid() == 0);
  if (const Status status = check_caller_visibility(serves_other_users); !status.ok()) {
    log_warning("{}. Otherwise, calls fail if their result depends on such a caller's {}",
                get_message(status),
                acts_for_local_users ? "supplementary groups or memory map" : "memory map");
  }

  SessionState state{mount_point};
  const std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)> session(
      create_session(serves_other_users, state), fuse_session_destroy);
  // libfuse prints the cause of a failure.
  if (!session || fuse_session_mount(session.get(), mount_point.c_str()) != 0) {
    return make_error(EIO, "cannot mount on {:?}", mount_point);
  }
  const absl::Cleanup unmount = [&session] { fuse_session_unmount(session.get()); };
  // `ldfs top` shows this name only for a writer whose pid is unknown.
  ClientConfig mount_config = config;
  std::string& name = mount_config.client_name;
  name = name.substr(0, name.rfind(':')) + ":mount";
  const auto serve = [&](const StartHandler& on_start) {
    set_log_sink(options.is_foreground ? write_to_stderr : write_to_syslog);
    install_crash_handler(fuse_session_fd(session.get()));
    return serve_session(session.get(), mount_config, state, options.io_thread_count, on_start);
  };
  if (!options.is_foreground) return run_detached(serve);
  // The working directory would keep its file system busy.
  return chdir("/") == 0 ? serve([] {}) : make_system_error("chdir /");
}

}  // namespace ldfs
