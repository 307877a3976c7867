// A lower bound on the CPU time of the data path. Records go from application buffers over loopback
// TCP to two servers, which verify their CRC32C and append them to a log. There is no index,
// failover or flow control. The output is one JSON object; CPU time is per GiB of application data.
#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/tcp.h>

#include <CLI/CLI.hpp>
#include <latch>
#include <thread>

#include "client_loop.h"
#include "server_loop.h"

namespace ldfs::roofline {
namespace {

int create_socket() {
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  check_call(descriptor >= 0, "socket");
  // ldfs replaces BBR in the same way.
  for (const std::string_view name : {"cubic", "reno"}) {
    if (setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0) break;
  }
  return descriptor;
}

class Listener {
 public:
  Listener() {
    socklen_t size = sizeof(address_);
    check_call(bind(socket_, get_address(), size) == 0 && listen(socket_, 1) == 0 &&
                   getsockname(socket_, get_address(), &size) == 0,
               "listen");
  }

  // Returns the ends of a new connection in `source` and in `destination`.
  std::pair<Connection&, Connection&> connect_loops(SocketLoop& source, SocketLoop& destination) {
    const int outgoing = create_socket();
    check_call(connect(outgoing, get_address(), sizeof(address_)) == 0, "connect");
    const int incoming = accept(socket_, nullptr, nullptr);
    check_call(incoming >= 0, "accept");
    return {source.add_connection(outgoing), destination.add_connection(incoming)};
  }

 private:
  sockaddr* get_address() { return reinterpret_cast<sockaddr*>(&address_); }

  int socket_ = create_socket();
  sockaddr_in address_{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
};

void connect_all_loops(const Workload& workload, std::deque<ServerLoop>& servers,
                       std::deque<ClientLoop>& clients) {
  Listener listener;
  const size_t thread_count = workload.server_thread_count;
  for (size_t index = 0; !workload.is_restore && index < servers.size(); ++index) {
    ServerLoop& backup = servers[(index + thread_count) % servers.size()];
    servers[index].set_backup(listener.connect_loops(servers[index], backup).first);
  }
  for (size_t client = 0; client < workload.client_count; ++client) {
    const size_t local_index = client / clients.size();
    const size_t thread_index = (client + local_index) % thread_count;
    for (size_t server = 0; server < workload.server_count; ++server) {
      const auto [outgoing, incoming] = listener.connect_loops(
          clients[client % clients.size()], servers[(server * thread_count) + thread_index]);
      outgoing.client_index = local_index;
      incoming.is_forwarded = !workload.is_restore;
    }
  }
}

std::vector<int> list_allowed_cores() {
  cpu_set_t set;
  check_call(sched_getaffinity(0, sizeof(set), &set) == 0, "sched_getaffinity");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

// Pins the threads in turn to `cores`. Returns their CPU clocks.
template <typename Loop>
std::vector<clockid_t> start_threads(std::deque<Loop>& loops, std::span<const int> cores,
                                     std::latch& start_latch) {
  std::vector<clockid_t> clocks;
  for (Loop& loop : loops) {
    std::thread thread([&loop, &start_latch] {
      loop.prepare_memory();
      start_latch.arrive_and_wait();
      loop.run_loop();
    });
    cpu_set_t set{};
    CPU_SET(cores[clocks.size() % cores.size()], &set);
    pthread_setaffinity_np(thread.native_handle(), sizeof(set), &set);
    pthread_getcpuclockid(thread.native_handle(), &clocks.emplace_back());
    thread.detach();
  }
  return clocks;
}

double sum_clock_seconds(const std::vector<clockid_t>& clocks) {
  double seconds = 0;
  for (const clockid_t clock : clocks) {
    timespec time{};
    clock_gettime(clock, &time);
    seconds += time.tv_sec + (time.tv_nsec * 1e-9);
  }
  return seconds;
}

struct Sample {
  double gib = 0;
  double seconds = 0;
  double server_seconds = 0;
  double client_seconds = 0;
};

[[noreturn]] void measure_workload(const Workload& workload, std::span<const int> cores) {
  std::atomic<size_t> finished_size = 0;
  std::deque<ServerLoop> servers;
  std::deque<ClientLoop> clients;
  while (servers.size() < workload.server_count * workload.server_thread_count)
    servers.emplace_back(workload);
  while (clients.size() < workload.client_thread_count)
    clients.emplace_back(workload, clients.size(), finished_size);
  connect_all_loops(workload, servers, clients);
  std::latch start_latch(servers.size() + clients.size());
  const size_t core_count = workload.server_core_count;
  const auto server_clocks = start_threads(servers, cores.first(core_count), start_latch);
  const auto client_clocks = start_threads(clients, cores.subspan(core_count), start_latch);
  const auto take_sample = [&](size_t size) {
    while (finished_size < size) std::this_thread::sleep_for(2ms);
    return Sample{static_cast<double>(finished_size) / kGiB, sum_clock_seconds({CLOCK_MONOTONIC}),
                  sum_clock_seconds(server_clocks), sum_clock_seconds(client_clocks)};
  };
  const Sample first = take_sample(workload.total_size / 8);
  const Sample last = take_sample(workload.total_size);
  const double gib = last.gib - first.gib;
  fmt::print(R"({{"mib_per_second": {:.0f}, "server_cpu_s_per_gib": {:.3f}, )"
             R"("client_cpu_s_per_gib": {:.3f}}})"
             "\n",
             gib * 1024 / (last.seconds - first.seconds),
             (last.server_seconds - first.server_seconds) / gib,
             (last.client_seconds - first.client_seconds) / gib);
  std::fflush(stdout);
  std::_Exit(0);  // The loops never return.
}

void add_options(CLI::App& app, Workload& workload, size_t core_count) {
  app.option_defaults()->always_capture_default();
  const auto add_count = [&](const char* name, size_t& value, size_t min, size_t max,
                             const char* description) {
    return app.add_option(name, value, description)->check(CLI::Range(min, max));
  };
  app.add_flag("--restore", workload.is_restore, "Reads instead of writing");
  app.add_flag("--generate", workload.generates_content, "Generates data, as ldfs bench does");
  add_count("--record-size", workload.record_size, 8, 16 * kMiB, "Bytes; a multiple of 4");
  add_count("--size", workload.total_size, kMiB, SIZE_MAX, "Bytes; the first 1/8 is not measured");
  add_count("--servers", workload.server_count, 2, 1024, "Each has one partner for its copies");
  add_count("--server-threads", workload.server_thread_count, 1, 1024, "For each server");
  add_count("--server-cores", workload.server_core_count, 1, core_count - 1,
            "The servers get this many of the allowed cores, and the clients the others")
      ->run_callback_for_default()
      ->default_val(core_count / 2);
  add_count("--client-threads", workload.client_thread_count, 1, 1024, "For all clients");
  add_count("--clients", workload.client_count, 1, 65'536, "Each connects to each server");
  add_count("--depth", workload.depth, 1, 65'536, "Records in flight for each client");
  add_count("--batch", workload.batch_length, 1, 65'536, "Records in one send; at most --depth");
  app.add_option("--directory", workload.directory,
                 "For the logs, on tmpfs or a disk; the default is a device without CPU cost");
  app.callback([&workload] {
    if (workload.record_size % alignof(Header) != 0)
      throw CLI::ValidationError("--record-size must be a multiple of 4");
    if (workload.batch_length > workload.depth)
      throw CLI::ValidationError("--batch must not exceed --depth");
  });
}

}  // namespace
}  // namespace ldfs::roofline

int main(int argc, char** argv) {
  const std::vector<int> cores = ldfs::roofline::list_allowed_cores();
  if (cores.size() < 2) {
    fmt::print(stderr, "the process may use {} core, expected at least 2\n", cores.size());
    return 1;
  }
  ldfs::roofline::Workload workload;
  CLI::App app("Measures the least CPU time that a checkpoint or a restore needs.");
  ldfs::roofline::add_options(app, workload, cores.size());
  CLI11_PARSE(app, argc, argv);
  ldfs::roofline::measure_workload(workload, cores);
}
