// Writes scattered ranges with list calls, reads them back, and compares every byte of the file.
// Each rank is a thread. All use one mount, or one client of the C API.
#include <fcntl.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <random>
#include <thread>

#include "check/content.h"
#include "common/file_descriptor.h"
#include "common/status.h"
#include "ldfs/ldfs.h"
#include "preload/list_transfer.h"

namespace ldfs {
namespace {

using preload::ListRange;
using preload::Operation;

struct BenchmarkOptions {
  std::string path;
  std::string config_path;
  uint64_t range_count = 4'000'000;
  uint64_t rank_count = 1;
  uint64_t min_length = 8;
  uint64_t max_length = 512;
  bool is_interleaved = false;
};

struct RankList {
  std::vector<ListRange> ranges;
  std::string bytes;
};

// Transfers one list, and returns the byte count.
using ListCall = std::function<size_t(Operation, RankList&)>;

// Each range follows a gap with the same distribution of lengths. Returns the expected file.
std::string generate_lists(const BenchmarkOptions& options, std::vector<RankList>& lists) {
  std::mt19937_64 random(std::random_device{}());
  std::uniform_int_distribution<uint64_t> draw_length(options.min_length, options.max_length);
  std::string contents;
  for (uint64_t index = 0; index < options.range_count; ++index) {
    const ListRange range{contents.size() + draw_length(random), draw_length(random)};
    contents.resize(range.offset + range.length);
    check::fill_content(random(), range.offset, std::span(contents).last(range.length));
    RankList& list = lists[options.is_interleaved ? index % lists.size()
                                                  : index * lists.size() / options.range_count];
    list.ranges.push_back(range);
    list.bytes.append(contents, range.offset);
  }
  return contents;
}

size_t call_mount(int descriptor, Operation operation, RankList& list) {
  const iovec memory{list.bytes.data(), list.bytes.size()};
  const ssize_t count = ldfs_preload_transfer_list(descriptor, operation, list.ranges.data(),
                                                   list.ranges.size(), &memory, 1);
  LDFS_CHECK(count >= 0, "errno={}", errno);
  return count;
}

size_t call_library(ldfs_client* client, ldfs_file* file, Operation operation, RankList& list) {
  std::vector<ldfs_io> operations;
  operations.reserve(list.ranges.size());
  char* address = list.bytes.data();
  for (const auto& [offset, length] : list.ranges) {
    operations.push_back(
        {file, operation == Operation::kRead ? LDFS_READ : LDFS_WRITE, address, length, offset});
    address += length;
  }
  const int result = ldfs_run_list(client, operations.data(), operations.size());
  LDFS_CHECK(result == 0, "{}", ldfs_get_last_error());
  size_t count = 0;
  for (const ldfs_io& io : operations) count += io.result;
  return count;
}

double measure_seconds(const ListCall& call, Operation operation, std::vector<RankList>& lists) {
  const auto start_time = std::chrono::steady_clock::now();
  std::vector<std::jthread> threads;
  threads.reserve(lists.size());
  for (RankList& list : lists) {
    threads.emplace_back([&] { LDFS_CHECK(call(operation, list) == list.bytes.size()); });
  }
  threads.clear();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

void verify_list(const RankList& list, std::string_view contents) {
  std::string_view bytes = list.bytes;
  for (const auto& [offset, length] : list.ranges) {
    LDFS_CHECK(bytes.starts_with(contents.substr(offset, length)), "wrong bytes at {}", offset);
    bytes.remove_prefix(length);
  }
}

void run_benchmark(const BenchmarkOptions& options, const ListCall& call) {
  std::vector<RankList> lists(options.rank_count);
  const std::string contents = generate_lists(options, lists);
  const double write_seconds = measure_seconds(call, Operation::kWrite, lists);
  for (RankList& list : lists) std::ranges::fill(list.bytes, '\1');
  const double read_seconds = measure_seconds(call, Operation::kRead, lists);
  for (const RankList& list : lists) verify_list(list, contents);

  constexpr size_t kBlockLength = size_t{16} << 20U;
  for (size_t offset = 0; offset < contents.size(); offset += kBlockLength) {
    const size_t length = std::min(kBlockLength, contents.size() - offset);
    RankList block{{{offset, length}}, std::string(length, '\1')};
    call(Operation::kRead, block);
    verify_list(block, contents);
  }
  const auto count = static_cast<double>(options.range_count);
  fmt::print("write_ranges_per_s {:.0f}\nread_ranges_per_s {:.0f}\n", count / write_seconds,
             count / read_seconds);
}

int run_main(int argument_count, char** arguments) {
  BenchmarkOptions options;
  CLI::App app("Benchmark of list I/O.");
  app.add_option("path", options.path, "A new file on a mount, or in the cluster of --config")
      ->required();
  app.add_option("--config", options.config_path, "Use ldfs_run_list with this client.toml");
  app.add_flag("--interleave", options.is_interleaved, "Give the ranges to the ranks in turn");
  const auto add_count = [&](const char* name, uint64_t& count, const char* description) {
    app.add_option(name, count, description)->check(CLI::PositiveNumber)->capture_default_str();
  };
  add_count("--ranges", options.range_count, "Ranges of all ranks");
  add_count("--ranks", options.rank_count, "Threads, with one list each");
  add_count("--min-length", options.min_length, "Of a range and of a gap");
  add_count("--max-length", options.max_length, "Of a range and of a gap");
  CLI11_PARSE(app, argument_count, arguments);
  options.max_length = std::max(options.min_length, options.max_length);

  constexpr int kFlags = O_RDWR | O_CREAT | O_EXCL;
  if (options.config_path.empty()) {
    const FileDescriptor descriptor(open(options.path.c_str(), kFlags | O_CLOEXEC, 0644));
    LDFS_CHECK(descriptor.is_open(), "cannot create {:?}: errno={}", options.path, errno);
    run_benchmark(options, std::bind_front(call_mount, descriptor.get()));
    return 0;
  }
  ldfs_client* client = nullptr;
  ldfs_file* file = nullptr;
  const bool is_open = ldfs_connect(options.config_path.c_str(), &client) == 0 &&
                       ldfs_open(client, options.path.c_str(), kFlags, 0644, &file) == 0;
  LDFS_CHECK(is_open, "{}", ldfs_get_last_error());
  run_benchmark(options, std::bind_front(call_library, client, file));
  ldfs_close(file);
  ldfs_disconnect(client);
  return 0;
}

}  // namespace
}  // namespace ldfs

// NOLINTNEXTLINE(bugprone-exception-escape): an uncaught exception ends the benchmark.
int main(int argument_count, char** arguments) { return ldfs::run_main(argument_count, arguments); }
