#include "fuse/mount_process.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <csignal>
#include <filesystem>
#include <tuple>

#include "common/file_descriptor.h"

namespace ldfs {
namespace {

std::atomic<int> crash_device = -1;

void handle_crash(int signal_number) {
  struct stat status{};
  // A ClientThread cannot close the device, so its crash must leave no core dump. The placeholder
  // fails the other threads' reads and replies.
  const long placeholder = syscall(SYS_openat, AT_FDCWD, "/", O_PATH | O_CLOEXEC);
  if (fstat(crash_device, &status) != 0 || !S_ISCHR(status.st_mode) ||
      syscall(SYS_dup3, placeholder, crash_device.load(), O_CLOEXEC) < 0) {
    prctl(PR_SET_DUMPABLE, 0);
  }
  raise(signal_number);
}

// One write to a pipe.
struct StartReport {
  int error_number = 0;
  std::array<char, PIPE_BUF - sizeof(int)> message{};
};

Status detach_from_session() {
  const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  if (!null_device.is_open() || setsid() < 0 || chdir("/") != 0) return make_system_error("detach");
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    dup2(null_device.get(), descriptor);
  return OkStatus();
}

}  // namespace

void close_inherited_descriptors() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    int descriptor = 0;
    if (absl::SimpleAtoi(entry->path().filename().string(), &descriptor) &&
        descriptor > STDERR_FILENO && fcntl(descriptor, F_GETFD) == 0) {
      close(descriptor);
    }
  }
}

void ignore_job_signals() {
  for (const int signal_number : {SIGXFSZ, SIGXCPU, SIGPIPE, SIGUSR1, SIGUSR2})
    std::signal(signal_number, SIG_IGN);
}

void install_crash_handler(int device) {
  crash_device = device;
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGTRAP}) {
    struct sigaction action{};
    // A sanitizer's handler stays, and so does an ignored SIGQUIT.
    if (sigaction(signal_number, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) continue;
    action.sa_handler = handle_crash;
    action.sa_flags = static_cast<int>(SA_RESETHAND);
    sigaction(signal_number, &action, nullptr);
  }
}

Status run_detached(const std::function<Status(StartHandler)>& serve) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) return make_system_error("pipe");
  FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  const pid_t child_id = fork();
  if (child_id < 0) return make_system_error("fork");
  if (child_id > 0) {
    write_end = {};
    StartReport report;
    const bool has_report =
        TEMP_FAILURE_RETRY(read(read_end.get(), &report, sizeof(report))) == sizeof(report);
    if (has_report && report.error_number == 0) _exit(0);
    TEMP_FAILURE_RETRY(waitpid(child_id, nullptr, 0));  // So the two do not both unmount.
    return has_report ? make_status(report.error_number, report.message.data())
                      : make_error(EIO, "the mount process {} has died during its start", child_id);
  }
  read_end = {};
  const auto send_report = [&](const Status& status) {
    if (!write_end.is_open()) return;
    StartReport report{get_errno(status)};
    get_message(status).copy(report.message.data(), report.message.size() - 1);
    std::ignore = write(write_end.get(), &report, sizeof(report));
    write_end = {};
  };
  Status status = detach_from_session();
  if (status.ok()) status = serve([&] { send_report(OkStatus()); });
  send_report(status);
  return status;
}

}  // namespace ldfs
