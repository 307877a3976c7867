#include "recorder/supervisor.h"

#include <sys/wait.h>

#include <csignal>

#include "common/local_file.h"
#include "common/log.h"
#include "runtime/child_process.h"

namespace ldfs::check {
namespace {

class Supervisor {
 public:
  Supervisor(const RecordOptions& options, LogWriter log)
      : options_(options), log_(std::move(log)) {}

  Status run_clients(const std::vector<LogId>& earlier_logs) {
    for (const LogId id : earlier_logs) LDFS_RETURN_IF_ERROR(log_.append_entry(ProcessExit{id}));
    LDFS_RETURN_IF_ERROR(log_.synchronize_log());

    sigset_t signals;
    sigemptyset(&signals);
    for (const int number : {SIGCHLD, SIGINT, SIGTERM}) sigaddset(&signals, number);
    sigprocmask(SIG_BLOCK, &signals, nullptr);
    deadline_ = read_monotonic_clock() + options_.duration;
    for (uint32_t index = 0; index < options_.client_count; ++index) {
      LDFS_RETURN_IF_ERROR(start_client(options_.first_rank + index));
    }
    while (!clients_.empty()) {
      const int number = sigwaitinfo(&signals, nullptr);
      if (number == SIGINT || number == SIGTERM) stop_clients();
      int wait_status = 0;
      for (pid_t pid = 0; (pid = waitpid(-1, &wait_status, WNOHANG)) > 0;) {
        LDFS_RETURN_IF_ERROR(handle_exit(pid, wait_status));
      }
    }
    return result_;
  }

 private:
  Status start_client(uint32_t rank) {
    const LogHeader header{
        .id = generate_random_id(), .rank = rank, .call_timeout = options_.call_timeout};
    StatusOr<LogWriter> log = LogWriter::create(options_.log, header);
    LDFS_RETURN_IF_ERROR(log.status());
    // After a power loss, the next supervisor needs the file's name to log this client's exit.
    LDFS_RETURN_IF_ERROR(sync_path(options_.log.output_directory));

    const StatusOr<pid_t> pid = fork_process([&] {
      const Status status = run_recording_client(options_, header, *std::move(log), deadline_);
      if (!status.ok()) log_error("rank {}: {}", rank, get_message(status));
      return status.ok() ? 0 : 1;
    });
    LDFS_RETURN_IF_ERROR(pid.status());
    clients_[*pid] = header;
    return OkStatus();
  }

  Status handle_exit(pid_t pid, int wait_status) {
    const auto client = clients_.extract(pid);
    if (client.empty()) return OkStatus();
    const LogHeader& header = client.mapped();
    std::error_code error;
    const auto path = get_log_path(options_.log.output_directory, header.id);
    const uint64_t log_size = std::filesystem::file_size(path, error);
    if (error) return make_error(error.value(), "stat {:?}: {}", path.string(), error.message());
    LDFS_RETURN_IF_ERROR(log_.upload_log(header.id));
    LDFS_RETURN_IF_ERROR(log_.append_entry(ProcessExit{header.id, log_size}));
    LDFS_RETURN_IF_ERROR(log_.synchronize_log());

    if (WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGKILL) {
      return is_stopping_ ? OkStatus() : start_client(header.rank);
    }
    if (wait_status != 0) {
      result_.Update(WIFSIGNALED(wait_status) ? make_error(EIO, "rank {} died of signal {}",
                                                           header.rank, WTERMSIG(wait_status))
                                              : make_error(EIO, "rank {} failed", header.rank));
    }
    return OkStatus();
  }

  void stop_clients() {
    is_stopping_ = true;
    for (const auto& [pid, header] : clients_) kill(pid, SIGTERM);
  }

  const RecordOptions& options_;
  LogWriter log_;
  Duration deadline_{};
  std::map<pid_t, LogHeader> clients_;
  bool is_stopping_ = false;
  Status result_;
};

}  // namespace

Status record_history(const RecordOptions& options) {
  const std::string& directory = options.log.output_directory;
  LDFS_RETURN_IF_ERROR(create_private_directory(directory));
  // Clients inherit the lock, so it proves that the writers of the existing logs have exited.
  const StatusOr<FileDescriptor> lock = lock_path(directory, 10s);
  LDFS_RETURN_IF_ERROR(lock.status());
  const StatusOr<std::vector<LogId>> earlier_logs = list_logs(directory);
  LDFS_RETURN_IF_ERROR(earlier_logs.status());
  StatusOr<LogWriter> log = LogWriter::create(options.log, {.id = generate_random_id()});
  LDFS_RETURN_IF_ERROR(log.status());
  return Supervisor(options, *std::move(log)).run_clients(*earlier_logs);
}

}  // namespace ldfs::check
