// Runs one kind of namespace call from many clients, and prints its rate and latencies as JSON.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <barrier>
#include <deque>
#include <random>
#include <thread>

#include "client/client.h"
#include "runtime/event_loop.h"

namespace ldfs {
namespace {

constexpr uint64_t kFilesPerDirectory = 10'000;
constexpr Duration kTimeout = 100s;

struct LoadOptions {
  std::string config_path;
  std::string call;
  uint64_t first_file = 0;
  uint64_t end_file = 0;
  size_t thread_count = 1;
  size_t depth = 1;
  double seconds = 3;
  bool opens_files = false;
};

std::string get_directory_path(uint64_t number) {
  return fmt::format("/run-{:06}", number / kFilesPerDirectory);
}

// The multiplier keeps the names from arriving in order.
std::string get_file_path(uint64_t number) {
  return fmt::format("{}/restart.{:08x}.dat", get_directory_path(number),
                     static_cast<uint32_t>(number * 2'654'435'761U));
}

class Load {
 public:
  Load(LoadOptions options, ClientConfig config)
      : options_(std::move(options)), config_(std::move(config)) {}

  void run() {
    std::vector<std::vector<Duration>> latencies(options_.thread_count);
    std::vector<std::jthread> threads;
    threads.reserve(latencies.size());
    for (std::vector<Duration>& thread_latencies : latencies) {
      threads.emplace_back([&] { run_thread(thread_latencies); });
    }
    barrier_.arrive_and_wait();
    const auto start_time = std::chrono::steady_clock::now();
    barrier_.arrive_and_wait();
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
    std::vector<Duration> all;
    for (const std::vector<Duration>& part : latencies)
      all.insert(all.end(), part.begin(), part.end());
    LDFS_CHECK(!all.empty(), "no call has run");
    std::ranges::sort(all);
    const auto get_milliseconds = [&](size_t percent) {
      return std::chrono::duration<double, std::milli>(all[(all.size() - 1) * percent / 100])
          .count();
    };
    fmt::print(
        R"({{"count": {}, "rate": {:.0f}, "p50_ms": {:.2f}, "p99_ms": {:.2f}, "max_ms": {:.0f}}})"
        "\n",
        all.size(), static_cast<double>(all.size()) / elapsed.count(), get_milliseconds(50),
        get_milliseconds(99), get_milliseconds(100));
  }

 private:
  void run_thread(std::vector<Duration>& latencies) {
    const auto loop = EventLoop::create();
    LDFS_CHECK(loop.ok(), "{}", get_message(loop.status()));
    const Runtime runtime = (*loop)->get_runtime();
    Client client(runtime, ClientOptions{config_});
    std::mt19937_64 random(runtime.random.generate_uint64());
    const auto run_tasks = [&](auto start_task) {
      std::vector<Task<Status>> tasks;
      while (tasks.size() < options_.depth) tasks.push_back(start_task());
      for (const Status& status :
           (*loop)->run_task(wait_for_all(runtime.clock, std::move(tasks)))) {
        LDFS_CHECK(status.ok(), "{}", get_message(status));
      }
    };
    run_tasks([&] { return prepare_client(client.get_namespace()); });
    barrier_.arrive_and_wait();
    run_tasks([&] { return run_calls(client, random, latencies); });
    barrier_.arrive_and_wait();
  }

  Task<Status> prepare_client(NamespaceClient& names) {
    while (options_.call == "create") {
      const uint64_t number = next_directory_.fetch_add(1) * kFilesPerDirectory;
      if (number >= options_.end_file) break;
      const auto result =
          co_await names.make_directory({kTimeout}, {get_directory_path(number)}, 0755);
      if (get_errno(result.status()) != EEXIST) LDFS_CO_RETURN_IF_ERROR(result.status());
    }
    co_return (co_await names.look_up({kTimeout}, {"/"})).status();
  }

  Task<Status> run_calls(Client& client, std::mt19937_64& random,
                         std::vector<Duration>& latencies) {
    const Clock& clock = client.get_clock();
    const TimePoint end_time =
        clock.now() + std::chrono::round<Duration>(std::chrono::duration<double>(options_.seconds));
    std::uniform_int_distribution<uint64_t> numbers(options_.first_file, options_.end_file - 1);
    while (clock.now() < end_time) {
      const uint64_t number = options_.call == "lookup" ? numbers(random) : next_file_++;
      if (number >= options_.end_file) break;
      const auto start_time = std::chrono::steady_clock::now();
      LDFS_CO_RETURN_IF_ERROR(co_await run_call(client, get_file_path(number)));
      latencies.push_back(std::chrono::steady_clock::now() - start_time);
    }
    co_return OkStatus();
  }

  Task<Status> run_call(Client& client, std::string path) const {
    NamespaceClient& names = client.get_namespace();
    if (options_.call == "lookup") co_return (co_await names.look_up({kTimeout}, {path})).status();
    if (options_.call == "unlink") co_return co_await names.unlink_file({kTimeout}, {path});
    const OpenParameters parameters{.can_write = true, .creates = true, .is_exclusive = true};
    if (options_.opens_files)
      co_return (co_await client.open_file({kTimeout}, {path}, parameters)).status();
    co_return (co_await names.open_file({kTimeout}, {path}, parameters)).status();
  }

  LoadOptions options_;
  ClientConfig config_;
  std::atomic<uint64_t> next_file_ = options_.first_file;
  std::atomic<uint64_t> next_directory_ = options_.first_file / kFilesPerDirectory;
  std::barrier<> barrier_{static_cast<ptrdiff_t>(options_.thread_count) + 1};
};

}  // namespace
}  // namespace ldfs

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  ldfs::LoadOptions options;
  CLI::App app("Create, look up or unlink the files with numbers in [first, end)");
  app.add_option("config", options.config_path, "A client configuration file")->required();
  app.add_option("call", options.call)
      ->required()
      ->check(CLI::IsMember({"create", "lookup", "unlink"}));
  app.add_option("first", options.first_file)->required();
  app.add_option("end", options.end_file)->required()->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count, "Each has one client")
      ->check(CLI::Range(1, 1024));
  app.add_option("--depth", options.depth, "The concurrent calls of a client")
      ->check(CLI::Range(1, 4096));
  app.add_option("--seconds", options.seconds, "Stop after this time")
      ->check(CLI::Range(0.01, 1e6));
  app.add_flag("--open", options.opens_files,
               "Create as ldfs_open() does, with the registration in the lease");
  CLI11_PARSE(app, argc, argv);
  const ldfs::StatusOr<ldfs::ClientConfig> config = ldfs::load_client_config(options.config_path);
  if (!config.ok()) {
    fmt::print(stderr, "{}\n", ldfs::get_message(config.status()));
    return 1;
  }
  ldfs::Load(std::move(options), *config).run();
  return 0;
}
