#include "fuse/compatibility/own_calls.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>

#include "common/file_descriptor.h"
#include "fuse/compatibility/caller.h"
#include "fuse/compatibility/deadlock_timeout.h"

namespace ldfs {

namespace {

constexpr size_t kQueryThreadCount = 16;

int open_directory(const std::string& path) {
  return open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC);
}

}  // namespace

OwnCalls::OwnCalls(EventLoop& loop, int device, const std::string& mount_point)
    : clock_(loop.get_runtime().clock),
      directory_path_(mount_point + "/" + std::string(NAME_MAX + 1, '.')),  // No file's name.
      directory_thread_(loop, device),
      change_thread_(loop, device),
      size_thread_(loop, device),
      open_thread_(loop, device),
      probe_thread_(loop, device) {
  while (query_threads_.size() < kQueryThreadCount) query_threads_.emplace_back(loop, device);
}

void OwnCalls::add_handle(uint64_t handle, pid_t thread_id) {
  if (process_ids_.contains(handle)) return;
  process_ids_[handle] = read_process_id(thread_id);
  if (process_ids_.size() > 1) return;
  directory_thread_.submit([this] { directory_descriptor_ = open_directory(directory_path_); });
}

void OwnCalls::remove_handle(uint64_t handle) {
  if (process_ids_.erase(handle) == 0 || !process_ids_.empty()) return;
  directory_thread_.submit(
      [this] { const FileDescriptor directory(directory_descriptor_.exchange(-1)); });
}

Task<> OwnCalls::record_close(uint64_t handle, pid_t thread_id) {
  const auto found = process_ids_.find(handle);
  if (found == process_ids_.end() || found->second != read_process_id(thread_id)) co_return;
  remove_handle(handle);
  if (!process_ids_.empty()) co_return;
  co_await run_with_deadlock_timeout(clock_, "the mount's own close",
                                     directory_thread_.run([] { return true; }), kTimeout, false);
}

template <typename Call>
auto OwnCalls::run_call(ClientThread& thread, const Target& target, Call call) {
  return thread.run([this, call, target, thread_id = thread.get_thread_id()] {
    if (!target.descriptor_path.empty()) return call(AT_FDCWD, target.descriptor_path.c_str());
    FileDescriptor directory(
        open_directory(fmt::format("/proc/self/task/{}/fd/{}", directory_thread_.get_thread_id(),
                                   directory_descriptor_.load())));
    if (!directory.is_open()) directory = FileDescriptor(open_directory(directory_path_));
    return call(directory.get(), fmt::format("{}.{}", target.inode, thread_id).c_str());
  });
}

Task<bool> OwnCalls::change_attributes(InodeId inode) {
  return run_call(change_thread_, {inode}, [](int directory, const char* name) {
    return fchownat(directory, name, -1, -1, 0) == 0;
  });
}

// If the kernel discards the first reply for an outdated one, it discards all other outdated ones
// too.
Task<> OwnCalls::query_attributes(Target target, Duration timeout) {
  // An earlier query can wait for the page whose read needs this one.
  const auto get_count = [](const QueryThread& query) { return query.query_count.load(); };
  QueryThread& query = *std::ranges::min_element(query_threads_, {}, get_count);
  const auto query_twice = [&query](int directory, const char* name) {
    struct stat status{};
    fstatat(directory, name, &status, 0);
    fstatat(directory, name, &status, 0);
    return --query.query_count;
  };
  if (query.query_count++ == 0) query.inodes.clear();
  query.inodes.insert(target.inode);
  co_await run_with_timeout(clock_, run_call(query.thread, target, query_twice), timeout, 0);
}

Task<> OwnCalls::wait_for_queries(InodeId inode) {
  const TimePoint deadline = clock_.now() + kTimeout;
  for (QueryThread& query : query_threads_) {
    if (query.query_count == 0 || !query.inodes.contains(inode)) continue;
    co_await run_with_timeout(clock_, query.thread.run([] { return true; }),
                              deadline - clock_.now(), false);
  }
  log_deadlock_timeout(clock_, deadline, "the mount's own stat");
}

Task<std::optional<uint64_t>> OwnCalls::read_cached_size(const Target& target) {
  const auto read_size = [inode = target.inode](int directory, const char* name) {
    struct statx status{};
    const bool is_found =
        statx(directory, name, AT_STATX_DONT_SYNC, STATX_INO | STATX_SIZE, &status) == 0 &&
        status.stx_ino == inode;
    return is_found ? std::optional<uint64_t>(status.stx_size) : std::nullopt;
  };
  return run_with_deadlock_timeout(clock_, "the mount's own statx",
                                   run_call(size_thread_, target, read_size), kTimeout,
                                   std::nullopt);
}

Task<> OwnCalls::reopen_file(InodeId inode) {
  const auto reopen = [](int directory, const char* name) {
    return FileDescriptor(openat(directory, name, O_RDONLY | O_CLOEXEC)).is_open();
  };
  co_await run_with_deadlock_timeout(clock_, "the mount's own open",
                                     run_call(open_thread_, {inode}, reopen), kTimeout, false);
}

Task<bool> OwnCalls::run_probe(const Target& target, Probe probe) {
  return run_call(probe_thread_, target, probe);
}

bool OwnCalls::is_querying_attributes(pid_t thread_id) const {
  return std::ranges::any_of(query_threads_, [thread_id](const QueryThread& query) {
    return query.thread.get_thread_id() == thread_id;
  });
}

bool OwnCalls::is_own_thread(pid_t thread_id) const {
  return is_changing_attributes(thread_id) || is_querying_attributes(thread_id) ||
         thread_id == size_thread_.get_thread_id() || thread_id == open_thread_.get_thread_id() ||
         thread_id == directory_thread_.get_thread_id() || is_probing(thread_id);
}

std::optional<InodeId> OwnCalls::parse_name(std::string_view name) {
  InodeId inode = 0;
  return absl::SimpleAtoi(std::string(name.substr(0, name.find('.'))), &inode)
             ? std::optional(inode)
             : std::nullopt;
}

}  // namespace ldfs
