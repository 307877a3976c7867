#include "node/server_process.h"

#include <set>

#include "common/local_file.h"
#include "common/log.h"
#include "runtime/descriptor_budget.h"
#include "runtime/posix_disk.h"
#include "storage/snapshot/root_files.h"

namespace ldfs {
namespace {

namespace fs = std::filesystem;

// Each shard has its own reserve, which would take too much of a smaller disk.
constexpr uint64_t kMinDefaultShardBytes = 2 * kGiB;

// Returns the shard counts that the names in `directory` imply. A single shard has no subdirectory.
StatusOr<std::set<uint32_t>> find_shard_counts(const fs::path& directory) {
  std::set<uint32_t> counts;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with("checkpoint-") || name.starts_with("segment-")) counts.insert(1);
    for (uint32_t count = 2; count <= kMaxShardCount && name.starts_with("shard-"); ++count) {
      if (name.ends_with(fmt::format("-of-{}", count))) counts.insert(count);
    }
  }
  if (error)
    return make_error(error.value(), "cannot list {:?}: {}", directory.string(), error.message());
  return counts;
}

// A program that knows only disk format 1 would take a directory of shards for an empty disk. It
// refuses one with this file, which has nothing but the format version.
Status write_format_marker(const fs::path& directory) {
  std::error_code error;
  if (fs::exists(directory / "identity", error)) return OkStatus();
  return write_private_file(directory / "identity", storage::encode_envelope("").view());
}

uint32_t choose_shard_count(const fs::path& directory, const ServerConfig& config,
                            size_t loop_count) {
  if (config.shard_count != 0) return config.shard_count;
  std::error_code error;
  uint64_t capacity_bytes = fs::space(directory, error).available;
  const uint64_t configured_bytes = config.server.store.capacity_bytes;
  if (configured_bytes != 0) capacity_bytes = std::min(capacity_bytes, configured_bytes);
  const size_t disk_count = 1 + config.additional_data_directories.size();
  return std::clamp<uint64_t>(
      std::min(loop_count / disk_count, capacity_bytes / kMinDefaultShardBytes), 1,
      kDefaultThreadsPerDisk);
}

}  // namespace

ServerProcess::ServerProcess(std::unique_ptr<ThreadedLoopGroup> loops, const ServerConfig& config)
    : loops_(std::move(loops)) {
  std::vector<DiskDirectories> disks{open_shards(config.data_directory, config)};
  for (const std::string& directory : config.additional_data_directories) {
    disks.push_back(open_shards(directory, config));
  }
  const DescriptorBudget budget = get_descriptor_budget();
  ServerOptions options = config.server;
  options.max_client_connections = budget.client_connection_count;
  options.store.max_open_files =
      std::clamp<size_t>(budget.cached_file_count / std::max<size_t>(shard_disks_.size(), 1), 1,
                         options.store.max_open_files);
  server_ = std::make_unique<Server>(*loops_, disks, options);
  // With several disks, a call that blocks on one of them must not stall the shards of the others.
  if (disks.size() == 1 && loops_->size() > 1) thread_scaler_.emplace(*loops_);
}

DiskDirectories ServerProcess::open_shards(const fs::path& directory, const ServerConfig& config) {
  LDFS_RETURN_IF_ERROR(add_context(create_private_directory(directory), "data directory"));
  const StatusOr<std::set<uint32_t>> counts = find_shard_counts(directory);
  if (!counts.ok()) return counts.status();
  if (counts->size() > 1) {
    return make_error(
        EINVAL, "data directory {:?} mixes the files of a disk with {} shards and one with {}",
        directory.string(), *counts->begin(), *counts->rbegin());
  }
  const uint32_t shard_count =
      counts->empty() ? choose_shard_count(directory, config, loops_->size()) : *counts->begin();
  log_info("data directory {:?} has {} shards; the process has {} threads", directory.string(),
           shard_count, loops_->size());
  if (shard_count > 1) LDFS_RETURN_IF_ERROR(write_format_marker(directory));
  std::vector<ShardDirectory> shards;
  for (uint32_t index = 0; index < shard_count; ++index) {
    const size_t loop_index = shard_disks_.size() % loops_->size();
    StatusOr<std::unique_ptr<Disk>> disk;
    loops_->run_and_wait(loop_index, [&] {
      disk = open_posix_disk(
          loops_->get_loop(loop_index),
          shard_count == 1 ? directory : directory / get_shard_name(index, shard_count),
          config.disk_backend);
    });
    if (!disk.ok()) return disk.status();
    shards.push_back({loop_index, shard_disks_.emplace_back(*std::move(disk)).get()});
  }
  return shards;
}

}  // namespace ldfs
