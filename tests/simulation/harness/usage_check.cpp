#include "simulation/harness/usage_check.h"

#include "namespace/records.h"
#include "protocol/encoding_messages.h"

namespace ldfs {
namespace {

// An unlinked file counts until the leases of dead clients have expired.
constexpr Duration kTimeout = 3min;

// Returns the padded sizes of the file's shadows, according to the newest record of any manager.
uint64_t sum_shadow_sizes(SimulatedCluster& cluster, const FileLayout& layout) {
  const std::string key = make_key(KeyKind::kEncoding, layout.inode);
  VersionedValue newest;
  for (ManagerNode& manager : cluster.get_managers()) {
    const MemoryCacheContents::KeyMap& keys = manager.get_cache_contents().keys;
    const auto stored = keys.find(key);
    if (stored != keys.end() && stored->second.revision > newest.revision) newest = stored->second;
  }
  if (newest.revision == 0) return 0;
  const NumberList numbers = decode_record<EncodingRecord>(key, newest.value).value().shadows;
  uint64_t byte_count = 0;
  // Each shadow has four numbers, of which the third is the file's size.
  for (size_t index = 2; index < numbers.size(); index += 4)
    byte_count += make_shadow(layout, {}, numbers[index]).size;
  return byte_count;
}

// Returns the file's usage. After the loss of a group, nothing is left to compare it with.
Task<StatusOr<uint64_t>> check_file_usage(SimulatedCluster& cluster, Client& client,
                                          std::string path, const std::string& unchecked_prefix) {
  NamespaceClient& names = client.get_namespace();
  const StatusOr<Usage> usage = co_await names.get_usage({}, {path});
  LDFS_CO_RETURN_IF_ERROR(usage.status());
  if (!unchecked_prefix.empty() && path.starts_with(unchecked_prefix)) co_return usage->byte_count;
  const auto file = co_await client.open_file({}, {path}, {.can_read = true});
  uint64_t allocated_bytes = 0;
  if (get_errno(file.status()) == EIO) co_return usage->byte_count;
  LDFS_CO_RETURN_IF_ERROR(file.status());
  const auto size = co_await client.get_size(*file, {.allocated_bytes = &allocated_bytes});
  if (get_errno(size.status()) == EIO) co_return usage->byte_count;
  LDFS_CO_RETURN_IF_ERROR(size.status());
  std::string data(*size, '\0');
  const Status status = (co_await client.read(*file, data, 0, {})).status();
  if (get_errno(status) == EIO) co_return usage->byte_count;
  LDFS_CO_RETURN_IF_ERROR(status);
  const uint64_t nonzero_bytes = data.size() - std::ranges::count(data, '\0');
  const uint64_t shadow_bytes = sum_shadow_sizes(cluster, file->capability.layout);
  if (usage->byte_count == std::max(allocated_bytes, shadow_bytes / 2) &&
      nonzero_bytes <= allocated_bytes)
    co_return usage->byte_count;
  co_return make_error(
      EIO, "{} has a usage of {} bytes, but {} allocated, {} nonzero and {} shadow bytes", path,
      usage->byte_count, allocated_bytes, nonzero_bytes, shadow_bytes);
}

Task<Status> check_usage(SimulatedCluster& cluster, Client& client,
                         const std::string& unchecked_prefix) {
  LDFS_CO_RETURN_IF_ERROR((co_await cluster.call_manager(SyncUsageRequest{})).status());
  Usage expected;
  std::string last_name;
  for (bool has_more = true; has_more;) {
    const auto page = co_await client.get_namespace().read_directory({}, {"/"}, last_name);
    LDFS_CO_RETURN_IF_ERROR(page.status());
    for (const DirectoryEntry& entry : page->entries) {
      const StatusOr<uint64_t> byte_count =
          co_await check_file_usage(cluster, client, "/" + entry.name, unchecked_prefix);
      LDFS_CO_RETURN_IF_ERROR(byte_count.status());
      expected.byte_count += *byte_count;
      ++expected.file_count;
      last_name = entry.name;
    }
    has_more = page->has_more;
  }
  const StatusOr<Usage> root = co_await client.get_namespace().get_usage({}, {"/"});
  LDFS_CO_RETURN_IF_ERROR(root.status());
  const auto quotas = co_await cluster.call_manager(ListQuotasRequest{});
  LDFS_CO_RETURN_IF_ERROR(quotas.status());
  Usage users;
  for (const QuotaEntry& entry : quotas->entries) {
    users.byte_count += entry.uid ? entry.usage.byte_count : 0;
    users.file_count += entry.uid ? entry.usage.file_count : 0;
  }
  // Waiting for the unlinked files only once keeps the runs short.
  if (expected.file_count != 0)
    expected.byte_count = std::max(expected.byte_count, root->byte_count);
  if (*root == expected && users == expected) co_return OkStatus();
  co_return make_error(
      EIO, "the root has {} bytes in {} files, and the users {} in {}; expected {} in {}",
      root->byte_count, root->file_count, users.byte_count, users.file_count, expected.byte_count,
      expected.file_count);
}

}  // namespace

Status wait_for_exact_usage(SimulatedCluster& cluster, ClientNode& client,
                            const std::string& unchecked_prefix) {
  Simulator& simulator = cluster.get_simulator();
  for (const auto deadline = simulator.now() + kTimeout;; simulator.run_for(500ms)) {
    const Status status =
        simulator.run_task(check_usage(cluster, client.get_unrecorded_client(), unchecked_prefix));
    if (status.ok() || simulator.now() >= deadline) return status;
  }
}

}  // namespace ldfs
