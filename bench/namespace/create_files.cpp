// Fills a cluster's namespace with files of one byte, for measure_manager.py.
#include <CLI/CLI.hpp>
#include <deque>

#include "client/client.h"
#include "runtime/event_loop.h"

namespace ldfs {
namespace {

constexpr size_t kClientCount = 2;
constexpr uint64_t kFilesPerDirectory = 1000;
constexpr size_t kTasksPerClient = 400;
constexpr Duration kTimeout = 10min;

std::string get_directory_path(uint64_t file_number) {
  return fmt::format("/run-{:06}", file_number / kFilesPerDirectory);
}

// Other tasks share `next_file`.
Task<Status> create_next_files(Client& client, uint64_t& next_file, uint64_t end_file) {
  while (next_file < end_file) {
    const uint64_t number = next_file++;
    const auto file =
        co_await client.open_file({kTimeout},
                                  {fmt::format("{}/restart.{:06}.dat", get_directory_path(number),
                                               number % kFilesPerDirectory)},
                                  {.can_write = true, .creates = true});
    LDFS_CO_RETURN_IF_ERROR(file.status());
    LDFS_CO_RETURN_IF_ERROR(co_await client.write(*file, "x", 0, {kTimeout}));
  }
  co_return OkStatus();
}

Status create_files(const std::string& config_path, uint64_t first_file, uint64_t end_file) {
  const StatusOr<ClientConfig> config = load_client_config(config_path);
  LDFS_RETURN_IF_ERROR(config.status());
  const auto loop = EventLoop::create();
  LDFS_RETURN_IF_ERROR(loop.status());
  const Runtime runtime = (*loop)->get_runtime();
  std::deque<Client> clients;
  std::vector<Task<Status>> tasks;
  uint64_t next_file = first_file;
  while (clients.size() < kClientCount) {
    Client& client = clients.emplace_back(runtime, ClientOptions{*config});
    for (size_t index = 0; index < kTasksPerClient; ++index) {
      tasks.push_back(create_next_files(client, next_file, end_file));
    }
  }
  NamespaceClient& names = clients.front().get_namespace();
  for (uint64_t number = first_file; number < end_file; number += kFilesPerDirectory) {
    LDFS_RETURN_IF_ERROR(
        (*loop)
            ->run_task(names.make_directory({kTimeout}, {get_directory_path(number)}, 0755))
            .status());
  }
  for (const Status& status : (*loop)->run_task(wait_for_all(runtime.clock, std::move(tasks)))) {
    LDFS_RETURN_IF_ERROR(status);
  }
  return OkStatus();
}

}  // namespace
}  // namespace ldfs

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  std::string config_path;
  uint64_t first_file = 0;
  uint64_t end_file = 0;
  CLI::App app("Create the files with numbers in [first, end), in directories of 1,000");
  app.add_option("config", config_path, "A client configuration file")->required();
  app.add_option("first", first_file)->required();
  app.add_option("end", end_file)->required();
  CLI11_PARSE(app, argc, argv);
  const ldfs::Status status = ldfs::create_files(config_path, first_file, end_file);
  if (!status.ok()) fmt::print(stderr, "{}\n", ldfs::get_message(status));
  return status.ok() ? 0 : 1;
}
