// Sends the requests of many mounts and their ranks, without the kernel's part. It reads a phase
// from each line of standard input, runs it on all ranks at once, and prints an empty line:
//   open PATH, truncate PATH   open with O_CREAT, or with O_CREAT and O_TRUNC
//   create PATH                the same for the file PATH.RANK
//   write SIZE                 write one record at the start of the file
//   close
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <iostream>

#include "client/client.h"
#include "runtime/event_loop.h"
#include "runtime/semaphore.h"
#include "runtime/worker_pool.h"

namespace ldfs {
namespace {

constexpr Duration kTimeout = 100s;

struct EmulationOptions {
  std::string config_path;
  size_t mount_count = 1;
  size_t first_rank = 0;
  size_t ranks_per_mount = 8;
};

struct Mount {
  Mount(Runtime runtime, const ClientConfig& config)
      : client(runtime, ClientOptions{config}),
        directory_lock(runtime.clock, 1),
        file_lock(runtime.clock, 1) {}

  Client client;
  Semaphore directory_lock;  // The kernel holds it for the last component of an open with O_CREAT.
  Semaphore file_lock;       // And this one for a truncate.
  TimePoint truncate_time;   // The start of the last one.
};

class Rank {
 public:
  Rank(Mount& mount, size_t number) : mount_(mount), number_(number) {}

  Task<Status> run_phase(std::string phase, std::string argument) {
    if (phase == "open" || phase == "truncate")
      co_return co_await open_file(argument, phase == "truncate");
    if (phase == "create")
      co_return co_await open_file(fmt::format("{}.{}", argument, number_), /*truncates=*/true);
    if (size_t size = 0; phase == "write" && absl::SimpleAtoi(argument, &size)) {
      const std::string record(size, 'x');
      is_modified_ = true;
      co_return co_await mount_.client.write(file_, record, 0, {kTimeout});
    }
    if (phase != "close") co_return make_error(EINVAL, "unknown phase {:?} {:?}", phase, argument);
    LDFS_CO_RETURN_IF_ERROR(co_await mark_modified());
    file_ = {};
    co_await mount_.client.get_leases().flush_changes(kTimeout);
    co_return OkStatus();
  }

 private:
  Task<Status> open_file(std::string path, bool truncates) {
    Client& client = mount_.client;
    const std::vector<std::string> names = absl::StrSplit(path, '/');
    Location location{.base = kRootInode};
    Semaphore::Permit lock;
    bool exists = true;
    for (const std::string& name : names) {
      const bool is_last = &name == &names.back();
      if (is_last) lock = co_await mount_.directory_lock.acquire(1);
      location.path = name;
      const auto entry = co_await client.get_namespace().look_up({kTimeout}, location);
      exists = !is_last || get_errno(entry.status()) != ENOENT;
      if (!exists) break;
      LDFS_CO_RETURN_IF_ERROR(entry.status());
      location = {.base = entry->attributes.layout.inode};
    }
    if (exists) lock.reset();
    const TimePoint start_time = client.get_clock().now();
    if (!exists)
      LDFS_CO_RETURN_IF_ERROR(
          co_await client.get_leases().check_open_limits(start_time + kTimeout));
    const auto opened = co_await client.get_namespace().open_file(
        {kTimeout}, location, {.can_write = true, .creates = !exists});
    LDFS_CO_RETURN_IF_ERROR(opened.status());
    auto file = co_await client.finish_open(*opened, start_time, kTimeout, truncates);
    LDFS_CO_RETURN_IF_ERROR(file.status());
    file_ = *std::move(file);
    if (!truncates || opened->is_created) co_return OkStatus();
    // As on a mount, a truncate serves all opens that have started before it.
    lock = co_await mount_.file_lock.acquire(1);
    if (start_time < mount_.truncate_time) co_return OkStatus();
    mount_.truncate_time = client.get_clock().now();
    LDFS_CO_RETURN_IF_ERROR(co_await client.truncate(file_, 0, {kTimeout}));
    is_modified_ = true;
    co_return co_await mark_modified();
  }

  Task<Status> mark_modified() {
    if (!std::exchange(is_modified_, false)) co_return OkStatus();
    NamespaceClient& names = mount_.client.get_namespace();
    co_return (co_await names.mark_modified(file_.capability, kTimeout)).status();
  }

  Mount& mount_;
  size_t number_;
  FileHandle file_;
  bool is_modified_ = false;
};

Status run_phases(const EmulationOptions& options) {
  const StatusOr<ClientConfig> config = load_client_config(options.config_path);
  LDFS_RETURN_IF_ERROR(config.status());
  const auto loop = EventLoop::create();
  LDFS_RETURN_IF_ERROR(loop.status());
  const Runtime runtime = (*loop)->get_runtime();
  std::deque<Mount> mounts;
  std::deque<Rank> ranks;
  while (ranks.size() < options.mount_count * options.ranks_per_mount) {
    if (ranks.size() % options.ranks_per_mount == 0) mounts.emplace_back(runtime, *config);
    ranks.emplace_back(mounts.back(), options.first_rank + ranks.size());
  }
  WorkerPool input_thread(**loop, 1);  // The mounts renew their leases meanwhile.
  const auto read_line = [] {
    std::string line;
    std::getline(std::cin, line);
    return line;
  };
  while (true) {
    const std::pair<std::string, std::string> words =
        absl::StrSplit((*loop)->run_task(input_thread.run(read_line)), ' ');
    if (words.first.empty()) return OkStatus();
    std::vector<Task<Status>> tasks;
    tasks.reserve(ranks.size());
    for (Rank& rank : ranks) tasks.push_back(rank.run_phase(words.first, words.second));
    for (const Status& status : (*loop)->run_task(wait_for_all(runtime.clock, std::move(tasks)))) {
      LDFS_RETURN_IF_ERROR(status);
    }
    std::cout << '\n' << std::flush;
  }
}

}  // namespace
}  // namespace ldfs

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  ldfs::EmulationOptions options;
  CLI::App app("Send the requests of many mounts, in the phases that standard input names");
  app.add_option("config", options.config_path, "A client configuration file")->required();
  app.add_option("--mounts", options.mount_count);
  app.add_option("--ranks-per-mount", options.ranks_per_mount)->check(CLI::PositiveNumber);
  app.add_option("--first-rank", options.first_rank);
  CLI11_PARSE(app, argc, argv);
  const ldfs::Status status = ldfs::run_phases(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", ldfs::get_message(status));
  return status.ok() ? 0 : 1;
}
