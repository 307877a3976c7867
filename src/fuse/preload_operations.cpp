#include "fuse/preload_operations.h"

#include <cstring>

namespace ldfs {
namespace {

static_assert(preload::kSlotSize >= kMaxStripeSize);

// The process can change the slot at any time, so each range is read from it once.
StatusOr<std::vector<IoRange>> parse_list(char* slot, size_t range_count) {
  if (range_count > preload::kMaxTransferRanges) return make_error(EINVAL, "invalid range_count");
  std::vector<IoRange> ranges;
  ranges.reserve(range_count);
  size_t position = range_count * sizeof(preload::ListRange);
  for (size_t index = 0; index < range_count; ++index) {
    preload::ListRange range;
    std::memcpy(&range, slot + index * sizeof(range), sizeof(range));
    if (range.length > preload::kSlotSize - position) {
      return make_error(EINVAL, "range {} exceeds the slot", index);
    }
    ranges.push_back({range.offset, {slot + position, range.length}});
    position += range.length;
  }
  return ranges;
}

Task<Status> serve_list(FileSystem& file_system, FuseRequest& request, OpenFile& file,
                        preload::Operation operation, char* table, std::vector<IoRange> ranges) {
  StatusOr<uint64_t> end_offset = 0;
  if (operation == preload::Operation::kRead) {
    end_offset = co_await file.read_list(ranges);
    LDFS_CO_RETURN_IF_ERROR(end_offset.status());
  } else {
    const auto is_caller_alive = [&request] { return request.is_caller_alive(); };
    LDFS_CO_RETURN_IF_ERROR(co_await file.write_list(ranges, is_caller_alive));
    for (const IoRange& range : ranges) {
      if (!range.bytes.empty()) *end_offset = std::max(*end_offset, range.get_range().end);
    }
    const InodeId inode = file.get_capability().layout.inode;
    if (*end_offset > 0) co_await file_system.get_kernel_cache().raise_size(inode, *end_offset);
  }
  size_t total_count = 0;
  for (const IoRange& range : ranges) {
    const size_t count = range.count_bytes_below(*end_offset);
    const preload::ListRange result{range.offset, count};
    if (count < range.bytes.size()) std::memcpy(table, &result, sizeof(result));
    table += sizeof(result);
    total_count += count;
  }
  request.reply_ioctl(total_count);
  co_return OkStatus();
}

Task<Status> serve_transfer(FileSystem& file_system, FuseRequest& request,
                            std::shared_ptr<OpenFile> file, preload::Transfer transfer) {
  const auto& [token, offset, remaining_length, slot_index, operation, range_count] = transfer;
  const std::shared_ptr<char> region = file_system.get_preload_regions().find_region(token);
  if (!region) co_return make_error(ENXIO, "unknown region token");
  if (slot_index >= preload::kSlotCount || operation > preload::Operation::kWrite) {
    co_return make_error(EINVAL, "invalid slot_index or operation");
  }
  char* const slot = region.get() + slot_index * preload::kSlotSize;
  if (range_count > 0) {
    StatusOr<std::vector<IoRange>> ranges = parse_list(slot, range_count);
    LDFS_CO_RETURN_IF_ERROR(ranges.status());
    co_return co_await serve_list(file_system, request, *file, operation, slot, *std::move(ranges));
  }
  const FileLayout& layout = file->get_capability().layout;
  const size_t length =
      remaining_length <= preload::kSlotSize
          ? remaining_length
          : preload::kSlotSize - (offset + preload::kSlotSize) % layout.stripe_size;

  const auto is_caller_alive = [&request] { return request.is_caller_alive(); };
  StatusOr<size_t> count = length;
  if (operation == preload::Operation::kRead) {
    count = co_await file->read({slot, length}, offset);
    LDFS_CO_RETURN_IF_ERROR(count.status());
  } else if (offset >= preload::kAppendOffset) {
    const StatusOr<uint64_t> end_offset = co_await file->append({slot, length}, is_caller_alive);
    LDFS_CO_RETURN_IF_ERROR(end_offset.status());
    std::memcpy(slot, &*end_offset, sizeof(*end_offset));
    if (length > 0) co_await file_system.get_kernel_cache().raise_size(layout.inode, *end_offset);
  } else {
    LDFS_CO_RETURN_IF_ERROR(co_await file->write({slot, length}, offset, is_caller_alive));
    if (length > 0)
      co_await file_system.get_kernel_cache().raise_size(layout.inode, offset + length);
  }
  const bool is_incomplete = *count == length && length < remaining_length;
  request.reply_ioctl(is_incomplete ? length | preload::kIsIncomplete : *count);
  co_return OkStatus();
}

void reply_struct(FuseRequest& request, const auto& output) {
  request.reply_ioctl(0,
                      Buffer::copy_from({reinterpret_cast<const char*>(&output), sizeof(output)}));
}

Status reply_open_grant(FileSystem& file_system, FuseRequest& request, const OpenFile& file) {
  const std::optional<User> user = file_system.make_context(request).user;
  if (user && user->uid != file.get_capability().opener_uid) {
    return make_error(EPERM, "uid {} did not open this descriptor", user->uid);
  }
  const OpenInode& inode = file.get_inode();
  const OpenReply opened{.attributes = inode.attributes,
                         .capability = file.get_capability(),
                         .is_created = inode.is_created && inode.change_count == 0};
  const std::string name =
      file_system.get_open_grants().issue_grant(opened, user.value_or(User{request.get_uid()}));
  preload::OpenGrant grant{.stripe_size = opened.capability.layout.stripe_size};
  LDFS_CHECK(OpenGrants::is_grant(name) && name.size() < grant.name.size());
  std::ranges::copy(name, grant.name.begin());
  reply_struct(request, grant);
  return OkStatus();
}

}  // namespace

Task<Status> serve_ioctl(FileSystem& file_system, FuseRequest& request, uint64_t handle,
                         unsigned command, std::string input) {
  if (command == preload::kTransfer && input.size() == sizeof(preload::Transfer)) {
    preload::Transfer transfer;
    std::memcpy(&transfer, input.data(), sizeof(transfer));
    co_return co_await serve_transfer(file_system, request, file_system.get_file(handle), transfer);
  }
  if (command == preload::kGetOpenGrant) {
    co_return reply_open_grant(file_system, request, *file_system.get_file(handle));
  }
  if (command == preload::kGetReadFailure) {
    reply_struct(request, file_system.get_file(handle)->get_read_failure(request.get_thread_id()));
    co_return OkStatus();
  }
  if (command != preload::kGetEndpoint)
    co_return make_error(ENOTTY, "unknown ioctl {:#x}", command);
  const StatusOr<preload::Endpoint> endpoint = file_system.get_preload_regions().open_endpoint();
  LDFS_CO_RETURN_IF_ERROR(endpoint.status());
  reply_struct(request, *endpoint);
  co_return OkStatus();
}

}  // namespace ldfs
