// The checkpoint's traffic with no file system behind it: an upper bound for ldfs on a given
// network or CPU. Writers send each record to a primary, which forwards it to a backup and
// replies after the backup's acknowledgement. There is no ordering, index, sync or authentication.

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <chrono>
#include <csignal>
#include <random>
#include <thread>

#include "common/checksum.h"
#include "common/status.h"
#include "message_loop.h"

namespace ldfs::model {
namespace {

constexpr int32_t kNoBackup = -1;
constexpr int32_t kLeastLoadedBackup = -2;

// Times are in seconds.
struct Options {
  std::vector<std::string> servers;
  std::string store_prefix;
  int server_index = -1;
  int thread_count = 1;
  int writer_count = 64;
  int first_writer = 0;
  int partner_count = 16;
  uint32_t list_length = 1;
  uint32_t refill_count = UINT32_MAX;
  uint32_t record_size = 47008;
  double start_time = 0;
  double warm_up_time = 1;
  double duration = 5;
  double hedge_delay = 0;
  bool shares_connections = false;
  bool pins_writers = false;
  bool picks_least_loaded = false;
  bool has_two_choices = false;
};

double get_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

class ServerLoop : public MessageLoop {
 public:
  explicit ServerLoop(const Options& options) : options_(options), links_(options.servers.size()) {}

  [[noreturn]] void serve_writes(int thread_index) {
    listen_on(options_.servers.at(options_.server_index));
    if (!options_.store_prefix.empty()) {
      const std::string path = options_.store_prefix + std::to_string(thread_index);
      store_descriptor_ = open(path.c_str(), O_CREAT | O_WRONLY, 0600);
      LDFS_CHECK(store_descriptor_ >= 0, "cannot create {:?}", path);
    }
    while (true) {
      run_iteration(options_.hedge_delay > 0 ? 5 : 100);
      if (options_.hedge_delay > 0) hedge_late_writes();
    }
  }

 private:
  struct PendingWrite {
    Connection* client = nullptr;  // Null once it has its reply.
    uint64_t id = 0;
    double hedge_time = 0;
    bool is_hedged = false;
  };

  struct Link {
    Connection* connection = nullptr;
    std::deque<std::shared_ptr<PendingWrite>> writes;  // Unacknowledged.
  };

  void handle_message(Connection& connection, Message message) override {
    auto [size, backup, id] = message.header;
    if (size == 0) {
      PendingWrite& pending = *links_[id].writes.front();
      if (Connection* client = std::exchange(pending.client, nullptr)) {
        queue_message(*client, {{0, kNoBackup, pending.id}});
      }
      links_[id].writes.pop_front();
      return;
    }
    compute_crc32c({message.payload, size});
    LDFS_CHECK(store_descriptor_ < 0 || write(store_descriptor_, message.payload, size) == size);
    if (backup == kNoBackup) {
      release_payload(message.payload);
      queue_message(connection, {{0, kNoBackup, id}});
      return;
    }
    if (options_.has_two_choices) backup = choose_partner(backup);
    forward_write(
        backup == kLeastLoadedBackup || is_late(links_[backup], 0) ? find_least_loaded_partner()
                                                                   : backup,
        std::make_shared<PendingWrite>(&connection, id, get_time() + options_.hedge_delay),
        message.payload);
  }

  void forward_write(size_t server, std::shared_ptr<PendingWrite> write, char* payload) {
    Link& link = links_[server];
    if (link.connection == nullptr) link.connection = &connect_to(options_.servers[server]);
    link.writes.push_back(std::move(write));
    queue_message(*link.connection, {{options_.record_size, kNoBackup, server}, payload});
  }

  bool is_late(const Link& link, size_t index) const {
    return options_.hedge_delay > 0 && index < link.writes.size() &&
           link.writes[index]->hedge_time < get_time();
  }

  void hedge_late_writes() {
    for (const Link& link : links_) {
      for (size_t index = 0; is_late(link, index); ++index) {
        if (std::exchange(link.writes[index]->is_hedged, true)) continue;
        forward_write(find_least_loaded_partner(), link.writes[index], allocate_payload());
      }
    }
  }

  // The group's third member is the partner after `backup`.
  int32_t choose_partner(int32_t backup) const {
    const auto server_count = static_cast<int32_t>(links_.size());
    const int32_t partner = (backup + server_count - options_.server_index) % server_count;
    const int32_t other =
        (options_.server_index + (partner % options_.partner_count) + 1) % server_count;
    return links_[other].writes.size() < links_[backup].writes.size() ? other : backup;
  }

  size_t find_least_loaded_partner() const {
    size_t best = (options_.server_index + 1) % links_.size();
    for (int partner = 2; partner <= options_.partner_count; ++partner) {
      const size_t server = (options_.server_index + partner) % links_.size();
      if (links_[server].writes.size() < links_[best].writes.size()) best = server;
    }
    return best;
  }

  char* allocate_payload() override {
    if (free_payloads_.empty()) return payloads_.emplace_back(options_.record_size).data();
    char* payload = free_payloads_.back();
    free_payloads_.pop_back();
    return payload;
  }

  void release_payload(char* payload) override { free_payloads_.push_back(payload); }

  const Options& options_;
  std::vector<Link> links_;
  std::deque<std::vector<char>> payloads_;
  std::vector<char*> free_payloads_;
  int store_descriptor_ = -1;
};

class ClientLoop : public MessageLoop {
 public:
  explicit ClientLoop(const Options& options) : options_(options), record_(options.record_size, 0) {
    for (char& byte : record_) byte = static_cast<char>(random_());
  }

  // Returns the number of records acknowledged after the warm-up.
  uint64_t run_writers(int thread_index) {
    for (int index = thread_index; index < options_.writer_count; index += options_.thread_count) {
      Writer& writer =
          writers_.emplace_back((options_.first_writer + index) % options_.servers.size());
      for (size_t server = 0; server < options_.servers.size(); ++server) {
        const bool is_used = !options_.pins_writers || server == writer.pinned_server;
        writer.connections.push_back(is_used ? get_connection(server) : nullptr);
      }
    }
    if (get_time() > options_.start_time) fmt::print(stderr, "connected after the start time\n");
    run_until(options_.start_time);
    for (uint64_t index = 0; index < writers_.size(); ++index) fill_window(index);
    run_until(options_.start_time + options_.warm_up_time);
    record_count_ = 0;
    run_until(options_.start_time + options_.warm_up_time + options_.duration);
    return record_count_;
  }

 private:
  struct Writer {
    size_t pinned_server = 0;
    std::vector<Connection*> connections;
    uint32_t in_flight_count = 0;
  };

  Connection* get_connection(size_t server) {
    Connection*& connection = last_connections_[server];
    if (!connection || !options_.shares_connections)
      connection = &connect_to(options_.servers[server]);
    return connection;
  }

  void run_until(double end_time) {
    while (get_time() < end_time) run_iteration(10);
  }

  void handle_disconnect() override { fmt::print(stderr, "lost the connection to a server\n"); }

  void handle_message(Connection& /*connection*/, Message message) override {
    ++record_count_;
    const uint32_t free_count =
        options_.list_length - --writers_[message.header.id].in_flight_count;
    if (free_count >= std::min(options_.refill_count, options_.list_length))
      fill_window(message.header.id);
  }

  // The loop sends the records for one connection in one batch.
  void fill_window(uint64_t index) {
    for (uint32_t& count = writers_[index].in_flight_count; count < options_.list_length; ++count) {
      send_record(index);
    }
  }

  int32_t choose_backup(size_t primary) {
    if (options_.partner_count == 0) return kNoBackup;
    if (options_.picks_least_loaded) return kLeastLoadedBackup;
    return static_cast<int32_t>((primary + 1 + random_() % options_.partner_count) %
                                options_.servers.size());
  }

  void send_record(uint64_t index) {
    const Writer& writer = writers_[index];
    const size_t primary =
        options_.pins_writers ? writer.pinned_server : random_() % options_.servers.size();
    compute_crc32c(record_);
    queue_message(*writer.connections[primary],
                  {{options_.record_size, choose_backup(primary), index}, record_.data()});
  }

  const Options& options_;
  std::string record_;
  std::vector<Writer> writers_;
  std::vector<Connection*> last_connections_{options_.servers.size()};  // By server.
  std::mt19937 random_{std::random_device{}()};
  uint64_t record_count_ = 0;
};

void run_threads(const Options& options) {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  std::atomic<uint64_t> record_count = 0;
  std::deque<std::jthread> threads;
  for (int index = 0; index < options.thread_count; ++index) {
    threads.emplace_back([&, index] {
      if (options.server_index >= 0) ServerLoop(options).serve_writes(index);
      record_count += ClientLoop(options).run_writers(index);
    });
  }
  threads.clear();
  const double rate = static_cast<double>(record_count) / options.duration;
  fmt::print("{:.0f} records/s {:.1f} MiB/s\n", rate, rate * options.record_size / (1 << 20));
}

}  // namespace
}  // namespace ldfs::model

int main(int argc, char** argv) {
  ldfs::model::Options options{.start_time = ldfs::model::get_time() + 1};
  CLI::App app(
      "Run it with --serve on each server, then on each client, and add the clients' rates.");
  app.add_option("--servers", options.servers, "HOST:PORT of each server")
      ->required()
      ->delimiter(',');
  app.add_option("--serve", options.server_index, "Run the server with this index, and no writers");
  app.add_option("--threads", options.thread_count);
  app.add_option("--record-size", options.record_size, "The same on all hosts");
  app.add_option("--store", options.store_prefix,
                 "Server: append payloads to files with this prefix");
  app.add_option("--writers", options.writer_count, "On this host");
  app.add_option("--first-writer", options.first_writer, "Rank of this host's first writer");
  app.add_option("--list-length", options.list_length, "Records in flight for each writer")
      ->check(CLI::PositiveNumber);
  app.add_option("--refill", options.refill_count,
                 "A writer sends again after this many replies; by default after the whole list");
  app.add_flag("--share-connections", options.shares_connections,
               "The writers of one thread share one connection to each server, as on a mount");
  app.add_option("--warm-up", options.warm_up_time, "Seconds before the measurement");
  app.add_option("--partners", options.partner_count, "Backups of each primary; 0 gives one copy");
  app.add_option("--start-at", options.start_time, "Unix time");
  app.add_option("--duration", options.duration, "Seconds");
  app.add_option("--hedge-after", options.hedge_delay,
                 "Server: a third member takes a record whose backup is this many seconds late");
  app.add_flag("--pin", options.pins_writers, "Each writer uses one primary");
  app.add_flag("--least-loaded", options.picks_least_loaded,
               "The primary picks the partner with the shortest queue");
  app.add_flag("--two-choices", options.has_two_choices,
               "The primary picks the one of a group's two backups with the shorter queue")
      ->excludes("--least-loaded");
  CLI11_PARSE(app, argc, argv);
  ldfs::model::run_threads(options);
}
