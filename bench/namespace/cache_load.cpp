// Fills a manager's cache with the records of many files, without a cluster. After each ten million
// it looks up random ones, and prints the process's peak memory as JSON.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <random>

#include "namespace/path_resolver.h"
#include "rocks/rocks_cache.h"

namespace ldfs {
namespace {

constexpr uint64_t kFilesPerDirectory = 10'000;
constexpr uint64_t kFilesPerReport = 10'000'000;
constexpr uint64_t kLookupsPerReport = 200'000;
constexpr uint64_t kFileSize = 3901;
constexpr InodeId kFirstFileInode = InodeId{1} << 32U;

EntryName make_name(uint64_t number) {
  return {kRootInode + 1 + (number / kFilesPerDirectory),
          fmt::format("restart.{:08x}.dat", static_cast<uint32_t>(number * 2'654'435'761U))};
}

Status add_directory(NamespaceCache& cache, uint64_t first_number) {
  std::vector<KeyValue> changes;
  Revision revision = 0;
  for (uint64_t number = first_number; number < first_number + kFilesPerDirectory; ++number) {
    const InodeId inode = kFirstFileInode + number;
    const Duration now = std::chrono::system_clock::now().time_since_epoch();
    const InodeRecord record{{.layout = {inode, kDefaultStripeSize, 1024, true},
                              .mode = S_IFREG | 0644,
                              .uid = 1000,
                              .gid = 1000,
                              .access_time = now,
                              .modification_time = now,
                              .change_time = now},
                             make_name(number)};
    revision = kInitialNamespaceRevision + 1 + number;
    changes.push_back(
        {make_entry_key(record.first_link), encode_record(EntryRecord{inode, S_IFREG}), revision});
    changes.push_back({make_key(KeyKind::kInode, inode), encode_record(record), revision});
    const AccountRecord account{.kind = ChargeKind::kFile,
                                .uid = record.attributes.uid,
                                .parent = record.first_link.parent,
                                .usage = {.byte_count = kFileSize},
                                .group_runs = {inode % 1024, 1, kFileSize}};
    changes.push_back({make_key(KeyKind::kInodeAccount, inode), encode_record(account), revision});
  }
  std::ranges::sort(changes, {}, &KeyValue::key);
  return cache.apply_changes(changes, {{.revision = revision}});
}

Status look_up_files(const NamespaceCache& cache, uint64_t file_count) {
  std::mt19937_64 random(file_count);
  for (uint64_t count = 0; count < kLookupsPerReport; ++count) {
    const EntryName name = make_name(random() % file_count);
    const auto entry = read_record<EntryRecord>(cache, make_entry_key(name));
    LDFS_RETURN_IF_ERROR(entry.status());
    const auto inode =
        read_record<InodeRecord>(cache, make_key(KeyKind::kInode, entry->value.inode));
    LDFS_RETURN_IF_ERROR(inode.status());
    if (inode->value.first_link != name) return make_error(EIO, "{:?} is missing", name.name);
  }
  return OkStatus();
}

Status fill_cache(const std::string& directory, uint64_t max_file_count) {
  const auto loop = EventLoop::create();
  LDFS_RETURN_IF_ERROR(loop.status());
  const Clock& clock = (*loop)->get_runtime().clock;
  auto cache = RocksCache::open(**loop, directory);
  for (uint64_t file_count = 0; cache.ok() && file_count < max_file_count;) {
    LDFS_RETURN_IF_ERROR(add_directory(**cache, file_count));
    file_count += kFilesPerDirectory;
    if (file_count % kFilesPerReport != 0 && file_count < max_file_count) continue;
    LDFS_RETURN_IF_ERROR((*loop)->run_task((*cache)->sync()));
    const TimePoint start_time = clock.now();
    LDFS_RETURN_IF_ERROR(look_up_files(**cache, file_count));
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print(R"({{"files": {}, "lookup_us": {}, "peak_mib": {}}})"
               "\n",
               file_count, (clock.now() - start_time) / kLookupsPerReport / 1us,
               usage.ru_maxrss / 1024);
    std::fflush(stdout);
  }
  LDFS_RETURN_IF_ERROR(cache.status());
  cache->reset();
  const TimePoint start_time = clock.now();
  cache = RocksCache::open(**loop, directory);
  fmt::print("{{\"open_ms\": {}}}\n", (clock.now() - start_time) / 1ms);
  return cache.status();
}

}  // namespace
}  // namespace ldfs

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  std::string directory;
  uint64_t file_count = 0;
  CLI::App app("Fill a cache of the namespace, and print the peak memory");
  app.add_option("directory", directory)->required()->check(CLI::NonexistentPath);
  app.add_option("files", file_count)->required();
  CLI11_PARSE(app, argc, argv);
  const ldfs::Status status = ldfs::fill_cache(directory, file_count);
  if (!status.ok()) fmt::print(stderr, "{}\n", ldfs::get_message(status));
  return status.ok() ? 0 : 1;
}
