#include "server/recovery/namespace_copy_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "common/checksum.h"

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

Task<StatusOr<EmptyReply>> NamespaceCopyStore::handle(AppendNamespaceCopyRequest request) {
  const Buffer& frames = request.frames.data;
  if (frames.empty() || frames.size() % kBlockSize != 0 || !request.frames.has_valid_checksum()) {
    co_return make_error(EBADMSG, "the {} bytes of frames are not intact blocks", frames.size());
  }
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  if (request.offset == 0 && request.id > open_copy_.id) {
    open_copy_ = {request.id};
    const Status removal = co_await disk_.remove_file(kIncompleteFileName);
    if (get_errno(removal) != ENOENT) LDFS_CO_RETURN_IF_ERROR(removal);
    const auto file = co_await disk_.open_file(kIncompleteFileName, OpenMode::kCreateIfMissing);
    LDFS_CO_RETURN_IF_ERROR(file.status());
    open_copy_.file = *file;
  }
  if (request.id != open_copy_.id || request.offset != open_copy_.size || !open_copy_.file) {
    co_return make_error(ESTALE, "{} is not open at offset {}", get_file_name(request.id),
                         request.offset);
  }
  LDFS_CO_RETURN_IF_ERROR(
      co_await open_copy_.file->write_gathered(request.offset, {frames}, Durability::kSynced));
  if (request.is_complete && !open_copy_.is_complete) {
    LDFS_CO_RETURN_IF_ERROR(
        co_await disk_.rename_file(kIncompleteFileName, get_file_name(request.id)));
    LDFS_CO_RETURN_IF_ERROR(co_await disk_.sync_directory());
    open_copy_.is_complete = true;
  }
  open_copy_.size += frames.size();
  open_copy_.checksum = compute_crc32c(frames.view(), open_copy_.checksum);
  co_return EmptyReply{};
}

Task<StatusOr<EmptyReply>> NamespaceCopyStore::handle(RemoveNamespaceCopiesRequest request) {
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  if (open_copy_.id < request.first_retained_id) open_copy_ = {open_copy_.id};
  const auto ids = co_await list_copies();
  LDFS_CO_RETURN_IF_ERROR(ids.status());
  for (const NamespaceCopyId id : *ids) {
    if (id >= request.first_retained_id) continue;
    LDFS_CO_RETURN_IF_ERROR(co_await disk_.remove_file(get_file_name(id)));
  }
  co_return EmptyReply{};
}

Task<StatusOr<std::vector<NamespaceCopyId>>> NamespaceCopyStore::list_copies() {
  const StatusOr<std::vector<FileEntry>> listing = co_await disk_.list_files();
  LDFS_CO_RETURN_IF_ERROR(listing.status());
  std::vector<NamespaceCopyId> ids;
  for (const FileEntry& file : *listing) {
    if (const std::optional<NamespaceCopyId> id = parse_file_name(file.name)) ids.push_back(*id);
  }
  co_return ids;
}

Task<StatusOr<Buffer>> NamespaceCopyStore::read_copy(NamespaceCopyId id, uint64_t offset,
                                                     size_t length) {
  if (offset % kBlockSize != 0) co_return Buffer();  // The end of a truncated file.
  const auto file = co_await disk_.open_file(get_file_name(id), OpenMode::kExisting);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  co_return co_await (*file)->read(offset, length);
}

Task<StatusOr<uint64_t>> NamespaceCopyStore::verify_open_copy() {
  const OpenCopy copy = open_copy_;
  if (!copy.is_complete) co_return 0;
  uint32_t checksum = 0;
  for (uint64_t offset = 0; offset < copy.size; offset += kMiB) {
    const auto page = co_await read_copy(copy.id, offset, std::min(kMiB, copy.size - offset));
    if (get_errno(page.status()) == ENOENT) break;
    LDFS_CO_RETURN_IF_ERROR(page.status());
    checksum = compute_crc32c(page->view(), checksum);
  }
  const Semaphore::Permit lock = co_await mutex_.acquire(1);
  co_return checksum != copy.checksum&& open_copy_.id == copy.id&& open_copy_.file ? copy.size : 0;
}

}  // namespace ldfs
