// Measures stores on a real disk without the network: checkpoint writes, reopening and cold reads.
// Each store runs on its own thread, and all run the same phase at the same time.
#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <filesystem>
#include <thread>

#include "runtime/future.h"
#include "runtime/posix_disk.h"
#include "storage/store.h"

namespace ldfs {
namespace {

constexpr GroupId kGroupCount = 32;

struct BenchmarkOptions {
  std::string directory;
  uint64_t store_count = 4;
  uint64_t record_bytes = 47'008;
  uint64_t record_count = 20'000;
  uint64_t writer_count = 128;
  uint64_t reader_count = 64;
  uint64_t region_count = 1;
  uint64_t round_count = 3;
  uint64_t retained_count = 1;
  bool overwrites = false;
  StoreOptions store{.clock_id = 1};
};

template <typename T>
T get_checked_value(StatusOr<T> result) {
  LDFS_CHECK(result.ok(), "{}", get_message(result.status()));
  return *std::move(result);
}

class StoreDriver {
 public:
  StoreDriver(const BenchmarkOptions& options, std::string directory)
      : options_(options), directory_(std::move(directory)) {
    Buffer data = Buffer::allocate(options.record_bytes);
    loop_->get_runtime().random.fill_bytes(data.span());
    payload_ = make_payload(data);
  }

  void open_store() {
    store_.reset();
    disk_.reset();
    disk_ = get_checked_value(open_posix_disk(*loop_, directory_));
    store_ = get_checked_value(loop_->run_task(Store::open(
        loop_->get_runtime(), *disk_, options_.store,
        {.on_durable = [this](uint64_t sequence) { commit_records(sequence); },
         .on_failure =
             [](const Status& status) { LDFS_CHECK(false, "{}", get_message(status)); }})));
    for (GroupId group = 0; group < kGroupCount; ++group) {
      store_->commit(group, {1, last_indexes_.at(group)});
    }
  }

  void write_file(InodeId inode) {
    inode_ = inode;
    next_record_ = 0;
    append_records();
    while (!in_flight_.empty()) loop_->run();
  }

  void delete_file(InodeId inode) {
    store_->delete_inodes({{{inode, inode + 1}}});
    while (store_->get_space().is_reclaiming) loop_->run_task(sleep_for(clock_, 10ms));
  }

  void read_file() {
    next_record_ = 0;
    std::vector<Task<bool>> readers;
    while (readers.size() < options_.reader_count) readers.push_back(read_records());
    LDFS_CHECK(std::ranges::all_of(loop_->run_task(wait_for_all(clock_, std::move(readers))),
                                   std::identity()));
  }

  std::vector<Duration> take_latencies() { return std::exchange(latencies_, {}); }

 private:
  struct Placement {
    GroupId group = 0;
    ByteRange range;
  };
  struct Write {
    uint64_t sequence = 0;
    GroupId group = 0;
    Version version;
    TimePoint start_time;
  };

  Placement get_placement(uint64_t record_number) const {
    const uint64_t region_records = (options_.record_count / options_.region_count) + 1;
    const uint64_t offset = (((record_number % options_.region_count) * region_records) +
                             (record_number / options_.region_count)) *
                            options_.record_bytes;
    return {static_cast<GroupId>(offset / kDefaultStripeSize % kGroupCount),
            {offset, offset + options_.record_bytes}};
  }

  void append_records() {
    for (; in_flight_.size() < options_.writer_count && next_record_ < options_.record_count;
         ++next_record_) {
      const auto [group, range] = get_placement(next_record_);
      const Version version{1, ++last_indexes_.at(group)};
      const WriteId write_id{{next_record_ % options_.writer_count, 0}, ++request_number_};
      const Duration now = clock_.now().time_since_epoch();
      const uint64_t sequence =
          store_->append({group, store_->get_commit_index(group, 1), write_id, request_number_,
                          Extent{inode_, range, version, ExtentKind::kData, payload_}},
                         0s, {options_.store.clock_id, now, now});
      in_flight_.push_back({sequence, group, version, clock_.now()});
    }
  }

  void commit_records(uint64_t sequence) {
    for (; !in_flight_.empty() && in_flight_.front().sequence <= sequence; in_flight_.pop_front()) {
      store_->commit(in_flight_.front().group, in_flight_.front().version);
      latencies_.push_back(clock_.now() - in_flight_.front().start_time);
    }
    append_records();
    if (in_flight_.empty()) loop_->stop();
  }

  // Reads the groups of which a server with two replicas would be the primary.
  Task<bool> read_records() {
    while (next_record_ < options_.record_count) {
      const auto [group, range] = get_placement(next_record_++);
      if (group % 2 != 0) continue;
      const TimePoint start_time = clock_.now();
      const RangeContents contents =
          get_checked_value(co_await store_->read(group, inode_, range, {}));
      latencies_.push_back(clock_.now() - start_time);
      uint32_t checksum = 0;
      for (const Extent& extent : contents.extents) {
        checksum = compute_crc32c(extent.payload.data.view(), checksum);
      }
      if (checksum != payload_.checksum) co_return false;
    }
    co_return true;
  }

  const BenchmarkOptions& options_;
  std::string directory_;
  std::unique_ptr<EventLoop> loop_ = get_checked_value(EventLoop::create());
  Clock& clock_ = loop_->get_runtime().clock;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Store> store_;
  Payload payload_;
  InodeId inode_ = 0;
  uint64_t next_record_ = 0;
  uint64_t request_number_ = 0;
  std::array<uint64_t, kGroupCount> last_indexes_{};
  std::deque<Write> in_flight_;
  std::vector<Duration> latencies_;
};

struct ProcessUsage {
  double seconds = 0;
  double cpu_seconds = 0;
  double disk_bytes = 0;
  int64_t peak_memory_mib = 0;
};

ProcessUsage get_process_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {
      std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(),
      static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
      static_cast<double>(usage.ru_inblock + usage.ru_oublock) * 512, usage.ru_maxrss / 1024};
}

void run_on_all(std::deque<StoreDriver>& drivers, const std::function<void(StoreDriver&)>& run) {
  std::vector<std::jthread> threads;
  threads.reserve(drivers.size());
  for (StoreDriver& driver : drivers) threads.emplace_back(run, std::ref(driver));
}

void measure_phase(std::string_view name, std::deque<StoreDriver>& drivers, uint64_t record_bytes,
                   const std::function<void(StoreDriver&)>& run) {
  const ProcessUsage before = get_process_usage();
  run_on_all(drivers, run);
  const ProcessUsage after = get_process_usage();
  const double seconds = after.seconds - before.seconds;
  fmt::print("{:6} {:6.3f} s, {:5.2f} CPU s, peak {} MiB", name, seconds,
             after.cpu_seconds - before.cpu_seconds, after.peak_memory_mib);
  std::vector<Duration> latencies;
  for (StoreDriver& driver : drivers) {
    std::ranges::copy(driver.take_latencies(), std::back_inserter(latencies));
  }
  if (!latencies.empty()) {
    std::ranges::sort(latencies);
    const auto bytes = static_cast<double>(latencies.size() * record_bytes);
    fmt::print(", {:.0f} MiB/s, {:.0f} records/s, amplification {:.3f}, p50/p99/max {}/{}/{} us",
               bytes / kMiB / seconds, static_cast<double>(latencies.size()) / seconds,
               (after.disk_bytes - before.disk_bytes) / bytes,
               latencies[latencies.size() / 2] / 1us, latencies[latencies.size() * 99 / 100] / 1us,
               latencies.back() / 1us);
  }
  fmt::print("\n");
}

void run_benchmark(const BenchmarkOptions& options) {
  std::deque<StoreDriver> drivers;
  while (drivers.size() < options.store_count) {
    drivers.emplace_back(options, fmt::format("{}/{}", options.directory, drivers.size()));
  }
  run_on_all(drivers, &StoreDriver::open_store);
  for (uint64_t round = 1; round <= options.round_count; ++round) {
    const InodeId inode = options.overwrites ? 1 : round;
    if (inode > options.retained_count) {
      run_on_all(drivers,
                 [&](StoreDriver& driver) { driver.delete_file(inode - options.retained_count); });
    }
    measure_phase("write", drivers, options.record_bytes,
                  [&](StoreDriver& driver) { driver.write_file(inode); });
  }
  measure_phase("reopen", drivers, options.record_bytes, &StoreDriver::open_store);
  measure_phase("read", drivers, options.record_bytes, &StoreDriver::read_file);
}

int run_main(int argument_count, char** arguments) {
  BenchmarkOptions options;
  CLI::App app("Benchmark of the storage layer. Counts are per store.");
  app.add_option("directory", options.directory, "Created, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_flag("--overwrite", options.overwrites, "Write the same file in each round");
  const auto add_count = [&](const char* name, uint64_t& count, const char* description) {
    app.add_option(name, count, description)->check(CLI::PositiveNumber)->capture_default_str();
  };
  add_count("--stores", options.store_count, "Stores that share the disk");
  add_count("--record-bytes", options.record_bytes, "Size of a record");
  add_count("--records", options.record_count, "Records in each round");
  add_count("--writers", options.writer_count, "Records in flight");
  add_count("--readers", options.reader_count, "Reads in flight");
  add_count("--regions", options.region_count, "Parts of the file that are written in rotation");
  add_count("--rounds", options.round_count, "Files to write");
  add_count("--retain", options.retained_count, "Files that exist at a time");
  add_count("--capacity-bytes", options.store.capacity_bytes, "Capacity of a store");
  add_count("--batch-bytes", options.store.max_batch_bytes, "Size of a full batch");
  CLI11_PARSE(app, argument_count, arguments);
  run_benchmark(options);
  std::filesystem::remove_all(options.directory);
  return 0;
}

}  // namespace
}  // namespace ldfs

// NOLINTNEXTLINE(bugprone-exception-escape): an uncaught exception ends the benchmark.
int main(int argument_count, char** arguments) { return ldfs::run_main(argument_count, arguments); }
