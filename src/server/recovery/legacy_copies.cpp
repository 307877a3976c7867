#include "server/recovery/legacy_copies.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace ldfs {
namespace {

constexpr const char* kIncompleteFileName = "namespace.new";

std::string get_file_name(NamespaceCopyId id) {
  return fmt::format("namespace-{}-{}", id.map_revision, id.store_revision);
}

std::optional<NamespaceCopyId> parse_file_name(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, '-');
  NamespaceCopyId id;
  const bool is_valid = parts.size() == 3 && absl::SimpleAtoi(parts[1], &id.map_revision) &&
                        absl::SimpleAtoi(parts[2], &id.store_revision) && name == get_file_name(id);
  return is_valid ? std::optional(id) : std::nullopt;
}

}  // namespace

Task<StatusOr<std::vector<NamespaceCopyId>>> list_legacy_copies(Disk& disk) {
  const StatusOr<std::vector<FileEntry>> listing = co_await disk.list_files();
  LDFS_CO_RETURN_IF_ERROR(listing.status());
  std::vector<NamespaceCopyId> ids;
  for (const FileEntry& file : *listing) {
    if (const std::optional<NamespaceCopyId> id = parse_file_name(file.name)) ids.push_back(*id);
  }
  co_return ids;
}

Task<StatusOr<Buffer>> read_legacy_copy(Disk& disk, NamespaceCopyId id, uint64_t offset,
                                        size_t length) {
  if (offset % kBlockSize != 0) co_return Buffer();  // The end of a truncated file.
  const auto file = co_await disk.open_file(get_file_name(id), OpenMode::kExisting);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  co_return co_await (*file)->read(offset, length);
}

Task<Status> remove_legacy_copies(Disk& disk) {
  const StatusOr<std::vector<FileEntry>> listing = co_await disk.list_files();
  LDFS_CO_RETURN_IF_ERROR(listing.status());
  for (const FileEntry& file : *listing) {
    if (file.name != kIncompleteFileName && !parse_file_name(file.name)) continue;
    LDFS_CO_RETURN_IF_ERROR(co_await disk.remove_file(file.name));
  }
  co_return OkStatus();
}

}  // namespace ldfs
