#include "node/server_process.h"

#include <set>

#include "common/local_file.h"
#include "common/log.h"
#include "etcd/data_directory.h"
#include "node/mount_table.h"
#include "runtime/descriptor_budget.h"
#include "runtime/posix_disk.h"
#include "server/disk_server.h"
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

fs::path get_shard_directory(const fs::path& directory, uint32_t index, uint32_t shard_count) {
  return shard_count == 1 ? directory : directory / get_shard_name(index, shard_count);
}

// Leaves missing, unreadable and damaged files to the store's recovery.
Status check_root_files(const fs::path& directory, const StoreOptions& options) {
  std::vector<std::string> names = {"identity"};
  names.insert(names.end(), storage::kSnapshotFileNames.begin(), storage::kSnapshotFileNames.end());
  for (const std::string& name : names) {
    const Buffer bytes = Buffer::copy_from(read_local_file(directory / name).value_or(""));
    const StatusOr<bool> has_identity = storage::check_root_file(name, bytes, options);
    if (!has_identity.ok() || *has_identity) return has_identity.status();
  }
  return OkStatus();
}

// The shards start concurrently, so all of them are checked before any is created or written.
Status check_directory(const fs::path& directory, uint32_t shard_count, ClusterId cluster_id,
                       const std::string& server_name) {
  // A manager of release 0.5.0 could leave its state file in a server's directory.
  if (std::error_code error;
      fs::exists(directory / "state.json", error) && !etcd::has_server_files(directory)) {
    return make_error(EINVAL, "the data directory belongs to a manager");
  }
  if (shard_count > 1) LDFS_RETURN_IF_ERROR(check_root_files(directory, {cluster_id, server_name}));
  for (uint32_t index = 0; index < shard_count; ++index) {
    const fs::path shard_directory = get_shard_directory(directory, index, shard_count);
    if (std::error_code error; !fs::exists(shard_directory, error)) continue;
    // A running server can rewrite the files during the check.
    const StatusOr<FileDescriptor> lock = lock_path(shard_directory, Duration::zero());
    if (!lock.ok()) return lock.status();
    LDFS_RETURN_IF_ERROR(check_root_files(
        shard_directory, {cluster_id, format_store_name(server_name, index, shard_count)}));
  }
  return OkStatus();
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
  std::vector<DiskDirectories> disks{open_shards(config.data_directory, 0, config)};
  for (const std::string& directory : config.additional_data_directories) {
    disks.push_back(open_shards(directory, disks.size(), config));
  }
  const DescriptorBudget budget = get_descriptor_budget(disks.size());
  ServerOptions options = config.server;
  options.max_client_connections = budget.client_connection_count;
  options.store.max_open_files =
      std::clamp<size_t>(budget.cached_file_count / std::max<size_t>(shard_disks_.size(), 1), 1,
                         options.store.max_open_files);
  server_ = std::make_unique<Server>(*loops_, disks, options);
  // With several disks, a call that blocks on one of them must not stall the shards of the others.
  if (disks.size() > 1 || loops_->size() == 1) return;
  const bool is_in_memory = !shard_disks_.empty() && shard_disks_.front()->is_in_memory();
  thread_scaler_.emplace(
      *loops_, is_in_memory ? ThreadScaler::kMemoryThresholds : ThreadScaler::kDeviceThresholds);
}

DiskDirectories ServerProcess::open_shards(const fs::path& directory, size_t disk_index,
                                           const ServerConfig& config) {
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
  LDFS_RETURN_IF_ERROR(
      add_context(check_directory(directory, shard_count, config.server.cluster_key.cluster_id,
                                  get_disk_server_name(config.server.name, disk_index)),
                  fmt::format("{:?}", directory.string())));
  const StatusOr<DataLocation> location = find_data_location(directory);
  if (!location.ok()) {
    log_warning("the managers cannot check that the disk of {:?} is mounted: {}",
                directory.string(), get_message(location.status()));
  }
  std::vector<ShardDirectory> shards;
  for (uint32_t index = 0; index < shard_count; ++index) {
    const size_t loop_index = shard_disks_.size() % loops_->size();
    StatusOr<std::unique_ptr<Disk>> disk;
    loops_->run_and_wait(loop_index, [&] {
      disk =
          open_posix_disk(loops_->get_loop(loop_index),
                          get_shard_directory(directory, index, shard_count), config.disk_backend);
    });
    if (!disk.ok()) return disk.status();
    shards.push_back({loop_index, shard_disks_.emplace_back(*std::move(disk)).get(),
                      location.value_or(DataLocation{})});
  }
  return shards;
}

}  // namespace ldfs
